//! The seizures that wait for a price, by owner. The treasury has their records, and this index is
//! rebuilt from those on loading. See `collateral/held.rs`.

use wire::{Amount, AssetId, HeldSeizure, Key, SeizureId, Usd};

use super::collections::Sorted;

#[derive(Clone, Default)]
pub struct Provisional {
    pub by_id: Sorted<SeizureId, HeldSeizure>,
    pub by_owner: Sorted<(Key, AssetId), Sale>,
    pub ids: Sorted<(Key, AssetId, SeizureId)>,
}

/// The units that an owner has given, held ones included, and the cash that it has for them so far.
#[derive(Clone, Copy, Default)]
pub struct Sale {
    pub units: Amount,
    pub raised: Usd,
    pub records: u64,
}

impl Provisional {
    pub fn get(&self, id: SeizureId) -> Option<HeldSeizure> {
        self.by_id.get(&id).copied()
    }

    /// Whether a seizure has a record, or shares that of the held units which follow it.
    pub fn includes(&self, id: SeizureId) -> bool {
        let next = self.get(SeizureId(id.0 + 1)).filter(|it| it.amount > Amount::ZERO);
        self.get(id).or(next).is_some()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    pub fn of(&self, owner: Key) -> impl Iterator<Item = (AssetId, Sale)> {
        let own = self.by_owner.range((owner, AssetId(0))..=(owner, AssetId(u16::MAX)));
        own.map(|((_, asset), sale)| (*asset, *sale))
    }

    /// An owner's records in one asset, oldest first.
    pub fn records(&self, owner: Key, asset: AssetId) -> impl Iterator<Item = HeldSeizure> {
        let own =
            self.ids.range((owner, asset, SeizureId(0))..=(owner, asset, SeizureId(u64::MAX)));
        own.filter_map(|((.., id), _)| self.get(*id))
    }

    /// It replaces any with the same id.
    pub fn insert(&mut self, it: HeldSeizure) {
        self.remove(it.id);
        self.by_id.insert(it.id, it);
        let sale = self.by_owner.entry((it.account, it.asset)).or_default();
        sale.units += it.paid + it.amount;
        sale.raised += it.raised;
        sale.records += 1;
        self.ids.add((it.account, it.asset, it.id));
    }

    pub fn remove(&mut self, id: SeizureId) {
        let Some(it) = self.by_id.remove(&id) else { return };
        let key = (it.account, it.asset);
        self.ids.remove(&(it.account, it.asset, id));
        let Sale { units, raised, records } = self.by_owner.remove(&key).unwrap_or_default();
        let left = Sale {
            units: units - it.paid - it.amount,
            raised: raised - it.raised,
            records: records - 1,
        };
        if left.units > Amount::ZERO {
            self.by_owner.insert(key, left);
        }
    }
}
