//! Counts signatures on checkpoints, which may arrive before or after this replica has made them.
//!
//! Peers are known by their TLS identities and are trusted not to lie, so their signatures are not
//! checked here. They count only toward the very checkpoint that this replica made itself.

use std::collections::BTreeMap;

use wire::{Attestation, Certificate, Checkpoint, Hash, QUORUM};

/// How many checkpoints may wait for signatures. The oldest make way.
const OPEN_MAX: usize = 4_096;

/// A checkpoint's block and hash.
pub type Name = (u64, Hash);

pub fn name_of(checkpoint: &Checkpoint) -> Name {
    (checkpoint.block, Hash::of(&[&checkpoint.signing_bytes()]))
}

/// Checkpoints on their way to being final, each with a `T` that goes with it.
pub struct Tally<T> {
    open: BTreeMap<Name, Count<T>>,
    /// Checkpoints up to this block are of no further use.
    closed: u64,
}

struct Count<T> {
    attestations: Vec<Attestation>,
    own: Option<(Checkpoint, T)>,
}

impl<T> Default for Tally<T> {
    fn default() -> Self {
        Self { open: BTreeMap::new(), closed: 0 }
    }
}

impl<T> Tally<T> {
    /// Notes that this replica has made `checkpoint`.
    pub fn made(
        &mut self,
        name: Name,
        checkpoint: Checkpoint,
        with: T,
    ) -> Option<(Certificate, T)> {
        self.count(name)?.own = Some((checkpoint, with));
        self.settle(name)
    }

    pub fn signed(&mut self, name: Name, attestation: Attestation) -> Option<(Certificate, T)> {
        let attestations = &mut self.count(name)?.attestations;
        if attestations.iter().all(|it| it.replica != attestation.replica) {
            attestations.push(attestation);
        }
        self.settle(name)
    }

    /// Whether three have signed a checkpoint from a later block than `block`.
    pub fn is_outdated(&self, block: u64) -> bool {
        let later = self.open.iter().rev().take_while(|((other, _), _)| *other > block);
        later.take(8).any(|(_, count)| count.attestations.len() >= QUORUM)
    }

    /// Forgets the checkpoints up to `block`, and ignores them from now on.
    pub fn close(&mut self, block: u64) {
        self.closed = block;
        while self
            .open
            .first_entry()
            .filter(|it| it.key().0 <= block)
            .map(|it| it.remove())
            .is_some()
        {}
    }

    fn count(&mut self, name: Name) -> Option<&mut Count<T>> {
        if self.open.len() > OPEN_MAX {
            self.open.pop_first();
        }
        let blank = || Count { attestations: vec![], own: None };
        (name.0 > self.closed).then(|| self.open.entry(name).or_insert_with(blank))
    }

    fn settle(&mut self, name: Name) -> Option<(Certificate, T)> {
        let count = self.open.get(&name)?;
        let certificate = link::certify(&count.own.as_ref()?.0, &count.attestations)?;
        Some((certificate, self.open.remove(&name)?.own?.1))
    }
}
