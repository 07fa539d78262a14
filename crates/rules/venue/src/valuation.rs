//! Values an account. Each holding's claims are classified once, and this is what a class counts for:
//!
//! | Units | Credit at worst | Credit | Toward solvency |
//! | --- | --- | --- | --- |
//! | Live | At the worse value | At the accepted price | At the accepted price |
//! | [Added](crate::collateral::falls) while the price may have fallen | Nothing | At the reported price | At a price that is being reported now, or nothing |
//! | Lapsed | Nothing | Nothing, unless a grace excuses them | At the accepted price. Added ones only if excused |
//! | [Sealed](crate::collateral::sealing) | Nothing | Nothing | Nothing |
//!
//! Nearly every holding is all live, at a sure price, and so needs no classifying.

use wire::{Amount, Height, Price, Usd};

use crate::math::{mul_div_floor, worth_floor};
use crate::scopes::{AccountMut, AccountRef};
use crate::standing::{Range, Standing};
use crate::state::claims::Place;
use crate::state::holding::Holding;
use crate::state::links::Phase;
use crate::state::listings::AssetState;
use crate::state::permits::Excuse;

/// One holding's claims, by class.
struct Classes<'a> {
    asset: &'a AssetState,
    live: Amount,
    lapsed: Amount,
    /// These two are parts of `lapsed`.
    excused: Amount,
    sealed: Amount,
    /// Any units beyond this many were added.
    vouched_max: Amount,
    /// What those count at toward solvency.
    price_of_added: Price,
}

impl Classes<'_> {
    fn claimed(&self) -> Amount {
        self.live + self.lapsed
    }

    fn vouched(&self, units: Amount) -> Amount {
        units.min(self.vouched_max)
    }

    /// At best, a price in doubt is twice the accepted one. That bounds the benefit of the doubt, so dust
    /// cannot put off a liquidation.
    fn credit(&self) -> Range {
        let (asset, vouched) = (self.asset, self.vouched(self.live));
        let added = self.live - vouched;
        let reported = worth_floor(added, asset.pricing.reported_low(), asset.haircut());
        let accepted = asset.credit(self.live) - asset.credit(added) + reported;
        let benefit = match asset.pricing.is_unsure() {
            true => asset.credit(vouched) + asset.credit(self.excused),
            false => Usd::ZERO,
        };
        Range { worst: asset.credit_low(vouched), accepted, best: accepted + benefit }
    }

    /// What the added ones among so many `units` would fetch at the accepted price.
    fn added_fetch(&self, units: Amount) -> Usd {
        self.asset.fetch(units) - self.asset.fetch(self.vouched(units))
    }

    /// What a reported fall or an old price takes off that.
    fn fallen_fetch(&self, units: Amount) -> Usd {
        if self.price_of_added >= self.asset.pricing.price || units <= self.vouched_max {
            return Usd::ZERO;
        }
        let (fetch, counted) = (self.added_fetch(units), units.min(self.live + self.excused));
        let (counted, fee) = (counted - self.vouched(counted), self.asset.terms.conversion_fee);
        fetch - worth_floor(counted, self.price_of_added, fee).min(fetch)
    }

    /// What the sealed units would otherwise add to solvency.
    fn sealed_fetch(&self) -> Usd {
        let counted = |units| self.asset.fetch(units) - self.fallen_fetch(units);
        counted(self.claimed()) - counted(self.claimed() - self.sealed)
    }

    /// What the rest would fetch at the worse value, if so many units were `lost`.
    fn worst_fetch(&self, lost: Amount) -> Usd {
        let (asset, units) = (self.asset, self.vouched(self.claimed() - lost));
        worth_floor(units, asset.pricing.low(), asset.terms.conversion_fee)
    }
}

impl AccountMut<'_> {
    /// Restages the account, and judges it for a breach.
    pub(crate) fn current_standing(&mut self) -> Standing {
        self.stage();
        self.read().last_standing()
    }
}

