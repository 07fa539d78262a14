//! Releases. Upholds the venue's half of P3: what is owed is seized first, and the claim is cut in
//! the block that issues the `Drop`. A refused release seizes nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{
    Amount, ClaimChange, Done, Key, LedgerId, LienId, Outcome, Rate, Refusal, SeizureReason, Usd,
};

use super::seizure::Plan;
use crate::CLAIM_VALUE_MIN;
use crate::math::{amount_ceil, share_ceil};
use crate::parts::{Shared, Treasury};
use crate::scopes::{AccountRef, Custody};
use crate::state::account::AccountId;
use crate::state::claims::Place;
use crate::state::holding::{Holding, Tally};
use crate::state::links::Phase;
use crate::state::stake::Exposure;
use crate::trading::deposits::order_deposit;

/// The most claims that one release seizes from first.
const SEIZURES_MAX: u32 = 64;

/// What an owner asks for.
#[derive(Clone, Copy)]
pub(crate) struct Release {
    pub lien: LienId,
    pub amount: Wanted,
    /// The most that may be seized first.
    pub seize_max: Option<Usd>,
}

/// How much a release is for.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Wanted {
    /// All that can be spared.
    Spare,
    Exactly(Amount),
    /// The same as `Spare`, but so much was added to the lien after the request, and stays.
    SpareExcept(Amount),
}

impl From<Option<Amount>> for Wanted {
    fn from(amount: Option<Amount>) -> Self {
        amount.map_or(Self::Spare, Self::Exactly)
    }
}

impl Wanted {
    /// The same request, once a later top-up has `added` to its lien.
    pub fn before_top_up(self, added: Amount) -> Self {
        match self {
            Self::Spare if added > Amount::ZERO => Self::SpareExcept(added),
            Self::SpareExcept(kept) => Self::SpareExcept(Amount(kept.0.saturating_add(added.0))),
            _ => self,
        }
    }
}

impl Custody<'_> {
    pub(crate) fn release(
        &mut self,
        context: &mut Context,
        owner: &Key,
        release: Release,
    ) -> Outcome {
        let Release { lien, amount: wanted, seize_max } = release;
        if wanted == Wanted::Exactly(Amount::ZERO) {
            return Err(Refusal::out_of_range("amount"));
        }
        let claim @ (place, _) = self.owned_claim(context, owner, lien)?;
        self.shared.require_running()?;
        self.treasury.shortfalls.require_none()?;
        let id = place.account;
        let standing = self.account_mut(id).current_standing();
        let owed = standing.sure_debt();
        check_limit(owed, seize_max)?;
        if self.account(id).awaits_report_to_pay() {
            return Err(Refusal::PricesStale);
        }
        if standing.exposure.net_cash(self.traders.accounts[id].cash) > Usd::ZERO {
            self.reckon();
        }

        let mut plan = self.plan_for_release(id, owed)?;
        check_limit(plan.seizures.iter().map(|(_, it)| it.value).sum(), seize_max)?;
        let account = self.account(id);
        account.check_owners_plan(&plan)?;
        let amount = account.releasable(self.treasury, &standing.exposure, &plan, claim, wanted)?;

        self.issue_seizures(context, id, &mut plan);
        if amount > Amount::ZERO {
            self.change(id, |owner, treasury| {
                owner.cut_claim(context, treasury, place, amount, ClaimChange::Released);
                owner.give_up_whole_prices();
            });
        }
        self.account_mut(id).use_credit();
        let seizures = plan.seizures.iter().map(|(_, seizure)| *seizure).collect();
        Ok(Done::Released { lien, amount, seizures })
    }

    /// The seizures that must come first, unless the block has no room for them.
    fn plan_for_release(&mut self, id: AccountId, owed: Usd) -> Result<Plan, Refusal> {
        let mut budget = self.allowance.budget_for(id);
        let is_cut = budget.left() < SEIZURES_MAX as usize;
        let plan = budget.lend(SEIZURES_MAX, |budget| {
            self.account(id).plan_seizures(owed, SeizureReason::Release, budget)
        });
        self.allowance.charge_account(id, &budget);
        if is_cut && budget.is_spent() { Err(Refusal::Overloaded) } else { Ok(plan) }
    }

    /// The claim that `owner` is asking about, if its link can take a message.
    pub(super) fn owned_claim(
        &self,
        context: &Context,
        owner: &Key,
        lien: LienId,
    ) -> Result<(Place, Amount), Refusal> {
        let owned = self
            .traders
            .claims
            .place(lien)
            .filter(|it| self.traders.accounts[it.account].key == *owner);
        let claim = owned.and_then(|place| Some((place, self.traders.claims.get(&place)?.amount)));
        let claim = claim.ok_or(Refusal::UnknownLien { lien })?;
        if self.shared.links.bound(lien.ledger).upper.is_none() {
            return Err(Refusal::LinkStale { ledger: lien.ledger });
        }
        check_backlog(context, lien.ledger).map(|()| claim)
    }
}

