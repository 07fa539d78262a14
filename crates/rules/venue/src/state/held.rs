//! The seizures of one asset that wait for its price, and the units that they hold. See `collateral/held.rs`.

use std::ops::Bound::{Excluded, Unbounded};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Amount, HeldSeizure, Key, SeizureId};

use super::collections::Sorted;
use super::totals::AssetTotals;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Held {
    in_flight: Seizures,
    pooled: Seizures,
    by_owner: Sorted<Key, Amount>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Seizures {
    by_id: Sorted<SeizureId, HeldSeizure>,
    total: Amount,
}

impl Seizures {
    fn insert(&mut self, seizure: HeldSeizure) {
        self.total += seizure.amount;
        self.by_id.insert(seizure.id, seizure);
    }

    fn remove(&mut self, id: SeizureId) -> Option<HeldSeizure> {
        let seizure = *self.by_id.get(&id)?;
        self.by_id.remove(&id);
        self.total -= seizure.amount;
        Some(seizure)
    }
}

impl Held {
    /// Records a seizure that has just been issued.
    pub fn add(&mut self, seizure: HeldSeizure) {
        if seizure.amount > Amount::ZERO {
            *self.by_owner.entry(seizure.account).or_default() += seizure.amount;
        }
        self.in_flight.insert(seizure);
    }

    /// Most seizures have no record, and then this does nothing.
    pub fn confirm(&mut self, id: SeizureId) {
        if let Some(seizure) = self.in_flight.remove(id) {
            self.pooled.insert(seizure);
        }
    }

    pub fn remove(&mut self, id: SeizureId) {
        if let Some(seizure) = self.in_flight.remove(id).or_else(|| self.pooled.remove(id)) {
            self.take_from_owner(&seizure);
        }
    }

    /// Replaces a record with one that holds the same units.
    pub fn revise(&mut self, seizure: HeldSeizure) {
        for list in [&mut self.in_flight, &mut self.pooled] {
            if list.by_id.contains_key(&seizure.id) {
                list.by_id.insert(seizure.id, seizure);
            }
        }
    }

    pub fn has_pooled(&self) -> bool {
        !self.pooled.by_id.is_empty()
    }

    /// The seizures that have reached the pool, oldest first.
    pub fn pooled(&self) -> impl Iterator<Item = HeldSeizure> {
        self.pooled.by_id.values().copied()
    }

    fn take_from_owner(&mut self, seizure: &HeldSeizure) {
        match self.for_owner(&seizure.account) - seizure.amount {
            Amount::ZERO => self.by_owner.remove(&seizure.account),
            left => self.by_owner.insert(seizure.account, left),
        };
    }

    pub fn for_owner(&self, owner: &Key) -> Amount {
        self.by_owner.get(owner).copied().unwrap_or_default()
    }

    /// Some of the seizures with ids above `after`, which include the first `count` of them.
    pub fn after(
        &self,
        after: Option<SeizureId>,
        count: usize,
    ) -> impl Iterator<Item = HeldSeizure> {
        let ids = (after.map_or(Unbounded, Excluded), Unbounded);
        let lists = [&self.in_flight, &self.pooled].into_iter();
        lists.flat_map(move |it| it.by_id.range(ids).take(count).map(|(_, seizure)| *seizure))
    }
}

impl AssetTotals {
    /// The pool, without what is held for owners.
    pub fn own_pool(&self) -> Amount {
        self.pool - self.held.pooled.total
    }

    /// The same, with the seizures in flight.
    pub fn own_units(&self) -> Amount {
        self.own_pool() + self.in_flight - self.held.in_flight.total
    }
}
