//! Checking a gateway's word that a command did not run.
//!
//! A gateway that passed a command on and called it refused would have its client sign another, and
//! both would run. So such an answer counts only once a replica has signed it.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;
use wire::stream::{Request, Response};
use wire::*;

use super::Ledger;
use super::time::CONFIRMATION_TIME_MAX;
use crate::redial::Access;
use crate::{Error, Result};

/// Whether a second such command would add to what the first did.
pub(super) fn is_harmful_twice(action: &Action) -> bool {
    match action {
        Action::Trade { instructions, .. } => {
            instructions.iter().any(|it| matches!(it, Instruction::Place { .. }))
        }
        Action::Report { .. }
        | Action::Extend { .. }
        | Action::Keep { upkeep: Upkeep::Extend { .. }, .. }
        | Action::DeadMansSwitch { .. }
        | Action::ApproveAgent { .. } => false,
        _ => true,
    }
}

/// Whether `outcome` says that the action was refused, or that some of an order neither traded nor rests.
pub(super) fn leaves_undone(action: &Action, outcome: &Outcome) -> bool {
    let Action::Trade { instructions, .. } = action else { return outcome.is_err() };
    let Ok(Done::Traded { results }) = outcome else { return true };
    instructions.iter().enumerate().any(|(place, it)| match (it, results.get(place)) {
        (Instruction::Place { order }, Some(InstructionResult::Placed { filled, open, .. })) => {
            let may_wait = order.trigger.is_some()
                || matches!(order.kind, OrderKind::Limit { .. } | OrderKind::PostOnly { .. });
            filled.0.checked_add(open.0) != Some(order.size.0)
                || (!may_wait && *filled != order.size)
        }
        (instruction, _) => matches!(instruction, Instruction::Place { .. }),
    })
}

/// Whether no leader would take these bytes, which is plain without asking one.
pub(super) fn is_inadmissible(signed: &Signed) -> bool {
    let action = &signed.command.action;
    action.check_size().is_err()
        || matches!(action, Action::Mint { grants, .. } if grants.iter().any(|it| it.to.is_weak()))
}

impl Ledger {
    /// A command's receipt under a replica's signature, by way of the gateway. It is `None` if the
    /// command may still run, or no replica says.
    pub(super) async fn signed_receipt(&self, command: &Command) -> Option<Receipt> {
        let (direct, id) = (self.0.direct.as_ref()?, command.id());
        let signed = self.signed_outcome(id, &direct.identities()).await.ok()?;
        signed.verified_receipt(&(command.deployment, self.id(), id), &direct.identities())
    }

    /// What became of a command, signed by one of `replicas` if any of them still serves. The
    /// signature is not checked.
    pub async fn signed_outcome(
        &self,
        command: CommandId,
        replicas: &[Key],
    ) -> Result<SignedOutcome> {
        let request = Request::Outcome { command, replicas: replicas.to_vec() };
        let Response::Outcome(signed) = self.ask(&request).await? else {
            return Err(Error::Protocol { expected: "a signed outcome" });
        };
        let Access::Replicas(finder, _) = self.redialer().access() else { return Ok(signed) };
        if replicas.contains(&signed.replica) {
            return Ok(signed);
        }
        // Whoever asks has a deployment file from before this replica took its seat.
        let identities = self.identities();
        let seats = (0..KEYS).filter(|seat| replicas.contains(&identities[*seat]));
        let mut answers: FuturesUnordered<_> =
            seats.filter_map(|seat| Some(finder.connection(seat)?.call(&request))).collect();
        let listed = async {
            loop {
                if let Some(Response::Outcome(signed)) = answers.next().await? {
                    return Some(signed);
                }
            }
        };
        Ok(timeout(CONFIRMATION_TIME_MAX, listed).await.ok().flatten().unwrap_or(signed))
    }
}
