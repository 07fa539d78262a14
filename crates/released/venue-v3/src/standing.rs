//! An account's standing, and the three questions that it answers for every rule that acts against
//! the account: is it surely short, is it surely covered, and what may be seized?
//!
//! An account is closed only if it is short with the prices in doubt at their better values. Value
//! leaves it only if it is covered at the worse.

use wire::{Amount, Change, Usd};

use crate::Venue;
use crate::math::{mul_div_floor, worth_floor};
use crate::state::account::{Account, AccountId};
use crate::state::claims::Place;
use crate::state::holding::Holding;
use crate::state::links::Phase;
use crate::state::stake::Exposure;

#[derive(Clone, Copy, Default)]
pub struct Standing {
    pub exposure: Exposure,
    /// Cash, unrealised result and funding.
    pub balance: Usd,
    pub credit: Usd,
    /// The credit that lapsed claims would give.
    pub lapsed_credit: Usd,
    /// The cash from unconfirmed seizures on liens that may have expired.
    pub overdue: Usd,
    /// The part of `lapsed_credit` and `overdue` that a grace excuses.
    pub excused: Usd,
    /// What seizing every claim would raise at the last accepted prices.
    pub fetch: Usd,
    /// The part of `fetch` from units that were locked during a doubt.
    pub added_fetch: Usd,
    /// What reported falls take off that: all of it for a lapse that no grace excuses.
    pub fallen_fetch: Usd,
    /// The part of `fetch` that is on stale links.
    pub stale_fetch: Usd,
    /// How far the rest of `fetch` would fall if prices in doubt took their worse values.
    pub fetch_at_risk: Usd,
    pub has_lapsed: bool,
    /// Whether the price of any of its positions or claims is in doubt.
    pub in_doubt: bool,
    /// What its claims in doubt may count for beyond their credit. With the value of its positions
    /// in doubt, that is all the benefit that it gets, so dust cannot put off a liquidation.
    pub claims_benefit: Usd,
    /// How far `credit` would fall at the worse values.
    pub credit_at_risk: Usd,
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

    pub fn owes(&self) -> Usd {
        (-self.balance).max(Usd::ZERO)
    }

    /// What it owes however wrong the marks in doubt are.
    pub fn sure_debt(&self) -> Usd {
        (self.owes() - self.exposure.unpriced).max(Usd::ZERO)
    }

    /// What would be left if every claim were seized, with what was locked after a fall at the reported price.
    pub fn solvency(&self) -> Usd {
        self.accepted_solvency() - self.fallen_fetch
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

    /// The solvency that rests on units which were locked during a doubt.
    pub fn added_solvency(&self) -> Usd {
        self.added_fetch - self.fallen_fetch
    }

    /// The share of `value` that stands behind `notional` of its positions.
    pub fn share_behind(&self, value: Usd, notional: Usd) -> Usd {
        Usd(mul_div_floor(value.0, notional.0, self.exposure.notional.0))
    }
}

impl Venue {
    /// Judges an account for a breach, with its claims in the stages that they were last seen in.
    pub(crate) fn last_standing(&self, account: &Account) -> Standing {
        let exposure = account.position_exposure(&self.listings);
        let mut standing = Standing {
            exposure,
            balance: account.cash + exposure.funding + exposure.unrealised,
            in_doubt: exposure.unpriced > Usd::ZERO,
            ..Standing::default()
        };
        for holding in account.holdings.iter().filter(|holding| !holding.is_pending()) {
            let asset = &self.listings[holding.asset];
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
                if self.excuses_overdue(holding) {
                    standing.excused += overdue;
                }
            }
            if !self.links.bound(asset.terms.ledger).fresh {
                standing.stale_fetch += fetch;
            }
            if asset.pricing.in_doubt() {
                self.add_doubt(&mut standing, account, holding);
            }
        }
        standing
    }

