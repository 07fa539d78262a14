//! Seizure takes what is owed, from the claims that it is surest to reach, earliest expiry first.
//! The claim falls and cash rises at once, and a
//! late result takes exactly that cash back.

use ledger::Context;
use table::RowHint;
use wire::{
    Amount, AssetId, CashReason, Change, ClaimChange, Event, Height, LedgerId, Message, Priced,
    Rate, Refusal, Seizure, SeizureId, SeizureReason, Usd,
};

use crate::Venue;
use crate::budget::Budget;
use crate::change::Changing;
use crate::math::{amount_ceil, worth_floor};
use crate::state::account::AccountId;
use crate::state::claims::Place;
use crate::state::holding::Holding;

/// An owner may ask for no further seizure on a lien that has this many unconfirmed. An extension
/// moves them all, and counts as one step.
const UNCONFIRMED_MAX: usize = 16;

/// Seizures from one account that are worked out, and not yet issued.
pub struct Plan {
    pub seizures: Vec<(Place, Seizure)>,
    pub reason: SeizureReason,
    /// What they leave to raise.
    pub owed: Usd,
    /// What they raise from units that were locked after a fall.
    pub fallen: Usd,
    /// Whether its claims are about to expire.
    pub is_last: bool,
}

impl Plan {
    pub fn new(owed: Usd, reason: SeizureReason) -> Self {
        Self { seizures: vec![], reason, owed, fallen: Usd::ZERO, is_last: false }
    }

    pub fn last(owed: Usd) -> Self {
        Self { is_last: true, ..Self::new(owed, SeizureReason::Lapse) }
    }

    pub fn is_complete(&self) -> bool {
        self.owed <= Usd::ZERO
    }
}

