//! How a change to one account's collateral reaches the treasury's totals.
//!
//! A rule that runs alone posts its entries at once. A shard keeps a [`Journal`], which is posted when
//! its phase ends. The only total that such a rule reads is the room under a supply cap, so locks go to
//! shards only when no order of them could use that up.

use wire::{
    Amount, AssetId, Height, HeldSeizure, Key, LedgerId, LienId, Seizure, SeizureId, SeizureReason,
    Usd,
};

use crate::parts::Treasury;
use crate::restore::statement::Count;
use crate::scopes::Custody;
use crate::state::claims::Claimed;

pub(crate) trait Bookkeeping {
    fn post(&mut self, asset: AssetId, entry: Entry);

    /// What is left under the asset's cap, outside the holders' reserves.
    fn room(&self, asset: AssetId) -> Amount;

    /// How much may be added to `lien`.
    fn room_for_lock(&self, asset: AssetId, lien: LienId) -> Amount;
}

/// A change to the totals of one asset.
pub(crate) enum Entry {
    Claim {
        expiry: Height,
        old: Option<Claimed>,
        new: Claimed,
    },
    Locked {
        lien: LienId,
        amount: Amount,
    },
    Reserve {
        old: Amount,
        new: Amount,
    },
    InFlight {
        old: Amount,
        new: Amount,
    },
    /// A seizure has been issued for so much cash.
    Issued(Usd),
    /// A seizure that has just been issued waits for a price.
    Held(Box<HeldSeizure>),
    /// One that has reached its pool does.
    HeldInPool(Box<HeldSeizure>),
    HeldRevised(Box<HeldSeizure>),
    /// Other records have taken over all of this one.
    HeldReplaced(SeizureId),
    /// A seizure has reached its pool.
    Confirmed {
        id: SeizureId,
        ledger: LedgerId,
        owner: Key,
        amount: Amount,
        reason: SeizureReason,
    },
    Late(Box<Seizure>),
    /// So much of an expired claim would have paid a debt.
    Lost(Amount),
}

/// What a shard has yet to post.
#[derive(Default)]
pub(crate) struct Journal(Vec<(AssetId, Entry)>);

impl Journal {
    /// With room for so many locks or seizures.
    pub fn with_room(changes: usize) -> Self {
        Self(Vec::with_capacity(5 * changes))
    }
}

impl Bookkeeping for Treasury {
    #[inline]
    fn post(&mut self, asset: AssetId, entry: Entry) {
        let totals = &mut self.assets[asset.index()];
        match entry {
            Entry::Claim { expiry, old, new } => totals.recount(expiry, old, new),
            Entry::Locked { lien, amount } => totals.note_early_lock(lien, amount),
            Entry::Reserve { old, new } => {
                totals.supply.reserved = totals.supply.reserved - old + new;
            }
            Entry::InFlight { old, new } => totals.in_flight = totals.in_flight - old + new,
            Entry::Issued(value) => {
                self.fund.booked += value;
                self.counts.seizures += 1;
            }
            Entry::Held(seizure) => totals.held.add(*seizure),
            Entry::HeldInPool(seizure) => {
                totals.held.add(*seizure);
                totals.held.confirm(seizure.id);
            }
            Entry::HeldRevised(seizure) => totals.held.revise(*seizure),
            Entry::HeldReplaced(id) => totals.held.remove(id),
            Entry::Confirmed { id, ledger, owner, amount, reason } => {
                totals.pool += amount;
                totals.held.confirm(id);
                if reason != SeizureReason::Held {
                    totals.outflow.add_seizure(amount);
                }
                self.uncounted.push(Count { ledger, owner, asset, amount, is_payout: false });
            }
            Entry::Lost(amount) => totals.supply.lose(amount),
            Entry::Late(seizure) => {
                self.fund.booked -= seizure.value;
                self.counts.late_seizures += 1;
                totals.supply.lose(seizure.amount);
                totals.held.remove(seizure.id);
            }
        }
    }

    fn room(&self, asset: AssetId) -> Amount {
        self[asset].room()
    }

    fn room_for_lock(&self, asset: AssetId, lien: LienId) -> Amount {
        self[asset].room_for_lock(lien)
    }
}

impl Bookkeeping for Journal {
    #[inline]
    fn post(&mut self, asset: AssetId, entry: Entry) {
        match entry {
            // Only an asset with no cap notes its locks.
            Entry::Locked { .. } => {}
            Entry::Reserve { old, new } if old == new => {}
            entry => self.0.push((asset, entry)),
        }
    }

    fn room(&self, _: AssetId) -> Amount {
        Amount(u64::MAX)
    }

    fn room_for_lock(&self, asset: AssetId, _: LienId) -> Amount {
        self.room(asset)
    }
}

impl Custody<'_> {
    /// Posts the journals of a phase's shards.
    pub(super) fn post(&mut self, journals: Vec<Journal>) {
        let entries = journals.into_iter().flat_map(|Journal(entries)| entries);
        entries.for_each(|(asset, entry)| self.treasury.post(asset, entry));
    }
}
