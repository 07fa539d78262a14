//! One simulated machine: its clocks, its power, and the process that runs on it.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;

use super::World;
use super::disk::{DiskFault, SimulatedDisk};
use super::media::{DiskImage, Media};
use super::net::SimulatedNet;
use super::threads::Tasks;
use super::tls::Cleartext;
use super::wires::MachineId;
use crate::{Clock, Host, Random};

/// What a true wall clock reads when the world begins: 2027-01-01.
const WORLD_BEGAN_MICROS: u64 = 1_798_761_600_000_000;

/// How long a job takes on a healthy machine.
pub const JOB_DELAY: Range<Duration> = Duration::ZERO..Duration::from_millis(2);

/// A machine that runs one process at a time. Cheap to clone.
#[derive(Clone)]
pub struct Machine(pub(super) Arc<Hardware>);

pub(super) struct Hardware {
    pub(super) world: World,
    pub(super) id: MachineId,
    pub(super) name: String,
    pub(super) random: Random,
    pub(super) disk: Mutex<Media>,
    pub(super) memory: Mutex<Media>,
    /// The fault to come, and how many more changes the disk takes before it.
    pub(super) free_bytes: Mutex<Option<u64>>,
    pub(super) disk_fault: Mutex<Option<(DiskFault, u64)>>,
    pub(super) job_delay: Mutex<Range<Duration>>,
    pub(super) step_time: Mutex<Duration>,
    /// The work that the running job has reported.
    pub(super) job_work: Mutex<Duration>,
    clocks: Mutex<Clocks>,
    alive: Mutex<Arc<AtomicBool>>,
}

/// One run of a program. Once it is dead, its files and sockets only return errors.
#[derive(Clone)]
pub(super) struct Process {
    pub(super) machine: Machine,
    alive: Arc<AtomicBool>,
}

impl Process {
    pub(super) fn check_alive(&self) -> std::io::Result<()> {
        match self.alive.load(Ordering::Relaxed) {
            true => Ok(()),
            false => Err(std::io::Error::other("the simulated process is dead")),
        }
    }
}

#[derive(Default)]
struct Clocks {
    booted_at: Duration,
    wall_error_micros: i64,
    drift_ppm: i64,
}

impl Machine {
    pub(super) fn new(world: World, name: &str) -> Self {
        let id = world.wires.lock().add_machine();
        Self(Arc::new(Hardware {
            id,
            name: name.to_owned(),
            random: Random::from_seed(world.random.u64()),
            disk: Mutex::default(),
            memory: Mutex::default(),
            free_bytes: Mutex::default(),
            disk_fault: Mutex::default(),
            job_delay: Mutex::new(JOB_DELAY),
            step_time: Mutex::default(),
            job_work: Mutex::default(),
            clocks: Mutex::default(),
            alive: Mutex::default(),
            world,
        }))
    }

    pub fn name(&self) -> &str {
        &self.0.name
    }

    pub(super) fn id(&self) -> MachineId {
        self.0.id
    }

    /// Powers the machine on, kills any process on it, and gives a new process its host.
    pub fn start(&self) -> Host {
        self.kill();
        self.0.world.wires.lock().set_power(self.id(), true);
        let process = Process { machine: self.clone(), alive: Arc::new(true.into()) };
        *self.0.alive.lock() = process.alive.clone();
        Host {
            clock: Arc::new(BootClock {
                machine: self.clone(),
                booted_at: self.0.clocks.lock().booted_at,
            }),
            net: Arc::new(SimulatedNet(process.clone())),
            tls: Arc::new(Cleartext),
            disk: Arc::new(SimulatedDisk(process)),
            threads: Arc::new(Tasks(self.clone())),
            meter: Arc::new(crate::Usage::default()),
            random: Random::from_seed(self.0.random.u64()),
        }
    }

    /// Whether the last process to start still has its files and sockets.
    pub fn is_running(&self) -> bool {
        self.0.alive.lock().load(Ordering::Relaxed)
    }

    /// Like `kill -9`: connections close, and unsynced writes and witnesses stay. The process's
    /// tasks can no longer affect anything, but ending them is up to the caller.
    pub fn kill(&self) {
        self.0.alive.lock().store(false, Ordering::Relaxed);
        self.0.disk.lock().unlock_all();
        self.0.world.wires.lock().close_all(self.id());
    }

    /// Kills the process without a word to its peers, erases the witnesses, and keeps a random
    /// part of whatever was not synced.
    pub fn power_off(&self) {
        self.0.world.wires.lock().set_power(self.id(), false);
        self.kill();
        self.0.disk.lock().lose_power(&self.0.random);
        *self.0.memory.lock() = Media::default();
        self.0.clocks.lock().booted_at = self.0.world.now();
    }

