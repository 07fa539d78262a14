//! The kernel's clocks.

use std::io;

use rustix::time::{ClockId, clock_gettime};

use crate::Clock;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

pub(crate) struct SystemClock;

impl Clock for SystemClock {
    fn wall_micros(&self) -> u64 {
        micros(ClockId::Realtime)
    }

    fn boot_micros(&self) -> u64 {
        micros(ClockId::Boottime)
    }

    fn boot_id(&self) -> io::Result<String> {
        std::fs::read_to_string(BOOT_ID).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot read {BOOT_ID}: {error}"))
        })
    }
}

fn micros(clock: ClockId) -> u64 {
    let now = clock_gettime(clock);
    now.tv_sec.max(0) as u64 * 1_000_000 + now.tv_nsec as u64 / 1_000
}
