//! An ordered map that is used mostly near its least key, as one side of a book is.
//!
//! The least keys are in one short list, which is searched and changed without following a pointer.
//! The rest overflow into a tree, so that no write moves more than that list.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::collections::Sorted;

/// Enough for the levels of a busy book, and little enough to move in a fraction of a microsecond.
const NEAR_MAX: usize = 256;

/// It is encoded as an ordered map.
#[derive(Clone)]
pub struct Ladder<V> {
    /// The least key is last. It is empty only if `far` is.
    pub near: Vec<u64>,
    /// One for each of those keys. A search reads none of them.
    pub values: Vec<V>,
    /// Keys above all those in `near`.
    pub far: Sorted<u64, V>,
}

impl<V> Default for Ladder<V> {
    fn default() -> Self {
        Self { near: vec![], values: vec![], far: Sorted::default() }
    }
}

impl<V: Copy + Default> Ladder<V> {
    #[inline]
    pub fn first(&self) -> Option<(u64, V)> {
        self.near.last().copied().zip(self.values.last().copied())
    }

    /// The first entry whose key is `key` or above.
    pub fn first_from(&self, key: u64) -> Option<(u64, V)> {
        match self.near.partition_point(|held| *held >= key) {
            0 => self.far.get_next(&key).map(|(key, value)| (*key, *value)),
            count => Some((self.near[count - 1], self.values[count - 1])),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, V)> {
        let near = self.near.iter().zip(&self.values).rev();
        near.chain(self.far.iter()).map(|(key, value)| (*key, *value))
    }

    #[inline]
    fn search(&self, key: u64) -> Result<usize, usize> {
        match self.near.last() {
            Some(least) if *least == key => Ok(self.near.len() - 1),
            _ => self.near.binary_search_by(|held| key.cmp(held)),
        }
    }

    /// Runs `change` on the value at `key`, or on a default. The entry is kept if that returns true.
    #[inline]
    pub fn update(&mut self, key: u64, change: impl FnOnce(&mut V) -> bool) {
        if self.near.first().is_some_and(|most| key > *most)
            && self.far.get_min().is_some_and(|(least, _)| key >= *least)
        {
            if !change(self.far.entry(key).or_default()) {
                self.far.remove(&key);
            }
            return;
        }
        let place = self.search(key).unwrap_or_else(|place| {
            self.near.insert(place, key);
            self.values.insert(place, V::default());
            place
        });
        if !change(&mut self.values[place]) {
            self.near.remove(place);
            self.values.remove(place);
        }
        if self.near.len() > NEAR_MAX || self.near.is_empty() && !self.far.is_empty() {
            self.rebalance();
        }
    }

    /// Moves entries out of a list that is too long, or into one that is empty.
    #[cold]
    fn rebalance(&mut self) {
        if self.near.is_empty() {
            let least = Vec::from_iter(self.iter().take(NEAR_MAX / 2));
            (self.near, self.values) = least.into_iter().rev().unzip();
            self.near.iter().for_each(|key| _ = self.far.remove(key));
        } else {
            let most = ..NEAR_MAX / 8;
            self.far.extend(self.near.drain(most).zip(self.values.drain(most)));
        }
    }
}

impl<V: Copy + Default + BorshSerialize> BorshSerialize for Ladder<V> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        Vec::from_iter(self.iter()).serialize(writer)
    }
}

impl<V: Copy + Default + BorshDeserialize> BorshDeserialize for Ladder<V> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut ladder = Self { far: Sorted::deserialize_reader(reader)?, ..Self::default() };
        ladder.rebalance();
        Ok(ladder)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn it_acts_as_one_map_as_it_overflows_and_empties() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut ladder, mut map) = (Ladder::<u32>::default(), BTreeMap::new());
        let mut overflowed = vec![];
        for share_kept in [0.1, 0.9, 0.5, 0.0] {
            for value in 0..8_000 {
                let keep = random.random_bool(share_kept);
                let least = ladder.first().filter(|_| !keep && value % 2 == 0);
                let key = least.map_or(random.random_range(0..1_000), |(key, _)| key);
                ladder.update(key, |held| {
                    assert_eq!(std::mem::replace(held, value), map.remove(&key).unwrap_or(0));
                    keep
                });
                map.extend(keep.then_some((key, value)));
                let from = |key| map.range(key..).next().map(|(key, value)| (*key, *value));
                assert_eq!((ladder.first(), ladder.first_from(key)), (from(0), from(key)));
            }
            overflowed.push(!ladder.far.is_empty());
            let stored = borsh::to_vec(&ladder).unwrap();
            assert_eq!(stored, borsh::to_vec(&map).unwrap());
            ladder = borsh::from_slice(&stored).unwrap();
        }
        assert_eq!(overflowed, [false, true, true, false]);
    }
}
