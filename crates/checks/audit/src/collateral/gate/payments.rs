//! Each redemption is burned once, has one slot at a time, and ends once: paid or refunded.

use wire::*;

use super::{Gate, entry};
use crate::Check;
use crate::collateral::Collateral;
use crate::report::{Findings, require};
use crate::wide::{ZERO, wide};

pub(super) fn about(kind: GateEntryKind, it: &Redemption) -> GateEntry {
    let (number, reference) = (Some(it.id), it.to.clone());
    GateEntry { number, reference, ..entry(kind, it.owner, it.asset, it.amount) }
}

impl Gate {
    pub(super) fn issue(&mut self, said: &GateEntry, out: &mut Findings) {
        let first = self.progress.next_slot;
        let is_free = |slot: &u64| {
            (first..first + u64::from(self.terms.window)).contains(slot)
                && !self.slots.contains_key(slot)
        };
        let may_issue = self.progress.phase == GatePhase::Open
            && self.totals.get(&said.asset).is_some_and(|it| it.short() == ZERO);
        let slot = said.slot.filter(|it| may_issue && is_free(it));
        match (said.number.and_then(|id| self.unpaid.get_mut(&id)), slot) {
            (Some((redemption, given @ None)), Some(slot))
                if *said
                    == (GateEntry {
                        free: said.free,
                        slot: Some(slot),
                        ..about(said.kind, redemption)
                    }) =>
            {
                *given = Some(slot);
                self.slots.insert(slot, redemption.id);
            }
            _ => out.violate(Check::WrongGate, format_args!("the gate could not issue {said:?}")),
        }
    }
}

impl Collateral {
    pub(in crate::collateral) fn redeem(
        &mut self,
        redemption: Redemption,
        (fee, fee_max): (Amount, Amount),
        out: &mut Findings,
    ) {
        self.with_gate(out, |ledger, gate, out| {
            let Redemption { id, asset, amount, .. } = redemption;
            let terms = gate.terms.of(asset);
            let is_allowed = terms.is_some_and(|it| amount >= it.minimum && fee == it.fee)
                && fee <= fee_max
                && gate.progress.phase == GatePhase::Open
                && gate.totals(asset).short() == ZERO
                && id > gate.newest_redemption
                && !gate.unpaid.contains_key(&id);
            require!(out, is_allowed, WrongGate, "the gate took {redemption:?} for a fee of {fee}");
            gate.newest_redemption = gate.newest_redemption.max(id);
            ledger.post(gate, about(GateEntryKind::Redemption, &redemption), out);
            if fee > Amount::ZERO {
                let paid = about(GateEntryKind::RedemptionFee, &redemption);
                let paid = GateEntry { amount: fee, ..paid };
                let (kind, owner) = (GateEntryKind::FeeEarned, gate.terms.fees_to);
                ledger.post(gate, paid.clone(), out);
                ledger.post(gate, GateEntry { kind, owner, ..paid }, out);
            }
            gate.totals(asset).unpaid += wide(amount);
            gate.unpaid.entry(id).or_insert((redemption, None));
        });
    }

    pub(in crate::collateral) fn endorse(
        &mut self,
        signer: Key,
        slot: u64,
        purpose: &SlotPurpose,
        out: &mut Findings,
    ) {
        self.with_gate(out, |_, gate, out| {
            gate.require_signer(signer, out);
            let issued = gate.slots.get(&slot).map(|id| &gate.unpaid[id].0);
            let is_issued = issued == purpose.redemption();
            require!(out, is_issued, WrongGate, "slot {slot} was endorsed for {purpose:?}");
        });
    }

    pub(in crate::collateral) fn cover(
        &mut self,
        owner: Key,
        asset: AssetId,
        amount: Amount,
        out: &mut Findings,
    ) {
        self.with_gate(out, |ledger, gate, out| {
            let short = gate.totals(asset).short();
            let is_needed = wide(amount) <= short;
            require!(out, is_needed, WrongGate, "{amount} was burned to cover {short}");
            ledger.post(gate, entry(GateEntryKind::ReserveCovered, owner, asset, amount), out);
        });
    }

    pub(super) fn use_slot(
        &mut self,
        gate: &mut Gate,
        slot: u64,
        (paid, succeeded): (Option<&Redemption>, bool),
        reference: &str,
        out: &mut Findings,
    ) {
        use GateEntryKind::*;
        let next = gate.progress.next_slot;
        require!(out, slot == next, WrongGate, "slot {slot} counted as used before slot {next}");
        gate.progress.next_slot += 1;
        let issued = gate.slots.remove(&next);
        if let Some((_, given)) = issued.and_then(|id| gate.unpaid.get_mut(&id)) {
            *given = None;
        }
        let Some(paid @ &wire::Redemption { id, owner, asset, amount, .. }) = paid else { return };
        let is_recovering = gate.progress.phase.is_recovering();
        let is_known = gate.unpaid.get(&id).is_some_and(|it| it.0 == *paid && it.1.is_none())
            && (is_recovering || issued == Some(id));
        let can_be_owed = self.assets.contains_key(&asset)
            || !self.changed.version.has(Change::DebtsNeedListedAssets);
        let kind = match (succeeded, is_known) {
            (true, true) => RedemptionPaid,
            (true, false) if is_recovering && can_be_owed => RedemptionForgotten,
            (true, false) => UnknownPayment,
            (false, true) => RedemptionRefunded,
            (false, false) => return,
        };
        if is_known {
            gate.unpaid.remove(&id);
            gate.totals(asset).unpaid -= wide(amount);
        }
        if succeeded {
            gate.totals(asset).reserve -= wide(amount);
        }
        let (slot, reference) = (Some(slot), reference.to_owned());
        let named = Some(owner).filter(|_| kind != UnknownPayment);
        self.post(gate, GateEntry { owner: named, slot, reference, ..about(kind, paid) }, out);
        if kind == RedemptionForgotten {
            *gate.debts.entry((owner, asset)).or_default() += wide(amount);
        }
        if matches!(kind, RedemptionForgotten | RedemptionRefunded) {
            self.collect_debt(gate, owner, asset, out);
        }
        if gate.debts.len() > GATE_DEBTS_MAX {
            self.settle_debts(gate, out);
        }
    }
}