/// The order in which claims are seized.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Priority {
    pub price_in_doubt: bool,
    pub link_is_dark: bool,
    pub may_have_expired: bool,
    /// Heights of different ledgers compare only as the time that is left.
    pub life: i128,
}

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
        !plan.seizures.is_empty()
    }

    /// The seizures that would raise `owed`, or as many of them as `budget` allows and at least one.
    pub(super) fn plan_seizures(
        &self,
        id: AccountId,
        owed: Usd,
        reason: SeizureReason,
        budget: &mut Budget,
    ) -> Plan {
        let mut plan = Plan::new(owed, reason);
        if plan.is_complete() {
            return plan;
        }
        let mut queues: Vec<_> = (self.accounts[id].holdings.iter())
            .filter(|holding| self.may_pay(&plan, id, holding))
            .filter_map(|holding| self.seizable(id, holding))
            .flatten()
            .map(Iterator::peekable)
            .collect();
        while !plan.is_complete() && (!budget.is_spent() || plan.seizures.is_empty()) {
            let heads = queues.iter_mut().filter_map(|it| Some((self.priority(it.peek()?.0), it)));
            let first = heads.min_by(|(one, _), (other, _)| one.cmp(other));
            let Some((place, claimed)) = first.and_then(|(_, queue)| queue.next()) else { break };
            if self.add_to_plan(&mut plan, place, claimed) == Amount::ZERO {
                break;
            }
            budget.spend(1);
        }
        plan
    }

    /// A holding's claims that surely have time left, and those that may have, each earliest first.
    fn seizable(
        &self,
        id: AccountId,
        holding: &Holding,
    ) -> Option<[impl Iterator<Item = (Place, Amount)>; 2]> {
        let asset = &self.listings[holding.asset];
        let ledger = asset.terms.ledger;
        let (upper, _) = self.links.estimate(ledger).zip(asset.pricing.known_price())?;
        let [_, unlapsed, sure] = self.links.thresholds(Some(upper));
        let priced = Priced::Asset { asset: holding.asset };
        let end = match asset.pricing.in_doubt() {
            false => Height(u64::MAX),
            true if self.links.follows_outage() || self.links.awaited.has_price(priced) => {
                return None;
            }
            // A lapsed claim cannot wait for a better price.
            true => Height(unlapsed.0 - 1),
        };
        let unexpired = self.links.seen(ledger).plus(1);
        let spans = [sure.max(unexpired)..=end, unexpired..=Height(sure.0 - 1)];
        Some(spans.map(|expiries| self.claims.of(id, holding.asset, expiries)))
    }

    fn priority(&self, place: Place) -> Priority {
        let upper = self.links.estimate(place.ledger).unwrap_or_default();
        let life = i128::from(place.expiry.0) - i128::from(upper.0);
        let price_in_doubt = self.listings[place.asset].pricing.in_doubt();
        let link_is_dark =
            self.links.is_dark(place.ledger) && self.version.has(Change::FreshLinksFirst);
        Priority { price_in_doubt, link_is_dark, may_have_expired: life <= 0, life }
    }

    /// Whether a holding has units that may pay toward `plan`.
    pub(crate) fn may_pay(&self, plan: &Plan, id: AccountId, holding: &Holding) -> bool {
        let key = &self.accounts[id].key;
        self.listings[holding.asset].held_before_fall(key, Amount(1)) > Amount::ZERO
            || self.left_for_added_units(plan, id, holding.asset) > Usd::ZERO
    }

    /// Units that were locked during a doubt pay only what no others could. After a reported fall
    /// they wait for the last seizure, so that operators have time to confirm the price.
    fn left_for_added_units(&self, plan: &Plan, id: AccountId, asset: AssetId) -> Usd {
        match self.listings[asset].has_fallen() && !plan.is_last {
            true => Usd::ZERO,
            false => self.last_standing(&self.accounts[id]).left_for_added_units() - plan.fallen,
        }
    }

    /// Plans to take up to `most` of the claim at `place`, and returns how much.
    pub(crate) fn add_to_plan(&self, plan: &mut Plan, place: Place, mut most: Amount) -> Amount {
        let Plan { reason, mut owed, .. } = *plan;
        let (asset, lien, account) = (place.asset, place.lien(), &self.accounts[place.account]);
        let listed = &self.listings[asset];
        let mut is_fallen = false;
        if let Some(&held) = listed.supply.before_fall.get(&account.key) {
            let planned = plan.seizures.iter().filter(|(_, it)| it.asset == asset);
            match held - held.min(planned.map(|(_, it)| it.amount).sum()) {
                Amount::ZERO => is_fallen = true,
                left => most = most.min(left),
            }
        }
        if is_fallen {
            owed = owed.min(self.left_for_added_units(plan, place.account, asset));
            if owed <= Usd::ZERO {
                return Amount::ZERO;
            }
        }
        let conversion_fee = match reason {
            // The units go to a winner who wants them, so nothing is converted.
            SeizureReason::PoolShort => Rate::ZERO,
            _ => listed.terms.conversion_fee,
        };
        let amount = amount_ceil(owed, listed.pricing.price, conversion_fee).min(most);
        let value = worth_floor(amount, listed.pricing.price, conversion_fee);
        let id = SeizureId(self.counts.last_seizure + 1 + plan.seizures.len() as u64);
        plan.owed -= value;
        plan.fallen += if is_fallen { value } else { Usd::ZERO };
        plan.seizures.push((place, Seizure { id, lien, asset, amount, value, reason }));
        amount
    }

    /// Refuses a plan that an owner asked for, if one of its liens has too many seizures unconfirmed.
    pub(super) fn check_unconfirmed(&self, plan: &Plan) -> Result<(), Refusal> {
        let is_full = |place| self.claims.seizures_on(place).nth(UNCONFIRMED_MAX - 1).is_some();
        let mut places = plan.seizures.iter().map(|(place, _)| *place);
        if places.any(is_full) { Err(Refusal::Backlogged) } else { Ok(()) }
    }

    pub(crate) fn issue_seizures(&mut self, context: &mut Context, id: AccountId, plan: &Plan) {
        if !plan.seizures.is_empty() {
            self.change(id, |venue, owner| {
                for &(place, seizure) in &plan.seizures {
                    venue.issue_seizure(context, owner, place, seizure);
                }
            });
        }
    }

    fn issue_seizure(
        &mut self,
        context: &mut Context,
        owner: &Changing,
        place: Place,
        seizure: Seizure,
    ) {
        let Seizure { id: number, lien, amount, value, .. } = seizure;
        let account = &self.accounts[owner.id()];
        let figures = Some(self.figures(account, &self.last_standing(account), Some(place.asset)));
        context.emit(Event::Seizure { account: account.key, seizure, figures });
        self.listings[place.asset].count_seizure_after_fall(&account.key, amount);
        self.add_seizures(owner, place, &[seizure]);
        self.cut_claim(context, owner, place, amount, ClaimChange::Seized);
        self.move_cash(context, owner, value, CashReason::Seizure { seizure: number });
        self.fund.booked += value;
        self.counts.seizures += 1;
        self.counts.last_seizure = number.0;
        context.send(lien.ledger, Message::Seize { seizure: number, lien, amount });
    }

    /// Applies a seizure's result, if `source` had yet to confirm it.
    pub(super) fn settle_seizure(
        &mut self,
        context: &mut Context,
        source: LedgerId,
        number: SeizureId,
        executed: bool,
    ) {
        let Some(place) = self.claims.seized_place(source, number) else { return };
        let seizure = self.claims.seizure(place, number).expect("the seizure is at this place");
        self.change(place.account, |venue, owner| {
            venue.remove_seizures(owner, place, &[seizure]);
            let account = venue.accounts[owner.id()].key;
            context.emit(Event::SeizureSettled { account, seizure, executed });
            match executed {
                true => venue.confirm_seizure(place, &seizure),
                false => venue.reverse_seizure(context, owner, &seizure),
            }
        });
    }

    fn confirm_seizure(&mut self, place: Place, seizure: &Seizure) {
        self.listings[place.asset].pool += seizure.amount;
        self.listings[place.asset].outflow.add_seizure(seizure.amount, self.version);
        let (account, mut no_hint) = (&mut self.accounts[place.account], RowHint::default());
        let (owner, holding) = (account.key, account.holding_mut(place.asset));
        let hint = holding.map_or(&mut no_hint, |holding| &mut holding.totals);
        self.repairs.count_seizure(place.ledger, owner, seizure, hint);
    }

    fn reverse_seizure(&mut self, context: &mut Context, owner: &Changing, seizure: &Seizure) {
        let reason = CashReason::LateSeizure { seizure: seizure.id };
        self.move_cash(context, owner, -seizure.value, reason);
        self.fund.booked -= seizure.value;
        self.listings[seizure.asset].supply.lose(seizure.amount);
        self.counts.late_seizures += 1;
    }
}
