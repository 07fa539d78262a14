//! Small collections. Large ones are in a [`table::Table`].

use std::io;
use std::ops::{Deref, DerefMut};

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::stored::{read_map, write_map};
use smallvec::SmallVec;
use wire::MarketId;

/// An ordered map, or without a value a set, that has an encoding and is cheap to clone.
#[derive(Clone)]
pub struct Sorted<K, V = ()>(imbl::OrdMap<K, V>);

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
pub struct Inline<T, const N: usize>(pub SmallVec<[T; N]>);

impl<T, const N: usize> Inline<T, N> {
    pub fn with_capacity(capacity: usize) -> Self {
        Self(SmallVec::with_capacity(capacity))
    }

    /// Doubling would waste a third of the venue's memory, so it grows by a quarter.
    pub fn insert(&mut self, index: usize, item: T) {
        if self.0.len() == self.0.capacity() {
            self.move_to(self.0.len() + 1 + self.0.len() / 4);
        }
        self.0.insert(index, item);
    }

    /// A list that is down to a quarter of its room gives the rest back, and may return to the row.
    pub fn remove(&mut self, index: usize) -> T {
        let item = self.0.remove(index);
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

/// Something that an account has at most one of in each market.
pub trait PerMarket: Copy {
    fn market(&self) -> MarketId;

    /// Whether it is the same as having none.
    fn is_empty(&self) -> bool;
}

/// A short list in order of market. A bitmap finds the first 64 markets without a search, each
/// step of which would miss the cache.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = index_markets)]
pub struct ByMarket<T: PerMarket, const N: usize> {
    pub items: Inline<T, N>,
    #[borsh(skip)]
    pub present: u64,
}

impl<T: PerMarket, const N: usize> ByMarket<T, N> {
    fn index_markets(&mut self) {
        self.present = self.items.iter().fold(0, |present, item| present | bit(item.market()));
    }

    #[inline]
    pub fn find(&self, market: MarketId) -> Result<usize, usize> {
        if bit(market) == 0 {
            return self.items.binary_search_by_key(&market, T::market);
        }
        let before = (self.present & (bit(market) - 1)).count_ones() as usize;
        if self.present & bit(market) != 0 { Ok(before) } else { Err(before) }
    }

    #[inline]
    pub fn get(&self, market: MarketId) -> Option<&T> {
        self.find(market).ok().map(|index| &self.items[index])
    }

    /// Returns what a search for its market gave before.
    #[inline]
    pub fn set(&mut self, item: T) -> Result<usize, usize> {
        let (market, item) = (item.market(), Some(item).filter(|it| !it.is_empty()));
        let place = self.find(market);
        self.present = self.present & !bit(market) | item.map_or(0, |_| bit(market));
        self.items.put(place, item);
        place
    }
}

#[inline]
fn bit(market: MarketId) -> u64 {
    1_u64.checked_shl(market.0.into()).unwrap_or(0)
}

impl<T: PerMarket, const N: usize> Deref for ByMarket<T, N> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.items
    }
}
