//! The last seizure. A lien expires without the venue's consent, so half-way through its window a
//! lapsed claim also pays for all that is still unsure. The proceeds are its owner's cash.

use wire::{Amount, Doubt, Price, Priced, SeizureReason, Usd};

use crate::collateral::seizure::Plan;
use crate::math::{value_floor, worth_floor};
use crate::scopes::AccountRef;
use crate::standing::Standing;
use crate::state::claims::Place;
use crate::state::holding::Holding;
use crate::state::links::Phase;
use crate::state::pricing::Pricing;
use crate::state::stake::NetPosition;

/// How a claim that gives credit is valued.
type Valuation = fn(&Pricing) -> Price;

/// The cash that an account lacks. A negative sum is cash to spare.
#[derive(Clone, Copy)]
struct Lack {
    debt: Usd,
    /// For its debt and for positions that no close will deal with in time, if it has any.
    margin: Option<Usd>,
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

impl AccountRef<'_> {
    /// The next last seizure, if one is due.
    pub(super) fn plan_last_seizure(&self, standing: &Standing) -> Option<Plan> {
        if !standing.has_lapsed {
            return None;
        }
        let holdings = &self.account.holdings;
        holdings.iter().find_map(|holding| self.half_way_claims(holding).next())?;
        if self.waits_for_a_price() {
            return None;
        }
        let maybe_late =
            holdings.iter().filter(|it| self.link(it).is_dark()).map(Holding::seized_value);
        let maybe_late: Usd = maybe_late.sum();
        let turns = [(false, false), (false, true), (true, false), (true, true)];
        turns.into_iter().find_map(|turn @ (in_doubt, dark)| {
            let has_turn = |it: &&Holding| {
                (self.is_in_doubt(it), self.link(it).is_dark()) == turn && self.may_pay(it)
            };
            let (holding, (place, claimed)) = (holdings.iter().filter(has_turn))
                .find_map(|it| Some((it, self.half_way_claims(it).next()?)))?;
            // Turning a sure claim into cash risks nothing, so the others count their least.
            let value: Valuation = if in_doubt { Pricing::reported_low } else { Pricing::low };
            let lack = match in_doubt {
                false => self.lack(standing, value),
                true => self.left_for_claims_in_doubt(standing, value),
            };
            // A seizure on a dark link is itself unconfirmed, so it cannot stand in for another.
            let lack = if dark { lack } else { lack.plus(maybe_late) };
            let owed = |units| lack.without(self.credit_taken(holding, place, units, value));
            if owed(Amount::ZERO) <= Usd::ZERO {
                return None;
            }
            let is_enough = |units| self.shared.listings[place.asset].fetch(units) >= owed(units);
            let units = match owed(claimed) > owed(Amount::ZERO) {
                true => fewest_units(claimed, is_enough),
                false => claimed,
            };
            let mut plan = Plan::new(owed(units), SeizureReason::Lapse);
            let paid = self.add_to_plan(&mut plan, place, claimed);
            // Holding part of an excused claim takes credit too. Seizing again for that would never end.
            if plan.is_complete()
                && let [_, (_, held)] = &mut plan.seizures[..]
                && self.counted_claims(holding) > Amount::ZERO
                && self.is_excused(place)
                && owed(paid + held.amount) > owed(paid)
            {
                held.amount = claimed - paid;
            }
            (paid > Amount::ZERO).then_some(plan)
        })
    }

    fn is_in_doubt(&self, holding: &Holding) -> bool {
        self.asset(holding).pricing.in_doubt()
    }

    /// Whether an outage has left it waiting for a report, which would not end a halt or clear a
    /// suspect price. A short outage renews the wait for each price, though not the wait for all.
    fn waits_for_a_price(&self) -> bool {
        let marks = self.account.positions().nets().map(|it| Priced::Market { market: it.market });
        let held = self.account.holdings.iter().filter(|it| it.live() + it.lapsed() > Amount::ZERO);
        marks.chain(held.map(|it| Priced::Asset { asset: it.asset })).any(|of| {
            self.shared.listings.pricing(of).doubt() == Some(Doubt::Old)
                && !self.shared.may_seize_without(of)
        })
    }

