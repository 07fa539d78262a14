//! The machines of one run, and the supervisor that restarts what stops.

use std::sync::Arc;
use std::time::Duration;

use collateral::Collateral;
use futures::FutureExt;
use host::Host;
use host::simulated::{DiskImage, Machine, World};
use ledger::Rules;
use ledger::testing::key;
use tokio::sync::Notify;
use venue::Venue;
use wire::{Deployment, KEYS, LedgerId, ReplicaId, Role};

use crate::actors::{self, Stage};
use crate::logbook::{Logbook, Seat};
use crate::process::{Process, Program, TICK};
use crate::setup::{LINK_KEY_SETS, Setup, holder};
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
    /// A replica whose seat has gone to another. It is left running, and keeps being restarted.
    Replaced,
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
    setup: Setup,
}

impl Cluster {
    pub(crate) fn new(world: &World, setup: &Setup, logbook: &Logbook) -> Self {
        world.set_delay(setup.delay.clone());
        let stage = Stage::new(setup, logbook);
        let mut cluster = Self {
            world: world.clone(),
            logbook: logbook.clone(),
            nodes: Vec::new(),
            stage,
            setup: setup.clone(),
        };
        for ledger in setup.deployment.ledger_ids() {
            for replica in 0..KEYS as u8 {
                cluster.add_replica((ledger, ReplicaId(replica)));
            }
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

                if !node.may_stop {
                    self.logbook.fail(format_args!("{name} stopped for no reason: {reason}"));
                }
            }
        }
        self.seat_successors();
        self.world.advance_to(now + TICK);
        spotlight::shine(now + TICK, None);
    }

    /// A replacement stalls if replicas reboot before their logs have recorded it. The remedy is to
    /// list the new holder in every deployment file, and restart that ledger's replicas with it.
    pub(crate) fn finish_replacements(&mut self) {
        for ledger in self.setup.deployment.ledger_ids() {
            let seats = Vec::from_iter((0..KEYS as u8).map(|replica| (ledger, ReplicaId(replica))));
            let says =
                |seat| self.logbook.status_since(seat, self.setup.storm).map(|status| status.role);
            let mut holders = self
                .nodes
                .iter()
                .filter(|node| seats.iter().any(|it| node.job == Job::Replica(*it)));
            let replacing = holders.any(|node| node.successor.is_some())
                || seats.iter().any(|seat| self.logbook.generation(*seat) > 0);
            if !replacing || !seats.iter().any(|seat| says(*seat) == Some(Role::InDoubt)) {
                continue;
            }
            tracing::info!("the operators update the deployment files of ledger{ledger}");
            self.logbook.count("replacements finished by hand");
            self.update_deployment_files(&seats);
        }
    }

    fn update_deployment_files(&mut self, seats: &[Seat]) {
        for node in &self.nodes {
            if let (Job::Replica(seat), Some(generation)) = (node.job, node.successor)
                && seats.contains(&seat)
            {
                self.logbook.seat(seat, holder(seat, generation).1);
            }
        }
        self.seat_successors();
        for node in 0..self.nodes.len() {
            if let Job::Replica(seat) = self.nodes[node].job
                && seats.contains(&seat)
            {
                let (_, run) = self.programs(seat, self.nodes[node].shutdown.clone());
                self.nodes[node].process.reinstall(run);
            }
        }
    }

    /// Starts each new holder whose replacement has committed.
    fn seat_successors(&mut self) {
        for node in 0..self.nodes.len() {
            if let Node { job: Job::Replica(seat), successor: Some(generation), .. } =
                self.nodes[node]
                && self.logbook.generation(seat) == generation
            {
                self.nodes[node].job = Job::Replaced;
                let wall_error = self.nodes[node].process.machine.wall_error();
                self.add_replica(seat).set_wall_error(wall_error);
            }
        }
    }

    /// Adds the seat's present holder: a founder with its first state, or a successor with nothing.
    fn add_replica(&mut self, seat: Seat) -> Machine {
        let holder = self.logbook.holder(seat);
        let machine = self.world.machine(holder.peer_address.trim_end_matches(":1"));
        let drift = self.setup.random.range(0..2 * DRIFT_PPM_MAX) as i64 - DRIFT_PPM_MAX as i64;
        machine.set_drift(drift);
        let shutdown = Arc::new(Notify::new());
        let (found, run) = self.programs(seat, shutdown.clone());
        if holder.generation == 0 {
            let mut founder = Process::new(machine.clone(), found);
            founder.start(Duration::ZERO);
            let outcome = (0..).find_map(|tick| founder.step(tick * TICK));
            assert_eq!(outcome.as_deref(), Some(FOUNDED));
        }
        let node = Node::new(Job::Replica(seat), Process::new(machine.clone(), run));
        self.nodes.push(Node { shutdown, disk_spoiled: holder.generation > 0, ..node });
        machine
    }

    fn programs(&self, seat: Seat, shutdown: Arc<Notify>) -> (Program, Program) {
        match seat.0 {
            LedgerId::VENUE => programs::<Venue>(self.replica_config(seat), shutdown),
            _ => programs::<Collateral>(self.replica_config(seat), shutdown),
        }
    }

    /// With a deployment file that lists the present holders of its ledger's seats.
    fn replica_config(&self, seat @ (ledger, replica): Seat) -> replica::Config {
        let mut deployment = Deployment::clone(&self.setup.deployment);
        let holders = (0..KEYS as u8).map(|other| self.logbook.holder((ledger, ReplicaId(other))));
        deployment.ledgers[ledger.index()].replicas = holders.collect();
        let mut options = replica::Options { monitoring: false, ..replica::Options::default() };
        options.tuning.snapshot_after_bytes = self.setup.snapshot_after_bytes;
        replica::Config {
            deployment: Arc::new(deployment),
            ledger,
            replica,
            identity: holder(seat, self.logbook.generation(seat)).0,
            link_keys: Arc::new(
                LINK_KEY_SETS.map(|set| key(set, ledger, replica.index())).to_vec(),
            ),
            folder: "data".into(),
            options,
        }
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
    fn new(job: Job, process: Process) -> Self {
        Self {
            job,
            process,
            back_at: Duration::ZERO,
            disk_spoiled: false,
            successor: None,
            shutdown: Arc::default(),
            may_stop: false,
            backups: Vec::new(),
        }
    }
}

const FOUNDED: &str = "founded";

/// One that founds the replica, and one that runs it.
fn programs<R: Rules>(config: replica::Config, shutdown: Arc<Notify>) -> (Program, Program) {
    let founding = config.clone();
    let found = move |host| {
        let config = founding.clone();
        async move { describe(replica::found::<R>(&host, &config).await, FOUNDED) }.boxed_local()
    };
    let run = move |host| {
        let asked_to_stop = shutdown.clone().notified_owned();
        let running = tokio::spawn(replica::run::<R>(host, config.clone(), asked_to_stop));
        async move { running.await.map_or("it panicked".into(), |end| describe(end, "it returned")) }
            .boxed_local()
    };
    (Box::new(found), Box::new(run))
}

fn describe(result: Result<(), replica::Error>, success: &str) -> String {
    result.map_or_else(|error| error.to_string(), |()| success.to_owned())
}
