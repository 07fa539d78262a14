//! How the venue's numbered keys are spread over a [`Lookup`](table::Lookup).

use std::hash::{BuildHasher, Hash};

use table::Spread;
use wire::{LienId, SeizureId};

const RUN: u64 = 64;

/// Numbers that are given out in order share neighbouring buckets, in runs of [`RUN`].
#[derive(Clone)]
pub(crate) struct InRuns;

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
