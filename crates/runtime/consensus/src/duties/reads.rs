//! Barriers for linearizable reads: the leader's commit index, confirmed by a fresh round of
//! heartbeats. Calls that arrive during a round share the next one.

use std::time::Duration;

use openraft::ReadPolicy;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use crate::net::Traffic;
use crate::net::protocol::{Request, Response};
use crate::node::Node;
use crate::raft::Raft;

/// How long a caller waits for a barrier.
pub(crate) const PATIENCE: Duration = Duration::from_secs(2);

/// Dropped when no leader can be confirmed.
pub(crate) type Reader = oneshot::Sender<u64>;

pub(crate) async fn run(node: &Node, raft: &Raft, readers: &mut mpsc::UnboundedReceiver<Reader>) {
    let mut round = Vec::new();
    while readers.recv_many(&mut round, usize::MAX).await > 0 {
        if let Ok(Some(index)) = timeout(PATIENCE, barrier(node, raft)).await {
            round.drain(..).for_each(|reader| _ = reader.send(index));
        }
        round.clear();
    }
}

async fn barrier(node: &Node, raft: &Raft) -> Option<u64> {
    let mut status = node.role.watch();
    let leader = status.borrow_and_update().leader?;
    if leader == node.config.seat {
        return confirm(raft).await;
    }
    tokio::select! {
        _ = status.wait_for(|status| status.leader != Some(leader)) => None,
        answer = node.peers.call(leader, Traffic::Control, Request::ReadIndex) => match answer {
            Ok(Response::ReadIndex(index)) => Some(index),
            _ => None,
        },
    }
}

/// The barrier, if this replica leads.
pub(crate) async fn confirm(raft: &Raft) -> Option<u64> {
    let linearizer = raft.get_read_linearizer(ReadPolicy::ReadIndex).await.ok()?;
    Some(linearizer.read_log_id().index())
}
