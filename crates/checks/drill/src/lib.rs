//! Runs a [scenario] against real processes, and reports what held.
//!
//! A *conductor* founds a cluster or uses a running one, reports prices, stages the events, and
//! reads every ledger's records for the audit and for its figures. *Senders*, which are threads
//! here or on other machines, load the population and send its traffic through the public client.
//! Every time starts when the operation was due, so a slow sender can only make a figure worse.

mod caller;
mod conductor;
mod cue;
mod error;
mod measure;
mod meeting;
mod report;
pub mod scenario;
mod sender;
mod units;

pub use conductor::{Ground, Senders, Setup, conduct};
pub use error::{Error, Result};
pub use meeting::join;
pub use report::{Measured, Report};
pub use sender::Reach;
