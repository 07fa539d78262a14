//! An aged ledger with small bounds, under long absences, lost disks and restores in random order.
//!
//! The faults stay within the promise. Before the held log could fill with blocks that have no record, and
//! before a step that needs a whole observer, everything heals and each observer's history is checked.

use consensus::HeldBound;
use host::Random;
use host::simulated::{DiskFault, DiskImage};

use super::recovery::{back_up, history_at, restore, wipe};
use super::*;
use crate::group::Seat;
use crate::notebook::breach;

/// One round of work puts less than this in the log, the idle blocks around it included.
const ROUND_BYTES: u64 = 40 << 10;

struct Storm {
    group: Group,
    random: Random,
    /// The blocks with a breach, in the ledger's present history.
    breaches: Vec<u64>,
    backups: Vec<(Vec<DiskImage>, Vec<u64>)>,
    /// How many rounds the held log has room for, and how many have passed since an observer had every block.
    room: u64,
    unrecorded: u64,
    /// Since then too.
    lost_replicas: usize,
}

impl Storm {
    async fn new(seed: u64) -> Self {
        let (random, mut options) = (Random::from_seed(seed), crate::frequent_snapshots());
        let room = random.range(2..6);
        options.tuning.held = HeldBound { bytes: (room + 2) * ROUND_BYTES, more_bytes: Some(0) };
        options.records_bytes_max = *random.pick(&[32 << 10, 128 << 10, 1 << 30]);
        let group = Group::start(&World::new(seed), HOME, options).await;
        let (breaches, backups, unrecorded, lost_replicas) = Default::default();
        Self { group, random, breaches, backups, room, unrecorded, lost_replicas }
    }

    async fn work(&mut self) {
        if self.whole_observer().await.is_none() && self.unrecorded >= self.room {
            self.heal_and_check().await;
        }
        // A restored ledger is closed.
        let receipt = self.group.run(&alice(), breach()).await;
        self.breaches.extend(receipt.outcome.ok().map(|_| receipt.block));
        for _ in 0..self.random.range(20..80) {
            self.group.run(&alice(), add(alice().public(), 1)).await;
            pass(10).await;
        }
        self.unrecorded += 1;
    }

    /// One that has every block so far, and has had the time to sync and report that.
    async fn whole_observer(&mut self) -> Option<usize> {
        let (group, now) = (&self.group, self.group.client.overview().await.unwrap().at);
        pass(2_000).await;
        for index in (0..2).filter(|it| group.observers[*it].running.is_some()) {
            let is_whole =
                |it: Coverage| it.last > now.number && it.missing().is_empty() && !it.is_failing;
            let following = timeout(Duration::from_millis(100), group.observer(index));
            if following.await.is_ok() && coverage(group, index).await.is_some_and(is_whole) {
                (self.unrecorded, self.lost_replicas) = (0, 0);
                return Some(index);
            }
        }
        None
    }

    fn heal(&mut self, index: usize) {
        let observer = &mut self.group.observers[index];
        observer.machine.mend_disk();
        if !observer.machine.is_running()
            || observer.running.as_ref().is_none_or(|it| it.is_finished())
        {
            observer.kill();
            observer.start();
        }
    }

    async fn heal_and_check(&mut self) {
        self.group.world.heal();
        for _ in 0..2 {
            (0..2).for_each(|index| self.heal(index));
            pass(500).await;
        }
        for index in 0..2 {
            let history = timeout(Duration::from_secs(120), history_at(&self.group, index)).await;
            let coverage = coverage(&self.group, index).await;
            assert_eq!(
                history.map(|it| it.0).as_ref(),
                Ok(&self.breaches),
                "{index} has {coverage:?}"
            );
        }
        self.whole_observer().await.expect("both are whole");
    }

    async fn step(&mut self) {
        let (index, kind) = (self.random.range(0..2) as usize, self.random.range(0..14));
        println!("step {kind} for observer {index}, after {} breaches", self.breaches.len());
        let observer = &mut self.group.observers[index];
        match kind {
            0 => observer.kill(),
            1 => observer.power_off(),
            2 => {
                let faults =
                    [DiskFault::Kill, DiskFault::PowerOff, DiskFault::Full, DiskFault::SyncFails];
                observer
                    .machine
                    .fail_disk_after(self.random.range(0..200), *self.random.pick(&faults));
            }
            3 => self
                .group
                .seats
                .iter()
                .for_each(|it| self.group.world.cut(&it.machine, &observer.machine)),
            4 | 5 => self.heal(index),
            6 => {
                self.group.seats.iter_mut().for_each(Seat::power_off);
                self.group.seats.iter_mut().for_each(Seat::start);
            }
            7 => {
                let Some(whole) = self.whole_observer().await else { return };
                // It may have been the only one to set aside the records of a lost history.
                self.backups.clear();
                wipe(&mut self.group.observers[1 - whole]);
            }
            8 if self.lost_replicas < 2 => {
                let seat = self.random.range(0..5) as usize;
                for other in 0..5 {
                    self.group.serving(other).await;
                }
                self.group.seats[seat].power_off();
                self.group.seats[seat].machine.restore_disk(&DiskImage::default());
                self.group.seats[seat].start();
                self.group.serving(seat).await;
                self.lost_replicas += 1;
            }
            9 | 10 => {
                // A backup has no held log.
                let mut disks = back_up(&self.group);
                disks.iter_mut().for_each(|it| it.retain(|path, _| !path.starts_with("data/held")));
                self.backups.push((disks, self.breaches.clone()));
            }
            11 if !self.backups.is_empty() => {
                if self.whole_observer().await.is_none() {
                    self.heal_and_check().await;
                }
                let (disks, breaches) = self.random.pick(&self.backups);
                restore(&mut self.group, disks).await;
                self.breaches = breaches.clone();
            }
            _ => {}
        }
    }
}

async fn weather(seed: u64) {
    println!("seed {seed}");
    let mut storm = Storm::new(seed).await;
    for round in 0..28 {
        storm.work().await;
        if round >= 3 {
            storm.step().await;
        }
    }
    storm.heal_and_check().await;
}

/// `STORMS=100..200` runs other seeds.
#[test]
fn no_storm_within_the_promise_costs_a_record() {
    let chosen = std::env::var("STORMS").unwrap_or("0..6".into());
    let (first, end) = chosen.split_once("..").expect("STORMS is FIRST..END");
    let has_failed = |seed: &u64| {
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            runtime.unwrap().block_on(weather(*seed))
        }))
        .is_err()
    };
    let failed = Vec::from_iter((first.parse().unwrap()..end.parse().unwrap()).filter(has_failed));
    assert_eq!(failed, [0; 0]);
}
