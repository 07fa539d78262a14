//! Whether a lane's backlog will have landed in time for P5. Times are boot-time microseconds.
//!
//! New proofs wait behind it, and it shares the thread of execution with orders. So orders give way
//! while it is behind schedule, but only briefly, since a lane may never empty.

use std::ops::Range;

/// P5's two seconds, less the journey here and a follower's time to execute.
const DUE: u64 = 1_500_000;
/// The ages at which a backlog can be late. A younger one has no rate to go by.
const JUDGED_AT: Range<u64> = 150_000..3_000_000;

/// Lasts from a block that leaves some of a lane's proofs waiting, until one that leaves none.
#[derive(Default)]
pub struct Drain {
    began: Option<u64>,
    taken: u64,
}

impl Drain {
    /// A block has taken so many `bytes`, and `left` the rest.
    pub fn took(&mut self, bytes: usize, left: usize, now: u64) {
        self.began.get_or_insert(now);
        self.taken += bytes as u64;
        if left == 0 {
            *self = Self::default();
        }
    }

    /// Whether the bytes that are `left` would take too long at the rate so far.
    pub fn is_late(&self, left: usize, now: u64) -> bool {
        let age = now - self.began.unwrap_or(now);
        JUDGED_AT.contains(&age) && age * (self.taken + left as u64) > DUE * self.taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In which tenths of a second `left` bytes are late, if each tenth takes ten, or twice that
    /// while orders give way.
    fn late_tenths(mut left: usize) -> Vec<u64> {
        let (mut drain, mut late) = (Drain::default(), vec![]);
        for tenth in 0..100 {
            let is_late = drain.is_late(left, 100_000 * tenth);
            late.extend(is_late.then_some(tenth));
            let bytes = left.min(if is_late { 20 } else { 10 });
            left -= bytes;
            drain.took(bytes, left, 100_000 * tenth);
        }
        late
    }

    #[test]
    fn a_backlog_is_late_only_until_it_is_back_on_schedule_and_never_for_long() {
        assert!(late_tenths(150).is_empty());
        assert_eq!(late_tenths(180), [2, 6, 11]);
        assert_eq!(late_tenths(100_000), Vec::from_iter(2..30));
    }
}
