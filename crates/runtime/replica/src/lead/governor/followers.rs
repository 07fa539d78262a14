//! How long the leader's blocks wait for execution at its followers.
//!
//! A commit needs only their disks, but a checkpoint needs two of them to have executed the block.
//! So the leader slows down for the second quickest, and for no other. Each follower measures its
//! own wait, so distance does not count as lag.

use consensus::Seat;
use wire::{KEYS, QUORUM};

/// A follower reports at most this often, in microseconds: once for five to ten blocks.
pub const REPORT_EVERY: u64 = 10_000;

pub struct Followers {
    /// By seat. The leader's own stays silent, and so counts as the slowest.
    seats: [Follower; KEYS],
}

#[derive(Clone, Copy)]
struct Follower {
    waited: u64,
    heard_at: u64,
    /// The commit of the first block that calls for another report.
    owes_since: Option<u64>,
}

impl Followers {
    pub fn new(now: u64) -> Self {
        Self { seats: [Follower::reported(0, now); KEYS] }
    }

    pub fn heard(&mut self, from: Seat, waited: u64, now: u64) {
        if let Some(follower) = self.seats.get_mut(usize::from(from)) {
            *follower = Follower::reported(waited, now);
        }
    }

    /// A block has committed.
    pub fn committed(&mut self, now: u64) {
        for follower in self.seats.iter_mut().filter(|it| now - it.heard_at >= REPORT_EVERY) {
            follower.owes_since.get_or_insert(now);
        }
    }

    /// The wait at the second quickest follower, when commits take a `round_trip`.
    pub fn quorum_wait(&self, round_trip: u64, now: u64) -> u64 {
        let mut waits = self.seats.map(|follower| {
            // One whose execution has stopped says nothing, so an overdue report counts as a wait.
            let silence = follower.owes_since.map_or(0, |since| now - since);
            follower.waited.max(silence.saturating_sub(round_trip))
        });
        waits.sort_unstable();
        waits[QUORUM - 2]
    }
}

impl Follower {
    fn reported(waited: u64, now: u64) -> Self {
        Self { waited, heard_at: now, owes_since: None }
    }
}
