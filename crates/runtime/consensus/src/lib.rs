//! Replicates opaque blocks among a ledger's five replicas.
//!
//! A block is delivered only once three disks have synced it, and is then never lost, even if two
//! replicas come back with old or empty disks. This crate knows nothing of what blocks mean.

mod compaction;
mod config;
mod cuts;
mod election;
mod endorsement;
mod error;
mod folder;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod handle;
mod incarnation;
mod leader;
mod lineage;
mod machine;
mod memo;
mod net;
mod node;
mod ownership;
mod patience;
mod raft;
mod reads;
mod rejoin;
mod reports;
mod role;
mod roster;
mod service;
mod shortcut;
mod skip;
mod status;
mod supervisor;
mod transfer;
mod watchdog;

pub use config::{Config, Member, SEATS, Seat, Tuning};
pub use error::{Refusal, StartError};
pub use folder::{Contents, found, mark_backup, override_doubt, read_folder, skip_terms};
pub use handle::{Consensus, Note};
pub use machine::{
    Checker, Cut, CutSlot, Cuts, Disowned, Entry, Position, Preview, Saved, StateHash, StateMachine,
};
pub use memo::{FILE as ROSTER_FILE, RETIRED};
pub use net::protocol::VERSION;
pub use ownership::{REHEARSAL, mark_rehearsal, require_own_folder};
pub use skip::{TERMS_SKIPPED, has_skipped};
pub use status::{Progress, Readiness, Status};
pub use store::{FileKind, Packed, Packer};
pub use watchdog::Vitals;

/// The largest block that may be proposed.
pub const BLOCK_BYTES_MAX: usize = 8 << 20;
