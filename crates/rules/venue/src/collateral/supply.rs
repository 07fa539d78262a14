//! Supply caps. An asset's collapse costs others at most its cap times its highest price, because
//! the venue never counts more units than that, wherever they are.
//!
//! Each holder has a reserve: room under the cap that is kept so that it can double its claims.
//! So a flood of locks cannot shut out a rescue.

use ledger::Context;
use wire::{
    Amount, AssetId, CashReason, ClaimChange, Event, LedgerId, LienId, Price, Rate, Refusal, Usd,
};

use super::bookkeeping::{Bookkeeping, Entry};
use crate::math::{amount_ceil, amount_floor, clamp_unsigned};
use crate::parts::Treasury;
use crate::scopes::{AccountMut, Custody};
use crate::state::account::FUND;
use crate::state::supply::Supply;
use crate::state::totals::AssetTotals;

/// What an asset's cap is worth at its first price, unless operators have set one.
const DEFAULT_CAP: Usd = Usd::whole(50_000_000);
/// An asset that was held before it had a cap gets at least this multiple of those holdings. Half
/// of that is left for newcomers, once the holders have their reserves.
const HEADROOM: i128 = 4;
/// Keeps every sum of an asset's units within 64 bits.
pub(crate) const CAP_MAX: Amount = Amount(8 * Amount::MAX.0);
/// How many liens may hold units from before an asset's cap. One block judges them all.
const EARLY_LIENS_MAX: usize = 4_096;

impl AssetTotals {
    fn default_cap(&self, price: Price) -> Amount {
        let worth = amount_floor(DEFAULT_CAP, price);
        // Whoever locks first must not choose the cap.
        let held = self.held() - self.supply.early.values().map(|it| it.wide()).sum::<i128>();
        worth.max(Amount(clamp_unsigned(HEADROOM * held))).min(CAP_MAX)
    }

    /// How much may be added to `lien`. Units give no credit until their asset has a price, which
    /// brings a cap with it, so until then they need only keep its sums in range.
    pub(super) fn room_for_lock(&self, lien: LienId) -> Amount {
        let Supply { cap, early, .. } = &self.supply;
        let can_wait =
            cap.is_none() && (early.len() < EARLY_LIENS_MAX || early.contains_key(&lien));
        if can_wait { Amount(clamp_unsigned(CAP_MAX.wide() - self.held())) } else { self.room() }
    }

    /// Whether locks that add so much in all surely fit, even if every holder then took a full reserve.
    pub(super) fn has_ample_room(&self, added: i128) -> bool {
        let unreserved = (self.claimed.wide() - self.supply.reserved.wide()).max(0);
        self.supply.cap.is_some() && self.room().wide() >= 2 * added + unreserved
    }

    pub(super) fn note_early_lock(&mut self, lien: LienId, amount: Amount) {
        if self.supply.cap.is_none() {
            let total = self.supply.early.entry(lien).or_default();
            *total = Amount(total.0.saturating_add(amount.0));
        }
    }
}

