//! A hash index that is rebuilt on restore, and costs one trip to memory for each key.
//!
//! It grows by linear hashing, one bucket at a time, and keeps its buckets in [`Pages`]. So it never
//! pauses to rehash, and clones in constant time. Its order differs between replicas, so it cannot
//! be iterated.

use std::hash::{BuildHasher, Hash};
use std::io;

use foldhash::quality::RandomState;
use smallvec::SmallVec;
use wire::{ClientOrderId, Key, LienId, OrderId, SeizureId};

use crate::account::AccountId;
use crate::collections::Pages;

/// A bucket is added for each this many keys.
const KEYS_PER_BUCKET: usize = 2;

/// Numbers that are given out in order share neighbouring buckets in runs of this many.
const RUN: u64 = 64;

type Bucket<K, V> = SmallVec<[(K, V); 5]>;

/// A key whose bucket nobody can choose without knowing `hasher`.
pub trait Spread: Copy + Eq + Hash {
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

#[derive(Clone)]
pub struct Lookup<K, V> {
    buckets: Pages<Bucket<K, V>, 8>,
    len: usize,
    hasher: RandomState,
}

impl<K: Spread, V: Copy> Default for Lookup<K, V> {
    fn default() -> Self {
        let mut buckets = Pages::default();
        buckets.push(Bucket::new());
        Self { buckets, len: 0, hasher: Default::default() }
    }
}

impl<K: Spread, V: Copy> Lookup<K, V> {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, key: &K) -> Option<V> {
        self.buckets[self.home(key)].iter().find(|(held, _)| held == key).map(|(_, value)| *value)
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

    /// Adds a key from a stored state, which must not name it twice.
    pub fn restore(&mut self, key: K, value: V) -> io::Result<()> {
        let repeated = || io::Error::other("the stored state has a repeated key");
        self.insert_new(key, value).then_some(()).ok_or_else(repeated)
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
