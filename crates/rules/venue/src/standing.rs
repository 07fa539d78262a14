//! An account's standing, and the three questions that it answers for every rule that acts against
//! the account: is it surely short, is it surely covered, and what may be seized?
//!
//! An account is closed only if it is short with the prices in doubt at their better values. Value
//! leaves it only if it is covered at the worse.

use std::ops::AddAssign;

use wire::Usd;

use crate::math::mul_div_floor;
use crate::state::stake::Exposure;

/// A value with the prices in doubt at their worse values, as last accepted, and at their better ones.
#[derive(Clone, Copy, Default)]
pub(crate) struct Range {
    pub worst: Usd,
    pub accepted: Usd,
    pub best: Usd,
}

impl Range {
    #[inline]
    pub fn sure(value: Usd) -> Self {
        Self { worst: value, accepted: value, best: value }
    }
}

impl AddAssign for Range {
    fn add_assign(&mut self, other: Self) {
        self.worst += other.worst;
        self.accepted += other.accepted;
        self.best += other.best;
    }
}

/// [`valuation`](crate::valuation) makes it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Standing {
    pub exposure: Exposure,
    /// Cash, unrealised result and funding.
    pub balance: Usd,
    /// At worst, it also loses the cash from seizures that wait for a price.
    pub credit: Range,
    /// The credit that lapsed claims would give.
    pub lapsed_credit: Usd,
    /// The cash from unconfirmed seizures on liens that may have ended, or on sealed claims.
    pub overdue: Usd,
    /// The part of `overdue` whose liens cannot have ended yet.
    pub sealed_cash: Usd,
    /// The cash from seizures that wait for a price.
    pub provisional: Usd,
    /// The part of `fetch` and `balance` on which no loss may rest.
    pub unreliable: Usd,
    /// The most that the end of a grace or of a doubt can add to that.
    pub may_turn_unreliable: Usd,
    /// The part of `lapsed_credit` and `overdue` that a grace or a retirement excuses.
    pub excused: Usd,
    /// What seizing every claim would raise at the last accepted prices.
    pub fetch: Usd,
    /// The part of `fetch` from units that were locked during a doubt.
    pub added_fetch: Usd,
    /// What reported falls and old prices take off that.
    pub fallen_fetch: Usd,
    /// The part of `fetch` from units that will count as added if a doubt begins before the pause ends.
    pub paused_fetch: Usd,
    /// The part of `fetch` that is on stale links.
    pub stale_fetch: Usd,
    /// How far the rest of `fetch` would fall if prices in doubt took their worse values.
    pub fetch_at_risk: Usd,
    pub has_lapsed: bool,
    /// Whether the price of any of its positions or claims is in doubt.
    pub in_doubt: bool,
    /// Whether all its claims back new risk, at sure prices and on fresh links.
    pub is_plain: bool,
}

impl Standing {
    /// That of an account whose collateral is all sure.
    #[inline]
    pub fn sure(exposure: Exposure, balance: Usd, credit: Usd, fetch: Usd) -> Self {
        let (credit, in_doubt) = (Range::sure(credit), exposure.unpriced > Usd::ZERO);
        Self { exposure, balance, credit, fetch, in_doubt, is_plain: true, ..Self::default() }
    }

    pub fn equity(&self) -> Usd {
        self.equity_with(self.credit.accepted)
    }

    fn equity_with(&self, credit: Usd) -> Usd {
        credit + self.balance - self.overdue
    }

    /// The equity that liquidation goes by.
    pub fn excused_equity(&self) -> Usd {
        self.equity() + self.excused
    }

    /// Equity, with lapsed claims and every unconfirmed seizure counted.
    pub fn lenient_equity(&self) -> Usd {
        self.credit.accepted + self.lapsed_credit + self.balance
    }

    pub fn worse_equity(&self) -> Usd {
        self.equity_with(self.credit.worst) - self.exposure.at_risk
    }

    pub fn in_breach(&self) -> bool {
        self.equity() < self.exposure.maintenance
    }

