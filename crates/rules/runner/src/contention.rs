//! Telling whether the machine is full, by how long the executing thread waits for a processor.
//!
//! There helpers may still shorten this replica's blocks, which is all that [controls](crate::controls)
//! can see. But they take more than that from other threads. See journal/threads.md.

use std::time::Duration;

/// Reading the kernel's counts takes a few microseconds.
const READ_EVERY: Duration = Duration::from_millis(50);

/// Without helpers, a thread on a machine with free cores hardly waits.
const ALONE: Limit = Limit { sample: Duration::from_millis(250), percent: 10 };
/// With them it also waits because of them, even where they gain. A wrong verdict then costs only
/// the next sample alone, which is shorter.
const HELPED: Limit = Limit { sample: Duration::from_secs(1), percent: 25 };

/// The machine is full if the thread waits for this percentage of the time that it runs, in such a sample.
struct Limit {
    sample: Duration,
    percent: u32,
}

/// How long a thread has run so far, and how long it has been ready and not running.
#[derive(Clone, Copy, Debug, Default)]
struct Scheduled {
    ran: Duration,
    waited: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct Contention {
    is_full: bool,
    read_at: Duration,
    /// As the sample began.
    start: Scheduled,
    /// How much of the sample was blocks that had help.
    helped: Duration,
}

impl Scheduled {
    /// Only Linux gives it. Elsewhere the machine never counts as full.
    fn of_this_thread() -> Option<Self> {
        let text = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
        let mut times = text.split(' ').map(|nanos| nanos.parse().ok().map(Duration::from_nanos));
        Some(Self { ran: times.next()??, waited: times.next()?? })
    }
}

impl Contention {
    /// Only the executing thread may ask.
    pub fn is_full(&mut self, now: Duration) -> bool {
        if now - self.read_at >= READ_EVERY {
            self.read_at = now;
            Scheduled::of_this_thread().into_iter().for_each(|it| self.judge(it));
        }
        self.is_full
    }

    pub fn note_helped_block(&mut self, took: Duration) {
        self.helped += took;
    }

    fn judge(&mut self, now: Scheduled) {
        let ran = now.ran.saturating_sub(self.start.ran);
        let waited = now.waited.saturating_sub(self.start.waited);
        let limit = if self.helped > ran / 2 { HELPED } else { ALONE };
        if ran + waited >= limit.sample {
            self.is_full = waited * 100 > ran * limit.percent;
            (self.start, self.helped) = (now, Duration::ZERO);
        }
    }
}

#[test]
fn a_machine_is_full_while_the_thread_waits_more_than_its_helpers_explain() {
    let (mut contention, mut now) = (Contention::default(), Scheduled::default());
    // It is given the percentages that it waits without help and with it.
    let mut percent_full = |waits: [u32; 2]| {
        let mut read = || {
            let is_helped = !contention.is_full;
            contention.note_helped_block(READ_EVERY * u32::from(is_helped));
            now.ran += READ_EVERY;
            now.waited += READ_EVERY * waits[usize::from(is_helped)] / 100;
            contention.judge(now);
            contention.is_full
        };
        (0..10_000).filter(|_| read()).count() / 100
    };
    assert_eq!(
        [[3, 20], [28, 40], [15, 20], [3, 40], [0, 0]].map(&mut percent_full),
        [0, 99, 100, 25, 0]
    );
}
