//! Making a checkpoint final, and checking that one is.

use wire::{
    Attestation, Certificate, Checkpoint, KeySet, Proof, ProofFault, QUORUM, ReplicaId, Run,
    SecretKey,
};

/// One replica's signature on `checkpoint`. It must be made only once the block has committed.
pub fn attest(checkpoint: &Checkpoint, replica: ReplicaId, key: &SecretKey) -> Attestation {
    Attestation { replica, signature: key.sign(&checkpoint.signing_bytes()) }
}

/// The certificate that `attestations` make, once three different replicas are among them.
pub fn certify(checkpoint: &Checkpoint, attestations: &[Attestation]) -> Option<Certificate> {
    let mut attestations = attestations.to_vec();
    attestations.sort_by_key(|attestation| attestation.replica);
    attestations.dedup_by_key(|attestation| attestation.replica);
    attestations.truncate(QUORUM);
    (attestations.len() == QUORUM)
        .then(|| Certificate { checkpoint: checkpoint.clone(), attestations })
}

/// Requires exactly three good signatures, by distinct members of `keys`.
pub(crate) fn require_quorum(certificate: &Certificate, keys: &KeySet) -> Result<(), ProofFault> {
    let attestations = &certificate.attestations;
    let shaped = attestations.len() == QUORUM
        && attestations.is_sorted_by(|first, second| first.replica < second.replica)
        && attestations.iter().all(|attestation| attestation.replica.index() < keys.0.len());
    let bytes = certificate.checkpoint.signing_bytes();
    let signatures =
        attestations.iter().map(|it| (keys.0[it.replica.index()], &*bytes, it.signature));
    if shaped && wire::all_verify(signatures) { Ok(()) } else { Err(ProofFault::NoQuorum) }
}

/// A proof, and the keys under which its signatures are known to be good, if any.
///
/// This lets the costly check run early and on any thread. It is only ever a shortcut: a light
/// client whose keys are different by then checks the signatures itself.
#[derive(Clone, Debug)]
pub struct CheckedProof {
    pub(crate) proof: Proof,
    good_under: Option<KeySet>,
}

impl CheckedProof {
    pub fn check(proof: Proof, keys: &KeySet) -> Self {
        let good_under = require_quorum(&proof.certificate, keys).is_ok().then_some(*keys);
        Self { proof, good_under }
    }

    /// Like [`check`](Self::check), but free if `earlier` has the very same certificate.
    pub fn check_after(proof: Proof, keys: &KeySet, earlier: &CheckedProof) -> Self {
        if earlier.is_good_under(keys) && earlier.proof.certificate == proof.certificate {
            return Self { proof, good_under: earlier.good_under };
        }
        Self::check(proof, keys)
    }

    /// Leaves the signatures for the light client to check.
    pub fn unchecked(proof: Proof) -> Self {
        Self { proof, good_under: None }
    }

    pub fn proof(&self) -> &Proof {
        &self.proof
    }

    /// The certificate alone, which is all that [`check_after`](Self::check_after) looks at.
    pub fn without_messages(&self) -> Self {
        let run = Run { lane: self.proof.run.lane, start: 0, messages: vec![], boundary: vec![] };
        Self { proof: Proof { certificate: self.proof.certificate.clone(), run }, ..*self }
    }

    pub fn into_proof(self) -> Proof {
        self.proof
    }

    /// Whether the signatures have been checked under `keys`, and were good.
    pub fn is_good_under(&self, keys: &KeySet) -> bool {
        self.good_under.as_ref() == Some(keys)
    }

    pub(crate) fn require_quorum(&self, keys: &KeySet) -> Result<(), ProofFault> {
        if self.is_good_under(keys) {
            Ok(())
        } else {
            require_quorum(&self.proof.certificate, keys)
        }
    }
}
