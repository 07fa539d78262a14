//! The kernel's clocks.

use std::io;

use rustix::fs::{PROC_SUPER_MAGIC, statfs};
use rustix::time::{ClockId, clock_gettime};

use crate::Clock;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// The second tells apart clones of one image, but only root may read it.
const MACHINE_IDS: [&str; 2] = ["/etc/machine-id", "/sys/class/dmi/id/product_uuid"];

pub(crate) struct SystemClock;

impl Clock for SystemClock {
    fn wall_micros(&self) -> u64 {
        micros(ClockId::Realtime)
    }

    fn boot_micros(&self) -> u64 {
        micros(ClockId::Boottime)
    }

    fn boot_id(&self) -> io::Result<String> {
        let id = std::fs::read_to_string(BOOT_ID).map(|id| id + &offsets().unwrap_or_default());
        id.map_err(|error| io::Error::new(error.kind(), format!("cannot read {BOOT_ID}: {error}")))
    }

    fn machine_id(&self) -> Option<String> {
        // Some containers get a boot id of their own mounted there, and keep the host's boot time.
        statfs(BOOT_ID).ok().filter(|it| it.f_type == PROC_SUPER_MAGIC && offsets().is_none())?;
        let ids = MACHINE_IDS.map(|path| std::fs::read_to_string(path).unwrap_or_default());
        Some(ids.concat()).filter(|it| !it.trim().is_empty())
    }
}

/// How this process's time namespace shifts the boot time, if it does.
fn offsets() -> Option<String> {
    let text = std::fs::read_to_string("/proc/self/timens_offsets").ok()?;
    text.contains(|it| matches!(it, '1'..='9')).then_some(text)
}

fn micros(clock: ClockId) -> u64 {
    let now = clock_gettime(clock);
    now.tv_sec.max(0) as u64 * 1_000_000 + now.tv_nsec as u64 / 1_000
}
