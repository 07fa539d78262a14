//! Liens as the venue sees them: `inbox` makes `claims` of them, `stages` ages them, and `seizure`
//! and `release` end them. `payout` is the way out for gains.

mod calendar;
pub(crate) mod claims;
pub(crate) mod expiries;
pub(crate) mod holding;
pub(crate) mod inbox;
pub(crate) mod payout;
pub(crate) mod release;
pub(crate) mod seizure;
pub(crate) mod stages;
mod stripes;
