//! The gate after a restore, which takes its cursor back and revives units that were redeemed.
//!
//! The signers report the log again, which credits lost deposits once more and shows lost payments.
//! Lost blocks may also have issued a window of slots past the log's end, so those are spent on
//! nothing. Each lost payment is burned from its owner's free units and liens. The rest is a debt,
//! which the pool pays just before the statement. It counts as a payout, so the venue takes it from
//! the owner's cash and does not pay again for a payout that has already been redeemed.

use ledger::Context;
use wire::{Amount, AssetId, GATE_DEBTS_MAX, GateEntryKind, GatePhase, Key, LienChange, Stamp};

use super::books::clamp;
use super::{Change, Gate, Subject};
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
                for ((owner, asset), amount) in std::mem::take(&mut change.gate.debts) {
                    change.pass_debt(owner, asset, amount);
                }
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

impl Change<'_> {
    pub(super) fn add_debt(&mut self, owner: Key, asset: AssetId, amount: Amount) {
        let debt = self.gate.debts.entry((owner, asset)).or_default();
        *debt = clamp(debt.wide() + amount.wide());
        self.collect_debt(owner, asset);
        if self.gate.debts.len() > GATE_DEBTS_MAX
            && let Some(amount) = self.gate.debts.remove(&(owner, asset))
        {
            self.pass_debt(owner, asset, amount);
        }
    }

    /// Burns what the owner has of its debt, if it has one. The link is frozen while there is any, and
    /// the statement will tell the venue what the liens hold.
    pub(super) fn collect_debt(&mut self, owner: Key, asset: AssetId) {
        let Some(debt) = self.gate.debts.remove(&(owner, asset)) else { return };
        let mut lacking = debt - debt.min(self.ledger.funds.balance(owner, asset));
        let liens = self.ledger.liens.owned_by(&owner).filter(|it| it.asset == asset);
        let takings = Vec::from_iter(liens.map_while(|lien| {
            let amount = lien.remaining.min(lacking);
            lacking -= amount;
            (amount > Amount::ZERO).then_some((lien, amount))
        }));
        for (lien, amount) in takings {
            self.ledger.take_from(self.context, lien, amount, LienChange::Released);
        }
        if lacking < debt {
            self.post(GateEntryKind::DebtBurned, Subject::holding(owner, asset), debt - lacking);
            self.gate.books(asset).surplus += (debt - lacking).wide();
        }
        if lacking > Amount::ZERO {
            self.gate.debts.insert((owner, asset), lacking);
        }
    }

    /// What the pool lacks leaves the reserve short. The repair gives its value to the insurance fund.
    fn pass_debt(&mut self, owner: Key, asset: AssetId, amount: Amount) {
        let burned = self.ledger.funds.burn_pooled(self.context, asset, amount);
        let books = self.gate.books(asset);
        books.count_burned(burned);
        books.surplus += burned.wide();
        self.ledger.totals.by_owner.add_paid(owner, asset, amount);
        self.record(GateEntryKind::DebtPassed, Subject::holding(owner, asset), amount);
    }
}
