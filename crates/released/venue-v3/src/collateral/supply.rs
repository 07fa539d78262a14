//! Supply caps. An asset's collapse costs others at most its cap times its highest price, because
//! the venue never counts more units than that, wherever they are.
//!
//! Each holder has a reserve: room under the cap that is kept so that it can double its claims.
//! So a flood of locks cannot shut out a rescue.

use ledger::Context;
use wire::{Amount, AssetId, CashReason, Change, ClaimChange, Event, LedgerId, Rate, Refusal, Usd};

use crate::Venue;
use crate::change::Changing;
use crate::math::{amount_ceil, amount_floor, clamp_unsigned};
use crate::state::account::AccountId;
use crate::state::claims::Place;
use crate::state::listings::AssetState;

/// What an asset's cap is worth at its first price, unless operators have set one.
const DEFAULT_CAP: Usd = Usd::whole(50_000_000);
/// An asset that was held before it had a cap gets at least this multiple of those holdings. Half
/// of that is left for newcomers, once the holders have their reserves.
const HEADROOM: i128 = 4;
/// Keeps every sum of an asset's units within 64 bits.
pub(super) const CAP_MAX: Amount = Amount(8 * Amount::MAX.0);
/// How many liens may hold units from before an asset's cap. One block judges them all.
const EARLY_LIENS_MAX: usize = 4_096;

impl AssetState {
    fn default_cap(&self) -> Option<Amount> {
        let worth = amount_floor(DEFAULT_CAP, self.pricing.known_price()?);
        // Whoever locks first must not choose the cap.
        let held = self.held() - self.supply.early.values().map(|it| it.wide()).sum::<i128>();
        Some(worth.max(Amount(clamp_unsigned(HEADROOM * held))).min(CAP_MAX))
    }
}

impl Venue {
    /// Gives the default cap to each asset that has a price and no cap.
    pub(crate) fn set_default_caps(&mut self, context: &mut Context) {
        for index in 0..self.listings.assets.len() {
            let asset = &self.listings.assets[index];
            if asset.supply.cap.is_none()
                && let Some(cap) = asset.default_cap()
            {
                self.set_cap(context, asset.terms.id, cap);
            }
        }
    }

    pub(crate) fn check_cap(&self, asset: AssetId, cap: Amount) -> Result<(), Refusal> {
        self.listings.asset(asset)?;
        if cap > CAP_MAX { Err(Refusal::out_of_range("supply cap")) } else { Ok(()) }
    }

    /// A cap below what is counted already takes nothing away, and leaves no room.
    pub(crate) fn set_cap(&mut self, context: &mut Context, asset: AssetId, cap: Amount) {
        self.listings[asset].supply.cap = Some(cap);
        context.emit(Event::SupplyCap { asset, cap });
        self.judge_early_locks(context, asset);
        let waiting = std::mem::take(&mut self.listings[asset].supply.deposits_waiting);
        self.admit_deposit(context, asset, waiting);
    }

    /// How much may be added at `place`. Units give no credit until their asset has a price, which
    /// brings a cap with it, so until then they need only keep its sums in range.
    pub(super) fn room_for_lock(&self, place: Place) -> Amount {
        let asset = &self.listings[place.asset];
        let early = &asset.supply.early;
        let can_wait = self.takes_early_locks(asset)
            && (early.len() < EARLY_LIENS_MAX || early.contains_key(&place.lien()));
        if can_wait { Amount(clamp_unsigned(CAP_MAX.wide() - asset.held())) } else { asset.room() }
    }

    fn takes_early_locks(&self, asset: &AssetState) -> bool {
        asset.supply.cap.is_none() && self.version.has(Change::EarlyLocks)
    }

    pub(super) fn note_early_lock(&mut self, place: Place, amount: Amount) {
        if self.takes_early_locks(&self.listings[place.asset]) {
            let total = self.listings[place.asset].supply.early.entry(place.lien()).or_default();
            *total = Amount(total.0.saturating_add(amount.0));
        }
    }

