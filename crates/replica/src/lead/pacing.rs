//! The stamp and the height of each block that a leader cuts.
//!
//! Stamps never fall, and within a term they follow the leader's boot-time clock. The height rises
//! by one at a time, at least a `pace` apart, and never while the last raise is uncommitted, so a
//! ledger cannot race through a seizure window after a stall. Times are boot-time microseconds.

use planted::Bug;
use wire::{BlockInfo, Height, Span, Stamp};

/// One term's clock.
pub struct Pacing {
    pace: u64,
    /// The ledger's clock read `first_stamp` at `began`.
    first_stamp: Stamp,
    began: u64,
    height: Height,
    raise: Raise,
}

#[derive(Clone, Copy)]
enum Raise {
    /// The term's first block has not committed. An earlier leader may have raised just before it.
    AfterFirstCommit,
    /// The last raise has not committed.
    Proposed {
        at: u64,
    },
    Allowed {
        from: u64,
    },
}

impl Pacing {
    /// Continues from the `last` block of earlier terms, given at least three replicas' wall clocks.
    pub fn new(pace: Span, last: BlockInfo, mut wall_clocks: Vec<Stamp>, now: u64) -> Self {
        wall_clocks.sort();
        // Of two middle readings the lower is safer, because a stamp can never be taken back.
        let median = wall_clocks[(wall_clocks.len() - 1) / 2];
        Self {
            pace: pace.0,
            first_stamp: last.stamp.max(median),
            began: now,
            height: last.height,
            raise: Raise::AfterFirstCommit,
        }
    }

    /// When the height may next rise, if that is known yet.
    pub fn raise_due(&self) -> Option<u64> {
        match self.raise {
            Raise::Allowed { from } => Some(from),
            Raise::AfterFirstCommit | Raise::Proposed { .. } => None,
        }
    }

    /// The stamp and height of a block that is proposed `now`.
    pub fn next(&mut self, now: u64) -> (Stamp, Height) {
        if let Some(due) = self.raise_due().filter(|due| now >= *due) {
            self.height = self.height.plus(1);
            let at = if Bug::HeightsBurstAfterStall.planted() { due } else { now };
            self.raise = Raise::Proposed { at };
        }
        (self.stamp(now), self.height)
    }

    pub fn stamp(&self, now: u64) -> Stamp {
        self.first_stamp.after(Span(now - self.began))
    }

    /// A block of this term with that `height` has committed.
    pub fn committed(&mut self, height: Height, now: u64) {
        let since = match self.raise {
            Raise::AfterFirstCommit => now,
            Raise::Proposed { at } if height == self.height => at,
            _ => return,
        };
        self.raise = Raise::Allowed { from: since + self.pace };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_height_7(last_stamp: u64, wall_clocks: &[u64]) -> Pacing {
        let last = BlockInfo { stamp: Stamp(last_stamp), height: Height(7), ..Default::default() };
        Pacing::new(Span(100), last, wall_clocks.iter().copied().map(Stamp).collect(), 1_000)
    }

    #[test]
    fn a_new_leader_starts_from_the_median_clock_unless_the_last_stamp_is_later() {
        assert_eq!(after_height_7(40, &[9_000, 50, 60]).next(1_005).0, Stamp(65));
        assert_eq!(after_height_7(40, &[9_000, 50, 9_000, 60]).next(1_005).0, Stamp(65));
        assert_eq!(after_height_7(70, &[9_000, 50, 60]).next(1_005).0, Stamp(75));
    }

    #[test]
    fn a_new_leader_commits_a_block_and_waits_a_pace_before_it_raises() {
        let mut pacing = after_height_7(0, &[0, 0, 0]);
        assert_eq!(pacing.next(5_000).1, Height(7));
        pacing.committed(Height(7), 6_000);
        assert_eq!(pacing.next(6_099).1, Height(7));
        assert_eq!(pacing.next(6_100).1, Height(8));
    }

    #[test]
    fn heights_do_not_burst_after_a_stall() {
        let mut pacing = after_height_7(0, &[0, 0, 0]);
        pacing.committed(Height(7), 1_000);
        assert_eq!(pacing.next(1_100).1, Height(8));
        pacing.committed(Height(7), 1_101);
        assert_eq!(pacing.next(50_000).1, Height(8), "the raise has not committed");
        pacing.committed(Height(8), 90_000);
        assert_eq!(pacing.next(90_000).1, Height(9));
        pacing.committed(Height(9), 90_001);
        assert_eq!(pacing.next(90_099).1, Height(9));
        assert_eq!(pacing.next(90_100).1, Height(10));
    }
}
