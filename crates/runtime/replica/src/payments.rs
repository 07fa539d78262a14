//! A gate's payment is shown only once an observer has it on disk.
//!
//! Signers and bridges pay the slots that a replica shows them, and no restore takes a payment back. So
//! a restore from the observers' newest copy loses no payment, even if all five replicas are gone.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use wire::{BlockInfo, GateSlot, GateView, SlotPurpose};

/// The term and number of a block.
pub type Position = (u64, u64);

/// For each slot that pays, its redemption and the first block in which this replica saw it there.
#[derive(Default)]
pub struct Payments(Mutex<BTreeMap<u64, (u64, Position)>>);

impl Payments {
    /// Takes out of `gate`, as of the block `at`, the first payment that none of the `copies` has, with
    /// all later slots.
    pub fn withhold(&self, at: BlockInfo, gate: &mut GateView, copies: &[Position]) {
        let (mut seen, mut shown) = (self.0.lock(), gate.slots.len());
        seen.retain(|slot, _| *slot >= gate.progress.next_slot);
        for (place, GateSlot { slot, purpose, endorsements }) in gate.slots.iter().enumerate() {
            let Some(redemption) = purpose.redemption() else { continue };
            let first = seen.get(slot).filter(|it| it.0 == redemption.id).map(|it| it.1);
            let first = first.unwrap_or((at.term, at.number));
            seen.insert(*slot, (redemption.id, first));
            // Most signers have been shown it already, by replicas that may have heard of more copies.
            let is_endorsed = endorsements.len() >= gate.terms.threshold.into();
            if !is_endorsed && !is_copied(first, at.term, copies) {
                shown = shown.min(place);
            }
        }
        let calls =
            gate.slots.drain(shown..).filter_map(|GateSlot { purpose, .. }| match purpose {
                SlotPurpose::Call { call } => Some(call),
                _ => None,
            });
        // Signers ask for a call again unless it has a slot or waits for one.
        gate.calls.splice(..0, calls);
    }
}

/// Whether a copy has `block`, in a ledger that is now in `term`. A restore uses numbers again, but the
/// blocks that it gave up have terms from before it, or from a clock that was further ahead.
fn is_copied(block: Position, term: u64, copies: &[Position]) -> bool {
    copies.iter().any(|copy| (block.0..=term).contains(&copy.0) && copy.1 >= block.1)
}

#[cfg(test)]
mod tests {
    use wire::*;

    use super::*;

    const TERM: u64 = 5_000_000;

    fn at(number: u64) -> BlockInfo {
        BlockInfo { term: TERM, number, ..BlockInfo::default() }
    }

    fn pay(id: u64) -> SlotPurpose {
        let (owner, asset, amount, to) = (Key::FUND, AssetId(0), Amount(1), String::new());
        SlotPurpose::Pay { redemption: Redemption { id, owner, asset, amount, to } }
    }

    fn call(name: &str) -> SlotPurpose {
        SlotPurpose::Call { call: name.into() }
    }

    /// It has three signers.
    fn gate(purposes: &[SlotPurpose]) -> GateView {
        let slot = |(slot, purpose)| GateSlot { slot, purpose, endorsements: vec![] };
        let (phase, restore, mark) = (GatePhase::Open, Stamp(0), String::new());
        GateView {
            terms: fixtures::gate_terms(&fixtures::deployment(1).assets[0], 3, Amount::MAX),
            progress: GateProgress { phase, restore, cursor: 0, mark, next_slot: 0, deposits: 0 },
            votes: vec![],
            books: vec![],
            slots: (0..).zip(purposes.to_vec()).map(slot).collect(),
            calls: vec!["last".into()],
            digest: Hash([0; 32]),
            heard: vec![],
        }
    }

    #[test]
    fn slots_are_shown_up_to_the_first_payment_that_no_copy_has() {
        let (payments, all) = (Payments::default(), [call("first"), pay(1), call("next"), pay(2)]);
        payments.withhold(at(10), &mut gate(&all[..2]), &[]);
        let shown = |block, copied| {
            let mut gate = gate(&all);
            payments.withhold(at(block), &mut gate, &[(TERM, 1), (TERM, copied)]);
            (gate.slots.len(), gate.calls.join(" "))
        };
        assert_eq!(shown(20, 9), (1, "next last".into()));
        assert_eq!(shown(30, 10), (3, "last".into()));
        assert_eq!(shown(40, 20), (4, "last".into()));
    }

    #[test]
    fn a_copy_of_a_history_that_was_given_up_does_not_count() {
        for (term, shown) in [(7, 0), (TERM, 1), (2 * TERM, 0)] {
            let mut gate = gate(&[pay(1)]);
            Payments::default().withhold(at(10), &mut gate, &[(term, 9_000)]);
            assert_eq!(gate.slots.len(), shown, "term {term}");
        }
    }

    #[test]
    fn only_a_majority_of_the_signers_can_stand_in_for_a_copy() {
        for (count, shown) in [(1, 0), (2, 1)] {
            let mut gate = gate(&[pay(1)]);
            let endorse = |&signer| Endorsement { signer, signature: String::new() };
            gate.slots[0].endorsements = gate.terms.signers[..count].iter().map(endorse).collect();
            Payments::default().withhold(at(10), &mut gate, &[]);
            assert_eq!(gate.slots.len(), shown);
        }
    }
}
