//! Measuring, and printing what was measured.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{fmt, io};

use cpu_time::{ProcessTime, ThreadTime};
use runner::{Runner, Threads};

static RUNNER: OnceLock<Runner> = OnceLock::new();

pub fn use_threads(count: usize) -> io::Result<()> {
    let runner =
        if count > 1 { Runner::on(Arc::new(Threads::start(count)?)) } else { Runner::default() };
    RUNNER.set(runner).map_err(|_| io::Error::other("the threads were given twice"))
}

pub fn use_shards(count: usize) -> io::Result<()> {
    let runner = Runner::default().with_shards(count);
    RUNNER.set(runner).map_err(|_| io::Error::other("shards run on one thread"))
}

pub fn runner() -> Runner {
    RUNNER.get().cloned().unwrap_or_default()
}

pub fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    if RUNNER.get().is_some() {
        let start = Instant::now();
        (work(), start.elapsed())
    } else {
        let start = ThreadTime::now();
        (work(), start.elapsed())
    }
}

/// The processor time that all other threads have taken so far, spinning included.
pub fn helpers_seconds() -> f64 {
    let own = ThreadTime::now().as_duration();
    ProcessTime::now().as_duration().saturating_sub(own).as_secs_f64()
}

/// How long something took each time.
#[derive(Clone, Default)]
pub struct Times(pub Vec<Duration>);

impl Times {
    pub fn seconds(&self) -> f64 {
        self.0.iter().sum::<Duration>().as_secs_f64()
    }
}

impl fmt::Display for Times {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let mut times = self.0.clone();
        times.sort();
        let Some(last) = times.len().checked_sub(1) else { return write!(out, "none") };
        let at = |share: usize| times[last * share / 100].as_secs_f64() * 1e3;
        write!(out, "p50 {:.3} p99 {:.2} max {:.2} ms", at(50), at(99), at(100))
    }
}

/// One phase of a scenario.
#[derive(Clone, Default)]
pub struct Timings {
    pub blocks: Times,
    pub price_blocks: Times,
    pub sample_blocks: Times,
    pub frames: Times,
    /// The executing thread's two parts of a cut: cloning the shell, and copying rows.
    pub shells: Times,
    pub rows: Times,
    /// The recording thread's two, without compression.
    pub hashes: Times,
    pub records: Times,
    /// In the last cut.
    pub shell_bytes: usize,
    pub helpers_seconds: f64,
    pub orders: usize,
    pub refused: usize,
    pub trades: usize,
    pub breaches: usize,
    pub seizures: usize,
}

impl Timings {
    pub fn cut_seconds(&self) -> f64 {
        self.shells.seconds() + self.rows.seconds()
    }

    pub fn print(&self, name: &str, seconds: usize) {
        let Self { orders, refused, trades, breaches, seizures, .. } = *self;
        let parts = [self.blocks.seconds(), self.frames.seconds(), self.cut_seconds()];
        print!("{name}: busy {:.0}%", 100.0 * parts.iter().sum::<f64>() / seconds as f64);
        if orders > 0 {
            let [venue, frame, cuts] = parts.map(|it| 1e6 * it / orders as f64);
            let all = venue + frame + cuts;
            print!(", {all:.3} µs an order: venue {venue:.3}, frame {frame:.3}, cuts {cuts:.3}");
            let times = runner::TIMES.each_ref().map(|it| it.swap(0, std::sync::atomic::Ordering::Relaxed) / orders);
            print!(" {times:?}");
        }
        println!(
            "\n  {orders} orders, {refused} refused, {trades} trades, {breaches} breaches, \
             {seizures} seizures"
        );
        println!("  blocks           {}", self.blocks);
        println!("  with prices      {}", self.price_blocks);
        println!("  with samples     {}", self.sample_blocks);
        println!("  a cut's shell    {}, {} kB", self.shells, self.shell_bytes / 1_000);
        println!("  a cut's rows     {}", self.rows);
        println!("  their hashes     {}", self.hashes);
        println!("  their records    {}", self.records);
    }
}

pub fn resident_megabytes() -> i64 {
    let status = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let pages = status.split(' ').nth(1).and_then(|pages| pages.parse::<i64>().ok());
    pages.map_or(0, |pages| pages / 256)
}
