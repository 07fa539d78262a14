//! What owners held of an asset before they locked more at a price that nobody had vouched for.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Amount, AssetId, Key, Stamp};

use super::collections::Sorted;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct BeforeFall {
    /// What the owner held before the first such lock.
    pub units: Amount,
    pub last_lock: Stamp,
}

/// The owners who have locked more while the price was in doubt, or a report was overdue.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct BeforeFalls(pub Sorted<(AssetId, Key), BeforeFall>);

impl BeforeFalls {
    #[inline]
    pub fn units(&self, asset: AssetId, owner: &Key) -> Option<Amount> {
        if self.0.is_empty() { None } else { self.0.get(&(asset, *owner)).map(|it| it.units) }
    }

    pub fn any_in(&self, asset: AssetId) -> bool {
        self.0.get_next(&(asset, Key([0; _]))).is_some_and(|(first, _)| first.0 == asset)
    }

    /// Only the first lock's `units` are kept.
    pub fn note_lock(&mut self, asset: AssetId, owner: Key, units: Amount, now: Stamp) {
        self.0.entry((asset, owner)).or_insert(BeforeFall { units, last_lock: now }).last_lock =
            now;
    }

    /// The units from before a fall are seized first.
    pub fn note_seizure(&mut self, asset: AssetId, owner: Key, amount: Amount) {
        if let Some(before) = self.0.get_mut(&(asset, owner)) {
            before.units -= before.units.min(amount);
        }
    }

    /// Forgets each owner whose last lock of `asset` `is_vouched_for`.
    pub fn forget(&mut self, asset: AssetId, is_vouched_for: impl Fn(Stamp) -> bool) {
        let kept =
            self.0.iter().filter(|((of, _), it)| *of != asset || !is_vouched_for(it.last_lock));
        self.0 = kept.map(|(key, it)| (*key, *it)).collect();
    }
}
