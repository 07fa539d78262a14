//! The store's public face. Changes show in reads at once, and reach the disk in the order made.

use std::ops::Range;
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use host::{Host, Worker};
use tokio::sync::oneshot;

use crate::deleted::is_any_deleted;
use crate::draft::PartDraft;
use crate::index::Source;
use crate::janitor::Janitor;
use crate::part::PartWriter;
use crate::recover::{OnLoss, is_readable, recover, verify};
use crate::shared::{Change, Completion, Shared, View};
use crate::writer::Writer;
use crate::{
    Entry, Error, Floor, LogId, Manifest, Options, Packed, Part, Recovery, Result, Snapshot,
    SnapshotCopy,
};
use crate::{loss, snapshot};

/// One replica's data folder. Cheap to clone. No method blocks, unless it says so.
#[derive(Clone)]
pub struct Store {
    shared: Arc<Shared>,
    writer: Worker<Writer>,
    janitor: Worker<Janitor>,
    reader: Worker<()>,
}

impl Store {
    /// Locks the folder at `path`, creating it if need be, and recovers what it holds.
    pub async fn open(host: &Host, path: &Path, options: Options) -> Result<(Self, Recovery)> {
        Self::open_for(host, path, None, options).await
    }

    /// The same for a replica that is about to run, named by `owner`. The folder is in doubt unless
    /// it is the one that this replica last used on this machine.
    pub async fn open_for(
        host: &Host,
        path: &Path,
        owner: Option<Vec<u8>>,
        options: Options,
    ) -> Result<(Self, Recovery)> {
        Self::open_with(host, path, owner, options, OnLoss::Repair).await
    }

    /// The same, with a choice of what to do if the folder has lost writes.
    pub async fn open_with(
        host: &Host,
        path: &Path,
        owner: Option<Vec<u8>>,
        options: Options,
        on_loss: OnLoss,
    ) -> Result<(Self, Recovery)> {
        let reader = host.worker("log-reader", ());
        let (machine, path) = (host.clone(), path.to_owned());
        let (writer, recovery) = reader
            .run(move |()| recover(&machine, &path, owner.as_deref(), options, on_loss))
            .await?;
        let (shared, janitor) = (writer.shared.clone(), writer.janitor.clone());
        Ok((Self { shared, writer: host.worker("log", writer), janitor, reader }, recovery))
    }

    /// Adds entries, replacing any at or after their indexes. An empty log takes any first index.
    ///
    /// `synced` is called on the log's thread, and must not block.
    pub fn append(&self, entries: Vec<Entry>, synced: impl FnOnce(Result<()>) + Send + 'static) {
        self.append_lazily(entries, synced);
        self.start_writing();
    }

    /// The same, but they stay in memory until any other change is made, such as a [`flush`](Self::flush).
    pub fn append_lazily(
        &self,
        entries: Vec<Entry>,
        synced: impl FnOnce(Result<()>) + Send + 'static,
    ) {
        self.enqueue(Box::new(synced), |view| {
            let mut appended = Vec::with_capacity(entries.len());
            for entry in entries {
                let index = entry.id.index;
                if view.state.purged.is_some_and(|purged| index <= purged.index) {
                    continue;
                }
                if let Some(last) = view.index.last().filter(|last| index > last.index + 1) {
                    self.shared.fail(Error::Gap { index, next: last.index + 1 });
                    break;
                }
                let ticket = view.index.push(entry.id, entry.payload.clone());
                appended.push((entry, ticket));
            }
            Change::Append(appended)
        });
    }

    /// Has new segments begin as holes, and not as zeros. That halves what a growing log writes, and
    /// doubles the time of its syncs.
    pub fn write_no_zeros(&self) {
        self.janitor.submit(|janitor| janitor.writes_zeros = false);
    }

    pub fn save_vote(&self, vote: Vec<u8>) -> Synced {
        self.synced(|view| {
            view.state.vote = Some(vote.clone());
            Change::Vote(vote)
        })
    }

    /// Saves the vote again, so that no earlier copy of the folder passes the witness.
    pub fn touch(&self) -> Synced {
        self.synced(|_| Change::Touch)
    }

    /// Drops the entries from index `from` on.
    pub fn truncate(&self, from: u64) -> Synced {
        self.synced(|view| {
            view.index.truncate(from);
            Change::Truncate(from)
        })
    }

    /// Drops the entries up to and including `through`, which may lie past the end of the log, and
    /// frees their segments. Install a snapshot that covers them first.
    pub fn purge(&self, through: LogId) -> Synced {
        self.synced(|view| {
            if view.state.purged.is_some_and(|purged| purged.index >= through.index) {
                return Change::Nothing;
            }
            view.state.purged = Some(through);
            view.index.purge(through.index);
            Change::Purge(through)
        })
    }

    /// Declares the disk believable from now on, subject to `floor`, and writes the witness.
    /// Call it again to change the floor.
    pub fn vouch(&self, floor: Option<Floor>) -> Synced {
        self.synced(|_| Change::Vouch(floor))
    }

