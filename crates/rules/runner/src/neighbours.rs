//! How much of this process's processors other processes use.

use std::fs::read_to_string;
use std::time::Duration;

/// The kernel counts in ticks of this length, whatever its timer's.
const TICK: Duration = Duration::from_millis(10);
/// A sample is long enough for many ticks.
const SAMPLE: Duration = Duration::from_secs(1);
/// The first is over once a large state has loaded. Replicas that restart together on one machine would
/// otherwise each take all of its cores, and replay their logs more slowly than with none.
const FIRST_SAMPLE: Duration = Duration::from_millis(100);
/// Of a processor's times, those in programs and in the kernel. Time that a virtual machine's host
/// takes is left out, since no process here could have had it.
const BUSY_FIELDS: usize = 3;

#[derive(Debug)]
pub(crate) struct Neighbours {
    /// When they were last read, and their processor time then.
    last: (Duration, Option<Duration>),
    sample: Duration,
    processors: f64,
}

impl Neighbours {
    /// Begins the first sample, at a time of zero.
    pub fn watch() -> Self {
        Self::starting_with(read())
    }

    fn starting_with(time: Option<Duration>) -> Self {
        Self { last: (Duration::ZERO, time), sample: FIRST_SAMPLE, processors: 0.0 }
    }

    /// How many processors they have lately used. Only Linux tells, so elsewhere it is none.
    pub fn processors(&mut self, now: Duration) -> f64 {
        self.update(now, read)
    }

    fn update(&mut self, now: Duration, read: impl FnOnce() -> Option<Duration>) -> f64 {
        let (at, before) = self.last;
        if now - at >= self.sample {
            let time = read();
            if let (Some(time), Some(before)) = (time, before) {
                self.processors = time.saturating_sub(before).div_duration_f64(now - at);
            }
            (self.last, self.sample) = ((now, time), SAMPLE);
        }
        self.processors
    }
}

fn read() -> Option<Duration> {
    let [status, machine, process] = ["thread-self/status", "stat", "self/stat"]
        .map(|it| read_to_string(format!("/proc/{it}")).ok());
    time_of_others(&status?, &machine?, &process?)
}

/// The busy time of the processors that this thread may use, less this process's own.
fn time_of_others(status: &str, machine: &str, process: &str) -> Option<Duration> {
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"))?;
    let range = |text: &str| {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        Some(first.parse::<u32>().ok()?..=last.parse().ok()?)
    };
    let allowed: Vec<_> = list.trim().split(',').map(range).collect::<Option<_>>()?;
    let is_allowed = |number| allowed.iter().any(|it| it.contains(&number));
    let processors = machine.lines().filter_map(|it| it.strip_prefix("cpu")?.split_once(' '));
    let busy = processors.filter(|(number, _)| number.parse().is_ok_and(is_allowed));
    let busy: Option<Duration> = busy.map(|(_, times)| sum(times, 0, BUSY_FIELDS)).sum();
    // These two fields are the time in the program and in the kernel.
    Some(busy?.saturating_sub(sum(process.rsplit_once(')')?.1, 11, 2)?))
}

/// The sum of the ticks in `count` fields, from that at `place`.
fn sum(text: &str, place: usize, count: usize) -> Option<Duration> {
    let ticks = text.split_whitespace().skip(place).take(count).map(|it| it.parse::<f64>().ok());
    Some(TICK.mul_f64(ticks.sum::<Option<_>>()?))
}

#[test]
fn neither_its_own_time_nor_stolen_time_nor_other_processors_count() {
    let machine = "cpu  9 9 9 900 9 9 9 9\ncpu0 100 10 1 5 5 0 0 900\ncpu1 7000 0 0 5 5 0 0 900\n\
                   cpu2 200 20 2 5 5 0 0 900\ncpu3 300 30 3 5 5 0 0 900\nintr 5 5";
    let process = "7 (a) b) S 1 7 7 0 -1 4194560 100 0 0 0 250 50 9 9";
    let others = time_of_others("Name:\tx\nCpus_allowed_list:\t0,2-3\n", machine, process);
    assert_eq!(others, Some(Duration::from_millis(3_660)));
}

#[test]
fn the_first_block_after_a_load_knows_what_others_used_meanwhile() {
    let millis = Duration::from_millis;
    let mut neighbours = Neighbours::starting_with(Some(millis(5_000)));
    let readings = [(500, 13_000), (1_400, 13_000), (1_500, 15_000)];
    let used = readings.map(|(now, time)| neighbours.update(millis(now), || Some(millis(time))));
    assert_eq!(used, [16.0, 16.0, 2.0]);
}
