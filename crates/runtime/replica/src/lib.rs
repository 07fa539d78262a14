//! Runs one replica of a ledger, whichever its rules.
//!
//! A receipt, a feed event or a checkpoint signature leaves a replica only after its block is
//! synced on three disks and executed. A command goes one way through this crate:
//!
//! | Module | Job |
//! | --- | --- |
//! | `serve` | Reads calls, and answers queries, feeds and streams |
//! | `lead` | On the leader: checks commands and proofs, cuts blocks, and sends receipts |
//! | `attest` | Has one follower check each batch of trades beside the leader, for the other three |
//! | `stamps` | On a follower: stores no block that is stamped far ahead, and signs none that came late |
//! | `execute` | Checks committed blocks again, and executes them on a thread of its own |
//! | `sign` | Signs checkpoints, gathers certificates, and compares states with the peers |
//! | `records` | Keeps what each block did, for the audit and the history |
//! | `backfill` | Fetches the log that its peers hold for the observers, and that it lacks |
//! | `feed_server` | Apart from the replicas: reads every block's events from two, and serves feeds |
//! | `standby` | At another site: copies a follower's log, and checks it with `execute` |
//! | `observer` | A standby that also keeps the records, and answers with parts of `serve` |
//!
//! `execute` publishes its progress and knows no reader, and `routes` passes that and the peers'
//! notes on. `tests/replica/imports.rs` says which module may import which.
//!
//! Everything runs on a [`host::Host`], so the simulator runs this very code.

mod anchor;
mod attest;
mod backfill;
mod config;
mod connection;
mod error;
mod execute;
pub mod feed_server;
mod fingerprint;
mod lead;
pub mod limits;
mod metrics;
mod monitor;
mod node;
mod notices;
pub mod observer;
pub mod payments;
mod peers;
mod pulls;
mod readers;
mod records;
mod reports;
mod routes;
mod run;
mod serve;
mod sign;
mod stamps;
pub mod standby;

pub use config::{Config, KeyRing, Options};
pub use error::Error;
pub use monitor::server::serve as serve_metrics;
#[cfg(feature = "fuzzing")]
pub use records::fuzzing;
pub use run::{found, run};

// A greeting names a version of the rules, and a replica accepts only those that it can execute.
const _: () = assert!(consensus::VERSION == wire::Version::CURRENT.number() as u32);
// A ledger notices a restore even if it goes on from a log that the restore could not see.
const _: () = assert!(consensus::TERMS_SKIPPED >= 2 * ledger::TERMS_SKIPPED_BY_RESTORE);
