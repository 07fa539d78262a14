//! What the outside paid in blocks that a restore lost, and so must be burned again.
//!
//! The owner's free units are burned at once. The rest waits for the repair, since a lost deposit or
//! assignment may yet bring it. It then comes from the first of these that has it:
//!
//! 1. The free units of the owner and of its relatives, since one key moves units between them.
//! 2. Their redemptions that wait, which are refunded for this.
//! 3. The owner's liens. Those that expire soonest go first, since they may have lapsed.
//! 4. The pool. That counts as a payout, so the venue takes it from the owner's cash and does not pay
//!    again for a payout that was already redeemed. Its operators can charge a shortfall to a relative.
//! 5. The relatives' liens, which may back other positions, and so pay only what would leave the reserve short.
//!
//! The link is frozen when a lien pays, and the statement tells the venue what the liens hold.

use std::collections::BTreeMap;

use ledger::Context;
use wire::{Amount, AssetId, GATE_DEBTS_MAX, GateEntryKind, Key, LienChange, Refusal};

use super::books::clamp;
use super::{Change, Gate, Subject};

/// Who owes, and in what.
type Debtor = (Key, AssetId);

/// A parent with its sub-accounts, as holders of one asset.
type Family = (Vec<u8>, AssetId);

fn family_of((owner, asset): &(Key, AssetId)) -> Family {
    (owner.family().to_vec(), *asset)
}

impl Gate {
    pub(super) fn family_owes(&self, owner: Key, asset: AssetId) -> bool {
        let mut first = Key([0; 32]);
        first.0[..owner.family().len()].copy_from_slice(owner.family());
        let debtors = self.debts.range((first, AssetId(0))..).map(|(debtor, _)| debtor);
        let mut family = debtors.take_while(|it| it.0.family() == owner.family());
        family.any(|it| it.1 == asset && it.0.is_related_to(&owner))
    }

    /// Only a closed ledger can settle its debts at once, so an open one takes no more until a repair.
    pub(super) fn require_room_for_debts(
        &self,
        context: &Context,
        more: usize,
    ) -> Result<(), Refusal> {
        let is_full = self.is_recovering() && self.debts.len() + more > GATE_DEBTS_MAX;
        if is_full && !context.closed { Err(Refusal::AwaitingRepair) } else { Ok(()) }
    }
}

