//! Small collections. Large ones are in a [`table::Table`].

use std::io;
use std::ops::{Deref, DerefMut};

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::stored::{read_map, write_map};
use wire::MarketId;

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

/// Something that an account has at most one of in each market.
pub(crate) trait PerMarket: Copy {
    fn market(&self) -> MarketId;

    /// Whether it is the same as having none.
    fn is_empty(&self) -> bool;
}

/// A short list in order of market. A bitmap finds the first 128 markets without a search, each
/// step of which would miss the cache.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = index_markets)]
pub(crate) struct ByMarket<T: PerMarket> {
    items: Vec<T>,
    #[borsh(skip)]
    present: u128,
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
