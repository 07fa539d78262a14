//! A carrier pays the gas for the payments that enough signers have signed. It can only cause delay.

use std::collections::BTreeMap;

use chain::abi::Safe::{getOwnersCall, getThresholdCall};
use chain::{Call, Node, Sender, recover};
use wire::{GateView, SlotPurpose};

use crate::maintenance::Maintenance;
use crate::payment::{Float, TRANSACTION_GAS, nonce};
use crate::{Result, Vault};

/// Nodes keep this many waiting transactions for any one account.
const IN_FLIGHT_MAX: usize = 16;

pub struct Carrier {
    vault: Vault,
    node: Node,
    sender: Sender,
    patience: u64,
    /// The float's next nonce, and the block in which that was first seen to be signed.
    waiting: Option<(u64, u64)>,
}

impl Carrier {
    /// It leaves a payment to other carriers for `patience` blocks. Of two that race, one wastes its gas.
    pub fn new(vault: Vault, node: Node, sender: Sender, patience: u64) -> Self {
        Self { vault, node, sender, patience, waiting: None }
    }

    /// Returns how many transactions it sent.
    pub fn round(&mut self, gate: &GateView) -> Result<usize> {
        let (vault, node) = (&self.vault, &self.node);
        if gate.slots.is_empty() || !vault.is_whole(&gate.into()) {
            return Ok(0);
        }
        vault.check_gate(gate)?;
        let float = Float::read(vault, node, gate, &vault.confirm_whole(node, &gate.into())?)?;
        let latest = node.latest()?;
        // What the old float paid now would go unreported.
        if float.address != vault.float_at(latest.number + 1) {
            return Ok(0);
        }
        let next = nonce(node, float.address, &latest)?;
        let owners = node.read(float.address, getOwnersCall {}, &latest)?;
        let threshold = node.read(float.address, getThresholdCall {}, &latest)?.saturating_to();

        let mut calls = vec![];
        for slot in gate.slots.iter().filter(|it| float.nonce_of(it) >= next).take(IN_FLIGHT_MAX) {
            let signed = |purpose| {
                let mut transaction = vault.transaction(float.address, purpose).ok()?;
                let digest =
                    transaction.digest(vault.chain_id, float.address, float.nonce_of(slot));
                let signatures = slot.endorsements.iter().filter_map(|it| {
                    let signed =
                        recover(digest, &alloy_primitives::hex::decode(&it.signature).ok()?)?;
                    owners.contains(&signed.0).then_some(signed)
                });
                // The Safe takes them in order of address.
                let signatures = Vec::from_iter(BTreeMap::from_iter(signatures).into_values());
                transaction.signatures = signatures.get(..threshold)?.concat().into();
                Some(Call::new(float.address, &transaction))
            };
            // Signers who have not agreed to a change of owners sign for nothing instead.
            if changes_owners(&slot.purpose) {
                calls.extend(signed(&slot.purpose).or_else(|| signed(&SlotPurpose::Empty)));
                break;
            }
            let Some(call) = signed(&slot.purpose) else { break };
            calls.push(call);
        }

        let since = self.waiting.filter(|it| it.0 == next).map_or(latest.number, |it| it.1);
        self.waiting = (!calls.is_empty()).then_some((next, since));
        let Some(first) = calls.first().filter(|_| latest.number.abs_diff(since) >= self.patience)
        else {
            return Ok(0);
        };
        if node.attempt(self.sender.address(), first, &latest)?.is_none() {
            return Err(chain::Error::Reverted(format!("the float's nonce {next}")).into());
        }
        Ok(self.sender.pursue(&latest, &calls, TRANSACTION_GAS)?)
    }
}

fn changes_owners(purpose: &SlotPurpose) -> bool {
    matches!(Maintenance::of(purpose), Some(Maintenance::ReplaceSigner { .. }))
}
