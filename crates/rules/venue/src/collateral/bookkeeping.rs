//! How a change to one account's collateral reaches the treasury's totals.
//!
//! A rule that runs alone posts its entries at once. A shard keeps a [`Journal`], which is posted when
//! its phase ends. The only total that such a rule reads is the room under a supply cap, so locks go to
//! shards only when no order of them could use that up.

use table::RowHint;
use wire::{Amount, AssetId, Height, HeldSeizure, Key, LienId, Seizure, SeizureReason, Usd};

use crate::parts::Treasury;
use crate::scopes::Custody;
use crate::state::account::AccountId;
use crate::state::claims::Claimed;

pub(crate) trait Bookkeeping {
    fn post(&mut self, asset: AssetId, entry: Entry);

    /// Counts a seizure that has reached its pool. `hint` says where its owner's totals may be.
    fn confirm(&mut self, owner: (AccountId, Key), seizure: &Seizure, hint: &mut RowHint);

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
    Held(Box<HeldSeizure>),
    Late(Box<Seizure>),
}

/// What a shard has yet to post.
#[derive(Default)]
pub(crate) struct Journal {
    entries: Vec<(AssetId, Entry)>,
    confirmed: Vec<((AccountId, Key), Seizure, RowHint)>,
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
            Entry::Late(seizure) => {
                self.fund.booked -= seizure.value;
                self.counts.late_seizures += 1;
                totals.supply.lose(seizure.amount);
                if seizure.reason == SeizureReason::Held {
                    totals.held.cancel(seizure.id);
                }
            }
        }
    }

    fn confirm(&mut self, (_, owner): (AccountId, Key), seizure: &Seizure, hint: &mut RowHint) {
        let totals = &mut self[seizure.asset];
        totals.pool += seizure.amount;
        match seizure.reason {
            SeizureReason::Held => totals.held.confirm(seizure.id),
            _ => totals.outflow.add_seizure(seizure.amount),
        }
        self.repairs.count_seizure(seizure.lien.ledger, owner, seizure, hint);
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
            entry => self.entries.push((asset, entry)),
        }
    }

    fn confirm(&mut self, owner: (AccountId, Key), seizure: &Seizure, hint: &mut RowHint) {
        self.confirmed.push((owner, *seizure, *hint));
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
        for Journal { entries, confirmed } in journals {
            entries.into_iter().for_each(|(asset, entry)| self.treasury.post(asset, entry));
            for (owner, seizure, old_hint) in confirmed {
                let mut hint = old_hint;
                self.treasury.confirm(owner, &seizure, &mut hint);
                if hint != old_hint
                    && let Some(holding) = self.traders.accounts[owner.0].holding_mut(seizure.asset)
                {
                    holding.totals = hint;
                }
            }
        }
    }
}
