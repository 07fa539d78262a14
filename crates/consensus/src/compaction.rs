//! Takes snapshots and purges the log, so that disk use and restart time stay bounded.
//!
//! The log is kept back to the snapshot before the latest, or further, so that a replica which was
//! away briefly needs no snapshot. Replicas announce their snapshots and leave a gap after each
//! other's, so that a majority is not busy writing at once.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use store::Store;
use tokio::time::sleep;

use crate::SEATS;
use crate::net::Lane;
use crate::net::protocol::Request;
use crate::node::Node;
use crate::raft::Raft;

/// Drawn anew each time, so that two replicas rarely decide within one message's delay.
const CHECK_EVERY_MS: Range<u64> = 50..150;
/// The gap, as a share of the interval. A restart begins from the newest, so they are evenly spread.
const GAP: f64 = 1.0 / SEATS as f64;
/// How many intervals pass between the snapshots of a replica that has no time to spare.
const STRAINED_INTERVALS: f64 = 2.5;
/// Replaying even an empty entry costs as much as this many bytes of a full one.
const ENTRY_BYTES: u64 = 4 << 10;
/// The fewest entries that call for a snapshot, however light they are.
const ENTRIES_MIN: u64 = 2_048;
/// A transfer holds back this many purges at most, so that a slow one cannot fill the disk.
const PURGES_HELD_MAX: u32 = 8;
/// Raft puts a purge off for as long as it is sending those entries to a follower. After this many
/// snapshots it is made to stop, so that a hung or slow follower cannot fill the disk either.
const PURGES_PUT_OFF_MAX: u32 = 8;
/// See [`log_worth`].
const LARGE_STATE_BYTES: u64 = 512 << 20;

pub(crate) async fn run(node: &Node, raft: &Raft, store: &Store) {
    let (mut purges_held, mut purges_put_off, mut asked) = (0, 0, None);
    loop {
        sleep(Duration::from_millis(node.host.random.range(CHECK_EVERY_MS))).await;
        let Some(previous) = store.snapshot() else { continue };
        let (index, size) = (previous.last().index, previous.size());
        drop(previous);
        let interval = node.config.tuning.snapshot_after_bytes.max(log_worth(size));
        let intervals_since = |index: u64| {
            let entries = store.last().map_or(0, |last| last.index.saturating_sub(index));
            let by_entries = entries as f64 / ENTRIES_MIN.max(size / ENTRY_BYTES) as f64;
            by_entries.max(store.bytes_from(index + 1) as f64 / interval as f64)
        };
        let due = if node.strained.load(Relaxed) { STRAINED_INTERVALS } else { 1.0 };
        let since_own = intervals_since(index);
        let is_turn = intervals_since(node.peer_snapshot.load(Relaxed)) >= GAP * due
            || since_own >= STRAINED_INTERVALS + 1.0;
        if since_own < due || !is_turn || !snapshot_past(node, raft, index).await {
            continue;
        }
        match asked.filter(|_| store.purged().map(|id| id.index) < asked) {
            None => purges_put_off = 0,
            Some(_) if purges_put_off + 1 < PURGES_PUT_OFF_MAX => purges_put_off += 1,
            Some(through) => _ = node.overdue_purge.send_replace(through),
        }
        // A follower that is being sent a snapshot will need the entries after it.
        if Arc::strong_count(&node.sending) > 1 && purges_held < PURGES_HELD_MAX {
            purges_held += 1;
        } else {
            purges_held = 0;
            if let Some(through) = purge_point(store, index, interval) {
                drop(raft.trigger().purge_log(through).await);
                asked = asked.max(Some(through));
            }
        }
    }
}

/// How much log is worth a snapshot of `size` bytes: as much again, so that snapshots cost no more
/// than the log does. A restart replays it all, so a large state settles for as little as a quarter.
fn log_worth(size: u64) -> u64 {
    LARGE_STATE_BYTES.clamp(size / 4, size)
}

/// The index at or shortly before `latest` that leaves at least `bytes` of log after it.
fn purge_point(store: &Store, latest: u64, bytes: u64) -> Option<u64> {
    let earliest = store.purged().map_or(0, |id| id.index);
    let mut points = (earliest..=latest).rev().step_by(ENTRIES_MIN as usize);
    points.find(|index| store.bytes_from(index + 1) >= bytes)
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
