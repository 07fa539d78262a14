//! The gate after a restore, which takes its cursor back and revives units that were redeemed.
//!
//! The signers report the log again, which credits lost deposits once more and shows lost payments.
//! Lost blocks may also have issued a window of slots past the log's end, so those are spent on
//! nothing. Each lost payment is its owner's [debt](super::debts) until the repair.

use ledger::Context;
use wire::{GatePhase, Stamp};

use super::{Change, Gate};
use crate::Collateral;

impl Collateral {
    /// Must be called before a block makes its statement.
    pub(crate) fn begin_block_at_gate(&mut self, context: &mut Context) {
        let Some(phase) = self.gate.as_ref().map(|it| it.progress.phase) else { return };
        let (is_reopened, is_repaired) = (!context.closed, !context.repairs.is_empty());
        if context.restored {
            self.change_gate(context, |Change { gate, context, .. }| {
                gate.restore(context.block.stamp);
                gate.announce(context);
            });
        } else if phase == GatePhase::Recovered && (is_repaired || is_reopened) {
            self.change_gate(context, |change| {
                change.settle_debts();
                if is_reopened {
                    change.gate.progress.phase = GatePhase::Open;
                    change.gate.announce(change.context);
                }
            });
        }
    }
}

impl Gate {
    fn restore(&mut self, stamp: Stamp) {
        (self.progress.phase, self.progress.restore) = (GatePhase::Unconfirmed, stamp);
        // Fewer than one a microsecond were ever handed out.
        self.last_redemption = self.last_redemption.max(stamp.0);
        std::mem::take(&mut self.slots).into_iter().for_each(|it| self.withdraw(it));
        self.votes.clear();
        self.calls.clear();
    }

    /// Follows a report, which may have been `at_end` of the log.
    pub(super) fn advance_recovery(&mut self, at_end: bool) {
        let next = self.progress.next_slot;
        self.progress.phase = match self.progress.phase {
            GatePhase::Reading if at_end => {
                GatePhase::Spending { until: next + u64::from(self.terms.window) }
            }
            GatePhase::Spending { until } if next >= until => GatePhase::Recovered,
            phase => phase,
        };
    }
}
