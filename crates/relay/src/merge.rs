//! Joins runs that are waiting together, so that a slow path carries one certificate for many.
//!
//! Nothing is ever held back to be joined: a run that is alone leaves at once.

use futures::{FutureExt, Stream, StreamExt, stream};
use wire::{Proof, RUN_MESSAGES_MIN};

use crate::ProofStream;

pub(crate) fn merged(proofs: impl Stream<Item = Proof> + Send + 'static) -> ProofStream {
    let state = (proofs.fuse().boxed(), None);
    let merged = stream::unfold(state, async |(mut proofs, held): (ProofStream, Option<Proof>)| {
        let mut first = match held {
            Some(held) => held,
            None => proofs.next().await?,
        };
        while let Some(Some(next)) = proofs.next().now_or_never() {
            if !continues(&first, &next) {
                return Some((first, (proofs, Some(next))));
            }
            join(&mut first, next);
        }
        Some((first, (proofs, None)))
    });
    merged.boxed()
}

/// The size of the run's lane at the proof's checkpoint.
pub(crate) fn checkpoint_size(proof: &Proof) -> Option<u64> {
    proof.certificate.checkpoint.lanes.get(usize::from(proof.run.lane)).map(|head| head.size)
}

/// Whether both runs together end at `next`'s checkpoint, which can then prove them as one.
fn continues(first: &Proof, next: &Proof) -> bool {
    let (earlier, later) = (&first.certificate.checkpoint, &next.certificate.checkpoint);
    let same_keys =
        earlier.epoch == later.epoch && earlier.next_keys.is_none() && later.next_keys.is_none();
    let (before, after) = (first.run.messages.len(), next.run.messages.len());
    let reaches = |end| checkpoint_size(next) == Some(end);
    same_keys
        && match (before, after) {
            (0, _) => true,
            (_, 0) => reaches(first.run.end()),
            _ => {
                first.run.end() == next.run.start
                    && reaches(next.run.end())
                    && before + after <= RUN_MESSAGES_MIN
            }
        }
}

fn join(first: &mut Proof, next: Proof) {
    if first.run.messages.is_empty() {
        first.run.start = next.run.start;
    }
    first.certificate = next.certificate;
    first.run.messages.extend(next.run.messages);
    first.run.boundary = next.run.boundary;
}
