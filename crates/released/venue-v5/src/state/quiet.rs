//! Passing over the listings only in the blocks where that could change something.
//!
//! Most blocks bring no report and cross no deadline. Writing to every market in them would also take
//! the prices out of the cache of each thread that values accounts.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Span, Stamp};

use super::funding::RATE_PERIOD;
use super::listings::Listings;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Quiet {
    /// Before this, no price moves or changes its doubt and no funding falls due, unless they are stirred.
    pub until: Stamp,
    /// The time that the open markets have yet to count toward funding.
    pub uncounted: Span,
}

impl Listings {
    pub fn is_quiet(&self, now: Stamp) -> bool {
        now < self.quiet.until
    }

    /// Has the open markets count `elapsed` toward funding, by the time that they are next stirred.
    pub fn pass_time(&mut self, elapsed: Span) {
        self.quiet.uncounted.0 += elapsed.0;
    }

    /// Ends the quiet. It must come before any change to a price, a market's status, or the terms.
    pub fn stir(&mut self) {
        if let Quiet { uncounted: Span(uncounted @ 1..), .. } = std::mem::take(&mut self.quiet) {
            let open = self.markets.iter_mut().filter(|market| market.is_open());
            open.for_each(|market| market.funding.open.0 += uncounted);
        }
    }

    /// Begins a quiet, once prices and funding are up to date. Reports are next read at `next_reading`.
    pub fn begin_quiet(&mut self, now: Stamp, price_age_max: Span, next_reading: Stamp) {
        let prices = self.priced().flat_map(|(_, pricing)| {
            let turns_old =
                pricing.heard().map(|it| it.after(price_age_max)).filter(|it| *it >= now);
            [turns_old, pricing.has_unread().then_some(next_reading)]
        });
        let longest = self.markets.iter().map(|it| it.funding.open).max().unwrap_or_default();
        let funding = now.after(Span(RATE_PERIOD.0.saturating_sub(longest.0)));
        self.quiet.until = prices.flatten().fold(funding, Stamp::min);
    }
}
