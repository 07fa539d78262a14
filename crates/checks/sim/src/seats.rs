//! Puts replicas in their seats, as operators would: founders at first, and successors later. Starts
//! their observers too.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use collateral::Collateral;
use fixtures::key;
use futures::FutureExt;
use host::Random;
use host::simulated::Machine;
use ledger::Rules;
use replica::observer;
use tokio::sync::Notify;
use venues::Versioned;
use wire::{LedgerId, Version};

use crate::cluster::{Cluster, Job, Node};
use crate::logbook::Seat;
use crate::memory::InFaultyMemory;
use crate::process::{Process, Program, TICK};
use crate::setup::{LINK_KEY_SETS, REPAIRS_MAX, holder, repair_keys};

pub(crate) const FOLDER: &str = "data";
/// The height bound allows the two clocks of a link to differ by a thousandth.
const DRIFT_PPM_MAX: u64 = 450;

impl Cluster {
    /// Counts each successor as its seat's replica once the replacement has been seen to commit.
    pub(crate) fn seat_successors(&mut self) {
        for node in &mut self.nodes {
            let is_seated = |seat, generation| self.logbook.generation(seat) >= generation;
            node.job = match (node.job, node.successor) {
                (Job::Replica(seat), Some(next)) if is_seated(seat, next) => Job::Replaced,
                (Job::Successor(seat, own), _) if is_seated(seat, own) => Job::Replica(seat),
                (job, _) => job,
            };
        }
    }

    /// Adds a founder with its first state, or a successor with nothing. As in the runbook, a
    /// successor is started when it is proposed, and no replica's file is ever updated.
    pub(crate) fn add_holder(&mut self, seat: Seat, generation: u64) -> Machine {
        let name = holder(seat, generation).1.peer_address;
        let machine = self.new_machine(name.trim_end_matches(":1"), &self.setup.random);
        let (config, shutdown) = (self.replica_config(seat, generation), Arc::new(Notify::new()));
        let installed = self.installed.clone();
        let (found, run) = match seat.0 {
            LedgerId::VENUE => {
                programs::<InFaultyMemory<Versioned>>(config, installed, shutdown.clone())
            }
            _ => programs::<InFaultyMemory<Collateral>>(config, installed, shutdown.clone()),
        };
        let mut job = Job::Successor(seat, generation);
        if generation == 0 {
            let mut founder = Process::new(machine.clone(), found);
            founder.start(Duration::ZERO);
            let outcome = (0..).find_map(|tick| founder.step(tick * TICK));
            assert_eq!(outcome.as_deref(), Some(FOUNDED));
            job = Job::Replica(seat);
        }
        let node = Node::new(job, Process::new(machine.clone(), run));
        self.nodes.push(Node {
            shutdown,
            disk_spoiled: generation > 0,
            holds: Some((seat, generation)),
            ..node
        });
        machine
    }

    /// It keeps the founding deployment file throughout.
    pub(crate) fn add_observer(&mut self, ledger: LedgerId, index: usize) {
        let (identity, listed) = fixtures::observer(ledger, index);
        let random = Random::from_seed(self.setup.seed ^ (self.nodes.len() as u64) << 40);
        let machine = self.new_machine(listed.client_address.trim_end_matches(":2"), &random);
        let (deployment, mut options) = (self.setup.deployment.clone(), self.options());
        if let Some(bytes) = self.setup.records_bytes_max(index) {
            options.records_bytes_max = bytes;
        }
        let config =
            observer::Config { deployment, ledger, identity, folder: FOLDER.into(), options };
        let program = match ledger {
            LedgerId::VENUE => observer_program::<InFaultyMemory<Versioned>>(config),
            _ => observer_program::<InFaultyMemory<Collateral>>(config),
        };
        self.nodes.push(Node::new(Job::Observer(ledger, index), Process::new(machine, program)));
    }

    fn new_machine(&self, name: &str, random: &Random) -> Machine {
        let machine = self.world.machine(name);
        machine.set_drift(random.range(0..2 * DRIFT_PPM_MAX) as i64 - DRIFT_PPM_MAX as i64);
        machine.set_step_time(crate::setup::step_time(self.setup.seed, name));
        machine
    }

    fn options(&self) -> replica::Options {
        let mut options = replica::Options { monitoring: false, ..replica::Options::default() };
        options.snapshot_period = self.setup.snapshot_period;
        options.tuning.log_kept_bytes = self.setup.log_kept_bytes;
        options
    }

    /// With a deployment file that lists this holder, and the present holders of the other seats.
    pub(crate) fn replica_config(
        &self,
        seat @ (ledger, replica): Seat,
        generation: u64,
    ) -> replica::Config {
        let (identity, own) = holder(seat, generation);
        let mut deployment = self.logbook.updated(&self.setup.deployment);
        Arc::make_mut(&mut deployment).ledgers[ledger.index()].replicas[replica.index()] = own;
        let homes = self.setup.deployment.peers_of(LedgerId::VENUE);
        let homes = homes
            .filter(|home| self.setup.has_repairs && [LedgerId::VENUE, *home].contains(&ledger));
        let spares = homes.flat_map(|home| (0..REPAIRS_MAX).map(move |it| repair_keys(home, it)));
        let key_sets = LINK_KEY_SETS.map(str::to_owned).into_iter().chain(spares);
        replica::Config {
            deployment,
            ledger,
            replica,
            identity,
            server_updates: None,
            link_keys: Arc::new(
                key_sets.map(|set| key(&set, ledger, replica.index())).collect::<Vec<_>>(),
            ),
            folder: FOLDER.into(),
            options: self.options(),
        }
    }
}

const FOUNDED: &str = "founded";

/// One that founds the replica, and one that runs it.
fn programs<R: Rules>(
    config: replica::Config,
    installed: Rc<Cell<Version>>,
    shutdown: Arc<Notify>,
) -> (Program, Program) {
    let founding = config.clone();
    let found = move |host| {
        let config = founding.clone();
        async move { describe(replica::found::<R>(&host, &config).await, FOUNDED) }.boxed_local()
    };
    let run = move |host| {
        let asked_to_stop = shutdown.clone().notified_owned();
        let mut config = config.clone();
        config.options.version_max = installed.get();
        let running = tokio::spawn(replica::run::<R>(host, config, asked_to_stop));
        async move { running.await.map_or("it panicked".into(), |end| describe(end, "it returned")) }
            .boxed_local()
    };
    (Box::new(found), Box::new(run))
}

fn observer_program<R: Rules>(config: observer::Config) -> Program {
    Box::new(move |host| {
        let running = tokio::spawn(observer::run::<R>(host, config.clone()));
        async move { running.await.map_or("it panicked".into(), |end| end.to_string()) }
            .boxed_local()
    })
}

fn describe(result: Result<(), replica::Error>, success: &str) -> String {
    result.map_or_else(|error| error.to_string(), |()| success.to_owned())
}
