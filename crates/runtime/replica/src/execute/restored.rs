//! Keeps an export of the state after the first block of the ledger's latest restore.
//!
//! A backup holds no records. Without this state, an audit could check none of those that follow it.
//! The file is that block's [`BlockInfo`], each page, and an empty page, each after its `u32` length.
//! It needs no checksum, since a reader believes only what three replicas give.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use host::{File, Folder, Host};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};
use wire::{BlockInfo, Refusal};

use super::exports::{Order, Pages};

const NAME: &str = "restored-state";
const DRAFT: &str = "restored-state.draft";
const RETRY_REST: Duration = Duration::from_secs(1);
/// How long snapshots wait for an export that cannot be written, as they do for records.
const SNAPSHOT_PATIENCE: Duration = Duration::from_secs(30);

pub enum Job {
    /// The export comes once its rows have been copied.
    Write(oneshot::Receiver<(BlockInfo, Pages)>),
    Read(Order),
    /// It is dropped once the export is on disk, or has failed for all of [`SNAPSHOT_PATIENCE`].
    Flush(oneshot::Sender<()>),
}

/// What a snapshot must wait for, since a restart from it would not make the export again.
pub fn flushed(keeper: Option<&mpsc::UnboundedSender<Job>>) -> impl Future<Output = ()> + use<> {
    let (waiter, done) = oneshot::channel();
    drop(keeper.map(|keeper| keeper.send(Job::Flush(waiter))));
    async { _ = done.await }
}

/// Does the jobs in order, so a reader waits for an export that is still being written. One that the
/// disk refuses stays in memory, and is tried again.
pub async fn keep(host: Host, folder: PathBuf, mut jobs: mpsc::UnboundedReceiver<Job>) {
    let (mut unwritten, mut due) = (None, Instant::now());
    let (mut waiters, mut patience_ends) = (Vec::new(), due);
    loop {
        if unwritten.is_none() || Instant::now() >= patience_ends {
            waiters.clear();
        }
        let job = tokio::select! {
            biased;
            () = sleep_until(due), if unwritten.is_some() => None,
            Some(job) = jobs.recv() => Some(job),
            else => return,
        };
        let (disk, folder) = (host.disk.clone(), folder.clone());
        let (folder, worker) = (move || disk.folder(&folder), || host.worker("export", ()));
        let is_retry = job.is_none();
        let parts = match job {
            None => unwritten.take(),
            Some(Job::Flush(waiter)) => {
                waiters.push(waiter);
                continue;
            }
            Some(Job::Write(exported)) => {
                patience_ends = Instant::now() + SNAPSHOT_PATIENCE;
                let Ok((at, pages)) = exported.await else { continue };
                worker().run(move |()| parts_of(at, pages)).await
            }
            Some(Job::Read(order)) => {
                if unwritten.is_none()
                    && let Ok((at, pages)) = worker().run(move |()| open(&*folder()?)).await
                {
                    order.answer(at, Box::new(pages));
                }
                continue;
            }
        };
        let writing = worker().run(move |()| {
            let parts: Vec<_> = parts?;
            let error = folder().and_then(|folder| write(&*folder, &parts)).err()?;
            if !is_retry {
                tracing::error!(%error, "cannot keep the restored state for the audit just now");
            }
            Some(parts)
        });
        unwritten = writing.await;
        due = Instant::now() + RETRY_REST;
    }
}

/// The file's contents. Blocks.
fn parts_of(at: BlockInfo, pages: Pages) -> Option<Vec<Vec<u8>>> {
    let head = [Ok(Bytes::from(wire::encode(&at)))];
    let parts = head.into_iter().chain(pages.rest).chain([Ok(Bytes::new())]);
    let framed: Result<_, Refusal> = parts.map(|part| Ok(wire::encode(&part?))).collect();
    framed.inspect_err(|error| tracing::error!(%error, "cannot export the restored state")).ok()
}

fn write(folder: &dyn Folder, parts: &[Vec<u8>]) -> io::Result<()> {
    // Each try would otherwise fill the disk, which the log may share.
    if folder.free_bytes()? < parts.iter().map(|part| part.len() as u64).sum() {
        return Err(io::ErrorKind::StorageFull.into());
    }
    let (file, mut end) = (folder.create(DRAFT)?, 0);
    let written = parts.iter().try_for_each(|part| {
        file.write_at(end, part)?;
        end += part.len() as u64;
        // The log's syncs would queue behind one large sync.
        file.sync()
    });
    written.inspect_err(|_| drop(folder.remove(DRAFT)))?;
    folder.rename(DRAFT, NAME)?;
    folder.sync()
}

fn open(folder: &dyn Folder) -> io::Result<(BlockInfo, Parts)> {
    let file = folder.open(NAME)?;
    let mut parts = Parts { size: file.size()?, file, offset: 0 };
    Ok((borsh::from_slice(&parts.read()?)?, parts))
}

struct Parts {
    file: Arc<dyn File>,
    size: u64,
    offset: u64,
}

impl Parts {
    fn read(&mut self) -> io::Result<Bytes> {
        let mut length = [0; 4];
        self.file.read_at(self.offset, &mut length)?;
        let (start, length) = (self.offset + 4, u32::from_le_bytes(length));
        self.offset = start + u64::from(length);
        if self.offset > self.size {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let mut part = vec![0; length as usize];
        self.file.read_at(start, &mut part)?;
        Ok(part.into())
    }
}

impl Iterator for Parts {
    type Item = Result<Bytes, Refusal>;

    fn next(&mut self) -> Option<Self::Item> {
        let page = self.read().map_err(Refusal::unavailable);
        page.map(|page| Some(page).filter(|page| !page.is_empty())).transpose()
    }
}
