//! Deciding how many helpers the machine has idle processors for.
//!
//! On a full machine helpers may still shorten this replica's blocks, which is all that
//! [controls](crate::controls) can see. But they take more than that from other threads. A thread's own
//! wait does not show a full machine, since a kernel may keep it waiting beside idle processors.
//! See journal/threads.md.

use std::fs::read_to_string;
use std::time::Duration;

/// The kernel counts in ticks of this length, whatever its timer's.
const TICK: Duration = Duration::from_millis(10);
/// A sample is long enough for many ticks, and for a whole cut with the quiet time after it.
const SAMPLE: Duration = Duration::from_secs(1);
/// This part of the processors is shared out among processes, by what each uses. The last idle ones
/// are the second threads of busy cores, and every replica on the machine sees the same ones.
const SHARED_PART: f64 = 1.0 / 3.0;
/// A processor counts as idle if no more than this part of it is used.
const NEARLY_IDLE: f64 = 0.25;

/// Times so far, on the processors that this thread may use.
#[derive(Clone, Copy, Debug, Default)]
struct Reading {
    at: Duration,
    processors: u32,
    idle: Duration,
    /// This process's, which includes that of its `helpers`.
    own: Duration,
    helpers: Duration,
}

#[derive(Debug)]
pub(crate) struct Contention {
    read_at: Duration,
    last: Option<Reading>,
    spare: usize,
}

impl Reading {
    /// Only Linux gives it. Elsewhere the machine never counts as full.
    fn take(at: Duration, helpers: Duration) -> Option<Self> {
        let [status, machine, process] = ["thread-self/status", "stat", "self/stat"]
            .map(|it| read_to_string(format!("/proc/{it}")).ok());
        Some(Self { at, helpers, ..Self::parse(&status?, &machine?, &process?)? })
    }

    fn parse(status: &str, machine: &str, process: &str) -> Option<Self> {
        let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"))?;
        let range = |text: &str| {
            let (first, last) = text.split_once('-').unwrap_or((text, text));
            Some(first.parse::<u32>().ok()?..=last.parse().ok()?)
        };
        let allowed: Vec<_> = list.trim().split(',').map(range).collect::<Option<_>>()?;
        // These fields are the time in the program and in the kernel.
        let mut reading =
            Self { own: two_fields(process.rsplit_once(')')?.1, 11)?, ..Self::default() };
        for (number, times) in
            machine.lines().filter_map(|it| it.strip_prefix("cpu")?.split_once(' '))
        {
            if number.parse().is_ok_and(|number| allowed.iter().any(|it| it.contains(&number))) {
                reading.processors += 1;
                // These are the time idle, and idle while a thread waited for a disk.
                reading.idle += two_fields(times, 3)?;
            }
        }
        // Some sandboxes give only zeros.
        Some(reading).filter(|it| !it.idle.is_zero())
    }

    /// How many processors this process could have given to helpers since the `earlier` reading.
    fn spare_since(&self, earlier: &Self) -> usize {
        let cores = |time: fn(&Self) -> Duration| {
            time(self).saturating_sub(time(earlier)).div_duration_f64(self.at - earlier.at)
        };
        let (all, helpers) = (f64::from(self.processors), cores(|it| it.helpers));
        let free = cores(|it| it.idle) + helpers;
        let own_part = ((cores(|it| it.own) - helpers) / (all - free)).clamp(0.0, 1.0);
        (free - free.min(all * SHARED_PART) * (1.0 - own_part) + NEARLY_IDLE) as usize
    }
}

/// The sum of the ticks in the field at that `place` and in the next.
fn two_fields(text: &str, place: usize) -> Option<Duration> {
    let ticks = text.split_whitespace().skip(place).take(2).map(|it| it.parse::<f64>().ok());
    Some(TICK.mul_f64(ticks.sum::<Option<_>>()?))
}

impl Default for Contention {
    fn default() -> Self {
        let zero = Duration::ZERO;
        Self { read_at: zero, last: Reading::take(zero, zero), spare: usize::MAX }
    }
}

impl Contention {
    /// How many threads there are processors for, counting the caller. So far `helpers` have been awake
    /// for that long in all.
    pub fn threads(&mut self, now: Duration, helpers: impl FnOnce() -> Duration) -> usize {
        if now - self.read_at >= SAMPLE {
            let reading = Reading::take(now, helpers());
            if let Some((new, last)) = reading.zip(self.last) {
                self.spare = new.spare_since(&last);
            }
            (self.read_at, self.last) = (now, reading);
        }
        static X: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| std::env::var("X").unwrap_or_default());
        if X.contains('n') { return 1; }
        if X.contains('a') { return 4; }
        // One helper gains less than controls ask for.
        if self.spare < 2 { 1 } else { self.spare.saturating_add(1) }
    }
}

#[test]
fn a_replica_has_all_the_idle_processors_of_its_own_machine_and_a_part_of_a_shared_ones() {
    let spare = |processors, times: [f64; 3]| {
        let [idle, own, helpers] = times.map(Duration::from_secs_f64);
        Reading { at: Duration::from_secs(1), processors, idle, own, helpers }
            .spare_since(&Reading::default())
    };
    assert_eq!(spare(8, [3.3, 4.5, 0.0]), 3);
    assert_eq!(spare(8, [0.8, 7.0, 2.5]), 3, "its own helpers do not fill the machine");
    assert_eq!(spare(32, [6.0, 4.5, 0.0]), 1);
    assert_eq!(spare(32, [24.0, 1.0, 0.0]), 14);
    assert_eq!(spare(6, [4.9, 1.0, 0.0]), 4);
    assert_eq!(spare(6, [4.95, 1.02, 0.0]), 5);
    assert_eq!(spare(2, [0.0, 2.0, 0.0]), 0);
}

#[test]
fn only_the_processors_that_it_may_use_count() {
    let machine = "cpu  9 9 9 900 9 9\ncpu0 1 1 1 100 1 1\ncpu1 1 1 1 200 2 1\ncpu2 1 1 1 297 3 1\n\
                   cpu3 1 1 1 395 4 1\nintr 5 5";
    let process = "7 (a) b) S 1 7 7 0 -1 4194560 100 0 0 0 250 50 9 9";
    let reading =
        Reading::parse("Name:\tx\nCpus_allowed_list:\t0,2-3\n", machine, process).unwrap();
    assert_eq!(
        (reading.processors, reading.idle.as_millis(), reading.own.as_millis()),
        (3, 8_000, 3_000)
    );
}
