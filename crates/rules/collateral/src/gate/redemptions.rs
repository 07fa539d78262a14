//! Redemptions: burning units, giving each payment a slot, and learning what became of it.

use std::collections::BTreeMap;

use ledger::Context;
use wire::{
    Amount, AssetId, Done, Endorsement, GATE_QUEUE_MAX, GateAsset, GateEntryKind, GatePhase,
    GateSlot, Key, Outcome, Redemption, Refusal, SlotPurpose, Stamp,
};

use super::{Change, Gate, Subject};
use crate::Collateral;

impl Collateral {
    pub(crate) fn redeem(
        &mut self,
        context: &mut Context,
        owner: Key,
        asset: AssetId,
        (amount, fee_max): (Amount, Amount),
        to: &str,
    ) -> Outcome {
        let gate = self.gate()?;
        let GateAsset { minimum, fee, .. } = gate.terms_of(asset)?;
        if gate.progress.phase != GatePhase::Open {
            return Err(Refusal::CLOSED);
        }
        self.require_unrevived(context, owner, asset)?;
        Refusal::unless(fee <= fee_max, format_args!("the fee is {fee}, which is over {fee_max}"))?;
        self.funds.require_free(owner, asset, amount)?;
        self.funds.require_free(owner, asset, amount + fee)?;
        Refusal::unless(amount >= minimum, format_args!("at least {minimum} must be redeemed"))?;
        if let short @ Amount(1..) = gate.books[&asset].short() {
            return Err(Refusal::ReserveShort { short });
        }
        Refusal::unless_within("redemptions that wait", gate.queued.len() + 1, GATE_QUEUE_MAX)?;

        Ok(self.change_gate(context, |change| {
            change.gate.last_redemption += 1;
            let id = change.gate.last_redemption;
            let redemption = Redemption { id, owner, asset, amount, to: to.to_owned() };
            let subject = Subject::redemption(&redemption);
            change.post(GateEntryKind::Redemption, subject, amount);
            change.gate.books(asset).unpaid += amount;
            if fee > Amount::ZERO {
                change.charge_fee(owner, subject, fee);
            }
            change.gate.queued.insert(id, redemption);
            Done::Redeemed { id, fee }
        }))
    }

    pub(crate) fn endorse(
        &mut self,
        context: &mut Context,
        signer: Key,
        (slot, purpose): (u64, &SlotPurpose),
        signature: &str,
    ) -> Result<(), Refusal> {
        let gate = self.gate()?;
        gate.require_signer(signer)?;
        let place = gate.slots.iter().position(|it| (it.slot, &it.purpose) == (slot, purpose));
        let unknown = || Refusal::invalid(format!("slot {slot} is not waiting with that purpose"));
        let place = place.ok_or_else(unknown)?;
        self.change_gate(context, |change| {
            let endorsements = &mut change.gate.slots[place].endorsements;
            endorsements.retain(|it| it.signer != signer);
            endorsements.push(Endorsement { signer, signature: signature.to_owned() });
        });
        Ok(())
    }

    pub(crate) fn cover(
        &mut self,
        context: &mut Context,
        owner: Key,
        asset: AssetId,
        amount: Amount,
    ) -> Result<(), Refusal> {
        let short = self.gate()?.books.get(&asset).map_or(Amount::ZERO, |it| it.short());
        Refusal::unless(amount <= short, format_args!("the reserve is only {short} short"))?;
        self.funds.require_free(owner, asset, amount)?;
        self.change_gate(context, |change| {
            change.post(GateEntryKind::ReserveCovered, Subject::holding(owner, asset), amount);
            change.gate.books(asset).surplus += amount.wide();
        });
        Ok(())
    }

    /// Ends a block.
    pub(crate) fn issue_slots(&mut self, context: &mut Context) {
        if self.gate.as_ref().is_some_and(|it| it.has_changed) {
            self.change_gate(context, |change| {
                change.issue_slots();
                change.gate.has_changed = false;
            });
        }
    }
}

impl Gate {
    pub(super) fn terms_of(&self, asset: AssetId) -> Result<GateAsset, Refusal> {
        let ungated = || Refusal::invalid("this asset does not go through the gate");
        self.terms.of(asset).copied().ok_or_else(ungated)
    }

    fn room(&self) -> usize {
        usize::from(self.terms.window) - self.slots.len()
    }

    fn first_free_slot(&self) -> u64 {
        self.progress.next_slot + self.slots.len() as u64
    }

    fn issue(&mut self, purpose: SlotPurpose) {
        let slot = self.first_free_slot();
        self.slots.push_back(GateSlot { slot, purpose, endorsements: vec![] });
    }

