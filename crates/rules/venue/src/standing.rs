//! An account's standing, and the three questions that it answers for every rule that acts against
//! the account: is it surely short, is it surely covered, and what may be seized?
//!
//! An account is closed only if it is short with the prices in doubt at their better values. Value
//! leaves it only if it is covered at the worse.

use wire::{Amount, Overtime, Usd};

use crate::math::{mul_div_floor, worth_floor};
use crate::scopes::{AccountMut, AccountRef};
use crate::state::claims::Place;
use crate::state::holding::Holding;
use crate::state::links::{Phase, Staging};
use crate::state::permits::Excuse;
use crate::state::stake::Exposure;

#[derive(Clone, Copy, Default)]
pub(crate) struct Standing {
    pub exposure: Exposure,
    /// Cash, unrealised result and funding.
    pub balance: Usd,
    pub credit: Usd,
    /// The credit that lapsed claims would give.
    pub lapsed_credit: Usd,
    /// The cash from unconfirmed seizures on liens that may have ended, or on sealed claims.
    pub overdue: Usd,
    /// The part of `overdue` whose liens cannot have ended yet.
    sealed_cash: Usd,
    /// The cash from seizures that wait for a price.
    pub provisional: Usd,
    /// The part of `fetch` and `balance` on which no loss may rest.
    unreliable: Usd,
    /// The most that the end of a grace or of a doubt can add to that.
    pub may_turn_unreliable: Usd,
    /// The part of `lapsed_credit` and `overdue` that a grace or a retirement excuses.
    pub excused: Usd,
    /// What seizing every claim would raise at the last accepted prices.
    pub fetch: Usd,
    /// The part of `fetch` from units that were locked during a doubt.
    added_fetch: Usd,
    /// What reported falls and old prices take off that.
    fallen_fetch: Usd,
    /// The part of `fetch` from units that will count as added if a doubt begins before the pause ends.
    paused_fetch: Usd,
    /// The part of `fetch` that is on stale links.
    pub stale_fetch: Usd,
    /// How far the rest of `fetch` would fall if prices in doubt took their worse values.
    pub fetch_at_risk: Usd,
    pub has_lapsed: bool,
    /// Whether the price of any of its positions or claims is in doubt.
    pub in_doubt: bool,
    /// What its claims in doubt may count for beyond their credit. With the value of its positions
    /// in doubt, that is all the benefit that it gets, so dust cannot put off a liquidation.
    claims_benefit: Usd,
    /// How far `credit` and provisional cash would fall at the worse values.
    credit_at_risk: Usd,
}

impl Standing {
    pub fn equity(&self) -> Usd {
        self.credit + self.balance - self.overdue
    }

    /// The equity that liquidation goes by.
    pub fn excused_equity(&self) -> Usd {
        self.equity() + self.excused
    }

    /// Equity, with lapsed claims and every unconfirmed seizure counted.
    pub fn lenient_equity(&self) -> Usd {
        self.credit + self.lapsed_credit + self.balance
    }

    pub fn worse_equity(&self) -> Usd {
        self.equity() - self.credit_at_risk - self.exposure.at_risk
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
        self.exposure.unpriced + self.claims_benefit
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
        self.gap(self.excused_equity() + self.claims_benefit + recovered, Usd::ZERO)
    }

    /// Without this gap, it is surely covered.
    pub fn worse_gap(&self) -> Usd {
        self.gap(self.equity() - self.credit_at_risk, self.exposure.at_risk)
    }

