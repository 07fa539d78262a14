//! What each owner has locked since its asset's last report. See `collateral/unreported.rs`.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Amount, AssetId, Key, Stamp};

use super::collections::Sorted;

/// Only an asset with such locks has an entry.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Unreported(Sorted<AssetId, Sorted<Key, Locks>>);

/// Each keeps its own stamp, so that an owner cannot put off its payment by locking more.
type Locks = Vec<(Stamp, Amount)>;

impl Unreported {
    pub fn assets(&self) -> impl Iterator<Item = AssetId> {
        self.0.keys().copied()
    }

    #[inline]
    pub fn units(&self, asset: AssetId, owner: &Key) -> Amount {
        let locks = self.0.get(&asset).and_then(|it| it.get(owner)).into_iter().flatten();
        Amount(locks.fold(0, |sum, (_, units)| sum.saturating_add(units.0)))
    }

    pub fn add(&mut self, asset: AssetId, owner: Key, at: Stamp, amount: Amount) {
        let locks = self.0.entry(asset).or_default().entry(owner).or_default();
        match locks.last_mut() {
            Some((last, units)) if *last == at => units.0 = units.0.saturating_add(amount.0),
            _ => locks.push((at, amount)),
        }
    }

    /// Forgets the locks that a majority of the reporters had spoken after, by `heard`.
    pub fn vouch(&mut self, asset: AssetId, heard: Stamp) {
        let later = |(owner, locks): (&Key, &Locks)| {
            let later = &locks[locks.partition_point(|(at, _)| *at <= heard)..];
            (!later.is_empty()).then(|| (*owner, later.to_vec()))
        };
        let owners = self.0.get(&asset).into_iter().flat_map(|it| it.iter());
        let left: Sorted<_, _> = owners.filter_map(later).collect();
        match left.is_empty() {
            true => self.forget(asset),
            false => _ = self.0.insert(asset, left),
        }
    }

    pub fn forget(&mut self, asset: AssetId) {
        self.0.remove(&asset);
    }
}
