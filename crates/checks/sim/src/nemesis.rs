//! Draws faults, and heals them all at the end.
//!
//! Each seed uses its own subset of the kinds, and its own favourite ledger, because faults that
//! pile up in one place find more than faults spread evenly. The only restraint is the documented
//! limit: at most two of a ledger's disks are old, empty or damaged at once, and one of its two
//! observers keeps a sound disk.

use std::collections::BTreeMap;
use std::time::Duration;

use host::Random;
use host::simulated::{DiskFault, DiskImage};
use wire::{LedgerId, ReplicaId, Role};

use crate::cluster::{Cluster, Job, Node};
use crate::logbook::variant_name;
use crate::setup::Setup;

pub(crate) const SPOILED_DISKS_MAX: usize = 2;
/// Traders get this long to fund themselves before the first fault, in most seeds.
const CALM: Duration = Duration::from_millis(1_200);
/// Clocks that begin ahead are set right then, in time for the ledger to notice before any fault.
const CLOCKS_SET_RIGHT: Duration = Duration::from_millis(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    /// Asked to stop, as for an upgrade.
    Shutdown,
    Kill,
    PowerLoss,
    /// Killed, or without power, in the middle of some disk operation.
    CrashInWrite,
    DiskFull,
    SyncFails,
    EmptyDisk,
    OldDisk,
    FlippedBit,
    /// The operators give its seat to a new machine.
    Replacement,
    SlowDisk,
    Pause,
    ClockStep,
    /// Cut off from a ledger's other replicas only, so clients still reach it.
    Partition,
    /// Deaf or mute to some of all the machines.
    OneWayPartition,
    SlowNetwork,
    RelayOutage,
}

const FAULTS: [Fault; 17] = [
    Fault::Shutdown,
    Fault::Kill,
    Fault::PowerLoss,
    Fault::CrashInWrite,
    Fault::DiskFull,
    Fault::SyncFails,
    Fault::EmptyDisk,
    Fault::OldDisk,
    Fault::FlippedBit,
    Fault::Replacement,
    Fault::SlowDisk,
    Fault::Pause,
    Fault::ClockStep,
    Fault::Partition,
    Fault::OneWayPartition,
    Fault::SlowNetwork,
    Fault::RelayOutage,
];

/// The end of a fault that does not end by a restart.
enum Mend {
    Disk(usize),
    Cuts(Vec<(usize, usize)>),
    Delay,
    Clocks(Vec<usize>),
    Speed(usize),
}

pub(crate) struct Nemesis {
    setup: Setup,
    random: Random,
    kinds: Vec<Fault>,
    favourite: LedgerId,
    gap_millis_max: u64,
    next_at: Duration,
    /// How far the venue's clocks have jumped ahead together, in microseconds.
    venue_clock_error: i64,
    mends: Vec<(Duration, Mend)>,
    /// When the venue stops and its clocks are set back. It has its own source of choices.
    setback: Option<(Duration, Random)>,
    /// When a leader, or its whole ledger, turns slow. It too has its own source of choices.
    slowdown: Option<(Duration, Random)>,
    /// Whether it strikes observers, and nothing else.
    strikes_observers: bool,
    /// Its ledger's newest block when each spoiled disk was seen sound again.
    disks_healed_at: BTreeMap<usize, u64>,
}

