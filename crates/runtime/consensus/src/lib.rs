//! Replicates opaque blocks among a ledger's five replicas.
//!
//! A block is delivered only once three disks have synced it, and is then never lost, even if two
//! replicas come back with old or empty disks. This crate knows nothing of what blocks mean.
//!
//! Each module imports only those above it:
//!
//! | Module | Job |
//! | --- | --- |
//! | `error`, `machine`, `screen`, `status` | The public types |
//! | `observers` | Which entries the observers still need |
//! | `config` | What a replica is told at its start |
//! | `format` | Entries, votes and labels, as stored and sent |
//! | `disk` | The data folder |
//! | `hold` | The purged entries that an observer still needs |
//! | `net` | Who the peers are, what is said to them, and the connections that say it |
//! | `leadership` | Who should lead |
//! | `fanout` | Which followers are sent the log in batches |
//! | `raft` | The log and the state machine that `openraft` drives |
//! | `node` | What a process shares among its parts |
//! | `snapshots` | Making, sending and fetching them |
//! | `service` | What lasts from opening the disk to closing it |
//! | `recovery` | Rejoining with an old, empty or damaged disk |
//! | `duties` | Elections, proposals, replication and reads |
//! | `serve` | Answering peers |
//! | `standby` | Sending the log to a copy that does not vote, and keeping that copy |
//! | `supervisor`, `handle`, `fuzzing` | Putting it together |

mod config;
mod disk;
mod duties;
mod error;
mod fanout;
mod format;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod handle;
mod hold;
mod leadership;
mod machine;
mod net;
mod node;
mod observers;
mod raft;
mod recovery;
mod screen;
mod serve;
mod service;
mod snapshots;
pub mod standby;
mod status;
mod supervisor;

pub use config::{Config, HeldBound, Member, SEATS, Seat, Tuning};
pub use disk::folder::{Contents, found, mark_backup, override_doubt, read_folder, skip_terms};
pub use disk::memo::{FILE as ROSTER_FILE, RETIRED};
pub use disk::ownership::{DRILL, REHEARSAL, mark_rehearsal, require_own_folder};
pub use error::{Refusal, StartError};
pub use format::skip::{TERMS_SKIPPED, has_skipped};
pub use handle::Consensus;
pub use hold::Held;
pub use machine::{
    Checker, Cut, CutSlot, Cuts, Disowned, Entry, Position, Preview, Saved, StateHash, StateMachine,
};
pub use net::health::Vitals;
pub use net::protocol::VERSION;
pub use node::Note;
pub use observers::{Observers, Report};
pub use screen::{Screen, Screened};
pub use status::{Progress, Readiness, Status};
pub use store::{FileKind, Packed, Packer};

/// The largest block that may be proposed.
pub const BLOCK_BYTES_MAX: usize = 8 << 20;