    fn lack(&self, standing: &Standing, value: Valuation) -> Lack {
        Lack { debt: -standing.balance, margin: self.margin_to_keep(standing, value) }
    }

    /// A claim in doubt is bought at a price that may be far too high. So it pays only what the
    /// other claims will not, and no margin unless used credit has lapsed.
    fn left_for_claims_in_doubt(&self, standing: &Standing, value: Valuation) -> Lack {
        let fetch = |claimed: fn(&Holding) -> Amount| -> Usd {
            let holdings = self.account.holdings.iter();
            let sure = holdings.filter(|it| !self.is_in_doubt(it) && !self.link(it).is_dark());
            sure.map(|it| self.asset(it).fetch(claimed(it))).sum()
        };
        let lapsed = fetch(|it| it[Phase::Lapsed].claimed);
        match self.unexcused_margin_to_free() > Usd::ZERO {
            true => self.lack(standing, value).plus(-lapsed),
            false => Lack { debt: -standing.balance - lapsed - fetch(Holding::live), margin: None },
        }
    }

    /// The claims that may have only half a window left, and are not known to have expired.
    fn half_way_claims(&self, holding: &Holding) -> impl Iterator<Item = (Place, Amount)> {
        let asset = self.asset(holding);
        let upper = asset.pricing.known_price().and(self.shared.links.estimate(asset.terms.ledger));
        let first = self.shared.links.seen(asset.terms.ledger).plus(1);
        let expiries =
            upper.map(|upper| first..=upper.plus(self.shared.links.protocol.window() / 2));
        expiries
            .into_iter()
            .flat_map(move |expiries| self.claims.of(self.id, holding.asset, expiries))
    }

    fn margin_to_keep(&self, standing: &Standing, value: Valuation) -> Option<Usd> {
        let (mut equity, mut is_stuck) = (standing.balance, standing.exposure.unpriced > Usd::ZERO);
        for holding in self.account.holdings.iter().filter(|holding| !holding.is_pending()) {
            let asset = self.asset(holding);
            // Doubt about a lapsed claim's own price holds up no close.
            is_stuck |= asset.pricing.in_doubt() && asset.credit(holding.live()) > Usd::ZERO;
            let counted = self.counted_claims(holding);
            is_stuck |= asset.credit(self.excused_claims(holding) - counted) > Usd::ZERO;
            equity += asset.credit(counted);
            equity += self.live_credit(holding, Amount::ZERO, value);
        }
        if !is_stuck || self.account.positions().is_empty() || self.lapse_close(standing).is_some()
        {
            return None;
        }
        let loss = self.account.positions().nets().map(|it| self.reported_loss(it)).sum();
        Some(match self.unexcused_margin_to_free() > Usd::ZERO {
            true => standing.gap(equity, loss),
            false => standing.exposure.maintenance - (equity - loss),
        })
    }

    /// The excused claims that may only seem to have lapsed, as their link has yet to answer.
    fn counted_claims(&self, holding: &Holding) -> Amount {
        match self.link(holding).is_unheard {
            true => self.excused_claims(holding),
            false => Amount::ZERO,
        }
    }

    /// The credit of a holding's live units from before any fall, once `seized` lapsed ones have gone.
    fn live_credit(&self, holding: &Holding, seized: Amount, value: Valuation) -> Usd {
        let asset = self.asset(holding);
        let held = self.held_before_fall(asset, holding.live() + seized);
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
        let (asset, counted) = (&self.shared.listings[place.asset], self.counted_claims(holding));
        let is_counted = counted > Amount::ZERO && self.is_excused(place);
        let left = if is_counted { counted - units } else { counted };
        let live = |seized| self.live_credit(holding, seized, value);
        asset.credit(counted) - asset.credit(left) + live(Amount::ZERO) - live(units)
    }

    /// What a position would lose if the reporters are right.
    fn reported_loss(&self, NetPosition { market, size }: NetPosition) -> Usd {
        let pricing = &self.shared.listings[market].pricing;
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
