//! The kernel's clocks.

use rustix::time::{ClockId, clock_gettime};

use crate::Clock;

pub(crate) struct SystemClock;

impl Clock for SystemClock {
    fn wall_micros(&self) -> u64 {
        micros(ClockId::Realtime)
    }

    fn boot_micros(&self) -> u64 {
        micros(ClockId::Boottime)
    }
}

fn micros(clock: ClockId) -> u64 {
    let now = clock_gettime(clock);
    now.tv_sec.max(0) as u64 * 1_000_000 + now.tv_nsec as u64 / 1_000
}
