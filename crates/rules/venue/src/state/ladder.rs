//! An ordered map that is used mostly near its least key, as one side of a book is.
//!
//! It is a B-tree of two levels. The leaf with the least keys is in the root, so most books need no other.
//! A search has no branch to mispredict, and each line that it reads can be fetched ahead.

use std::hint::select_unpredictable;

use triomphe::Arc;

/// A key shares 64 bits with the place of its value.
pub(super) const KEY_MAX: u64 = u64::MAX >> 8;
/// A leaf is split when it has this many keys, which fill eight lines of memory.
const LEAF_MAX: usize = 64;
/// Any leaf but the root's is joined to the next when it has fewer than this. That bounds the root's list.
const LEAF_MIN: usize = 12;

#[derive(Clone)]
#[repr(C)]
pub(crate) struct Ladder<V> {
    /// All keys of `near` are below this, and no other is.
    near_end: u64,
    /// The other leaves, each with the least key that belongs in it. The least is last. A clone shares them.
    far: Vec<(u64, Arc<Leaf<V>>)>,
    /// It is empty only if `far` is.
    near: Leaf<V>,
}

#[derive(Clone)]
#[repr(C)]
struct Leaf<V> {
    len: usize,
    /// A bit for each place among `values` that a key has.
    taken: u64,
    /// The values, which move only when leaves are cut anew, and defaults.
    values: Vec<V>,
    /// Each key, above the place of its value. The least is last, and zeros follow.
    rungs: [u64; LEAF_MAX],
}

impl<V> Default for Ladder<V> {
    fn default() -> Self {
        Self { near: Leaf::default(), near_end: u64::MAX, far: vec![] }
    }
}

impl<V> Default for Leaf<V> {
    fn default() -> Self {
        Self { len: 0, taken: 0, values: vec![], rungs: [0; _] }
    }
}

impl<V: Clone + Default> Ladder<V> {
    #[inline]
    pub fn first_key(&self) -> Option<u64> {
        self.near.rungs().last().map(|rung| rung >> 8)
    }

    #[inline]
    pub fn first(&self) -> Option<(u64, &V)> {
        self.near.rungs().last().map(|rung| self.near.entry(*rung))
    }

    /// The first entry whose key is `key` or above.
    #[inline]
    pub fn first_from(&self, key: u64) -> Option<(u64, &V)> {
        let index = self.index_of(key);
        let leaf = self.leaf(index);
        let (leaf, place) = match leaf.search(key) {
            Ok(place) => (leaf, place),
            Err(0) => Some(self.leaf(index.checked_sub(1)?)).map(|it| (it, it.len - 1))?,
            Err(after) => (leaf, after - 1),
        };
        Some(leaf.entry(leaf.rungs[place]))
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (u64, &V)> {
        let (mut leaf, mut rungs, mut far) = (&self.near, self.near.rungs(), &self.far[..]);
        std::iter::from_fn(move || {
            if rungs.is_empty() {
                leaf = &far.split_off_last()?.1;
                rungs = leaf.rungs();
            }
            Some(leaf.entry(*rungs.split_off_last()?))
        })
    }

    #[inline(always)]
    pub fn get(&self, key: u64) -> Option<&V> {
        let leaf = self.leaf(self.index_of(key));
        leaf.search(key).ok().map(|place| leaf.entry(leaf.rungs[place]).1)
    }

    /// Starts fetching what says where any key is. The start of the ladder must be fetched too.
    #[inline]
    pub fn warm_root(&self) {
        table::prefetch(&self.near.len);
        table::prefetch(&self.near.rungs[0]);
    }

    /// Starts fetching the keys around `key` together. A search would wait for each line in turn.
    #[inline]
    pub fn warm_keys(&self, key: u64) {
        match self.far.get(self.index_of(key)) {
            Some((_, leaf)) => table::prefetch::<Leaf<V>>(leaf),
            None => table::prefetch(self.near.rungs()),
        }
    }

    #[inline]
    pub fn warm_first_key(&self) {
        self.near.rungs().last().into_iter().for_each(table::prefetch);
    }

    /// Starts fetching the value at `key`, or the place where it would go.
    #[inline]
    pub fn warm_value(&self, key: u64) {
        let leaf = self.leaf(self.index_of(key));
        let place = leaf.search(key).map_or(leaf.vacant(), |it| usize::from(leaf.rungs[it] as u8));
        leaf.values.get(place).into_iter().for_each(table::prefetch);
    }

    /// Runs `change` on the value at `key`, or on a default. The entry is kept if that returns true.
    #[inline(always)]
    pub fn update(&mut self, key: u64, change: impl FnOnce(&mut V) -> bool) {
        let index = self.index_of(key);
        let (leaf, least) = match self.far.get_mut(index) {
            Some((_, leaf)) => (Arc::make_mut(leaf), LEAF_MIN),
            None => (&mut self.near, usize::from(index > 0)),
        };
        let place = leaf.search(key).unwrap_or_else(|place| leaf.insert(place, key));
        if !change(&mut leaf.values[usize::from(leaf.rungs[place] as u8)]) {
            leaf.remove(place);
        }
        if !(least..LEAF_MAX).contains(&leaf.len) {
            self.rebalance(index);
        }
    }

    /// The place in `far` of the leaf that `key` belongs in. That of `near` follows the last.
    #[inline(always)]
    fn index_of(&self, key: u64) -> usize {
        if key < self.near_end { self.far.len() } else { self.far.partition_point(|it| it.0 > key) }
    }

    #[inline(always)]
    fn leaf(&self, index: usize) -> &Leaf<V> {
        self.far.get(index).map_or(&self.near, |it| &it.1)
    }

    fn leaf_mut(&mut self, index: usize) -> &mut Leaf<V> {
        self.far.get_mut(index).map_or(&mut self.near, |it| Arc::make_mut(&mut it.1))
    }

    /// Splits a leaf that is full, or joins one that is too short to its neighbour.
    #[cold]
    fn rebalance(&mut self, index: usize) {
        match self.leaf(index).len {
            LEAF_MAX => self.split(index, LEAF_MAX / 2),
            0 => self.near = Arc::unwrap_or_clone(self.far.pop().expect("it has other leaves").1),
            len => {
                let (_, short) = self.far.remove(index);
                let (mut short, lower) = (Arc::unwrap_or_clone(short), self.leaf(index).len);
                // If both would nearly fill one leaf, the lower gives the other its highest keys.
                if len + lower > LEAF_MAX - LEAF_MIN {
                    self.split(index, (lower - len) / 2);
                }
                short.move_highest(len, self.leaf_mut(index));
            }
        }
        self.near_end = self.far.last().map_or(u64::MAX, |it| it.0);
    }

    /// Moves so many of a leaf's highest keys to a new one, which takes its index.
    fn split(&mut self, index: usize, count: usize) {
        let mut higher = Leaf { values: Vec::with_capacity(LEAF_MAX / 2), ..Leaf::default() };
        self.leaf_mut(index).move_highest(count, &mut higher);
        self.far.insert(index, (higher.rungs[count - 1] >> 8, Arc::new(higher)));
    }
}

impl<V: Default> Leaf<V> {
    #[inline(always)]
    fn rungs(&self) -> &[u64] {
        &self.rungs[..self.len]
    }

