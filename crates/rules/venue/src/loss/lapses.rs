//! Lapses. Losing a claim costs an account no more margin than that claim supported.
//!
//! An account's *gap* is its initial margin less its equity, leaving out lapsed claims and any net
//! unrealised gain. While it has one, positions are closed until they have freed as much initial
//! margin as the credit that lapsed. What is still due is its *margin to free*: the credit of the
//! lapsed claims that it holds, plus a carry that follows drops and closes.

use ledger::Context;
use wire::{Amount, ClaimChange, MICRO, MarketId, Size, Usd};

use crate::Venue;
use crate::budget::Budget;
use crate::margin::Standing;
use crate::math::{magnitude, mul_div_ceil, mul_div_floor};
use crate::state::account::AccountId;
use crate::state::claims::Place;
use crate::state::holding::Holding;
use crate::state::links::Phase;
use crate::state::stake::Position;

/// One close frees at least the margin to free divided by this. Each close's fee widens the gap
/// again, and without a floor the closes would shrink without end.
const CLOSES_MAX: i128 = 100;

/// An account's lapsed claims, apart from those whose link is in a grace.
#[derive(Default)]
pub(super) struct Lapses {
    pub any: bool,
    /// The credit that they would give.
    credit: Usd,
}

impl Venue {
    pub(super) fn lapses(&self, id: AccountId, standing: &Standing) -> Lapses {
        if !self.links.in_grace() {
            return Lapses { any: standing.has_lapsed, credit: standing.lapsed_credit };
        }
        let mut lapses = Lapses::default();
        for holding in self.accounts[id].holdings.iter().filter(|it| !self.is_excused(it)) {
            lapses.any |= holding.lapsed() > Amount::ZERO;
            lapses.credit += self.listings[holding.asset].credit(holding.lapsed());
        }
        lapses
    }

    fn is_excused(&self, holding: &Holding) -> bool {
        self.links.in_grace_on(self.listings[holding.asset].terms.ledger)
    }

    /// Keeps the margin to free from going negative, and clears it when there is no gap. Returns
    /// whether any is left.
    pub(super) fn review_lapses(&mut self, id: AccountId, standing: &Standing) -> bool {
        if !standing.has_lapsed && self.accounts[id].lapse_carry == Usd::ZERO {
            return false;
        }
        let lapses = self.lapses(id, standing);
        let account = &mut self.accounts[id];
        if standing.excused == Usd::ZERO {
            let covered = gap(standing) <= Usd::ZERO && standing.is_priced();
            account.lapse_carry = match covered || account.positions().is_empty() {
                true => -lapses.credit,
                false => account.lapse_carry.max(-lapses.credit),
            };
        }
        account.lapse_carry + lapses.credit > Usd::ZERO
    }

    /// Keeps in the margin to free the credit of `amount` that leaves a lapsed claim. What was seized
    /// before any close is left out: it paid a debt, and so supported no margin.
    pub(crate) fn carry_lapsed(&mut self, place: Place, amount: Amount, change: ClaimChange) {
        let carry = &mut self.accounts[place.account].lapse_carry;
        if change != ClaimChange::Seized || *carry < Usd::ZERO {
            *carry += self.listings[place.asset].credit(amount);
        }
    }

    /// Runs a forced close, and takes the initial margin that it frees off the margin to free.
    pub(super) fn count_freed(&mut self, id: AccountId, close: impl FnOnce(&mut Self)) {
        let initial = |venue: &mut Self| venue.accounts[id].exposure(&venue.listings).initial;
        let before = initial(self);
        close(self);
        let freed = before - initial(self);
        self.accounts[id].lapse_carry -= freed;
    }

    /// What to close next for a lapse: part of the position with the most gain for its margin.
    pub(super) fn lapse_close(
        &self,
        id: AccountId,
        standing: &Standing,
        lapses: &Lapses,
    ) -> Option<(MarketId, Size)> {
        let to_free = self.accounts[id].lapse_carry + lapses.credit;
        let gap = gap(standing) - standing.unpriced;
        if to_free <= Usd::ZERO || gap <= Usd::ZERO {
            return None;
        }
        let open =
            self.accounts[id].positions().iter().filter(|it| self.listings[it.market].is_open());
        let best = open.rev().max_by_key(|position| {
            let exposure = position.exposure(&self.listings[position.market]);
            let gain = mul_div_floor(exposure.unrealised.0, MICRO * MICRO, exposure.initial.0);
            (gain, exposure.notional)
        })?;
        let size = self.size_to_close(&best, gap, to_free);
        (size > Size::ZERO).then_some((best.market, size))
    }

    /// The whole lots that would end `gap`, counting the gain that they realise, within `to_free`.
    fn size_to_close(&self, position: &Position, gap: Usd, to_free: Usd) -> Size {
        let market = &self.listings[position.market];
        let (held, lot) = (magnitude(position.size).wide(), market.terms.lot.wide());
        let rate = market.terms.initial_margin.wide();
        let lot_margin = mul_div_ceil(lot * market.mark().wide(), rate, MICRO * MICRO);
        let lot_gain = mul_div_floor(position.exposure(market).unrealised.0.max(0), lot, held);
        let (needed, most) =
            (mul_div_ceil(gap.0, 1, lot_margin + lot_gain), to_free.0 / lot_margin);
        let lots = needed.clamp(most / CLOSES_MAX, most).min(held / lot);
        Size((lots * lot) as i64)
    }

    /// Whether an account that needs nothing closed can do without its lapsed claims.
    pub(super) fn can_drop_lapsed(&self, id: AccountId, standing: &Standing) -> bool {
        let account = &self.accounts[id];
        let sound = match account.positions().is_empty() {
            true => standing.equity() >= Usd::ZERO,
            false => standing.is_priced(),
        };
        // If such a seizure turns out to be late, the debt comes back.
        let has_doubtful_seizure = |holding: &Holding| match self.backs_new_risk(holding) {
            true => holding.seized_value() > holding[Phase::Backing].seized_value,
            false => holding.seized_value() > Usd::ZERO,
        };
        sound && !account.holdings.iter().any(has_doubtful_seizure)
    }

    pub(super) fn drop_lapsed(
        &mut self,
        context: &mut Context,
        id: AccountId,
        budget: &mut Budget,
    ) {
        let lapsed: Vec<_> = (self.accounts[id].holdings.iter())
            .filter(|holding| !self.is_excused(holding))
            .flat_map(|holding| {
                let bound = self.links.bound(self.listings[holding.asset].terms.ledger);
                let [_, unlapsed, _] = self.links.thresholds(bound.upper);
                self.claims.of(id, holding.asset, bound.proven.plus(1)..unlapsed)
            })
            .take(budget.left())
            .collect();
        budget.spend(lapsed.len());
        if !lapsed.is_empty() {
            self.change(id, |venue, owner| {
                for (place, amount) in lapsed {
                    venue.cut_claim(context, owner, place, amount, ClaimChange::Lapsed);
                }
            });
        }
    }
}

fn gap(standing: &Standing) -> Usd {
    let exposure = &standing.exposure;
    exposure.initial + exposure.unrealised.max(Usd::ZERO) - standing.equity() - standing.excused
}