impl AccountRef<'_> {
    /// How much of a claim can go after `plan`. It judges a copy of the holdings, as that would leave them.
    fn releasable(
        &self,
        treasury: &Treasury,
        exposure: &Exposure,
        plan: &Plan,
        (place, mut left): (Place, Amount),
        wanted: Wanted,
    ) -> Result<Amount, Refusal> {
        let mut holdings = self.account.holdings.clone();
        let mut cash = exposure.net_cash(self.account.cash);
        for (from, seizure) in &plan.seizures {
            let (added, removed) = (Tally::seizure(seizure), Tally::claim(seizure.amount));
            self.shared.retally(&mut holdings, *from, added, removed);
            cash += seizure.value;
            if *from == place {
                left -= seizure.amount;
            }
        }
        let (required, engaged) = (self.withdrawal_margin(exposure), self.account.is_engaged());
        let (wanted, kept) = match wanted {
            Wanted::Spare => (None, Amount::ZERO),
            Wanted::Exactly(amount) => (Some(amount), Amount::ZERO),
            Wanted::SpareExcept(kept) => {
                Refusal::unless(kept < left, "only a later top-up is left in the lien")?;
                (None, kept)
            }
        };
        let amount = match wanted {
            Some(wanted) => wanted.min(left),
            None => {
                let backing = self.backing_left(treasury, &holdings, cash, engaged);
                let spare = self.cover(treasury, &backing, required)?;
                if !engaged && backing.cash < cash.min(Usd::ZERO) && self.expects_results() {
                    // A seizure that may be late is unconfirmed, so what is spare is not known yet.
                    return Err(Refusal::Backlogged);
                }
                let spare = self.spare_amount(&holdings, place, spare);
                Refusal::unless(
                    spare == Amount::ZERO || spare > kept,
                    "only a later top-up is spare",
                )?;
                // Asking for the least there is makes the check below say why nothing is spare.
                spare.max(kept + Amount(1)).min(left) - kept
            }
        };
        self.shared.retally(&mut holdings, place, Tally::default(), Tally::claim(amount));
        let backing = self.backing_left(treasury, &holdings, cash, engaged);
        self.cover(treasury, &backing, required)?;
        self.require_backed(&holdings)?;
        self.shared.without_dust(place, wanted, amount, left)
    }

    /// Whether a seizure has been sent whose result should be here in a moment.
    fn expects_results(&self) -> bool {
        let is_near = |it: &Holding| it.seized_value() > Usd::ZERO && !self.link(it).is_dark();
        self.account.holdings.iter().any(is_near)
    }

    /// What a release or a payout must leave covered.
    pub(super) fn withdrawal_margin(&self, exposure: &Exposure) -> Usd {
        let share = share_ceil(exposure.notional, self.shared.terms.withdrawal_margin);
        exposure.required().max(share).max(order_deposit(self.account.orders_with_legs()))
    }

    /// The most of the asset at `place` that can go at a cost of at most `spare` in credit.
    fn spare_amount(&self, holdings: &[Holding], place: Place, spare: Usd) -> Amount {
        let phase = self.shared.phase(place);
        let holding = holdings.iter().find(|it| it.asset == place.asset && self.backs_new_risk(it));
        let holding = holding.filter(|it| phase == Phase::Backing && !self.loses_whole_price(it));
        let Some(holding) = holding else {
            return Amount(u64::MAX);
        };
        let (asset, total) = (&self.shared.listings[place.asset], holding[Phase::Backing].claimed);
        let counted = self.vouched_for(asset, total);
        match asset.credit_low(counted) - spare {
            kept if kept > Usd::ZERO => {
                total - amount_ceil(kept, asset.pricing.low(), asset.haircut())
            }
            _ => total,
        }
    }
}

impl Shared {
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
