//! What a replica keeps so that it can prove its state: the newest that is certified, those whose
//! records are being read, and the messages that were lately in flight. Times are boot-time microseconds.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use certified::{CertifiedState, Tree};
use host::{Host, Priority};
use link::{Lane, Link};
use parking_lot::Mutex;
use tokio::sync::watch;
use wire::{Hash, LedgerId, Refusal, Span, Stamp};

use crate::limits::time_to_read;

/// A replica keeps the trees of certified states for this long after it was last asked for records.
const READERS_KEPT: Span = Span::seconds(60);
/// How many states may be held for readers of all their records. Each may come to copy them all.
const HELD_MAX: usize = 2;
/// One is let go when nobody has read it for this long, and may be replaced at this age.
const HELD_IDLE_MAX: Span = Span::seconds(10);
const HELD_AGE_MAX: Span = Span::seconds(120);
/// Readers share a held state that is no older than this. One makes way when it has been unread
/// for as long, or that long after its readers should have finished.
const SHARED_AGE_MAX: Span = Span::seconds(3);
/// Acknowledged messages are kept for this long: a statement's three states, each put off by a drain.
const MESSAGES_KEPT: Span = Span::seconds(15);

pub struct Certified {
    pub certified: CertifiedState,
    pub hash: Hash,
    pub trees: Option<Vec<Tree>>,
}

#[derive(Clone, Default)]
pub struct Newest {
    pub state: Option<Arc<Certified>>,
    /// Why the last cut was not signed, if it was not.
    pub trouble: Option<Refusal>,
}

pub struct Evidence {
    host: Host,
    newest: watch::Sender<Newest>,
    readers_until: AtomicU64,
    held: Mutex<Vec<Held>>,
    /// The links after some recent blocks, oldest first, and last after the newest. Together they
    /// have every message since the first.
    links: Mutex<VecDeque<(u64, Arc<[Link]>)>>,
}

struct Held {
    state: Arc<Certified>,
    lease: Lease,
}

/// How long a held state is safe from being replaced.
struct Lease {
    /// The size of its records.
    bytes: u64,
    since: u64,
    /// When its latest reader began.
    shared_at: u64,
    read_at: u64,
    /// The bytes that have been read.
    read: u64,
}

impl Lease {
    fn new(bytes: u64, now: u64) -> Self {
        Self { bytes, since: now, shared_at: now, read_at: now, read: 0 }
    }

    /// Only reading earns time, and no more than reading all of it once would.
    fn has_ended(&self, now: u64) -> bool {
        let earned = Span::from(time_to_read(self.read.min(self.bytes)));
        self.read_at.min(self.shared_at + earned.0) + SHARED_AGE_MAX.0 < now
            || self.since + HELD_AGE_MAX.0 < now
    }

    fn note_read(&mut self, bytes: u64, now: u64) {
        (self.read, self.read_at) = (self.read + bytes, now);
    }
}

impl Certified {
    pub fn stamp(&self) -> Stamp {
        self.certified.state.block.stamp
    }
}

impl Evidence {
    pub fn new(host: Host) -> Self {
        let (newest, readers_until, held, links) = Default::default();
        Self { host, newest, readers_until, held, links }
    }

    /// The last holder of a state's trees frees tens of thousands of leaves, so another thread does that.
    fn let_go(&self, state: Arc<Certified>) {
        if state.trees.is_some() {
            drop(self.host.compute_at(Priority::Low, move || drop(state)));
        }
    }

    pub fn newest(&self) -> watch::Receiver<Newest> {
        self.newest.subscribe()
    }

    pub(super) fn publish(&self, state: Certified) {
        let old = self.newest.send_replace(Newest { state: Some(Arc::new(state)), trouble: None });
        old.state.into_iter().for_each(|state| self.let_go(state));
    }

    pub(super) fn explain(&self, why: Refusal) {
        self.newest.send_modify(|newest| newest.trouble = Some(why));
    }

    pub(super) fn forget(&self) {
        self.newest.send_replace(Newest::default());
        self.links.lock().clear();
    }

    pub fn note_reader(&self, now: u64) {
        self.readers_until.store(now + READERS_KEPT.0, Relaxed);
    }

    pub(super) fn has_readers(&self, now: u64) -> bool {
        now < self.readers_until.load(Relaxed)
    }

