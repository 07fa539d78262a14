//! A leader that logs false heights and stamps, with the key and the disk of a real replica.
//!
//! It strikes once the other faults have healed, while the traders still work. With two more replicas
//! down it would be believed, as the guarantees say. The audit finds any height or stamp that got through.

use std::io;
use std::time::Duration;

use consensus::{Consensus, Cuts, Entry, Saved, StateMachine};
use futures::FutureExt;
use futures::future::BoxFuture;
use host::{Host, Random};
use tokio::time::sleep;
use wire::{Block, BlockInfo, KEYS, LedgerId, ReplicaId, Role, Span, Stamp, Version, encode};

use crate::actors::{self, Stage};
use crate::cluster::{Cluster, Job};
use crate::logbook::Seat;
use crate::process::{Process, TICK};

/// How long the ledger may take to heal, and then the liar to be elected and replaced.
const PATIENCE: Duration = Duration::from_secs(15);
/// Time enough for a block to commit, and for the watcher to see that.
const PAUSE: Duration = Duration::from_millis(400);

struct NoState;

impl StateMachine for NoState {
    fn apply(&mut self, _: Vec<Entry>) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn restore(&mut self, _: Saved, _: Cuts) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async { Ok(()) })
    }
}

impl Cluster {
    /// Runs until a replica of a collateral ledger has led, lied and been replaced.
    pub(crate) fn suffer_a_liar(&mut self) {
        let random = Random::from_seed(self.setup.seed.rotate_left(56));
        let seat = (LedgerId(random.range(1..4) as u16), ReplicaId(random.range(0..5) as u8));
        let healed_at = self.world.now();
        self.run_until("the liar's ledger to heal", |cluster| cluster.is_sound(seat.0, healed_at));
        let Some(node) = self.nodes.iter().position(|it| it.job == Job::Replica(seat)) else {
            return;
        };
        let (config, stage) =
            (self.replica_config(seat, self.logbook.generation(seat)), self.stage.clone());
        let (logbook, machine) = (self.logbook.clone(), self.nodes[node].process.machine.clone());
        let program = move |host| {
            let (config, stage, logbook) = (config.clone(), stage.clone(), logbook.clone());
            let last = move || {
                let executed = |it| logbook.status_since((seat.0, ReplicaId(it)), Duration::ZERO);
                let all = (0..KEYS as u8).filter_map(executed).map(|it| it.executed);
                all.max_by_key(|it| it.number).unwrap_or_default()
            };
            let lying = tokio::spawn(lie(host, config, stage, seat, last));
            lying.map(|_| "it has been replaced".to_owned()).boxed_local()
        };
        self.nodes[node].process.kill();
        let liar = Process::new(machine, Box::new(program));
        let honest = std::mem::replace(&mut self.nodes[node].process, liar);
        self.nodes[node].process.start(self.world.now());
        self.nodes[node].may_stop = true;
        self.run_until("the liar to be replaced", |cluster| !cluster.nodes[node].process.is_up());
        self.nodes[node].process = honest;
        self.logbook.count("lying leaders");
    }

    fn is_sound(&self, ledger: LedgerId, since: Duration) -> bool {
        let is_replacing = |it: &crate::cluster::Node| {
            matches!(it.job, Job::Replica((of, _)) if of == ledger) && it.successor.is_some()
        };
        !self.nodes.iter().any(is_replacing)
            && (0..KEYS as u8).all(|seat| {
                let status = self.logbook.status_since((ledger, ReplicaId(seat)), since + TICK);
                status.is_some_and(|it| {
                    matches!(it.role, Role::Leader | Role::Follower) && it.executed.term == it.term
                })
            })
    }

    fn run_until(&mut self, what: &str, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.world.now() + PATIENCE;
        while self.logbook.is_clean() && !is_done(self) {
            if self.world.now() > deadline {
                self.logbook.fail(format_args!("it took over {PATIENCE:?} for {what}"));
            }
            self.tick();
        }
    }
}

/// Ends once its followers have turned from it.
async fn lie(
    host: Host,
    config: replica::Config,
    stage: Stage,
    seat: Seat,
    last: impl Fn() -> BlockInfo,
) {
    let replication = config.for_consensus().expect("a replica ran with it");
    let started = Consensus::start(host.clone(), replication, NoState).await;
    let (consensus, _notes) = started.expect("a replica ran there");
    consensus.set_version(Version::CURRENT.number().into());
    let leading = || consensus.status().borrow().leading;
    loop {
        while leading().is_none() {
            tokio::select! {
                _ = async { consensus.status().wait_for(|it| it.leading.is_some()).await.map(drop) } => {}
                () = actors::ask_to_hand_over(host.clone(), stage.clone(), seat) => sleep(PAUSE).await,
            }
        }
        let Some(term) = leading() else { continue };
        sleep(PAUSE).await;
        let BlockInfo { stamp, height, .. } = last();
        let log = |stamp: Stamp, raises| {
            let block = Block { stamp, height: height.plus(raises), ..Block::default() };
            consensus.propose(term, encode(&block).into()).is_ok()
        };
        let pace = config.deployment.protocol.pace;
        let asks_for_a_month = (0..20).all(|_| log(stamp.after(pace), 30_000_000));
        sleep(PAUSE).await;
        let tomorrow = stamp.after(Span::hours(24));
        if asks_for_a_month && (1..200).all(|it| log(tomorrow.after(Span(it * pace.0)), 1 + it)) {
            _ = consensus
                .status()
                .wait_for(|it| it.term > term && it.leader.is_some_and(|it| it != seat.1.0))
                .await;
            return;
        }
    }
}
