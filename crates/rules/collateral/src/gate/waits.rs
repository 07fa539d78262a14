//! How long each asset's redemptions have waited, so that small ones cannot pass a large one for ever.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{AssetId, Redemption, Span, Stamp};

/// A vault's withdrawal may wait for the refill that is under way, and then a day for its own.
const PASSING_MAX: Span = Span::hours(48);

/// For each asset with a queue: the last id at some time, and that time. It moves on once all up to that
/// id have left the queue, so one entry covers any number of redemptions.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Waits(BTreeMap<AssetId, (u64, Stamp)>);

impl Waits {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn may_be_passed(&self, it: &Redemption, now: Stamp) -> bool {
        self.0.get(&it.asset).is_none_or(|&(id, at)| id < it.id || now.since(at) < PASSING_MAX)
    }

    pub(super) fn update(&mut self, queued: &BTreeMap<u64, Redemption>, last: u64, now: Stamp) {
        let earlier = std::mem::take(&mut self.0);
        for it in queued.values() {
            let kept = || earlier.get(&it.asset).copied().filter(|(id, _)| it.id <= *id);
            self.0.entry(it.asset).or_insert_with(|| kept().unwrap_or((last, now)));
        }
    }
}
