//! Lapses. Losing a claim costs an account no more margin than that claim supported.
//!
//! An account's *gap* is its initial margin less its equity, leaving out lapsed claims and any net
//! unrealised gain. While it surely has one, positions are closed until its margin to free is used up.

use ledger::Context;
use wire::{Amount, ClaimChange, MICRO, MarketId, Size, Usd};

use super::liquidation::Need;
use crate::budget::Budget;
use crate::math::{magnitude, mul_div_ceil, mul_div_floor};
use crate::scopes::{AccountRef, Custody};
use crate::standing::Standing;
use crate::state::account::AccountId;
use crate::state::claims::Place;
use crate::state::holding::Holding;
use crate::state::permits::Excuse;
use crate::state::stake::Position;

/// One close frees at least the margin to free divided by this. Each close's fee widens the gap
/// again, and without a floor the closes would shrink without end.
const CLOSES_MAX: i128 = 100;

impl AccountRef<'_> {
    /// Whether the account has a lapsed claim that no grace excuses.
    pub(super) fn has_lapse(&self) -> bool {
        self.account.holdings.iter().any(|it| self.unexcused_claims(it) > Amount::ZERO)
    }

    /// What to close next for a lapse: part of the position with the most gain for its margin.
    pub(super) fn lapse_close(&self, standing: &Standing) -> Option<(MarketId, Size)> {
        if !standing.has_lapsed && self.account.lapse_carry <= Usd::ZERO {
            return None;
        }
        let gap = standing.better_gap();
        let to_free = self.margin_to_free();
        if to_free <= Usd::ZERO || gap <= Usd::ZERO {
            return None;
        }
        let open =
            self.account.positions().iter().filter(|it| self.shared.listings[it.market].is_open());
        let best = open.rev().max_by_key(|position| {
            let exposure = position.exposure(&self.shared.listings[position.market]);
            let gain = mul_div_floor(exposure.unrealised.0, MICRO * MICRO, exposure.initial.0);
            (gain, exposure.notional)
        })?;
        let size = self.size_to_close(&best, gap, to_free);
        (size > Size::ZERO).then_some((best.market, size))
    }

    /// The whole lots that would end `gap`, counting the gain that they realise, within `to_free`.
    fn size_to_close(&self, position: &Position, gap: Usd, to_free: Usd) -> Size {
        let market = &self.shared.listings[position.market];
        let (held, lot) = (magnitude(position.size).wide(), market.terms.lot.wide());
        let rate = market.terms.initial_margin.wide();
        let lot_margin = mul_div_ceil(lot * market.mark().wide(), rate, MICRO * MICRO);
        let lot_gain = mul_div_floor(position.exposure(market).unrealised.0.max(0), lot, held);
        let (needed, most) =
            (mul_div_ceil(gap.0, 1, lot_margin + lot_gain), to_free.0 / lot_margin);
        let lots = needed.clamp(most / CLOSES_MAX, most).min(held / lot);
        Size((lots * lot) as i64)
    }

    /// Whether its ending claims have paid for all that rests on them, and are now to be sealed.
    pub(super) fn has_served_lapse(&self, standing: &Standing) -> bool {
        let permits = self.shared.permits();
        let has_open_position =
            || self.account.positions().nets().any(|it| self.shared.listings[it.market].is_open());
        // A liquidation that may wait for the book has equity without the lapsed claims.
        let must_close = || match self.need_after_seizing(standing) {
            Some(Need::Close(..)) => true,
            Some(Need::Liquidate { lapsed }) => {
                (lapsed || standing.is_deep(standing.excused_equity())) && has_open_position()
            }
            _ => false,
        };
        standing.has_lapsed
            && self.account.holdings.iter().any(|it| self.awaits_seal(it))
            && self.shared.pause.is_none()
            && permits.close_by_force
            && permits.act_on_lapses
            && !self.waits_for_a_price()
            && !must_close()
            && !self.has_unsealed_seizure_due(standing)
    }

    /// Whether neither a grace nor a repair's shortfall keeps the lapsed claims of `holding`.
    pub(super) fn may_send_home(&self, holding: &Holding) -> bool {
        self.link(holding).excuses == Excuse::Nothing && !self.is_kept(holding)
    }

    fn is_kept(&self, holding: &Holding) -> bool {
        self.shared.keeps_lapsed_on.contains(&self.asset(holding).terms.ledger)
    }

    /// Whether a lapse makes the account's debt due. Claims that stay while withdrawals are held or a link
    /// is dark do not, if it can surely do without them, and they are sealed or have overtime left.
    pub(super) fn lapse_calls_debt(&self, standing: &Standing) -> bool {
        let is_idle = |it: &Holding| {
            self.doubtful_cash(it) <= Usd::ZERO
                && (it.lapsed() == Amount::ZERO
                    || (self.is_kept(it) || self.keeps_lapsed_for_dark_links(standing))
                        && self.ending_claims(it) <= self.sealed_claims(it))
        };
        standing.has_lapsed
            && (standing.in_breach()
                || standing.worse_equity() < Usd::ZERO
                || standing.provisional > Usd::ZERO
                || !self.account.holdings.iter().all(is_idle))
    }

    /// Whether an account that needs nothing closed has lapsed claims that it can do without.
    pub(super) fn can_drop_lapsed(&self, standing: &Standing) -> bool {
        self.can_drop_all_lapsed(standing) || self.spare_in_overtime(standing).is_some()
    }

    /// At most `count` of those, each with the amount that can go.
    fn droppable(&self, count: usize) -> Vec<(Place, Amount)> {
        let (standing, links) = (self.last_standing(), &self.shared.links);
        if !self.can_drop_all_lapsed(&standing) {
            return self.spare_in_overtime(&standing).into_iter().flatten().take(count).collect();
        }
        let lapsed = |holding: &Holding| {
            let ledger = self.asset(holding).terms.ledger;
            let [_, unlapsed, _] = links.thresholds(links.staging(ledger));
            self.claims.of(self.id, holding.asset, links.first_unended(ledger)..unlapsed)
        };
        let free = self.account.holdings.iter().filter(|it| self.may_send_home(it));
        free.flat_map(lapsed).take(count).collect()
    }

    fn can_drop_all_lapsed(&self, standing: &Standing) -> bool {
        let is_droppable = |it: &Holding| it.lapsed() > Amount::ZERO && self.may_send_home(it);
        if !standing.has_lapsed || !self.account.holdings.iter().any(is_droppable) {
            return false;
        }
        let sound = match self.account.positions().is_empty() {
            _ if standing.balance < standing.provisional => false,
            true => standing.equity() >= Usd::ZERO,
            false if self.keeps_lapsed_for_dark_links(standing) => false,
            false => !standing.is_unsure() || standing.worse_gap() <= Usd::ZERO,
        };
        // If such a seizure turns out to be late, the debt comes back.
        let has_doubtful_seizure = |holding: &Holding| self.doubtful_cash(holding) > Usd::ZERO;
        sound && !self.account.holdings.iter().any(has_doubtful_seizure)
    }
}

impl Custody<'_> {
    pub(super) fn drop_lapsed(
        &mut self,
        context: &mut Context,
        id: AccountId,
        budget: &mut Budget,
    ) {
        let lapsed = self.account(id).droppable(budget.left());
        budget.spend(lapsed.len());
        if !lapsed.is_empty() {
            self.change(id, |owner, treasury| {
                for (place, amount) in lapsed {
                    owner.cut_claim(context, treasury, place, amount, ClaimChange::Lapsed);
                }
            });
        }
    }
}
