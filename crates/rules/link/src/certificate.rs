//! Making a checkpoint final, and checking that one is.

use wire::{
    Attestation, Certificate, Checkpoint, KeySet, Proof, ProofFault, QUORUM, ReplicaId, Run,
    SecretKey, Verifier,
};

use crate::merkle::Cover;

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

/// Whether these are exactly three good signatures on `bytes`, by distinct members of `keys`.
pub fn is_quorum(bytes: &[u8], attestations: &[Attestation], keys: &KeySet) -> bool {
    is_quorum_with(bytes, attestations, keys, &mut Verifier::default())
}

fn is_quorum_with(
    bytes: &[u8],
    attestations: &[Attestation],
    keys: &KeySet,
    verifier: &mut Verifier,
) -> bool {
    let shaped = attestations.len() == QUORUM
        && attestations.is_sorted_by(|first, second| first.replica < second.replica)
        && attestations.iter().all(|attestation| attestation.replica.index() < keys.0.len());
    let signatures =
        attestations.iter().map(|it| (keys.0[it.replica.index()], bytes, it.signature));
    shaped && verifier.all_verify(signatures)
}

pub(crate) fn require_quorum(certificate: &Certificate, keys: &KeySet) -> Result<(), ProofFault> {
    require_quorum_with(certificate, keys, &mut Verifier::default())
}

fn require_quorum_with(
    Certificate { checkpoint, attestations }: &Certificate,
    keys: &KeySet,
    verifier: &mut Verifier,
) -> Result<(), ProofFault> {
    let is_final = is_quorum_with(&checkpoint.signing_bytes(), attestations, keys, verifier);
    if is_final { Ok(()) } else { Err(ProofFault::NoQuorum) }
}

/// A proof, and what is already known of its signatures and hashes.
///
/// This lets the costly checks run early and on any thread. It is only ever a shortcut: a light
/// client whose keys or cursor are different by then does the work itself.
#[derive(Clone, Debug)]
pub struct CheckedProof {
    proof: Proof,
    /// The keys that the signatures were checked under, and what came of it.
    verdict: Option<(KeySet, Result<(), ProofFault>)>,
    cover: Option<Cover>,
}

impl CheckedProof {
    pub fn check(proof: Proof, keys: &KeySet) -> Self {
        Self::check_after(proof, keys, None, &mut Verifier::default())
    }

    /// Like [`check`](Self::check), but free if `earlier` has the very same certificate.
    pub fn check_after(
        proof: Proof,
        keys: &KeySet,
        earlier: Option<&CheckedProof>,
        verifier: &mut Verifier,
    ) -> Self {
        let is_known = earlier
            .is_some_and(|it| it.is_good_under(keys) && it.proof.certificate == proof.certificate);
        let verdict =
            if is_known { Ok(()) } else { require_quorum_with(&proof.certificate, keys, verifier) };
        Self { proof, verdict: Some((*keys, verdict)), cover: None }
    }

    /// Leaves the signatures for the light client to check.
    pub fn unchecked(proof: Proof) -> Self {
        Self { proof, verdict: None, cover: None }
    }

    /// Hashes the run now, which spares the light client if the run starts at its cursor.
    pub fn hashed(mut self) -> Self {
        let run = &self.proof.run;
        self.cover.get_or_insert_with(|| Cover::of(run.start, &run.messages));
        self
    }

    pub fn proof(&self) -> &Proof {
        &self.proof
    }

    /// The certificate alone, which is all that [`check_after`](Self::check_after) looks at.
    pub fn without_messages(&self) -> Self {
        let run = Run { lane: self.proof.run.lane, start: 0, messages: vec![], boundary: vec![] };
        let proof = Proof { certificate: self.proof.certificate.clone(), run };
        Self { proof, verdict: self.verdict, cover: None }
    }

    /// Only the run's last `count` messages.
    pub(crate) fn cut_to(mut self, count: usize) -> Self {
        if count == 0 {
            return self.without_messages();
        }
        let run = &mut self.proof.run;
        if count == run.messages.len() {
            return self;
        }
        run.start = run.end() - count as u64;
        run.messages.drain(..run.messages.len() - count);
        Self { cover: None, ..self }
    }

    /// Whether the signatures have been checked under `keys`, and were good.
    pub fn is_good_under(&self, keys: &KeySet) -> bool {
        self.verdict == Some((*keys, Ok(())))
    }

    pub(crate) fn require_quorum(&self, keys: &KeySet) -> Result<(), ProofFault> {
        match self.verdict {
            Some((under, verdict)) if under == *keys => verdict,
            _ => require_quorum(&self.proof.certificate, keys),
        }
    }

    /// The cover of the run's messages from position `from` on, which must be within the run.
    pub(crate) fn cover_from(&self, from: u64) -> Cover {
        let run = &self.proof.run;
        let known = self.cover.clone().filter(|_| from == run.start);
        known.unwrap_or_else(|| Cover::of(from, &run.messages[(from - run.start) as usize..]))
    }
}
