//! A whole deployment on one thread: the real replicas, observers, feed servers, stores, links, ledgers, relays and clients,
//! on simulated machines.
//!
//! A seed draws the deployment's timing, the traffic and the faults. The audit checks every block
//! that any observer serves, as it is served. Then the faults heal, and the deployment has to serve
//! a new trader from lock to release. The same seed gives the same run, byte for byte.

mod actors;
mod campaign;
mod cluster;
mod disasters;
mod disguises;
mod feeds;
mod logbook;
mod memory;
mod nemesis;
mod panics;
mod process;
mod rollout;
mod seats;
mod setup;
mod spotlight;

use std::collections::BTreeMap;
use std::time::Duration;

use host::simulated::World;
use serde::Serialize;

pub use campaign::{Summary, run_many};
pub use process::runtime;
pub use spotlight::time_and_place;

use cluster::Cluster;
use disasters::Disasters;
use disguises::Disguises;
use feeds::FeedFaults;
use logbook::Logbook;
use nemesis::Nemesis;
use setup::Setup;

/// Whether a seed repeats exactly in this build.
///
/// Tokio makes random choices of its own, and lets them be seeded only under
/// `--cfg tokio_unstable`. The repository sets that flag, but `cargo install --git` does not see it.
/// Without it every check still runs, but a failing seed may pass the next time.
pub const REPEATABLE: bool = cfg!(tokio_unstable);

/// How long a deployment may take to recover once the faults have healed.
const RECOVERY_MAX: Duration = Duration::from_secs(30);

/// What one seed did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Outcome {
    pub seed: u64,
    /// The first thing that went wrong.
    pub failure: Option<String>,
    /// A hash of every byte that crossed the network, and when.
    pub trace: u64,
    pub simulated_millis: u64,
    /// How often each kind of fault and of event happened.
    pub counts: BTreeMap<String, u64>,
}

/// Runs one seed on this thread, which must not be inside a tokio runtime.
pub fn run(seed: u64) -> Outcome {
    let world = World::stepped(seed);
    let setup = Setup::draw(seed);
    let logbook = Logbook::new(&world, &setup.deployment);
    panics::watch(seed, &logbook, || {
        let mut disguises = Disguises::new(seed, &setup);
        let mut cluster = Cluster::new(&world, &setup, &logbook);
        let mut nemesis = Nemesis::new(&setup);
        nemesis.start_clocks_ahead(&cluster, seed);
        let mut for_observers = Nemesis::for_observers(&nemesis);
        let mut feed_faults = FeedFaults::new(seed);
        let mut disasters = Disasters::new(&setup);
        while logbook.is_clean() && world.now() < disasters.storm {
            if !setup.has_only_lag {
                disguises.act(&mut cluster);
                nemesis.act(&mut cluster);
                for_observers.act(&mut cluster);
                feed_faults.act(&mut cluster);
            }
            disasters.act(&mut cluster);
            disasters.await_reopening(&cluster);
            cluster.roll_out();
            cluster.tick();
        }
        disguises.heal(&mut cluster);
        nemesis.heal(&mut cluster);
        for_observers.heal(&mut cluster);
        cluster.examine();
        while logbook.is_clean() && !logbook.is_finished() {
            disasters.await_reopening(&cluster);
            if world.now() > disasters.storm.max(disasters.reopens_at) + RECOVERY_MAX {
                logbook.fail_to_recover(RECOVERY_MAX);
            }
            cluster.tick();
        }
    });
    let (failure, counts) = logbook.close();
    Outcome {
        seed,
        failure,
        trace: world.trace(),
        simulated_millis: world.now().as_millis() as u64,
        counts,
    }
}

/// The command that runs `seed` again.
pub fn command_to_repeat(seed: u64) -> String {
    format!("tidewater sim --seed {seed}")
}
