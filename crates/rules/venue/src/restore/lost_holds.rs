//! Held units that a restored ledger's pool no longer has.
//!
//! A repair leaves held units alone while their price may yet fall, or their owner has a hold in flight. But
//! it charges an owner for every unit whose seizure the ledger has forgotten, and sets the pool to what is
//! stated. So such units are settled first whatever they wait for, at the price that the repair then goes by.

use std::collections::BTreeSet;

use ledger::{Context, count_between};
use wire::{Amount, AssetId, Change, HeldSeizure, Key, LedgerId, Message};

use super::comparison::Comparison;
use super::statement::Stated;
use crate::scopes::Custody;

/// Their owners and assets.
pub(super) type LostHolds = BTreeSet<(Key, AssetId)>;

impl Custody<'_> {
    /// The holds of owners from whom `ledger` says that it has seized less.
    pub(super) fn forgotten_holds(&self, ledger: LedgerId, stated: &Stated) -> LostHolds {
        let totals = &self.treasury.repairs.find(ledger).expect("a linked ledger").totals;
        let is_forgotten = |it: &HeldSeizure| {
            let [own, theirs] =
                [totals, &stated.totals].map(|totals| totals.get(it.account, it.asset).seized);
            count_between(own, theirs) < 0
                && self.shared.version.has(Change::RepairsSettleLostHolds)
        };
        let assets = self.treasury.listed(self.shared).filter(|(asset, _)| {
            asset.terms.ledger == ledger && self.shared.repair_price(asset).is_some()
        });
        let records = assets.flat_map(|(_, totals)| totals.held.pooled());
        records.filter(is_forgotten).map(|it| (it.account, it.asset)).collect()
    }

    /// All the holds in each pool that a statement has just left with less than they hold.
    ///
    /// Version 6 has a result only if the block's next deposit, among its `later` messages, makes that up.
    pub(super) fn uncovered_holds(
        &self,
        ledger: LedgerId,
        Comparison { pools, .. }: &Comparison,
        later: &[(LedgerId, Message)],
    ) -> LostHolds {
        let is_uncovered = |id: &AssetId| {
            let totals = &self.treasury[*id];
            let deposit = later.iter().find_map(|it| match *it {
                (source, Message::PoolFunded { asset, amount })
                    if (source, asset) == (ledger, *id) =>
                {
                    Some(amount.min(totals.room()))
                }
                _ => None,
            });
            let deposit =
                deposit.filter(|_| !self.shared.version.has(Change::RepairsSettleLostHolds));
            totals.pool + deposit.unwrap_or(Amount::ZERO) < totals.held.pooled_units()
        };
        let assets = pools.iter().map(|(asset, ..)| *asset).filter(is_uncovered);
        let records = assets.flat_map(|asset| self.treasury[asset].held.pooled());
        records.map(|it| (it.account, it.asset)).collect()
    }

    pub(super) fn settle_lost_holds(&mut self, context: &mut Context, lost: &LostHolds) {
        let records = self.treasury.assets.iter().flat_map(|it| it.held.pooled());
        for held in Vec::from_iter(records.filter(|it| lost.contains(&(it.account, it.asset)))) {
            self.settle_held(context, held);
        }
    }
}
