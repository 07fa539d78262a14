//! Seizure takes what is owed, from the claims that it is surest to reach, earliest expiry first.
//! An owner may put one asset ahead of the claims that still back new risk.
//! The claim falls and cash rises at once, and a late result takes exactly that cash back.
//!
//! Every seizure, whatever its reason, is planned by [`AccountRef::add_to_plan`]. That alone decides
//! which of a claim's units may pay, and what they raise.

use std::ops::{Range, RangeInclusive};

use ledger::Context;
use smallvec::{SmallVec, smallvec};
use wire::{
    Amount, AssetId, CashReason, ClaimChange, Event, Height, LedgerId, Message, Priced, Rate,
    Refusal, Seizure, SeizureId, SeizureReason, Usd,
};

use super::bookkeeping::{Bookkeeping, Entry, Journal};
use crate::budget::Budget;
use crate::change::Changing;
use crate::math::{amount_ceil, worth_floor};
use crate::parts::Shared;
use crate::scopes::{AccountMut, AccountRef, Custody};
use crate::shards::{Shard, Weighed};
use crate::state::account::AccountId;
use crate::state::claim_rows::Amendment;
use crate::state::claims::Place;
use crate::state::holding::Holding;
use crate::state::links::Phase;

/// An owner may ask for no further seizure on a lien that has this many unconfirmed. An extension
/// moves them all, and counts as one step.
const UNCONFIRMED_MAX: usize = 16;

/// About how many microseconds it takes to issue one account's seizures, and to review it.
const ISSUE_STEPS: usize = 3;

/// Seizures from one account that are worked out. They get their ids as they are issued.
pub(crate) struct Plan {
    pub seizures: SmallVec<[(Place, Seizure); 1]>,
    reason: SeizureReason,
    /// What they leave to raise.
    owed: Usd,
    /// What they raise from units that were locked after a fall.
    fallen: Usd,
    /// Whether they pay the whole debt of an account that is in breach.
    ends_a_breach: bool,
    /// How many records of held units they change. Each is a step of work.
    pub records_revised: usize,
}

impl Plan {
    pub fn new(owed: Usd, reason: SeizureReason) -> Self {
        Self {
            seizures: SmallVec::new(),
            reason,
            owed,
            fallen: Usd::ZERO,
            ends_a_breach: false,
            records_revised: 0,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.owed <= Usd::ZERO
    }

    pub(super) fn units_of(&self, asset: AssetId) -> Amount {
        self.seizures.iter().filter(|(_, it)| it.asset == asset).map(|(_, it)| it.amount).sum()
    }
}

/// The order in which claims are seized.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Priority {
    price_in_doubt: bool,
    is_sealed: bool,
    link_is_dark: bool,
    may_have_ended: bool,
    /// Whether its account can do without it, and a seizure might land only in its overtime.
    is_spared: bool,
    /// Whether it is far enough from expiry to wait behind the asset that its owner wants seized first.
    waits: bool,
    /// Heights of different ledgers compare only as the time that is left. It is negated for a sealed
    /// claim, since of those the last to expire is the likeliest to be reached.
    life: i128,
}

/// The parts of `span` before, within and after `spared`, each with whether it is the one within.
fn divide(
    span: RangeInclusive<Height>,
    spared: &Range<Height>,
) -> SmallVec<[(RangeInclusive<Height>, bool); 3]> {
    if spared.is_empty() {
        return smallvec![(span, false)];
    }
    let (start, end) = span.into_inner();
    let below = |it: Height| it.0.checked_sub(1).map(|last| end.min(Height(last)));
    let before = below(spared.start).map(|last| (start..=last, false));
    let within = below(spared.end).map(|last| (start.max(spared.start)..=last, true));
    let after = Some((start.max(spared.end)..=end, false));
    [before, within, after].into_iter().flatten().filter(|it| !it.0.is_empty()).collect()
}

impl Shared {
    /// Whether an ending claim may be seized although the price `of` something is in doubt.
    pub(crate) fn may_seize_without(&self, of: Priced) -> bool {
        self.permits().seize_unpriced && !self.awaited_prices.contains(of)
    }
}

