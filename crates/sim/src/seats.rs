//! Puts replicas in their seats, as operators would: founders at first, and successors later.

use std::sync::Arc;
use std::time::Duration;

use collateral::Collateral;
use futures::FutureExt;
use host::simulated::Machine;
use ledger::Rules;
use ledger::testing::key;
use tokio::sync::Notify;
use venue::Venue;
use wire::{KEYS, LedgerId, ReplicaId, Role};

use crate::cluster::{Cluster, Job, Node};
use crate::logbook::Seat;
use crate::process::{Process, Program, TICK};
use crate::setup::{LINK_KEY_SETS, holder};

/// The height bound allows the two clocks of a link to differ by a thousandth.
const DRIFT_PPM_MAX: u64 = 450;

impl Cluster {
    /// A replacement stalls if replicas reboot before their logs have recorded it. The remedy is to
    /// list the new holder in every deployment file, and restart that ledger's replicas with it.
    pub(crate) fn finish_replacements(&mut self) {
        for ledger in self.setup.deployment.ledger_ids() {
            let seats = Vec::from_iter((0..KEYS as u8).map(|replica| (ledger, ReplicaId(replica))));
            if seats.iter().any(|seat| self.is_changing_hands(*seat))
                && seats.iter().any(|seat| self.is_in_doubt(*seat))
            {
                tracing::info!("the operators update the deployment files of ledger{ledger}");
                self.logbook.count("replacements finished by hand");
                self.update_deployment_files(&seats);
            }
        }
    }

    fn is_changing_hands(&self, seat: Seat) -> bool {
        let leaving = |node: &Node| node.job == Job::Replica(seat) && node.successor.is_some();
        self.logbook.generation(seat) > 0 || self.nodes.iter().any(leaving)
    }

    fn is_in_doubt(&self, seat: Seat) -> bool {
        self.logbook.status_since(seat, self.setup.storm).is_some_and(|it| it.role == Role::InDoubt)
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
    pub(crate) fn seat_successors(&mut self) {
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
    pub(crate) fn add_replica(&mut self, seat: Seat) -> Machine {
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
        let mut options = replica::Options { monitoring: false, ..replica::Options::default() };
        options.tuning.snapshot_after_bytes = self.setup.snapshot_after_bytes;
        replica::Config {
            deployment: self.logbook.updated(&self.setup.deployment),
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
