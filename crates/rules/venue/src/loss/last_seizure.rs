//! The last seizure, for doubts and outages that outlast a lien's overtime, and for liens that have none.
//!
//! A lien ends without the venue's consent. So a window before that, while a seizure still has time to land,
//! its claim pays for all that is unsure. The proceeds are its owner's cash. A grace puts that off for up to
//! half a window.

use std::ops::RangeInclusive;

use smallvec::SmallVec;
use wire::{Amount, Doubt, Height, Price, Priced, SeizureReason, Usd};

use crate::collateral::seizure::Plan;
use crate::math::{value_floor, worth_floor};
use crate::parts::Shared;
use crate::scopes::AccountRef;
use crate::standing::Standing;
use crate::state::claims::Place;
use crate::state::holding::Holding;
use crate::state::links::Phase;
use crate::state::permits::Excuse;
use crate::state::pricing::Pricing;
use crate::state::stake::NetPosition;

/// How a claim that gives credit is valued.
type Valuation = fn(&Shared, &Pricing) -> Price;

/// A claim that may make a last seizure.
#[derive(Clone, Copy)]
struct Payer<'a> {
    holding: &'a Holding,
    place: Place,
    claimed: Amount,
}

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
        let mut payers = self.last_payers().into_iter();
        payers
            .find_map(|it| self.last_seizure_from(standing, it))
            .or_else(|| self.plan_further_hold())
    }

    /// Whether a claim that is not sealed has yet to make a last seizure.
    pub(super) fn has_unsealed_seizure_due(&self, standing: &Standing) -> bool {
        let mut unsealed = self.last_payers().into_iter().filter(|it| !self.is_sealed(it.place));
        unsealed.any(|it| self.last_seizure_from(standing, it).is_some())
    }

    /// The claims that could make the next last seizure, in their order.
    fn last_payers(&self) -> SmallVec<[Payer<'_>; 2]> {
        let mut payers = SmallVec::<[_; 2]>::new();
        for holding in self.account.holdings.iter() {
            let spans = self.last_expiries(holding).into_iter().flatten();
            let claims = spans.flat_map(|it| self.first_to_pay(holding, it));
            let claims = claims.filter(|_| self.may_pay(holding));
            payers.extend(claims.map(|((place, claimed), _)| Payer { holding, place, claimed }));
        }
        if !payers.is_empty() && self.waits_for_a_price() {
            payers.clear();
        }
        let turn = |it: &Payer| {
            (
                self.is_in_doubt(it.holding),
                self.is_sealed(it.place),
                self.link(it.holding).is_dark(),
            )
        };
        payers.sort_by_key(turn);
        payers
    }

    fn last_seizure_from(&self, standing: &Standing, payer: Payer) -> Option<Plan> {
        let Payer { holding, place, claimed } = payer;
        let in_doubt = self.is_in_doubt(holding);
        // Turning a sure claim into cash risks nothing, so the others count their least.
        let value: Valuation = if in_doubt { Shared::expected_low } else { |_, it| it.low() };
        let lack = match in_doubt {
            false => self.lack(standing, value),
            true => self.left_for_claims_in_doubt(standing, place, value),
        };
        // Whatever debt rests on a claim must be paid before it is sealed.
        let is_relied_on = !self.is_sealed(place) && !self.shared.may_have_ended(place);
        let debt =
            if self.lapse_calls_debt(standing) { lack.debt } else { lack.debt.min(Usd::ZERO) };
        let lack = Lack {
            debt: debt + self.cash_to_replace(payer, is_relied_on),
            margin: lack
                .margin
                .map(|it| it + self.cash_to_replace(payer, is_relied_on && !in_doubt)),
        };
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
    }

    /// The cash from earlier seizures that may yet be taken back, and that `payer` must stand in for.
    /// What it raises is surplus cash, which offsets this. So each link pays a debt at most once.
    fn cash_to_replace(&self, Payer { holding, place, .. }: Payer, is_relied_on: bool) -> Usd {
        let (link, may_have_ended) = (self.link(holding), self.shared.may_have_ended(place));
        // A dark link may only be slow. But just after an outage, none has had time to answer.
        let may_arrive = !link.is_dark() || !may_have_ended && link.excuses != Excuse::All;
        let may_arrive = may_arrive && !self.is_about_to_go_home(place);
        let maybe_late = |it: &Holding| {
            let is_elsewhere = self.asset(it).terms.ledger != place.ledger;
            match may_arrive && is_elsewhere && self.link(it).is_dark() {
                true => it.seized_value(),
                false if is_relied_on => self.unreliable_cash(it),
                false => Usd::ZERO,
            }
        };
        let sales = self.provisional_sales().filter(|_| !self.is_in_doubt(holding));
        let provisional = sales.map(|(asset, sale)| {
            let listed = &self.shared.listings[asset];
            let sure = if listed.pricing.in_doubt() { Usd::ZERO } else { listed.fetch(sale.units) };
            (self.raised_beyond(asset, sale, maybe_late) - sure).max(Usd::ZERO)
        });
        self.account.holdings.iter().map(maybe_late).chain(provisional).sum()
    }

    fn is_in_doubt(&self, holding: &Holding) -> bool {
        self.asset(holding).pricing.in_doubt()
    }

    /// Whether an outage has left it waiting for a report, which would not end a halt or clear a
    /// suspect price. A short outage renews the wait for each price, though not the wait for all.
    pub(super) fn waits_for_a_price(&self) -> bool {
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
    fn left_for_claims_in_doubt(
        &self,
        standing: &Standing,
        payer: Place,
        value: Valuation,
    ) -> Lack {
        let [mut lapsed, mut live] = [Usd::ZERO; 2];
        let holdings = self.account.holdings.iter();
        for holding in holdings.filter(|it| !self.is_in_doubt(it) && !self.link(it).is_dark()) {
            let (asset, mut units) = (self.asset(holding), holding[Phase::Lapsed].claimed);
            if !self.is_sealed(payer) {
                units = units.min(holding.lapsed() - self.sealed_claims(holding));
            }
            let sound = |units| self.vouched_for(asset, units);
            lapsed += asset.fetch(sound(units));
            live += asset.fetch(sound(units + holding.live()) - sound(units));
        }
        let margin = match self.unexcused_margin_to_free() > Usd::ZERO {
            true => self.margin_to_keep(standing, value),
            false => None,
        };
        Lack { debt: -standing.balance - live, margin }.plus(-lapsed)
    }

    /// The expiries of the claims whose last seizure is due, and that are not known to have ended.
    fn last_expiries(&self, holding: &Holding) -> Option<[RangeInclusive<Height>; 2]> {
        let (asset, links) = (self.asset(holding), &self.shared.links);
        let upper = asset.pricing.known_price().and(links.estimate(asset.terms.ledger))?;
        let is_due_at_once = self.link(holding).excuses == Excuse::Nothing;
        let lead = links.protocol.window() / if is_due_at_once { 1 } else { 2 };
        let [overdue, due] =
            [upper, upper.plus(lead)].map(|it| links.ended_by(asset.terms.ledger, it));
        let first = links.first_seizable(asset.terms.ledger);
        Some([overdue.plus(1).max(first)..=due, first..=overdue])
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
        worth_floor(held - held.min(seized), value(self.shared, &asset.pricing), asset.haircut())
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
        let loss = |price| value_floor(size, pricing.price) - value_floor(size, price);
        let [low, high] = self.shared.expected_range(pricing);
        loss(low).max(loss(high)).max(Usd::ZERO)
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
