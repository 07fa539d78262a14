//! A carrier pays the gas for the payments that enough signers have signed. It can only cause delay.

use chain::{Node, Sender};
use wire::GateView;

use crate::float::Float;
use crate::payment::TRANSACTION_GAS;
use crate::{Result, Vault};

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
        let (read, latest) = (vault.confirm_whole(node, &gate.into())?, node.latest()?);
        let mut float = Float::read(vault, node, gate, &read)?;
        if let Some(old) = vault.outgoing(node, read.number, &read)?
            && let Some(old) = Float::owing(vault, node, gate, (old, &read))?
        {
            float = old;
        }
        let block = latest.number + 1;
        // What any other float paid now would go unreported.
        if float.address != vault.float_at(block)
            && Some(float.address) != vault.outgoing(node, block, &latest)?
        {
            return Ok(0);
        }
        let (next, calls) = float.signed(vault, node, gate, &latest)?;

        let since = self.waiting.filter(|it| it.0 == next).map_or(latest.number, |it| it.1);
        self.waiting = (!calls.is_empty()).then_some((next, since));
        let Some(first) = calls.first().filter(|_| latest.number.abs_diff(since) >= self.patience)
        else {
            return Ok(0);
        };
        if node.attempt(self.sender.address(), first, &latest)?.is_none() {
            return Err(chain::Error::Reverted(format!("the float's nonce {next}")).into());
        }
        Ok(self.sender.pursue(&latest, &calls, |_| TRANSACTION_GAS)?)
    }
}
