//! Seizing at a price that is in doubt.
//!
//! The venue must take units before their lien expires, but it need not price them then. So such a
//! seizure is *provisional*. It pays at the old price, and its cash backs no new risk, release or
//! payout. If a fall has been reported, a second seizure takes what more it would need at the reported
//! price, and those units are held for their owner.
//!
//! When the doubt ends, the venue keeps as many held units as the accepted price requires and sends
//! the rest back. Any difference that remains is settled in cash. So the fund buys at the accepted
//! price, and a wrong report costs the owner only a delay.

use ledger::Context;
use wire::{
    Amount, AssetId, CashReason, Change, Event, HeldSeizure, HeldUnits, Key, LedgerId, PAGE_MAX,
    Payout, PayoutId, Seizure, SeizureId, SeizureReason, Usd,
};

use super::bookkeeping::{Bookkeeping, Entry};
use crate::budget::Budget;
use crate::change::Changing;
use crate::math::{amount_ceil, clamp_unsigned, mul_div_ceil, worth_floor};
use crate::parts::{Shared, Treasury};
use crate::scopes::{AccountRef, Custody};
use crate::state::claim_rows::Amendment;
use crate::state::claims::Place;
use crate::state::held::Owed;
use crate::state::holding::Holding;
use crate::state::links::Phase;
use crate::state::provisional::{Provisional, Sale};
use crate::state::seal::Seal;
use crate::state::totals::AssetTotals;

/// Valuing an account reads at most this many unconfirmed seizures of an asset. Provisional cash
/// from any others may be deducted twice until they are confirmed.
const MATCHED_MAX: usize = 64;

impl AccountRef<'_> {
    /// Revises a seizure at `place` that would raise `value` at the old price, toward `owed`. Returns
    /// the cash to raise, and the units to take for it in all.
    ///
    /// If the owner's claims in the asset are too small at the reported price, each pays its share of
    /// `owed`. Otherwise a small lien could pay it all at the old price, and set a large one free.
    pub fn seizure_during_fall(&self, place: Place, value: Usd, owed: Usd) -> (Usd, Amount) {
        let (asset, claimed) = (&self.shared.listings[place.asset], self.claims.amount(&place));
        let holding = self.account.holding(place.asset);
        let all = holding.map_or(claimed, |it| it.live() + it.lapsed());
        let (reported, fee) =
            (self.shared.expected_low(&asset.pricing), asset.terms.conversion_fee);
        let share = Usd(mul_div_ceil(owed.0, claimed.wide(), all.wide()));
        let most = share.max(worth_floor(claimed, reported, fee));
        if value >= most {
            return (most, claimed);
        }
        let in_proportion = Amount(clamp_unsigned(mul_div_ceil(all.wide(), value.0, owed.0)));
        (value, amount_ceil(value, reported, fee).min(in_proportion))
    }

    /// Its provisional seizures, by asset.
    pub fn provisional_sales(&self) -> impl Iterator<Item = (AssetId, Sale)> {
        let own = || self.claims.rare().provisional.of(self.account.key);
        self.may_have_provisional_cash().then(own).into_iter().flatten()
    }

    #[inline]
    pub fn may_have_provisional_cash(&self) -> bool {
        !self.claims.rare().provisional.is_empty() && self.shared.has(Change::UnsureCashIsHeld)
    }

    /// Its provisional cash, less what the caller has `deducted` for each holding's unconfirmed seizures.
    #[cold]
    pub fn provisional_cash_beyond(&self, deducted: impl Fn(&Holding) -> Usd) -> Usd {
        self.provisional_sales().map(|(asset, it)| self.raised_beyond(asset, it, &deducted)).sum()
    }

    /// The same for one asset.
    pub fn raised_beyond(
        &self,
        asset: AssetId,
        sale: Sale,
        deducted: impl Fn(&Holding) -> Usd,
    ) -> Usd {
        let holding = self.account.holding(asset).filter(|it| deducted(it) > Usd::ZERO);
        let deducted = holding.map_or(Usd::ZERO, |it| deducted(&self.with_only_provisional(it)));
        (sale.raised - deducted).max(Usd::ZERO)
    }

    /// A copy of `holding` whose unconfirmed cash is only what is provisional.
    fn with_only_provisional(&self, holding: &Holding) -> Holding {
        let (mut copy, mut tallies, mut seal) =
            (holding.clone(), holding.tallies(), Seal::default());
        tallies.iter_mut().for_each(|it| it.seized_value = Usd::ZERO);
        seal.below = holding.sealed_below();
        let seizures = self.claims.seizures_of(self.id, holding.asset, ..).take(MATCHED_MAX);
        for (place, it) in seizures.filter(|it| self.claims.rare().provisional.includes(it.1.id)) {
            let phase = self.shared.links.phase(place.expiry, holding.staged_at);
            tallies[phase as usize].seized_value += it.value;
            if self.was_sealed_for(place, &it) {
                seal.add(place.expiry, &it, phase == Phase::Overdue);
            }
        }
        copy.set_tallies(tallies);
        if let Some(own) = copy.seal_mut() {
            *own = seal;
        }
        copy
    }
}

