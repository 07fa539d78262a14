//! What valuing a position reads of its market, packed so that four markets share a line of memory.

use wire::MarketId;

use super::listings::{Listings, MarketState};

/// A copy that holds for one epoch of the listings. It is no part of the state.
#[derive(Clone, Default)]
pub struct Marks {
    pub epoch: u64,
    pub markets: Vec<Mark>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Mark {
    /// Zero if it is in doubt.
    pub price: u64,
    /// The margins, in millionths.
    pub maintenance: u32,
    pub initial: u32,
}

impl Mark {
    #[inline]
    pub fn of(market: &MarketState) -> Self {
        let margins = [market.terms.maintenance_margin, market.terms.initial_margin];
        match margins.map(|rate| u32::try_from(rate.0)) {
            [Ok(maintenance), Ok(initial)] if !market.pricing.in_doubt() => {
                Self { price: market.mark().0, maintenance, initial }
            }
            _ => Self { price: 0, maintenance: 0, initial: 0 },
        }
    }
}

impl Listings {
    /// Until this follows a change, accounts take longer to value.
    pub fn copy_marks(&mut self) {
        if self.marks.epoch != self.epoch {
            let markets = self.markets.iter().map(Mark::of).collect();
            self.marks = Marks { epoch: self.epoch, markets };
        }
    }

    #[inline(always)]
    pub fn mark(&self, market: MarketId) -> Mark {
        let copies = if self.marks.epoch == self.epoch { &self.marks.markets[..] } else { &[] };
        let mark = copies.get(market.index()).copied().unwrap_or_else(|| self.read_mark(market));
        debug_assert_eq!(mark, self.read_mark(market));
        mark
    }

    #[cold]
    fn read_mark(&self, market: MarketId) -> Mark {
        Mark::of(&self[market])
    }
}
