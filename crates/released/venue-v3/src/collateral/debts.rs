//! An owner pays its debt from a lien of its choice. This is an ordinary seizure, at the ordinary
//! price and fee, so the choice is limited only to liens that it will surely reach in time.

use ledger::Context;
use wire::{
    Amount, Change, Done, Key, LienId, Outcome, Priced, Refusal, SeizureReason, Stage, Usd,
};

use super::seizure::Plan;
use crate::Venue;
use crate::math::amount_ceil;

impl Venue {
    pub(crate) fn pay_debt(
        &mut self,
        context: &mut Context,
        owner: &Key,
        lien: LienId,
        value: Option<Usd>,
    ) -> Outcome {
        if value.is_some_and(|value| value <= Usd::ZERO) {
            return Err(Refusal::out_of_range("value"));
        }
        let (place, claimed) = self.owned_claim(context, owner, lien)?;
        self.require_running()?;
        if !self.links.bound(lien.ledger).fresh {
            return Err(Refusal::LinkStale { ledger: lien.ledger });
        }
        Refusal::unless(
            self.links.stage(lien.ledger, place.expiry) != Stage::Lapsed,
            "this lien has lapsed; pay from another",
        )?;
        self.listings.doubt_about(Priced::Asset { asset: place.asset }).map_or(Ok(()), Err)?;

        // As at settlement, a debt that may be only a wrong mark is left alone.
        let standing = self.current_standing(place.account);
        let owed = standing.sure_debt();
        if owed == Usd::ZERO {
            let doubt = self.doubt_in(&self.accounts[place.account]);
            return Err(doubt
                .filter(|_| standing.owes() > Usd::ZERO)
                .unwrap_or(Refusal::NothingOwed));
        }
        let (part, asset) = (value.filter(|value| *value < owed), &self.listings[place.asset]);
        let paying = part.unwrap_or(owed);
        let mut needed =
            amount_ceil(paying, asset.pricing.price, asset.terms.conversion_fee).min(claimed);
        if value.is_some_and(|most| asset.fetch(needed) > most)
            && self.version.has(Change::ExactPayments)
        {
            needed -= Amount(1);
        }
        let is_part = part.is_some() || needed == Amount::ZERO;
        let amount = self.without_dust(place, is_part.then_some(needed), needed, claimed)?;

        let mut plan = Plan::new(paying, SeizureReason::Chosen);
        self.add_to_plan(&mut plan, place, amount);
        self.check_unconfirmed(&plan)?;
        self.issue_seizures(context, place.account, &plan);
        let (_, seizure) = plan.seizures[0];
        Ok(Done::DebtPaid { seizure, owed: (standing.owes() - seizure.value).max(Usd::ZERO) })
    }
}
