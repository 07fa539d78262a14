//! A plain second model that rechecks promises P1 to P6.
//!
//! An [`Auditor`] is fed [`Observation`]s: every ledger's committed records from its founding or
//! from an exported state, in any interleaving, and what clients sent and were told. It shares only
//! `wire`'s types with the ledgers that it checks, and never compares one ledger's clock with another's.

mod auditor;
mod bounds;
mod chain;
mod closed;
mod collateral;
mod commands;
mod family;
mod follow;
mod lanes;
mod map;
mod money;
mod observation;
mod outages;
mod report;
pub mod saved;
mod signatures;
mod totals;
mod venue;
mod wide;

pub use auditor::Auditor;
pub use follow::{FollowError, Start, export, follow};
pub use observation::{Acknowledgement, Decoded, Moment, Observation, Reading, Unacknowledged};
pub use report::{Check, Coverage, Loss, Place, Promise, Report, Violation};
pub use venue::SeizureCause;

use self::map::Map;
