//! After a restore, no link is repaired until every slot that lost blocks could have issued is spent.
//! What those paid is burned from its owners and their relatives, and the rest counts as paid to them in the statement.

use std::collections::{BTreeMap, BTreeSet};

use wire::*;

use super::payments::about;
use super::{Gate, entry, units};
use crate::collateral::{Collateral, plus};
use crate::family::{are_relatives, isolated_in};
use crate::money::Executed;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};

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
            gate.is_closed = true;
        }
        let may_stay_behind = self.changed.version.has(Change::ReopeningWithoutGate);
        for operation in block.operations() {
            let reopens = matches!(operation, Operation::Reopen { .. });
            if !reopens && !matches!(operation, Operation::RepairLink { .. }) {
                continue;
            }
            let is_left_behind = matches!(operation, Operation::Reopen { abandoned, .. } if abandoned.contains(&self.id));
            self.with_gate(out, |ledger, gate, out| {
                let phase = gate.progress.phase;
                let may_recover =
                    may_stay_behind && if reopens { is_left_behind } else { !gate.is_closed };
                gate.is_closed &= !reopens;
                require!(
                    out,
                    !phase.is_recovering() || may_recover,
                    WrongRepair,
                    "the ledger was repaired or reopened while its gate was {phase:?}"
                );
                if reopens && phase.is_recovering() {
                    return;
                }
                ledger.settle_debts(gate, out);
                gate.progress.phase = if reopens { GatePhase::Open } else { phase };
            });
        }
        // A gate that has recovered on an open ledger opens by itself.
        if let (Some(gate), Some(said)) = (&mut self.gate, &self.changed.first_progress)
            && (gate.progress.phase, said.phase) == (GatePhase::Recovered, GatePhase::Open)
            && may_stay_behind
            && !gate.is_closed
        {
            gate.progress.phase = GatePhase::Open;
        }
    }

    /// The units of `asset` that debtors hold, up to their debts.
    pub(super) fn due_to_be_burned(&self, gate: &Gate, asset: AssetId) -> Wide {
        if gate.debts.is_empty() || !self.changed.version.has(Change::DebtsLeaveRoom) {
            return ZERO;
        }
        let mut locked = BTreeMap::<Key, Wide>::new();
        for lien in self.liens.values().filter(|it| it.asset == asset) {
            *locked.entry(lien.owner).or_default() += wide(lien.remaining);
        }
        let held = |owner| self.free_of(owner, asset) + locked.get(&owner).copied().unwrap_or(ZERO);
        let debts = gate.debts.iter().filter(|(it, _)| it.1 == asset);
        debts.fold(ZERO, |sum, (it, debt)| sum + held(it.0).min(*debt))
    }

    /// Until the repair, a debt takes only its owner's free units.
    pub(super) fn collect_debt(
        &mut self,
        gate: &mut Gate,
        owner: Key,
        asset: AssetId,
        out: &mut Findings,
    ) {
        let Some(debt) = gate.debts.remove(&(owner, asset)) else { return };
        let left = debt - self.burn_for(gate, (owner, asset), owner, debt, out);
        gate.debts.extend((left > ZERO).then_some(((owner, asset), left)));
    }

    /// Each debt takes its family's free units and waiting redemptions, and then its owner's liens. Its
    /// relatives' liens pay only what the pool could not.
    pub(super) fn settle_debts(&mut self, gate: &mut Gate, out: &mut Findings) {
        for (owner, asset) in Vec::from_iter(gate.debts.keys().copied()) {
            self.collect_debt(gate, owner, asset, out);
        }
        if gate.debts.is_empty() {
            return;
        }
        let version = self.changed.version;
        let mut liens = BTreeMap::<_, BTreeSet<(Option<Height>, LienId)>>::new();
        liens.extend(gate.unpaid.values().map(|(it, _)| ((it.owner, it.asset), BTreeSet::new())));
        liens.extend(self.free.keys().map(|holding| (*holding, BTreeSet::new())));
        for lien in self.liens.values() {
            let turn = version.has(Change::DebtsTakeExpiringLiens).then_some(lien.expiry);
            liens.entry((lien.owner, lien.asset)).or_default().insert((turn, lien.id));
        }
        for (debtor @ (owner, asset), mut debt) in std::mem::take(&mut gate.debts) {
            let mut first = owner;
            first.0[20..].fill(0);
            let family = liens.range((first, AssetId(0))..).map(|(holding, _)| *holding);
            let family = family.take_while(|(it, _)| it.0[..20] == owner.0[..20]);
            let relatives = family.filter(|it| it.1 == asset && are_relatives(owner, it.0));
            let mut relatives = Vec::from_iter(relatives.map(|(it, _)| it));
            relatives.sort_by_key(|it| isolated_in(*it).is_some());
            for &payer in [owner].iter().chain(&relatives) {
                debt -= self.burn_for(gate, debtor, payer, debt, out);
            }
            if version.has(Change::DebtsCancelRedemptions) {
                debt -= self.refund_for(gate, debtor, debt, out);
            }
            let pool = self.assets.get(&asset).map_or(ZERO, |it| it.pool);
            let payers = [(owner, ZERO)].into_iter().chain(relatives.iter().map(|it| (*it, pool)));
            for (payer, spared) in payers {
                let owned = liens.get(&(payer, asset)).into_iter().flatten().map(|it| &it.1);
                let freed = self.free_from(owned, debt - spared, out);
                debt -= self.burn_for(gate, debtor, payer, freed, out);
            }
            if debt > ZERO {
                self.pass_debt(gate, debtor, debt, out);
            }
        }
    }

    /// Refunds the family's redemptions that have no slot, until it has burned `most`. Returns how much it did.
    fn refund_for(
        &mut self,
        gate: &mut Gate,
        debtor @ (owner, asset): (Key, AssetId),
        most: Wide,
        out: &mut Findings,
    ) -> Wide {
        let waiting = gate.unpaid.values().rev().filter(|(_, slot)| slot.is_none()).map(|it| &it.0);
        let is_family = |it: &&Redemption| it.owner == owner || are_relatives(owner, it.owner);
        let mut waiting =
            Vec::from_iter(waiting.filter(|it| it.asset == asset).filter(is_family).cloned());
        waiting.sort_by_key(|it| it.owner != owner);
        let mut burned = ZERO;
        for it in waiting {
            if burned < most {
                gate.unpaid.remove(&it.id);
                gate.totals(asset).unpaid -= wide(it.amount);
                self.post(gate, about(GateEntryKind::RedemptionRefunded, &it), out);
                burned += self.burn_for(gate, debtor, it.owner, most - burned, out);
            }
        }
        burned
    }

    /// Frees up to `most` from the liens in turn, and returns how much.
    fn free_from<'a>(
        &mut self,
        liens: impl Iterator<Item = &'a LienId>,
        most: Wide,
        out: &mut Findings,
    ) -> Wide {
        let mut freed = ZERO;
        for id in liens {
            let Some(&lien) = self.liens.get(id) else { continue };
            let taken = units(most - freed).min(lien.remaining);
            if taken > Amount::ZERO {
                let (remaining, dropped) = (lien.remaining - taken, plus(lien.dropped, taken));
                self.store(Lien { remaining, dropped, ..lien });
                self.add_free(lien.owner, lien.asset, wide(taken), out);
                freed += wide(taken);
            }
        }
        freed
    }

    /// Burns up to `most` of `payer`'s free units for `owner`'s debt, and returns how many.
    fn burn_for(
        &mut self,
        gate: &mut Gate,
        (owner, asset): (Key, AssetId),
        payer: Key,
        most: Wide,
        out: &mut Findings,
    ) -> Wide {
        let burned = most.min(self.free_of(payer, asset));
        if burned > ZERO {
            let reference = Some(owner).filter(|it| *it != payer).map(|it| it.to_string());
            let blank = entry(GateEntryKind::DebtBurned, payer, asset, units(burned));
            self.post(gate, GateEntry { reference: reference.unwrap_or_default(), ..blank }, out);
        }
        burned
    }

    fn pass_debt(
        &mut self,
        gate: &mut Gate,
        (owner, asset): (Key, AssetId),
        debt: Wide,
        out: &mut Findings,
    ) {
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
