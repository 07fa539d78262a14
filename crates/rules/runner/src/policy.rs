//! How many threads a block gets.
//!
//! While the executing thread would be over half full alone, a block gets a thread for each
//! [`WORK_PER_THREAD`], up to one for each core that other processes leave. Nothing that the replica
//! itself does counts against it, so a busy leader has as many as its followers. See journal/threads.md.

use std::time::Duration;

/// Waking a thread takes tens of microseconds.
const WORK_PER_THREAD: Duration = Duration::from_micros(150);
/// Less work than this gets no helper. Its phases are too short to repay passing rows between caches.
const WORK_MIN: Duration = Duration::from_micros(600);
/// Two threads on one core gain little. Where cores have one processor, the rest serve the replica's other threads.
const PROCESSORS_PER_CORE: f64 = 2.0;
/// One helper gains under a tenth.
const THREADS_MIN: usize = 3;
/// Helpers take about five times the processor time that they save, so blocks must fill this percentage
/// of the time. The ledger's frame then brings the thread to about two thirds, where a queue begins to form.
const BUSY_MIN: u32 = 50;
/// Work beyond that share is added up. It needs help once there is this much, which one long block may bring.
const EXCESS_MIN: Duration = Duration::from_millis(4);
/// No more is remembered, so help ends soon after a peak. It still outlasts a stall of the leader.
const EXCESS_MAX: Duration = Duration::from_millis(40);
/// A smaller block says more about a block's own cost than about a step's.
const LEARNED_FROM_STEPS: u32 = 32;
/// The newest block has one part in this many of the estimate.
const SMOOTHING: u32 = 8;
/// A step counts as at most this many times slower than expected. The thread may have been preempted.
const SURPRISE_MAX: u32 = 3;

/// Why a block has no helpers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Alone {
    LightLoad,
    SmallBlock,
    NoFreeCores,
}

impl Alone {
    pub fn name(self) -> &'static str {
        match self {
            Self::LightLoad => "light_load",
            Self::SmallBlock => "small_block",
            Self::NoFreeCores => "no_free_cores",
        }
    }
}

#[derive(Debug)]
pub(crate) struct Policy {
    /// What a step takes on one thread.
    step: Duration,
    /// A leaky bucket of work.
    excess: Duration,
    last_began: Duration,
}

impl Default for Policy {
    fn default() -> Self {
        Self { step: Duration::from_micros(2), excess: Duration::ZERO, last_began: Duration::ZERO }
    }
}

impl Policy {
    /// The threads for a block of so many `steps` that begins `now`, counting the caller. It was cut a
    /// `gap` after the last, though a replica that is behind begins it sooner.
    pub fn begin_block(
        &mut self,
        now: Duration,
        gap: Duration,
        steps: u32,
        cores: usize,
    ) -> Result<usize, Alone> {
        let (work, since) = (self.step * steps, now - std::mem::replace(&mut self.last_began, now));
        let drained = gap.min(since) * BUSY_MIN / 100;
        self.excess = (self.excess.saturating_sub(drained) + work).min(EXCESS_MAX);
        if self.excess < EXCESS_MIN { Err(Alone::LightLoad) } else { threads_for(work, cores) }
    }

    /// A block of so many `steps` `took` this long on one thread.
    pub fn learn(&mut self, steps: u32, took: Duration) {
        if steps >= LEARNED_FROM_STEPS {
            let step = (took / steps).min(self.step * SURPRISE_MAX + Duration::from_micros(1));
            self.step = (self.step * (SMOOTHING - 1) + step) / SMOOTHING;
        }
    }
}

pub(crate) fn threads_for(work: Duration, cores: usize) -> Result<usize, Alone> {
    match (work.as_nanos() / WORK_PER_THREAD.as_nanos()) as usize {
        _ if work < WORK_MIN => Err(Alone::SmallBlock),
        _ if cores < 2 => Err(Alone::NoFreeCores),
        threads => Ok(threads.min(cores)),
    }
}

/// The cores that are left among so many `processors`, if other processes use those `of_others`.
pub(crate) fn free_cores(processors: usize, of_others: f64) -> usize {
    let free = (processors as f64 / PROCESSORS_PER_CORE - of_others).round() as usize;
    if free < THREADS_MIN { 1 } else { free }
}

#[test]
fn only_a_thread_that_is_over_half_full_or_behind_or_has_a_long_block_gets_help() {
    let (mut policy, mut now) = (Policy::default(), Duration::ZERO);
    let mut helped = |blocks, [apart, gap, work]: [u64; 3]| {
        let mut block = || {
            now += Duration::from_micros(apart);
            policy.begin_block(now, Duration::from_micros(gap), work as u32 / 2, 4).is_ok()
        };
        (0..blocks).filter(|_| block()).count()
    };
    assert_eq!(helped(1_000, [3_000, 3_000, 1_400]), 0);
    assert_eq!(helped(1_000, [3_000, 3_000, 2_000]), 996);
    assert_eq!(helped(1_000, [3_000, 3_000, 1_000]), 72);
    assert_eq!(helped(1, [3_000, 3_000, 5_000]), 1);
    assert_eq!(helped(1_000, [1_000, 3_000, 900]), 1_000);
}

#[test]
fn a_slow_machine_gives_a_block_more_threads_and_one_stall_does_not() {
    let mut policy = Policy::default();
    let threads = |policy: &Policy| [10, 100, 1_000].map(|it| threads_for(policy.step * it, 99));
    policy.learn(100, Duration::from_secs(1));
    assert_eq!(threads(&policy), [Err(Alone::SmallBlock), Err(Alone::SmallBlock), Ok(17)]);
    (0..100).for_each(|_| policy.learn(100, Duration::from_micros(700)));
    assert_eq!(threads(&policy), [Err(Alone::SmallBlock), Ok(4), Ok(46)]);
}

#[test]
fn a_replica_has_the_cores_of_its_own_machine_and_none_of_a_full_one() {
    let machines = [(8, 0.2), (8, 1.2), (8, 2.0), (32, 10.0), (32, 17.0), (2, 0.0)];
    assert_eq!(machines.map(|(all, others)| free_cores(all, others)), [4, 3, 1, 6, 1, 1]);
    assert_eq!(threads_for(Duration::from_millis(5), 1), Err(Alone::NoFreeCores));
}
