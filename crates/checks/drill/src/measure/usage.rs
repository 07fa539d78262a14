//! What a process costs while it is measured, from Linux's `/proc`.

use std::fs;
use std::path::Path;
use std::time::Duration;

use serde::Serialize;

/// The unit of CPU time in `/proc`, which is fixed.
const TICK: Duration = Duration::from_millis(10);
const MEGABYTE: u64 = 1_000_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Usage {
    /// The mean over the measured time.
    pub cores: f64,
    pub written_mb_per_s: f64,
    /// The peak in each quarter of the measured time.
    pub memory_mb: [u64; 4],
    pub disk_mb: [u64; 4],
}

/// Follows one process across its restarts.
#[derive(Default)]
pub struct UsageMeter {
    usage: Usage,
    /// The process last seen, and its totals then.
    last: Option<(u32, Totals)>,
}

#[derive(Clone, Copy, Default)]
struct Totals {
    cpu: Duration,
    written_bytes: u64,
}

impl UsageMeter {
    /// Takes a sample at `time` of `duration`. One that cannot be read is left out.
    pub fn sample(&mut self, pid: u32, data: Option<&Path>, time: Duration, duration: Duration) {
        let Some((totals, memory)) = read(pid) else { return };
        let before = match self.last.replace((pid, totals)) {
            Some((last, before)) if last == pid => before,
            Some(_) => Totals::default(),
            None => totals,
        };
        self.usage.cores += totals.cpu.saturating_sub(before.cpu).div_duration_f64(duration);
        let written = totals.written_bytes.saturating_sub(before.written_bytes);
        self.usage.written_mb_per_s += written as f64 / MEGABYTE as f64 / duration.as_secs_f64();
        let quarter = ((4.0 * time.div_duration_f64(duration)) as usize).min(3);
        let raise = |peak: &mut u64, bytes: u64| *peak = (bytes / MEGABYTE).max(*peak);
        raise(&mut self.usage.memory_mb[quarter], memory);
        raise(&mut self.usage.disk_mb[quarter], data.map_or(0, size_of_folder));
    }

    pub fn usage(&self) -> Usage {
        self.usage.clone()
    }
}

/// How long this machine's processors have waited in all for the host of its virtual machine.
pub fn stolen_time() -> Option<Duration> {
    let ticks: u64 =
        fs::read_to_string("/proc/stat").ok()?.split_whitespace().nth(8)?.parse().ok()?;
    Some(TICK.mul_f64(ticks as f64))
}

/// A process's totals and resident bytes.
fn read(pid: u32) -> Option<(Totals, u64)> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let ticks =
        stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2).map(|it| it.parse::<u32>().ok());
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    // Not every kernel counts writes.
    let io = fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
    let written_bytes = field(&io, "write_bytes:").unwrap_or(0);
    let totals = Totals { cpu: TICK * ticks.sum::<Option<u32>>()?, written_bytes };
    Some((totals, field(&status, "VmRSS:")? << 10))
}

fn field(text: &str, name: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?.parse().ok()
}

fn size_of_folder(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(found) if found.is_dir() => size_of_folder(&entry.path()),
        found => found.map_or(0, |found| found.len()),
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
}
