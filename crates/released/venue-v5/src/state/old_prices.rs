//! Prices that turned old together come back into force together.
//!
//! After an outage, a change of reporters or a silence of theirs, prices may return one at a time. The
//! first would then show one leg of a hedge with its whole loss, and the other without its gain. So it
//! stays old until the others are back. The wait is bounded, since a feed may have died meanwhile.
//! A price that returns suspect keeps its old value, so it is not back until it is accepted.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Doubt, Priced, Span, Stamp};

use super::collections::Sorted;
use super::guard::HOLD;
use super::listings::Listings;
use super::pricing::Pricing;

/// The longest that a live feed takes to have a jump accepted: a report, the hold, and another report.
fn time_to_accept_a_jump(age_max: Span) -> Span {
    Span(age_max.0.saturating_mul(2).saturating_add(HOLD.0))
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct TurnedOld {
    pub at: Stamp,
    /// If so, its jump is no part of the move that the silence hid.
    pub was_suspect: bool,
    pub has_returned: bool,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct OldPrices {
    /// Those that are old, have returned suspect, or were halted while they waited.
    pub since: Sorted<Priced, TurnedOld>,
    /// For how long one of them has had a new price that is not in force.
    pub waited: Span,
}

impl OldPrices {
    /// Notes the prices whose reports have just been dropped, though one may be back in this very block.
    pub fn add_all(&mut self, listings: &Listings, now: Stamp) {
        let markets = listings.markets.iter().filter(|it| it.takes_reports());
        let markets = markets.map(|it| Priced::Market { market: it.terms.id });
        let assets = listings.assets.iter().map(|it| Priced::Asset { asset: it.terms.id });
        for of in markets.chain(assets).filter(|of| listings.pricing(*of).known_price().is_some()) {
            let turned_old = self.turned_old(of, listings.pricing(of), now);
            self.since.insert(of, turned_old);
            if turned_old.has_returned && listings.pricing(of).is_suspect() {
                // Its hold starts again, and so does any wait for it.
                self.waited = self.waited.min(Span(1));
            }
        }
    }

    /// One that has returned suspect turns old anew, unless others are still waiting for it, or it has
    /// been accepted and waits in turn.
    fn turned_old(&self, of: Priced, pricing: &Pricing, now: Stamp) -> TurnedOld {
        let is_in_a_wait = self.waited > Span(0) || pricing.is_behind();
        let known = self.since.get(&of).filter(|it| !it.has_returned || is_in_a_wait);
        let new = TurnedOld { at: now, was_suspect: pricing.is_suspect(), has_returned: false };
        known.copied().unwrap_or(new)
    }

    pub fn any(&self) -> bool {
        !self.since.is_empty()
    }

    /// Keeps just the prices that are not back, once their doubts are up to date.
    pub fn follow(&mut self, listings: &Listings, now: Stamp, age_max: Span) {
        let has_time = self.waited < time_to_accept_a_jump(age_max);
        let away =
            listings.priced().filter_map(|(of, it)| match it.known_price().and(it.doubt())? {
                Doubt::Old => Some((of, self.turned_old(of, it, now))),
                Doubt::Suspect { .. } => {
                    let known = self.since.get(&of).filter(|it| has_time && !it.was_suspect)?;
                    Some((of, TurnedOld { has_returned: true, ..*known }))
                }
                Doubt::Halted => Some((of, *self.since.get(&of).filter(|_| it.is_behind())?)),
                _ => unreachable!("a later version's doubt"),
            });
        self.since = away.collect();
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

    /// No price can turn old while the venue is down, so that time sets none apart from another.
    pub fn skip_outage(&mut self, length: Span) {
        // Those that it drops count as old from the moment after the last block.
        let later = |it: &TurnedOld| TurnedOld { at: it.at.after(Span(length.0 - 1)), ..*it };
        self.since = self.since.iter().map(|(of, it)| (*of, later(it))).collect();
    }

    /// Whether their new prices stay out of force. Prices turned old together if they did so within
    /// `age_max`, and a feed that is alive reports within that time too. A suspect price is
    /// waited for only if it `could_save` someone.
    pub fn must_wait(
        &self,
        listings: &Listings,
        now: Stamp,
        age_max: Span,
        could_save: impl Fn(Priced) -> bool,
    ) -> bool {
        let (Some(first), Some(last)) =
            (self.waiting(listings).min(), self.waiting(listings).max())
        else {
            return false;
        };
        let is_awaited = |(of, since): (&Priced, &TurnedOld)| {
            let pricing = listings.pricing(*of);
            let has_jumped = pricing.is_suspect() && !since.was_suspect && !pricing.is_behind();
            let wait = match pricing.was_heard_within(age_max, now) {
                _ if has_jumped && could_save(*of) => time_to_accept_a_jump(age_max),
                false => age_max,
                true => Span(0),
            };
            first.since(since.at).max(since.at.since(last)) <= age_max && self.waited < wait
        };
        self.since.iter().any(is_awaited)
    }

    /// When each of those turned old that has a new price.
    fn waiting(&self, listings: &Listings) -> impl Iterator<Item = Stamp> {
        let waiting = self.since.iter().filter(|(of, _)| listings.pricing(**of).is_behind());
        waiting.map(|(_, since)| since.at)
    }
}
