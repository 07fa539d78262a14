//! The checks that a command must pass before a ledger will remember it.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{
    Action, Command, DEADLINE_MAX, Deployment, DeploymentId, KeySet, LedgerId,
    OPERATOR_DEADLINE_MAX, Operation, QUORUM, Refusal, Restore, SAVED_DEADLINE_MAX, SAVED_SINCE,
    Signed, Stamp, Version,
};

/// Who a ledger is, and who operates it.
///
/// A leader applies this before the log too. A deadline that is too far off comes within range as
/// time passes, so such a command must never become public for someone else to send again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Gate {
    pub deployment: DeploymentId,
    pub ledger: LedgerId,
    pub operators: KeySet,
    /// Who the operators were before their last change, or at founding. It is part of the state's hash.
    pub former_operators: KeySet,
}

impl Gate {
    pub fn founding(deployment: &Deployment, ledger: LedgerId) -> Self {
        let operators = deployment.ledgers[ledger.index()].operators;
        Self { deployment: deployment.id, ledger, operators, former_operators: operators }
    }

    /// Checks everything but the signatures themselves, and whether the deadline has passed.
    pub fn check(&self, signed: &Signed, now: Stamp, version: Version) -> Result<(), Refusal> {
        let command = &signed.command;
        if command.deployment != self.deployment {
            return Err(Refusal::WrongDeployment);
        }
        if command.ledger != self.ledger {
            return Err(Refusal::WrongLedger);
        }
        let limit = match command.action.operation() {
            Some(_) => OPERATOR_DEADLINE_MAX,
            None if version >= SAVED_SINCE && command.is_saved() => SAVED_DEADLINE_MAX,
            None => DEADLINE_MAX,
        };
        if command.deadline > now.after(limit) {
            return Err(Refusal::DeadlineTooFar { limit });
        }
        Ok(())
    }

    /// Refuses an activation that would fail as the first command of a block stamped `now`. A leader
    /// must know that beforehand, since the block has the new version whatever its commands do.
    pub fn check_activation(
        &self,
        signed: &Signed,
        restores: &[Restore],
        now: Stamp,
    ) -> Result<(), Refusal> {
        self.check(signed, now, Version::CURRENT)?;
        self.check_quorum(signed)?;
        if signed.command.deadline < now {
            return Err(Refusal::DeadlinePassed);
        }
        if !signed.command.action.is_drawn_since(restores) {
            return Err(Refusal::ProposalOutdated);
        }
        Ok(())
    }

    /// Refuses an operation that overwrites a value without naming it.
    pub fn check_basis(command: &Command) -> Result<(), Refusal> {
        match &command.action {
            Action::Operate { operation } | Action::Propose { operation, basis: None, .. }
                if operation.basis_query(command.ledger).is_some() =>
            {
                Err(Refusal::BasisMissing)
            }
            _ => Ok(()),
        }
    }

    /// Requires three different operators among the signers of an operator command.
    pub fn check_quorum(&self, signed: &Signed) -> Result<(), Refusal> {
        require_quorum(&self.operators, signed)
    }

    /// Requires the signature of each key that a command would make an operator, so that a ledger
    /// is never handed to keys that nobody holds.
    pub fn check_new_operators(&self, signed: &Signed) -> Result<(), Refusal> {
        let Some(Operation::SetOperators { operators }) = signed.command.action.operation() else {
            return Ok(());
        };
        operators.0.iter().filter(|key| !self.operators.0.contains(key)).try_for_each(|key| {
            let cause = format_args!("the new operator {key} must sign the proposal too");
            Refusal::unless(signed.signers().any(|(by, _)| by == *key), cause)
        })
    }

    /// Whether the command could have had its quorum under earlier operators, and so may have a receipt.
    pub fn may_have_run(&self, signed: &Signed) -> bool {
        signed.signers().count() >= QUORUM && self.check_new_operators(signed).is_ok()
    }
}

fn require_quorum(operators: &KeySet, signed: &Signed) -> Result<(), Refusal> {
    if signed.command.action.operation().is_none() {
        return Ok(());
    }
    let count = signed.signers_among(operators);
    if count >= QUORUM { Ok(()) } else { Err(Refusal::QuorumShort { signed: count as u8 }) }
}
