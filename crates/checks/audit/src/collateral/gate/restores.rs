//! After a restore, no link is repaired until every slot that lost blocks could have issued is spent.
//! What those paid is burned from its owners, and the rest counts as paid to them in the statement.

use wire::*;

use super::{Gate, entry, units};
use crate::collateral::{Collateral, plus};
use crate::money::Executed;
use crate::report::{Findings, require};
use crate::wide::{ZERO, wide};

impl Gate {
    pub(super) fn follow_recovery(&mut self, at_end: bool) {
        let GateProgress { phase, next_slot, .. } = &mut self.progress;
        if *phase == GatePhase::Reading && at_end {
            *phase = GatePhase::Spending { until: *next_slot + u64::from(self.terms.window) };
        } else if matches!(*phase, GatePhase::Spending { until } if until <= *next_slot) {
            *phase = GatePhase::Recovered;
        }
    }
}

impl Collateral {
    /// Must come before the block's statement is checked.
    pub(in crate::collateral) fn begin_block_at_gate(
        &mut self,
        block: &Executed,
        out: &mut Findings,
    ) {
        let events = &block.record.effects.events;
        self.changed.first_progress = events.iter().find_map(|event| match event {
            Event::GateMoved { progress } => Some(GateProgress::clone(progress)),
            _ => None,
        });
        let Some(gate) = &mut self.gate else { return };
        if let Some(Event::Restored { .. }) = events.first() {
            let now = block.record.block.stamp;
            (gate.progress.phase, gate.progress.restore) = (GatePhase::Unconfirmed, now);
            gate.newest_redemption = gate.newest_redemption.max(now.0);
            gate.unpaid.values_mut().for_each(|(_, slot)| *slot = None);
            gate.slots.clear();
            gate.votes.clear();
        }
        for operation in block.operations() {
            let reopens = matches!(operation, Operation::Reopen { .. });
            if !reopens && !matches!(operation, Operation::RepairLink { .. }) {
                continue;
            }
            self.with_gate(out, |ledger, gate, out| {
                let phase = gate.progress.phase;
                require!(
                    out,
                    !phase.is_recovering(),
                    WrongRepair,
                    "the ledger was repaired or reopened while its gate was {phase:?}"
                );
                for (owner, asset) in Vec::from_iter(gate.debts.keys().copied()) {
                    ledger.pass_debt(gate, owner, asset, out);
                }
                gate.progress.phase = if reopens { GatePhase::Open } else { phase };
            });
        }
    }

    /// Takes from the owner's liens, oldest first, what its free units leave of its debt.
    pub(super) fn collect_debt(
        &mut self,
        gate: &mut Gate,
        owner: Key,
        asset: AssetId,
        out: &mut Findings,
    ) {
        let Some(debt) = gate.debts.remove(&(owner, asset)) else { return };
        if self.free_of(owner, asset) < debt {
            let owned = self.liens.values().filter(|it| (it.owner, it.asset) == (owner, asset));
            let mut owned = Vec::from_iter(owned.copied());
            owned.sort_unstable_by_key(|it| it.id);
            for lien in owned {
                let taken = units(debt - self.free_of(owner, asset)).min(lien.remaining);
                if taken > Amount::ZERO {
                    let (remaining, dropped) = (lien.remaining - taken, plus(lien.dropped, taken));
                    self.store(Lien { remaining, dropped, ..lien });
                    self.add_free(owner, asset, wide(taken), out);
                }
            }
        }
        let burned = debt.min(self.free_of(owner, asset));
        if burned > ZERO {
            self.post(gate, entry(GateEntryKind::DebtBurned, owner, asset, units(burned)), out);
        }
        if burned < debt {
            gate.debts.insert((owner, asset), debt - burned);
        }
    }

    pub(super) fn pass_debt(
        &mut self,
        gate: &mut Gate,
        owner: Key,
        asset: AssetId,
        out: &mut Findings,
    ) {
        let Some(debt) = gate.debts.remove(&(owner, asset)) else { return };
        let burned = self.assets.get(&asset).map_or(ZERO, |it| it.pool.min(debt));
        if burned > ZERO {
            self.add_to_pool(asset, -burned, out);
            self.assets.entry(asset).or_default().minted -= burned;
            gate.totals(asset).burned += burned;
        }
        self.totals.add_paid(owner, asset, units(debt));
        self.post(gate, entry(GateEntryKind::DebtPassed, owner, asset, units(debt)), out);
    }
}