    /// Admits the locks from before an asset's first cap as if they arrived now, after the deposits
    /// that wait and in order of lien. What does not fit is released.
    fn judge_early_locks(&mut self, context: &mut Context, asset: AssetId) {
        let early = std::mem::take(&mut self.listings[asset].supply.early);
        let locks = Vec::from_iter(early.iter().filter_map(|(lien, amount)| {
            let place = self.claims.place(*lien).filter(|place| place.asset == asset)?;
            Some((place, self.claims.amount(&place).min(*amount)))
        }));
        let room = |venue: &Self, unjudged| {
            let listed = &venue.listings[asset];
            let room = listed.room_for_holder(unjudged);
            room - room.min(listed.supply.deposits_waiting)
        };
        let mut unjudged = locks.iter().map(|(_, amount)| *amount).sum();
        for (place, amount) in locks {
            self.free_reserve(place.account, asset);
            let excess = amount - amount.min(room(self, unjudged));
            unjudged -= amount;
            if excess > Amount::ZERO {
                self.change(place.account, |venue, owner| {
                    venue.cut_claim(context, owner, place, excess, ClaimChange::Released)
                });
                self.free_reserve(place.account, asset);
            }
            self.set_reserve(place.account, asset, room(self, unjudged));
        }
    }

    pub(super) fn fund_pool(
        &mut self,
        context: &mut Context,
        source: LedgerId,
        asset: AssetId,
        amount: Amount,
    ) {
        match self.listings.asset(asset) {
            Ok(listed) if listed.terms.ledger == source => {
                self.admit_deposit(context, asset, amount);
            }
            Ok(_) => {}
            Err(_) => self.fund.keep_unlisted(source, asset, amount),
        }
    }

    /// Counts the deposits that were proven before `asset` was listed here.
    pub(crate) fn fund_pool_late(&mut self, context: &mut Context, asset: &wire::Asset) {
        if let Some(amount) = self.fund.take_unlisted(asset.ledger, asset.id) {
            self.admit_deposit(context, asset.id, amount);
        }
    }

    /// Counts as much of a deposit as fits. The rest waits for a higher cap.
    pub(super) fn admit_deposit(&mut self, context: &mut Context, asset: AssetId, deposit: Amount) {
        let listed = &mut self.listings[asset];
        let amount = deposit.min(listed.room());
        let waiting = &mut listed.supply.deposits_waiting;
        *waiting = Amount(waiting.0.saturating_add((deposit - amount).0));
        if amount > Amount::ZERO {
            let value = listed.worth(amount);
            listed.pool += amount;
            listed.outflow.add_deposit(amount, listed.pool);
            self.fund.booked += value;
            self.move_cash(
                context,
                Changing::FUND,
                value,
                CashReason::PoolFunded { asset, amount },
            );
        }
    }

    /// Returns an account's reserve to the asset's room, and says how much it was.
    pub(super) fn free_reserve(&mut self, id: AccountId, asset: AssetId) -> Amount {
        let holding = self.accounts[id].holding_mut(asset);
        let reserve = holding.map_or(Amount::ZERO, |it| std::mem::take(&mut it.reserve));
        self.listings[asset].supply.reserved -= reserve;
        reserve
    }

    /// Gives an account whose reserve is freed one as large as its claims, up to `most`.
    pub(super) fn set_reserve(&mut self, id: AccountId, asset: AssetId, most: Amount) {
        if let Some(holding) = self.accounts[id].holding_mut(asset) {
            holding.reserve = most.min(holding.live() + holding.lapsed());
            self.listings[asset].supply.reserved += holding.reserve;
        }
    }

    /// Keeps under the cap as much of an expired claim as would have paid its owner's debt.
    pub(super) fn count_write_off(&mut self, id: AccountId, asset: AssetId, claimed: Amount) {
        let standing = self.current_standing(id);
        let owed = self.seizable_debt(&standing);
        let asset = &mut self.listings[asset];
        let fee = asset.terms.conversion_fee;
        if let Some(price) = asset.pricing.known_price().filter(|_| fee < Rate::ONE) {
            asset.supply.lose(claimed.min(amount_ceil(owed, price, fee)));
        }
    }
}