impl Nemesis {
    pub(crate) fn new(setup: &Setup) -> Self {
        let random = Random::from_seed(setup.random.u64());
        let mut kinds = Vec::from_iter(FAULTS.into_iter().filter(|_| random.one_in(2)));
        kinds.push(*random.pick(&FAULTS));
        if setup.has_restores {
            // A restore puts back all five disks as they were, so none may be spoiled or replaced.
            let spoiling =
                [Fault::EmptyDisk, Fault::OldDisk, Fault::FlippedBit, Fault::Replacement];
            kinds.iter_mut().filter(|it| spoiling.contains(it)).for_each(|it| *it = Fault::Kill);
        }
        // Nothing can measure the time between two losses of power, if clocks go back meanwhile.
        let reboots = [Fault::PowerLoss, Fault::CrashInWrite].iter().any(|it| kinds.contains(it));
        let own = Random::from_seed(setup.seed.rotate_left(40));
        let setback = (CALM + Duration::from_millis(own.range(1_000..4_000)), own);
        let own = Random::from_seed(!setup.seed.rotate_left(24));
        let slowdown =
            own.one_in(3).then(|| (CALM + Duration::from_millis(own.range(0..3_000)), own));
        Self {
            slowdown,
            strikes_observers: false,
            disks_healed_at: BTreeMap::new(),
            setback: (!reboots).then_some(setback),
            setup: setup.clone(),
            kinds,
            favourite: *random.pick(&[0, 0, 1, 2].map(LedgerId)),
            gap_millis_max: *random.pick(&[300, 800, 800, 2_000]),
            next_at: if random.one_in(8) { Duration::ZERO } else { CALM },
            venue_clock_error: 0,
            mends: Vec::new(),
            random,
        }
    }

    /// One for the observers, with choices of its own. It keeps to the favourite ledger of `replicas`.
    pub(crate) fn for_observers(replicas: &Self) -> Self {
        let random = Random::from_seed(!replicas.setup.seed.rotate_left(8));
        let is_for_replicas = |it: &Fault| {
            use Fault::*;
            matches!(it, Shutdown | Replacement | SlowNetwork | RelayOutage)
        };
        let all = Vec::from_iter(FAULTS.into_iter().filter(|it| !is_for_replicas(it)));
        let mut kinds = Vec::from_iter(all.iter().copied().filter(|_| random.one_in(2)));
        kinds.push(*random.pick(&all));
        Self {
            setup: replicas.setup.clone(),
            kinds,
            favourite: replicas.favourite,
            gap_millis_max: *random.pick(&[800, 2_000, 4_000]),
            next_at: replicas.next_at,
            venue_clock_error: 0,
            mends: Vec::new(),
            setback: None,
            slowdown: None,
            strikes_observers: true,
            disks_healed_at: BTreeMap::new(),
            random,
        }
    }

    /// In some seeds the venue is founded with all its wall clocks ahead, and stays ahead of them.
    pub(crate) fn start_clocks_ahead(&mut self, cluster: &Cluster, seed: u64) {
        let random = Random::from_seed(seed.rotate_left(48));
        if self.next_at != CALM || !random.one_in(3) {
            return;
        }
        let venue = nodes(cluster, |job| matches!(job, Job::Replica((LedgerId::VENUE, _))));
        let error = random.range(1..*random.pick(&[10_000_000, 3_600_000_000])) as i64;
        venue.iter().for_each(|&it| cluster.nodes[it].process.machine.set_wall_error(error));
        tracing::info!("the venue's clocks begin {error} microseconds ahead");
        cluster.logbook.count("fault ClocksAhead");
        self.mends.push((CLOCKS_SET_RIGHT, Mend::Clocks(venue)));
    }

    /// Called once a tick.
    pub(crate) fn act(&mut self, cluster: &mut Cluster) {
        let now = cluster.world.now();
        let due = Vec::from_iter(self.mends.extract_if(.., |(at, _)| *at <= now));
        due.into_iter().for_each(|(_, mend)| self.mend(cluster, mend));
        if let Some((_, random)) = self.setback.take_if(|(at, _)| *at <= now) {
            self.set_clocks_back(cluster, &random);
        }
        if let Some((_, random)) = self.slowdown.take_if(|(at, _)| *at <= now) {
            self.slow_down(cluster, &random);
        }
        if now < self.next_at {
            return;
        }
        // Some faults follow so closely that they strike in the middle of the recovery from the last.
        let gap_millis_max = if self.random.one_in(3) { 30 } else { self.gap_millis_max };
        self.next_at = now + Duration::from_millis(self.random.range(1..gap_millis_max));

        let ledger = match self.random.one_in(3) {
            true => {
                LedgerId(self.random.range(0..self.setup.deployment.ledgers.len() as u64) as u16)
            }
            false => self.favourite,
        };
        let replicas = self.replicas_of(cluster, ledger);
        if self.strikes_observers {
            return self.strike_observers(cluster, ledger, &replicas);
        }
        self.review_disks(cluster, &replicas);
        let (fault, until) = (*self.random.pick(&self.kinds), now + self.length());
        let victims = &replicas[..*self.random.pick(&[1, 1, 1, 1, 2, 2, 3, 5])];
        let names =
            Vec::from_iter(victims.iter().map(|&n| cluster.nodes[n].process.machine.name()));
        tracing::info!("{fault:?} on {names:?} until {until:?}");
        cluster.logbook.count(&variant_name("fault", &fault));
        self.strike(cluster, fault, (victims, &replicas), until);
    }

