//! Following a ledger's link keys through their handovers, away from any light client.

use wire::{
    Certificate, Deployment, DeploymentId, KeySet, LedgerId, Notice, Operation, ProofFault, QUORUM,
    Refusal, Signed, Verified, check_replicas,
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

    /// The keys that `ledger` began its link to `peer` with, or those of that link's `repair`: each
    /// change of its operators since the founding, and then the repair that they signed.
    pub fn of_link(
        deployment: &Deployment,
        (ledger, peer): (LedgerId, LedgerId),
        repair: &[Signed],
    ) -> Result<Self, Refusal> {
        let (mut operators, mut commands) = (deployment.ledger(ledger)?.operators, repair.iter());
        let signers = |epoch, keys| Self { deployment: deployment.id, ledger, epoch, keys };
        while let Some(signed @ Signed { command, .. }) = commands.next() {
            let is_theirs = (command.deployment, command.ledger) == (deployment.id, ledger)
                && signed.signers_among(&operators) >= QUORUM
                && Verified::check(signed.clone()).is_ok();
            let cause = "the ledger's operators did not sign a command of the repair";
            Refusal::unless(is_theirs, cause)?;
            match (command.action.operation(), commands.len()) {
                (Some(Operation::SetOperators { operators: next }), 1..) => operators = *next,
                (Some(Operation::RepairLink { repair }), 0) if repair.peer == peer => {
                    return Ok(signers(repair.epoch, repair.own_keys));
                }
                _ => {
                    return Err(Refusal::invalid("its commands do not lead to this link's repair"));
                }
            }
        }
        Ok(signers(0, deployment.first_keys(ledger, peer)?))
    }

    /// Those that these have signed a `handover` to.
    pub fn next(self, handover: &Certificate) -> Result<Self, ProofFault> {
        self.require_final(handover)?;
        let next = handover.checkpoint.next_keys.zip(self.epoch.checked_add(1));
        next.map(|(keys, epoch)| Self { epoch, keys, ..self }).ok_or(ProofFault::WrongEpoch)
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
            self = self.next(handover.ok_or(ProofFault::WrongEpoch)?)?;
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
