//! Notices a replica whose state differs from its peers', as after a fault in its memory.

use std::collections::BTreeMap;

use wire::{Hash, KEYS, QUORUM, ReplicaId};

use crate::fingerprint::{Fingerprint, Subject};

/// How many comparisons may wait for slow replicas.
const OPEN_MAX: usize = 256;

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Two peers have the same hash.
    Agrees,
    /// Three peers have another.
    Differs,
}

/// The hashes that have been heard of, by replica.
pub struct Comparison {
    own: ReplicaId,
    open: BTreeMap<(u64, Subject), [Option<Hash>; KEYS]>,
}

impl Comparison {
    pub fn new(own: ReplicaId) -> Self {
        Self { own, open: BTreeMap::new() }
    }

    pub fn add(&mut self, from: ReplicaId, fingerprint: Fingerprint) -> Option<Verdict> {
        if self.open.len() > OPEN_MAX {
            self.open.pop_first();
        }
        let key = (fingerprint.block, fingerprint.subject);
        let hashes = self.open.entry(key).or_default();
        *hashes.get_mut(from.index())? = Some(fingerprint.hash);
        let own = hashes[self.own.index()]?;
        let holders = |hash: &Hash| hashes.iter().flatten().filter(|it| *it == hash).count();
        let majority = *hashes.iter().flatten().find(|hash| holders(hash) >= QUORUM)?;
        self.open.remove(&key);
        Some(if majority == own { Verdict::Agrees } else { Verdict::Differs })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Replica 0's verdicts as it hears these (replica, hash) pairs about one block.
    fn verdicts(heard: &[(u8, u8)]) -> Vec<Verdict> {
        let mut comparison = Comparison::new(ReplicaId(0));
        let add = |&(from, hash): &(u8, u8)| {
            let fingerprint =
                Fingerprint { block: 9, subject: Subject::State, hash: Hash([hash; 32]) };
            comparison.add(ReplicaId(from), fingerprint)
        };
        heard.iter().filter_map(add).collect()
    }

    #[test]
    fn only_three_peers_who_agree_outvote_a_replica() {
        assert_eq!(verdicts(&[(0, 1), (1, 2), (2, 2), (2, 2), (3, 3)]), []);
        assert_eq!(verdicts(&[(1, 2), (2, 2), (3, 2), (0, 1)]), [Verdict::Differs]);
        assert_eq!(verdicts(&[(0, 1), (1, 2), (2, 2), (3, 1), (4, 1)]), [Verdict::Agrees]);
    }
}