    fn strike_observers(&mut self, cluster: &mut Cluster, ledger: LedgerId, replicas: &[usize]) {
        let mut observers =
            nodes(cluster, |job| matches!(job, Job::Observer(of, _) if of == ledger));
        let fragile = observers[self.setup.fragile_observer()];
        observers.sort_by_cached_key(|_| self.random.u64());
        if self.kinds.contains(&Fault::OldDisk) && self.random.one_in(2) {
            let node = &mut cluster.nodes[fragile];
            node.backups.push(node.process.machine.disk_image());
        }
        // Some last for the rest of the storm.
        let length = if self.random.one_in(8) { self.setup.storm } else { self.length() };
        let (fault, until) = (*self.random.pick(&self.kinds), cluster.world.now() + length);
        let spoils = matches!(fault, Fault::EmptyDisk | Fault::OldDisk | Fault::FlippedBit);
        let victims =
            if spoils { &[fragile] } else { &observers[..self.random.range(1..3) as usize] };
        let machines =
            Vec::from_iter(victims.iter().map(|&it| cluster.nodes[it].process.machine.clone()));
        let names = Vec::from_iter(machines.iter().map(|it| it.name()));
        tracing::info!("{fault:?} on {names:?} until {until:?}");
        cluster.logbook.count(&variant_name("observer's fault", &fault));
        match fault {
            Fault::Partition => {
                let outside = &replicas[..self.random.range(1..replicas.len() as u64 + 1) as usize];
                self.cut(
                    cluster,
                    [pairs(victims, outside), pairs(outside, victims)].concat(),
                    until,
                );
            }
            Fault::FlippedBit if self.random.one_in(2) => {
                cluster.logbook.count("observer's fault WrongState");
                crate::memory::flip(names[0], self.random.u64());
            }
            _ if spoils => self.spoil_disk(&mut cluster.nodes[fragile], fault, until),
            _ => self.strike(cluster, fault, (victims, replicas), until),
        }
    }

    /// Whether a replica's disk is spoiled, or was when its ledger made a block that the sound observer lacks.
    fn may_lack_held_log(&self, cluster: &Cluster, node: usize) -> bool {
        let Node { job: Job::Replica((ledger, _)), disk_spoiled, .. } = cluster.nodes[node] else {
            return cluster.nodes[node].disk_spoiled;
        };
        let served = cluster.logbook.last_served((ledger, 1 - self.setup.fragile_observer()));
        disk_spoiled || self.disks_healed_at.get(&node).is_some_and(|it| *it > served)
    }

    pub(crate) fn heal(&mut self, cluster: &mut Cluster) {
        tracing::info!("every fault heals");
        std::mem::take(&mut self.mends).into_iter().for_each(|(_, mend)| self.mend(cluster, mend));
        cluster.nodes.iter_mut().for_each(|node| node.back_at = Duration::ZERO);
    }

