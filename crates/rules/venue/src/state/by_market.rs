//! What an account has in each of some markets.

use std::ops::Deref;

use wire::MarketId;

use super::collections::Inline;

const WORD: usize = u64::BITS as usize;
/// A bitmap of this many words fits where a list that has left the row had its items.
const WORDS: usize = 8;

/// Something that an account has at most one of in each market.
pub(crate) trait PerMarket: Copy + Default {
    fn market(&self) -> MarketId;

    /// Whether it is the same as having none.
    fn is_empty(&self) -> bool;
}

/// A list in order of market, which keeps up to `N` items in its owner's row. A bitmap in the row finds the first
/// markets without a search, each step of which could miss the cache.
#[derive(Clone)]
pub(crate) enum ByMarket<T: PerMarket, const N: usize> {
    Few {
        items: [T; N],
        len: u8,
        present: u64,
    },
    Many {
        items: Inline<T, 0>,
        present: [u64; WORDS],
        /// How many are present up to the end of each word but the last.
        counts: [u16; WORDS - 1],
    },
}

impl<T: PerMarket, const N: usize> ByMarket<T, N> {
    #[inline(always)]
    pub fn find(&self, market: MarketId) -> Result<usize, usize> {
        let word = market.index() / WORD;
        let (present, earlier) = match self {
            Self::Few { present, .. } if word == 0 => (present, 0),
            Self::Many { present, counts, .. } if word < WORDS => {
                (&present[word], word.checked_sub(1).map_or(0, |it| counts[it]))
            }
            _ => return self.search(market),
        };
        let before = usize::from(earlier) + (present & (bit(market) - 1)).count_ones() as usize;
        if present & bit(market) != 0 { Ok(before) } else { Err(before) }
    }

    fn search(&self, market: MarketId) -> Result<usize, usize> {
        self.binary_search_by_key(&market, T::market)
    }

    #[inline(always)]
    pub fn get(&self, market: MarketId) -> Option<&T> {
        self.find(market).ok().map(|index| &self[index])
    }

    /// Whether the items are outside their owner's row.
    #[inline]
    pub fn is_spilled(&self) -> bool {
        matches!(self, Self::Many { .. })
    }

    #[inline]
    pub fn warm(&self) {
        if let Self::Many { items, .. } = self {
            items.warm();
        }
    }

    /// Their markets must stay as they are.
    #[inline]
    pub fn items_mut(&mut self) -> &mut [T] {
        match self {
            Self::Few { items, len, .. } => &mut items[..usize::from(*len)],
            Self::Many { items, .. } => items,
        }
    }

    /// `place` is what a search for its market gave.
    #[inline(always)]
    pub fn put(&mut self, place: Result<usize, usize>, item: T) {
        match (place, item.is_empty()) {
            (Ok(index), false) => self.items_mut()[index] = item,
            (Ok(index), true) => self.remove(index),
            (Err(index), false) => self.insert(index, item),
            (Err(_), true) => {}
        }
    }

    /// `index` is what a search for its market gave.
    pub fn insert(&mut self, index: usize, item: T) {
        if !self.is_spilled() && self.len() == N {
            *self = Self::of(self.iter().copied(), N + 2 + N / 4);
        }
        match self {
            Self::Few { items, len, .. } => {
                items.copy_within(index..usize::from(*len), index + 1);
                (items[index], *len) = (item, *len + 1);
            }
            Self::Many { items, .. } => items.insert(index, item),
        }
        self.count(item.market(), 1);
    }

    fn remove(&mut self, index: usize) {
        self.count(self[index].market(), -1);
        match self {
            Self::Few { items, len, .. } => {
                items.copy_within(index + 1..usize::from(*len), index);
                *len -= 1;
            }
            Self::Many { items, .. } => _ = items.remove(index),
        }
        if self.is_spilled() && self.len() <= N / 2 {
            *self = Self::of(self.iter().copied(), N);
        }
    }

    /// Notes that it has one item more in `market`, or one fewer.
    #[inline]
    fn count(&mut self, market: MarketId, more: i16) {
        let word = market.index() / WORD;
        match self {
            Self::Few { present, .. } if word == 0 => *present ^= bit(market),
            Self::Many { present, counts, .. } if word < WORDS => {
                present[word] ^= bit(market);
                // All are written, since no branch could predict how many change.
                for (place, count) in counts.iter_mut().enumerate() {
                    *count = count.wrapping_add_signed(more * i16::from(place >= word));
                }
            }
            _ => {}
        }
    }

    /// A list of `items`, with `room` for at least as many.
    pub fn of(items: impl Iterator<Item = T>, room: usize) -> Self {
        let mut list = match room <= N {
            true => Self::default(),
            false => {
                Self::Many { items: Inline::with_capacity(room), present: [0; _], counts: [0; _] }
            }
        };
        items.for_each(|item| list.put(list.find(item.market()), item));
        list
    }
}

#[inline]
fn bit(market: MarketId) -> u64 {
    1 << (market.index() % WORD)
}

impl<T: PerMarket, const N: usize> Default for ByMarket<T, N> {
    fn default() -> Self {
        Self::Few { items: [T::default(); N], len: 0, present: 0 }
    }
}

impl<T: PerMarket, const N: usize> Deref for ByMarket<T, N> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        match self {
            Self::Few { items, len, .. } => &items[..usize::from(*len)],
            Self::Many { items, .. } => items,
        }
    }
}
