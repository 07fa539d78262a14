//! Collections that clone in constant time and copy a small piece on the first write after that.
//!
//! None of them ever moves all its items to grow, so growing never pauses a block.

use std::io;
use std::ops::{Deref, DerefMut, Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::stored::{read_map, write_map};
use triomphe::Arc;
use wire::MarketId;

/// An ordered map, or without a value a set, that has an encoding.
#[derive(Clone)]
pub struct Sorted<K, V = ()>(imbl::OrdMap<K, V>);

impl<K: Ord + Clone> Sorted<K> {
    pub fn add(&mut self, key: K) {
        self.0.insert(key, ());
    }

    pub fn first(&self) -> Option<K> {
        self.0.get_min().map(|(key, ())| key.clone())
    }

    /// The first key that is at least `from`.
    pub fn first_from(&self, from: &K) -> Option<K> {
        // A search allocates, even in an empty set.
        self.first().and_then(|_| self.0.get_next(from)).map(|(key, ())| key.clone())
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

const PAGES_PER_SHELF: usize = 256;

/// A growing list, in shared pages of `PAGE` items on shared shelves.
#[derive(Clone, Default)]
pub struct Pages<T, const PAGE: usize> {
    shelves: Vec<Arc<[Arc<[T; PAGE]>; PAGES_PER_SHELF]>>,
    len: u32,
}

impl<T: Clone + Default, const PAGE: usize> Pages<T, PAGE> {
    pub(crate) fn len(&self) -> u32 {
        self.len
    }

    /// Appends `item`, and returns its index.
    pub fn push(&mut self, item: T) -> u32 {
        let index = self.len;
        if Self::locate(index).0 == self.shelves.len() {
            let blank = Arc::new(std::array::from_fn(|_| T::default()));
            self.shelves.push(Arc::new(std::array::from_fn(|_| blank.clone())));
        }
        self.len += 1;
        self[index] = item;
        index
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        (0..self.len).map(|index| &self[index])
    }

    fn locate(index: u32) -> (usize, usize, usize) {
        let page = index as usize / PAGE;
        (page / PAGES_PER_SHELF, page % PAGES_PER_SHELF, index as usize % PAGE)
    }
}

impl<T: Clone + Default, const PAGE: usize> Index<u32> for Pages<T, PAGE> {
    type Output = T;

    #[inline]
    fn index(&self, index: u32) -> &T {
        let (shelf, page, item) = Self::locate(index);
        &self.shelves[shelf][page][item]
    }
}

impl<T: Clone + Default, const PAGE: usize> IndexMut<u32> for Pages<T, PAGE> {
    #[inline]
    fn index_mut(&mut self, index: u32) -> &mut T {
        let (shelf, page, item) = Self::locate(index);
        &mut Arc::make_mut(&mut Arc::make_mut(&mut self.shelves[shelf])[page])[item]
    }
}

impl<T: Clone + Default + BorshSerialize, const PAGE: usize> BorshSerialize for Pages<T, PAGE> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.len().serialize(writer)?;
        self.iter().try_for_each(|item| item.serialize(writer))
    }
}

impl<T: Clone + Default + BorshDeserialize, const PAGE: usize> BorshDeserialize for Pages<T, PAGE> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut pages = Self::default();
        for _ in 0..u32::deserialize_reader(reader)? {
            pages.push(T::deserialize_reader(reader)?);
        }
        Ok(pages)
    }
}

/// Something that an account has at most one of in each market.
pub trait PerMarket: Copy {
    fn market(&self) -> MarketId;

    /// Whether it is the same as having none.
    fn is_empty(&self) -> bool;
}

/// A short list in order of market. A bitmap finds the first 128 markets without a search, each
/// step of which would miss the cache.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = index_markets)]
pub struct ByMarket<T: PerMarket> {
    pub items: Vec<T>,
    #[borsh(skip)]
    pub present: u128,
}

impl<T: PerMarket> ByMarket<T> {
    fn index_markets(&mut self) {
        self.present = self.items.iter().fold(0, |present, item| present | bit(item.market()));
    }

    #[inline]
    fn find(&self, market: MarketId) -> Result<usize, usize> {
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

    pub fn set(&mut self, item: T) {
        match (self.find(item.market()), item.is_empty()) {
            (Ok(index), false) => self.items[index] = item,
            (Ok(index), true) => {
                self.items.remove(index);
                self.present &= !bit(item.market());
            }
            (Err(index), false) => {
                // Doubling would waste a third of the venue's memory.
                if self.items.len() == self.items.capacity() {
                    self.items.reserve_exact(1 + self.items.len() / 4);
                }
                self.items.insert(index, item);
                self.present |= bit(item.market());
            }
            (Err(_), true) => {}
        }
    }
}

#[inline]
fn bit(market: MarketId) -> u128 {
    1_u128.checked_shl(market.0.into()).unwrap_or(0)
}

impl<T: PerMarket> Deref for ByMarket<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.items
    }
}