    /// A copy of every file on the disk, as a backup would take it.
    pub fn disk_image(&self) -> DiskImage {
        self.0.disk.lock().image()
    }

    /// Kills the process and replaces the disk. Witnesses stay. The default image is an empty disk.
    pub fn restore_disk(&self, image: &DiskImage) {
        self.kill();
        *self.0.disk.lock() = Media::from_image(image);
    }

    /// Kills the process, and exchanges this machine's disk and witnesses with those of `other`. The
    /// next process then runs as in another container, where the first witness is out of reach.
    pub fn swap_storage(&self, other: &Machine) {
        self.kill();
        other.kill();
        std::mem::swap(&mut *self.0.disk.lock(), &mut *other.0.disk.lock());
        std::mem::swap(&mut *self.0.memory.lock(), &mut *other.0.memory.lock());
    }

    /// Flips one bit of a file, under any process that has it open.
    pub fn flip_bit(&self, file: &Path, bit: u64) {
        self.0.disk.lock().flip_bit(file, bit);
    }

    /// Makes every read of a file fail, as a bad sector does.
    pub fn make_unreadable(&self, file: &Path) {
        self.0.disk.lock().set_unreadable(file, true);
    }

    /// Ends [`make_unreadable`](Self::make_unreadable).
    pub fn make_readable(&self, file: &Path) {
        self.0.disk.lock().set_unreadable(file, false);
    }

    /// Lets the disk take `changes` more writes, syncs or changes of name, and then fail.
    pub fn fail_disk_after(&self, changes: u64, fault: DiskFault) {
        *self.0.disk_fault.lock() = Some((fault, changes));
    }

    /// Whether a disk fault is planned or under way.
    pub fn is_disk_failing(&self) -> bool {
        self.0.disk_fault.lock().is_some()
    }

    /// Ends or calls off [`fail_disk_after`](Self::fail_disk_after).
    pub fn mend_disk(&self) {
        *self.0.disk_fault.lock() = None;
    }

    /// Sets how much room its disk says that it has. No write fails for that.
    pub fn set_free_bytes(&self, bytes: Option<u64>) {
        *self.0.free_bytes.lock() = bytes;
    }

    /// Sets how long a job on a worker or the pool takes, syncs included.
    pub fn set_job_delay(&self, delay: Range<Duration>) {
        *self.0.job_delay.lock() = delay;
    }

    /// Sets how long a step of [work](crate::Threads::simulate_work) takes, which at first is no time.
    pub fn set_step_time(&self, time: Duration) {
        *self.0.step_time.lock() = time;
    }

    /// Limits all that this machine sends to so many megabits a second. At first there is no limit.
    pub fn limit_uplink(&self, mbit_per_second: u64) {
        self.0.world.wires.lock().limit_uplink(self.id(), mbit_per_second * 1_000_000 / 8);
    }

    /// Ends [`limit_uplink`](Self::limit_uplink).
    pub fn mend_uplink(&self) {
        self.0.world.wires.lock().mend_uplink(self.id());
    }

    /// Steps the wall clock to this far from the true time.
    pub fn set_wall_error(&self, micros: i64) {
        self.0.clocks.lock().wall_error_micros = micros;
    }

    pub fn wall_error(&self) -> i64 {
        self.0.clocks.lock().wall_error_micros
    }

    /// Makes both clocks run fast or slow, by parts per million. Set it before a process starts.
    pub fn set_drift(&self, ppm: i64) {
        self.0.clocks.lock().drift_ppm = ppm;
    }
}

impl Clocks {
    fn measure(&self, elapsed: Duration) -> u64 {
        let micros = elapsed.as_micros() as u64;
        micros.saturating_add_signed(micros as i64 * self.drift_ppm / 1_000_000)
    }
}

/// The clocks of one boot. A process that has lost power must not see time start again.
struct BootClock {
    machine: Machine,
    booted_at: Duration,
}

impl Clock for BootClock {
    fn wall_micros(&self) -> u64 {
        let clocks = self.machine.0.clocks.lock();
        (WORLD_BEGAN_MICROS + clocks.measure(self.machine.0.world.now()))
            .saturating_add_signed(clocks.wall_error_micros)
    }

    fn boot_micros(&self) -> u64 {
        let clocks = self.machine.0.clocks.lock();
        clocks.measure(self.machine.0.world.now() - self.booted_at)
    }

    fn boot_id(&self) -> std::io::Result<String> {
        Ok(format!("{} at {:?}", self.machine.id(), self.booted_at))
    }

    fn machine_id(&self) -> Option<String> {
        Some(self.machine.id().to_string())
    }
}
