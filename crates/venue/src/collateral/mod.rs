//! Liens as the venue sees them: `inbox` makes `claims` of them, `stages` ages them, and `seizure`
//! and `release` end them. `payout` is the way out for gains. A repair's `statement` goes through
//! a `comparison`, and `restate` applies it.

mod calendar;
pub(crate) mod claims;
mod comparison;
pub(crate) mod expiries;
pub(crate) mod holding;
pub(crate) mod inbox;
pub(crate) mod payout;
pub(crate) mod release;
mod restate;
pub(crate) mod seizure;
pub(crate) mod stages;
pub(crate) mod statement;
mod stripes;