    #[inline(always)]
    fn entry(&self, rung: u64) -> (u64, &V) {
        (rung >> 8, &self.values[usize::from(rung as u8)])
    }

    /// The place of `key` among the rungs, or where it would go. It must not be full.
    #[inline(always)]
    fn search(&self, key: u64) -> Result<usize, usize> {
        debug_assert!(key <= KEY_MAX && self.len < LEAF_MAX);
        let (most, mut place) = (key << 8 | 0xff, 0);
        for step in [32, 16, 8, 4, 2, 1] {
            // It reads no line beyond that of the first zero.
            let rung = self.rungs[(place + step - 1).min(self.len) % LEAF_MAX];
            place = select_unpredictable(rung > most, place + step, place);
        }
        if place < self.len && self.rungs[place] >> 8 == key { Ok(place) } else { Err(place) }
    }

    #[inline(always)]
    fn vacant(&self) -> usize {
        self.taken.trailing_ones() as usize
    }

    /// Adds a key, with a default value, and returns its `place`.
    #[inline]
    fn insert(&mut self, place: usize, key: u64) -> usize {
        let vacant = self.vacant();
        self.rungs.copy_within(place..self.len, place + 1);
        self.rungs[place] = key << 8 | vacant as u64;
        (self.len, self.taken) = (self.len + 1, self.taken | 1 << vacant);
        if vacant == self.values.len() {
            self.values.push(V::default());
        }
        place
    }

    #[inline]
    fn remove(&mut self, place: usize) {
        drop(self.take_value(self.rungs[place]));
        self.len -= 1;
        if place < self.len {
            self.rungs.copy_within(place + 1..self.len + 1, place);
        }
        self.rungs[self.len] = 0;
    }

    #[inline(always)]
    fn take_value(&mut self, rung: u64) -> V {
        self.taken &= !(1 << (rung as u8));
        std::mem::take(&mut self.values[usize::from(rung as u8)])
    }

    /// Moves so many of its highest keys to a leaf whose own are all lower.
    fn move_highest(&mut self, count: usize, to: &mut Self) {
        for place in 0..count {
            let rung = self.rungs[place];
            to.insert(place, rung >> 8);
            to.values[usize::from(to.rungs[place] as u8)] = self.take_value(rung);
        }
        self.rungs.copy_within(count.., 0);
        self.rungs[LEAF_MAX - count..].fill(0);
        self.len -= count;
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
            let (clone, cloned) = (ladder.clone(), map.clone());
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
                assert_eq!(ladder.get(key + 1), map.get(&(key + 1)));
                assert!(ladder.far.iter().all(|it| (LEAF_MIN..LEAF_MAX).contains(&it.1.len)));
            }
            overflowed.push(!ladder.far.is_empty());
            assert!(ladder.iter().eq(map.iter().map(|(key, value)| (*key, value))));
            assert!(clone.iter().eq(cloned.iter().map(|(key, value)| (*key, value))));
        }
        assert_eq!(overflowed, [false, true, true, false]);
    }
}
