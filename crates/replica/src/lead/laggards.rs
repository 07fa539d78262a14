//! How far behind their leader the followers are in executing its blocks.
//!
//! A commit needs only the followers' disks, but a checkpoint needs two of them to have executed
//! the block. A leader that is busy without a pause, and a little faster than they are, would leave
//! them ever further behind, until its checkpoints came so late that every link was stale.

use consensus::Seat;
use wire::{KEYS, QUORUM, Span, Stamp};

/// A follower tells its leader how far it has come whenever that is this much further.
pub const REPORT_EVERY: Span = Span::millis(25);

/// The stamp of the newest block that each follower is known to have executed.
pub struct Laggards {
    reached: [Stamp; KEYS],
    lag_max: Span,
}

impl Laggards {
    /// Takes everyone to have reached `start`. A report takes a round trip, so `lag_max` must be more.
    pub fn new(start: Stamp, lag_max: Span) -> Self {
        Self { reached: [start; KEYS], lag_max }
    }

    pub fn hear(&mut self, from: Seat, stamp: Stamp) {
        if let Some(reached) = self.reached.get_mut(usize::from(from)) {
            *reached = stamp.max(*reached);
        }
    }

    /// Whether too few followers are near `executed` to sign with the leader.
    pub fn are_too_many(&self, executed: Stamp) -> bool {
        let near = self.reached.iter().filter(|it| executed.since(**it) <= self.lag_max);
        1 + near.count() < QUORUM
    }
}
