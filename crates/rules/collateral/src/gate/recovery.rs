//! The gate after a restore, which takes its cursor back and revives units that were redeemed.
//!
//! The signers report the log again, which credits lost deposits once more and shows lost payments.
//! Lost blocks may also have issued a window of slots past the log's end, so those are spent on
//! nothing. Each lost payment is its owner's [debt](super::debts) until the repair.
//!
//! The ledger is closed meanwhile, unless the operators reopened it without the gate, or set the gate
//! only afterwards. Then nothing is redeemed, and only the units that are in question cannot move.

use ledger::Context;
use wire::{Amount, AssetId, GateAsset, GatePhase, Key, Refusal, Stamp};

use super::{Change, Gate};
use crate::Collateral;
use crate::funds::Funds;

impl Collateral {
    /// Must be called before a block makes its statement.
    pub(crate) fn begin_block_at_gate(&mut self, context: &mut Context) {
        let Some(gate) = &self.gate else { return };
        let opens = gate.progress.phase == GatePhase::Recovered && !context.closed;
        // The link is frozen in both cases, so liens can pay.
        let settles = !context.repairs.is_empty() || opens && !context.abandoned.is_empty();
        if context.restored {
            self.change_gate(context, |Change { gate, context, .. }| {
                gate.restore(context.block.stamp);
                gate.announce(context);
            });
        } else if opens || settles && !gate.debts.is_empty() {
            self.change_gate(context, |change| {
                if settles {
                    change.settle_debts();
                }
                if opens {
                    change.gate.progress.phase = GatePhase::Open;
                    change.gate.announce(change.context);
                }
            });
        }
    }

    /// Keeps units where they are on an open ledger, while they may be ones that were paid out already.
    pub(crate) fn require_unrevived(
        &self,
        context: &Context,
        owner: Key,
        asset: AssetId,
    ) -> Result<(), Refusal> {
        let Some(gate) = self.gate.as_ref().filter(|_| !context.closed) else { return Ok(()) };
        // The log has each deposit before the payment of its units.
        let has_credited = || gate.books.get(&asset).is_some_and(|it| it.credited > Amount::ZERO);
        if gate.progress.phase == GatePhase::Reading && has_credited() {
            return Err(Refusal::CLOSED);
        }
        if gate.family_owes(owner, asset) { Err(Refusal::AwaitingRepair) } else { Ok(()) }
    }
}

impl Gate {
    /// An asset with no supply has no units that a restore could have revived.
    pub fn has_unread_payments(&self, funds: &Funds) -> bool {
        let has_supply = |it: &GateAsset| funds.minted(it.asset) > Amount::ZERO;
        match self.progress.phase {
            GatePhase::Unconfirmed => true,
            GatePhase::Reading => self.terms.assets.iter().any(has_supply),
            _ => false,
        }
    }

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