    /// The same, however much further the reports of its marks in doubt may go.
    pub fn worst_gap(&self) -> Usd {
        let loss = self.exposure.at_risk.max(self.exposure.unpriced);
        self.gap(self.equity() - self.credit_at_risk, loss)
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

impl AccountMut<'_> {
    /// Restages the account, and judges it for a breach.
    pub(crate) fn current_standing(&mut self) -> Standing {
        self.stage();
        self.read().last_standing()
    }
}

impl AccountRef<'_> {
    /// Judges the account for a breach, with its claims in the stages that they were last seen in.
    pub(crate) fn last_standing(&self) -> Standing {
        let exposure = self.account.position_exposure(&self.shared.listings);
        let mut standing = Standing {
            exposure,
            balance: self.account.cash + exposure.funding + exposure.unrealised,
            in_doubt: exposure.unpriced > Usd::ZERO,
            ..Standing::default()
        };
        for holding in self.account.holdings.iter().filter(|holding| !holding.is_pending()) {
            let asset = self.asset(holding);
            let (live, lapsed) = (holding.live(), holding.lapsed());
            let (fetch, overdue) =
                (asset.fetch(live + lapsed), holding[Phase::Overdue].seized_value);
            standing.credit += asset.credit(live);
            standing.fetch += fetch;
            if lapsed > Amount::ZERO || overdue != Usd::ZERO {
                standing.has_lapsed |= lapsed > Amount::ZERO;
                standing.lapsed_credit += asset.credit(lapsed);
                standing.overdue += overdue;
                standing.excused += asset.credit(self.excused_claims(holding));
                if self.link(holding).excuses == Excuse::All {
                    standing.excused += overdue;
                } else if self.shared.is_retiring(asset.terms.ledger) {
                    standing.excused +=
                        overdue - holding.seal().map_or(Usd::ZERO, |it| it.overdue_cash);
                }
            }
            if !self.shared.links[asset.terms.ledger].is_fresh() {
                standing.stale_fetch += fetch;
            }
            if asset.pricing.in_doubt() {
                standing = self.with_doubt(standing, holding);
            } else if self.before_fall(asset).is_some() {
                standing = self.with_lock_in_pause(standing, holding);
            }
            if holding.is_ageing() {
                standing = self.with_seal(standing, holding);
            }
        }
        if self.may_have_provisional_cash() {
            standing = self.with_provisional_cash(standing);
        }
        standing
    }

    /// The equity that views give, which the certified records also prove. Those go by expiries, so it
    /// counts no unconfirmed seizure on a lien that is in its overtime.
    pub(crate) fn shown_equity(&self, standing: &Standing) -> Usd {
        let in_overtime = |holding: &Holding| {
            let (staging, links) = (holding.staging(), &self.shared.links);
            let [.., unended] = links.thresholds(staging);
            let [.., unexpired] =
                links.thresholds(Staging { overtime: Overtime::default(), ..staging });
            self.claims.tally(self.id, holding.asset, unended..unexpired).0.seized_value
        };
        let waiting =
            self.account.holdings.iter().filter(|it| it[Phase::Lapsed].seized_value > Usd::ZERO);
        standing.equity() + standing.sealed_cash - waiting.map(in_overtime).sum()
    }

    /// Units that were locked while a pause hid a fall have a worse value of zero.
    #[cold]
    fn with_lock_in_pause(&self, mut standing: Standing, holding: &Holding) -> Standing {
        let (asset, live) = (self.asset(holding), holding.live());
        standing.paused_fetch += asset.fetch(self.added_units(holding));
        let at_risk = asset.credit(live) - asset.credit(self.vouched_for(asset, live));
        standing.credit_at_risk += at_risk;
        standing.in_doubt |= at_risk > Usd::ZERO;
        standing.fallen_fetch += self.fallen_fetch(holding, live + holding.lapsed());
        standing
    }

    #[cold]
    fn with_seal(&self, mut standing: Standing, holding: &Holding) -> Standing {
        let (asset, claimed) = (self.asset(holding), holding.live() + holding.lapsed());
        let counted = |units| asset.fetch(units) - self.fallen_fetch(holding, units);
        let reliable = claimed - self.sealed_claims(holding);
        standing.unreliable += counted(claimed) - counted(reliable) + self.unreliable_cash(holding);
        standing.may_turn_unreliable += holding[Phase::Overdue].seized_value;
        standing.overdue += holding.sealed_cash();
        standing.sealed_cash += holding.sealed_cash();
        standing
    }

    /// Until it is settled, a provisional seizure gives no more solvency than its units would.
    #[cold]
    fn with_provisional_cash(&self, mut standing: Standing) -> Standing {
        for (asset, sale) in self.provisional_sales() {
            let lacking = sale.raised - self.shared.listings[asset].fetch(sale.units);
            if lacking > Usd::ZERO {
                let counted = self.raised_beyond(asset, sale, |it| self.unreliable_cash(it));
                standing.unreliable += Usd(mul_div_floor(lacking.0, counted.0, sale.raised.0));
            }
            standing.provisional += sale.raised;
        }
        standing.in_doubt |= standing.provisional > Usd::ZERO;
        standing.credit_at_risk +=
            self.provisional_cash_beyond(|it| it[Phase::Overdue].seized_value + it.sealed_cash());
        standing.may_turn_unreliable += standing.provisional;
        standing
    }

