//! What the outside paid in blocks that a restore lost, and so must be burned again.
//!
//! The owner's free units are burned at once. The rest waits for the repair, since a lost deposit or
//! assignment may yet bring it. It then comes from the first of these that has it:
//!
//! 1. The free units of the owner and of its relatives, since one key moves units between them.
//! 2. The owner's liens.
//! 3. The pool. That counts as a payout, so the venue takes it from the owner's cash and does not pay
//!    again for a payout that was already redeemed. Its operators can charge a shortfall to a relative.
//! 4. The relatives' liens, which may back other positions, and so pay only what would leave the reserve short.
//!
//! The link is frozen while there is any debt, and the statement tells the venue what the liens hold.

use std::collections::BTreeMap;

use wire::{Amount, AssetId, GATE_DEBTS_MAX, GateEntryKind, Key, LienChange};

use super::books::clamp;
use super::{Change, Subject};

/// Who owes, and in what.
type Debtor = (Key, AssetId);

/// A parent with its sub-accounts, as holders of one asset.
type Family = (Vec<u8>, AssetId);

fn family_of((owner, asset): &(Key, AssetId)) -> Family {
    (owner.family().to_vec(), *asset)
}

impl Change<'_> {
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
        for (debtor @ (owner, asset), mut left) in debts {
            let family = families[&family_of(&debtor)].iter().copied();
            let relatives = family.filter(|it| *it != owner && it.is_related_to(&owner));
            for relative in relatives.clone() {
                left -= self.burn_free(relative, debtor, left);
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

    /// The holders in each debtor's family, with isolated accounts last. No index leads from a
    /// sub-account to its parent, so this reads every holder once, as the statement reads every lien.
    fn families_of(&self, debts: &BTreeMap<Debtor, Amount>) -> BTreeMap<Family, Vec<Key>> {
        let empty = debts.keys().map(|debtor| (family_of(debtor), vec![]));
        let mut families = BTreeMap::from_iter(empty);
        if !families.is_empty() {
            for holding @ (holder, _) in self.ledger.funds.holders.holdings() {
                families.entry(family_of(holding)).and_modify(|it| it.push(*holder));
            }
        }
        let order = |it: &Key| (it.as_sub_account().is_some_and(|it| it.market.is_some()), *it);
        families.values_mut().for_each(|it| it.sort_unstable_by_key(order));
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

    /// The same from its liens, oldest first.
    fn burn_locked(&mut self, payer: Key, debtor @ (_, asset): Debtor, most: Amount) -> Amount {
        let mut lacking = most;
        let liens = self.ledger.liens.owned_by(&payer).filter(|it| it.asset == asset);
        let takings = Vec::from_iter(liens.map_while(|lien| {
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
