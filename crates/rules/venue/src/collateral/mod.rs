//! Liens as the venue sees them: `inbox` makes `claims` of them within each asset's `supply` cap,
//! `stages` ages them, and `seizure` and `release` end them. Owners may pay their `debts` first.
//! `payout` is the way out for gains, and `calls` supplies it.
//! `falls` values what is locked at a price in doubt,
//! and `held` seizes at such a price. `sealing` keeps new losses off the claims that have lapsed.

pub(crate) mod bookkeeping;
pub(crate) mod calls;
mod claims;
mod debts;
mod falls;
mod further_holds;
mod held;
pub(crate) mod inbox;
mod minimums;
pub(crate) mod payout;
mod receiving;
pub(crate) mod release;
pub(crate) mod requests;
mod sealing;
pub(crate) mod seizure;
pub(crate) mod stages;
pub(crate) mod supply;
mod unreported;