impl Custody<'_> {
    /// Gives the default cap to each asset that has a price and no cap.
    pub(crate) fn set_default_caps(&mut self, context: &mut Context) {
        for asset in &self.shared.listings.assets {
            let totals = &self.treasury[asset.terms.id];
            if let (None, Some(price)) = (totals.supply.cap, asset.pricing.known_price()) {
                self.set_cap(context, asset.terms.id, totals.default_cap(price));
            }
        }
    }

    pub(crate) fn check_cap(&self, asset: AssetId, cap: Amount) -> Result<(), Refusal> {
        self.shared.listings.asset(asset)?;
        if cap > CAP_MAX { Err(Refusal::out_of_range("supply cap")) } else { Ok(()) }
    }

    /// A cap below what is counted already takes nothing away, and leaves no room.
    pub(crate) fn set_cap(&mut self, context: &mut Context, asset: AssetId, cap: Amount) {
        self.treasury[asset].supply.cap = Some(cap);
        context.emit(Event::SupplyCap { asset, cap });
        self.judge_early_locks(context, asset);
        let waiting = std::mem::take(&mut self.treasury[asset].supply.deposits_waiting);
        self.admit_deposit(context, asset, waiting);
    }

    /// Admits the locks from before an asset's first cap as if they arrived now, after the deposits
    /// that wait and in order of lien. What does not fit is released.
    fn judge_early_locks(&mut self, context: &mut Context, asset: AssetId) {
        let early = std::mem::take(&mut self.treasury[asset].supply.early);
        let locks = Vec::from_iter(early.iter().filter_map(|(lien, amount)| {
            let place = self.traders.claims.place(*lien).filter(|place| place.asset == asset)?;
            Some((place, self.traders.claims.amount(&place).min(*amount)))
        }));
        let room = |treasury: &Treasury, unjudged| {
            let totals = &treasury[asset];
            let room = totals.room_for_holder(unjudged);
            room - room.min(totals.supply.deposits_waiting)
        };
        let mut unjudged = locks.iter().map(|(_, amount)| *amount).sum();
        for (place, amount) in locks {
            let mut owner = self.traders.account_mut(self.shared, place.account);
            owner.free_reserve(self.treasury, asset);
            let excess = amount - amount.min(room(self.treasury, unjudged));
            unjudged -= amount;
            if excess > Amount::ZERO {
                owner.change(|it| {
                    it.cut_claim(context, self.treasury, place, excess, ClaimChange::Released)
                });
                owner.free_reserve(self.treasury, asset);
            }
            owner.set_reserve(self.treasury, asset, room(self.treasury, unjudged));
        }
    }

    pub(super) fn fund_pool(
        &mut self,
        context: &mut Context,
        source: LedgerId,
        asset: AssetId,
        amount: Amount,
    ) {
        match self.shared.listings.asset(asset) {
            Ok(listed) if listed.terms.ledger == source => {
                self.admit_deposit(context, asset, amount);
            }
            Ok(_) => {}
            Err(_) => self.treasury.fund.keep_unlisted(source, asset, amount),
        }
    }

    /// Counts the deposits that were proven before `asset` was listed here.
    pub(crate) fn fund_pool_late(&mut self, context: &mut Context, asset: &wire::Asset) {
        if let Some(amount) = self.treasury.fund.take_unlisted(asset.ledger, asset.id) {
            self.admit_deposit(context, asset.id, amount);
        }
    }

    /// Counts as much of a deposit as fits. The rest waits for a higher cap.
    pub(super) fn admit_deposit(&mut self, context: &mut Context, asset: AssetId, deposit: Amount) {
        let (listed, totals) = (&self.shared.listings[asset], &mut self.treasury[asset]);
        let amount = deposit.min(totals.room());
        let waiting = &mut totals.supply.deposits_waiting;
        *waiting = Amount(waiting.0.saturating_add((deposit - amount).0));
        if amount > Amount::ZERO {
            let value = listed.worth(amount);
            totals.pool += amount;
            totals.outflow.add_deposit(amount, totals.own_pool());
            self.treasury.fund.booked += value;
            self.move_cash(context, FUND, value, CashReason::PoolFunded { asset, amount });
        }
    }
}

impl AccountMut<'_> {
    /// Keeps under the cap as much of an expired claim as would have paid its owner's debt.
    pub(super) fn count_write_off(
        &mut self,
        treasury: &mut impl Bookkeeping,
        asset: AssetId,
        claimed: Amount,
    ) {
        let (owed, listed) = (self.current_standing().sure_debt(), &self.shared.listings[asset]);
        let fee = listed.terms.conversion_fee;
        if let Some(price) = listed.pricing.known_price().filter(|_| fee < Rate::ONE) {
            treasury.post(asset, Entry::Lost(claimed.min(amount_ceil(owed, price, fee))));
        }
    }

    /// Returns an account's reserve to the asset's room, and says how much it was.
    pub(super) fn free_reserve(
        &mut self,
        treasury: &mut impl Bookkeeping,
        asset: AssetId,
    ) -> Amount {
        let holding = self.account.holding_mut(asset);
        let reserve = holding.map_or(Amount::ZERO, |it| std::mem::take(&mut it.reserve));
        treasury.post(asset, Entry::Reserve { old: reserve, new: Amount::ZERO });
        reserve
    }

    /// Gives an account whose reserve is freed one as large as its claims, up to `most`.
    pub(super) fn set_reserve(
        &mut self,
        treasury: &mut impl Bookkeeping,
        asset: AssetId,
        most: Amount,
    ) {
        if let Some(holding) = self.account.holding_mut(asset) {
            holding.reserve = most.min(holding.live() + holding.lapsed());
            treasury.post(asset, Entry::Reserve { old: Amount::ZERO, new: holding.reserve });
        }
    }
}
