//! The links and prices that are missing only because the venue itself was interrupted.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::{Context, LinkState, Peer};
use wire::{LedgerId, Priced, Span};

use super::collections::Sorted;
use super::staleness::{Limits, Staleness};

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct AwaitedLinks {
    /// For each link that was fresh at a recent interruption, or just before: how much longer it may
    /// be awaited.
    allowed: Sorted<LedgerId, Span>,
    /// Those of them that are not fresh.
    links: Sorted<LedgerId>,
    staleness: Sorted<LedgerId, Staleness>,
    /// How much longer liquidations wait for top-ups that were made during the last outage.
    pub top_ups: Span,
    /// For each link that has not been fresh since an outage: what is left of its time to answer.
    unanswered: Sorted<LedgerId, Span>,
}

/// For each price that an outage or a change of reporters has made old: how much longer it may be awaited.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct AwaitedPrices(Sorted<Priced, Span>);

impl AwaitedLinks {
    /// Follows one link into a block that comes `elapsed` after the last. Reopening a restored
    /// venue counts as an interruption of every link, since a repaired one needs a new echo.
    /// `way_back` is what its relays may need to reach a new leader.
    pub fn follow(
        &mut self,
        context: &Context,
        peer: &Peer,
        (was_fresh, was_closed): (bool, bool),
        elapsed: Span,
        (stale_after, way_back): (Span, Span),
        limits: Limits,
    ) {
        let mut staleness = self.staleness(peer.ledger);
        let was_dark = !was_fresh && !self.contains(peer.ledger);
        let is_late = was_dark && staleness.starts_late_wait(context.interrupted, elapsed);
        let allowed = self.allowed.remove(&peer.ledger).unwrap_or_default().0;
        let left = match context.interrupted {
            _ if was_closed && !context.closed && !peer.bound.is_retired() => stale_after.0,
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

    pub fn first(&self) -> Option<LedgerId> {
        self.links.first()
    }

    pub fn contains(&self, ledger: LedgerId) -> bool {
        self.links.contains_key(&ledger)
    }
}

impl AwaitedPrices {
    pub fn add(&mut self, of: Priced, wait: Span) {
        self.0.insert(of, wait);
    }

    /// Uses up `passed` of the wait for each price.
    pub fn age(&mut self, passed: Span) {
        let left = self.0.iter().filter(|(_, left)| **left > passed);
        self.0 = left.map(|(of, left)| (*of, Span(left.0 - passed.0))).collect();
    }

    pub fn remove(&mut self, of: Priced) {
        self.0.remove(&of);
    }

    pub fn contains(&self, of: Priced) -> bool {
        self.0.contains_key(&of)
    }

    pub fn any(&self) -> bool {
        !self.0.is_empty()
    }
}
