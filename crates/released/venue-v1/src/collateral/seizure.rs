//! Seizure takes what is owed, earliest expiry first. The claim falls and cash rises at once, and a
//! late result takes exactly that cash back.

use std::ops::Bound;

use crate::Context;
use crate::Message;
use wire::v1::Event;
use wire::{Amount, CashReason, ClaimChange, LedgerId, Seizure, SeizureId, SeizureReason, Usd};

use super::claims::Place;
use crate::Venue;
use crate::account::AccountId;
use crate::budget::Budget;
use crate::math::amount_ceil;

impl Venue {
    /// Seizes toward `owed`, and returns whether there was anything to take.
    pub(crate) fn seize(
        &mut self,
        context: &mut Context,
        id: AccountId,
        owed: Usd,
        reason: SeizureReason,
        budget: &mut Budget,
    ) -> bool {
        self.restage(id);
        let plan = self.plan_seizures(id, owed, reason, budget);
        self.issue_seizures(context, id, &plan);
        !plan.is_empty()
    }

    /// The seizures that would raise `owed`, or as many of them as `budget` allows and at least one.
    pub(super) fn plan_seizures(
        &self,
        id: AccountId,
        owed: Usd,
        reason: SeizureReason,
        budget: &mut Budget,
    ) -> Vec<(Place, Seizure)> {
        let (mut plan, mut left) = (vec![], owed);
        if owed <= Usd::ZERO {
            return plan;
        }
        let mut assets: Vec<_> = (self.accounts[id].holdings.iter())
            .filter_map(|holding| {
                let asset = &self.listings[holding.asset];
                let bound = self.links.bound(asset.terms.ledger);
                let (upper, _) = bound.upper.zip(asset.feed.known_price())?;
                let unexpired = (Bound::Excluded(bound.proven), Bound::Unbounded);
                Some((upper, self.claims.of(id, holding.asset, unexpired).peekable()))
            })
            .collect();
        while left > Usd::ZERO && (budget.step() || plan.is_empty()) {
            // Heights of different ledgers compare only as the time that is left.
            let heads = assets.iter_mut().filter_map(|(upper, claims)| {
                let life = i128::from(claims.peek()?.0.expiry.0) - i128::from(upper.0);
                Some((life, claims))
            });
            let earliest = heads.min_by_key(|(life, _)| *life);
            let Some((place, claimed)) = earliest.and_then(|(_, claims)| claims.next()) else {
                break;
            };
            let seizure = self.seizure_for(place, claimed, left, reason, plan.len());
            left -= seizure.value;
            plan.push((place, seizure));
        }
        plan
    }

    fn seizure_for(
        &self,
        place: Place,
        claimed: Amount,
        owed: Usd,
        reason: SeizureReason,
        planned: usize,
    ) -> Seizure {
        let asset = &self.listings[place.asset];
        let amount = amount_ceil(owed, asset.feed.price, asset.terms.conversion_fee).min(claimed);
        let id = SeizureId(self.counts.last_seizure + 1 + planned as u64);
        Seizure {
            id,
            lien: place.lien(),
            asset: place.asset,
            amount,
            value: asset.fetch(amount),
            reason,
        }
    }

    pub(super) fn issue_seizures(
        &mut self,
        context: &mut Context,
        id: AccountId,
        plan: &[(Place, Seizure)],
    ) {
        for &(place, seizure) in plan {
            let Seizure { id: number, lien, amount, value, .. } = seizure;
            context.emit(Event::Seizure { account: self.accounts[id].key, seizure });
            self.add_seizure(place, seizure);
            self.cut_claim(context, place, amount, ClaimChange::Seized);
            self.move_cash(context, id, value, CashReason::Seizure { seizure: number });
            self.fund.booked += value;
            self.counts.seizures += 1;
            self.counts.last_seizure = number.0;
            context.send(lien.ledger, Message::Seize { seizure: number, lien, amount });
        }
        if !plan.is_empty() {
            self.touch(id);
        }
    }

    pub(super) fn settle_seizure(
        &mut self,
        context: &mut Context,
        source: LedgerId,
        number: SeizureId,
        executed: bool,
    ) {
        let Some((place, seizure)) = self.take_seizure(source, number) else { return };
        let id = place.account;
        context.emit(Event::SeizureSettled { account: self.accounts[id].key, seizure, executed });
        if executed {
            self.listings[place.asset].pool += seizure.amount;
        } else {
            self.move_cash(
                context,
                id,
                -seizure.value,
                CashReason::LateSeizure { seizure: number },
            );
            self.fund.booked -= seizure.value;
            self.counts.late_seizures += 1;
        }
        self.touch(id);
    }
}
