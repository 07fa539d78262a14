//! The runs that were delivered last. A receiver's answer promises nothing, and a new leader may
//! have lost them, so they are kept to be sent again without going back to the source.

use std::collections::VecDeque;

use wire::{Cursor, Proof};

/// How much is kept, in messages. It is more than can be in flight.
const WEIGHT_MAX: usize = 160_000;
/// What a certificate counts for, in messages.
const CERTIFICATE_WEIGHT: usize = 256;

pub(crate) struct Recent {
    proofs: VecDeque<Proof>,
    weight: usize,
    /// Where a receiver stands once it has all that came from the source.
    head: Cursor,
}

impl Recent {
    pub fn new(head: Cursor) -> Self {
        Self { proofs: VecDeque::new(), weight: 0, head }
    }

    pub fn head(&self) -> Cursor {
        self.head
    }

    pub fn push(&mut self, proof: &Proof) {
        self.head = implied(self.head, proof);
        if !proof.run.messages.is_empty() {
            self.weight += weight(proof);
            self.proofs.push_back(proof.clone());
        }
        while self.weight > WEIGHT_MAX
            && let Some(oldest) = self.proofs.pop_front()
        {
            self.weight -= weight(&oldest);
        }
    }

    /// The runs that take a receiver from `cursor` to the head, if they are all here.
    pub fn since(&self, cursor: Cursor) -> Option<VecDeque<Proof>> {
        let mut reached = cursor;
        let mut runs = VecDeque::new();
        for proof in &self.proofs {
            if proof.run.end() > reached.applied {
                let fits = proof.run.start <= reached.applied
                    && proof.certificate.checkpoint.epoch == reached.epoch;
                reached = fits.then(|| reached.past(proof))?;
                runs.push_back(proof.clone());
            }
        }
        (reached.epoch == self.head.epoch && reached.applied >= self.head.applied).then_some(runs)
    }
}

/// Where a receiver should stand after `proof`. An empty run says that all its checkpoint's
/// messages came before it, which is how a run that was lost shows without another after it.
pub(crate) fn implied(cursor: Cursor, proof: &Proof) -> Cursor {
    let past = cursor.past(proof);
    let is_complete =
        proof.run.messages.is_empty() && proof.certificate.checkpoint.next_keys.is_none();
    let size = proof.lane_size().filter(|_| is_complete);
    Cursor { applied: past.applied.max(size.unwrap_or_default()), ..past }
}

/// What a proof counts for, in messages.
pub(crate) fn weight(proof: &Proof) -> usize {
    CERTIFICATE_WEIGHT + proof.run.messages.len()
}
