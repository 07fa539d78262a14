//! What each owner has locked since its asset's last report. See `collateral/unreported.rs`.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Amount, AssetId, Key};

use super::collections::Sorted;

/// Only an asset with such locks has an entry.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Unreported(Sorted<AssetId, Sorted<Key, Amount>>);

impl Unreported {
    pub fn assets(&self) -> impl Iterator<Item = AssetId> {
        self.0.keys().copied()
    }

    #[inline]
    pub fn units(&self, asset: AssetId, owner: &Key) -> Amount {
        self.0.get(&asset).and_then(|it| it.get(owner)).copied().unwrap_or_default()
    }

    pub fn add(&mut self, asset: AssetId, owner: Key, amount: Amount) {
        let units = self.0.entry(asset).or_default().entry(owner).or_default();
        units.0 = units.0.saturating_add(amount.0);
    }

    pub fn forget(&mut self, asset: AssetId) {
        self.0.remove(&asset);
    }
}
