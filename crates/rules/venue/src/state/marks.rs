//! What valuing a position reads of its market, packed so that four markets share a line of memory.

use super::listings::{Listings, MarketState};
use crate::math::RATE_BITS;

/// A copy that holds for one epoch of the listings. It is no part of the state.
#[derive(Clone, Default)]
pub(crate) struct Marks {
    epoch: u64,
    markets: Vec<Mark>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Mark {
    /// Zero if it is in doubt.
    pub price: u64,
    /// The margins, in millionths. They are under 2²⁰.
    pub maintenance: u32,
    pub initial: u32,
}

impl Mark {
    #[inline]
    pub fn of(market: &MarketState) -> Self {
        let margins = [market.terms.maintenance_margin, market.terms.initial_margin];
        match margins.map(|rate| u32::try_from(rate.0)) {
            [Ok(maintenance), Ok(initial)]
                if (maintenance | initial) >> RATE_BITS == 0 && !market.pricing.in_doubt() =>
            {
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

    /// By market. There are none until they have been copied.
    #[inline(always)]
    pub fn marks(&self) -> &[Mark] {
        if self.marks.epoch == self.epoch { &self.marks.markets } else { &[] }
    }
}