impl Change<'_> {
    /// A debt in another ledger's asset would be in every later statement, and the venue would refuse those.
    pub(super) fn can_be_owed(&self, asset: AssetId) -> bool {
        self.ledger.funds.supply(asset).is_ok()
            || !self.context.version.has(wire::Change::DebtsNeedListedAssets)
    }

    /// How much of the debts their owners' own units will pay.
    pub(super) fn held_by_debtors(&self, asset: AssetId) -> Amount {
        let debts = self.gate.debts.iter().filter(|(debtor, _)| debtor.1 == asset);
        debts.map(|(it, debt)| self.ledger.funds.holders.held(it.0, asset).min(*debt)).sum()
    }

    pub(super) fn add_debt(&mut self, owner: Key, asset: AssetId, amount: Amount) {
        let debt = self.gate.debts.entry((owner, asset)).or_default();
        *debt = clamp(debt.wide() + amount.wide());
        self.collect_debt(owner, asset);
        if self.gate.debts.len() > GATE_DEBTS_MAX {
            self.settle_debts();
        }
    }

    /// Burns the owner's free units for its debt, if it has one.
    pub(super) fn collect_debt(&mut self, owner: Key, asset: AssetId) {
        let Some(debt) = self.gate.debts.remove(&(owner, asset)) else { return };
        if let left @ Amount(1..) = debt - self.burn_free(owner, (owner, asset), debt) {
            self.gate.debts.insert((owner, asset), left);
        }
    }

    pub(super) fn settle_debts(&mut self) {
        // A lien may have ended since.
        for (owner, asset) in Vec::from_iter(self.gate.debts.keys().copied()) {
            self.collect_debt(owner, asset);
        }
        let debts = std::mem::take(&mut self.gate.debts);
        let families = self.families_of(&debts);
        let mut waiting = BTreeMap::<Family, Vec<(Key, u64)>>::new();
        for it in self.gate.queued.values().rev() {
            waiting.entry(family_of(&(it.owner, it.asset))).or_default().push((it.owner, it.id));
        }
        for (debtor @ (owner, asset), mut left) in debts {
            // A relative's debt may have refunded one of its redemptions.
            left -= self.burn_free(owner, debtor, left);
            let family = families[&family_of(&debtor)].iter().copied();
            let relatives = family.filter(|it| *it != owner && it.is_related_to(&owner));
            for relative in relatives.clone() {
                left -= self.burn_free(relative, debtor, left);
            }
            if let Some(waiting) = waiting.get(&family_of(&debtor))
                && self.context.version.has(wire::Change::DebtsCancelRedemptions)
            {
                left -= self.burn_redeemed(waiting, debtor, left);
            }
            left -= self.burn_locked(owner, debtor, left);
            let pool = self.ledger.funds.supply(asset).map_or(Amount::ZERO, |it| it.pool);
            for relative in relatives {
                left -= self.burn_locked(relative, debtor, left - left.min(pool));
            }
            if left > Amount::ZERO {
                self.pass_debt(debtor, left);
            }
        }
    }

    /// The holders and redeemers in each debtor's family, with isolated accounts last. No index leads from a
    /// sub-account to its parent, so this reads every holder once, as the statement reads every lien.
    fn families_of(&self, debts: &BTreeMap<Debtor, Amount>) -> BTreeMap<Family, Vec<Key>> {
        let empty = debts.keys().map(|debtor| (family_of(debtor), vec![]));
        let mut families = BTreeMap::from_iter(empty);
        if !families.is_empty() {
            let redeemers = self.gate.queued.values().map(|it| (it.owner, it.asset));
            for holding in self.ledger.funds.holders.holdings().copied().chain(redeemers) {
                families.entry(family_of(&holding)).and_modify(|it| it.push(holding.0));
            }
        }
        let order = |it: &Key| (it.as_sub_account().is_some_and(|it| it.market.is_some()), *it);
        for family in families.values_mut() {
            family.sort_unstable_by_key(order);
            family.dedup();
        }
        families
    }

    /// Burns as much of `most` as `payer` has free, and returns how much that is.
    fn burn_free(&mut self, payer: Key, (owner, asset): Debtor, most: Amount) -> Amount {
        let amount = most.min(self.ledger.funds.balance(payer, asset));
        if amount > Amount::ZERO {
            let reference = &if payer == owner { String::new() } else { owner.to_string() };
            let subject = Subject { reference, ..Subject::holding(payer, asset) };
            self.post(GateEntryKind::DebtBurned, subject, amount);
            self.gate.books(asset).surplus += amount.wide();
        }
        amount
    }

    /// The same from the redemptions of its family that are `waiting`: its own first, and the newest first.
    fn burn_redeemed(&mut self, waiting: &[(Key, u64)], debtor: Debtor, most: Amount) -> Amount {
        let (mut lacking, owner) = (most, debtor.0);
        let own = waiting.iter().filter(|it| it.0 == owner);
        let others = waiting.iter().filter(|it| it.0 != owner && it.0.is_related_to(&owner));
        for &(payer, id) in own.chain(others) {
            if lacking == Amount::ZERO {
                break;
            }
            let Some(it) = self.gate.queued.remove(&id) else { continue };
            self.gate.books(it.asset).unpaid -= it.amount;
            self.post(GateEntryKind::RedemptionRefunded, Subject::redemption(&it), it.amount);
            lacking -= self.burn_free(payer, debtor, lacking);
        }
        most - lacking
    }

    /// The same from its liens.
    fn burn_locked(&mut self, payer: Key, debtor @ (_, asset): Debtor, most: Amount) -> Amount {
        let mut lacking = most;
        let mut liens =
            Vec::from_iter(self.ledger.liens.owned_by(&payer).filter(|it| it.asset == asset));
        if self.context.version.has(wire::Change::DebtsTakeExpiringLiens) {
            liens.sort_by_key(|it| it.expiry);
        }
        let takings = Vec::from_iter(liens.into_iter().map_while(|lien| {
            let amount = lien.remaining.min(lacking);
            lacking -= amount;
            (amount > Amount::ZERO).then_some((lien, amount))
        }));
        for (lien, amount) in takings {
            self.ledger.take_from(self.context, lien, amount, LienChange::Released);
        }
        self.burn_free(payer, debtor, most - lacking)
    }

    /// What the pool lacks leaves the reserve short. The repair gives its value to the insurance fund.
    fn pass_debt(&mut self, (owner, asset): Debtor, amount: Amount) {
        let burned = self.ledger.funds.burn_pooled(self.context, asset, amount);
        let books = self.gate.books(asset);
        books.count_burned(burned);
        books.surplus += burned.wide();
        self.ledger.totals.by_owner.add_paid(owner, asset, amount);
        self.record(GateEntryKind::DebtPassed, Subject::holding(owner, asset), amount);
    }
}
