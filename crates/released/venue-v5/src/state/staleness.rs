//! The time for which a link may be stale and keep its makers' orders.
//!
//! A relay that comes and goes must not hold up a book, so a link wins that time back only slowly.
//! What a change of leader cost it is no relay's doing, and comes back as soon as the link does.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::{LinkState, Peer};
use wire::Span;

/// A link must be fresh this many times as long as it was stale.
const FRESH_PER_STALE: u64 = 10;

#[derive(Clone, Copy)]
pub struct Limits {
    /// How long a link may be stale at a stretch, besides the time for which it is awaited.
    pub brief: Span,
    /// The most that changes of leader can add to that. A collateral ledger names its terms itself.
    pub extra: Span,
}

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Staleness {
    /// How much of each of the [`Limits`] is used.
    pub used: Span,
    pub refunded: Span,
    /// The term of the link's ledger when the link was last fresh.
    pub term: u64,
    /// Whether the venue's own interruption has played a part since then.
    pub interrupted: bool,
    /// For how much longer it may be dark, and still be awaited after an interruption.
    pub awaitable_for: Span,
}

impl Staleness {
    /// Whether a stale link that is not awaited may be about to come back.
    pub fn is_brief(&self, limits: Limits) -> bool {
        self.used > Span(0) && self.used < limits.brief
    }

    /// Begins a block after one in which the link was dark, and returns whether a wait for it starts.
    /// The venue's last leader may have been what cut it off, so its time begins again too. That excuses
    /// it only once, or elections could keep a dead link awaited.
    pub fn starts_late_wait(&mut self, interrupted: bool, elapsed: Span) -> bool {
        let left = std::mem::take(&mut self.awaitable_for);
        if !interrupted {
            self.awaitable_for = Span(left.0.saturating_sub(elapsed.0));
        }
        let starts = interrupted && left > Span(0);
        if starts {
            self.used = Span(0);
        }
        starts
    }

    /// Follows the link into a block that comes `elapsed` after the last.
    pub fn count(
        &mut self,
        peer: &Peer,
        (interrupted, is_awaited): (bool, bool),
        elapsed: Span,
        limits: Limits,
    ) {
        if peer.bound.fresh {
            return self.recover(peer.term, elapsed, limits);
        }
        self.interrupted |= interrupted || is_awaited;
        if peer.state != LinkState::Open || peer.bound.is_retired() {
            (self.used, self.awaitable_for) = (limits.brief, Span(0));
        } else if !is_awaited {
            self.used = Span(self.used.0.saturating_add(elapsed.0)).min(limits.brief);
        }
    }

    fn recover(&mut self, term: u64, elapsed: Span, limits: Limits) {
        if self.interrupted {
            self.used = Span(0);
        } else if term != self.term {
            let refund = self.used.0.min(limits.extra.0.saturating_sub(self.refunded.0));
            self.used.0 -= refund;
            self.refunded.0 += refund;
        }
        let wear_off = |it: Span| Span(it.0.saturating_sub(elapsed.0 / FRESH_PER_STALE));
        let (used, refunded) = (wear_off(self.used), wear_off(self.refunded));
        *self = Self { used, refunded, term, interrupted: false, awaitable_for: limits.brief };
    }
}
