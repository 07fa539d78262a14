//! Keeps an export of the state after the first block of the ledger's latest restore.
//!
//! A backup holds no records. Without this state, an audit could check none of those that follow it.
//! The file is that block's [`BlockInfo`], each page, and an empty page, each after its `u32` length.
//! It needs no checksum, since a reader believes only what three replicas give.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use host::{File, Folder, Host};
use tokio::sync::{mpsc, oneshot};
use wire::{BlockInfo, Refusal};

use super::exports::{Order, Pages};

const NAME: &str = "restored-state";
const DRAFT: &str = "restored-state.draft";

pub enum Job {
    /// The export comes once its rows have been copied.
    Write(oneshot::Receiver<(BlockInfo, Pages)>),
    Read(Order),
}

/// Does the jobs in order, so a reader waits for an export that is still being written.
pub async fn keep(host: Host, folder: PathBuf, mut jobs: mpsc::UnboundedReceiver<Job>) {
    while let Some(job) = jobs.recv().await {
        let (disk, folder) = (host.disk.clone(), folder.clone());
        let (folder, worker) = (move || disk.folder(&folder), host.worker("export", ()));
        match job {
            Job::Write(exported) => {
                let Ok((at, pages)) = exported.await else { continue };
                if let Err(error) = worker.run(move |()| write(&*folder()?, at, pages)).await {
                    tracing::error!(%error, "cannot keep the restored state for the audit");
                }
            }
            Job::Read(order) => {
                if let Ok((at, pages)) = worker.run(move |()| open(&*folder()?)).await {
                    order.answer(at, Box::new(pages));
                }
            }
        }
    }
}

fn write(folder: &dyn Folder, at: BlockInfo, pages: Pages) -> io::Result<()> {
    let (file, mut end) = (folder.create(DRAFT)?, 0);
    let head = [Ok(Bytes::from(wire::encode(&at)))];
    let written =
        head.into_iter().chain(pages.rest).chain([Ok(Bytes::new())]).try_for_each(|part| {
            let framed = wire::encode(&part.map_err(io::Error::other)?);
            file.write_at(end, &framed)?;
            end += framed.len() as u64;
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
