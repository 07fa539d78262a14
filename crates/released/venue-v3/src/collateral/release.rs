//! Releases. Upholds the venue's half of P3: what is owed is seized first, and the claim is cut in
//! the block that issues the `Drop`. A refused release seizes nothing.

use ledger::Context;
use wire::{
    Amount, Change, ClaimChange, Done, Key, LedgerId, LienId, Outcome, Rate, Refusal,
    SeizureReason, Usd,
};

use crate::math::{amount_ceil, share_ceil};
use crate::state::account::AccountId;
use crate::state::claims::Place;
use crate::state::holding::{Holding, Tally};
use crate::state::links::Phase;
use crate::state::stake::Exposure;
use crate::trading::deposits::order_deposit;
use crate::{CLAIM_VALUE_MIN, Venue};

/// The most claims that one release seizes from first.
const SEIZURES_MAX: u32 = 64;

/// What an owner asks for.
#[derive(Clone, Copy)]
pub struct Release {
    pub lien: LienId,
    /// `None` is all that can be spared.
    pub amount: Option<Amount>,
    /// The most that may be seized first.
    pub seize_max: Option<Usd>,
}

impl Venue {
    pub(crate) fn release(
        &mut self,
        context: &mut Context,
        owner: &Key,
        release: Release,
    ) -> Outcome {
        let Release { lien, amount: wanted, seize_max } = release;
        if wanted == Some(Amount::ZERO) {
            return Err(Refusal::out_of_range("amount"));
        }
        let (place, mut left) = self.owned_claim(context, owner, lien)?;
        self.require_running()?;
        let id = place.account;
        let standing = self.current_standing(id);
        let engaged = self.accounts[id].is_engaged();
        let owed = self.seizable_debt(&standing);
        check_limit(owed, seize_max)?;
        if standing.exposure.net_cash(self.accounts[id].cash) > Usd::ZERO {
            self.reckon();
        }

        // Judge a copy of the holdings, as the seizures would leave them.
        let plan = self.on_demand(id, |venue, budget| {
            let is_cut = budget.left() < SEIZURES_MAX as usize;
            let plan = budget.lend(SEIZURES_MAX, |budget| {
                venue.plan_seizures(id, owed, SeizureReason::Release, budget)
            });
            if is_cut && budget.is_spent() { Err(Refusal::Overloaded) } else { Ok(plan) }
        })?;
        if self.version.has(Change::ExactPayments) {
            check_limit(plan.seizures.iter().map(|(_, it)| it.value).sum(), seize_max)?;
        }
        self.check_unconfirmed(&plan)?;
        let mut holdings = self.accounts[id].holdings.clone();
        let mut cash = standing.exposure.net_cash(self.accounts[id].cash);
        for (from, seizure) in &plan.seizures {
            self.retally(
                &mut holdings,
                *from,
                Tally::seizure(seizure),
                Tally::claim(seizure.amount),
            );
            cash += seizure.value;
            if *from == place {
                left -= seizure.amount;
            }
        }
        let required = self.withdrawal_margin(id, &standing.exposure);
        let amount = match wanted {
            Some(wanted) => wanted.min(left),
            None => {
                let backing = self.backing(owner, &holdings, cash, engaged);
                let spare = self.cover(&self.accounts[id], &backing, required)?;
                if !engaged && backing.cash < cash.min(Usd::ZERO) && self.expects_results(id) {
                    // A seizure that may be late is unconfirmed, so what is spare is not known yet.
                    return Err(Refusal::Backlogged);
                }
                // Asking for the least there is makes the check below say why nothing is spare.
                self.spare_amount(&holdings, place, spare).max(Amount(1)).min(left)
            }
        };
        self.retally(&mut holdings, place, Tally::default(), Tally::claim(amount));
        self.cover(&self.accounts[id], &self.backing(owner, &holdings, cash, engaged), required)?;
        let amount = self.without_dust(place, wanted, amount, left)?;

        self.issue_seizures(context, id, &plan);
        if amount > Amount::ZERO {
            self.change(id, |venue, owner| {
                venue.cut_claim(context, owner, place, amount, ClaimChange::Released)
            });
        }
        self.use_credit(id);
        let seizures = plan.seizures.iter().map(|(_, seizure)| *seizure).collect();
        Ok(Done::Released { lien, amount, seizures })
    }

