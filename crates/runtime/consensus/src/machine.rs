//! The state machine that committed blocks are delivered to.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::future::BoxFuture;
use store::{Packed, PartReader, Snapshot};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

/// A place in the log. Ordered by term, then index. The founding state is at term 0, index 0.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize
)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

impl Position {
    /// Past every entry.
    pub const END: Self = Self { term: u64::MAX, index: u64::MAX };
}

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub position: Position,
    /// `None` for the entries that replication adds itself, such as the first of each term.
    pub block: Option<Bytes>,
}

/// The hash of a whole state. Sound replicas have the same one at the same position, and nobody
/// must be able to find another state that has it.
pub type StateHash = [u8; 32];

/// Bytes that, with the cuts just before them, hold the state after one entry.
pub struct Cut {
    pub position: Position,
    pub hash: StateHash,
    /// How many earlier cuts it needs, counting those that the state was restored from. A cut that
    /// needs none is whole.
    pub needs: usize,
    /// What follows any bytes that were [written](CutSlot::write) before.
    pub bytes: Packed,
    /// Makes durable whatever is kept about the entries so far, since a restart will not apply them
    /// again. It is awaited only if this cut becomes the snapshot.
    pub history: BoxFuture<'static, ()>,
}

/// Where a state machine puts its cuts. A cut becomes a snapshot only if a peer has cut at the same
/// position, so the machine must choose its positions from the log alone.
#[derive(Clone)]
pub struct Cuts {
    room: Arc<Semaphore>,
    sender: mpsc::UnboundedSender<Delivery>,
}

/// What a [`CutSlot`] hands over.
pub(crate) enum Delivery {
    Bytes(Packed),
    /// There is room for the next cut once the permit is dropped.
    Cut(Cut, OwnedSemaphorePermit),
}

impl Cuts {
    pub(crate) fn new() -> (Self, mpsc::UnboundedReceiver<Delivery>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self { room: Arc::new(Semaphore::new(1)), sender }, receiver)
    }

    /// Room for one cut. There is none while the last one is unfinished or waits for the disk, or
    /// once the state has been replaced. The machine then passes this position by.
    pub fn reserve(&self) -> Option<CutSlot> {
        let room = self.room.clone().try_acquire_owned().ok();
        let room = room.filter(|_| !self.sender.is_closed())?;
        Some(CutSlot { room, sender: self.sender.clone() })
    }
}

/// See [`Cuts::reserve`]. It may be used on any thread.
pub struct CutSlot {
    room: OwnedSemaphorePermit,
    sender: mpsc::UnboundedSender<Delivery>,
}

impl CutSlot {
    /// Hands over the cut's next bytes, to be written while the rest are made. It must then be filled,
    /// unless the state is replaced.
    pub fn write(&self, bytes: Packed) {
        drop(self.sender.send(Delivery::Bytes(bytes)));
    }

    pub fn fill(self, cut: Cut) {
        drop(self.sender.send(Delivery::Cut(cut, self.room)));
    }
}

/// The contents of a snapshot.
pub struct Saved {
    pub position: Position,
    /// What a peer's state also hashed to. A founding state has none, nor has a snapshot from
    /// before there were cuts. Either is one whole cut.
    pub hash: Option<StateHash>,
    /// Oldest first. Reading them blocks.
    pub cuts: Vec<PartReader>,
}

impl From<&Snapshot> for Saved {
    fn from(snapshot: &Snapshot) -> Self {
        let cuts = snapshot.parts().iter().map(store::Part::reader).collect();
        Self { position: snapshot.last().into(), hash: snapshot.header().hash, cuts }
    }
}

/// Receives the log. Calls come one at a time, on the async runtime, so none may block.
///
/// The first call is always [`restore`](Self::restore).
pub trait StateMachine: Send + Sync + 'static {
    /// Takes committed entries, in order and without gaps. It may return before executing them,
    /// as long as a later `restore` queues behind them. Waiting here delays only this
    /// replica's execution, never its votes or acknowledgements.
    fn apply(&mut self, entries: Vec<Entry>) -> BoxFuture<'_, ()>;

    /// Replaces the whole state with `saved`, which may be an earlier one. Later cuts go to `cuts`.
    ///
    /// It must fail with [`io::ErrorKind::InvalidData`] if the cuts do not make a state of that hash.
    /// The snapshot is then set aside, and another is fetched. An error from reading the cuts must be
    /// passed on as it is. Any other stops the replica.
    fn restore(&mut self, saved: Saved, cuts: Cuts) -> BoxFuture<'_, io::Result<()>>;

    /// The state that the group was founded with, if it is known. A peer's snapshot with no hash is
    /// taken only if it is this.
    fn founding_state(&self) -> Option<Vec<u8>> {
        None
    }

    /// Asked for once: something that tells whether `restore` would take a peer's snapshot. A replica
    /// asks it before it gives up a state of its own.
    fn checker(&self) -> Checker {
        |_| true
    }

    /// The entries so far no longer count. A `restore` follows, perhaps in a later process, and nothing
    /// that is kept about them may outlast it.
    fn disown(&mut self, _cause: Disowned) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async { Ok(()) })
    }

    /// Asked for once: something to call with the blocks of each append to this replica's log, so that
    /// checking them overlaps their commit. Such a block may never commit, and `apply` may bring
    /// blocks that were not previewed. A position always names the same block. At a start it is
    /// called with the last block that the log already has.
    fn preview(&self) -> Preview {
        Box::new(|_| ())
    }
}

/// See [`StateMachine::disown`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disowned {
    /// The entries led to another state at the peers.
    Outvoted,
    /// An override or a restore may have given them up, which is no fault of this replica.
    GivenUp,
}

/// See [`StateMachine::preview`]. It must return at once.
pub type Preview = Box<dyn Fn(&[(Position, Bytes)]) + Send + Sync>;

/// See [`StateMachine::checker`]. It may block.
pub type Checker = fn(Saved) -> bool;
