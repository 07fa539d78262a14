//! Seizing while a reported fall is unconfirmed.
//!
//! The venue must take units before their lien expires, but it need not price them then. So the last
//! seizure pays at the old price, and a second one takes what more it would need at the reported
//! price. Those units are held for their owner. When the doubt ends, the venue keeps as many as the
//! accepted price requires and sends the rest back.
//!
//! A true fall thus costs the fund nothing that the claims could cover, and a wrong report costs the
//! owner only a delay. Both steps use the ordinary `Seize` and `Payout` messages.

use ledger::Context;
use wire::{
    Amount, AssetId, Event, HeldSeizure, HeldUnits, Key, LedgerId, PAGE_MAX, Payout, PayoutId,
    SeizureId, Usd,
};

use crate::budget::Budget;
use crate::math::{amount_ceil, clamp_unsigned, mul_div_ceil, worth_floor};
use crate::parts::{Shared, Treasury};
use crate::scopes::{AccountRef, Custody};
use crate::state::claims::Place;

impl AccountRef<'_> {
    /// Revises a seizure at `place` that would raise `value` at the old price, toward `owed`. Returns
    /// the cash to raise, and the units to take for it in all.
    ///
    /// If the owner's claims in the asset are too small at the reported price, each pays its share of
    /// `owed`. Otherwise a small lien could pay it all at the old price, and set a large one free.
    pub(super) fn seizure_during_fall(&self, place: Place, value: Usd, owed: Usd) -> (Usd, Amount) {
        let (asset, claimed) = (&self.shared.listings[place.asset], self.claims.amount(&place));
        let holding = self.account.holding(place.asset);
        let all = holding.map_or(claimed, |it| it.live() + it.lapsed());
        let (reported, fee) = (asset.pricing.reported_low(), asset.terms.conversion_fee);
        let share = Usd(mul_div_ceil(owed.0, claimed.wide(), all.wide()));
        let most = share.max(worth_floor(claimed, reported, fee));
        if value >= most {
            return (most, claimed);
        }
        let in_proportion = Amount(clamp_unsigned(mul_div_ceil(all.wide(), value.0, owed.0)));
        (value, amount_ceil(value, reported, fee).min(in_proportion))
    }
}

impl Custody<'_> {
    pub(crate) fn settle_held_units(&mut self, context: &mut Context, budget: &mut Budget) {
        while let Some(asset) = self.treasury.asset_to_settle(self.shared)
            && budget.step()
        {
            self.settle_next_held(context, asset);
        }
        self.reckon();
    }

    /// A restored venue is paused, and may have forgotten that it sent held units back. Settling them
    /// before a statement is compared lets the repair treat each return as any other payout.
    pub(super) fn settle_held_units_on(&mut self, context: &mut Context, ledger: LedgerId) {
        let assets = self.shared.listings.assets.iter();
        let assets = assets.filter(|it| it.terms.ledger == ledger && !it.has_fallen());
        for asset in Vec::from_iter(assets.map(|it| it.terms.id)) {
            while self.treasury[asset].held.has_pooled() {
                self.settle_next_held(context, asset);
            }
        }
    }

    fn settle_next_held(&mut self, context: &mut Context, asset: AssetId) {
        let (listed, totals) = (&self.shared.listings[asset], &mut self.treasury[asset]);
        let Some(held) = totals.held.pop_pooled() else { return };
        let HeldSeizure { id: seizure, account, amount, paid, raised, .. } = held;
        let needed =
            amount_ceil(raised, listed.pricing.accepted_low(), listed.terms.conversion_fee);
        let kept = needed.clamp(paid, paid + amount) - paid;
        let returned = amount - kept;
        totals.outflow.add_seizure(kept);
        context.emit(Event::HeldSettled { account, seizure, asset, kept, returned });
        if returned > Amount::ZERO {
            let (id, value) = (PayoutId(self.treasury.counts.last_payout + 1), Usd::ZERO);
            let payout = Payout { id, to: account, asset, amount: returned, value, cut: value };
            let owner = self.traders.accounts.open(account);
            self.send_payout(context, owner, payout);
        }
    }
}

impl Treasury {
    /// An asset whose price is known again, and whose pool has units that are still held.
    fn asset_to_settle(&self, shared: &Shared) -> Option<AssetId> {
        let mut assets = self.listed(shared);
        let (asset, _) =
            assets.find(|(asset, it)| it.held.has_pooled() && !asset.pricing.in_doubt())?;
        Some(asset.terms.id)
    }

    /// While this is so, the fund's value lacks units that it is about to keep.
    pub(crate) fn has_held_units_to_settle(&self, shared: &Shared) -> bool {
        self.asset_to_settle(shared).is_some()
    }

    pub(crate) fn held_for(&self, owner: &Key) -> Vec<HeldUnits> {
        (self.assets.iter().zip(0..))
            .map(|(it, id)| HeldUnits { asset: AssetId(id), amount: it.held.for_owner(owner) })
            .filter(|it| it.amount > Amount::ZERO)
            .collect()
    }

    pub(crate) fn held_seizures_after(&self, after: Option<SeizureId>) -> Vec<HeldSeizure> {
        let mut page =
            Vec::from_iter(self.assets.iter().flat_map(|it| it.held.after(after, PAGE_MAX)));
        page.sort_unstable_by_key(|it| it.id);
        page.truncate(PAGE_MAX);
        page
    }
}