    /// Stops the venue, and sets all its wall clocks back by the length of the outage or more. Half
    /// the time, the machines that were running reboot too.
    fn set_clocks_back(&mut self, cluster: &mut Cluster, random: &Random) {
        let outage = Duration::from_millis(random.range(500..5_000));
        let step = outage.as_micros() as i64 * random.pick(&[1, 1, 2, 1_000]);
        tracing::info!(
            "the venue stops for {outage:?}, and its clocks go back {step} microseconds"
        );
        cluster.logbook.count("fault ClocksBack");
        let reboots = random.one_in(2);
        if reboots {
            cluster.logbook.count("fault ClocksBackAcrossReboot");
        }
        self.venue_clock_error -= step;
        let until = cluster.world.now() + outage;
        let is_of_venue = |job| {
            matches!(
                job,
                Job::Replica((LedgerId::VENUE, _)) | Job::Successor((LedgerId::VENUE, _), _)
            )
        };
        for node in nodes(cluster, is_of_venue) {
            let node = &mut cluster.nodes[node];
            if reboots && node.process.is_up() && !node.process.paused {
                node.process.machine.power_off();
            }
            node.process.kill();
            node.back_at = node.back_at.max(until);
            node.process.machine.set_wall_error(node.process.machine.wall_error() - step);
        }
    }

    /// Limits uplinks or processors, for long enough that a leader may be replaced for it.
    fn slow_down(&mut self, cluster: &mut Cluster, random: &Random) {
        let leader = cluster.logbook.leader(self.favourite).filter(|_| !random.one_in(4));
        let is_victim = |job| {
            matches!(job, Job::Replica((ledger, seat))
            if ledger == self.favourite && leader.is_none_or(|it| it == seat))
        };
        let until = cluster.world.now() + Duration::from_millis(random.range(1_000..6_000));
        let is_uplink = random.one_in(2);
        let fault = if is_uplink { "fault SlowUplink" } else { "fault SlowProcessor" };
        cluster.logbook.count(fault);
        for node in nodes(cluster, is_victim) {
            let process = &mut cluster.nodes[node].process;
            tracing::info!("{fault} on {} until {until:?}", process.machine.name());
            match is_uplink {
                true => process.machine.limit_uplink(random.range(1..4)),
                false => process.quota = random.range(5..50),
            }
            self.mends.push((until, Mend::Speed(node)));
        }
    }

    /// Mostly around an election's length, and sometimes past a seizure window's.
    fn length(&self) -> Duration {
        let millis_max = *self.random.pick(&[20, 400, 400, 1_500, 1_500, 5_000]);
        Duration::from_millis(self.random.range(1..millis_max))
    }

    /// In random order, but half the time with the leader first.
    fn replicas_of(&self, cluster: &Cluster, ledger: LedgerId) -> Vec<usize> {
        let leader = cluster.logbook.leader(ledger).filter(|_| self.random.one_in(2));
        let mut replicas =
            nodes(cluster, |job| matches!(job, Job::Replica((of, _)) if of == ledger));
        replicas.sort_by_cached_key(|&node| {
            let leads =
                leader.is_some_and(|it| cluster.nodes[node].job == Job::Replica((ledger, it)));
            (!leads, self.random.u64())
        });
        replicas
    }

    /// Notes which spoiled disks have healed, and takes the backups that old disks come from.
    fn review_disks(&mut self, cluster: &mut Cluster, replicas: &[usize]) {
        for &number in replicas {
            let node = &mut cluster.nodes[number];
            if let (Job::Replica(seat), Some(started)) = (node.job, node.process.started())
                && let Some(status) = cluster.logbook.status_since(seat, started)
                && node.successor.is_none()
                && !node.is_disguised
                && matches!(status.role, Role::Leader | Role::Follower)
                && std::mem::take(&mut node.disk_spoiled)
            {
                self.disks_healed_at.insert(number, cluster.logbook.last_executed(seat.0));
            }
            if self.kinds.contains(&Fault::OldDisk) && self.random.one_in(4) {
                node.backups.push(node.process.machine.disk_image());
            }
        }
    }

