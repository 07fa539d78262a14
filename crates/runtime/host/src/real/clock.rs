//! The kernel's clocks.

use std::fs::read_to_string;
use std::io;
use std::path::Path;

use rustix::fs::{PROC_SUPER_MAGIC, statfs};
use rustix::time::{ClockId, clock_gettime};

use crate::Clock;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const MACHINE_ID: &str = "/etc/machine-id";
/// It stays with the host, whatever image or container runs there, but only root may read it.
const FIRMWARE_ID: &str = "/sys/class/dmi/id/product_uuid";
/// The name under which systemd passes a copy of it to a service.
const FIRMWARE_CREDENTIAL: &str = "firmware-id";

pub(crate) struct SystemClock;

impl Clock for SystemClock {
    fn wall_micros(&self) -> u64 {
        micros(ClockId::Realtime)
    }

    fn boot_micros(&self) -> u64 {
        micros(ClockId::Boottime)
    }

    fn boot_id(&self) -> io::Result<String> {
        let id = read_to_string(BOOT_ID).map(|id| id + &offsets().unwrap_or_default());
        id.map_err(|error| io::Error::new(error.kind(), format!("cannot read {BOOT_ID}: {error}")))
    }

    fn machine_id(&self) -> Option<String> {
        // Some containers get a boot id of their own mounted there, and keep the host's boot time.
        statfs(BOOT_ID).ok().filter(|it| it.f_type == PROC_SUPER_MAGIC && offsets().is_none())?;
        let credentials = std::env::var_os("CREDENTIALS_DIRECTORY");
        machine_id(read_to_string(MACHINE_ID).ok(), credentials.as_ref().map(Path::new))
    }
}

/// The system's id alone is not enough: a container takes it along to a host with another uptime.
fn machine_id(system_id: Option<String>, credentials: Option<&Path>) -> Option<String> {
    Some(system_id.unwrap_or_default() + &firmware_id(credentials)?)
}

fn firmware_id(credentials: Option<&Path>) -> Option<String> {
    let copy = || read_to_string(credentials?.join(FIRMWARE_CREDENTIAL)).ok();
    copy().or_else(|| read_to_string(FIRMWARE_ID).ok()).filter(|it| !it.trim().is_empty())
}

/// How this process's time namespace shifts the boot time, if it does.
fn offsets() -> Option<String> {
    let text = read_to_string("/proc/self/timens_offsets").ok()?;
    text.contains(|it| matches!(it, '1'..='9')).then_some(text)
}

fn micros(clock: ClockId) -> u64 {
    let now = clock_gettime(clock);
    now.tv_sec.max(0) as u64 * 1_000_000 + now.tv_nsec as u64 / 1_000
}

#[test]
fn a_machine_is_known_only_by_the_firmware_id_that_the_shipped_service_gets() {
    let unit = include_str!("../../../../../deploy/tidewater-replica.service");
    assert!(unit.contains(&format!("\nLoadCredential={FIRMWARE_CREDENTIAL}:{FIRMWARE_ID}\n")));
    let credentials = tempfile::tempdir().unwrap();
    for (passed, id) in [("host 2\n", Some("image\nhost 2\n")), ("\n", None)] {
        std::fs::write(credentials.path().join(FIRMWARE_CREDENTIAL), passed).unwrap();
        assert_eq!(machine_id(Some("image\n".into()), Some(credentials.path())).as_deref(), id);
    }
}