    /// Whether a seizure has been sent whose result should be here in a moment.
    fn expects_results(&self, id: AccountId) -> bool {
        let is_near = |it: &Holding| it.seized_value() > Usd::ZERO && !self.is_dark(it);
        !self.version.has(Change::TrueCauses) || self.accounts[id].holdings.iter().any(is_near)
    }

    /// Cuts `amount` so that what is left of `claimed` is nothing, or enough to be worth keeping.
    /// Asking for a part that is worth less than that is refused.
    pub(super) fn without_dust(
        &self,
        place: Place,
        wanted: Option<Amount>,
        amount: Amount,
        claimed: Amount,
    ) -> Result<Amount, Refusal> {
        let price = self.listings[place.asset].pricing.known_price();
        let minimum = price.map_or(Amount::ZERO, |it| amount_ceil(CLAIM_VALUE_MIN, it, Rate::ZERO));
        if amount == claimed {
            Ok(amount)
        } else if claimed > minimum && wanted.is_none_or(|wanted| wanted >= minimum) {
            Ok(amount.min(claimed - minimum))
        } else {
            Err(Refusal::BelowMinimum { minimum })
        }
    }

    /// The claim that `owner` is asking about, if its link can take a message.
    pub(super) fn owned_claim(
        &self,
        context: &Context,
        owner: &Key,
        lien: LienId,
    ) -> Result<(Place, Amount), Refusal> {
        let owned = self.claims.place(lien).filter(|it| self.accounts[it.account].key == *owner);
        let claim = owned.and_then(|place| Some((place, self.claims.get(&place)?.amount)));
        let claim = claim.ok_or(Refusal::UnknownLien { lien })?;
        if self.links.bound(lien.ledger).upper.is_none() {
            return Err(Refusal::LinkStale { ledger: lien.ledger });
        }
        check_backlog(context, lien.ledger).map(|()| claim)
    }

    /// What a release or a payout must leave covered.
    pub(super) fn withdrawal_margin(&self, id: AccountId, exposure: &Exposure) -> Usd {
        let share = share_ceil(exposure.notional, self.terms.withdrawal_margin);
        exposure.required().max(share).max(order_deposit(self.accounts[id].open_orders))
    }

    /// The most of the asset at `place` that can go at a cost of at most `spare` in credit.
    fn spare_amount(&self, holdings: &[Holding], place: Place, spare: Usd) -> Amount {
        let phase = self.links.phase(place.expiry, self.links.bound(place.ledger).upper);
        let holding = holdings.iter().find(|it| it.asset == place.asset && self.backs_new_risk(it));
        let Some(holding) = holding.filter(|_| phase == Phase::Backing) else {
            return Amount(u64::MAX);
        };
        let (asset, total) = (&self.listings[place.asset], holding[Phase::Backing].claimed);
        let counted = asset.held_before_fall(&self.accounts[place.account].key, total);
        match asset.credit_low(counted) - spare {
            kept if kept > Usd::ZERO => {
                total - amount_ceil(kept, asset.pricing.low(), asset.haircut())
            }
            _ => total,
        }
    }
}

fn check_limit(owed: Usd, seize_max: Option<Usd>) -> Result<(), Refusal> {
    let passed = seize_max.filter(|limit| owed > *limit);
    passed.map_or(Ok(()), |limit| Err(Refusal::SeizureTooLarge { owed, limit }))
}

pub(super) fn check_backlog(context: &Context, ledger: LedgerId) -> Result<(), Refusal> {
    context.require_open(ledger)?;
    let backlogged = context.peer(ledger).is_some_and(|peer| peer.backlogged);
    if backlogged { Err(Refusal::Backlogged) } else { Ok(()) }
}
