//! Machines, disks and a network in memory, with faults, for tests and the simulator.
//!
//! Everything is drawn from one seed and happens on the caller's thread.
//!
//! ```
//! # #[tokio::main(flavor = "current_thread", start_paused = true)]
//! # async fn main() -> std::io::Result<()> {
//! let world = tidewater_host::simulated::World::new(7);
//! let machine = world.machine("a");
//! let folder = machine.start().disk.folder("data".as_ref())?;
//! folder.replace("kept", b"synced")?;
//! machine.power_off();
//! let folder = machine.start().disk.folder("data".as_ref())?;
//! assert_eq!(folder.read("kept")?.unwrap(), b"synced");
//! # Ok(()) }
//! ```

mod disk;
mod machine;
mod media;
mod net;
mod threads;
mod tls;
mod uplink;
mod wires;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub use disk::DiskFault;
pub use machine::{JOB_DELAY, Machine};
pub use media::DiskImage;

use crate::Random;
use wires::Wires;

/// Some machines, the network between them, and the time. Cheap to clone.
#[derive(Clone)]
pub struct World {
    random: Random,
    micros: Arc<AtomicU64>,
    wires: Arc<Mutex<Wires>>,
}

impl World {
    /// A world whose time follows the current tokio runtime's, paused or not.
    pub fn new(seed: u64) -> Self {
        let world = Self::stepped(seed);
        let (follower, start) = (world.clone(), Instant::now());
        tokio::spawn(async move {
            loop {
                sleep(Duration::from_millis(1)).await;
                follower.advance_to(start.elapsed());
            }
        });
        world
    }

    /// A world whose time moves only by [`advance_to`](Self::advance_to).
    pub fn stepped(seed: u64) -> Self {
        let random = Random::from_seed(seed);
        let wires = Arc::new(Mutex::new(Wires::new(Random::from_seed(random.u64()))));
        Self { random, micros: Arc::default(), wires }
    }

    /// The true time since the world began.
    pub fn now(&self) -> Duration {
        Duration::from_micros(self.micros.load(Ordering::Relaxed))
    }

    pub fn advance_to(&self, now: Duration) {
        self.micros.store(now.as_micros() as u64, Ordering::Relaxed);
        self.wires.lock().advance_to(now);
    }

    /// Adds a machine with an empty disk. It may listen on any address that is free.
    pub fn machine(&self, name: &str) -> Machine {
        Machine::new(self.clone(), name)
    }

    /// Sets the one-way delay, drawn anew for each write. It starts as 0.2 to 2 ms.
    pub fn set_delay(&self, delay: Range<Duration>) {
        self.wires.lock().delay = delay;
    }

    /// Holds back what `from` sends to `to`, as TCP would, until the network heals.
    pub fn cut(&self, from: &Machine, to: &Machine) {
        self.wires.lock().cut(from.id(), to.id());
    }

    /// Ends one cut.
    pub fn mend(&self, from: &Machine, to: &Machine) {
        self.wires.lock().mend(from.id(), to.id());
    }

    /// Points the addresses of `from` at `to`, as a change of a host name does. Connections that are
    /// open stay so, and `from` can still dial out.
    pub fn reroute(&self, from: &Machine, to: &Machine) {
        self.wires.lock().reroute(from.id(), to.id());
    }

    /// Spares a machine the network's delay, so that it sees what happens as it happens.
    pub fn wire_directly(&self, machine: &Machine) {
        self.wires.lock().undelayed.insert(machine.id());
    }

    /// Ends every cut.
    pub fn heal(&self) {
        self.wires.lock().heal();
    }

    /// A hash of every byte sent so far, with its time and connection.
    pub fn trace(&self) -> u64 {
        self.wires.lock().trace()
    }
}

fn draw(random: &Random, range: &Range<Duration>) -> Duration {
    let micros = range.start.as_micros() as u64..range.end.as_micros() as u64;
    if micros.is_empty() { range.start } else { Duration::from_micros(random.range(micros)) }
}
