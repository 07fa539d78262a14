//! Keeps the committed entries that an observer has yet to sync, after the log has let them go.
//!
//! Observers make the records, so a block that none had executed would leave no record. Before a purge,
//! the entries that one of them lacks are copied to `held/`, which only shippers and peers read. While they keep
//! up, nothing is written. No block waits for any of this. [`Observers`] decides what may go.

mod files;
mod peers;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use host::{Disk, Host, Worker};
use parking_lot::Mutex;
use store::{Manifest, Snapshot, Store};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use self::files::{Files, is_lost};
use crate::format::Record;
use crate::format::skip::has_skipped;
use crate::{HeldBound, Observers, Position};

/// Each file is one sync, which the log's own may have to wait for.
const RUN_BYTES_MAX: u64 = 512 << 10;
/// The log waits this many rounds of purges for a copy, so that a hung one cannot fill the disk.
const ROUNDS_WAITED_MAX: usize = 8;
/// It waits this many for one that fails, which outlasts a moment of full disk and needs little more of it.
const ROUNDS_RETRIED_MAX: usize = 2;
const RETRY_GAP: Duration = Duration::from_secs(1);
/// The longest that a snapshot waits for a copy.
const SNAPSHOT_PATIENCE: Duration = Duration::from_secs(30);

/// What a replica holds for its observers.
#[derive(Clone, Copy, Debug, Default)]
pub struct Held {
    pub bytes: u64,
    pub bytes_max: u64,
    /// How often it has let entries go that an observer needed, for want of room or by a failure.
    pub failures: u64,
}

pub(crate) struct Hold {
    disk: Arc<dyn Disk>,
    path: PathBuf,
    bound: HeldBound,
    /// `None` until the folder has been opened.
    files: Worker<Option<Files>>,
    observers: watch::Sender<Observers>,
    /// The index through which the log is about to be purged.
    wanted: watch::Sender<u64>,
    state: Arc<Mutex<State>>,
}

/// What can be read without waiting for the disk.
#[derive(Default)]
struct State {
    held: Held,
    /// The last entry of the base, if there is one.
    base: Option<Position>,
    has_started: bool,
    is_failing: bool,
    /// The entries up to this index have been copied, are not needed, or have been given up.
    copied: u64,
    /// What the last few rounds wanted to purge, oldest first.
    rounds: VecDeque<u64>,
}

/// Where an observer begins.
pub(crate) enum Start {
    Base(Manifest),
    /// The store's snapshot is about to become the base.
    Snapshot(Snapshot),
}

impl Hold {
    pub fn new(host: &Host, folder: &Path, bound: HeldBound, observers: Observers) -> Self {
        Self {
            disk: host.disk.clone(),
            path: folder.join("held"),
            bound,
            files: host.worker("held", None),
            observers: watch::Sender::new(observers),
            wanted: watch::Sender::default(),
            state: Arc::default(),
        }
    }

    pub fn update(&self, change: impl FnOnce(&mut Observers)) {
        self.observers.send_modify(change);
    }

    pub fn held(&self) -> Held {
        self.state.lock().held
    }

    /// How far the log may be purged now, if the aim is `through`. The rest is copied for next time.
    pub fn allow_purge(&self, store: &Store, through: u64) -> Option<u64> {
        let unneeded = self.last_unneeded(store);
        if unneeded < through {
            self.wanted.send_replace(through);
        }
        let mut state = self.state.lock();
        state.rounds.push_back(through);
        let waited = if state.is_failing { ROUNDS_RETRIED_MAX } else { ROUNDS_WAITED_MAX };
        let late = state.rounds.len().saturating_sub(waited);
        let overdue = state.rounds.drain(..late).next_back().unwrap_or(0);
        state.held.failures += u64::from(overdue > unneeded.max(state.copied));
        let allowed = through.min(unneeded.max(state.copied).max(overdue));
        (allowed > purged(store)).then_some(allowed)
    }