    /// Takes back a slot that the outside can no longer use. Signers ask for a call again if they must.
    pub(super) fn withdraw(&mut self, slot: GateSlot) {
        if let SlotPurpose::Pay { redemption } = slot.purpose {
            self.queued.insert(redemption.id, redemption);
        }
    }

    /// The oldest redemptions that the outside can pay now, as many as the window has room for.
    fn payable(&self, now: Stamp) -> Vec<u64> {
        let sound = self.books.iter().filter(|(_, books)| books.surplus >= 0);
        let limits = sound.map(|(id, books)| (*id, books.payable.map_or(i128::MAX, Amount::wide)));
        let mut spare = BTreeMap::from_iter(limits);
        for issued in self.slots.iter().filter_map(|it| it.purpose.redemption()) {
            spare.entry(issued.asset).and_modify(|it| *it -= issued.amount.wide());
        }
        let fits = |next: &&Redemption| {
            let left = spare.get_mut(&next.asset).filter(|it| **it >= next.amount.wide());
            let fits = left.map(|it| *it -= next.amount.wide()).is_some();
            if !fits && !self.waits.may_be_passed(next, now) {
                spare.remove(&next.asset);
            }
            fits
        };
        self.queued.values().filter(fits).take(self.room()).map(|it| it.id).collect()
    }
}

impl Change<'_> {
    fn charge_fee(&mut self, owner: Key, subject: Subject, fee: Amount) {
        let (asset, to) = (subject.asset, self.gate.terms.fees_to.expect("the terms were checked"));
        self.ledger.funds.burn(self.context, owner, asset, fee);
        self.record(GateEntryKind::RedemptionFee, subject, fee);
        self.ledger.funds.create(self.context, to, asset, fee);
        self.record(GateEntryKind::FeeEarned, Subject { owner: Some(to), ..subject }, fee);
        self.ledger.drop_keeper_if_empty(owner, asset);
    }

    fn issue_slots(&mut self) {
        match self.gate.progress.phase {
            GatePhase::Open => {}
            GatePhase::Spending { until } => {
                return (self.gate.first_free_slot()..until)
                    .for_each(|_| self.gate.issue(SlotPurpose::Empty));
            }
            _ => return,
        }
        while self.gate.room() > 0
            && let Some(call) = self.gate.calls.pop_front()
        {
            self.gate.issue(SlotPurpose::Call { call });
        }
        let now = self.context.block.stamp;
        for id in self.gate.payable(now) {
            let redemption = self.gate.queued.remove(&id).expect("it was just listed");
            let slot = Some(self.gate.first_free_slot());
            let subject = Subject { slot, ..Subject::redemption(&redemption) };
            self.record(GateEntryKind::RedemptionIssued, subject, redemption.amount);
            self.gate.issue(SlotPurpose::Pay { redemption });
        }
        if self.context.version.has(wire::Change::PassingEnds) {
            self.gate.waits.update(&self.gate.queued, self.gate.last_redemption, now);
        }
    }

    /// The outside has used its next slot. If that was for anything but the redemption that had the
    /// slot, that one waits for another.
    pub(super) fn use_slot(&mut self, paid: Option<&Redemption>, succeeded: bool, reference: &str) {
        let slot = Some(self.gate.progress.next_slot);
        self.gate.progress.next_slot += 1;
        let issued = self.gate.slots.pop_front();
        let was_issued = issued.as_ref().and_then(|it| it.purpose.redemption()) == paid;
        issued.into_iter().for_each(|it| self.gate.withdraw(it));
        let Some(paid @ &Redemption { id, owner, asset, amount, .. }) = paid else { return };

        let subject = Subject { slot, reference, ..Subject::redemption(paid) };
        // Lost blocks may have given a slot to any redemption that waits.
        let is_recovering = self.gate.is_recovering();
        let is_known = (was_issued || is_recovering) && self.gate.queued.get(&id) == Some(paid);
        if is_known {
            self.gate.queued.remove(&id);
            self.gate.books(asset).unpaid -= amount;
        }
        if succeeded {
            let books = self.gate.books(asset);
            books.count_paid(amount);
            books.surplus -= if is_known { 0 } else { amount.wide() };
        }
        match (is_known, succeeded) {
            (true, true) => self.record(GateEntryKind::RedemptionPaid, subject, amount),
            (true, false) => {
                self.post(GateEntryKind::RedemptionRefunded, subject, amount);
                self.collect_debt(owner, asset);
            }
            (false, true) if is_recovering && self.can_be_owed(asset) => {
                self.record(GateEntryKind::RedemptionForgotten, subject, amount);
                self.add_debt(owner, asset, amount);
            }
            // Whoever holds the outside's keys could name any owner, so nobody is charged.
            (false, true) => {
                let subject = Subject { owner: None, ..subject };
                self.record(GateEntryKind::UnknownPayment, subject, amount);
            }
            (false, false) => {}
        }
    }
}
