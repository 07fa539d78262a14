//! The seizures of one asset that wait for its price, and the units that they hold. See `collateral/held.rs`.

use std::ops::Bound::{Excluded, Unbounded};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Amount, HeldSeizure, Key, Price, Rate, SeizureId, Usd};

use super::collections::Sorted;
use super::totals::AssetTotals;
use crate::math::{amount_ceil, worth_floor};

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = reindex)]
pub(crate) struct Held {
    in_flight: Seizures,
    pooled: Seizures,
    by_owner: Sorted<Key, Amount>,
    /// The sum for all the seizures, at the last price and conversion fee that were remembered.
    #[borsh(skip)]
    owed: Option<((Price, Rate), Owed)>,
    #[borsh(skip)]
    index: Index,
}

/// Finds the pooled seizures whose owners have no hold in flight.
#[derive(Clone, Default)]
struct Index {
    holds_in_flight: Sorted<(Key, SeizureId)>,
    pooled: Sorted<(Key, SeizureId)>,
    ready: Sorted<SeizureId>,
}

fn ids_of(owner: Key, all: &Sorted<(Key, SeizureId)>) -> impl Iterator<Item = SeizureId> {
    all.range((owner, SeizureId(0))..=(owner, SeizureId(u64::MAX))).map(|((_, id), ())| *id)
}

impl Index {
    fn waits(&self, owner: Key) -> bool {
        ids_of(owner, &self.holds_in_flight).next().is_some()
    }

    fn add_in_flight(&mut self, &HeldSeizure { id, account, amount, .. }: &HeldSeizure) {
        if amount > Amount::ZERO {
            if !self.waits(account) {
                ids_of(account, &self.pooled).for_each(|id| _ = self.ready.remove(&id));
            }
            self.holds_in_flight.add((account, id));
        }
    }

    fn add_pooled(&mut self, &HeldSeizure { id, account, .. }: &HeldSeizure) {
        self.pooled.add((account, id));
        if !self.waits(account) {
            self.ready.add(id);
        }
    }

    fn remove(&mut self, &HeldSeizure { id, account, .. }: &HeldSeizure) {
        self.pooled.remove(&(account, id));
        self.ready.remove(&id);
        if self.holds_in_flight.remove(&(account, id)).is_some() && !self.waits(account) {
            ids_of(account, &self.pooled).for_each(|id| self.ready.add(id));
        }
    }
}

/// What the fund gets if seizures are settled at some price.
#[derive(Clone, Copy, Default)]
pub(crate) struct Owed {
    /// The held units that it keeps.
    pub kept: Amount,
    /// What it charges the owners beyond those. They may be unable to pay.
    pub charged: Usd,
}

impl Owed {
    pub fn by(seizure: &HeldSeizure, (price, fee): (Price, Rate)) -> Self {
        let HeldSeizure { amount, paid, raised, .. } = *seizure;
        let units = amount_ceil(raised, price, fee).clamp(paid, paid + amount);
        let charged = (raised - worth_floor(units, price, fee)).max(Usd::ZERO);
        Self { kept: units - paid, charged }
    }

    fn plus(self, other: Self) -> Self {
        Self { kept: self.kept + other.kept, charged: self.charged + other.charged }
    }

    fn minus(self, other: Self) -> Self {
        Self { kept: self.kept - other.kept, charged: self.charged - other.charged }
    }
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
    fn reindex(&mut self) {
        self.in_flight.by_id.values().for_each(|it| self.index.add_in_flight(it));
        self.pooled.by_id.values().for_each(|it| self.index.add_pooled(it));
    }

    /// Records a seizure that has just been issued.
    pub fn add(&mut self, seizure: HeldSeizure) {
        if seizure.amount > Amount::ZERO {
            *self.by_owner.entry(seizure.account).or_default() += seizure.amount;
        }
        self.in_flight.insert(seizure);
        self.index.add_in_flight(&seizure);
        self.count(&seizure, Owed::plus);
    }

    /// Most seizures have no record, and then this does nothing.
    pub fn confirm(&mut self, id: SeizureId) {
        if let Some(seizure) = self.in_flight.remove(id) {
            self.pooled.insert(seizure);
            self.index.remove(&seizure);
            self.index.add_pooled(&seizure);
        }
    }

    pub fn remove(&mut self, id: SeizureId) {
        if let Some(seizure) = self.in_flight.remove(id).or_else(|| self.pooled.remove(id)) {
            self.take_from_owner(&seizure);
            self.index.remove(&seizure);
            self.count(&seizure, Owed::minus);
        }
    }

    /// Replaces a record with one that holds the same units.
    pub fn revise(&mut self, seizure: HeldSeizure) {
        let in_flight = self.in_flight.by_id.get_mut(&seizure.id);
        if let Some(record) = in_flight.or(self.pooled.by_id.get_mut(&seizure.id)) {
            let old = std::mem::replace(record, seizure);
            self.count(&old, Owed::minus);
            self.count(&seizure, Owed::plus);
        }
    }

    /// What the fund gets if all are settled at a price and a conversion fee.
    pub fn owed_at(&self, terms: (Price, Rate)) -> Owed {
        match self.owed {
            Some((at, owed)) if at == terms => owed,
            _ => (self.in_flight.by_id.values().chain(self.pooled.by_id.values()))
                .fold(Owed::default(), |sum, it| sum.plus(Owed::by(it, terms))),
        }
    }

    /// Keeps that sum as a running total, so that only a change of `terms` reads every seizure.
    pub fn remember_owed(&mut self, terms: (Price, Rate)) {
        self.owed = Some((terms, self.owed_at(terms)));
    }

    fn count(&mut self, seizure: &HeldSeizure, change: fn(Owed, Owed) -> Owed) {
        if let Some((terms, owed)) = &mut self.owed {
            *owed = change(*owed, Owed::by(seizure, *terms));
        }
    }

    pub fn has_pooled(&self) -> bool {
        !self.pooled.by_id.is_empty()
    }

    /// The seizures that have reached the pool, oldest first.
    pub fn pooled(&self) -> impl Iterator<Item = HeldSeizure> {
        self.pooled.by_id.values().copied()
    }

    /// The units that those hold.
    pub fn pooled_units(&self) -> Amount {
        self.pooled.total
    }

    /// The oldest seizure in the pool whose owner has no hold in flight.
    pub fn oldest_ready(&self) -> Option<HeldSeizure> {
        self.pooled.by_id.get(&self.index.ready.first()?).copied()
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
    pub fn covers_held(&self) -> bool {
        self.pool >= self.held.pooled.total && self.in_flight >= self.held.in_flight.total
    }

    /// The pool, without what is held for owners.
    pub fn own_pool(&self) -> Amount {
        self.pool - self.held.pooled.total
    }

    /// The same, with the seizures in flight.
    pub fn own_units(&self) -> Amount {
        self.own_pool() + self.in_flight - self.held.in_flight.total
    }
}
