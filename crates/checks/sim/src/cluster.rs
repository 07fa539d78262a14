//! The machines of one run, and the supervisor that restarts what stops.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use host::Host;
use host::simulated::{DiskImage, World};
use tokio::sync::Notify;
use wire::{KEYS, LedgerId, OBSERVERS_MIN, ReplicaId, Version};

use crate::actors::{self, Stage};
use crate::logbook::{Logbook, Seat};
use crate::process::{Process, TICK};
use crate::setup::Setup;
use crate::spotlight;

const RELAYS: usize = 2;
const TRADER_MACHINES: usize = 2;
/// How soon a program that stops by itself is started again.
const RESTART_AFTER: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Job {
    Replica(Seat),
    /// A replica whose seat has gone to another. It is left running, and keeps being restarted.
    Replaced,
    /// A replica that has been started for a seat which the ledger has yet to give it.
    Successor(Seat, u64),
    /// The process of a replica that has been started on another machine since. It may stop.
    LeftRunning,
    Observer(LedgerId, usize),
    FeedServer,
    Relay,
    Hostile,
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
    /// Whether a fault is under way that it cannot see, so that looking sound shows nothing.
    pub(crate) is_disguised: bool,
    /// The seat that it was started for, and its generation there.
    pub(crate) holds: Option<(Seat, u64)>,
    /// The generation that is to take its seat, once the operators have been asked.
    pub(crate) successor: Option<u64>,
    /// Its SIGTERM.
    pub(crate) shutdown: Arc<Notify>,
    /// Whether it has been given a reason to stop.
    pub(crate) may_stop: bool,
    pub(crate) backups: Vec<DiskImage>,
}

pub(crate) struct Cluster {
    pub(crate) world: World,
    pub(crate) logbook: Logbook,
    pub(crate) nodes: Vec<Node>,
    pub(crate) stage: Stage,
    pub(crate) setup: Setup,
    /// The newest version that a replica supports from its next start.
    pub(crate) installed: Rc<Cell<Version>>,
}

impl Cluster {
    pub(crate) fn new(world: &World, setup: &Setup, logbook: &Logbook) -> Self {
        world.set_delay(setup.delay.clone());
        let stage = Stage::new(setup, logbook);
        let installed = setup.first_version;
        let mut cluster = Self {
            world: world.clone(),
            logbook: logbook.clone(),
            nodes: Vec::new(),
            stage,
            setup: setup.clone(),
            installed: Rc::new(installed.into()),
        };
        for ledger in setup.deployment.ledger_ids() {
            for replica in 0..KEYS as u8 {
                cluster.add_holder((ledger, ReplicaId(replica)), 0);
            }
            (0..OBSERVERS_MIN).for_each(|index| cluster.add_observer(ledger, index));
        }
        for relay in 0..RELAYS {
            cluster.add_actor(&format!("relay-{relay}"), Job::Relay, actors::relay);
        }
        if setup.random.one_in(2) {
            cluster.add_actor("hostile-relay", Job::Hostile, actors::hostile_relay);
            cluster.add_actor("vandal", Job::Hostile, actors::vandal);
        }
        for machine in 0..TRADER_MACHINES {
            let traders = move |host, stage| actors::traders(host, stage, machine);
            cluster.add_actor(&format!("traders-{machine}"), Job::User, traders);
        }
        cluster.add_actor("office", Job::User, actors::office);
        cluster.add_actor("reporters", Job::User, actors::reporters);
        cluster.add_actor("terms", Job::User, actors::terms);
        if setup.has_repairs {
            cluster.add_actor("repairers", Job::User, actors::repairers);
        }
        if setup.has_gate {
            cluster.add_actor("custody", Job::User, actors::custody);
        }
        if setup.has_latecomer {
            cluster.add_actor("latecomer", Job::User, actors::latecomer);
        }
        if setup.lags().is_some() {
            cluster.add_actor("laddering-trader", Job::User, actors::laddering_trader);
        }
        if setup.has_upgrade() {
            cluster.add_actor("activators", Job::User, actors::activators);
        }
        if setup.seed.is_multiple_of(3) {
            cluster.add_actor("treasurer", Job::User, actors::treasurer);
        }
        cluster.add_feed_servers();
        cluster.add_actor("readers", Job::User, actors::readers);
        cluster.add_actor("verifier", Job::User, actors::verifier);
        cluster.add_actor("watcher", Job::Referee, actors::watcher);
        cluster
    }

    /// Stops the traffic, and starts the checks that end the run.
    pub(crate) fn examine(&mut self) {
        self.stage.close();
        let has_crash = self.setup.has_last_crash;
        let examiner = move |host, stage| actors::examiner(host, stage, has_crash);
        self.add_actor("examiner", Job::Referee, examiner);
    }

    /// Gives every process one tick.
    pub(crate) fn tick(&mut self) {
        let now = self.world.now();
        for node in &mut self.nodes {
            if now >= node.back_at {
                node.process.paused = false;
                if !node.process.is_up() {
                    node.may_stop &=
                        node.process.machine.is_disk_failing() || node.successor.is_some();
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
                if !node.may_stop && node.job != Job::LeftRunning {
                    self.logbook.fail(format_args!("{name} stopped for no reason: {reason}"));
                }
            }
        }
        self.seat_successors();
        self.world.advance_to(now + TICK);
        spotlight::shine(now + TICK, None);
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
        self.nodes.push(Node::new(job, Process::new(machine, Box::new(program))));
    }
}

impl Node {
    pub(crate) fn new(job: Job, process: Process) -> Self {
        Self {
            job,
            process,
            back_at: Duration::ZERO,
            disk_spoiled: false,
            is_disguised: false,
            holds: None,
            successor: None,
            shutdown: Arc::default(),
            may_stop: false,
            backups: Vec::new(),
        }
    }
}
