//! Sets of row numbers.

use borsh::{BorshDeserialize, BorshSerialize};

const WORD: u32 = u64::BITS;

/// One of several interleaved parts of a table's rows.
#[derive(Clone, Copy)]
pub struct Part {
    pub number: usize,
    pub of: usize,
}

impl Part {
    pub const WHOLE: Self = Self { number: 0, of: 1 };
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Bits(Vec<u64>);

pub(crate) static NO_ROWS: Bits = Bits(Vec::new());

impl Bits {
    /// Every row below `len`.
    pub fn all(len: u32) -> Self {
        Self(vec![!0; len.div_ceil(WORD) as usize]).below(len)
    }

    /// The places of the `items` that pass a `test`, as few do.
    pub fn those(items: &[u8], test: impl Fn(u8) -> bool) -> Self {
        let word = |items: &[u8]| match items.iter().fold(false, |any, it| any | test(*it)) {
            true => items.iter().rev().fold(0, |word, it| word << 1 | u64::from(test(*it))),
            false => 0,
        };
        Self(items.chunks(WORD as usize).map(word).collect())
    }

    /// Makes room for the rows below `len`.
    pub fn grow(&mut self, len: u32) {
        self.0.resize(len.div_ceil(WORD) as usize, 0);
    }

    #[inline]
    pub fn contains(&self, row: u32) -> bool {
        self.0.get((row / WORD) as usize).is_some_and(|word| word & bit(row) != 0)
    }

    #[inline]
    pub fn warm(&self, row: u32) {
        self.0.get((row / WORD) as usize).inspect(|word| crate::prefetch(*word));
    }

    #[inline]
    pub fn insert(&mut self, row: u32) {
        self.0[(row / WORD) as usize] |= bit(row);
    }

    /// Returns whether `row` was there.
    pub fn remove(&mut self, row: u32) -> bool {
        let was_there = self.contains(row);
        if was_there {
            self.0[(row / WORD) as usize] &= !bit(row);
        }
        was_there
    }

    pub fn without(mut self, other: &Self) -> Self {
        self.0.iter_mut().zip(&other.0).for_each(|(own, other)| *own &= !other);
        self
    }

    pub fn add_all(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(own, other)| *own |= other);
    }

    pub fn count(&self) -> u64 {
        self.0.iter().map(|word| u64::from(word.count_ones())).sum()
    }

    /// Whether these are exactly the rows below `len`.
    pub fn is_all(&self, len: u32) -> bool {
        self.count() == u64::from(len) && self.clone().below(len).count() == u64::from(len)
    }

    pub fn clear(&mut self) {
        self.0.fill(0);
    }

    /// Adds the rows of `part` that it has room for.
    pub fn with(mut self, part: Part) -> Self {
        self.0.iter_mut().skip(part.number).step_by(part.of).for_each(|word| *word = !0);
        self
    }

    pub fn below(mut self, len: u32) -> Self {
        self.0.truncate(len.div_ceil(WORD) as usize);
        if let Some(last) = self.0.get_mut((len / WORD) as usize) {
            *last &= bit(len) - 1;
        }
        self
    }

    /// Removes the greatest row. No row may be inserted afterwards.
    pub fn pop(&mut self) -> Option<u32> {
        while self.0.pop_if(|word| *word == 0).is_some() {}
        let row = self.0.last()?.ilog2() + (self.0.len() as u32 - 1) * WORD;
        self.remove(row);
        Some(row)
    }
}

#[inline]
fn bit(row: u32) -> u64 {
    1 << (row % WORD)
}
