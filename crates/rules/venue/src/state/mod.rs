//! How the venue's state is laid out. Nothing here imports a rule, or the [`Venue`](crate::Venue).
//!
//! An `account` has a `stake` in each market and a `holding` in each asset, which sum up its `open_orders`
//! and `claims`. The `listings` give each market and asset its terms and `pricing`. Among the `books`,
//! a market's `book` has its `depth`, `stops`, `holders` and `trades`. An asset's `totals` have its `expiries`,
//! `supply` and `outflow`. The `links` bound each ledger's height, and decide a block's `permits`.
//! The rest are containers.

/// Lets an id index one of its owner's lists.
macro_rules! indexed_by {
    ($owner:ty, $id:ty, $list:ident, $item:ty) => {
        impl std::ops::Index<$id> for $owner {
            type Output = $item;

            #[inline]
            fn index(&self, id: $id) -> &$item {
                &self.$list[id.index()]
            }
        }

        impl std::ops::IndexMut<$id> for $owner {
            #[inline]
            fn index_mut(&mut self, id: $id) -> &mut $item {
                &mut self.$list[id.index()]
            }
        }
    };
}
pub(crate) use indexed_by;

pub(crate) mod account;
mod agents_orders;
pub(crate) mod awaited;
pub(crate) mod before_fall;
pub(crate) mod book;
pub(crate) mod books;
pub(crate) mod breaches;
mod by_market;
pub(crate) mod calendar;
pub(crate) mod claim_rows;
pub(crate) mod claims;
pub(crate) mod collections;
pub(crate) mod depth;
pub(crate) mod expiries;
pub(crate) mod exposure64;
mod family_runs;
pub(crate) mod funding;
mod guard;
pub(crate) mod held;
pub(crate) mod holders;
pub(crate) mod holding;
pub(crate) mod hourly;
mod ladder;
pub(crate) mod lendable;
pub(crate) mod lent_claims;
pub(crate) mod level;
pub(crate) mod links;
pub(crate) mod listings;
mod lookup;
pub(crate) mod marks;
mod memo;
mod name_bytes;
pub(crate) mod old_prices;
pub(crate) mod open_orders;
pub(crate) mod order_options;
pub(crate) mod orders;
pub(crate) mod outflow;
pub(crate) mod overtimes;
pub(crate) mod per_account;
pub(crate) mod permits;
mod positions;
pub(crate) mod pricing;
pub(crate) mod provisional;
pub(crate) mod queue;
pub(crate) mod quiet;
mod quotes;
pub(crate) mod reporting;
mod run;
pub(crate) mod seal;
pub(crate) mod set_aside;
mod slots;
pub(crate) mod stake;
mod staleness;
pub(crate) mod stops;
mod stripes;
mod sums;
pub(crate) mod supply;
mod toggles;
pub(crate) mod totals;
mod trades;
mod unreported;
mod volume;

/// How many commands, messages or rows to fetch from memory at a time.
pub(crate) const WARM_BATCH: usize = 32;
