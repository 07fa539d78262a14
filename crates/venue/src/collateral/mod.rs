//! Liens as the venue sees them: `inbox` makes `claims` of them within each asset's `supply` cap,
//! `stages` ages them, and `seizure` and `release` end them. `payout` is the way out for gains,
//! which `outflow` limits and `calls` supplies.

mod calendar;
pub(crate) mod calls;
pub(crate) mod claims;
pub(crate) mod expiries;
pub(crate) mod holding;
pub(crate) mod inbox;
pub(crate) mod outflow;
pub(crate) mod payout;
pub(crate) mod release;
mod requests;
pub(crate) mod seizure;
pub(crate) mod stages;
mod stripes;
pub(crate) mod supply;
