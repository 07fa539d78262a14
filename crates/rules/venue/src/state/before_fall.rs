//! What owners held of an asset before they locked more at a price that may have fallen.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Amount, AssetId, Key};

use super::collections::Sorted;

/// The owners who have locked more while the price was in doubt, or a pause kept a lower one out of force.
/// One who withdrew under a [short reserve](crate::reserves) in version 6 is here with no units.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct BeforeFalls(Sorted<(AssetId, Key), Amount>);

impl BeforeFalls {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn units(&self, asset: AssetId, owner: &Key) -> Option<Amount> {
        if self.is_empty() { None } else { self.0.get(&(asset, *owner)).copied() }
    }

    pub fn any_in(&self, asset: AssetId) -> bool {
        self.0.get_next(&(asset, Key([0; _]))).is_some_and(|(first, _)| first.0 == asset)
    }

    /// Only the first lock's `units` are kept, unless a later one has fewer and `may_lower` them.
    pub fn note_lock(&mut self, asset: AssetId, owner: Key, units: Amount, may_lower: bool) {
        let before = self.0.entry((asset, owner)).or_insert(units);
        if may_lower {
            *before = units.min(*before);
        }
    }

    /// The units from before a fall are seized first.
    pub fn note_seizure(&mut self, asset: AssetId, owner: Key, amount: Amount) {
        if let Some(before) = self.0.get_mut(&(asset, owner)) {
            *before -= amount.min(*before);
        }
    }

    pub fn forget(&mut self, asset: AssetId) {
        let kept = self.0.iter().filter(|((of, _), _)| *of != asset);
        self.0 = kept.map(|(key, it)| (*key, *it)).collect();
    }
}
