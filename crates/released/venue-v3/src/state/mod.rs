//! How the venue's state is laid out. Nothing here imports a rule, or the [`Venue`](crate::Venue).
//!
//! An `account` has a `stake` in each market and a `holding` in each asset, which sum up its `orders`
//! and `claims`. Among the `listings`, a market has a `book`, `stops`, `holders`, `trades` and `funding`, an
//! asset has `expiries`, a `supply` and an `outflow`, and each has its `pricing`. The `links` bound
//! each ledger's height. The rest are containers.

pub mod account;
pub mod awaited;
pub mod book;
pub mod calendar;
pub mod claims;
pub mod collections;
pub mod expiries;
pub mod funding;
pub mod guard;
pub mod holders;
pub mod holding;
pub mod ladder;
pub mod links;
pub mod listings;
pub mod lookup;
pub mod orders;
pub mod outflow;
pub mod positions;
pub mod pricing;
pub mod queue;
pub mod reporting;
pub mod stake;
pub mod staleness;
pub mod stops;
pub mod stripes;
pub mod sums;
pub mod supply;
pub mod trades;
pub mod upgrade;
pub mod volume;
