//! The seized units of one asset that are held for their owners. See `collateral/held.rs`.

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

    fn remove(&mut self, id: SeizureId) -> HeldSeizure {
        let seizure = self.by_id.remove(&id).expect("each held seizure has a record");
        self.total -= seizure.amount;
        seizure
    }
}

impl Held {
    /// Records a seizure that has just been issued.
    pub fn add(&mut self, seizure: HeldSeizure) {
        *self.by_owner.entry(seizure.account).or_default() += seizure.amount;
        self.in_flight.insert(seizure);
    }

    pub fn confirm(&mut self, id: SeizureId) {
        self.pooled.insert(self.in_flight.remove(id));
    }

    pub fn cancel(&mut self, id: SeizureId) {
        let seizure = self.in_flight.remove(id);
        self.take_from_owner(&seizure);
    }

    pub fn has_pooled(&self) -> bool {
        !self.pooled.by_id.is_empty()
    }

    /// Removes the oldest of the seizures that have reached the pool.
    pub fn pop_pooled(&mut self) -> Option<HeldSeizure> {
        let seizure = self.pooled.remove(self.pooled.by_id.get_min()?.0);
        self.take_from_owner(&seizure);
        Some(seizure)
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
