//! An ordered map that is used mostly near its least key, as one side of a book is.
//!
//! The least keys are in one short list, which is searched and changed without following a pointer.
//! The rest overflow into a tree, so that no write moves more than that list.

use super::collections::Sorted;

/// Enough for the levels of a busy book, and little enough to move in a fraction of a microsecond.
const NEAR_MAX: usize = 255;
/// Most searches end among this many of the least keys, which fill nine lines of memory.
const LEAST: usize = 64;

#[derive(Clone)]
pub struct Ladder<V> {
    /// The least key is last. It is empty only if `far` is.
    pub near: Vec<Rung>,
    /// The values of those keys, which never move, and defaults.
    pub values: Vec<V>,
    /// A bit for each place among `values` that a key has.
    pub taken: [u64; 4],
    /// Keys above all those in `near`.
    pub far: Sorted<u64, V>,
}

#[derive(Clone, Copy)]
#[repr(C, packed)]
pub struct Rung {
    pub key: u64,
    pub place: u8,
}

impl<V> Default for Ladder<V> {
    fn default() -> Self {
        Self { near: vec![], values: vec![], taken: [0; _], far: Sorted::default() }
    }
}

impl<V: Clone + Default> Ladder<V> {
    #[inline]
    pub fn first_key(&self) -> Option<u64> {
        self.near.last().map(|it| it.key)
    }

    #[inline]
    pub fn first(&self) -> Option<(u64, &V)> {
        self.least().next()
    }

    /// The first entry whose key is `key` or above.
    #[inline]
    pub fn first_from(&self, key: u64) -> Option<(u64, &V)> {
        match self.search(key).map_or_else(|after| after.checked_sub(1), Some) {
            None => self.far.get_next(&key).map(|(key, value)| (*key, value)),
            Some(index) => Some(self.entry(self.near[index])),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &V)> {
        self.least().chain(self.far.iter().map(|(key, value)| (*key, value)))
    }

    /// The first entries, as far as they are in the list.
    #[inline]
    pub fn least(&self) -> impl Iterator<Item = (u64, &V)> {
        self.near.iter().rev().map(|rung| self.entry(*rung))
    }

    /// The value at `key`, if that is among the least.
    #[inline]
    pub fn get_near(&self, key: u64) -> Option<&V> {
        self.search(key).ok().map(|index| self.entry(self.near[index]).1)
    }

    /// Starts fetching the least keys together. A search would wait for each line in turn.
    #[inline]
    pub fn warm(&self) {
        table::prefetch(&self.near[self.near.len().saturating_sub(LEAST)..]);
    }

    #[inline]
    pub fn warm_first_key(&self) {
        self.near.last().into_iter().for_each(table::prefetch);
    }

    /// Starts fetching the value at `key`, or the place where it would go.
    #[inline]
    pub fn warm_value(&self, key: u64) {
        self.get_near(key)
            .or_else(|| self.values.get(self.vacant()))
            .into_iter()
            .for_each(table::prefetch);
    }

    #[inline]
    fn entry(&self, Rung { key, place }: Rung) -> (u64, &V) {
        (key, &self.values[usize::from(place)])
    }

    #[inline]
    fn search(&self, key: u64) -> Result<usize, usize> {
        if self.first_key() == Some(key) {
            return Ok(self.near.len() - 1);
        }
        let start = self.near.len().checked_sub(LEAST).filter(|it| key <= self.near[*it].key);
        let start = start.unwrap_or(0);
        let found = self.near[start..].binary_search_by(|held| key.cmp(&{ held.key }));
        found.map(|index| start + index).map_err(|index| start + index)
    }

    /// Runs `change` on the value at `key`, or on a default. The entry is kept if that returns true.
    #[inline]
    pub fn update(&mut self, key: u64, change: impl FnOnce(&mut V) -> bool) {
        let index = match self.search(key) {
            Err(0) if self.far.get_min().is_some_and(|(least, _)| key >= *least) => {
                if !change(self.far.entry(key).or_default()) {
                    self.far.remove(&key);
                }
                return;
            }
            Err(index) => {
                self.insert(index, key);
                index
            }
            Ok(index) => index,
        };
        if !change(&mut self.values[usize::from(self.near[index].place)]) {
            self.remove(index);
        }
        if self.near.len() > NEAR_MAX || self.near.is_empty() && !self.far.is_empty() {
            self.rebalance();
        }
    }

    #[inline]
    fn vacant(&self) -> usize {
        let word = self.taken.iter().position(|it| *it != u64::MAX).expect("one place is spare");
        64 * word + self.taken[word].trailing_ones() as usize
    }

    /// Adds a key to the list, and returns its value, which is a default.
    #[inline]
    fn insert(&mut self, index: usize, key: u64) -> &mut V {
        let place = self.vacant();
        self.taken[place / 64] |= 1 << (place % 64);
        self.near.insert(index, Rung { key, place: place as u8 });
        if place == self.values.len() {
            self.values.push(V::default());
        }
        &mut self.values[place]
    }

    #[inline]
    fn remove(&mut self, index: usize) -> (u64, V) {
        let Rung { key, place } = self.near.remove(index);
        self.taken[usize::from(place / 64)] &= !(1 << (place % 64));
        (key, std::mem::take(&mut self.values[usize::from(place)]))
    }

    /// Moves entries out of a list that is too long, or into one that is empty.
    #[cold]
    fn rebalance(&mut self) {
        if self.near.is_empty() {
            for key in Vec::from_iter(self.far.keys().take(NEAR_MAX / 2).copied()) {
                *self.insert(0, key) = self.far.remove(&key).expect("it was just listed");
            }
        } else {
            for _ in 0..NEAR_MAX / 8 {
                let (key, value) = self.remove(0);
                self.far.insert(key, value);
            }
        }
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
                let from = |key| map.range(key..).next().map(|(key, value)| (*key, value));
                assert_eq!((ladder.first(), ladder.first_from(key)), (from(0), from(key)));
            }
            overflowed.push(!ladder.far.is_empty());
            assert!(ladder.iter().eq(map.iter().map(|(key, value)| (*key, value))));
        }
        assert_eq!(overflowed, [false, true, true, false]);
    }
}
