//! Faults that look like health: a stale folder whose witness is intact, a state that has gone wrong
//! in memory, a replaced machine that still answers, and a seat that has two processes.
//!
//! They are drawn apart from the [nemesis](crate::nemesis), and keep to its limit on spoiled disks.

use std::path::Path;
use std::time::Duration;

use futures::FutureExt;
use host::Random;
use host::simulated::Machine;
use wire::LedgerId;

use crate::cluster::{Cluster, Job, Node};
use crate::logbook::{Seat, variant_name};
use crate::nemesis::SPOILED_DISKS_MAX;
use crate::process::Process;
use crate::setup::Setup;
use crate::{actors, memory};

/// How long the last two holders of a moved replica's writes stay away once it has moved back.
const HOLDERS_AWAY: Duration = Duration::from_millis(1_000);
/// How long before that the other two stop hearing of those writes.
const OTHERS_AWAY: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug)]
enum Disguise {
    MovedFolder,
    WrongState,
    Impostor,
    TwoProcesses,
}

/// A fault that has begun. Its ledger's replicas are listed with the victim first.
enum Underway {
    /// `home` keeps the first folder and its witness.
    Moved {
        replicas: Vec<usize>,
        home: Machine,
        are_others_away: bool,
    },
    Wrong {
        victim: usize,
    },
    /// The victim has started on a new machine, and `old` is the process that it left running.
    Doubled {
        replicas: Vec<usize>,
        old: usize,
        cuts: Vec<(Machine, Machine)>,
    },
}

pub(crate) struct Disguises {
    random: Random,
    next_at: Duration,
    underway: Option<Underway>,
    /// Whether this seed gives seats two processes, in place of the other faults.
    doubles: bool,
    /// One replaced machine of a ledger may lie. Three could mislead a client with an old file.
    infiltrated: Vec<LedgerId>,
}

impl Disguises {
    pub(crate) fn new(seed: u64, setup: &Setup) -> Self {
        memory::reset();
        let random = Random::from_seed(seed.rotate_left(16));
        let first = Duration::from_millis(random.range(1_200..4_000));
        let has_others = random.one_in(2);
        let doubles = !has_others && random.one_in(2);
        let next_at =
            if (has_others || doubles) && !setup.has_restores { first } else { Duration::MAX };
        Self { random, next_at, underway: None, doubles, infiltrated: vec![] }
    }

    /// Called once a tick.
    pub(crate) fn act(&mut self, cluster: &mut Cluster) {
        if cluster.world.now() < self.next_at {
            return;
        }
        self.next_at = cluster.world.now() + Duration::from_millis(self.random.range(300..2_500));
        match self.underway.take() {
            Some(underway) => self.go_on(cluster, underway),
            None => {
                self.infiltrate(cluster);
                self.begin(cluster);
            }
        }
    }

    /// Call it before the nemesis heals, which starts whatever is down.
    pub(crate) fn heal(&mut self, cluster: &mut Cluster) {
        while let Some(underway) = self.underway.take() {
            self.go_on(cluster, underway);
        }
    }

    fn begin(&mut self, cluster: &mut Cluster) {
        let ledger = *self.random.pick(&[0, 0, 1, 2].map(LedgerId));
        let is_of_ledger = |node: &usize| matches!(cluster.nodes[*node].job, Job::Replica((of, _)) if of == ledger);
        let mut replicas = Vec::from_iter((0..cluster.nodes.len()).filter(is_of_ledger));
        replicas.sort_by_cached_key(|_| self.random.u64());
        let spoiled = replicas[1..].iter().filter(|node| cluster.nodes[**node].disk_spoiled);
        if spoiled.count() >= SPOILED_DISKS_MAX || cluster.nodes[replicas[0]].successor.is_some() {
            return;
        }
        let (victim, node) = (replicas[0], &mut cluster.nodes[replicas[0]]);
        (node.disk_spoiled, node.is_disguised) = (true, true);
        let machine = node.process.machine.clone();
        self.underway = Some(if self.doubles {
            announce(cluster, Disguise::TwoProcesses, &machine);
            self.next_at = cluster.world.now() + Duration::from_millis(self.random.range(1..400));
            Underway::Doubled { replicas, old: leave_running(cluster, victim), cuts: Vec::new() }
        } else if self.random.one_in(2) {
            node.holds.into_iter().for_each(|(seat, _)| cluster.logbook.allow_divergence(seat));
            announce(cluster, Disguise::WrongState, &machine);
            memory::flip(machine.name(), self.random.u64());
            Underway::Wrong { victim }
        } else {
            node.process.kill();
            let home = cluster.world.machine("home");
            home.restore_disk(&machine.disk_image());
            machine.swap_storage(&home);
            announce(cluster, Disguise::MovedFolder, &machine);
            Underway::Moved { replicas, home, are_others_away: false }
        });
    }

