//! The signers' reports of the outside's log. One takes effect whole, once enough of them agree.

use ledger::Context;
use wire::{
    Done, GATE_CALLS_MAX, GateItem, GateReport, GateReserve, GateVote, Key, Outcome, Refusal,
};

use super::{Change, Gate};
use crate::Collateral;

impl Collateral {
    pub(crate) fn attest(
        &mut self,
        context: &mut Context,
        signer: Key,
        report: &GateReport,
    ) -> Outcome {
        self.gate()?.require_signer(signer)?;
        self.gate()?.require_next(report)?;
        self.gate()?.require_room_for_debts(context, report.items.len())?;
        Ok(self.change_gate(context, |change| {
            let heard = change.gate.heard.iter_mut().filter(|it| it.signer == signer);
            heard.for_each(|it| it.heard_at = change.context.block.stamp);
            let votes = change.gate.vote(signer, report);
            let applied = votes >= change.gate.terms.threshold;
            if applied {
                change.apply(report);
            }
            Done::Attested { votes, applied }
        }))
    }
}

impl Gate {
    fn require_next(&self, report: &GateReport) -> Result<(), Refusal> {
        let cursor = self.progress.cursor;
        if (report.restore, report.after) != (self.progress.restore, cursor) {
            return Err(Refusal::CursorMoved { cursor });
        }
        let (mut next, mut calls) = (self.progress.next_slot, self.calls.len());
        for item in &report.items {
            match *item {
                GateItem::Used { slot, .. } => {
                    let cause = format_args!("slot {next} must be reported next, and not {slot}");
                    Refusal::unless(slot == next, cause)?;
                    next += 1;
                }
                GateItem::Call { .. } => calls += usize::from(!self.is_recovering()),
                GateItem::Deposit { .. } => {}
            }
        }
        Refusal::unless_within("calls that wait for a slot", calls, GATE_CALLS_MAX)
    }

    /// Replaces the signer's vote, and returns how many agree with it.
    fn vote(&mut self, signer: Key, report: &GateReport) -> u8 {
        let report = report.digest();
        self.votes.retain(|it| it.signer != signer);
        self.votes.push(GateVote { signer, report });
        self.votes.iter().filter(|it| it.report == report).count() as u8
    }
}

impl Change<'_> {
    fn apply(&mut self, report: &GateReport) {
        for item in &report.items {
            self.gate.digest = item.extend(self.gate.digest);
            match *item {
                GateItem::Deposit { asset, ref to, amount, ref reference } => {
                    self.deposit(asset, to, amount, reference);
                }
                GateItem::Used { ref redemption, succeeded, ref reference, .. } => {
                    self.use_slot(redemption.as_ref(), succeeded, reference);
                }
                // Lost blocks may have given it a slot, and no slot is free for it until the recovery ends.
                GateItem::Call { .. } if self.gate.is_recovering() => {}
                GateItem::Call { ref call } => self.gate.calls.push_back(call.clone()),
            }
        }
        for &GateReserve { asset, held, payable } in &report.reserves {
            let books = self.gate.books(asset);
            // Anyone can park more than a report can count, so its greatest amount means at least that.
            let owed = books.owed(self.ledger.funds.minted(asset));
            let held = if held.0 == u64::MAX { owed.max(held.wide()) } else { held.wide() };
            books.surplus = held - owed;
            books.payable = payable;
        }
        self.gate.votes.clear();
        self.gate.progress.cursor = report.upto;
        self.gate.progress.mark.clone_from(&report.mark);
        self.gate.advance_recovery(report.at_end);
        self.gate.announce(self.context);
    }
}
