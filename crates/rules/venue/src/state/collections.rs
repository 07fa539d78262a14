//! Small collections. Large ones are in a [`table::Table`].

use std::io;
use std::ops::{Deref, DerefMut};

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::stored::{read_map, write_map};
use smallvec::SmallVec;

/// Writing this many items takes about as long as a trip to memory.
const ITEMS_AHEAD: usize = 6;

/// Builds an item in its place. `push` would build a large one on the stack, in case the list must grow.
#[inline(always)]
pub(crate) fn push_with<T>(list: &mut Vec<T>, item: impl FnOnce() -> T) {
    // Such lists are seldom in the cache, and a write that misses holds up those behind it.
    list.spare_capacity_mut().get(ITEMS_AHEAD).into_iter().for_each(table::prefetch);
    list.extend(std::iter::once_with(item));
}

/// An ordered map, or without a value a set, that has an encoding and is cheap to clone.
#[derive(Clone)]
pub(crate) struct Sorted<K, V = ()>(imbl::OrdMap<K, V>);

impl<K: Ord + Clone> Sorted<K> {
    pub fn add(&mut self, key: K) {
        self.0.insert(key, ());
    }

    pub fn first(&self) -> Option<K> {
        self.0.get_min().map(|(key, ())| key.clone())
    }
}

impl<K: Ord, V: PartialEq> PartialEq for Sorted<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl<K, V> Default for Sorted<K, V> {
    fn default() -> Self {
        Self(imbl::OrdMap::new())
    }
}

impl<K: Ord + Clone, V: Clone> FromIterator<(K, V)> for Sorted<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        Self(entries.into_iter().collect())
    }
}

impl<K, V> Deref for Sorted<K, V> {
    type Target = imbl::OrdMap<K, V>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<K, V> DerefMut for Sorted<K, V> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl<K: Ord + BorshSerialize, V: BorshSerialize> BorshSerialize for Sorted<K, V> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_map(&self.0, writer)
    }
}

impl<K, V> BorshDeserialize for Sorted<K, V>
where
    K: Ord + Clone + BorshDeserialize,
    V: Clone + BorshDeserialize,
{
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        read_map(reader).map(Self)
    }
}

/// A list that keeps up to `N` items in its owner's row, so that they are fetched with it.
#[derive(Clone)]
pub(crate) struct Inline<T, const N: usize>(SmallVec<[T; N]>);

impl<T, const N: usize> Inline<T, N> {
    pub fn with_capacity(capacity: usize) -> Self {
        Self(SmallVec::with_capacity(capacity))
    }

    pub fn of(items: &[T]) -> Self
    where
        T: Copy,
    {
        Self(SmallVec::from_slice(items))
    }

    /// Doubling would waste a third of the venue's memory, so it grows by a quarter.
    pub fn insert(&mut self, index: usize, item: T) {
        if self.0.len() == self.0.capacity() {
            self.move_to(self.0.len() + 1 + self.0.len() / 4);
        }
        match index == self.0.len() {
            true => self.0.push(item),
            false => self.0.insert(index, item),
        }
    }

    /// A list that is down to a quarter of its room gives the rest back, and may return to the row.
    pub fn remove(&mut self, index: usize) -> T {
        let last = if index + 1 == self.0.len() { self.0.pop() } else { None };
        let item = last.unwrap_or_else(|| self.0.remove(index));
        if self.0.spilled() && self.0.len() <= self.0.capacity() / 4 {
            self.move_to(self.0.len());
        }
        item
    }

    /// Reallocating would read the allocator's records of the old list, which are seldom in the cache.
    fn move_to(&mut self, capacity: usize) {
        let old = std::mem::replace(&mut self.0, SmallVec::with_capacity(capacity));
        self.0.extend(old);
    }

    /// Puts `item`, or none, at the `place` that a search gave.
    #[inline]
    pub fn put(&mut self, place: Result<usize, usize>, item: Option<T>) {
        match (place, item) {
            (Ok(index), Some(item)) => self[index] = item,
            (Ok(index), None) => _ = self.remove(index),
            (Err(index), Some(item)) => self.insert(index, item),
            (Err(_), None) => {}
        }
    }

    /// Starts fetching the items, if they are not in the row.
    #[inline]
    pub fn warm(&self) {
        if self.0.spilled() {
            table::prefetch(self.0.as_slice());
        }
    }
}

impl<T, const N: usize> Default for Inline<T, N> {
    fn default() -> Self {
        Self(SmallVec::new())
    }
}

impl<T, const N: usize> From<Vec<T>> for Inline<T, N> {
    fn from(items: Vec<T>) -> Self {
        let mut items = SmallVec::from_vec(items);
        items.shrink_to_fit();
        Self(items)
    }
}

impl<T, const N: usize> Deref for Inline<T, N> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        &self.0
    }
}

impl<T, const N: usize> DerefMut for Inline<T, N> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.0
    }
}

impl<T: BorshSerialize, const N: usize> BorshSerialize for Inline<T, N> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.as_slice().serialize(writer)
    }
}

impl<T: BorshDeserialize, const N: usize> BorshDeserialize for Inline<T, N> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Vec::deserialize_reader(reader).map(Self::from)
    }
}

/// A list that is seldom changed and mostly empty, so it takes only a pointer in its owner's row.
#[derive(Clone)]
pub(crate) struct Thin<T>(Option<triomphe::ThinArc<(), T>>);

impl<T> From<Vec<T>> for Thin<T> {
    fn from(items: Vec<T>) -> Self {
        let items = Some(items.into_iter()).filter(|it| it.len() > 0);
        Self(items.map(|items| triomphe::ThinArc::from_header_and_iter((), items)))
    }
}

impl<T> Deref for Thin<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        self.0.as_ref().map_or(&[], |it| &it.slice)
    }
}

impl<T: BorshSerialize> BorshSerialize for Thin<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self[..].serialize(writer)
    }
}

impl<T: BorshDeserialize> BorshDeserialize for Thin<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Vec::deserialize_reader(reader).map(Self::from)
    }
}
