//! Whether any client needs each block from this replica at once. If none does, its leader may send it the log in batches.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use wire::LedgerId;
use wire::stream::Request;

use crate::node::Node;
use crate::peers::Note;

/// A follower says once a `pace` that it has no readers. That holds for this many, so that a late note
/// leaves no gap.
pub const PACES_UNREAD: u32 = 3;

/// The venue's followers never do. Its leader cuts only as much as its two quickest followers execute,
/// and batches would hide which those are.
pub fn accepts_batches(node: &Node) -> bool {
    node.config.ledger != LedgerId::VENUE && node.readers.load(Relaxed) == 0
}

/// Counts in [`Node::readers`] until it is dropped.
pub struct Reading(Arc<Node>);

impl Reading {
    pub fn new(node: &Arc<Node>) -> Self {
        if node.readers.fetch_add(1, Relaxed) == 0
            && let Some(leader) = node.leader()
        {
            Note::HasReaders(true).send(node, leader.0);
        }
        Self(node.clone())
    }

    /// Gives nothing unless `request` opens a stream that margin waits for, or one for a feed server.
    /// A linearizable read needs no note, since it asks the leader.
    pub fn begun_by(node: &Arc<Node>, request: &Request) -> Option<Self> {
        let is_urgent = matches!(request, Request::Proofs { .. } | Request::Events { .. });
        is_urgent.then(|| Self::new(node))
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        self.0.readers.fetch_sub(1, Relaxed);
    }
}
