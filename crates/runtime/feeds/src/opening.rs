//! A feed on its way from the call to its first update.

use tokio::sync::OwnedSemaphorePermit;
use wire::stream::{Consistency, Response, Resume};
use wire::{BlockInfo, LedgerId, Query, Refusal, Topic, View};

use crate::FeedId;

/// A call of `Subscribe` or `Resume`.
pub struct Opening<O> {
    pub outlet: O,
    pub topic: Topic,
    pub resume: Option<Resume>,
    /// Its place among its connection's unanswered questions. A feed that can be replayed gives it back
    /// at once, so that all of a connection's feeds share a replay.
    pub turn: OwnedSemaphorePermit,
}

/// Names a feed. A call's id may be used again once its feed has ended, and a serial number never is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    pub id: FeedId,
    pub serial: u64,
}

/// A query that the hub needs answered for one feed.
pub struct Question {
    pub query: Query,
    pub consistency: Consistency,
    ticket: Ticket,
    /// The snapshot's number, if the answer is to be sent as one.
    sequence: Option<u64>,
}

/// For [`Hub::answered`](crate::Hub::answered).
pub struct Answer {
    pub(crate) ticket: Ticket,
    pub(crate) outcome: Result<Option<Snapshot>, Refusal>,
}

pub struct Snapshot {
    pub sequence: u64,
    pub at: BlockInfo,
    pub response: Vec<u8>,
}

impl Question {
    pub(crate) fn snapshot<O>(ticket: Ticket, opening: &Opening<O>, ledger: LedgerId) -> Self {
        let sequence = Some(opening.resume.map_or(0, |it| it.sequence.wrapping_add(1)));
        let query = opening.topic.snapshot(ledger);
        Self { query, consistency: Consistency::Linearizable, ticket, sequence }
    }

    /// A resumed feed has no snapshot, which is what would say that its market is unknown.
    pub(crate) fn check(ticket: Ticket, topic: Topic) -> Option<Self> {
        let (Topic::Book { market } | Topic::Trades { market }) = topic else { return None };
        let query = Query::Book { market, depth: 1 };
        Some(Self { query, consistency: Consistency::Committed, ticket, sequence: None })
    }

    /// Encodes the snapshot, which may be large, so call this off the hub's thread.
    pub fn answer(self, read: Result<(BlockInfo, View), Refusal>) -> Answer {
        let outcome = read.map(|(at, view)| {
            let sequence = self.sequence?;
            let response = Response::Snapshot { sequence, at, view }.into_bytes();
            Some(Snapshot { sequence, at, response })
        });
        Answer { ticket: self.ticket, outcome }
    }
}
