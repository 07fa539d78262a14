//! What a risk desk asks: what would happen if, who is nearest a breach, and how full each cap is.
//!
//! The first two are answered from a [`VenueCopy`], which a follower hands over. A [`Scenario`] is
//! then run by the venue's own rules, in a process of its own on this machine, so no replica does that work.

mod caps;
mod copy;
mod forecast;
mod monitor;
mod rehearsal;
mod scenario;
mod worker;

pub use caps::{Cap, CapKind, caps};
pub use copy::{NearBreach, Nearest, VenueCopy};
pub use forecast::{Affected, Forecast, Harm, PriceMove, Seized};
pub use monitor::{Monitor, Sample};
pub use scenario::{Move, Scenario};
pub use worker::{WORKER_COMMAND, run_worker};

/// The most accounts in one list.
pub const ACCOUNTS_MAX: usize = 100_000;
/// How many accounts a list has, unless more or fewer are asked for.
pub const ACCOUNTS_USUAL: usize = 20;

/// `part` ÷ `whole`, rounded down, unless `whole` is not positive.
fn ratio(part: i128, whole: i128) -> Option<wire::Rate> {
    let micros = (whole > 0).then(|| part.saturating_mul(wire::MICRO) / whole)?;
    Some(wire::Rate(micros.try_into().unwrap_or(i64::MAX)))
}
