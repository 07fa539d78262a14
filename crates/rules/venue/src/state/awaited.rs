//! The links and prices that are missing only because the venue itself was interrupted, and the home
//! releases that wait for them.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::{Context, LinkState, Peer};
use wire::{Amount, Height, Key, LedgerId, LienId, Priced, Span, Usd};

use super::collections::Sorted;

/// A link must be fresh this many times as long as it was stale, so one that comes and goes cannot
/// hold up a book for more than a small share of the time.
const FRESH_PER_STALE: u64 = 10;

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Awaited {
    /// For each link that was fresh before a recent interruption: how much longer it may be awaited.
    allowed: Sorted<LedgerId, Span>,
    /// Those of them that are not fresh.
    links: Sorted<LedgerId>,
    /// For each price that an outage has made old: how much longer it may be awaited.
    prices: Sorted<Priced, Span>,
    /// How much each link has used of the time for which it may be stale and keep its resting orders.
    stale_for: Sorted<LedgerId, Span>,
    /// How much longer liquidations wait for top-ups that were made during the last outage.
    pub top_ups: Span,
    /// In order of arrival.
    releases: Sorted<u64, HomeRelease>,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct HomeRelease {
    pub owner: Key,
    pub lien: LienId,
    pub amount: Option<Amount>,
    pub seize_max: Option<Usd>,
    pub deadline: Option<Height>,
}

impl Awaited {
    /// Follows one link into a block that comes `elapsed` after the last. The end of a restore's
    /// hold counts as an interruption of every link, since a repaired one needs a new echo.
    /// `way_back` is what its relays may need to reach a new leader.
    pub fn follow(
        &mut self,
        context: &Context,
        peer: &Peer,
        (was_fresh, was_held): (bool, bool),
        elapsed: Span,
        (stale_after, way_back): (Span, Span),
    ) {
        let allowed = self.allowed.remove(&peer.ledger).unwrap_or_default().0;
        let left = match context.interrupted {
            _ if was_held && !context.held && !peer.bound.is_retired() => stale_after.0,
            true if was_fresh => stale_after.0 + way_back.0,
            // Renewing this would let a dead link make the wait endless.
            true => allowed.saturating_sub(elapsed.0.min(stale_after.0 / 4)),
            false => allowed.saturating_sub(elapsed.0),
        };
        self.links.remove(&peer.ledger);
        if left > 0 && peer.state == LinkState::Open {
            self.allowed.insert(peer.ledger, Span(left));
            if !peer.bound.fresh {
                self.links.add(peer.ledger);
            }
        }
    }

    /// Counts a link's stale time, up to `most`, or lets fresh time win some of it back. It must be
    /// called after [`follow`](Self::follow). A link that outlasts its wait has none left.
    pub fn count_stale_time(&mut self, peer: &Peer, was_awaited: bool, elapsed: Span, most: Span) {
        let used = self.stale_for.remove(&peer.ledger).unwrap_or_default().0;
        let used = match peer.bound.fresh {
            true => used.saturating_sub(elapsed.0 / FRESH_PER_STALE),
            false if self.contains(peer.ledger) => used,
            false if was_awaited || peer.state != LinkState::Open || peer.bound.is_retired() => {
                most.0
            }
            false => used.saturating_add(elapsed.0).min(most.0),
        };
        self.stale_for.extend((used > 0).then_some((peer.ledger, Span(used))));
    }

    pub fn stale_for(&self, ledger: LedgerId) -> Span {
        self.stale_for.get(&ledger).copied().unwrap_or_default()
    }

    pub fn await_price(&mut self, of: Priced, wait: Span) {
        self.prices.insert(of, wait);
    }

    /// Uses up `passed` of the wait for each price.
    pub fn age_prices(&mut self, passed: Span) {
        let left = self.prices.iter().filter(|(_, left)| **left > passed);
        self.prices = left.map(|(of, left)| (*of, Span(left.0 - passed.0))).collect();
    }

    pub fn stop_awaiting(&mut self, of: Priced) {
        self.prices.remove(&of);
    }

    pub fn has_price(&self, of: Priced) -> bool {
        self.prices.contains_key(&of)
    }

    pub fn has_prices(&self) -> bool {
        !self.prices.is_empty()
    }

    pub fn first(&self) -> Option<LedgerId> {
        self.links.first()
    }

    pub fn contains(&self, ledger: LedgerId) -> bool {
        self.links.contains_key(&ledger)
    }

    pub fn releases_waiting(&self) -> usize {
        self.releases.len()
    }

    pub fn push_release(&mut self, release: HomeRelease) {
        let next = self.releases.get_max().map_or(0, |(last, _)| last + 1);
        self.releases.insert(next, release);
    }

    /// Each with its turn.
    pub fn releases(&self) -> impl Iterator<Item = (u64, HomeRelease)> {
        self.releases.iter().map(|(turn, release)| (*turn, *release))
    }

    pub fn remove_release(&mut self, turn: u64) {
        self.releases.remove(&turn);
    }

    pub fn pop_release(&mut self) -> Option<HomeRelease> {
        let (first, _) = *self.releases.get_min()?;
        self.releases.remove(&first)
    }
}