impl Changing<'_> {
    /// Records those of a plan's `seizures` that wait for a price. One that is followed by held units
    /// shares their record.
    pub fn await_prices(&mut self, treasury: &mut impl Bookkeeping, seizures: &[(Place, Seizure)]) {
        let mut seizures = seizures.iter().map(|(_, it)| it).peekable();
        while let Some(&Seizure { id, asset, amount: paid, value: raised, .. }) = seizures.next() {
            let is_provisional = self.shared.listings[asset].pricing.in_doubt()
                && self.shared.has(Change::UnsureCashIsHeld);
            let (id, amount) = match seizures.next_if(|it| it.reason == SeizureReason::Held) {
                Some(held) => (held.id, held.amount),
                None if is_provisional => (id, Amount::ZERO),
                None => continue,
            };
            let record = HeldSeizure { id, account: self.account.key, asset, amount, paid, raised };
            self.claims.amend(Amendment::AwaitPrice(record));
            treasury.post(asset, Entry::Held(Box::new(record)));
        }
    }

    /// Takes a late seizure out of its record, and keeps the other's part if two shared that.
    /// What a late hold was to cover passes to the owner's held units in the pool, if it has any.
    pub fn stop_awaiting_price(&mut self, treasury: &mut impl Bookkeeping, late: SeizureId) {
        let [own, next] =
            [0, 1].map(|it| self.claims.rare().provisional.get(SeizureId(late.0 + it)));
        if own.is_some() {
            self.claims.amend(Amendment::StopAwaitingPrice(late));
        }
        let shared = own.or(next).filter(|it| it.amount.min(it.paid) > Amount::ZERO);
        let Some(shared) = shared.filter(|_| self.shared.has(Change::UnsureCashIsHeld)) else {
            return;
        };
        if let Some(records) = own.and_then(|it| self.pooled_before(&it)) {
            self.share_out(treasury, records, HeldSeizure { amount: Amount::ZERO, ..shared });
            return;
        }
        let (left, entry): (_, fn(_) -> _) = match shared.id == late {
            true => {
                let (id, amount) = (SeizureId(late.0 - 1), Amount::ZERO);
                (HeldSeizure { id, amount, ..shared }, Entry::HeldInPool)
            }
            false => {
                let (paid, raised) = Default::default();
                (HeldSeizure { paid, raised, ..shared }, Entry::HeldRevised)
            }
        };
        self.claims.amend(Amendment::AwaitPrice(left));
        treasury.post(left.asset, entry(Box::new(left)));
    }
}