    /// Present from when the folder was found to have lost synced writes, through any restarts,
    /// until [`clear_loss`](Self::clear_loss). It lists the files that were set aside.
    pub fn loss(&self) -> Option<Vec<String>> {
        self.shared.loss.lock().clone()
    }

    /// Declares that the folder lacks writes that its replica may have completed, for a reason that
    /// it cannot see itself.
    pub async fn note_loss(&self) -> Result<()> {
        let shared = self.shared.clone();
        let noted = move |_: &mut Janitor| {
            shared.guard(|| loss::note(&*shared.folder).map_err(Error::from))?;
            *shared.loss.lock() = loss::read(&*shared.folder)?;
            Ok(())
        };
        self.janitor.run(noted).await
    }

    /// How long the oldest unfinished change has waited for the disk.
    pub fn disk_wait(&self) -> Duration {
        let (since, now) = (
            self.shared.view.lock().waiting_since.front().copied(),
            self.shared.clock.boot_micros(),
        );
        Duration::from_micros(now.saturating_sub(since.unwrap_or(now)))
    }

    /// Declares that what the folder lost has been fetched again, or given up.
    pub async fn clear_loss(&self) -> Result<()> {
        if self.loss().is_some() {
            let shared = self.shared.clone();
            self.janitor.run(move |_| shared.guard(|| Ok(loss::clear(&*shared.folder)?))).await?;
            *self.shared.loss.lock() = None;
        }
        Ok(())
    }

    /// Reads the whole folder back, and fails with [`Error::Damaged`] unless a start would find every
    /// write that has completed. It changes nothing. The log goes on meanwhile, but snapshots wait.
    pub async fn verify(&self) -> Result<()> {
        let shared = self.shared.clone();
        self.janitor.run(move |_| verify(&shared)).await
    }

    /// Whether a read error has left it holding less than its folder, which it has yet to change.
    /// See [`OnLoss::RepairWhenWritten`].
    pub fn is_repair_postponed(&self) -> bool {
        self.shared.repair.lock().is_some()
    }

    /// Whether that error has passed, so that opening the folder again would give up nothing for it.
    pub async fn has_read_error_passed(&self) -> bool {
        let folder = self.shared.folder.clone();
        self.is_repair_postponed() && self.janitor.run(move |_| is_readable(&*folder)).await
    }

    /// Writes back the files that have been deleted. Writes do that too, so only an idle store needs it.
    pub async fn write_back_deleted(&self) -> Result<()> {
        // Looking on the log's thread would hold up a vote on a slow disk.
        let shared = self.shared.clone();
        if self.is_repair_postponed() || !self.reader.run(move |()| is_any_deleted(&shared)).await {
            return Ok(());
        }
        let shared = self.shared.clone();
        self.writer.run(move |writer| shared.guard(|| writer.write_back_deleted())).await
    }

    /// Completes when every earlier change has.
    pub fn flush(&self) -> Synced {
        self.synced(|_| Change::Nothing)
    }

    pub fn vote(&self) -> Option<Vec<u8>> {
        self.shared.view.lock().state.vote.clone()
    }

    pub fn purged(&self) -> Option<LogId> {
        self.shared.view.lock().state.purged
    }

    /// The last entry, synced or not; or the last purged one if there is none.
    pub fn last(&self) -> Option<LogId> {
        let view = self.shared.view.lock();
        view.index.last().or(view.state.purged)
    }

    /// The id of the entry at `index`, if the log holds it.
    pub fn id_at(&self, index: u64) -> Option<LogId> {
        self.shared.view.lock().index.id_at(index)
    }

    /// The payload bytes of the entries from `index` on.
    pub fn bytes_from(&self, index: u64) -> u64 {
        self.shared.view.lock().index.bytes_from(index)
    }

    /// The entries held in `range`, cut short at `bytes_max` of payload but never to nothing.
    pub async fn read(&self, range: Range<u64>, bytes_max: u64) -> Result<Vec<Entry>> {
        let sources = self.shared.view.lock().index.sources(range, bytes_max);
        if sources.iter().all(|(_, source)| matches!(source, Source::Memory(_))) {
            return load(sources);
        }
        let shared = self.shared.clone();
        self.reader.run(move |()| shared.guard(|| load(sources))).await
    }

    /// The newest installed snapshot.
    pub fn snapshot(&self) -> Option<Snapshot> {
        self.shared.snapshot()
    }

    /// Writes and syncs a part for snapshots to come. Blocks.
    pub fn write_part(&self, contents: impl Into<Packed>) -> Result<Part> {
        self.shared.guard(|| PartWriter::create(&self.shared, &self.janitor)?.fill(contents.into()))
    }

    /// Makes the file for a part that is written as its contents come. Blocks.
    pub fn begin_part(&self) -> Result<PartDraft> {
        let writer = self.shared.guard(|| PartWriter::create(&self.shared, &self.janitor))?;
        Ok(PartDraft::new(self.shared.clone(), writer))
    }