    fn strike(
        &mut self,
        cluster: &mut Cluster,
        fault: Fault,
        (victims, replicas): (&[usize], &[usize]),
        until: Duration,
    ) {
        match fault {
            Fault::Partition => {
                let (inside, outside) = replicas.split_at(victims.len().min(3));
                let cuts = [pairs(inside, outside), pairs(outside, inside)].concat();
                self.cut(cluster, cuts, until);
            }
            Fault::OneWayPartition => {
                let others = nodes(cluster, |job| job != Job::Referee && !self.random.one_in(4));
                let mute = self.random.one_in(2);
                let cuts = if mute { pairs(victims, &others) } else { pairs(&others, victims) };
                self.cut(cluster, cuts, until);
            }
            Fault::SlowNetwork => {
                let delay_max = Duration::from_millis(self.random.range(10..200));
                cluster.world.set_delay(self.setup.delay.start..delay_max);
                self.mends.push((until, Mend::Delay));
            }
            Fault::RelayOutage => {
                for relay in nodes(cluster, |job| job == Job::Relay && !self.random.one_in(4)) {
                    let fault = *self.random.pick(&[Fault::Kill, Fault::Pause, Fault::PowerLoss]);
                    self.strike_machine(&mut cluster.nodes[relay], relay, fault, until);
                }
            }
            Fault::ClockStep => self.step_clocks(cluster, victims, replicas),
            Fault::EmptyDisk | Fault::OldDisk | Fault::FlippedBit | Fault::Replacement => {
                for &victim in victims {
                    let others = || replicas.iter().copied().filter(|it| *it != victim);
                    if others().filter(|it| cluster.nodes[*it].disk_spoiled).count()
                        >= SPOILED_DISKS_MAX
                    {
                        continue;
                    }
                    if let Job::Replica((ledger, _)) = cluster.nodes[victim].job
                        && others().filter(|it| self.may_lack_held_log(cluster, *it)).count()
                            >= SPOILED_DISKS_MAX
                    {
                        cluster.logbook.note_third_lost_disk(ledger);
                    }
                    match fault {
                        Fault::Replacement => replace(cluster, victim),
                        _ => self.spoil_disk(&mut cluster.nodes[victim], fault, until),
                    }
                }
            }
            _ => {
                for &victim in victims {
                    self.strike_machine(&mut cluster.nodes[victim], victim, fault, until);
                }
            }
        }
    }

    fn strike_machine(&mut self, node: &mut Node, number: usize, fault: Fault, until: Duration) {
        let machine = node.process.machine.clone();
        let mut fail_disk = |disk_fault| {
            machine.fail_disk_after(self.random.range(0..12), disk_fault);
            self.mends.push((until, Mend::Disk(number)));
        };
        match fault {
            Fault::Kill | Fault::PowerLoss => {
                if fault == Fault::PowerLoss {
                    machine.power_off();
                }
                node.process.kill();
                node.back_at = until;
            }
            Fault::Pause => (node.process.paused, node.back_at) = (true, until),
            Fault::CrashInWrite => {
                fail_disk(*self.random.pick(&[DiskFault::Kill, DiskFault::PowerOff]))
            }
            Fault::DiskFull | Fault::SyncFails => {
                fail_disk(if fault == Fault::DiskFull {
                    DiskFault::Full
                } else {
                    DiskFault::SyncFails
                });
                node.may_stop = true;
            }
            Fault::SlowDisk => {
                machine.set_job_delay(
                    Duration::ZERO..Duration::from_millis(self.random.range(5..300)),
                );
                self.mends.push((until, Mend::Disk(number)));
            }
            Fault::Shutdown => {
                node.shutdown.notify_waiters();
                node.may_stop = true;
            }
            _ => unreachable!("{fault:?} does not strike one machine"),
        }
    }

