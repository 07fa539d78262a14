//! Which Safe's nonces the gate's slots are, and which slots have enough signatures to run.
//!
//! Signatures cannot be taken back. So a float that is being replaced still uses slots until its successor
//! has used one, and signers let the successor start only once the old one has nothing left to run.

use std::collections::BTreeMap;

use chain::abi::Safe::{getOwnersCall, getThresholdCall, nonceCall};
use chain::{Address, Call, Head, Node, recover};
use wire::{GateSlot, GateView, SlotPurpose};

use crate::maintenance::Maintenance;
use crate::{Result, Vault};

/// Nodes keep this many waiting transactions for any one account.
const IN_FLIGHT_MAX: usize = 16;

/// How long a replaced float that was tampered with has to run what was signed for it, which is a day on
/// Ethereum. Thieves can make its call pass every trial and never run. Any other is waited for until it has.
const HANDOVER_BLOCKS: u64 = 7_200;

/// A float as of the last block that a gate has read. Its next nonce there is the gate's next slot.
pub(crate) struct Float {
    pub address: Address,
    nonce: u64,
    slot: u64,
}

pub(crate) fn nonce(node: &Node, float: Address, at: &Head) -> Result<u64> {
    Ok(node.read(float, nonceCall {}, at)?.saturating_to())
}

/// `None` if thieves have broken the Safe.
pub(crate) fn nonce_if_any(node: &Node, float: Address, at: &Head) -> Result<Option<u64>> {
    Ok(node.try_read(float, nonceCall {}, at)?.map(|it| it.saturating_to()))
}

impl Vault {
    /// The replaced float that still uses slots in the block `number`, by the state after the block `at`.
    pub(crate) fn outgoing(&self, node: &Node, number: u64, at: &Head) -> Result<Option<Address>> {
        let mut outgoing = None;
        for later in self.later_floats.iter().rev().filter(|it| it.since <= number) {
            if !later.handover || nonce_if_any(node, later.address, at)? != Some(0) {
                break;
            }
            outgoing = Some(self.float_at(later.since - 1));
        }
        Ok(outgoing)
    }

    pub(crate) fn is_handover_late(&self, block: u64) -> bool {
        self.float_at(block.saturating_sub(HANDOVER_BLOCKS)) == self.float_at(block)
    }
}

impl Float {
    pub fn read(vault: &Vault, node: &Node, gate: &GateView, read: &Head) -> Result<Self> {
        let address = vault.float_at(read.number);
        Ok(Self { address, nonce: nonce(node, address, read)?, slot: gate.progress.next_slot })
    }

    /// The replaced float, if it can run the gate's next slot.
    pub fn owing(
        vault: &Vault,
        node: &Node,
        gate: &GateView,
        (address, read): (Address, &Head),
    ) -> Result<Option<Self>> {
        let Some(nonce) = nonce_if_any(node, address, read)? else { return Ok(None) };
        let float = Self { address, nonce, slot: gate.progress.next_slot };
        let Some(first) = float.signed(vault, node, gate, read)?.1.into_iter().next() else {
            return Ok(None);
        };
        Ok(node.attempt(Address::ZERO, &first, read)?.map(|_| float))
    }

    pub fn nonce_of(&self, slot: &GateSlot) -> u64 {
        self.nonce.saturating_add(slot.slot - self.slot)
    }

    /// Its next nonce after the block `at`, and the calls that it can run from that one on.
    pub fn signed(
        &self,
        vault: &Vault,
        node: &Node,
        gate: &GateView,
        at: &Head,
    ) -> Result<(u64, Vec<Call>)> {
        let next = nonce(node, self.address, at)?;
        let owners = node.try_read(self.address, getOwnersCall {}, at)?.unwrap_or_default();
        let threshold = node.try_read(self.address, getThresholdCall {}, at)?;
        // Thieves can make a float say that it needs no signature, and it would then always have a call to run.
        let threshold = threshold.map_or(usize::MAX, |it| it.saturating_to()).max(1);
        let mut calls = vec![];
        for slot in gate.slots.iter().filter(|it| self.nonce_of(it) >= next).take(IN_FLIGHT_MAX) {
            let signed = |purpose| {
                let mut transaction = vault.transaction(self.address, purpose).ok()?;
                let digest = transaction.digest(vault.chain_id, self.address, self.nonce_of(slot));
                let signatures = slot.endorsements.iter().filter_map(|it| {
                    let signed =
                        recover(digest, &alloy_primitives::hex::decode(&it.signature).ok()?)?;
                    owners.contains(&signed.0).then_some(signed)
                });
                // The Safe takes them in order of address.
                let signatures = Vec::from_iter(BTreeMap::from_iter(signatures).into_values());
                transaction.signatures = signatures.get(..threshold)?.concat().into();
                Some(Call::new(self.address, &transaction))
            };
            // Signers who do not agree to a slot's purpose sign for nothing instead.
            let Some(call) = signed(&slot.purpose).or_else(|| signed(&SlotPurpose::Empty)) else {
                break;
            };
            calls.push(call);
            if matches!(Maintenance::of(&slot.purpose), Some(Maintenance::ReplaceSigner { .. })) {
                break;
            }
        }
        Ok((next, calls))
    }
}
