//! Replicates opaque blocks among a ledger's five replicas.
//!
//! A block is delivered only once three disks have synced it, and is then never lost, even if two
//! replicas come back with old or empty disks. This crate knows nothing of what blocks mean.

mod config;
mod error;
mod handle;
mod machine;
mod status;

pub use config::{Config, Member, SEATS, Seat, Tuning};
pub use error::{Refusal, StartError};
pub use handle::{Consensus, Note, found};
pub use machine::{Entry, Frozen, Position, Preview, StateMachine, Thawing};
pub use status::{Progress, Standing, Status};

/// The largest block that may be proposed.
pub const BLOCK_BYTES_MAX: usize = 8 << 20;
