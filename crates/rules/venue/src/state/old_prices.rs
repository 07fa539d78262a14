//! Prices that turned old together come back into force together.
//!
//! After an outage, a change of reporters or a silence of theirs, prices may return one at a time. The
//! first would then show one leg of a hedge with its whole loss, and the other without its gain. So it
//! stays old until the others are back. The wait is bounded, since a feed may have died meanwhile.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Doubt, Priced, Span, Stamp};

use super::collections::Sorted;
use super::listings::Listings;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct OldPrices {
    /// When each turned old.
    since: Sorted<Priced, Stamp>,
    /// For how long one of them has had a new price that is not in force.
    waited: Span,
}

impl OldPrices {
    /// Notes the prices whose reports have just been dropped, though one may be back in this very block.
    pub fn add_all(&mut self, listings: &Listings, now: Stamp) {
        let markets = listings.markets.iter().filter(|it| it.takes_reports());
        let markets = markets.map(|it| Priced::Market { market: it.terms.id });
        let assets = listings.assets.iter().map(|it| Priced::Asset { asset: it.terms.id });
        for of in markets.chain(assets).filter(|of| listings.pricing(*of).known_price().is_some()) {
            self.since.entry(of).or_insert(now);
        }
    }

    pub fn any(&self) -> bool {
        !self.since.is_empty()
    }

    /// Keeps just the prices that are old, once their doubts are up to date.
    pub fn follow(&mut self, listings: &Listings, now: Stamp) {
        let old = listings
            .priced()
            .filter(|(_, it)| it.doubt() == Some(Doubt::Old) && it.known_price().is_some());
        self.since = old.map(|(of, _)| (of, self.since.get(&of).copied().unwrap_or(now))).collect();
    }

    pub fn contains(&self, of: Priced) -> bool {
        self.since.contains_key(&of)
    }

    /// Whether one of them has a new price that is not in force.
    pub fn any_waiting(&self, listings: &Listings) -> bool {
        self.waiting(listings).next().is_some()
    }

    /// Counts the time that has `passed` since the last block toward the wait.
    pub fn age(&mut self, listings: &Listings, passed: Span) {
        self.waited.0 = if self.any_waiting(listings) { self.waited.0 + passed.0 } else { 0 };
    }

    /// Whether their new prices stay out of force. Prices turned old together if they did so within
    /// `age_max`, and a feed that is alive reports within that time too.
    pub fn must_wait(&self, listings: &Listings, now: Stamp, age_max: Span) -> bool {
        let (Some(first), Some(last)) =
            (self.waiting(listings).min(), self.waiting(listings).max())
        else {
            return false;
        };
        let is_awaited = |(of, since): (&Priced, &Stamp)| {
            first.since(*since).max(since.since(last)) <= age_max
                && !listings.pricing(*of).was_heard_within(age_max, now)
        };
        self.waited < age_max && self.since.iter().any(is_awaited)
    }

    /// When each of those turned old that has a new price.
    fn waiting(&self, listings: &Listings) -> impl Iterator<Item = Stamp> {
        let waiting = self.since.iter().filter(|(of, _)| listings.pricing(**of).is_behind());
        waiting.map(|(_, since)| *since)
    }
}
