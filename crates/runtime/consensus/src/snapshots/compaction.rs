//! Purges the log behind the snapshots, so that disk use stays bounded.
//!
//! Snapshots come every few seconds, but the log goes in rounds: each time that it has grown by an
//! interval, all but the last interval is purged. So a replica that was away briefly needs no
//! snapshot, and the time that a slow one is given does not depend on how often snapshots are taken.

use std::sync::Arc;

use store::Store;

use super::shortcut::SIZE_PER_SAVING;
use crate::node::Node;
use crate::raft::Raft;

/// A transfer holds back this many purges at most, so that a slow one cannot fill the disk.
const PURGES_HELD_MAX: u32 = 8;
/// Raft puts a purge off for as long as it is sending those entries to a follower. After this many
/// rounds it is made to stop, so that a hung or slow follower cannot fill the disk either.
const PURGES_PUT_OFF_MAX: u32 = 8;

#[derive(Default)]
pub(crate) struct Compaction {
    /// The snapshot's index in the last round.
    last_round: u64,
    /// The highest purge that Raft has been asked for.
    asked: Option<u64>,
    purges_held: u32,
    purges_put_off: u32,
}

impl Compaction {
    /// Tells Raft of the store's new snapshot, and purges if a round is due.
    pub async fn after_snapshot(&mut self, node: &Node, store: &store::Store, raft: &Raft) {
        let Some((index, size)) = store.snapshot().map(|it| (it.last().index, it.size())) else {
            return;
        };
        drop(raft.trigger().snapshot().await);
        // A replica that lacks more than this is quicker to fetch the snapshot.
        let interval = node.config.tuning.log_kept_bytes.max(size / SIZE_PER_SAVING);
        if store.bytes_from(self.last_round + 1) < interval {
            return;
        }
        self.last_round = index;
        match self.asked.filter(|_| store.purged().map(|id| id.index) < self.asked) {
            None => self.purges_put_off = 0,
            Some(_) if self.purges_put_off + 1 < PURGES_PUT_OFF_MAX => self.purges_put_off += 1,
            Some(through) => _ = node.overdue_purge.send_replace(through),
        }
        // A follower that is being sent a snapshot will need the entries after it.
        if Arc::strong_count(&node.sending) > 1 && self.purges_held < PURGES_HELD_MAX {
            self.purges_held += 1;
            return;
        }
        self.purges_held = 0;
        // Raft purges no further than the snapshot that it knows of, which may be the one before.
        let known = raft.watch_snapshot_progress().get().map(|id| id.index);
        let wanted = known.and_then(|known| purge_point(store, known, interval));
        if let Some(through) = wanted.and_then(|it| node.hold.allow_purge(store, it)) {
            drop(raft.trigger().purge_log(through).await);
            self.asked = self.asked.max(Some(through));
        }
    }
}

/// The last index up to `latest` that leaves at least `bytes` of log after it.
fn purge_point(store: &Store, latest: u64, bytes: u64) -> Option<u64> {
    let earliest = store.purged().map_or(0, |id| id.index);
    let (mut enough, mut too_late) = (earliest, latest + 1);
    while enough + 1 < too_late {
        let middle = enough.midpoint(too_late);
        match store.bytes_from(middle + 1) >= bytes {
            true => enough = middle,
            false => too_late = middle,
        }
    }
    (enough > earliest).then_some(enough)
}
