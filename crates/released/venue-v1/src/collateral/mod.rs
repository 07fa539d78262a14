//! Liens as the venue sees them: `inbox` makes `claims` of them, `stages` ages them, and `seizure`
//! and `release` end them. `payout` is the way out for gains.

pub mod calendar;
pub mod claims;
pub mod expiries;
pub mod holding;
pub mod inbox;
pub mod payout;
pub mod release;
pub mod seizure;
pub mod stages;
pub mod stripes;
