//! The last seizure. A lien expires without the venue's consent, so half-way through its window a
//! lapsed claim also pays for all that is still unsure. The proceeds are its owner's cash.

use wire::{Amount, Change, SeizureReason, Usd};

use crate::Venue;
use crate::budget::Budget;
use crate::collateral::seizure::Plan;
use crate::math::{value_floor, worth_floor};
use crate::standing::Standing;
use crate::state::account::{Account, AccountId};
use crate::state::claims::Place;
use crate::state::holding::Holding;
use crate::state::stake::NetPosition;

impl Venue {
    /// The last seizures that are due, or as many of them as `budget` allows and at least one.
    pub(super) fn plan_last_seizures(
        &self,
        id: AccountId,
        standing: &Standing,
        budget: &mut Budget,
    ) -> Option<Plan> {
        let waits_for_prices = standing.in_doubt && self.links.follows_outage();
        if !standing.has_lapsed || waits_for_prices || !self.version.has(Change::LastSeizure) {
            return None;
        }
        let holdings = &self.accounts[id].holdings;
        holdings.iter().find_map(|holding| self.half_way_claims(id, holding).next())?;
        let unsure = self.margin_to_keep(id, standing).unwrap_or(-standing.balance);
        let maybe_late = holdings.iter().filter(|it| self.is_dark(it)).map(Holding::seized_value);
        // A seizure on a dark link is itself unconfirmed, so it cannot stand in for another.
        [(false, unsure + maybe_late.sum()), (true, unsure)].into_iter().find_map(|(dark, owed)| {
            let mut plan = Plan::new(owed, SeizureReason::Lapse);
            let holdings = holdings.iter().filter(|holding| self.is_dark(holding) == dark);
            for (place, claimed) in holdings.flat_map(|it| self.half_way_claims(id, it)) {
                if plan.is_complete() || budget.is_spent() && !plan.seizures.is_empty() {
                    break;
                }
                self.add_to_plan(&mut plan, place, claimed);
                budget.spend(1);
            }
            (!plan.seizures.is_empty()).then_some(plan)
        })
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
    fn margin_to_keep(&self, id: AccountId, standing: &Standing) -> Option<Usd> {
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
        let equity = standing.balance + counted + self.reported_credit(account);
        let loss = account.positions().nets().map(|it| self.reported_loss(it)).sum();
        let lacking = match self.unexcused_margin_to_free(id) > Usd::ZERO {
            true => standing.gap(equity, loss),
            false => standing.exposure.maintenance - (equity - loss),
        };
        Some(lacking.max(-standing.balance))
    }

    /// Credit, at what the reporters say where that is worse.
    fn reported_credit(&self, account: &Account) -> Usd {
        let credit = |holding: &Holding| {
            let asset = &self.listings[holding.asset];
            let price = asset.pricing.price.min(asset.pricing.reported());
            worth_floor(holding.live(), price, asset.haircut())
        };
        account.holdings.iter().filter(|holding| !holding.is_pending()).map(credit).sum()
    }

    /// What a position would lose if the reporters are right.
    fn reported_loss(&self, NetPosition { market, size }: NetPosition) -> Usd {
        let pricing = &self.listings[market].pricing;
        (value_floor(size, pricing.price) - value_floor(size, pricing.reported())).max(Usd::ZERO)
    }
}
