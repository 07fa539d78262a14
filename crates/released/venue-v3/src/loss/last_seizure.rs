//! The last seizure. A lien expires without the venue's consent, so half-way through its window a
//! lapsed claim also pays for all that is still unsure. The proceeds are its owner's cash.

use wire::{Amount, Change, Doubt, Price, Priced, Usd};

use crate::Venue;
use crate::collateral::seizure::Plan;
use crate::math::{value_floor, worth_floor};
use crate::standing::Standing;
use crate::state::account::{Account, AccountId};
use crate::state::claims::Place;
use crate::state::holding::Holding;
use crate::state::links::Phase;
use crate::state::pricing::Pricing;
use crate::state::stake::NetPosition;

/// How a claim that gives credit is valued.
pub type Valuation = fn(&Pricing) -> Price;

/// The cash that an account lacks. A negative sum is cash to spare.
#[derive(Clone, Copy)]
pub struct Lack {
    pub debt: Usd,
    /// For its debt and for positions that no close will deal with in time, if it has any.
    pub margin: Option<Usd>,
}

impl Lack {
    fn plus(self, more: Usd) -> Self {
        Self { debt: self.debt + more, margin: self.margin.map(|it| it + more) }
    }

    /// What a seizure must raise, if it also takes `credit` from behind the positions.
    fn without(self, credit: Usd) -> Usd {
        self.margin.map_or(self.debt, |it| self.debt.max(it + credit))
    }
}

impl Venue {
    /// The next last seizure, if one is due.
    pub(super) fn plan_last_seizure(&self, id: AccountId, standing: &Standing) -> Option<Plan> {
        if !standing.has_lapsed || !self.version.has(Change::LastSeizure) {
            return None;
        }
        let account = &self.accounts[id];
        let holdings = &account.holdings;
        holdings.iter().find_map(|holding| self.half_way_claims(id, holding).next())?;
        if self.waits_for_a_price(account) {
            return None;
        }
        let maybe_late = holdings.iter().filter(|it| self.is_dark(it)).map(Holding::seized_value);
        let maybe_late: Usd = maybe_late.sum();
        let turns = [(false, false), (false, true), (true, false), (true, true)];
        turns.into_iter().find_map(|turn @ (in_doubt, dark)| {
            let has_turn = |it: &&Holding| {
                (self.is_in_doubt(it), self.is_dark(it)) == turn
                    && self.may_pay(&Plan::last(Usd::ZERO), id, it)
            };
            let (holding, (place, claimed)) = (holdings.iter().filter(has_turn))
                .find_map(|it| Some((it, self.half_way_claims(id, it).next()?)))?;
            // Turning a sure claim into cash risks nothing, so the others count their least.
            let value: Valuation = if in_doubt { Pricing::reported_low } else { Pricing::low };
            let lack = match in_doubt {
                false => self.lack(id, standing, value),
                true => self.left_for_claims_in_doubt(id, standing, value),
            };
            // A seizure on a dark link is itself unconfirmed, so it cannot stand in for another.
            let lack = if dark { lack } else { lack.plus(maybe_late) };
            let owed = |units| lack.without(self.credit_taken(holding, place, units, value));
            if owed(Amount::ZERO) <= Usd::ZERO {
                return None;
            }
            let is_enough = |units| self.listings[place.asset].fetch(units) >= owed(units);
            let units = match owed(claimed) > owed(Amount::ZERO) {
                true => fewest_units(claimed, is_enough),
                false => claimed,
            };
            let mut plan = Plan::last(owed(units));
            (self.add_to_plan(&mut plan, place, claimed) > Amount::ZERO).then_some(plan)
        })
    }

    fn is_in_doubt(&self, holding: &Holding) -> bool {
        self.listings[holding.asset].pricing.in_doubt()
    }

    /// Whether an outage has left it waiting for a report, which would not end a halt or clear a
    /// suspect price. A short outage renews the wait for each price, though not the wait for all.
    fn waits_for_a_price(&self, account: &Account) -> bool {
        let marks = account.positions().nets().map(|it| Priced::Market { market: it.market });
        let held = account.holdings.iter().filter(|it| it.live() + it.lapsed() > Amount::ZERO);
        marks.chain(held.map(|it| Priced::Asset { asset: it.asset })).any(|of| {
            self.listings.pricing(of).doubt() == Some(Doubt::Old)
                && (self.links.follows_outage() || self.links.awaited.has_price(of))
        })
    }

    fn lack(&self, id: AccountId, standing: &Standing, value: Valuation) -> Lack {
        Lack { debt: -standing.balance, margin: self.margin_to_keep(id, standing, value) }
    }

