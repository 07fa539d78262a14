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

pub mod account;
pub mod agents_orders;
pub mod awaited;
pub mod before_fall;
pub mod book;
pub mod books;
pub mod breaches;
pub mod by_market;
pub mod calendar;
pub mod claim_rows;
pub mod claims;
pub mod collections;
pub mod depth;
pub mod expiries;
pub mod funding;
pub mod guard;
pub mod held;
pub mod holders;
pub mod holding;
pub mod hourly;
pub mod ladder;
pub mod lent_claims;
pub mod level;
pub mod links;
pub mod listings;
pub mod lookup;
pub mod marks;
pub mod old_prices;
pub mod open_orders;
pub mod order_options;
pub mod orders;
pub mod outflow;
pub mod per_account;
pub mod permits;
pub mod positions;
pub mod pricing;
pub mod provisional;
pub mod queue;
pub mod quiet;
pub mod reporting;
pub mod run;
pub mod seal;
pub mod set_aside;
pub mod slots;
pub mod stake;
pub mod staleness;
pub mod stops;
pub mod stripes;
pub mod sums;
pub mod supply;
pub mod toggles;
pub mod totals;
pub mod trades;
pub mod volume;

/// How many commands, messages or rows to fetch from memory at a time.
pub const WARM_BATCH: usize = 32;
