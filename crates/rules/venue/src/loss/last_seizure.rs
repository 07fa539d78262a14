//! The last seizure. A lien expires without the venue's consent, so half-way through its window a
//! lapsed claim also pays for all that is still unsure. The proceeds are its owner's cash.

use wire::{Amount, Change, Doubt, Price, Priced, SeizureReason, Usd};

use crate::Venue;
use crate::budget::Budget;
use crate::collateral::seizure::Plan;
use crate::math::{value_floor, worth_floor};
use crate::standing::Standing;
use crate::state::account::{Account, AccountId};
use crate::state::claims::Place;
use crate::state::holding::Holding;
use crate::state::links::Phase;
use crate::state::pricing::Pricing;
use crate::state::stake::NetPosition;

impl Venue {
    /// The last seizures that are due, or as many of them as `budget` allows and at least one.
    pub(super) fn plan_last_seizures(
        &self,
        id: AccountId,
        standing: &Standing,
        budget: &mut Budget,
    ) -> Option<Plan> {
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
                (self.is_in_doubt(it), self.is_dark(it)) == turn && self.may_pay(id, it)
            };
            let claims =
                holdings.iter().filter(has_turn).flat_map(|it| self.half_way_claims(id, it));
            let mut claims = claims.peekable();
            claims.peek()?;
            let unsure = match in_doubt {
                // Turning a sure claim into cash risks nothing, so the others count their least.
                false => self.unsure(id, standing, Pricing::low),
                true => self.left_for_claims_in_doubt(id, standing),
            };
            // A seizure on a dark link is itself unconfirmed, so it cannot stand in for another.
            let owed = if dark { unsure } else { unsure + maybe_late };
            let mut plan = Plan::new(owed, SeizureReason::Lapse);
            for (place, claimed) in claims {
                if plan.is_complete() || budget.is_spent() && !plan.seizures.is_empty() {
                    break;
                }
                if self.add_to_plan(&mut plan, place, claimed) == Amount::ZERO {
                    break;
                }
                budget.spend(1);
            }
            (!plan.seizures.is_empty()).then_some(plan)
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

    /// What the account's debt and margin lack, with its collateral at `value`.
    fn unsure(&self, id: AccountId, standing: &Standing, value: fn(&Pricing) -> Price) -> Usd {
        self.margin_to_keep(id, standing, value).unwrap_or(-standing.balance)
    }

    /// A claim in doubt is bought at a price that may be far too high. So it pays only what the
    /// other claims will not, and no margin unless used credit has lapsed.
    fn left_for_claims_in_doubt(&self, id: AccountId, standing: &Standing) -> Usd {
        let fetch = |claimed: fn(&Holding) -> Amount| -> Usd {
            let holdings = self.accounts[id].holdings.iter();
            let sure = holdings.filter(|it| !self.is_in_doubt(it) && !self.is_dark(it));
            sure.map(|it| self.listings[it.asset].fetch(claimed(it))).sum()
        };
        let lapsed = fetch(|it| it[Phase::Lapsed].claimed);
        match self.unexcused_margin_to_free(id) > Usd::ZERO {
            true => self.unsure(id, standing, Pricing::reported_low) - lapsed,
            false => -standing.balance - lapsed - fetch(Holding::live),
        }
    }

    /// The claims that may have only half a window left, and are not known to have expired.
    fn half_way_claims(
        &self,
        id: AccountId,
        holding: &Holding,
    ) -> impl Iterator<Item = (Place, Amount)> {
        let asset = &self.listings[holding.asset];
        let upper = asset.pricing.known_price().and(self.links.bound(asset.terms.ledger).upper);
        let first = self.links.seen(asset.terms.ledger).plus(1);
        let expiries = upper.map(|upper| first..=upper.plus(self.links.protocol.window() / 2));
        expiries.into_iter().flat_map(move |expiries| self.claims.of(id, holding.asset, expiries))
    }

    /// The cash that the account lacks for its debt and for positions that no close will deal with
    /// in time, if it has any. That is negative if it has cash to spare.
    fn margin_to_keep(
        &self,
        id: AccountId,
        standing: &Standing,
        value: fn(&Pricing) -> Price,
    ) -> Option<Usd> {
        let account = &self.accounts[id];
        let (mut counted, mut is_stuck) = (Usd::ZERO, standing.exposure.unpriced > Usd::ZERO);
        for holding in account.holdings.iter().filter(|holding| !holding.is_pending()) {
            let asset = &self.listings[holding.asset];
            // Doubt about a lapsed claim's own price holds up no close.
            is_stuck |= asset.pricing.in_doubt() && asset.credit(holding.live()) > Usd::ZERO;
            // On a dark link, an excused claim may only seem to have lapsed.
            let excused = asset.credit(self.excused_claims(holding));
            match self.is_dark(holding) || self.links.follows_outage() {
                true => counted += excused,
                false => is_stuck |= excused > Usd::ZERO,
            }
        }
        if !is_stuck || account.positions().is_empty() || self.lapse_close(id, standing).is_some() {
            return None;
        }
        let equity = standing.balance + counted + self.credit_at(account, value);
        let loss = account.positions().nets().map(|it| self.reported_loss(it)).sum();
        let lacking = match self.unexcused_margin_to_free(id) > Usd::ZERO {
            true => standing.gap(equity, loss),
            false => standing.exposure.maintenance - (equity - loss),
        };
        Some(lacking.max(-standing.balance))
    }

    fn credit_at(&self, account: &Account, value: fn(&Pricing) -> Price) -> Usd {
        let credit = |holding: &Holding| {
            let asset = &self.listings[holding.asset];
            let live = asset.held_before_fall(&account.key, holding.live());
            worth_floor(live, value(&asset.pricing), asset.haircut())
        };
        account.holdings.iter().filter(|holding| !holding.is_pending()).map(credit).sum()
    }

    /// What a position would lose if the reporters are right.
    fn reported_loss(&self, NetPosition { market, size }: NetPosition) -> Usd {
        let pricing = &self.listings[market].pricing;
        (value_floor(size, pricing.price) - value_floor(size, pricing.reported())).max(Usd::ZERO)
    }
}