    /// Copies entries ahead of the purges, and removes those that every observer has.
    pub async fn keep(&self, store: &Store) -> Infallible {
        let (mut wanted, mut observers) = (self.wanted.subscribe(), self.observers.subscribe());
        {
            let mut state = self.state.lock();
            (state.copied, state.rounds) = Default::default();
        }
        if let Ok(Some(saved)) = self.with_files(|files| Ok(files.saved.clone())).await {
            self.update(|observers| observers.recall(saved));
        }
        let mut retry = pin!(sleep(Duration::ZERO));
        let mut uncopied = None;
        loop {
            let latest = observers.borrow_and_update().clone();
            if self.held().bytes > 0 {
                drop(self.with_files(move |files| files.release(&latest)).await);
            }
            let through = tokio::select! {
                biased;
                _ = wanted.changed() => *wanted.borrow_and_update(),
                Some(through) = async { retry.as_mut().await; uncopied } => through,
                _ = observers.changed() => continue,
            };
            let copied = self.copy(store, through).await;
            if copied.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::QuotaExceeded) {
                (uncopied, self.state.lock().copied) = (None, through);
                self.count_loss(copied);
            } else {
                uncopied = copied.is_err().then_some(through);
                retry.set(sleep(RETRY_GAP));
                self.note(copied);
            }
        }
    }

    /// Prepares for a snapshot of this replica's own, which ends at `next`, to replace the store's.
    ///
    /// That one becomes the base if observers may have no other way to reach the blocks after it. They
    /// may be new after an upgrade, and after a restore or an override they may have gone another way.
    pub async fn before_own_snapshot(
        &self,
        store: &Store,
        next: Position,
        manifest_of: impl Fn(&Snapshot) -> Manifest,
    ) {
        let (observers, Some(own)) = (self.observers(), store.snapshot()) else { return };
        let Some(passed) = observers.passed() else { return };
        // The log shows a restore sooner. A backup's last entries may be ones that the ledger had replaced.
        let newest = store.last().map_or(next, Position::from);
        let is_restore = has_skipped(own.last().term, newest.term);
        let next =
            if is_restore && !has_skipped(own.last().term, next.term) { newest } else { next };
        if self.state.lock().has_started && !is_restore {
            return;
        }
        let keeping = async {
            let has_started = self.with_files(|files| Ok(files.has_started)).await?;
            // An observer that has nothing reports the position of the founding state, which has no hash.
            let is_hashed = own.header().hash.is_some();
            let until = if is_restore || !is_hashed { next } else { own.last().into() };
            let is_needed = (is_restore || !has_started) && passed < until;
            // An observer may have missed an earlier restore too.
            let purged = purged(store);
            let extend = move |files: &mut Files| files.extend_base(purged, until);
            let has_older = is_needed && is_restore && self.with_files(extend).await?;
            if is_needed && !has_older {
                let written = self.write_base(manifest_of(&own), own, until, purged).await;
                if written.is_err() {
                    drop(self.with_files(Files::remove_base).await);
                }
                self.count_loss(written);
            }
            self.with_files(Files::mark_started).await
        };
        if let Err(error) = patiently(keeping).await {
            self.count_loss(Err(error));
        }
    }

    /// Prepares for a peer's snapshot, which ends at `next`, to replace the whole log.
    pub async fn before_peers_snapshot(&self, store: &Store, next: Position) {
        let own = store.snapshot().map_or(0, |it| it.last().index);
        let end = store.last().map_or(0, |it| it.index).min(next.index);
        // Only an entry of that snapshot's own term is sure to be one that led to it.
        let is_committed = store.id_at(end).is_some_and(|it| it.term == next.term);
        let through = if is_committed { end } else { own };
        if self.last_unneeded(store) < through {
            self.count_loss(patiently(self.copy(store, through)).await);
        }
        // Its entries will have a gap, which an observer can get past only from a snapshot.
        if self.observers.borrow().passed().is_some_and(|it| it < next) {
            drop(patiently(self.with_files(Files::start_again)).await);
        }
    }

    /// Drops everything, since a restore or an override may have given it up.
    pub async fn disown(&self) -> io::Result<()> {
        self.with_files(Files::clear).await
    }

    /// Where an observer should begin. `own` is the store's snapshot.
    pub async fn start(&self, store: &Store, own: Option<&Snapshot>) -> io::Result<Option<Start>> {
        let (own, last) = (own.cloned(), store.last().map_or(0, |it| it.term));
        let is_restore = own.as_ref().is_some_and(|it| has_skipped(it.last().term, last));
        let purged = purged(store);
        let choose = move |files: &mut Files| {
            let base = if is_restore {
                files.base_that_leads_to(purged)
            } else {
                files.usable_base(purged)
            };
            Ok(match base {
                Some(base) => Some(Start::Base(base.manifest.clone())),
                None => own.filter(|_| is_restore || !files.has_started).map(Start::Snapshot),
            })
        };
        self.with_files(choose).await
    }

    /// Where [`start`](Self::start) is, and whether it will last. For that a quarter of the room must be
    /// free, which leaves an observer the time to begin from it.
    pub async fn base(&self, store: &Store) -> Option<(u64, bool)> {
        let index = match self.start(store, store.snapshot().as_ref()).await.ok()?? {
            Start::Base(manifest) => manifest.header.last.index,
            Start::Snapshot(own) => return Some((own.last().index, true)),
        };
        let purged = purged(store);
        let will_last = self.with_files(move |files| {
            Ok(files.base_that_leads_to(purged).is_some()
                && files.bytes() < files.bytes_max()? / 4 * 3)
        });
        Some((index, will_last.await.ok()?))
    }

    /// `None` if the base that ends at `last` is gone.
    pub async fn piece(&self, last: store::LogId, number: u64) -> io::Result<Option<Bytes>> {
        unless_lost(self.with_files(move |files| files.piece(last, number)).await)
    }

    /// Some of the entries that follow `after`, or `None` if it has none of them.
    pub async fn entries_after(&self, after: Position) -> io::Result<Option<Vec<Record>>> {
        unless_lost(self.with_files(move |files| files.entries_after(after)).await)
    }

    /// The index through which no observer needs the log.
    fn last_unneeded(&self, store: &Store) -> u64 {
        let Some(passed) = self.observers.borrow().passed() else { return u64::MAX };
        let needed = self.state.lock().base.map_or(passed, |base| base.min(passed));
        let (mut unneeded, mut above) = (purged(store), store.last().map_or(0, |it| it.index) + 1);
        while unneeded + 1 < above {
            let middle = unneeded.midpoint(above);
            match store.id_at(middle).is_some_and(|it| Position::from(it) < needed) {
                true => unneeded = middle,
                false => above = middle,
            }
        }
        unneeded
    }

    /// Copies the entries that are needed up to `through`, which has committed.
    async fn copy(&self, store: &Store, through: u64) -> io::Result<()> {
        loop {
            let end = self.with_files(|files| Ok(files.end())).await?;
            let from = end.max(self.last_unneeded(store));
            {
                let mut state = self.state.lock();
                state.copied = state.copied.max(from.min(through));
            }
            let after = store.id_at(from).or(store.purged().filter(|it| it.index == from));
            let Some(after) = after.filter(|_| from < through) else { return Ok(()) };
            let entries = store.read(from + 1..through + 1, RUN_BYTES_MAX).await?;
            if entries.first().is_none_or(|it| it.id.index != from + 1) {
                return Err(io::Error::other("the log has been purged meanwhile"));
            }
            let (entries, to) =
                (Vec::from_iter(entries.into_iter().map(Record::from)), self.observers());
            self.with_files(move |files| files.add(after.into(), &entries, &to)).await?;
        }
    }

    async fn write_base(
        &self,
        manifest: Manifest,
        snapshot: Snapshot,
        until: Position,
        purged: u64,
    ) -> io::Result<()> {
        let (own, observers, mut bytes) = (snapshot.clone(), self.observers(), 0);
        self.with_files(move |files| files.begin_base(&own, &observers, purged)).await?;
        for number in 0..manifest.pieces() {
            let own = snapshot.clone();
            let add = move |files: &mut Files| files.add_piece(number, &own.read_piece(number)?);
            bytes += self.with_files(add).await?;
        }
        self.with_files(move |files| files.finish_base(manifest, until, bytes)).await
    }

    fn observers(&self) -> Observers {
        self.observers.borrow().clone()
    }

    /// For work that cannot be tried again.
    fn count_loss(&self, outcome: io::Result<()>) {
        self.state.lock().held.failures += u64::from(outcome.is_err());
        self.note(outcome);
    }

    /// Logs the first of a series of failures.
    fn note(&self, outcome: io::Result<()>) {
        let was_failing = std::mem::replace(&mut self.state.lock().is_failing, outcome.is_err());
        if let (Err(error), false) = (outcome, was_failing) {
            tracing::error!(%error, "cannot hold the log for observers, so records may have a gap");
        }
    }

    async fn with_files<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Files) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (disk, path, bound) = (self.disk.clone(), self.path.clone(), self.bound);
        let state = self.state.clone();
        let working = self.files.run(move |opened| {
            let files = match opened {
                Some(files) => files,
                None => opened.insert(Files::open(disk.folder(&path)?, bound)?),
            };
            let (outcome, bytes_max) = (work(files), files.bytes_max());
            let mut state = state.lock();
            state.held.failures += std::mem::take(&mut files.given_up);
            state.held.bytes = files.bytes();
            state.held.bytes_max = bytes_max.unwrap_or(state.held.bytes_max);
            state.base = files.base.as_ref().map(|it| it.manifest.header.last.into());
            state.has_started = files.has_started;
            // Somebody may have deleted the folder, which opening it makes again.
            if outcome.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::NotFound) {
                *opened = None;
            }
            outcome
        });
        working.await
    }

    /// Waits until the folder will not be written again by what has been asked so far.
    pub async fn settle(&self) {
        self.files.run(|_| ()).await;
    }
}

fn purged(store: &Store) -> u64 {
    store.purged().map_or(0, |it| it.index)
}

/// It counts second by second, so that a pause of the whole process does not use up the patience.
async fn patiently(work: impl Future<Output = io::Result<()>>) -> io::Result<()> {
    let mut work = pin!(work);
    for _ in 0..SNAPSHOT_PATIENCE.as_secs() {
        if let Ok(outcome) = timeout(Duration::from_secs(1), &mut work).await {
            return outcome;
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

fn unless_lost<T>(read: io::Result<Option<T>>) -> io::Result<Option<T>> {
    match read {
        Err(error) if is_lost(&error) => {
            tracing::warn!(%error, "cannot read what is held for observers");
            Ok(None)
        }
        read => read,
    }
}
