//! An owner pays its debt from a lien of its choice. This is an ordinary seizure, at the ordinary
//! price and fee, so the choice is limited only to liens that it will surely reach in time.

use ledger::Context;
use wire::{Amount, Done, Key, LienId, Outcome, Priced, Refusal, SeizureReason, Stage, Usd};

use super::seizure::Plan;
use crate::math::amount_ceil;
use crate::scopes::Custody;

impl Custody<'_> {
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
        self.shared.require_running()?;
        if !self.shared.links[lien.ledger].is_fresh() {
            return Err(Refusal::LinkStale { ledger: lien.ledger });
        }
        Refusal::unless(
            self.shared.links.stage(lien.ledger, place.expiry) != Stage::Lapsed,
            "this lien has lapsed; pay from another",
        )?;
        self.shared
            .listings
            .doubt_about(Priced::Asset { asset: place.asset })
            .map_or(Ok(()), Err)?;

        // As at settlement, a debt that may be only a wrong mark is left alone.
        let standing = self.account_mut(place.account).current_standing();
        let owed = standing.sure_debt();
        if owed == Usd::ZERO {
            let doubt = self.account(place.account).first_doubt();
            return Err(doubt
                .filter(|_| standing.owes() > Usd::ZERO)
                .unwrap_or(Refusal::NothingOwed));
        }
        let (part, asset) =
            (value.filter(|value| *value < owed), &self.shared.listings[place.asset]);
        let paying = part.unwrap_or(owed);
        let mut needed =
            amount_ceil(paying, asset.pricing.price, asset.terms.conversion_fee).min(claimed);
        if value.is_some_and(|most| asset.fetch(needed) > most) {
            needed -= Amount(1);
        }
        let is_part = part.is_some() || needed == Amount::ZERO;
        let account = self.account(place.account);
        let amount = self.shared.without_dust(place, is_part.then_some(needed), needed, claimed)?;

        let mut plan = Plan::new(paying, SeizureReason::Chosen);
        account.add_to_plan(&mut plan, place, amount);
        if plan.seizures.is_empty() {
            // No report has vouched for its units.
            return Err(Refusal::PricesStale);
        }
        account.check_owners_plan(&plan)?;
        self.issue_seizures(context, place.account, &mut plan);
        let (_, seizure) = plan.seizures[0];
        Ok(Done::DebtPaid { seizure, owed: (standing.owes() - seizure.value).max(Usd::ZERO) })
    }
}
