//! Takes snapshots and purges the log, by bytes, so that disk use and restart time stay bounded.
//!
//! The log is kept back to the snapshot before the latest, so that a replica which was away briefly
//! needs no snapshot. Replicas announce their snapshots and leave a gap after each other's, so that
//! a majority is not busy writing at once.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use store::Store;
use tokio::time::sleep;

use crate::net::Lane;
use crate::net::protocol::Request;
use crate::node::Node;
use crate::raft::Raft;

/// Drawn anew each time, so that two replicas rarely decide within one message's delay.
const CHECK_EVERY_MS: Range<u64> = 50..150;
/// The gap, as a share of the interval. All five fit in one interval, with room to spare.
const GAPS_PER_INTERVAL: u64 = 8;
/// A transfer holds back this many purges at most, so that a slow one cannot fill the disk.
const PURGES_HELD_MAX: u32 = 8;
/// See [`log_worth`].
const LARGE_STATE_BYTES: u64 = 512 << 20;

pub(crate) async fn run(node: &Node, raft: &Raft, store: &Store) {
    let mut purges_held = 0;
    loop {
        sleep(Duration::from_millis(node.host.random.range(CHECK_EVERY_MS))).await;
        let Some(previous) = store.snapshot() else { continue };
        let (index, size) = (previous.last().index, previous.size());
        drop(previous);
        let interval = node.config.tuning.snapshot_after_bytes.max(log_worth(size));
        let since_own = store.bytes_from(index + 1);
        let since_peer = store.bytes_from(node.peer_snapshot.load(Relaxed) + 1);
        let is_turn = since_peer >= interval / GAPS_PER_INTERVAL || since_own >= 2 * interval;
        if since_own < interval || !is_turn || !snapshot_past(node, raft, index).await {
            continue;
        }
        // A follower that is being sent a snapshot will need the entries after it.
        if Arc::strong_count(&node.sending) > 1 && purges_held < PURGES_HELD_MAX {
            purges_held += 1;
        } else {
            purges_held = 0;
            drop(raft.trigger().purge_log(index).await);
        }
    }
}

/// How much log is worth a snapshot of `size` bytes: as much again, so that snapshots cost no more
/// than the log does. A restart replays it all, so a large state settles for as little as a quarter.
fn log_worth(size: u64) -> u64 {
    LARGE_STATE_BYTES.clamp(size / 4, size)
}

/// Takes a snapshot, unless nothing past `index` has been applied.
async fn snapshot_past(node: &Node, raft: &Raft, index: u64) -> bool {
    let past = |id: &Option<crate::raft::LogId>| id.is_some_and(|id| id.index > index);
    let applied = raft.watch_apply_progress().get();
    if !past(&applied) || raft.trigger().snapshot().await.is_err() {
        return false;
    }
    let announcement = Request::Snapshotting(applied.map_or(0, |id| id.index));
    node.peers.seats().for_each(|seat| node.peers.tell(seat, Lane::Control, announcement.clone()));
    let mut snapshots = raft.watch_snapshot_progress();
    while !past(&snapshots.get()) {
        if snapshots.changed().await.is_err() {
            return false;
        }
    }
    true
}

#[test]
fn a_large_state_replays_less_than_its_size() {
    let in_mib = [0, 300, 1_000, 4_000].map(|size| log_worth(size << 20) >> 20);
    assert_eq!(in_mib, [0, 300, 512, 1_000]);
}
