//! The stamp and the height of each block that a leader cuts.
//!
//! Stamps come from the [`LedgerClock`], and never fall. The height rises by one at a time, at least
//! a `pace` apart, and never while the last raise is uncommitted, so a ledger cannot race through a
//! seizure window after a stall. Times are boot-time microseconds.

use wire::{Height, Span, Stamp};

use super::clock::LedgerClock;

/// One term's stamps and heights.
pub struct Pacing {
    pace: u64,
    pub clock: LedgerClock,
    height: Height,
    raise: Raise,
    /// The stamp of this term's last raise. Execution ignores one that is stamped within a `pace` of it.
    raised: Option<Stamp>,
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
    /// Continues from the `height` of earlier terms.
    pub fn new(pace: Span, height: Height, clock: LedgerClock) -> Self {
        Self { pace: pace.0, clock, height, raise: Raise::AfterFirstCommit, raised: None }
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
        let stamp = self.stamp(now);
        let is_paced = self.raised.is_none_or(|last| stamp.since(last).0 >= self.pace);
        if is_paced && self.raise_due().is_some_and(|due| now >= due) {
            self.height = self.height.plus(1);
            (self.raise, self.raised) = (Raise::Proposed { at: now }, Some(stamp));
        }
        (stamp, self.height)
    }

    pub fn stamp(&self, now: u64) -> Stamp {
        self.clock.stamp(now)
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
    use crate::lead::clock::Readings;

    fn after_height_7() -> Pacing {
        let wall_clocks = vec![Stamp(0); 3];
        let readings = Readings { wall_clocks, earliest: Stamp(0), is_measured: true };
        let clock = LedgerClock::new(&Default::default(), Default::default(), readings, 0);
        Pacing::new(Span(100), Height(7), clock)
    }

    #[test]
    fn a_new_leader_commits_a_block_and_waits_a_pace_before_it_raises() {
        let mut pacing = after_height_7();
        assert_eq!(pacing.next(5_000).1, Height(7));
        pacing.committed(Height(7), 6_000);
        assert_eq!(pacing.next(6_099).1, Height(7));
        assert_eq!(pacing.next(6_100).1, Height(8));
    }

    #[test]
    fn heights_do_not_burst_after_a_stall() {
        let mut pacing = after_height_7();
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
