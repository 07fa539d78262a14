//! An account's quotes that may add to a position, in order of market.
//!
//! A quote whose last order has gone keeps its place, since a maker soon fills it again, and closing the gap
//! would move all that follow. Nothing outside this file sees such a quote.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::MarketId;

use super::by_market::{ByMarket, PerMarket};
use super::stake::Quote;

/// A list of up to this many is never worth closing up.
const SHORT: usize = 16;
/// A longer one is closed up when fewer than one in this many of its quotes have orders.
const SPARSE: usize = 3;

/// It is encoded as a list of those that have orders.
#[derive(Clone, Default)]
pub(super) struct Quotes {
    list: ByMarket<Quote, 1>,
    len: u32,
}

impl Quotes {
    #[inline]
    pub fn len(&self) -> usize {
        self.len as usize
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = &Quote> {
        self.list.iter().filter(|it| !it.is_empty())
    }

    #[inline(always)]
    pub fn get(&self, market: MarketId) -> Option<&Quote> {
        if self.len == 0 { None } else { self.list.get(market).filter(|it| !it.is_empty()) }
    }

    /// Runs `change` on the quote in `market`, or on an `empty` one.
    #[inline(always)]
    pub fn change<T>(
        &mut self,
        market: MarketId,
        empty: impl FnOnce() -> Quote,
        change: impl FnOnce(&mut Quote) -> T,
    ) -> T {
        let place = self.list.find(market).unwrap_or_else(|place| self.add(place, market));
        let quote = &mut self.list.items_mut()[place];
        if quote.is_empty() {
            *quote = empty();
            self.len += 1;
        }
        let result = change(quote);
        if quote.is_empty() {
            self.len -= 1;
            if self.len == 0 || self.list.len() > SHORT.max(SPARSE * self.len()) {
                self.close_up();
            }
        }
        result
    }

    #[inline(never)]
    fn add(&mut self, place: usize, market: MarketId) -> usize {
        self.list.insert(place, Quote::empty(market, Default::default()));
        place
    }

    #[inline(never)]
    fn close_up(&mut self) {
        self.list = ByMarket::of(self.iter().take(self.len()).copied(), self.len());
    }

    /// Makes room for about so many, if it has none.
    pub fn expect(&mut self, quotes: usize) {
        if self.len == 0 {
            self.list = ByMarket::of(std::iter::empty(), quotes.min(SHORT));
        }
    }

    #[inline]
    pub fn warm(&self) {
        self.list.warm();
    }

    #[inline]
    pub fn warm_in(&self, market: MarketId) {
        if self.list.is_spilled() {
            self.list.get(market).inspect(|quote| table::prefetch(*quote));
        }
    }
}

impl BorshSerialize for Quotes {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.len.serialize(writer)?;
        self.iter().try_for_each(|quote| quote.serialize(writer))
    }
}

impl BorshDeserialize for Quotes {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let all = Vec::<Quote>::deserialize_reader(reader)?;
        let list = ByMarket::of(all.iter().copied(), all.len());
        Ok(Self { len: list.len() as u32, list })
    }
}

#[test]
fn emptied_quotes_are_never_seen_and_take_bounded_room() {
    use rand::{RngExt, SeedableRng};

    use super::open_orders::Chain;

    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let some: Chain = borsh::from_slice(&[1, 1, 0, 0, 0, 0]).unwrap();
    let (mut quotes, mut kept) = (Quotes::default(), std::collections::BTreeMap::new());
    for share_kept in [0.05, 0.9, 0.2, 0.0] {
        for _ in 0..1_000 {
            let market = MarketId(7 * random.random_range(0..90));
            let keeps = random.random_bool(share_kept);
            let changes = kept.remove(&market).unwrap_or(0) + 1;
            kept.extend(keeps.then_some((market, changes)));
            let empty = || Quote::empty(market, Default::default());
            quotes.change(market, empty, |it| {
                (it.open, it.orders) = (it.open + 1, if keeps { some } else { Chain::default() });
            });
            assert_eq!(quotes.get(market).map(|it| it.open), keeps.then_some(changes));
            assert!(quotes.iter().map(|it| (&it.market, &it.open)).eq(&kept));
            assert_eq!(quotes.len(), kept.len());
            assert!(quotes.list.len() <= SHORT.max(SPARSE * kept.len()) + 1);
        }
        quotes = borsh::from_slice(&borsh::to_vec(&quotes).unwrap()).unwrap();
    }
}