    /// Holds `state` while its pages are read, or returns one that is held and stamped `from` or later.
    pub fn hold(
        &self,
        state: Arc<Certified>,
        from: Stamp,
        now: u64,
    ) -> Result<Arc<Certified>, Refusal> {
        let (mut held, age) =
            (self.held.lock(), |it: &Held| Span(now.saturating_sub(it.lease.since)));
        let will_do = |it: &&mut Held| {
            it.state.hash == state.hash || it.state.stamp() >= from && age(it) <= SHARED_AGE_MAX
        };
        if let Some(shared) = held.iter_mut().rfind(will_do) {
            shared.lease = Lease { shared_at: now, read_at: now, ..shared.lease };
            return Ok(shared.state.clone());
        }
        if held.len() == HELD_MAX {
            let is_spare = |it: &Held| it.lease.has_ended(now);
            let spare = held.iter().position(is_spare).ok_or(Refusal::Overloaded)?;
            self.let_go(held.remove(spare).state);
        }
        let bytes = state.trees.iter().flatten().map(Tree::record_bytes).sum();
        held.push(Held { state: state.clone(), lease: Lease::new(bytes, now) });
        Ok(state)
    }

    /// A `tree` of a held state, of which the page at `offset` is about to be read.
    pub fn read(&self, hash: Hash, tree: u8, offset: u64, now: u64) -> Option<Tree> {
        let mut held = self.held.lock();
        let found = held.iter_mut().find(|it| it.state.hash == hash)?;
        let tree = found.state.trees.as_ref()?.get(usize::from(tree))?.clone();
        let left = tree.record_bytes().saturating_sub(offset);
        found.lease.note_read(left.min(wire::stream::Evidence::PAGE_BYTES as u64), now);
        Some(tree)
    }

    /// Notes the links after a block, and lets go of what is no longer needed.
    pub(super) fn follow(&self, links: &Arc<[Link]>, now: u64) {
        let mut kept = self.links.lock();
        if kept.len() >= 2 && leaves_no_gap(&kept[kept.len() - 2].1, links) {
            kept.pop_back();
        }
        kept.push_back((now, links.clone()));
        while kept.len() > 2 && kept[1].0 + MESSAGES_KEPT.0 < now {
            kept.pop_front();
        }
        let is_idle = |it: &mut Held| it.lease.read_at + HELD_IDLE_MAX.0 < now;
        self.held.lock().extract_if(.., is_idle).for_each(|it| self.let_go(it.state));
    }

    /// The lanes that have the first of these positions, each with its part.
    pub fn lanes_with(
        &self,
        (peer, lane_epoch, lane): (LedgerId, u32, u8),
        mut positions: Range<u64>,
    ) -> Vec<(Lane, Range<u64>)> {
        let kept = Vec::from_iter(self.links.lock().iter().map(|(_, links)| links.clone()));
        let links = kept.iter().flat_map(|links| links.iter());
        let links = links.filter(|it| (it.peer(), it.lane_epoch()) == (peer, lane_epoch));
        let mut parts = vec![];
        for lane in links.filter_map(|link| link.outbox().lane(lane)) {
            let end = positions.end.min(lane.size());
            if (lane.pruned()..end).contains(&positions.start) {
                parts.push((lane.clone(), std::mem::replace(&mut positions.start, end)..end));
            }
        }
        parts
    }
}

/// Whether the `later` links have every message that the `earlier` had not been sent.
fn leaves_no_gap(earlier: &[Link], later: &[Link]) -> bool {
    earlier.len() == later.len()
        && earlier.iter().zip(later).all(|(earlier, later)| {
            let mut lanes = earlier.outbox().lanes().iter().zip(later.outbox().lanes());
            earlier.lane_epoch() == later.lane_epoch()
                && lanes.all(|(earlier, later)| later.pruned() <= earlier.size())
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many seconds a state of 100 MB is safe, if a page of so many `bytes` is read in each.
    fn seconds_held(bytes: u64) -> usize {
        let mut lease = Lease::new(100_000_000, 0);
        let is_safe = |now: &u64| {
            lease.note_read(bytes, *now);
            !lease.has_ended(*now)
        };
        (1..).map(|it| Span::seconds(it).0).take_while(is_safe).count()
    }

    #[test]
    fn a_large_state_is_held_only_for_a_reader_that_keeps_pace() {
        assert_eq!([0, 500_000, 1_000_000].map(seconds_held), [3, 6, 103]);
    }

    /// An open bug: `journal/bugs/overload/stranger-blocks-full-statements.md`.
    #[test]
    #[should_panic = "it outlasts a caller's wait"]
    fn a_large_state_that_a_stranger_really_reads_makes_way_in_time() {
        assert!(seconds_held(1_000_000) <= 5, "it outlasts a caller's wait");
    }
}
