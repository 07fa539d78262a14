//! What a replica keeps on disk: its log, its vote, its latest snapshot, and the witness that says
//! whether that disk can be believed.
//!
//! **The promise.** When a write completes, it is synced and the witness names it. When a store
//! opens as [`Condition::Sound`], it holds every write that ever completed. In every other case
//! (an empty, old or damaged disk, or a reboot) it opens [`Condition::InDoubt`], holding a consistent
//! earlier state. After any failed write or sync, nothing completes successfully again.
//!
//! The store knows nothing of Raft's types or of ledgers: votes, entries and snapshots are bytes.

mod batch;
mod copy;
mod deleted;
mod draft;
mod error;
mod handle;
mod index;
mod janitor;
mod loss;
mod packed;
mod part;
mod recover;
mod repair;
mod replay;
mod scan;
mod sealed;
mod segment;
mod shared;
mod single_file;
mod snapshot;
mod witness;
mod writer;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

pub use copy::SnapshotCopy;
pub use draft::{PartDraft, SLICE_BYTES};
pub use error::{Error, Result};
pub use handle::{Store, Synced};
pub use packed::{Packed, Packer};
pub use part::{Part, PartReader};
pub use recover::OnLoss;
pub use snapshot::{Header, Manifest, Snapshot};

/// The kinds of file that hold a store's contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileKind {
    /// It may be written to, and is reused for a later part of the log once it is purged.
    Log,
    /// It is replaced or removed, but never changed.
    Snapshot,
    /// It says that the folder has lost writes.
    LossNote,
}

impl FileKind {
    /// `None` for spare and set-aside files, and for any that are not the store's.
    pub fn of(name: &str) -> Option<Self> {
        match name {
            snapshot::NAME => Some(Self::Snapshot),
            loss::NOTE => Some(Self::LossNote),
            _ if part::number_in(name).is_some() => Some(Self::Snapshot),
            _ => segment::Segment::number_in(name).map(|_| Self::Log),
        }
    }
}

/// An entry's place in the log, ordered by term and then by index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct LogId {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub id: LogId,
    pub payload: Bytes,
}

/// The most that a replica may have promised before it lost track of its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Floor {
    pub term: u64,
    pub log_id: Option<LogId>,
}

/// What opening a store found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recovery {
    pub condition: Condition,
    /// What was damaged, for the operator. Whatever followed the damage has been set aside.
    pub damage: Option<String>,
    /// Whether an unfinished last write was dropped.
    pub torn_write: bool,
    /// Whether the log ends as it does when the store was last opened only to be read.
    pub was_idle: bool,
}

/// Whether the disk is known to hold everything that this replica ever acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// It is, and `floor` is the one last given to [`Store::vouch`].
    Sound { floor: Option<Floor> },
    /// It is not, and there is no witness until [`Store::vouch`] is called.
    InDoubt(Doubt),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Doubt {
    #[error("there is no witness: the machine is new or rebooted, or was already in doubt")]
    NoWitness,
    #[error("the disk lacks the last witnessed write: it was wiped, restored or damaged")]
    OldDisk,
    #[error("the disk is damaged")]
    Damaged,
}

/// Sizes. None of them affects what is promised.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Log segments start at this size and double up to the largest.
    pub segment_bytes_min: u64,
    pub segment_bytes_max: u64,
    /// How many bytes of the newest synced payloads stay in memory.
    pub cache_bytes: u64,
}

impl Options {
    /// The size of a segment that should have about `bytes`.
    fn segment_bytes(&self, bytes: u64) -> u64 {
        bytes.min(self.segment_bytes_max).max(self.segment_bytes_min)
    }
}

impl Default for Options {
    fn default() -> Self {
        Self { segment_bytes_min: 128 << 10, segment_bytes_max: 32 << 20, cache_bytes: 32 << 20 }
    }
}