    fn go_on(&mut self, cluster: &mut Cluster, underway: Underway) {
        let now = cluster.world.now();
        match underway {
            Underway::Wrong { victim } => {
                let node = &mut cluster.nodes[victim];
                memory::flip(node.process.machine.name(), 0);
                unmask(node);
            }
            Underway::Doubled { replicas, old, cuts } if cuts.is_empty() => {
                let machine = |node: &usize| cluster.nodes[*node].process.machine.clone();
                let (new_side, old_side) = (&replicas[..3], [old, replicas[3], replicas[4]]);
                let across = new_side.iter().flat_map(|a| old_side.map(|b| [(*a, b), (b, *a)]));
                let cuts =
                    Vec::from_iter(across.flatten().map(|(a, b)| (machine(&a), machine(&b))));
                cuts.iter().for_each(|(from, to)| cluster.world.cut(from, to));
                self.underway = Some(Underway::Doubled { replicas, old, cuts });
            }
            Underway::Doubled { replicas, old, cuts } => {
                cuts.iter().for_each(|(from, to)| cluster.world.mend(from, to));
                let process = &mut cluster.nodes[old].process;
                let idle = |_| std::future::pending().boxed_local();
                *process = Process::new(process.machine.clone(), Box::new(idle));
                unmask(&mut cluster.nodes[replicas[0]]);
            }
            Underway::Moved { replicas, home, are_others_away: false } => {
                self.next_at = now + OTHERS_AWAY;
                stop(cluster, &replicas[1..3], self.next_at);
                self.underway = Some(Underway::Moved { replicas, home, are_others_away: true });
            }
            Underway::Moved { replicas, home, are_others_away: true } => {
                stop(cluster, &replicas[3..], now + HOLDERS_AWAY);
                let node = &mut cluster.nodes[replicas[0]];
                unmask(node);
                node.process.machine.swap_storage(&home);
            }
        }
    }

    /// Turns a machine that has retired into an impostor.
    fn infiltrate(&mut self, cluster: &mut Cluster) {
        let retired = Path::new("data").join(consensus::RETIRED);
        let mut nodes = cluster.nodes.iter().enumerate();
        let Some((node, seat, generation)) = nodes.find_map(|(number, node)| {
            let (seat, generation): (Seat, u64) =
                node.holds.filter(|_| node.job == Job::Replaced)?;
            let is_free = !self.infiltrated.contains(&seat.0)
                && node.process.machine.disk_image().contains_key(&retired);
            is_free.then_some((number, seat, generation))
        }) else {
            return;
        };
        self.infiltrated.push(seat.0);
        let (machine, stage) = (cluster.nodes[node].process.machine.clone(), cluster.stage.clone());
        announce(cluster, Disguise::Impostor, &machine);
        let program = move |host| {
            tokio::spawn(actors::impostor(host, stage.clone(), seat, generation));
            std::future::pending().boxed_local()
        };
        cluster.nodes[node].process = Process::new(machine, Box::new(program));
    }
}

/// Moves a replica to a new machine with an empty disk. Returns the node of the process that it leaves.
fn leave_running(cluster: &mut Cluster, victim: usize) -> usize {
    let node = &mut cluster.nodes[victim];
    let old = node.process.machine.clone();
    let new = cluster.world.machine(old.name());
    new.set_wall_error(old.wall_error());
    new.set_step_time(crate::setup::step_time(cluster.setup.seed, old.name()));
    cluster.world.reroute(&old, &new);
    let moved = node.process.copy_to(new);
    let mut left = Node::new(Job::LeftRunning, std::mem::replace(&mut node.process, moved));
    left.back_at = std::mem::take(&mut node.back_at);
    cluster.nodes.push(left);
    cluster.nodes.len() - 1
}

fn announce(cluster: &Cluster, disguise: Disguise, machine: &Machine) {
    tracing::info!("{disguise:?} on {:?}", machine.name());
    cluster.logbook.count(&variant_name("fault", &disguise));
}

fn unmask(node: &mut Node) {
    node.process.kill();
    node.is_disguised = false;
}

fn stop(cluster: &mut Cluster, nodes: &[usize], until: Duration) {
    for &node in nodes {
        let node = &mut cluster.nodes[node];
        node.process.kill();
        node.back_at = node.back_at.max(until);
    }
}