    /// A claim in doubt is bought at a price that may be far too high. So it pays only what the
    /// other claims will not, and no margin unless used credit has lapsed.
    fn left_for_claims_in_doubt(
        &self,
        id: AccountId,
        standing: &Standing,
        value: Valuation,
    ) -> Lack {
        let fetch = |claimed: fn(&Holding) -> Amount| -> Usd {
            let holdings = self.accounts[id].holdings.iter();
            let sure = holdings.filter(|it| !self.is_in_doubt(it) && !self.is_dark(it));
            sure.map(|it| self.listings[it.asset].fetch(claimed(it))).sum()
        };
        let lapsed = fetch(|it| it[Phase::Lapsed].claimed);
        match self.unexcused_margin_to_free(id) > Usd::ZERO {
            true => self.lack(id, standing, value).plus(-lapsed),
            false => Lack { debt: -standing.balance - lapsed - fetch(Holding::live), margin: None },
        }
    }

    /// The claims that may have only half a window left, and are not known to have expired.
    fn half_way_claims(
        &self,
        id: AccountId,
        holding: &Holding,
    ) -> impl Iterator<Item = (Place, Amount)> {
        let asset = &self.listings[holding.asset];
        let upper = asset.pricing.known_price().and(self.links.estimate(asset.terms.ledger));
        let first = self.links.seen(asset.terms.ledger).plus(1);
        let expiries = upper.map(|upper| first..=upper.plus(self.links.protocol.window() / 2));
        expiries.into_iter().flat_map(move |expiries| self.claims.of(id, holding.asset, expiries))
    }

    fn margin_to_keep(&self, id: AccountId, standing: &Standing, value: Valuation) -> Option<Usd> {
        let account = &self.accounts[id];
        let (mut equity, mut is_stuck) = (standing.balance, standing.exposure.unpriced > Usd::ZERO);
        for holding in account.holdings.iter().filter(|holding| !holding.is_pending()) {
            let asset = &self.listings[holding.asset];
            // Doubt about a lapsed claim's own price holds up no close.
            is_stuck |= asset.pricing.in_doubt() && asset.credit(holding.live()) > Usd::ZERO;
            let counted = self.counted_claims(holding);
            is_stuck |= asset.credit(self.excused_claims(holding) - counted) > Usd::ZERO;
            equity += asset.credit(counted);
            equity += self.live_credit(account, holding, Amount::ZERO, value);
        }
        if !is_stuck || account.positions().is_empty() || self.lapse_close(id, standing).is_some() {
            return None;
        }
        let loss = account.positions().nets().map(|it| self.reported_loss(it)).sum();
        Some(match self.unexcused_margin_to_free(id) > Usd::ZERO {
            true => standing.gap(equity, loss),
            false => standing.exposure.maintenance - (equity - loss),
        })
    }

    /// The excused claims that may only seem to have lapsed, as their link has yet to answer.
    fn counted_claims(&self, holding: &Holding) -> Amount {
        match self.is_dark(holding) || self.follows_outage(holding) {
            true => self.excused_claims(holding),
            false => Amount::ZERO,
        }
    }

    /// The credit of a holding's live units from before any fall, once `seized` lapsed ones have gone.
    fn live_credit(
        &self,
        account: &Account,
        holding: &Holding,
        seized: Amount,
        value: Valuation,
    ) -> Usd {
        let asset = &self.listings[holding.asset];
        let held = asset.held_before_fall(&account.key, holding.live() + seized);
        worth_floor(held - held.min(seized), value(&asset.pricing), asset.haircut())
    }

    /// The credit that goes from behind the positions if `units` are seized at `place`.
    fn credit_taken(
        &self,
        holding: &Holding,
        place: Place,
        units: Amount,
        value: Valuation,
    ) -> Usd {
        let (asset, counted) = (&self.listings[place.asset], self.counted_claims(holding));
        let is_counted = counted > Amount::ZERO && self.is_excused(holding, place);
        let left = if is_counted { counted - units } else { counted };
        let live = |seized| self.live_credit(&self.accounts[place.account], holding, seized, value);
        asset.credit(counted) - asset.credit(left) + live(Amount::ZERO) - live(units)
    }

    /// What a position would lose if the reporters are right.
    fn reported_loss(&self, NetPosition { market, size }: NetPosition) -> Usd {
        let pricing = &self.listings[market].pricing;
        (value_floor(size, pricing.price) - value_floor(size, pricing.reported())).max(Usd::ZERO)
    }
}

/// The fewest units that are enough, or else `most`. None at all must be too few.
fn fewest_units(most: Amount, is_enough: impl Fn(Amount) -> bool) -> Amount {
    let (mut too_few, mut enough) = (0, most.0);
    while enough - too_few > 1 {
        let middle = too_few.midpoint(enough);
        *(if is_enough(Amount(middle)) { &mut enough } else { &mut too_few }) = middle;
    }
    Amount(enough)
}
