//! Takes a whole ledger back to a backup. The operators' part is in `actors/repairers.rs`.
//!
//! The audit is not shown what the ledger does between its backup and its restore. It follows the
//! surviving history, and so checks what the other ledgers make of the lost one.
//!
//! A restored ledger stays closed for a minute, which is longer than any storm. In most seeds every
//! machine sleeps through that minute, so that it costs nothing and the storm goes on afterwards.

use std::time::Duration;

use futures::FutureExt;
use host::Random;
use host::simulated::{DiskImage, Machine};
use wire::LedgerId;

use crate::cluster::{Cluster, Job};
use crate::process::{Process, TICK};
use crate::seats::FOLDER;
use crate::setup::Setup;

/// Longer than any packet from the lost history can still be on its way.
const DOWNTIME: Duration = Duration::from_millis(250);

pub(crate) struct Disasters {
    random: Random,
    /// When the storm ends, which is later by each sleep.
    pub(crate) storm: Duration,
    /// When the last wait to reopen a ledger ends. Nothing has to have recovered before then.
    pub(crate) reopens_at: Duration,
    sleeps: bool,
    ledgers: u64,
    next_at: Duration,
    /// The ledger that is about to be restored, and its replicas' disks by node.
    backup: Option<(LedgerId, Vec<(usize, DiskImage)>)>,
}

impl Disasters {
    pub(crate) fn new(setup: &Setup) -> Self {
        let mut disasters = Self {
            random: Random::from_seed(setup.seed),
            storm: setup.storm,
            reopens_at: Duration::ZERO,
            sleeps: !setup.seed.is_multiple_of(9),
            ledgers: setup.deployment.ledgers.len() as u64,
            next_at: Duration::MAX,
            backup: None,
        };
        if setup.has_restores {
            disasters.next_at = disasters.millis(1_500..5_000);
        }
        disasters
    }

    /// Called once a tick, to the very end.
    pub(crate) fn await_reopening(&mut self, cluster: &Cluster) {
        let (now, wait) = (cluster.world.now(), cluster.stage.take_reopening_wait());
        if wait.is_zero() {
            return;
        }
        let wait = TICK * wait.as_millis() as u32;
        if self.sleeps {
            tracing::info!("every machine sleeps for {wait:?}");
            cluster.world.advance_to(now + wait);
            self.storm += wait;
            self.next_at = self.next_at.saturating_add(wait);
        } else {
            self.reopens_at = self.reopens_at.max(now + wait);
        }
    }

    /// Called once a tick, until the storm ends.
    pub(crate) fn act(&mut self, cluster: &mut Cluster) {
        let now = cluster.world.now();
        if now < self.next_at {
            return;
        }
        if let Some((ledger, disks)) = self.backup.take() {
            restore(cluster, ledger, &disks);
            self.next_at = now + DOWNTIME + self.millis(1..5_000);
            return;
        }
        self.next_at = now + self.millis(1..2_500);
        if self.next_at + TICK < self.storm {
            let any = LedgerId(self.random.range(0..self.ledgers) as u16);
            let ledger = *self.random.pick(&[LedgerId::VENUE, any, any]);
            tracing::info!("ledger{ledger} is backed up");
            let nodes = cluster.nodes.iter().enumerate();
            let replicas =
                nodes.filter(|(_, it)| matches!(it.job, Job::Replica((of, _)) if of == ledger));
            let disks = replicas.map(|(node, it)| (node, it.process.machine.disk_image()));
            self.backup = Some((ledger, disks.collect()));
            cluster.logbook.look_away(ledger, Duration::MAX);
        }
    }

    fn millis(&self, range: std::ops::Range<u64>) -> Duration {
        Duration::from_millis(self.random.range(range))
    }
}

fn restore(cluster: &mut Cluster, ledger: LedgerId, disks: &[(usize, DiskImage)]) {
    tracing::info!("ledger{ledger} is restored");
    let back_at = cluster.world.now() + DOWNTIME;
    for (node, disk) in disks {
        let node = &mut cluster.nodes[*node];
        node.process.kill();
        node.process.machine.mend_disk();
        node.process.machine.restore_disk(disk);
        skip_terms(&node.process.machine);
        node.back_at = back_at;
    }
    cluster.logbook.look_away(ledger, back_at);
    cluster.logbook.count("restores");
}

/// What `operator restore` does to the folder that it fills.
fn skip_terms(machine: &Machine) {
    let program = |host| {
        let skip = async move {
            let skipped = consensus::skip_terms(&host, FOLDER.as_ref());
            format!("{:?}", skipped.await)
        };
        skip.boxed_local()
    };
    let mut process = Process::new(machine.clone(), Box::new(program));
    process.start(Duration::ZERO);
    assert_eq!((0..).find_map(|tick| process.step(tick * TICK)).as_deref(), Some("Ok(())"));
}
