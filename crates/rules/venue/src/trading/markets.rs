//! A short list of markets, which nearly always knows at once that a market is not in it.

use smallvec::SmallVec;
use wire::MarketId;

#[derive(Default)]
pub(super) struct Markets {
    list: SmallVec<[MarketId; 12]>,
    /// A Bloom filter of one hash.
    filter: u64,
}

#[inline(always)]
fn bit(market: MarketId) -> u64 {
    1 << (market.0 % 64)
}

impl Markets {
    /// It counts a market as often as that was added.
    pub fn len(&self) -> usize {
        self.list.len()
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.filter == 0
    }

    #[inline(always)]
    pub fn contains(&self, market: MarketId) -> bool {
        self.filter & bit(market) != 0 && self.list.contains(&market)
    }

    #[inline(always)]
    pub fn push(&mut self, market: MarketId) {
        self.list.push(market);
        self.filter |= bit(market);
    }

    /// Those of its markets that are also among `others`.
    #[inline]
    pub fn among(&self, others: &Self) -> impl Iterator<Item = MarketId> {
        let list = if self.filter & others.filter == 0 { &[] } else { &self.list[..] };
        list.iter().copied().filter(|market| others.contains(*market))
    }
}

impl Extend<MarketId> for Markets {
    fn extend<I: IntoIterator<Item = MarketId>>(&mut self, markets: I) {
        markets.into_iter().for_each(|market| self.push(market));
    }
}
