//! A hash index that is rebuilt on restore, and costs one trip to memory for each key.
//!
//! It keeps 32 bits of each key's hash and not the key, so that a bucket is about one line of memory.
//! The caller, who has the keys in its rows, says which of the values under a hash is the right one.
//!
//! It grows by linear hashing, one bucket at a time, and keeps its buckets in a table. So it never
//! pauses to rehash, and a trial is undone. Its order differs between replicas, so it cannot be
//! iterated.

use std::hash::{BuildHasher, Hash};
use std::io;
use std::marker::PhantomData;

use foldhash::quality::RandomState;
use smallvec::SmallVec;

use crate::{Listed, Table, require};

/// A bucket is added for each this many keys.
const KEYS_PER_BUCKET: usize = 2;

/// A bucket with more entries than this keeps them on the heap, which is a second trip to memory.
const INLINE_MAX: usize = 5;

/// How many buckets are fetched at once while it is rebuilt.
const WARM_BATCH: usize = 32;

/// Hashes and values.
#[derive(Clone)]
#[repr(align(64))]
struct Bucket<V>(SmallVec<[(u32, V); INLINE_MAX]>);

impl<V> Default for Bucket<V> {
    fn default() -> Self {
        Self(SmallVec::new())
    }
}

/// A way to hash keys, so that nobody can choose a key's bucket without knowing `hasher`.
pub trait Spread<K>: Clone {
    fn spread(key: &K, hasher: &impl BuildHasher) -> u64;
}

/// Gives each key a bucket at random.
#[derive(Clone)]
pub struct Scattered;

impl<K: Hash> Spread<K> for Scattered {
    #[inline]
    fn spread(key: &K, hasher: &impl BuildHasher) -> u64 {
        hasher.hash_one(key)
    }
}

pub trait Value: Copy + Send + Sync + 'static {}

impl<T: Copy + Send + Sync + 'static> Value for T {}

#[derive(Clone)]
pub struct Lookup<K, V: Value, S = Scattered> {
    buckets: Table<Bucket<V>>,
    len: usize,
    hasher: RandomState,
    keys: PhantomData<(K, S)>,
}

impl<K: Eq, V: Value, S: Spread<K>> Default for Lookup<K, V, S> {
    fn default() -> Self {
        Self::with_room(0)
    }
}

impl<K: Eq, V: Value, S: Spread<K>> Lookup<K, V, S> {
    fn with_room(keys: usize) -> Self {
        let mut buckets = Table::default();
        (0..=keys / KEYS_PER_BUCKET).for_each(|_| _ = buckets.push(Bucket::default()));
        Self { buckets, len: 0, hasher: Default::default(), keys: PhantomData }
    }

    /// Indexes a stored state, which must not name a key twice.
    pub fn of(values: impl Iterator<Item = V>, key_of: impl Fn(V) -> K) -> io::Result<Self> {
        let values = Vec::from_iter(values);
        let mut lookup = Self::with_room(values.len());
        for batch in values.chunks(WARM_BATCH) {
            batch.iter().for_each(|value| lookup.warm(&key_of(*value)));
            for &value in batch {
                let key = key_of(value);
                require(
                    lookup.get(&key, &key_of).is_none(),
                    "the stored state has a repeated key",
                )?;
                lookup.insert(&key, value);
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

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    #[inline]
    pub fn get(&self, key: &K, key_of: impl Fn(V) -> K) -> Option<V> {
        self.candidates(key).find(|value| key_of(*value) == *key)
    }

    /// Nearly always what [`get`](Self::get) would find, and it reads no row. It is good for warming.
    #[inline]
    pub fn guess(&self, key: &K) -> Option<V> {
        self.candidates(key).next()
    }

    #[inline]
    fn candidates(&self, key: &K) -> impl Iterator<Item = V> {
        let hash = self.hash(key);
        self.buckets[self.home(hash)].0.iter().filter(move |it| it.0 == hash).map(|it| it.1)
    }

    /// Starts fetching `key`'s bucket from memory, and changes nothing.
    #[inline]
    pub fn warm(&self, key: &K) {
        self.buckets.warm(self.home(self.hash(key)));
    }

    /// Adds a key that it does not hold.
    pub fn insert(&mut self, key: &K, value: V) {
        self.put((self.hash(key), value));
        self.len += 1;
        if self.len > KEYS_PER_BUCKET * self.buckets.len() as usize {
            let new = self.buckets.push(Bucket::default());
            let split = std::mem::take(&mut self.buckets[new - (1 << new.ilog2())]);
            split.0.into_iter().for_each(|entry| self.put(entry));
        }
    }

    /// Removes `key`, if it has `value`.
    pub fn remove(&mut self, key: &K, value: V)
    where
        V: PartialEq,
    {
        let hash = self.hash(key);
        let home = self.home(hash);
        let Bucket(entries) = &mut self.buckets[home];
        if let Some(place) = entries.iter().position(|it| *it == (hash, value)) {
            entries.swap_remove(place);
            if entries.len() < INLINE_MAX {
                entries.shrink_to_fit();
            }
            self.len -= 1;
        }
    }

    fn put(&mut self, entry: (u32, V)) {
        let home = self.home(entry.0);
        self.buckets[home].0.push(entry);
    }

    #[inline]
    fn hash(&self, key: &K) -> u32 {
        S::spread(key, &self.hasher) as u32
    }

    /// The hash's low bits, or one bit fewer if the bucket that they name is yet to be split off.
    #[inline]
    fn home(&self, hash: u32) -> u32 {
        let count = self.buckets.len();
        let mask = count.next_power_of_two() - 1;
        hash & (mask >> u32::from(hash & mask >= count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keys share their whole hash in threes.
    #[derive(Clone)]
    struct Threes;

    impl Spread<u64> for Threes {
        fn spread(key: &u64, hasher: &impl BuildHasher) -> u64 {
            hasher.hash_one(key / 3)
        }
    }

    #[test]
    fn keys_are_found_as_it_grows_and_a_clone_keeps_what_it_had() {
        let (mut lookup, key_of) = (Lookup::<_, _, Threes>::default(), |value| value - 7);
        (0..10_000u64).for_each(|key| lookup.insert(&key, key + 7));
        let frozen = lookup.clone();
        (0..10_000).step_by(2).for_each(|key| lookup.remove(&key, key + 7));
        (10_000..30_000).for_each(|key| lookup.insert(&key, key + 7));
        for key in 0..30_001 {
            let is_held = key < 30_000 && (key >= 10_000 || key % 2 == 1);
            assert_eq!(lookup.get(&key, key_of), is_held.then_some(key + 7));
            assert_eq!(frozen.get(&key, key_of), (key < 10_000).then_some(key + 7));
        }
        assert_eq!((lookup.len, frozen.len), (25_000, 10_000));
    }

    #[test]
    fn buckets_that_overflowed_return_to_their_rows() {
        let mut lookup = Lookup::<u64, u64>::default();
        (0..10_000).for_each(|key| lookup.insert(&key, key));
        assert!(lookup.buckets.iter().any(|it| it.0.spilled()));
        (0..10_000).for_each(|key| lookup.remove(&key, key));
        assert!(!lookup.buckets.iter().any(|it| it.0.spilled()));
    }

    #[test]
    fn a_stored_state_that_repeats_a_key_is_refused() {
        let loads = |values: [u64; 2]| {
            Lookup::<_, _, Threes>::of(values.into_iter(), |value| value / 10).is_ok()
        };
        assert_eq!([[0, 10], [10, 11]].map(loads), [true, false]);
    }
}