    /// Starts a copy of another store's snapshot. Blocks.
    pub fn begin_copy(&self, manifest: Manifest) -> Result<SnapshotCopy> {
        SnapshotCopy::begin(self.shared.clone(), self.janitor.clone(), manifest)
    }

    /// Durably makes `snapshot` the store's, unless the store already has a later one. Its parts
    /// must be this store's.
    pub async fn install_snapshot(&self, snapshot: Snapshot) -> Result<()> {
        let store = self.clone();
        self.janitor.run(move |_| store.shared.guard(|| store.publish(snapshot))).await?.await
    }

    /// Waits until the store has stopped, and says why. The replica should then exit.
    pub async fn failed(&self) -> Error {
        let mut failure = self.shared.failure.subscribe();
        let cause = failure.wait_for(Option::is_some).await.ok().and_then(|cause| cause.clone());
        cause.expect("this handle keeps the sender alive")
    }

    /// Stops the store, for damage that was found while reading a [`Snapshot`].
    pub fn fail(&self, cause: Error) {
        self.shared.fail(cause);
    }

    /// Finishes the changes made so far, refuses any more, and unlocks the folder.
    pub async fn close(&self) -> Result<()> {
        let flushed = self.flush().await;
        self.shared.fail(Error::Closed);
        // This is the last chance for files that were deleted since the last write.
        let kept =
            self.writer.run(|writer| flushed.and_then(|()| writer.write_back_segments(0))).await;
        let shared = self.shared.clone();
        let kept = self.janitor.run(move |_| {
            kept?;
            let deleted = shared.snapshot().filter(|it| it.has_deleted_files(&*shared.folder));
            deleted.map_or(Ok(()), |it| it.publish(&shared))
        });
        let kept = kept.await;
        self.shared.lock.lock().take();
        kept
    }

    /// Closes, and withdraws the witness. The next [`open`](Self::open) is in doubt.
    pub async fn close_and_doubt(&self) -> Result<()> {
        self.close().await?;
        self.writer.run(|writer| writer.witness.doubt()).await
    }

    /// Declares that a folder in doubt begins anew, and need not hold what was witnessed before.
    /// Any folder that takes its place still must.
    pub async fn begin_anew(&self) -> Result<()> {
        self.writer.run(|writer| writer.witness.excuse(&*writer.shared.folder)).await
    }

    /// Closes, and sets the snapshot aside. The next [`open`](Self::open) is in doubt, and does the
    /// same with its parts and the entries that built on it. The vote stays.
    pub async fn close_and_discard(&self) -> Result<()> {
        self.close().await?;
        let folder = self.shared.folder.clone();
        let discarded = self.janitor.run(move |_| {
            loss::note(&*folder)?;
            loss::set_aside(&*folder, snapshot::NAME)?;
            folder.sync()
        });
        Ok(discarded.await?)
    }

    /// Runs on the janitor's thread, so snapshots are published one at a time.
    fn publish(&self, snapshot: Snapshot) -> Result<Synced> {
        let last = snapshot.last();
        if self.snapshot().is_some_and(|current| current.last().index > last.index) {
            return Ok(self.flush());
        }
        snapshot.publish(&self.shared)?;
        // The log names the snapshot, so that the witness covers it too.
        Ok(self.synced(|view| {
            view.snapshot = Some(snapshot);
            Change::Snapshot(last)
        }))
    }

    fn synced(&self, change: impl FnOnce(&mut View) -> Change) -> Synced {
        let (sender, receiver) = oneshot::channel();
        self.enqueue(Box::new(move |result| drop(sender.send(result))), change);
        self.start_writing();
        Synced(receiver)
    }

    fn enqueue(&self, completion: Completion, change: impl FnOnce(&mut View) -> Change) {
        let mut view = self.shared.view.lock();
        let change = change(&mut view);
        view.queue.push((change, completion));
    }

    fn start_writing(&self) {
        let mut view = self.shared.view.lock();
        if !view.queue.is_empty() && !std::mem::replace(&mut view.is_queue_due, true) {
            view.waiting_since.push_back(self.shared.clock.boot_micros());
            drop(view);
            self.writer.submit(Writer::drain);
        }
    }
}

fn load(sources: Vec<(LogId, Source)>) -> Result<Vec<Entry>> {
    let entry = |(id, source)| match source {
        Source::Memory(payload) => Ok(Entry { id, payload }),
        Source::Disk(place) => Ok(Entry { id, payload: place.read()? }),
    };
    sources.into_iter().map(entry).collect()
}

/// Completes when a change is synced and witnessed. The change is made whether or not it is awaited.
pub struct Synced(oneshot::Receiver<Result<()>>);

impl Future for Synced {
    type Output = Result<()>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<()>> {
        Pin::new(&mut self.0).poll(context).map(|result| result.unwrap_or(Err(Error::Closed)))
    }
}
