//! Carries a ledger's signed freeze to its peer.

use client::{Error, Ledger, Result};
use wire::{Delivered, Proof, ProofFault, Refusal};

/// Tries once. If the peer does not know the keys that signed it, it is first given the handovers
/// since the last repair. Either they lead to those keys, or they show that it followed a thief's.
pub(crate) async fn carry(
    source: &Ledger,
    destination: &Ledger,
    freeze: Proof,
) -> Result<Delivered> {
    use ProofFault::{NoQuorum, WrongEpoch};
    match destination.deliver(freeze.clone()).await {
        Err(Error::Refused(Refusal::BadProof { fault: WrongEpoch | NoQuorum })) => {}
        answer => return answer,
    }
    let handovers = source.handovers(destination.id()).await?;
    let first = freeze.certificate.checkpoint.lane_epoch;
    for certificate in handovers.value.into_iter().filter(|it| it.checkpoint.epoch >= first) {
        // Those that it has followed already are refused.
        _ = destination.deliver(Proof { certificate, run: freeze.run.clone() }).await;
    }
    destination.deliver(freeze).await
}