impl Custody<'_> {
    pub fn settle_held_units(&mut self, context: &mut Context, budget: &mut Budget) {
        while let Some(held) = self.treasury.next_to_settle(self.shared)
            && budget.step()
        {
            self.settle_held(context, held);
        }
        self.reckon();
    }

    /// A restored venue is paused, and may have forgotten that it sent held units back. Settling them
    /// before a statement is compared lets the repair treat each return as any other payout.
    pub fn settle_held_units_on(&mut self, context: &mut Context, ledger: LedgerId) {
        let assets = self.shared.listings.assets.iter();
        let assets = assets.filter(|it| it.terms.ledger == ledger && !it.has_fallen());
        let assets = assets.filter(|it| {
            self.shared.repair_price(it).is_some() || !self.shared.has(Change::RepairKeepsValues)
        });
        for asset in Vec::from_iter(assets.map(|it| it.terms.id)) {
            while let Some(held) = self.treasury[asset].next_to_settle(self.shared) {
                self.settle_held(context, held);
            }
        }
    }

    /// Settles every seizure in the pools of `assets`, whatever it waits for.
    pub fn settle_all_held(&mut self, context: &mut Context, assets: &[AssetId]) {
        for held in Vec::from_iter(assets.iter().flat_map(|it| self.treasury[*it].held.pooled())) {
            self.settle_held(context, held);
        }
    }

    fn settle_held(&mut self, context: &mut Context, held: HeldSeizure) {
        let HeldSeizure { id: seizure, account, asset, amount, paid, raised } = held;
        let (listed, totals) = (&self.shared.listings[asset], &mut self.treasury[asset]);
        totals.held.remove(seizure);
        self.traders.claims.amend(Amendment::StopAwaitingPrice(seizure));
        let (price, fee) = (self.shared.accepted_price(listed), listed.terms.conversion_fee);
        let needed = amount_ceil(raised, price, fee);
        let kept = Owed::by(&held, (price, fee)).kept;
        let returned = amount - kept;
        totals.outflow.add_seizure(kept);
        context.emit(Event::HeldSettled { account, seizure, asset, kept, returned });
        if returned > Amount::ZERO {
            let (id, value) = (PayoutId(self.treasury.counts.last_payout + 1), Usd::ZERO);
            let payout = Payout { id, to: account, asset, amount: returned, value, cut: value };
            let owner = self.traders.accounts.open(account);
            self.send_payout(context, owner, payout);
        }
        if self.shared.has(Change::UnsureCashIsHeld) {
            let owner = self.traders.accounts.open(account);
            let difference = worth_floor(paid + kept, price, fee) - raised;
            self.change(owner, |owner, treasury| {
                if needed != paid + kept && difference != Usd::ZERO {
                    treasury.fund.booked += difference;
                    owner.move_cash(context, difference, CashReason::Restated { asset });
                }
            });
        }
    }
}

impl AssetTotals {
    /// A seizure in the pool waits while its owner has a hold in flight, since its units must cover
    /// that hold's share if the result is late.
    fn next_to_settle(&self, shared: &Shared) -> Option<HeldSeizure> {
        match shared.has(Change::UnsureCashIsHeld) {
            true => self.held.oldest_ready(),
            false => self.held.pooled().next(),
        }
    }
}

impl Treasury {
    /// A seizure in a pool whose price is known again.
    fn next_to_settle(&self, shared: &Shared) -> Option<HeldSeizure> {
        let mut assets = (self.listed(shared))
            .filter(|(asset, it)| it.held.has_pooled() && !asset.pricing.in_doubt());
        assets.find_map(|(_, it)| it.next_to_settle(shared))
    }

    /// What settling an asset's seizures at the price in force would give the fund.
    pub fn owed_by_held(&self, shared: &Shared, asset: AssetId) -> Owed {
        match shared.has(Change::WriteDownsCountHeldUnits) {
            true => self[asset].held.owed_at(shared.listings[asset].sale_terms()),
            false => Owed::default(),
        }
    }

    /// The units that count toward the fund's value: its own, and the held ones that the price in
    /// force requires.
    pub fn counted_units(&self, shared: &Shared, asset: AssetId) -> Amount {
        self[asset].own_units() + self.owed_by_held(shared, asset).kept
    }

    /// While this is so, the fund's value is about to change.
    pub fn has_held_units_to_settle(&self, shared: &Shared) -> bool {
        self.next_to_settle(shared).is_some()
    }

    pub fn index_provisional(&self) -> Provisional {
        let mut index = Provisional::default();
        let records = self.assets.iter().flat_map(|it| it.held.after(None, usize::MAX));
        records.for_each(|it| index.insert(it));
        index
    }

    pub fn held_for(&self, owner: &Key) -> Vec<HeldUnits> {
        (self.assets.iter().zip(0..))
            .map(|(it, id)| HeldUnits { asset: AssetId(id), amount: it.held.for_owner(owner) })
            .filter(|it| it.amount > Amount::ZERO)
            .collect()
    }

    pub fn held_seizures_after(&self, after: Option<SeizureId>) -> Vec<HeldSeizure> {
        let mut page =
            Vec::from_iter(self.assets.iter().flat_map(|it| it.held.after(after, PAGE_MAX)));
        page.sort_unstable_by_key(|it| it.id);
        page.truncate(PAGE_MAX);
        page
    }
}