impl AccountRef<'_> {
    /// The seizures that would raise `owed`, or as many of them as `budget` allows and at least one.
    pub(crate) fn plan_seizures(
        &self,
        owed: Usd,
        reason: SeizureReason,
        budget: &mut Budget,
    ) -> Plan {
        let mut plan = Plan::new(owed, reason);
        if plan.is_complete() {
            return plan;
        }
        // The first claim that is left in each span, and the span's last expiry in that order.
        let mut heads = SmallVec::<[_; 4]>::new();
        for holding in self.account.holdings.iter().filter(|holding| self.may_pay(holding)) {
            let spared = self.spared_expiries(holding);
            for span in self.seizable(holding).into_iter().flatten() {
                for (span, is_spared) in divide(span, &spared) {
                    heads
                        .extend(self.first_to_pay(holding, span).map(|it| (it.0, it.1, is_spared)));
                }
            }
        }
        while !plan.is_complete() && (!budget.is_spent() || plan.seizures.is_empty()) {
            let first =
                (0..heads.len()).min_by_key(|it| self.priority(heads[*it].0.0, heads[*it].2));
            let Some(first) = first else { break };
            let ((place, claimed), end, _) = heads[first];
            if self.add_to_plan(&mut plan, place, claimed) == Amount::ZERO {
                heads.remove(first);
                continue;
            }
            budget.spend(1);
            let next = || match self.is_sealed(place) {
                true => self.claims.before(place, end),
                false => self.claims.after(place, end),
            };
            match (!plan.is_complete()).then(next).flatten() {
                Some(next) => heads[first].0 = next,
                None => _ = heads.remove(first),
            }
        }
        plan.ends_a_breach = reason == SeizureReason::Breach && plan.is_complete();
        plan
    }

    /// Of the claims that expire within `span`, the earliest that is not sealed and the latest that
    /// is. Each comes with the expiry at which those that follow it end.
    pub(crate) fn first_to_pay(
        &self,
        holding: &Holding,
        span: RangeInclusive<Height>,
    ) -> impl Iterator<Item = ((Place, Amount), Height)> + use<> {
        let ((start, end), below) = (span.into_inner(), holding.sealed_below());
        let unsealed = self.claims.of(self.id, holding.asset, start.max(below)..=end).next();
        let sealed = (start < below).then(|| {
            self.claims.of(self.id, holding.asset, start..=end.min(Height(below.0 - 1))).next_back()
        });
        unsealed.zip(Some(end)).into_iter().chain(sealed.flatten().zip(Some(start)))
    }

    /// The expiries of a holding's claims that surely have time left, and of those that may have.
    fn seizable(&self, holding: &Holding) -> Option<[RangeInclusive<Height>; 2]> {
        let asset = self.asset(holding);
        let ledger = asset.terms.ledger;
        let (links, staging) = (&self.shared.links, self.shared.links.staging(ledger));
        staging.upper.and(asset.pricing.known_price())?;
        let [.., sure] = links.thresholds(staging);
        let priced = Priced::Asset { asset: holding.asset };
        let end = match asset.pricing.in_doubt() {
            false => Height(u64::MAX),
            true if !self.shared.may_seize_without(priced) => return None,
            // Operators have until the last seizure to confirm a fall.
            true if self.shared.expects_a_fall(asset) => return None,
            // An ending claim cannot wait for a better price.
            true => Height(links.ending_below(staging).0 - 1),
        };
        let unexpired = links.first_seizable(ledger);
        Some([sure.max(unexpired)..=end, unexpired..=end.min(Height(sure.0 - 1))])
    }

    fn priority(&self, place: Place, is_spared: bool) -> Priority {
        // A retired ledger's bound puts its liens first.
        let upper = self.shared.links.bound(place.ledger).upper.unwrap_or_default().for_ends();
        let end = self.shared.links.overtimes.of(place.ledger).end(place.expiry);
        let life = i128::from(end.0) - i128::from(upper.0);
        let price_in_doubt = self.shared.listings[place.asset].pricing.in_doubt();
        let link_is_dark = self.shared.links[place.ledger].is_dark();
        let waits = self.account.preferences().seize_first.is_some_and(|it| it != place.asset)
            && self.shared.links.stage(place.ledger, place.expiry) == wire::Stage::Backing;
        let is_sealed = self.is_sealed(place);
        let may_have_ended = life <= 0 && (is_sealed || !self.shared.is_retiring(place.ledger));
        let life = if is_sealed { -life } else { life };
        Priority { price_in_doubt, is_sealed, link_is_dark, may_have_ended, is_spared, waits, life }
    }

    /// Whether a holding has units that may pay.
    pub(crate) fn may_pay(&self, holding: &Holding) -> bool {
        self.before_fall(self.asset(holding)) != Some(Amount::ZERO)
            || self.left_for_added_units(holding.asset) > Usd::ZERO
    }

    /// Plans to take up to `most` of the claim at `place`, and returns how much.
    pub(crate) fn add_to_plan(&self, plan: &mut Plan, place: Place, mut most: Amount) -> Amount {
        let Plan { reason, mut owed, .. } = *plan;
        let (asset, lien) = (place.asset, place.lien());
        let listed = &self.shared.listings[asset];
        match self.reported_units_left(plan, place) {
            Some(Amount::ZERO) => return Amount::ZERO,
            left => most = most.min(left.unwrap_or(most)),
        }
        let mut is_fallen = false;
        if let Some(held) = self.before_fall(listed) {
            match held - held.min(plan.units_of(asset)) {
                Amount::ZERO => is_fallen = true,
                left => most = most.min(left),
            }
        }
        if is_fallen {
            owed = owed.min(self.left_for_added_units(asset) - plan.fallen);
            if owed <= Usd::ZERO {
                return Amount::ZERO;
            }
        }
        let conversion_fee = match reason {
            // The units go to a winner who wants them, so nothing is converted.
            SeizureReason::PoolShort => Rate::ZERO,
            _ => listed.terms.conversion_fee,
        };
        let mut amount = amount_ceil(owed, listed.pricing.price, conversion_fee).min(most);
        let mut value = worth_floor(amount, listed.pricing.price, conversion_fee);
        let mut in_all = amount;
        if self.shared.expects_a_fall(listed) && value > Usd::ZERO {
            (value, in_all) = self.seizure_during_fall(place, value, owed);
            amount = amount_ceil(value, listed.pricing.price, conversion_fee);
            value = worth_floor(amount, listed.pricing.price, conversion_fee);
        }
        plan.owed -= value;
        plan.fallen += if is_fallen { value } else { Usd::ZERO };
        let seizure = Seizure { id: SeizureId(0), lien, asset, amount, value, reason };
        plan.seizures.push((place, seizure));
        if in_all > amount {
            let (amount, reason) = (in_all - amount, SeizureReason::Held);
            plan.seizures.push((place, Seizure { amount, value: Usd::ZERO, reason, ..seizure }));
        }
        amount
    }

    /// Refuses a plan that an owner asked for, if one of its liens has too many seizures unconfirmed.
    pub(super) fn check_owners_plan(&self, plan: &Plan) -> Result<(), Refusal> {
        let is_full = |place| self.claims.seizures_on(place).nth(UNCONFIRMED_MAX - 1).is_some();
        let mut places = plan.seizures.iter().map(|(place, _)| *place);
        if places.any(is_full) { Err(Refusal::Backlogged) } else { Ok(()) }
    }
}

