//! Deciding whether the executing thread needs help at all, by how busy it would be without.
//!
//! Helpers take about five times the processor time that they save. While one thread keeps up, that
//! only shortens a block by a fraction of a millisecond. See journal/threads.md.

use std::time::Duration;

/// Blocks must fill this percentage of the time. The ledger's frame and the cuts then bring the thread
/// to about two thirds, where a queue begins to form.
const BUSY_MIN: u32 = 50;
/// Work beyond that share is added up. It needs help once there is this much, which one long block may bring.
const EXCESS_MIN: Duration = Duration::from_millis(4);
/// No more is remembered, so help ends soon after a peak. It still outlasts a stall of the leader.
const EXCESS_MAX: Duration = Duration::from_millis(40);

/// A leaky bucket of work.
#[derive(Debug, Default)]
pub(crate) struct Load {
    excess: Duration,
    last_began: Duration,
}

impl Load {
    /// Counts a block that begins `now` and would take so much `work` alone, and returns whether it
    /// needs help. It was cut a `gap` after the last, though a replica that is behind begins it sooner.
    pub fn add(&mut self, now: Duration, gap: Duration, work: Duration) -> bool {
        let elapsed = gap.min(now - std::mem::replace(&mut self.last_began, now));
        self.excess = (self.excess.saturating_sub(elapsed * BUSY_MIN / 100) + work).min(EXCESS_MAX);
        self.excess >= EXCESS_MIN
    }
}

#[test]
fn only_a_thread_that_is_over_half_full_or_behind_or_has_a_long_block_gets_help() {
    let (mut load, mut now) = (Load::default(), Duration::ZERO);
    let mut helped = |blocks, [apart, gap, work]: [u64; 3]| {
        let mut block = || {
            now += Duration::from_micros(apart);
            load.add(now, Duration::from_micros(gap), Duration::from_micros(work))
        };
        (0..blocks).filter(|_| block()).count()
    };
    assert_eq!(helped(1_000, [3_000, 3_000, 1_400]), 0);
    assert_eq!(helped(1_000, [3_000, 3_000, 2_000]), 996);
    assert_eq!(helped(1_000, [3_000, 3_000, 1_000]), 72);
    assert_eq!(helped(1, [3_000, 3_000, 5_000]), 1);
    assert_eq!(helped(1_000, [1_000, 3_000, 900]), 1_000);
}
