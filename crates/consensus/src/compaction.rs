//! Takes snapshots and purges the log, by bytes, so that disk use and restart time stay bounded.
//!
//! The log is kept back to the snapshot before the latest, so that a replica which was away briefly
//! needs no snapshot. The seats take theirs at different points, so that a majority never does at once.

use std::sync::Arc;
use std::time::Duration;

use store::Store;
use tokio::time::sleep;

use crate::SEATS;
use crate::node::Node;
use crate::raft::Raft;

const CHECK_EVERY: Duration = Duration::from_millis(100);
/// A transfer holds back this many purges at most, so that a slow one cannot fill the disk.
const PURGES_HELD_MAX: u32 = 8;

pub(crate) async fn run(node: &Node, raft: &Raft, store: &Store) {
    // The first interval is short by a share that differs for each seat.
    let mut share = u64::from(node.config.seat) + 1;
    let mut purges_held = 0;
    loop {
        sleep(CHECK_EVERY).await;
        let Some(previous) = store.snapshot() else { continue };
        let (index, size) = (previous.last().index, previous.size());
        drop(previous);
        let interval = node.config.tuning.snapshot_after_bytes.max(size / 2);
        if store.bytes_from(index + 1) < interval / SEATS as u64 * share {
            continue;
        }
        if !snapshot_past(raft, index).await {
            continue;
        }
        share = SEATS as u64;
        // A follower that is being sent a snapshot will need the entries after it.
        if Arc::strong_count(&node.sending) > 1 && purges_held < PURGES_HELD_MAX {
            purges_held += 1;
        } else {
            purges_held = 0;
            drop(raft.trigger().purge_log(index).await);
        }
    }
}

/// Takes a snapshot, unless nothing past `index` has been applied.
async fn snapshot_past(raft: &Raft, index: u64) -> bool {
    let past = |id: &Option<crate::raft::LogId>| id.is_some_and(|id| id.index > index);
    if !past(&raft.watch_apply_progress().get()) || raft.trigger().snapshot().await.is_err() {
        return false;
    }
    let mut snapshots = raft.watch_snapshot_progress();
    while !past(&snapshots.get()) {
        if snapshots.changed().await.is_err() {
            return false;
        }
    }
    true
}