    /// Whether a price in doubt or a grace leaves its equity unknown.
    pub fn is_unsure(&self) -> bool {
        self.in_doubt || self.excused > Usd::ZERO
    }

    /// The most that prices in doubt are taken to hide of its equity.
    pub fn benefit(&self) -> Usd {
        self.exposure.unpriced + self.credit.best - self.credit.accepted
    }

    /// Whether `equity` is below maintenance margin, even with the benefit of the doubt.
    pub fn is_surely_short(&self, equity: Usd) -> bool {
        equity + self.benefit() < self.exposure.maintenance
    }

    /// Whether `equity` is so far below maintenance margin that nothing can be waited for.
    pub fn is_deep(&self, equity: Usd) -> bool {
        3 * (equity + self.benefit()).0 < 2 * self.exposure.maintenance.0
    }

    /// Initial margin less `equity`, leaving out any net unrealised gain, if positions lost `loss`.
    pub fn gap(&self, equity: Usd, loss: Usd) -> Usd {
        let Exposure { initial, unrealised, .. } = self.exposure;
        initial + (unrealised - loss).max(Usd::ZERO) - (equity - loss)
    }

    /// The gap leaves out gains, so a better mark can do no more than undo the net loss.
    pub fn better_gap(&self) -> Usd {
        let recovered = (-self.exposure.unrealised).clamp(Usd::ZERO, self.exposure.unpriced);
        self.gap(self.equity_with(self.credit.best) + self.excused + recovered, Usd::ZERO)
    }

    /// Without this gap, it is surely covered.
    pub fn worse_gap(&self) -> Usd {
        self.gap(self.equity_with(self.credit.worst), self.exposure.at_risk)
    }

    /// The same, however much further the reports of its marks in doubt may go.
    pub fn worst_gap(&self) -> Usd {
        let loss = self.exposure.at_risk.max(self.exposure.unpriced);
        self.gap(self.equity_with(self.credit.worst), loss)
    }

    pub fn owes(&self) -> Usd {
        (-self.balance).max(Usd::ZERO)
    }

    /// What it owes however wrong the marks in doubt are.
    pub fn sure_debt(&self) -> Usd {
        (self.owes() - self.exposure.unpriced).max(Usd::ZERO)
    }

    /// What would be left if every claim that can be relied on were seized, with what was locked
    /// during a doubt at the price that is being reported, if any.
    pub fn solvency(&self) -> Usd {
        self.accepted_solvency() - self.fallen_fetch - self.unreliable
    }

    /// The same with all its claims, at the last accepted prices.
    pub fn accepted_solvency(&self) -> Usd {
        self.fetch + self.balance
    }

    /// What it owes beyond all its claims. If anything, the account is bankrupt.
    pub fn shortfall(&self) -> Usd {
        (-self.solvency()).max(Usd::ZERO)
    }

    /// What it owes beyond all that it did not lock during a doubt.
    pub fn left_for_added_units(&self) -> Usd {
        (self.added_fetch - self.accepted_solvency()).max(Usd::ZERO)
    }

    /// The same, if what it locked while a pause hid a fall is left out too.
    pub fn left_for_units_locked_in_pause(&self) -> Usd {
        (self.added_fetch + self.paused_fetch - self.accepted_solvency()).max(Usd::ZERO)
    }

    /// The solvency that rests on units which were locked during a doubt, or while a pause hid a fall.
    pub fn added_solvency(&self) -> Usd {
        self.added_fetch - self.fallen_fetch + self.paused_fetch
    }

    /// Whether any of its units were locked during a doubt, or while a pause hid a fall.
    pub fn has_added_units(&self) -> bool {
        self.added_fetch + self.paused_fetch > Usd::ZERO
    }

    /// The share of `value` that stands behind `notional` of its positions.
    pub fn share_behind(&self, value: Usd, notional: Usd) -> Usd {
        Usd(mul_div_floor(value.0, notional.0, self.exposure.notional.0))
    }
}
