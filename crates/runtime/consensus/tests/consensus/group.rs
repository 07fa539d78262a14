//! A group of five whose state machine is the list of its blocks.

use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use host::Host;
use host::simulated::{DiskImage, Machine, World};
use host::tls::Identity;
use tidewater_consensus::{self as consensus, Config, Consensus, Member, Note};
use tidewater_consensus::{Readiness, Seat, Status, Tuning};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::list::{List, genesis};

pub const ALL: [Seat; 5] = [0, 1, 2, 3, 4];
pub const FOLDER: &str = "data";

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub struct Replica {
    pub consensus: Consensus,
    pub notes: mpsc::Receiver<Note>,
    pub list: List,
}

pub struct Group {
    pub world: World,
    pub machines: Vec<Machine>,
    pub configs: Vec<Config>,
    pub replicas: Vec<Option<Replica>>,
    /// How many entries pass between the cuts of replicas that start from now on.
    pub cut_every: u64,
}

/// The `generation`th holder of `seat`.
pub fn holder(seat: Seat, generation: u64) -> (Identity, Member) {
    let identity = Identity::from_seed(&[seat + 10 * generation as u8; 32]);
    let address = format!("replica-{seat}-{generation}:1");
    (identity.clone(), Member { generation, address, key: identity.public_key() })
}

impl Group {
    /// Five machines with empty disks.
    pub fn unfounded(seed: u64, tuning: Tuning) -> Self {
        let world = World::new(seed);
        let members = ALL.map(|seat| holder(seat, 0).1);
        let config = |seat| Config {
            group: "test".into(),
            is_rehearsal: false,
            is_drill: false,
            seat,
            identity: holder(seat, 0).0,
            members: members.clone(),
            listen: holder(seat, 0).1.address,
            folder: FOLDER.into(),
            observers: consensus::Observers::default(),
            tuning,
        };
        Self {
            machines: ALL.map(|seat| world.machine(&format!("replica-{seat}"))).into(),
            configs: ALL.map(config).into(),
            replicas: ALL.map(|_| None).into(),
            cut_every: 5,
            world,
        }
    }

    pub async fn new(seed: u64) -> Self {
        Self::tuned(seed, Tuning::default()).await
    }

    /// Founded and running, with the block "first" executed and synced on every replica.
    pub async fn tuned(seed: u64, tuning: Tuning) -> Self {
        let mut group = Self::unfounded(seed, tuning);
        for seat in ALL {
            group.found(seat).await.unwrap();
            group.start(seat).await;
        }
        group.commit("first").await;
        group.settle(&["first"]).await;
        // A replica may execute a block that three others have committed before its own disk has it.
        let leader = group.leader().await;
        let is_synced = |group: &Self| {
            let progress = group.consensus(leader).progress();
            progress.matched == [Some(progress.last_index); 5]
        };
        group.until("every disk holds it", is_synced).await;
        group
    }

    pub fn machine(&self, seat: Seat) -> &Machine {
        &self.machines[usize::from(seat)]
    }

    pub async fn found(&self, seat: Seat) -> Result<(), consensus::StartError> {
        let config = &self.configs[usize::from(seat)];
        consensus::found(&self.machine(seat).start(), config, genesis()).await
    }

    pub async fn start(&mut self, seat: Seat) -> Host {
        self.start_on(seat, self.machine(seat).start()).await
    }

    pub async fn start_on(&mut self, seat: Seat, host: Host) -> Host {
        let (config, list) = (self.configs[usize::from(seat)].clone(), List::default());
        list.0.lock().cut_every = self.cut_every;
        let (consensus, notes) =
            Consensus::start(host.clone(), config, list.clone()).await.unwrap();
        self.replicas[usize::from(seat)] = Some(Replica { consensus, notes, list });
        host
    }

    pub fn kill(&mut self, seat: Seat) {
        self.machine(seat).kill();
        self.replicas[usize::from(seat)] = None;
    }

    /// The peers notice nothing, and the witness is lost.
    pub fn power_off(&mut self, seat: Seat) {
        self.machine(seat).power_off();
        self.replicas[usize::from(seat)] = None;
    }

    pub async fn restart_with(&mut self, seat: Seat, disk: &DiskImage) {
        self.kill(seat);
        self.machine(seat).restore_disk(disk);
        self.start(seat).await;
    }

    pub async fn wipe(&mut self, seat: Seat) {
        self.restart_with(seat, &DiskImage::default()).await;
    }

    /// Holds back what `from` sends to each of `to`.
    pub fn cut(&self, from: Seat, to: &[Seat]) {
        for &to in to {
            self.world.cut(self.machine(from), self.machine(to));
        }
    }

    /// Cuts `seats` off from the rest, both ways.
    pub fn isolate(&self, seats: &[Seat]) {
        let rest = others(seats);
        seats.iter().for_each(|&seat| self.cut(seat, &rest));
        rest.iter().for_each(|&seat| self.cut(seat, seats));
    }

    pub fn heal(&self) {
        self.world.heal();
    }

