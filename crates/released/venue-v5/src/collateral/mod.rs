//! Liens as the venue sees them: `inbox` makes `claims` of them within each asset's `supply` cap,
//! `stages` ages them, and `seizure` and `release` end them. Owners may pay their `debts` first.
//! `payout` is the way out for gains, and `calls` supplies it. A repair's `statement` goes through
//! a `comparison`, and `restate` applies it. `falls` values what is locked at a price in doubt,
//! and `held` seizes at such a price. `sealing` keeps new losses off the claims that have lapsed.

pub mod bookkeeping;
pub mod calls;
pub mod claims;
pub mod comparison;
pub mod debts;
pub mod falls;
pub mod further_holds;
pub mod held;
pub mod inbox;
pub mod minimums;
pub mod payout;
pub mod receiving;
pub mod release;
pub mod requests;
pub mod restate;
pub mod sealing;
pub mod seizure;
pub mod stages;
pub mod statement;
pub mod supply;
