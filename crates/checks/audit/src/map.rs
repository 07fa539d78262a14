//! The audit's hash map. Its seed is fixed, so the same observations give the same report.

use std::hash::{BuildHasher, BuildHasherDefault, Hasher};

use foldhash::fast::{FixedState, FoldHasher};

pub type Map<K, V> = std::collections::HashMap<K, V, BuildHasherDefault<ByWords>>;

/// Hashes bytes as whole words, which for an account's key compiles to a few multiplications.
pub struct ByWords(FoldHasher<'static>);

impl Default for ByWords {
    #[inline]
    fn default() -> Self {
        Self(FixedState::default().build_hasher())
    }
}

impl Hasher for ByWords {
    #[inline(always)]
    fn write(&mut self, bytes: &[u8]) {
        let (words, rest) = bytes.as_chunks();
        words.iter().for_each(|word| self.0.write_u64(u64::from_le_bytes(*word)));
        rest.iter().for_each(|byte| self.0.write_u8(*byte));
    }

    #[inline]
    fn finish(&self) -> u64 {
        self.0.finish()
    }
}
