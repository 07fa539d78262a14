//! What a store's handles and its threads have in common.

use std::collections::VecDeque;
use std::sync::Arc;

use host::{Clock, Folder, FolderLock};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::batch::{Mark, State};
use crate::index::{Index, Ticket};
use crate::repair::Repair;
use crate::segment::Segment;
use crate::{Entry, Error, Floor, LogId, Options, Result, Snapshot};

pub(crate) struct Shared {
    pub(crate) folder: Arc<dyn Folder>,
    pub(crate) options: Options,
    pub(crate) view: Mutex<View>,
    /// The log's last synced write. It is locked while the next is made.
    pub(crate) mark: Mutex<Mark>,
    /// The numbers of the segments in use, as of the last write.
    pub(crate) segments: Mutex<Vec<u64>>,
    /// The next segment, once the janitor has it ready.
    pub(crate) spare: Mutex<Option<Segment>>,
    pub(crate) failure: watch::Sender<Option<Error>>,
    /// See [`Store::loss`](crate::Store::loss).
    pub(crate) loss: Mutex<Option<Vec<String>>>,
    pub(crate) clock: Arc<dyn Clock>,
    pub(crate) lock: Mutex<Option<FolderLock>>,
    /// Present until the first write of this start.
    pub(crate) repair: Mutex<Option<Repair>>,
}

/// The store as it will be once `queue` is written.
pub(crate) struct View {
    pub(crate) index: Index,
    pub(crate) state: State,
    pub(crate) snapshot: Option<Snapshot>,
    pub(crate) queue: Vec<(Change, Completion)>,
    /// Whether the log's thread has been told to write `queue`.
    pub(crate) is_queue_due: bool,
    /// When each batch that is being written or queued began to wait, in boot-time microseconds.
    pub(crate) waiting_since: VecDeque<u64>,
    /// The highest number that any part of a snapshot has had.
    pub(crate) last_part: u64,
}

pub(crate) enum Change {
    Append(Vec<(Entry, Ticket)>),
    Truncate(u64),
    Vote(Vec<u8>),
    /// The vote again, if there is one.
    Touch,
    /// Makes the marks from here on unlike those of any other start, as a new segment's salt would.
    Nonce(u64),
    Purge(LogId),
    Snapshot(LogId),
    Vouch(Option<Floor>),
    Nothing,
}

pub(crate) type Completion = Box<dyn FnOnce(Result<()>) + Send>;

impl Shared {
    pub(crate) fn snapshot(&self) -> Option<Snapshot> {
        self.view.lock().snapshot.clone()
    }

    pub(crate) fn healthy(&self) -> Result<()> {
        self.failure.borrow().clone().map_or(Ok(()), Err)
    }

    /// Stops the store for good. Only the first cause is kept.
    pub(crate) fn fail(&self, error: Error) {
        self.failure.send_modify(|failure| _ = failure.get_or_insert(error));
    }

    /// Runs `work` unless the store has stopped, and stops the store if it fails.
    pub(crate) fn guard<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        self.healthy()?;
        work().inspect_err(|error| self.fail(error.clone()))
    }
}
