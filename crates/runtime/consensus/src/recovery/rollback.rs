//! Limits the harm of a machine that has gone back with its memory, and so with its witness.
//!
//! Such a replica cannot know it. But it must connect to its peers anew. So between any new connection
//! and its next exchange with a leader, a replica asks all its peers before it helps a candidate, and
//! lets a longer log go first. It does so only for a while, since a majority must be able to go on.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout};

use super::rejoin::ask;
use crate::Position;
use crate::node::Node;

/// Peers have this part of the silence to answer, so that a round of voting can still end in time.
const ANSWER_ONE_IN: u32 = 2;
/// How long a longer log has to win. That is two rounds, even for a replica that is sitting out.
const DEFERRING_SILENCES: u32 = 8;

/// Whether a candidate whose log ends at `last` should wait for a peer that can stand with a longer one.
pub(crate) async fn must_defer(node: &Node, last: Option<Position>) -> bool {
    let silence = node.config.tuning.silence;
    if !node.caution.is_deferring(Instant::now() + DEFERRING_SILENCES * silence) {
        return false;
    }
    let is_ahead = |seat| async move {
        // The first call may only find out that its connection is dead.
        let report = match ask(node, seat).await {
            None => ask(node, seat).await,
            report => report,
        };
        report.is_some_and(|it| it.sound && it.last > last)
    };
    let answers: FuturesUnordered<_> = node.peers.seats().map(is_ahead).collect();
    let election = || {
        let (won, status) = (node.role.won(), node.role.status().clone());
        (won, status.term, status.leader)
    };
    let before = election();
    let found = timeout(silence / ANSWER_ONE_IN, answers.any(std::future::ready)).await;
    // An election that has moved on meanwhile must not be disturbed.
    let (won, term, leader) = election();
    found == Ok(true)
        || (won, term) != (before.0, before.1)
        || leader.is_some_and(|it| Some(it) != before.2)
}
