//! The claims and unconfirmed seizures of accounts that have many, added up by expiry.
//!
//! Restaging adds up all that crossed a threshold. The sums are kept for spans of 1, 64, 4,096 and
//! more heights, so it reads a few hundred at most, however many claims and heights that is. They
//! are rebuilt on loading.

use std::ops::Range;

use wire::{AssetId, Height};

use super::account::AccountId;
use super::claims::Place;
use super::collections::Sorted;
use super::holding::Tally;

/// Each level's spans are 64 times as wide as the last's. The widest is 19 days at the usual pace.
const LEVEL_BITS: u8 = 6;
const LEVELS: u8 = 5;

/// Each account has a small tree of its own, so a change finds all its levels in a few lines of memory.
#[derive(Clone, Default)]
pub struct Sums(pub Sorted<AccountId, Spans>);

/// By asset, by level, and then by the number of the span. It is never empty.
pub type Spans = Sorted<(AssetId, u8, u64), Tally>;

impl Sums {
    #[inline]
    pub fn covers(&self, account: AccountId) -> bool {
        self.0.contains_key(&account)
    }

    /// An account that is not covered yet must then have all else that it holds added.
    pub fn change(&mut self, place: Place, added: Tally, removed: Tally) {
        let Place { account, asset, expiry, .. } = place;
        let spans = self.0.entry(account).or_default();
        for level in 0..LEVELS {
            let key = (asset, level, expiry.0 >> (level * LEVEL_BITS));
            let sum = spans.entry(key).or_default();
            *sum += added;
            *sum -= removed;
            if *sum == Tally::default() {
                spans.remove(&key);
            }
        }
        if spans.is_empty() {
            self.0.remove(&account);
        }
    }

    /// Calls `add` with sums that together cover `expiries`.
    pub fn add_up(
        &self,
        (account, asset): (AccountId, AssetId),
        expiries: Range<Height>,

        mut add: impl FnMut(Tally),
    ) {
        let Some(spans) = self.0.get(&account) else { return };
        let mut read = |level, Range { start, end }| {
            let keys = (asset, level, start)..(asset, level, end);
            spans.range(keys).for_each(|(_, sum)| add(*sum));
        };
        let (mut level, mut start, mut end) = (0, expiries.start.0, expiries.end.0);
        while level + 1 < LEVELS {
            let wider = start.div_ceil(1 << LEVEL_BITS)..end >> LEVEL_BITS;
            if wider.is_empty() {
                break;
            }
            read(level, start..wider.start << LEVEL_BITS);
            read(level, wider.end << LEVEL_BITS..end);
            (level, start, end) = (level + 1, wider.start, wider.end);
        }
        read(level, start..end);
    }
}