impl Custody<'_> {
    /// Seizes toward `owed`, and returns what it took.
    pub(crate) fn seize(
        &mut self,
        context: &mut Context,
        id: AccountId,
        owed: Usd,
        reason: SeizureReason,
        budget: &mut Budget,
    ) -> Plan {
        self.account_mut(id).restage();
        let mut plan = self.account(id).plan_seizures(owed, reason, budget);
        self.issue_seizures(context, id, &mut plan);
        plan
    }

    /// Numbers and issues the seizures of `plan`.
    pub(crate) fn issue_seizures(&mut self, context: &mut Context, id: AccountId, plan: &mut Plan) {
        if !plan.seizures.is_empty() {
            self.number(plan);
            self.change(id, |owner, treasury| owner.carry_out(context, treasury, plan));
        }
    }

    /// The same for many accounts, in shards, and then reviews them. They are in order, and each is there once.
    pub(crate) fn issue_plans(&mut self, context: &mut Context, plans: &mut [(AccountId, Plan)]) {
        plans.iter_mut().for_each(|(_, plan)| self.number(plan));
        let mut plans =
            Vec::from_iter(plans.iter().map(|(id, plan)| Weighed(*id, ISSUE_STEPS, plan)));
        let journals =
            self.traders.in_shards(context, self.shared, &mut plans, |shard, context, plans| {
                let mut journal = Journal::with_room(plans.len());
                shard.each_account(plans, Shard::warm_with_claims, |owner, own| {
                    owner.change(|owner| owner.carry_out(context, &mut journal, own[0].2));
                    owner.review_if_touched(context);
                });
                journal
            });
        self.post(journals);
    }

    fn number(&mut self, plan: &mut Plan) {
        // The id before a held seizure's stands for the units that paid, so no other may have it.
        self.treasury.counts.last_seizure += u64::from(plan.reason == SeizureReason::Held);
        for (_, seizure) in &mut plan.seizures {
            self.treasury.counts.last_seizure += 1;
            seizure.id = SeizureId(self.treasury.counts.last_seizure);
        }
    }

    /// Applies a seizure's result, if `source` had yet to confirm it.
    pub(crate) fn settle_seizure(
        &mut self,
        context: &mut Context,
        source: LedgerId,
        number: SeizureId,
        executed: bool,
    ) {
        if let Some(place) = self.traders.claims.seized_place(source, number) {
            let mut owner = self.traders.account_mut(self.shared, place.account);
            owner.settle_seizure(context, self.treasury, (place, number), executed);
        }
    }
}