    #[cold]
    fn add_doubt(&self, standing: &mut Standing, account: &Account, holding: &Holding) {
        let (asset, live) = (&self.listings[holding.asset], holding.live());
        let claimed = live + holding.lapsed();
        standing.in_doubt |= asset.unpriced(claimed) > Usd::ZERO;
        let (added, fallen) = asset.added_after_fall(&account.key, live);
        standing.credit -= fallen;
        let fetch =
            asset.fetch(claimed) - asset.fetch(asset.held_before_fall(&account.key, claimed));
        standing.added_fetch += fetch;
        if asset.has_fallen() {
            let (price, fee) = (asset.pricing.reported_low(), asset.terms.conversion_fee);
            let counted = live + self.excused_claims(holding);
            let counted = counted - asset.held_before_fall(&account.key, counted);
            standing.fallen_fetch += fetch - worth_floor(counted, price, fee).min(fetch);
        }
        standing.credit_at_risk += asset.credit(live) - fallen - asset.credit_low(live - added);
        standing.claims_benefit += match self.version.has(Change::BenefitOfDoubt) {
            true => asset.credit(live - added) + asset.credit(self.excused_claims(holding)),
            false => asset.unpriced(claimed),
        };
        if self.counts_doubt_on(asset.terms.ledger) {
            standing.fetch_at_risk += asset.at_risk(claimed, asset.terms.conversion_fee);
        }
    }

    /// Restages the account, and judges it for a breach.
    pub(crate) fn current_standing(&mut self, id: AccountId) -> Standing {
        self.staged(id);
        self.last_standing(&self.accounts[id])
    }

    /// What a breach, a lapse or a release may seize.
    pub(crate) fn seizable_debt(&self, standing: &Standing) -> Usd {
        if self.version.has(Change::SureDebt) { standing.sure_debt() } else { standing.owes() }
    }

    /// The lapsed claims of `holding` that a grace excuses.
    pub(crate) fn excused_claims(&self, holding: &Holding) -> Amount {
        match self.is_in_grace(holding) {
            false => Amount::ZERO,
            true if self.excuses_overdue(holding) => holding.lapsed(),
            true => holding[Phase::Lapsed].claimed,
        }
    }

    /// Whether the lapsed claim at `place` is one of those.
    pub(crate) fn is_excused(&self, holding: &Holding, place: Place) -> bool {
        let upper = self.links.bound(place.ledger).upper;
        self.excuses_overdue(holding)
            || self.is_in_grace(holding) && self.links.phase(place.expiry, upper) != Phase::Overdue
    }

    /// What dark links take off an account's equity, beyond what a grace excuses. Their liens may
    /// well have been renewed.
    pub(crate) fn lost_in_the_dark(&self, account: &Account) -> Usd {
        let lost = |holding: &Holding| {
            let unexcused = holding.lapsed() - self.excused_claims(holding);
            let overdue = holding[Phase::Overdue].seized_value;
            self.listings[holding.asset].credit(unexcused)
                + if self.excuses_overdue(holding) { Usd::ZERO } else { overdue }
        };
        account.holdings.iter().filter(|it| self.is_dark(it)).map(lost).sum()
    }

    /// A lien that may have expired is excused only while its ledger has had no time to answer.
    fn excuses_overdue(&self, holding: &Holding) -> bool {
        self.is_in_grace(holding)
            && (self.follows_outage(holding) || !self.version.has(Change::GraceEndsAtExpiry))
    }

    pub(crate) fn follows_outage(&self, holding: &Holding) -> bool {
        self.links.follows_outage_on(self.listings[holding.asset].terms.ledger)
    }

    pub(crate) fn is_in_grace(&self, holding: &Holding) -> bool {
        self.links.in_grace_on(self.listings[holding.asset].terms.ledger)
    }

    pub(crate) fn is_dark(&self, holding: &Holding) -> bool {
        self.links.is_dark(self.listings[holding.asset].terms.ledger)
    }

    /// Solvency at the worse values, without the liens on dark links that may have expired.
    pub(crate) fn sure_solvency(&self, account: &Account, standing: &Standing) -> Usd {
        let fetch = |holding: &Holding| {
            let (asset, mut claimed) =
                (&self.listings[holding.asset], holding.live() + holding.lapsed());
            let mut late = Usd::ZERO;
            if self.is_dark(holding) {
                claimed -= holding[Phase::Overdue].claimed;
                late = holding[Phase::Overdue].seized_value;
            }
            claimed = asset.held_before_fall(&account.key, claimed);
            asset.fetch(claimed) - asset.at_risk(claimed, asset.terms.conversion_fee) - late
        };
        let holdings = account.holdings.iter().filter(|holding| !holding.is_pending());
        standing.balance - standing.exposure.at_risk + holdings.map(fetch).sum()
    }
}
