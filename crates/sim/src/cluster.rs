//! The machines of one run, and the supervisor that restarts what stops.

use std::sync::Arc;
use std::time::Duration;

use collateral::Collateral;
use futures::FutureExt;
use host::Host;
use host::simulated::{DiskImage, World};
use ledger::Rules;
use ledger::testing::key;
use venue::Venue;
use wire::{KEYS, LedgerId, ReplicaId};

use crate::actors::{self, Stage};
use crate::logbook::{Logbook, Seat};
use crate::process::{Process, Program, TICK};
use crate::setup::{LINK_KEY_SETS, Setup};
use crate::spotlight;

const RELAYS: usize = 2;
const TRADER_MACHINES: usize = 2;
/// How soon a program that stops by itself is started again.
const RESTART_AFTER: Duration = Duration::from_millis(200);
/// The height bound allows the two clocks of a link to differ by a thousandth.
const DRIFT_PPM_MAX: u64 = 450;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Job {
    Replica(Seat),
    Relay,
    HostileRelay,
    /// Traders, the price reporter and the operators.
    User,
    /// Watches and examines. No fault touches it.
    Referee,
}

pub(crate) struct Node {
    pub(crate) job: Job,
    pub(crate) process: Process,
    /// When a program that is down or paused carries on.
    pub(crate) back_at: Duration,
    /// Whether its disk was made old, empty or damaged, and it has not been seen sound since.
    pub(crate) disk_spoiled: bool,
    /// Whether its disk has been made to fail, so that it has a reason to stop.
    pub(crate) may_stop: bool,
    pub(crate) backups: Vec<DiskImage>,
}

pub(crate) struct Cluster {
    pub(crate) world: World,
    pub(crate) logbook: Logbook,
    pub(crate) nodes: Vec<Node>,
    stage: Stage,
}

impl Cluster {
    pub(crate) fn new(world: &World, setup: &Setup, logbook: &Logbook) -> Self {
        world.set_delay(setup.delay.clone());
        let stage = Stage::new(setup, logbook);
        let mut cluster =
            Self { world: world.clone(), logbook: logbook.clone(), nodes: Vec::new(), stage };
        for ledger in setup.deployment.ledger_ids() {
            (0..KEYS as u8)
                .for_each(|replica| cluster.add_replica(setup, (ledger, ReplicaId(replica))));
        }
        for relay in 0..RELAYS {
            cluster.add_actor(&format!("relay-{relay}"), Job::Relay, actors::relay);
        }
        if setup.random.one_in(2) {
            cluster.add_actor("hostile-relay", Job::HostileRelay, actors::hostile_relay);
        }
        for machine in 0..TRADER_MACHINES {
            let traders = move |host, stage| actors::traders(host, stage, machine);
            cluster.add_actor(&format!("traders-{machine}"), Job::User, traders);
        }
        cluster.add_actor("office", Job::User, actors::office);
        cluster.add_actor("observer", Job::Referee, actors::observer);
        cluster
    }

    /// Stops the traffic, and starts the checks that end the run.
    pub(crate) fn examine(&mut self) {
        self.stage.close();
        self.add_actor("examiner", Job::Referee, actors::examiner);
    }

    /// Gives every process one tick.
    pub(crate) fn tick(&mut self) {
        let now = self.world.now();
        for node in &mut self.nodes {
            if now >= node.back_at {
                node.process.paused = false;
                if !node.process.is_up() {
                    node.process.start(now);
                }
            }
            let was_up = node.process.is_up();
            let stopped = node.process.step(now);
            if was_up && !node.process.is_up() {
                node.back_at = now + RESTART_AFTER;
            }
            if let Some(reason) = stopped {
                let name = node.process.machine.name();
                tracing::info!("{name} stopped: {reason}");
                self.logbook.count("stops on a failing disk");
                if !node.may_stop {
                    self.logbook.fail(format_args!("{name} stopped for no reason: {reason}"));
                }
            }
        }
        self.world.advance_to(now + TICK);
        spotlight::shine(now + TICK, None);
    }

    /// Adds a replica whose folder has been founded, as by `tidewater init`.
    fn add_replica(&mut self, setup: &Setup, seat: Seat) {
        let machine = self.world.machine(&format!("ledger{}-{}", seat.0, seat.1));
        machine.set_drift(setup.random.range(0..2 * DRIFT_PPM_MAX) as i64 - DRIFT_PPM_MAX as i64);
        let config = replica_config(setup, seat);
        let (found, run) = match seat.0 {
            LedgerId::VENUE => programs::<Venue>(config),
            _ => programs::<Collateral>(config),
        };
        let mut founder = Process::new(machine.clone(), found);
        founder.start(Duration::ZERO);
        let outcome = (0..).find_map(|tick| founder.step(tick * TICK));
        assert_eq!(outcome.as_deref(), Some(FOUNDED));
        self.add(Job::Replica(seat), Process::new(machine, run));
    }

    fn add_actor<F>(&mut self, name: &str, job: Job, actor: impl Fn(Host, Stage) -> F + 'static)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (machine, stage) = (self.world.machine(name), self.stage.clone());
        if job == Job::Referee {
            self.world.wire_directly(&machine);
        }
        let program = move |host| {
            tokio::spawn(actor(host, stage.clone()));
            std::future::pending().boxed_local()
        };
        self.add(job, Process::new(machine, Box::new(program)));
    }

    fn add(&mut self, job: Job, process: Process) {
        let (back_at, backups) = (Duration::ZERO, Vec::new());
        self.nodes.push(Node {
            job,
            process,
            back_at,
            disk_spoiled: false,
            may_stop: false,
            backups,
        });
    }
}

const FOUNDED: &str = "founded";

fn programs<R: Rules>(config: replica::Config) -> (Program, Program) {
    let founding = config.clone();
    let found = move |host| {
        let config = founding.clone();
        async move { describe(replica::found::<R>(&host, &config).await, FOUNDED) }.boxed_local()
    };
    let run = move |host| {
        let running = tokio::spawn(replica::run::<R>(host, config.clone(), std::future::pending()));
        async move { running.await.map_or("it panicked".into(), |end| describe(end, "it returned")) }
            .boxed_local()
    };
    (Box::new(found), Box::new(run))
}

fn describe(result: Result<(), replica::Error>, success: &str) -> String {
    result.map_or_else(|error| error.to_string(), |()| success.to_owned())
}

fn replica_config(setup: &Setup, (ledger, replica): Seat) -> replica::Config {
    let mut options = replica::Options { monitoring: false, ..replica::Options::default() };
    options.tuning.snapshot_after_bytes = setup.snapshot_after_bytes;
    replica::Config {
        deployment: setup.deployment.clone(),
        ledger,
        replica,
        identity: key("identity", ledger, replica.index()),
        link_keys: Arc::new(LINK_KEY_SETS.map(|set| key(set, ledger, replica.index())).to_vec()),
        folder: "data".into(),
        options,
    }
}
