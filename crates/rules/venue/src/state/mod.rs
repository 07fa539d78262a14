//! How the venue's state is laid out. Nothing here imports a rule, or the [`Venue`](crate::Venue).
//!
//! An `account` has a `stake` in each market and a `holding` in each asset, which sum up its `orders`
//! and `claims`. Among the `listings`, a market has a `book`, `stops`, `holders`, `trades` and `funding`, an
//! asset has `expiries`, a `supply` and an `outflow`, and each has its `pricing`. The `links` bound
//! each ledger's height. The rest are containers.

pub(crate) mod account;
pub(crate) mod awaited;
pub(crate) mod book;
pub(crate) mod calendar;
pub(crate) mod claims;
pub(crate) mod collections;
pub(crate) mod expiries;
pub(crate) mod funding;
mod guard;
pub(crate) mod holders;
pub(crate) mod holding;
mod ladder;
pub(crate) mod links;
pub(crate) mod listings;
mod lookup;
pub(crate) mod orders;
pub(crate) mod outflow;
mod positions;
pub(crate) mod pricing;
pub(crate) mod queue;
pub(crate) mod reporting;
pub(crate) mod stake;
mod staleness;
pub(crate) mod stops;
mod stripes;
mod sums;
pub(crate) mod supply;
mod trades;
pub(crate) mod upgrade;
mod volume;

/// How many commands, messages or rows to fetch from memory at a time.
pub(crate) const WARM_BATCH: usize = 32;
