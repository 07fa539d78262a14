//! The operators' signed decisions on who holds a ledger's seats, and on its links' keys after a repair.
//!
//! A replica that has no state, or an old one, can check these from the operators that it knows. So
//! it can tell a true replacement from one that a peer has made up. A receipt rests on them too.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Operation, ReplicaId, ReplicaInfo, Signed, mandated_holders};

use crate::Gate;

/// Each replacement of a replica or of the operators, and each repair, that has run under version 3,
/// oldest first.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Mandates(Arc<Vec<Signed>>);

impl Mandates {
    /// Keeps an operation that has run, if it is one of those.
    pub(crate) fn note(&mut self, signed: &Signed) {
        if let Some(
            Operation::ReplaceReplica { .. }
            | Operation::SetOperators { .. }
            | Operation::RepairLink { .. },
        ) = signed.command.action.operation()
        {
            Arc::make_mut(&mut self.0).push(signed.clone());
        }
    }

    pub(crate) fn to_vec(&self) -> Vec<Signed> {
        self.0.to_vec()
    }

    /// The holders that `gate`'s operators, or their successors, have named for each seat. The
    /// list may come from anyone.
    pub fn holders(&self, gate: Gate) -> Vec<(ReplicaId, ReplicaInfo)> {
        mandated_holders(&self.0, (gate.deployment, gate.ledger), gate.operators)
    }
}
