//! The state machine that committed blocks are delivered to.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::future::BoxFuture;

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

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub position: Position,
    /// `None` for the entries that replication adds itself, such as the first of each term.
    pub block: Option<Bytes>,
}

/// A state at one position, which writes itself out. It runs on a thread that may block.
pub type Frozen = Box<dyn FnOnce(&mut dyn io::Write) -> io::Result<()> + Send>;

/// What a [`Frozen`] wrote. Reading blocks, so it belongs on a worker.
pub type Thawing = Box<dyn io::Read + Send>;

/// Receives the log. Calls come one at a time, on the async runtime, so none may block.
///
/// The first call is always [`restore`](Self::restore).
pub trait StateMachine: Send + Sync + 'static {
    /// Takes committed entries, in order and without gaps. It may return before executing them,
    /// as long as a later `freeze` or `restore` queues behind them. Waiting here delays only this
    /// replica's execution, never its votes or acknowledgements.
    fn apply(&mut self, entries: Vec<Entry>) -> BoxFuture<'_, ()>;

    /// A cheap copy of the state after every entry applied so far.
    fn freeze(&mut self) -> BoxFuture<'_, Frozen>;

    /// Makes durable whatever is kept about the entries so far, since a restart will not apply them
    /// again. The state that was just frozen is written once this ends, and entries go on meanwhile.
    fn save_history(&self) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// Replaces the whole state with the one frozen at `position`, which may be an earlier one.
    ///
    /// Pass on the reader's errors unchanged: they are how a damaged snapshot is noticed and healed.
    fn restore(&mut self, position: Position, state: Thawing) -> BoxFuture<'_, io::Result<()>>;

    /// The last index that it could be restored at without a gap in whatever it keeps of its past,
    /// if it keeps anything. A later snapshot is then fetched only if it cannot be done without.
    fn history_end(&self) -> BoxFuture<'_, Option<u64>> {
        Box::pin(async { None })
    }

    /// Asked for once: a flag that is set while execution has little time to spare. A frozen copy
    /// would slow it further, so snapshots are put off, for a while.
    fn strained(&self) -> Arc<AtomicBool> {
        Arc::default()
    }

    /// Asked for once: something to call with each block as it enters this replica's log, so that
    /// checking it overlaps its commit. Such a block may never commit, and `apply` may bring
    /// blocks that were not previewed. A position always names the same block.
    fn preview(&self) -> Preview {
        Box::new(|_, _| ())
    }
}

/// See [`StateMachine::preview`]. It must return at once.
pub type Preview = Box<dyn Fn(Position, &Bytes) + Send + Sync>;
