//! The void orders that have left a book ahead of their removal.
//!
//! Their owners are not told, so that a long run of them can leave without any being read.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::OrderId;

use super::collections::Sorted;

/// A bit for each id, in words that are not zero. The orders of one command have consecutive ids.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct SetAside(pub Sorted<u64, u64>);

#[inline]
pub fn word_of(id: OrderId) -> u64 {
    id.0 / u64::from(u64::BITS)
}

#[inline]
fn bit_of(id: OrderId) -> u64 {
    1 << (id.0 % u64::from(u64::BITS))
}

impl SetAside {
    #[inline]
    pub fn contains(&self, id: OrderId) -> bool {
        !self.0.is_empty() && self.0.get(&word_of(id)).is_some_and(|bits| bits & bit_of(id) != 0)
    }

    pub fn add(&mut self, ids: &[OrderId]) {
        for run in ids.chunk_by(|one, next| word_of(*one) == word_of(*next)) {
            let (word, bits) = (word_of(run[0]), run.iter().fold(0, |all, id| all | bit_of(*id)));
            if let Some(earlier) = self.0.insert(word, bits) {
                self.0.insert(word, earlier | bits);
            }
        }
    }

    pub fn remove(&mut self, id: OrderId) {
        let Some(bits) = self.0.get_mut(&word_of(id)) else { return };
        *bits &= !bit_of(id);
        if *bits == 0 {
            self.0.remove(&word_of(id));
        }
    }
}
