//! How the venue's keys are spread over a [`Lookup`](table::Lookup).

use std::hash::{BuildHasher, Hash};

use table::Spread;
use wire::{Key, LienId, SeizureId};

const RUN: u64 = 64;

/// Hashes a key as two numbers, which takes a third as long as hashing its bytes.
#[derive(Clone)]
pub struct InHalves;

impl Spread<Key> for InHalves {
    #[inline]
    fn spread(key: &Key, hasher: &impl BuildHasher) -> u64 {
        let (halves, _) = key.0.as_chunks();
        hasher.hash_one((u128::from_le_bytes(halves[0]), u128::from_le_bytes(halves[1])))
    }
}

/// Numbers that are given out in order share neighbouring buckets, in runs of [`RUN`].
#[derive(Clone)]
pub struct InRuns;

impl Spread<SeizureId> for InRuns {
    fn spread(id: &SeizureId, hasher: &impl BuildHasher) -> u64 {
        in_runs(hasher, (), id.0)
    }
}

impl Spread<LienId> for InRuns {
    fn spread(id: &LienId, hasher: &impl BuildHasher) -> u64 {
        in_runs(hasher, id.ledger, id.serial)
    }
}

fn in_runs(hasher: &impl BuildHasher, series: impl Hash, number: u64) -> u64 {
    hasher.hash_one((series, number / RUN)).wrapping_add(number % RUN)
}
