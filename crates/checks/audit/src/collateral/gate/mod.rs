//! A ledger's gate, worked out again from the signers' reports and the owners' commands.
//!
//! The model keeps each asset's reserve as the outside would, by adding up deposits and payments. It
//! takes from the ledger only which redemption got which slot, and checks that the choice was allowed.

mod deposits;
mod payments;
mod reserves;
mod restores;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::Collateral;
use crate::Check;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Gate {
    terms: GateTerms,
    progress: GateProgress,
    votes: BTreeMap<Key, Hash>,
    totals: BTreeMap<AssetId, Totals>,
    /// Every redemption that has been burned and is neither paid nor refunded, with its slot.
    unpaid: BTreeMap<u64, (Redemption, Option<u64>)>,
    /// The redemption in each slot that has one.
    slots: BTreeMap<u64, u64>,
    newest_redemption: u64,
    /// What is left of each parked deposit, and its reference.
    parked: BTreeMap<(AssetId, u64), (Wide, String)>,
    debts: BTreeMap<(Key, AssetId), Wide>,
    /// The short reserves, as the venue was last told.
    told: BTreeMap<AssetId, Rate>,
    /// Whether this run of the audit has seen a restore, and no reopening since.
    #[borsh(skip)]
    is_closed: bool,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Totals {
    credited: Wide,
    burned: Wide,
    parked: Wide,
    unpaid: Wide,
    /// Less the units that the issuer minted by hand, which are taken to be backed.
    reserve: Wide,
}

impl Totals {
    /// What the gate's own doings have made the outside owe.
    fn owed(&self) -> Wide {
        self.credited - self.burned + self.parked + self.unpaid
    }

    fn short(&self) -> Wide {
        (self.owed() - self.reserve).max(ZERO)
    }
}

impl Gate {
    fn new(terms: GateTerms, progress: GateProgress) -> Self {
        let (votes, totals, unpaid, slots, parked, debts, told) = Default::default();
        let newest_redemption = progress.restore.0;
        Self {
            terms,
            progress,
            votes,
            totals,
            unpaid,
            slots,
            newest_redemption,
            parked,
            debts,
            told,
            is_closed: false,
        }
    }

    pub(super) fn import(view: GateView) -> Self {
        let mut gate = Self::new(view.terms, view.progress);
        gate.votes.extend(view.votes.iter().map(|it| (it.signer, it.report)));
        for it in view.books {
            let [credited, burned, parked, unpaid] =
                [it.credited, it.burned, it.parked, it.unpaid].map(wide);
            let mut totals = Totals { credited, burned, parked, unpaid, reserve: ZERO };
            totals.reserve = totals.owed() + wide(it.reserve) - wide(it.owed);
            gate.totals.insert(it.asset, totals);
        }
        for GateSlot { slot, purpose, .. } in view.slots {
            if let SlotPurpose::Pay { redemption } = purpose {
                gate.slots.insert(slot, redemption.id);
                gate.unpaid.insert(redemption.id, (redemption, Some(slot)));
            }
        }
        gate
    }

    /// An exported state does not say what the venue was told, so that is taken to be true.
    pub(super) fn import_told(&mut self, short_reserves: BTreeMap<AssetId, Rate>) {
        self.told = short_reserves;
    }

    pub(super) fn import_backlog(&mut self, GateBacklog { queued, parked, debts }: &GateBacklog) {
        self.unpaid.extend(queued.iter().map(|it| (it.id, (it.clone(), None))));
        self.debts.extend(debts.iter().map(|it| ((it.owner, it.asset), wide(it.amount))));
        for it in parked {
            self.parked.insert((it.asset, it.deposit), (wide(it.amount), it.reference.clone()));
        }
    }

    fn totals(&mut self, asset: AssetId) -> &mut Totals {
        self.totals.entry(asset).or_default()
    }

    fn require_signer(&self, signer: Key, out: &mut Findings) {
        let may_sign =
            self.terms.signers.contains(&signer) && self.progress.phase != GatePhase::Unconfirmed;
        require!(out, may_sign, Unauthorised, "{signer} signed for the gate");
    }
}

/// An entry about no deposit or redemption. Its free balance is checked with the other events.
fn entry(kind: GateEntryKind, owner: Key, asset: AssetId, amount: Amount) -> GateEntry {
    let (owner, free, reference) = (Some(owner), Amount::ZERO, String::new());
    GateEntry { kind, owner, asset, amount, free, number: None, slot: None, reference }
}

fn units(amount: Wide) -> Amount {
    Amount(amount.0.clamp(0, u64::MAX.into()) as u64)
}

impl Collateral {
    pub(super) fn is_gated(&self, asset: AssetId) -> bool {
        self.gate.as_ref().is_some_and(|it| it.terms.of(asset).is_some())
    }

    fn with_gate(
        &mut self,
        out: &mut Findings,
        work: impl FnOnce(&mut Self, &mut Gate, &mut Findings),
    ) {
        let Some(mut gate) = self.gate.take() else {
            return out.violate(Check::WrongGate, "a command ran at a gate that was never set");
        };
        work(self, &mut gate, out);
        self.gate = Some(gate);
    }

    fn supply_of(&self, asset: AssetId) -> Wide {
        self.assets.get(&asset).map_or(ZERO, |it| it.minted)
    }

    /// Expects `entry`, and mints or burns what it moves. A fee only changes hands.
    fn post(&mut self, gate: &mut Gate, entry: GateEntry, out: &mut Findings) {
        let GateEntry { kind, owner, asset, amount, .. } = entry;
        self.changed.entries.push(entry);
        let (Some(owner), sign @ (-1 | 1)) = (owner, kind.sign()) else { return };
        self.add_free(owner, asset, wide(amount) * Wide(sign), out);
        self.assets.entry(asset).or_default().minted += wide(amount) * Wide(sign);
        match kind {
            GateEntryKind::RedemptionFee | GateEntryKind::FeeEarned => {}
            _ if sign > 0 => gate.totals(asset).credited += wide(amount),
            _ => gate.totals(asset).burned += wide(amount),
        }
    }

    pub(super) fn set_gate(&mut self, terms: &GateTerms, cursor: Option<u64>, out: &mut Findings) {
        let sound = terms.check(self.gate.as_ref().map(|it| &it.terms));
        require!(out, sound.is_ok(), WrongGate, "the gate's new terms are unsound: {sound:?}");
        let said = self.changed.first_progress.as_ref();
        let gate = self.gate.get_or_insert_with(|| {
            let is_restored = said.is_some_and(|it| it.phase != GatePhase::Open);
            let progress = GateProgress {
                phase: if is_restored { GatePhase::Unconfirmed } else { GatePhase::Open },
                restore: said.map_or(Stamp(0), |it| it.restore),
                cursor: 0,
                mark: String::new(),
                next_slot: terms.first_slot,
                deposits: 0,
            };
            Gate::new(terms.clone(), progress)
        });
        gate.terms.clone_from(terms);
        gate.votes.clear();
        if let Some(cursor) = cursor {
            (gate.progress.cursor, gate.progress.mark) = (cursor, String::new());
        }
        if gate.progress.phase == GatePhase::Unconfirmed {
            gate.progress.phase = GatePhase::Reading;
        }
    }

    pub(super) fn attest(
        &mut self,
        signer: Key,
        report: &GateReport,
        told: &Done,
        out: &mut Findings,
    ) {
        self.with_gate(out, |ledger, gate, out| {
            gate.require_signer(signer, out);
            let GateProgress { restore, cursor, .. } = gate.progress;
            let GateReport { after, upto, .. } = *report;
            let follows = (report.restore, after) == (restore, cursor)
                && (upto > after || upto == after && report.items.is_empty());
            require!(
                out,
                follows,
                WrongGate,
                "a report from {after} to {upto} counted, with the cursor at {cursor}"
            );
            let digest = report.digest();
            gate.votes.insert(signer, digest);
            let votes = gate.votes.values().filter(|it| **it == digest).count() as u8;
            let applied = votes >= gate.terms.threshold;
            let due = Done::Attested { votes, applied };
            require!(out, *told == due, WrongGate, "a signer was told {told:?}, and not {due:?}");
            if applied {
                ledger.apply_report(gate, report, out);
            }
        });
    }

    fn apply_report(&mut self, gate: &mut Gate, report: &GateReport, out: &mut Findings) {
        for item in &report.items {
            match *item {
                GateItem::Deposit { asset, ref to, amount, ref reference } => {
                    self.deposit(gate, (asset, amount), to, reference, out)
                }
                GateItem::Used { slot, ref redemption, succeeded, ref reference } => {
                    self.use_slot(gate, slot, (redemption.as_ref(), succeeded), reference, out)
                }
                GateItem::Call { .. } => {}
            }
        }
        for &GateReserve { asset, held, .. } in &report.reserves {
            let (supply, totals) = (self.supply_of(asset), gate.totals(asset));
            totals.reserve = wide(held) - (supply - totals.credited + totals.burned);
            // The greatest amount stands for any that is greater.
            if held.0 == u64::MAX {
                totals.reserve = totals.reserve.max(totals.owed());
            }
        }
        gate.votes.clear();
        (gate.progress.cursor, gate.progress.mark) = (report.upto, report.mark.clone());
        gate.follow_recovery(report.at_end);
    }

    /// The block's entries must be exactly those that its commands call for, in their order.
    pub(super) fn end_block_at_gate(&mut self, events: &[Event], out: &mut Findings) {
        let (mut due, mut progress) = (std::mem::take(&mut self.changed.entries).into_iter(), None);
        for event in events {
            match event {
                Event::Gate { entry } if entry.kind == GateEntryKind::RedemptionIssued => {
                    self.with_gate(out, |_, gate, out| gate.issue(entry, out));
                }
                Event::Gate { entry } => {
                    let due = due.next().map(|it| GateEntry { free: entry.free, ..it });
                    let is_due = due.as_ref() == Some(entry);
                    require!(
                        out,
                        is_due,
                        WrongGate,
                        "the gate recorded {entry:?}, and not {due:?}"
                    );
                }
                Event::GateMoved { progress: said } => progress = Some(&**said),
                _ => {}
            }
        }
        for entry in due {
            out.violate(Check::WrongGate, format_args!("the gate did not record {entry:?}"));
        }
        let model = self.gate.as_ref().map(|it| &it.progress);
        let agrees = progress.is_none() || progress == model;
        require!(out, agrees, WrongGate, "the gate stands at {progress:?}, and not {model:?}");
    }

    pub(super) fn check_gate(&self, said: Option<&GateView>, out: &mut Findings) {
        let (Some(said), Some(gate)) = (said, &self.gate) else {
            let agrees = said.is_none() && self.gate.is_none();
            require!(out, agrees, WrongView, "the gate is shown as {said:?}");
            return;
        };
        let slots = said.slots.iter().filter_map(|it| Some((it.slot, it.purpose.redemption()?)));
        // A replica leaves out the last slots, from the first payment that no observer has yet.
        let shown = gate.slots.range(..gate.progress.next_slot + said.slots.len() as u64);
        let agrees = (&said.terms, &said.progress) == (&gate.terms, &gate.progress)
            && slots.eq(shown.map(|(slot, id)| (*slot, &gate.unpaid[id].0)));
        require!(out, agrees, WrongView, "the gate's terms, cursor or slots are not {said:?}");
        for &books @ GateBooks { asset, payable, .. } in &said.books {
            let totals = gate.totals.get(&asset).copied().unwrap_or_default();
            let owed = self.supply_of(asset) + totals.parked + totals.unpaid;
            let [credited, burned] = [totals.credited, totals.burned].map(|it| Amount(it.0 as u64));
            let [parked, unpaid, owed, reserve] =
                [totals.parked, totals.unpaid, owed, owed + totals.reserve - totals.owed()]
                    .map(units);
            let due = GateBooks { asset, credited, burned, parked, unpaid, owed, reserve, payable };
            require!(out, books == due, WrongView, "the gate shows {books:?}, and not {due:?}");
        }
    }
}
