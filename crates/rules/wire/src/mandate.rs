//! What a list of operator commands proves about who holds a ledger's seats.

use crate::*;

/// The holders that `operators` or their successors have named for the seats of `ledger`. The
/// `mandates` are oldest first, and may come from anyone.
pub fn mandated_holders(
    mandates: &[Signed],
    ledger: (DeploymentId, LedgerId),
    mut operators: KeySet,
) -> Vec<(ReplicaId, ReplicaInfo)> {
    let mut holders = vec![];
    for signed in mandates {
        let is_theirs = (signed.command.deployment, signed.command.ledger) == ledger
            && signed.signers_among(&operators) >= QUORUM
            && Verified::check(signed.clone()).is_ok();
        match signed.command.action.operation().filter(|_| is_theirs) {
            Some(Operation::SetOperators { operators: next }) => {
                // They may have signed earlier changes too, which would lead back to retired keys.
                let basis = Basis::of(&operators, next);
                if basis.require_unchanged(&signed.command, Version::V3).is_ok() {
                    operators = *next;
                }
            }
            Some(Operation::ReplaceReplica { replica, with }) => {
                holders.push((*replica, with.clone()))
            }
            _ => {}
        }
    }
    holders
}