    /// Lets `from` reach `to` again, and keeps the other cuts.
    pub fn mend(&self, from: Seat, to: Seat) {
        self.world.mend(self.machine(from), self.machine(to));
    }

    pub fn replica(&self, seat: Seat) -> &Replica {
        self.replicas[usize::from(seat)].as_ref().expect("the replica is running")
    }

    pub fn consensus(&self, seat: Seat) -> &Consensus {
        &self.replica(seat).consensus
    }

    pub fn running(&self) -> Vec<Seat> {
        ALL.into_iter().filter(|&seat| self.replicas[usize::from(seat)].is_some()).collect()
    }

    pub fn status(&self, seat: Seat) -> Status {
        self.consensus(seat).status().borrow().clone()
    }

    pub fn readiness(&self, seat: Seat) -> Readiness {
        self.status(seat).readiness
    }

    pub fn blocks(&self, seat: Seat) -> Vec<String> {
        self.replica(seat).list.0.lock().blocks.clone()
    }

    /// The files of its snapshots' parts, oldest first.
    pub fn parts(&self, seat: Seat) -> Vec<PathBuf> {
        let paths = self.machine(seat).disk_image().into_keys();
        paths.filter(|path| path.to_str().unwrap().starts_with("data/snapshot-part-")).collect()
    }

    pub fn holds(&self, seat: Seat, block: &str) -> bool {
        self.replica(seat).list.0.lock().blocks.iter().rev().any(|held| held == block)
    }

    /// Waits, in virtual time, until `found` gives something.
    pub async fn until_some<T>(&self, what: &str, found: impl Fn(&Self) -> Option<T>) -> T {
        let deadline = Instant::now() + Duration::from_secs(120);
        loop {
            if let Some(found) = found(self) {
                return found;
            }
            if Instant::now() > deadline {
                let statuses: Vec<_> =
                    self.running().iter().map(|&s| (s, self.status(s))).collect();
                panic!("gave up waiting until {what}: {statuses:#?}");
            }
            sleep(ms(1)).await;
        }
    }

    pub async fn until(&self, what: &str, holds: impl Fn(&Self) -> bool) {
        self.until_some(what, |group| holds(group).then_some(())).await;
    }

    /// The one of `seats` that leads in the highest term, and that term.
    pub fn leading(&self, seats: &[Seat]) -> Option<(Seat, u64)> {
        let leading = seats.iter().filter_map(|&seat| Some((seat, self.status(seat).leading?)));
        leading.max_by_key(|&(_, term)| term)
    }

    pub async fn leader(&self) -> Seat {
        self.until_some("there is a leader", |group| group.leading(&group.running())).await.0
    }

    /// The leader, and then the other seats in the order in which they would stand.
    pub async fn cast(&self) -> [Seat; 5] {
        let leader = self.leader().await;
        ALL.map(|offset| (leader + offset) % 5)
    }

    pub fn propose(&self, seat: Seat, block: &str) {
        let term = self.status(seat).leading.expect("the replica leads");
        self.consensus(seat).propose(term, Bytes::from(block.to_owned())).unwrap();
    }

    /// Proposes `block` once, and waits until the leader has applied it.
    pub async fn commit(&self, block: &str) {
        let leader = self.leader().await;
        self.propose(leader, block);
        self.until("the block commits", |group| group.holds(leader, block)).await;
    }

    /// Waits until every running replica is sound and holds exactly `blocks`.
    pub async fn settle(&self, blocks: &[impl AsRef<str>]) {
        let blocks: Vec<_> = blocks.iter().map(AsRef::as_ref).collect();
        let settled = |group: &Self, seat| {
            group.status(seat).is_sound() && group.replica(seat).list.0.lock().blocks == blocks
        };
        let all = |group: &Self| group.running().into_iter().all(|seat| settled(group, seat));
        self.until("every replica holds the blocks", all).await;
    }

    /// Gives `seats` a dozen chances to elect one of themselves, and fails if they do.
    pub async fn assert_leaderless(&self, seats: &[Seat]) {
        let deadline = Instant::now() + 12 * self.configs[0].tuning.silence;
        while Instant::now() < deadline {
            assert_eq!(self.leading(seats), None, "elected without an acknowledged block");
            sleep(ms(10)).await;
        }
    }
}

pub fn others(seats: &[Seat]) -> Vec<Seat> {
    ALL.into_iter().filter(|seat| !seats.contains(seat)).collect()
}

/// Settings under which 100 blocks of [`bulky`] make several purges.
pub fn short_log() -> Tuning {
    Tuning { log_kept_bytes: 200_000, ..Tuning::default() }
}

/// A block of 30 kB.
pub fn bulky(number: u32) -> String {
    format!("{number:030000}")
}

/// Commits `count` bulky blocks, slowly enough for snapshots to keep up, and adds them to `blocks`.
pub async fn fill(group: &Group, blocks: &mut Vec<String>, count: u32) {
    for _ in 0..count {
        blocks.push(bulky(blocks.len() as u32));
        group.commit(&blocks[blocks.len() - 1]).await;
        sleep(ms(20)).await;
    }
}
