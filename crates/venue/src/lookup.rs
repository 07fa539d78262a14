//! A hash index that is rebuilt on restore, and costs one trip to memory for each key.
//!
//! It grows by linear hashing, one bucket at a time, and keeps its buckets in a table. So it never
//! pauses to rehash, and a trial is undone. Its order differs between replicas, so it cannot be
//! iterated.

use std::hash::{BuildHasher, Hash};
use std::io;

use foldhash::quality::RandomState;
use smallvec::SmallVec;
use table::{Listed, Table};
use wire::{ClientOrderId, Key, LienId, OrderId, SeizureId};

use crate::account::AccountId;
use crate::warm::WARM_BATCH;

/// A bucket is added for each this many keys.
const KEYS_PER_BUCKET: usize = 2;

/// Numbers that are given out in order share neighbouring buckets in runs of this many.
const RUN: u64 = 64;

type Bucket<K, V> = SmallVec<[(K, V); 5]>;

/// A key whose bucket nobody can choose without knowing `hasher`.
pub(crate) trait Spread: Copy + Eq + Hash + Send + 'static {
    fn spread(&self, hasher: &RandomState) -> u64 {
        hasher.hash_one(self)
    }
}

impl Spread for Key {}

impl Spread for (AccountId, ClientOrderId) {}

impl Spread for OrderId {
    fn spread(&self, hasher: &RandomState) -> u64 {
        in_runs(hasher, (), self.0)
    }
}

impl Spread for SeizureId {
    fn spread(&self, hasher: &RandomState) -> u64 {
        in_runs(hasher, (), self.0)
    }
}

impl Spread for LienId {
    fn spread(&self, hasher: &RandomState) -> u64 {
        in_runs(hasher, self.ledger, self.serial)
    }
}

fn in_runs(hasher: &RandomState, series: impl Hash, number: u64) -> u64 {
    hasher.hash_one((series, number / RUN)).wrapping_add(number % RUN)
}

pub(crate) trait Value: Copy + Send + Sync + 'static {}

impl<T: Copy + Send + Sync + 'static> Value for T {}

#[derive(Clone)]
pub(crate) struct Lookup<K: Spread, V: Value> {
    buckets: Table<Bucket<K, V>>,
    len: usize,
    hasher: RandomState,
}

impl<K: Spread, V: Value> Default for Lookup<K, V> {
    fn default() -> Self {
        Self::with_room(0)
    }
}

impl<K: Spread, V: Value> Lookup<K, V> {
    fn with_room(keys: usize) -> Self {
        let mut buckets = Table::default();
        (0..=keys / KEYS_PER_BUCKET).for_each(|_| _ = buckets.push(Bucket::new()));
        Self { buckets, len: 0, hasher: Default::default() }
    }

    /// Indexes a stored state, which must not name a key twice.
    pub fn of(entries: impl Iterator<Item = (K, V)>) -> io::Result<Self> {
        let entries = Vec::from_iter(entries);
        let mut lookup = Self::with_room(entries.len());
        for batch in entries.chunks(WARM_BATCH) {
            batch.iter().for_each(|(key, _)| lookup.warm(key));
            if !batch.iter().all(|(key, value)| lookup.insert_new(*key, *value)) {
                return Err(io::Error::other("the stored state has a repeated key"));
            }
        }
        Ok(lookup)
    }

    pub fn listed(&mut self) -> Listed<'_> {
        Listed::index(&mut self.buckets)
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, key: &K) -> Option<V> {
        self.buckets[self.home(key)].iter().find(|(held, _)| held == key).map(|(_, value)| *value)
    }

    /// Starts fetching `key`'s bucket from memory, and changes nothing.
    pub fn warm(&self, key: &K) {
        self.buckets.warm(self.home(key));
    }

    /// Adds a key that it does not hold.
    pub fn insert(&mut self, key: K, value: V) {
        let home = self.home(&key);
        debug_assert!(self.get(&key).is_none());
        self.buckets[home].push((key, value));
        self.len += 1;
        if self.len > KEYS_PER_BUCKET * self.buckets.len() as usize {
            self.split();
        }
    }

    /// Adds a key unless it holds it already, and says whether it did.
    pub fn insert_new(&mut self, key: K, value: V) -> bool {
        let is_new = self.get(&key).is_none();
        if is_new {
            self.insert(key, value);
        }
        is_new
    }

    pub fn remove(&mut self, key: &K) {
        let home = self.home(key);
        let bucket = &mut self.buckets[home];
        if let Some(place) = bucket.iter().position(|(held, _)| held == key) {
            bucket.swap_remove(place);
            self.len -= 1;
        }
    }

    /// The hash's low bits, or one bit fewer if the bucket that they name is yet to be split off.
    fn home(&self, key: &K) -> u32 {
        let (hash, count) = (key.spread(&self.hasher) as u32, self.buckets.len());
        let mask = count.next_power_of_two() - 1;
        hash & (mask >> u32::from(hash & mask >= count))
    }

    fn split(&mut self) {
        let new = self.buckets.push(Bucket::new());
        for entry in std::mem::take(&mut self.buckets[new - (1 << new.ilog2())]) {
            let home = self.home(&entry.0);
            self.buckets[home].push(entry);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Spread for u64 {}

    #[test]
    fn keys_are_found_as_it_grows_and_a_clone_keeps_what_it_had() {
        let mut lookup = Lookup::default();
        (0..10_000u64).for_each(|key| lookup.insert(key, key + 7));
        let frozen = lookup.clone();
        (0..10_000).step_by(2).for_each(|key| lookup.remove(&key));
        (10_000..30_000).for_each(|key| lookup.insert(key, key + 7));
        for key in 0..30_001 {
            let is_held = key < 30_000 && (key >= 10_000 || key % 2 == 1);
            assert_eq!(lookup.get(&key), is_held.then_some(key + 7));
            assert_eq!(frozen.get(&key), (key < 10_000).then_some(key + 7));
        }
        assert_eq!((lookup.len, frozen.len), (25_000, 10_000));
    }
}
