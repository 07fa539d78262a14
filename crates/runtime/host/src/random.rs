//! Randomness that a seed can repeat.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

/// A cryptographic generator. Clones draw from one stream.
#[derive(Clone)]
pub struct Random(Arc<Mutex<ChaCha20Rng>>);

impl Random {
    /// Seeded by the operating system, and so fit for keys.
    pub fn from_system() -> Self {
        Self(Arc::new(Mutex::new(rand::make_rng())))
    }

    /// Gives the same draws for the same seed.
    pub fn from_seed(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(ChaCha20Rng::seed_from_u64(seed))))
    }

    pub fn u64(&self) -> u64 {
        self.0.lock().random()
    }

    pub fn bytes<const N: usize>(&self) -> [u8; N] {
        self.0.lock().random()
    }

    /// A uniform draw from a range that is not empty.
    pub fn range(&self, range: Range<u64>) -> u64 {
        self.0.lock().random_range(range)
    }

    /// True once in `times`, on average.
    pub fn one_in(&self, times: u64) -> bool {
        self.range(0..times) == 0
    }

    /// One of `items`, which is not empty.
    pub fn pick<'a, T>(&self, items: &'a [T]) -> &'a T {
        &items[self.range(0..items.len() as u64) as usize]
    }
}
