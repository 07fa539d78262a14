//! Liens as the venue sees them: `inbox` makes `claims` of them within each asset's `supply` cap,
//! `stages` ages them, and `seizure` and `release` end them. `payout` is the way out for gains,
//! which `outflow` limits and `calls` supplies. A repair's `statement` goes through a `comparison`,
//! and `restate` applies it.

mod calendar;
pub(crate) mod calls;
pub(crate) mod claims;
mod comparison;
pub(crate) mod expiries;
pub(crate) mod holding;
pub(crate) mod inbox;
mod minimums;
pub(crate) mod outflow;
pub(crate) mod payout;
pub(crate) mod release;
mod requests;
mod restate;
pub(crate) mod seizure;
pub(crate) mod stages;
pub(crate) mod statement;
mod stripes;
pub(crate) mod supply;