impl AccountMut<'_> {
    /// Applies a seizure's result, unless an earlier one has been.
    pub(crate) fn settle_seizure(
        &mut self,
        context: &mut Context,
        treasury: &mut impl Bookkeeping,
        (place, number): (Place, SeizureId),
        executed: bool,
    ) {
        let Some(seizure) = self.claims.seizure(place, number) else { return };
        let mut settle = |owner: &mut Changing| {
            owner.remove_seizures(treasury, place, &[seizure]);
            context.emit(Event::SeizureSettled { account: owner.account.key, seizure, executed });
            match executed {
                true => {
                    let Seizure { id, lien, amount, reason, .. } = seizure;
                    let (ledger, owner) = (lien.ledger, owner.account.key);
                    treasury
                        .post(place.asset, Entry::Confirmed { id, ledger, owner, amount, reason })
                }
                false => owner.reverse_seizure(context, treasury, &seizure),
            }
        };
        // Its cash has counted since it was issued, unless its lien has lapsed. So most results
        // change no standing, and valuing the account would be most of their cost.
        let phase = self.shared.phase(place);
        let may_empty = self.account.positions().is_empty();
        let has_counted = phase == Phase::Backing && !self.read().was_sealed_for(place, &seizure);
        match executed && has_counted && !may_empty {
            true => settle(&mut self.neutral()),
            false => self.change(settle),
        }
    }
}

impl Changing<'_> {
    fn carry_out(&mut self, context: &mut Context, treasury: &mut impl Bookkeeping, plan: &Plan) {
        for (place, seizure) in &plan.seizures {
            self.issue_seizure(context, treasury, *place, *seizure);
        }
        if plan.ends_a_breach {
            let now = self.shared.now;
            self.account.breaches.note_payment(now);
        }
        match (plan.reason, &plan.seizures[..]) {
            (SeizureReason::Held, &[(_, hold)]) => self.record_further_hold(treasury, hold),
            (_, seizures) => self.await_prices(treasury, seizures),
        }
    }

    fn issue_seizure(
        &mut self,
        context: &mut Context,
        treasury: &mut impl Bookkeeping,
        place: Place,
        seizure: Seizure,
    ) {
        let Seizure { id: number, lien, amount, value, .. } = seizure;
        let (account, mut figures) = (self.account.key, None);
        if seizure.reason != SeizureReason::Held {
            figures = Some(self.read().figures(&self.read().last_standing(), Some(place.asset)));
            if self.read().before_fall(&self.shared.listings[place.asset]).is_some() {
                let (asset, owner) = (place.asset, account);
                self.claims.amend(Amendment::SeizureAfterFall { asset, owner, amount });
            }
        }
        context.emit(Event::Seizure { account, seizure, figures });
        self.add_seizures(treasury, place, &[seizure]);
        if self.read().is_sealed(place) {
            self.note_sealed_seizure(place, &seizure);
        }
        self.cut_claim(context, treasury, place, amount, ClaimChange::Seized);
        self.move_cash(context, value, CashReason::Seizure { seizure: number });
        self.count_proceeds(&seizure);
        self.count_seizure_in_sweep(&seizure);
        treasury.post(place.asset, Entry::Issued(value));
        context.send(lien.ledger, Message::Seize { seizure: number, lien, amount });
    }

    fn reverse_seizure(
        &mut self,
        context: &mut Context,
        treasury: &mut impl Bookkeeping,
        seizure: &Seizure,
    ) {
        let reason = CashReason::LateSeizure { seizure: seizure.id };
        self.move_cash(context, -seizure.value, reason);
        treasury.post(seizure.asset, Entry::Late(Box::new(*seizure)));
        self.stop_awaiting_price(treasury, seizure.id);
    }
}
