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
    /// The peak in each quarter of the measured time.
    pub memory_mb: [u64; 4],
    pub disk_mb: [u64; 4],
}

/// Follows one process across its restarts.
#[derive(Default)]
pub struct UsageMeter {
    usage: Usage,
    /// The process last seen, and its CPU time then.
    last: Option<(u32, Duration)>,
}

impl UsageMeter {
    /// Takes a sample at `time` of `duration`. One that cannot be read is left out.
    pub fn sample(&mut self, pid: u32, data: Option<&Path>, time: Duration, duration: Duration) {
        let Some((cpu, memory)) = read(pid) else { return };
        let before = match self.last.replace((pid, cpu)) {
            Some((last, before)) if last == pid => before,
            Some(_) => Duration::ZERO,
            None => cpu,
        };
        self.usage.cores += cpu.saturating_sub(before).div_duration_f64(duration);
        let quarter = ((4.0 * time.div_duration_f64(duration)) as usize).min(3);
        let raise = |peak: &mut u64, bytes: u64| *peak = (bytes / MEGABYTE).max(*peak);
        raise(&mut self.usage.memory_mb[quarter], memory);
        raise(&mut self.usage.disk_mb[quarter], data.map_or(0, size_of_folder));
    }

    pub fn usage(&self) -> Usage {
        self.usage.clone()
    }
}

/// A process's CPU time and resident bytes.
fn read(pid: u32) -> Option<(Duration, u64)> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let ticks =
        stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2).map(|it| it.parse::<u32>().ok());
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let resident = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    let kibibytes: u64 = resident.split_whitespace().next()?.parse().ok()?;
    Some((TICK * ticks.sum::<Option<u32>>()?, kibibytes << 10))
}

fn size_of_folder(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(found) if found.is_dir() => size_of_folder(&entry.path()),
        found => found.map_or(0, |found| found.len()),
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
}