    /// What a reported fall or an old price takes off the fetch of `claimed` units of a holding.
    fn fallen_fetch(&self, holding: &Holding, claimed: Amount) -> Usd {
        let asset = self.asset(holding);
        let price = self.shared.price_of_added_units(asset).unwrap_or_default();
        if price >= asset.pricing.price {
            return Usd::ZERO;
        }
        let fetch = asset.fetch(claimed) - asset.fetch(self.vouched_for(asset, claimed));
        let counted = claimed.min(holding.live() + self.excused_claims(holding));
        let counted = counted - self.vouched_for(asset, counted);
        fetch - worth_floor(counted, price, asset.terms.conversion_fee).min(fetch)
    }

    #[cold]
    fn with_doubt(&self, mut standing: Standing, holding: &Holding) -> Standing {
        let (asset, live) = (self.asset(holding), holding.live());
        let claimed = live + holding.lapsed();
        standing.in_doubt |= asset.unpriced(claimed) > Usd::ZERO;
        let (added, fallen) = self.added_after_fall(asset, live);
        standing.credit -= fallen;
        let fetch = asset.fetch(claimed) - asset.fetch(self.held_before_fall(asset, claimed));
        standing.added_fetch += fetch;
        standing.fallen_fetch += self.fallen_fetch(holding, claimed);
        standing.credit_at_risk += asset.credit(live) - fallen - asset.credit_low(live - added);
        standing.claims_benefit +=
            asset.credit(live - added) + asset.credit(self.excused_claims(holding));
        if self.shared.links[asset.terms.ledger].is_fresh() {
            standing.fetch_at_risk += asset.at_risk(claimed, asset.terms.conversion_fee);
        }
        standing
    }

    /// The lapsed claims of `holding` that a grace excuses.
    pub(crate) fn excused_claims(&self, holding: &Holding) -> Amount {
        match self.link(holding).excuses {
            Excuse::Nothing => Amount::ZERO,
            Excuse::Unexpired => holding[Phase::Lapsed].claimed,
            Excuse::All => holding.lapsed(),
        }
    }

    /// Whether the lapsed claim at `place` is one of those.
    pub(crate) fn is_excused(&self, place: Place) -> bool {
        match self.shared.links[place.ledger].excuses {
            Excuse::Nothing => false,
            Excuse::Unexpired => !self.shared.may_have_ended(place),
            Excuse::All => true,
        }
    }

    /// What dark links take off an account's equity, beyond what a grace excuses. Their liens may
    /// well have been renewed.
    pub(crate) fn lost_in_the_dark(&self) -> Usd {
        let lost = |holding: &Holding| {
            let unexcused = holding.lapsed() - self.excused_claims(holding);
            let overdue = holding[Phase::Overdue].seized_value;
            self.asset(holding).credit(unexcused)
                + if self.link(holding).excuses == Excuse::All { Usd::ZERO } else { overdue }
        };
        self.account.holdings.iter().filter(|it| self.link(it).is_dark()).map(lost).sum()
    }

    /// Solvency at the worse values, without the liens on dark links that may have ended.
    pub(crate) fn sure_solvency(&self, standing: &Standing) -> Usd {
        let late = |holding: &Holding| match self.link(holding).is_dark() {
            true => holding[Phase::Overdue].seized_value + holding.sealed_cash(),
            false => self.unreliable_cash(holding),
        };
        let fetch = |holding: &Holding| {
            let (asset, claimed) = (self.asset(holding), holding.live() + holding.lapsed());
            let mut lost = self.sealed_claims(holding);
            if self.link(holding).is_dark() {
                lost = lost.max(holding[Phase::Overdue].claimed);
            }
            let claimed = self.vouched_for(asset, claimed - lost);
            asset.fetch(claimed)
                - asset.at_risk(claimed, asset.terms.conversion_fee)
                - late(holding)
        };
        let holdings = self.account.holdings.iter().filter(|holding| !holding.is_pending());
        standing.balance - standing.exposure.at_risk - self.provisional_cash_beyond(late)
            + holdings.map(fetch).sum()
    }
}
