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
use tokio::time::{Instant, sleep, timeout};

use crate::net::Lane;
use crate::net::protocol::Request;
use crate::node::Node;
use crate::raft::Raft;
use crate::service::Service;
use crate::{Position, SEATS, Seat, crosscheck, rejoin};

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
/// See [`Attempts::entries_ahead`]. That is about a second of the busiest log.
const DOUBLINGS_MAX: u64 = 9;
/// See [`log_worth`].
const LARGE_STATE_BYTES: u64 = 512 << 20;

pub(crate) async fn run(service: &Service, raft: &Raft) {
    let (node, store) = (&*service.node, &service.store);
    let mut attempts = Attempts::new(node);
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
        // The gap closes over one more interval, so the turn goes to whoever has waited longest.
        let gap = GAP * due * (due + 1.0 - since_own);
        let is_turn = intervals_since(node.peer_snapshot.load(Relaxed)) >= gap;
        if since_own < due || !is_turn || !take_snapshot(service, raft, &mut attempts).await {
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

/// Which peer is to check the next snapshot, and how much notice it needs.
struct Attempts {
    /// Changes only when it fails, so that a peer which hangs is not waited for each time.
    checker: Seat,
    /// Since the last snapshot.
    failures: u64,
}

impl Attempts {
    fn new(node: &Node) -> Self {
        Self { checker: node.config.seat, failures: 0 }
    }

    /// A peer that is in touch and holds the log up to `applied`. A frozen copy slows execution, so
    /// the leader comes last.
    async fn find_checker(&mut self, node: &Node, applied: Option<Position>) -> Option<Seat> {
        let leader = node.role.status().leader.filter(|_| self.failures < SEATS as u64);
        let mut peers = Vec::from_iter(node.peers.seats());
        peers.sort_by_key(|&seat| (Some(seat) == leader, seat < self.checker));
        for seat in peers {
            let report = timeout(node.config.tuning.silence, rejoin::ask(node, seat)).await;
            if report.ok().flatten().is_some_and(|report| report.sound && report.last >= applied) {
                self.checker = seat;
                return Some(seat);
            }
        }
        None
    }

    fn failed(&mut self) {
        self.checker += 1;
        self.failures += 1;
    }

    /// How far past the end of the log to take the snapshot. The checker must hear of it before it
    /// executes that entry, and word usually travels faster than a commit.
    fn entries_ahead(&self) -> u64 {
        1 << self.failures.min(DOUBLINGS_MAX)
    }
}

/// Tells whether a snapshot was written, confirmed by a peer and installed.
async fn take_snapshot(service: &Service, raft: &Raft, attempts: &mut Attempts) -> bool {
    let (node, began) = (&service.node, Instant::now());
    let applied = raft.watch_apply_progress().get().map(Position::from);
    let Some(checker) = attempts.find_checker(node, applied).await else { return false };
    let index = service.store.last().map_or(0, |last| last.index) + attempts.entries_ahead();
    if attempts.failures == 0 {
        let announce = |seat| node.peers.tell(seat, Lane::Control, Request::Snapshotting(index));
        node.peers.seats().for_each(announce);
    }
    let Some(written) = crosscheck::write(service, checker, index).await else {
        attempts.failed();
        return false;
    };
    attempts.failures = 0;
    let bytes = written.draft.snapshot().size();
    *service.freezer.compared.lock() = Some(written);
    let mut snapshots = raft.watch_snapshot_progress();
    if raft.trigger().snapshot().await.is_err() {
        return false;
    }
    while snapshots.get().is_none_or(|id| id.index < index) {
        if snapshots.changed().await.is_err() {
            return false;
        }
    }
    tracing::info!(index, bytes, checker, took = ?began.elapsed(), "took a snapshot");
    true
}

#[test]
fn a_large_state_replays_less_than_its_size() {
    let in_mib = [0, 300, 1_000, 4_000].map(|size| log_worth(size << 20) >> 20);
    assert_eq!(in_mib, [0, 300, 512, 1_000]);
}
