//! Carries a ledger's signed freeze to its peer.

use client::{Error, Ledger};
use wire::{Proof, ProofFault, Refusal};

/// Tries once. If the peer does not know the keys that signed it, it is first given the handovers
/// since the last repair. Either they lead to those keys, or they show that it followed a thief's.
pub(crate) async fn carry(source: &Ledger, destination: &Ledger, freeze: Proof) {
    let Err(Error::Refused(Refusal::BadProof { fault })) =
        destination.deliver(freeze.clone()).await
    else {
        return;
    };
    if !matches!(fault, ProofFault::WrongEpoch | ProofFault::NoQuorum) {
        return;
    }
    let Ok(handovers) = source.handovers(destination.id()).await else { return };
    let first = freeze.certificate.checkpoint.lane_epoch;
    for certificate in handovers.value.into_iter().filter(|it| it.checkpoint.epoch >= first) {
        // Those that it has followed already are refused.
        _ = destination.deliver(Proof { certificate, run: freeze.run.clone() }).await;
    }
    _ = destination.deliver(freeze).await;
}
