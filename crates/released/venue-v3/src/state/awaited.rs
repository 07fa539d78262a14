//! The links and prices that are missing only because the venue itself was interrupted, and the home
//! releases that wait for them.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::{Context, LinkState, Peer};
use wire::{Amount, Height, Key, LedgerId, LienId, Priced, Span, Usd};

use super::collections::Sorted;
use super::staleness::{Limits, Staleness};

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Awaited {
    /// For each link that was fresh at a recent interruption, or just before: how much longer it may
    /// be awaited.
    pub allowed: Sorted<LedgerId, Span>,
    /// Those of them that are not fresh.
    pub links: Sorted<LedgerId>,
    /// For each price that an outage or a change of reporters has made old: how much longer it may be awaited.
    pub prices: Sorted<Priced, Span>,
    pub staleness: Sorted<LedgerId, Staleness>,
    /// How much longer liquidations wait for top-ups that were made during the last outage.
    pub top_ups: Span,
    /// For each link that has not been fresh since an outage: what is left of its time to answer.
    pub unanswered: Sorted<LedgerId, Span>,
    /// In order of arrival.
    pub releases: Sorted<u64, HomeRelease>,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct HomeRelease {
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
        limits: Limits,
    ) {
        let mut staleness = self.staleness(peer.ledger);
        let was_dark = !was_fresh && !self.contains(peer.ledger);
        let is_late = was_dark && staleness.starts_late_wait(context.interrupted, elapsed);
        let allowed = self.allowed.remove(&peer.ledger).unwrap_or_default().0;
        let left = match context.interrupted {
            _ if was_held && !context.held && !peer.bound.is_retired() => stale_after.0,
            true if was_fresh => stale_after.0 + way_back.0,
            _ if is_late => stale_after.min(limits.extra).0,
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
        staleness.count(peer, (context.interrupted, self.contains(peer.ledger)), elapsed, limits);
        self.staleness.insert(peer.ledger, staleness);
    }

    pub fn staleness(&self, ledger: LedgerId) -> Staleness {
        self.staleness.get(&ledger).copied().unwrap_or_default()
    }

    /// Follows a link's time to answer, which is `wait` from the first outage since it was fresh.
    pub fn await_answer(&mut self, peer: &Peer, was_down: bool, elapsed: Span, wait: Span) {
        let left = match self.unanswered.remove(&peer.ledger) {
            left if was_down => left.or(Some(wait)),
            left => left.map(|left| Span(left.0.saturating_sub(elapsed.0))),
        };
        self.unanswered.extend(left.filter(|_| !peer.bound.fresh).map(|left| (peer.ledger, left)));
    }

    pub fn has_time_to_answer(&self, ledger: LedgerId) -> bool {
        self.unanswered.get(&ledger).is_some_and(|left| *left > Span(0))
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