    /// Any clock may be up to an hour off, with the one exception that the promises make: two of the
    /// venue's leaders must not differ by a seizure window. So all of the venue's clocks but one stay
    /// close together, and only [`Self::set_clocks_back`] takes them far back.
    fn step_clocks(&mut self, cluster: &Cluster, victims: &[usize], replicas: &[usize]) {
        let error =
            |micros_max| self.random.pick(&[-1, 1]) * self.random.range(0..micros_max) as i64;
        let wild = || error(*self.random.pick(&[100_000, 5_000_000, 3_600_000_000]));
        let of_venue = matches!(cluster.nodes[victims[0]].job, Job::Replica((LedgerId::VENUE, _)));
        if of_venue && victims.len() == replicas.len() {
            let step = wild().abs();
            self.venue_clock_error += step;
            let is_successor =
                |it: &&Node| matches!(it.job, Job::Successor((LedgerId::VENUE, _), _));
            for machine in cluster.nodes.iter().filter(is_successor).map(|it| &it.process.machine) {
                machine.set_wall_error(machine.wall_error() + step);
            }
        }
        let window = self.setup.deployment.protocol.seizure_window.0;
        for node in victims.iter().map(|&victim| &cluster.nodes[victim]) {
            node.process.machine.set_wall_error(match node.job {
                Job::Replica((LedgerId::VENUE, ReplicaId(1..))) => {
                    self.venue_clock_error + error(window * 2 / 5)
                }
                _ => wild(),
            });
        }
    }

    fn spoil_disk(&self, node: &mut Node, fault: Fault, until: Duration) {
        let machine = node.process.machine.clone();
        node.process.kill();
        (node.back_at, node.disk_spoiled) = (until, true);
        let files = Vec::from_iter(machine.disk_image());
        match fault {
            Fault::OldDisk if !node.backups.is_empty() => {
                machine.restore_disk(self.random.pick(&node.backups))
            }
            Fault::FlippedBit if !files.is_empty() => {
                let (path, bytes) = self.random.pick(&files);
                let written = bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0) as u64 + 1;
                machine.flip_bit(path, self.random.range(0..8 * written));
            }
            _ => machine.restore_disk(&DiskImage::new()),
        }
    }

    fn cut(&mut self, cluster: &Cluster, cuts: Vec<(usize, usize)>, until: Duration) {
        let machine = |node: usize| &cluster.nodes[node].process.machine;
        cuts.iter().for_each(|&(from, to)| cluster.world.cut(machine(from), machine(to)));
        self.mends.push((until, Mend::Cuts(cuts)));
    }

    fn mend(&self, cluster: &mut Cluster, mend: Mend) {
        let machine = |node: usize| &cluster.nodes[node].process.machine;
        match mend {
            Mend::Disk(node) => {
                machine(node).mend_disk();
                machine(node).set_job_delay(host::simulated::JOB_DELAY);
            }
            Mend::Cuts(cuts) => {
                cuts.into_iter()
                    .for_each(|(from, to)| cluster.world.mend(machine(from), machine(to)));
            }
            Mend::Clocks(nodes) => nodes.into_iter().for_each(|it| machine(it).set_wall_error(0)),
            Mend::Speed(node) => {
                machine(node).mend_uplink();
                cluster.nodes[node].process.quota = 100;
            }
            Mend::Delay => cluster.world.set_delay(self.setup.delay.clone()),
        }
    }
}

fn replace(cluster: &mut Cluster, node: usize) {
    let node = &mut cluster.nodes[node];
    if let (Job::Replica(seat), None) = (node.job, node.successor) {
        let generation = cluster.logbook.generation(seat) + 1;
        (node.successor, node.disk_spoiled, node.may_stop) = (Some(generation), true, true);
        let wall_error = node.process.machine.wall_error();
        cluster.add_holder(seat, generation).set_wall_error(wall_error);
        cluster.stage.ask_to_replace(seat);
    }
}

fn nodes(cluster: &Cluster, wanted: impl Fn(Job) -> bool) -> Vec<usize> {
    (0..cluster.nodes.len()).filter(|&node| wanted(cluster.nodes[node].job)).collect()
}

fn pairs(from: &[usize], to: &[usize]) -> Vec<(usize, usize)> {
    from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to))).collect()
}
