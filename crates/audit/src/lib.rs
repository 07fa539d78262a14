//! A plain second model that rechecks promises P1 to P6.
//!
//! An [`Auditor`] is fed [`Observation`]s: every ledger's committed records from founding on, in
//! any interleaving, and what clients sent and were told. It shares only `wire`'s types with the
//! ledgers that it checks, and never compares one ledger's clock with another's.

mod auditor;
mod chain;
mod commands;
mod fact;
mod observation;
mod report;

pub use auditor::Auditor;
pub use fact::Fact;
pub use observation::{Acknowledgement, Moment, Observation, Reading};
pub use report::{Check, Coverage, Promise, Report, Violation};
