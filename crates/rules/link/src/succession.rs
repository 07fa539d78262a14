//! Following a ledger's link keys through their handovers, away from any light client.

use wire::{
    Certificate, Deployment, DeploymentId, KeySet, LedgerId, Notice, ProofFault, check_replicas,
};

use crate::certificate::require_quorum;

/// The keys that a ledger is known to have had in one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signers {
    pub deployment: DeploymentId,
    pub ledger: LedgerId,
    pub epoch: u32,
    pub keys: KeySet,
}

impl Signers {
    pub fn founding(deployment: &Deployment, ledger: LedgerId) -> Self {
        let keys = deployment.ledgers[ledger.index()].link_keys;
        Self { deployment: deployment.id, ledger, epoch: 0, keys }
    }

    pub(crate) fn require_final(&self, certificate: &Certificate) -> Result<(), ProofFault> {
        let checkpoint = &certificate.checkpoint;
        if (checkpoint.deployment, checkpoint.source) != (self.deployment, self.ledger) {
            return Err(ProofFault::Misaddressed);
        }
        if checkpoint.epoch != self.epoch {
            return Err(ProofFault::WrongEpoch);
        }
        require_quorum(certificate, &self.keys)
    }

    /// Their successors in `epoch`, or these if that is no later.
    pub(crate) fn in_epoch(
        mut self,
        epoch: u32,
        handovers: &[Certificate],
    ) -> Result<Self, ProofFault> {
        while self.epoch < epoch {
            let handover = handovers.iter().find(|it| it.checkpoint.epoch == self.epoch);
            let handover = handover.ok_or(ProofFault::WrongEpoch)?;
            self.require_final(handover)?;
            self.keys = handover.checkpoint.next_keys.ok_or(ProofFault::WrongEpoch)?;
            self.epoch += 1;
        }
        Ok(self)
    }

    /// Their successors after the last of `handovers`.
    fn after(self, handovers: &[Certificate]) -> Result<Self, ProofFault> {
        let last = handovers.last().map_or(0, |it| it.checkpoint.epoch.saturating_add(1));
        self.in_epoch(last, handovers)
    }

    /// Checks that one of these keys or of their successors signed `notice`, and gives its epoch.
    pub fn check_notice(self, Notice { body, signer }: &Notice) -> Result<u32, ProofFault> {
        if (body.deployment, body.ledger) != (self.deployment, self.ledger) {
            return Err(ProofFault::Misaddressed);
        }
        check_replicas(&body.replicas).map_err(|_| ProofFault::Misshapen)?;
        let Self { epoch, keys, .. } = self.after(&body.handovers)?;
        let key = keys.0.get(signer.replica.index());
        let is_signed = key.is_some_and(|it| it.verifies(&body.signing_bytes(), &signer.signature));
        is_signed.then_some(epoch).ok_or(ProofFault::NoQuorum)
    }
}
