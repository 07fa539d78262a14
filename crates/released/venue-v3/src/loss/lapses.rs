//! Lapses. Losing a claim costs an account no more margin than that claim supported.
//!
//! An account's *gap* is its initial margin less its equity, leaving out lapsed claims and any net
//! unrealised gain. While it surely has one, positions are closed until its margin to free is used up.

use ledger::Context;
use wire::{Amount, Change, ClaimChange, MICRO, MarketId, Size, Usd};

use crate::Venue;
use crate::budget::Budget;
use crate::math::{magnitude, mul_div_ceil, mul_div_floor};
use crate::standing::Standing;
use crate::state::account::AccountId;
use crate::state::holding::Holding;
use crate::state::links::Phase;
use crate::state::stake::Position;

/// One close frees at least the margin to free divided by this. Each close's fee widens the gap
/// again, and without a floor the closes would shrink without end.
const CLOSES_MAX: i128 = 100;

impl Venue {
    /// Whether the account has a lapsed claim that no grace excuses.
    pub(super) fn has_lapse(&self, id: AccountId) -> bool {
        self.accounts[id].holdings.iter().any(|it| self.unexcused_claims(it) > Amount::ZERO)
    }

    /// What to close next for a lapse: part of the position with the most gain for its margin.
    pub(super) fn lapse_close(
        &self,
        id: AccountId,
        standing: &Standing,
    ) -> Option<(MarketId, Size)> {
        if !standing.has_lapsed && self.accounts[id].lapse_carry <= Usd::ZERO {
            return None;
        }
        let gap = match self.version.has(Change::BenefitOfDoubt) {
            true => standing.better_gap(),
            false => standing.gap(standing.excused_equity() + standing.benefit(), Usd::ZERO),
        };
        let to_free = self.margin_to_free(id);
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

    /// Whether an account that needs nothing closed has lapsed claims that it can do without.
    pub(super) fn can_drop_lapsed(&self, id: AccountId, standing: &Standing) -> bool {
        let account = &self.accounts[id];
        let is_droppable = |it: &Holding| it.lapsed() > Amount::ZERO && !self.is_in_grace(it);
        if !standing.has_lapsed || !account.holdings.iter().any(is_droppable) {
            return false;
        }
        let must_cover = self.version.has(Change::CoverAtWorseValues);
        let sound = match account.positions().is_empty() {
            _ if must_cover && standing.owes() > Usd::ZERO => false,
            true => standing.equity() >= Usd::ZERO,
            false if must_cover => !standing.is_unsure() || standing.worse_gap() <= Usd::ZERO,
            false => !standing.in_doubt,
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
            .filter(|holding| !self.is_in_grace(holding))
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
