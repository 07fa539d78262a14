//! Deciding how many threads a block is worth, from what recent blocks took on this machine.

use std::time::Duration;

/// A block gets a thread for each this much work, since waking one takes tens of microseconds.
const WORK_PER_THREAD: Duration = Duration::from_micros(150);
/// Less work than this gets no helper. Its phases are too short to repay passing rows between caches.
const WORK_MIN: Duration = Duration::from_micros(600);
/// A smaller block says more about a block's own cost than about a step's.
const LEARNED_FROM_STEPS: u32 = 32;
/// The newest block has one part in this many of the estimate.
const SMOOTHING: u32 = 8;
/// A step counts as at most this many times slower than expected. The thread may have been preempted.
const SURPRISE_MAX: u32 = 3;

#[derive(Debug)]
pub(crate) struct Demand {
    step: Duration,
}

impl Default for Demand {
    fn default() -> Self {
        Self { step: Duration::from_micros(2) }
    }
}

impl Demand {
    /// How many threads a block of so many `steps` could keep busy, counting the caller.
    pub fn of_block(&self, steps: u32) -> usize {
        Self::of(self.work(steps))
    }

    /// How long so many `steps` should take on one thread.
    pub fn work(&self, steps: u32) -> Duration {
        self.step * steps
    }

    pub fn of(work: Duration) -> usize {
        if work < WORK_MIN { 1 } else { (work.as_nanos() / WORK_PER_THREAD.as_nanos()) as usize }
    }

    /// A block of so many `steps` took this much `work` on one thread.
    pub fn learn(&mut self, steps: u32, work: Duration) {
        if steps >= LEARNED_FROM_STEPS {
            let step = (work / steps).min(self.step * SURPRISE_MAX + Duration::from_micros(1));
            self.step = (self.step * (SMOOTHING - 1) + step) / SMOOTHING;
        }
    }
}

#[test]
fn a_slow_machine_gives_a_block_more_threads_and_one_stall_does_not() {
    let mut demand = Demand::default();
    demand.learn(100, Duration::from_secs(1));
    assert_eq!([10, 100, 1_000].map(|steps| demand.of_block(steps)), [1, 1, 17]);
    (0..100).for_each(|_| demand.learn(100, Duration::from_micros(700)));
    assert_eq!([10, 100, 1_000].map(|steps| demand.of_block(steps)), [1, 4, 46]);
}