impl<'a> AccountRef<'a> {
    fn classify(&self, holding: &Holding) -> Classes<'a> {
        let asset = self.asset(holding);
        Classes {
            asset,
            live: holding.live(),
            lapsed: holding.lapsed(),
            excused: self.excused_claims(holding),
            sealed: self.sealed_claims(holding),
            vouched_max: self.before_fall(asset).unwrap_or(Amount(u64::MAX)),
            price_of_added: self.shared.price_of_added_units(asset).unwrap_or_default(),
        }
    }

    pub(crate) fn credit_of(&self, holding: &Holding) -> Range {
        self.classify(holding).credit()
    }

    fn counted_holdings(&self) -> impl Iterator<Item = &'a Holding> {
        self.account.holdings.iter().filter(|holding| !holding.is_pending())
    }

    /// Judges the account for a breach, with its claims in the stages that they were last seen in.
    pub(crate) fn last_standing(&self) -> Standing {
        let exposure = self.account.position_exposure(&self.shared.listings);
        let balance = self.account.cash + exposure.funding + exposure.unrealised;
        match self.plain_collateral() {
            Some((credit, fetch)) => Standing::sure(exposure, balance, credit, fetch),
            None => self.with_classes(Standing::sure(exposure, balance, Usd::ZERO, Usd::ZERO)),
        }
    }

    /// Its credit and its fetch, if all its claims back new risk, at sure prices and on fresh links.
    #[inline(always)]
    pub(crate) fn plain_collateral(&self) -> Option<(Usd, Usd)> {
        let rare = self.claims.rare();
        if !(rare.provisional.is_empty() && rare.before_falls.is_empty()) {
            return None;
        }
        let [mut credit, mut fetch] = [Usd::ZERO; 2];
        for holding in self.counted_holdings() {
            let (asset, units) = (self.asset(holding), holding[Phase::Backing].claimed);
            if holding.is_ageing() || asset.pricing.in_doubt() || !self.link(holding).is_fresh() {
                return None;
            }
            credit += asset.credit(units);
            fetch += asset.fetch(units);
        }
        Some((credit, fetch))
    }

    /// Adds all of the account's collateral to a `standing` that has none.
    #[inline(never)]
    fn with_classes(&self, mut standing: Standing) -> Standing {
        standing.is_plain = false;
        for holding in self.counted_holdings() {
            let asset = self.asset(holding);
            let fetch = asset.fetch(holding.live() + holding.lapsed());
            standing.fetch += fetch;
            if !self.link(holding).is_fresh() {
                standing.stale_fetch += fetch;
            }
            if holding.is_ageing() || asset.pricing.in_doubt() || self.before_fall(asset).is_some()
            {
                let classes = self.classify(holding);
                self.add_prices(&mut standing, holding, &classes);
                self.add_lapses(&mut standing, holding, &classes);
            } else {
                standing.credit += Range::sure(asset.credit(holding.live()));
            }
        }
        if self.may_have_provisional_cash() {
            self.add_provisional_cash(&mut standing);
        }
        standing
    }

    /// Adds a holding's credit, and what a doubt or a fall that a pause hides takes off its fetch.
    fn add_prices(&self, standing: &mut Standing, holding: &Holding, classes: &Classes) {
        let (asset, claimed, credit) = (classes.asset, classes.claimed(), classes.credit());
        standing.credit += credit;
        standing.fallen_fetch += classes.fallen_fetch(claimed);
        if !asset.pricing.in_doubt() {
            standing.in_doubt |= credit.worst < credit.accepted;
            standing.paused_fetch += asset.fetch(claimed - classes.vouched(claimed));
            return;
        }
        standing.in_doubt |= asset.unpriced(claimed) > Usd::ZERO;
        standing.added_fetch += classes.added_fetch(claimed);
        if self.link(holding).is_fresh() {
            standing.fetch_at_risk += asset.at_risk(claimed, asset.terms.conversion_fee);
        }
    }

    /// Adds a holding's lapsed claims, and the unconfirmed seizures that may land too late.
    fn add_lapses(&self, standing: &mut Standing, holding: &Holding, classes: &Classes) {
        let Some(seal) = holding.seal() else { return };
        let (asset, overdue) = (classes.asset, holding[Phase::Overdue].seized_value);
        standing.has_lapsed |= classes.lapsed > Amount::ZERO;
        standing.lapsed_credit += asset.credit(classes.lapsed);
        standing.overdue += overdue + holding.sealed_cash();
        standing.sealed_cash += holding.sealed_cash();
        standing.unreliable += classes.sealed_fetch() + self.unreliable_cash(holding);
        standing.may_turn_unreliable += overdue;
        standing.excused += asset.credit(classes.excused);
        if self.link(holding).excuses == Excuse::All {
            standing.excused += overdue;
        } else if self.shared.is_retiring(asset.terms.ledger) {
            standing.excused += overdue - seal.overdue_cash;
        }
    }

    /// Until it is settled, a provisional seizure gives no more solvency than its units would.
    fn add_provisional_cash(&self, standing: &mut Standing) {
        for (asset, sale) in self.provisional_sales() {
            let lacking = sale.raised - self.shared.listings[asset].fetch(sale.units);
            if lacking > Usd::ZERO {
                let counted = self.raised_beyond(asset, sale, |it| self.unreliable_cash(it));
                standing.unreliable += Usd(mul_div_floor(lacking.0, counted.0, sale.raised.0));
            }
            standing.provisional += sale.raised;
        }
        standing.in_doubt |= standing.provisional > Usd::ZERO;
        standing.credit.worst -= self.provisional_cash_beyond(late_cash);
        standing.may_turn_unreliable += standing.provisional;
    }

    /// The equity that views give, which the certified records also prove. Those go by expiries, so it
    /// counts no unconfirmed seizure on a lien that is in its overtime.
    pub(crate) fn shown_equity(&self, standing: &Standing) -> Usd {
        let in_overtime = |holding: &Holding| {
            let (staging, links) = (holding.staging(), &self.shared.links);
            let [.., unended] = links.thresholds(staging);
            let unexpired =
                staging.upper.map_or(Height(0), |it| it.estimate().plus(1)).max(unended);
            self.claims.tally(self.id, holding.asset, unended..unexpired).0.seized_value
        };
        let waiting =
            self.account.holdings.iter().filter(|it| it[Phase::Lapsed].seized_value > Usd::ZERO);
        standing.equity() + standing.sealed_cash - waiting.map(in_overtime).sum()
    }

    /// The lapsed claims of `holding` that a grace excuses.
    pub(crate) fn excused_claims(&self, holding: &Holding) -> Amount {
        match self.link(holding).excuses {
            Excuse::Nothing => Amount::ZERO,
            Excuse::Unexpired if self.link(holding).is_unanswered => Amount::ZERO,
            Excuse::Unexpired => holding[Phase::Lapsed].claimed,
            Excuse::All => holding.lapsed(),
        }
    }

    /// Whether the lapsed claim at `place` is one of those.
    pub(crate) fn is_excused(&self, place: Place) -> bool {
        let link = &self.shared.links[place.ledger];
        match link.excuses {
            Excuse::Nothing => false,
            Excuse::Unexpired => !link.is_unanswered && !self.shared.may_have_ended(place),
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
    #[inline]
    pub(crate) fn sure_solvency(&self, standing: &Standing) -> Usd {
        if !standing.is_plain {
            return self.sure_solvency_by_class(standing);
        }
        let solvency = standing.accepted_solvency() - standing.exposure.at_risk;
        debug_assert_eq!(solvency, self.sure_solvency_by_class(standing));
        solvency
    }

    fn sure_solvency_by_class(&self, standing: &Standing) -> Usd {
        let late = |holding: &Holding| match self.link(holding).is_dark() {
            true => late_cash(holding),
            false => self.unreliable_cash(holding),
        };
        let fetch = |holding: &Holding| {
            let classes = self.classify(holding);
            let lost = match self.link(holding).is_dark() {
                true => classes.sealed.max(holding[Phase::Overdue].claimed),
                false => classes.sealed,
            };
            classes.worst_fetch(lost) - late(holding)
        };
        standing.balance - standing.exposure.at_risk - self.provisional_cash_beyond(late)
            + self.counted_holdings().map(fetch).sum()
    }
}

/// The cash from a holding's unconfirmed seizures on liens that may have ended, or on sealed claims.
fn late_cash(holding: &Holding) -> Usd {
    holding[Phase::Overdue].seized_value + holding.sealed_cash()
}
