//! What every task of a running replica can see.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use consensus::{Consensus, Readiness, Status};
use host::Host;
use tokio::sync::watch;
use tokio::time::timeout;
use wire::{
    Deployment, Protocol, Refusal, ReplicaId, ReplicaInfo, ReplicaStatus, Role, Stamp, Version,
};

use crate::anchor::Anchor;
use crate::execute::Head;
use crate::metrics::Metrics;
use crate::payments::Payments;
use crate::pulls::Pulls;
use crate::reports::Reports;
use crate::stamps::Stamps;
use crate::{Config, config, fingerprint};

/// How long a [barrier](Node::barrier) may wait for a leader and for execution.
const BARRIER_TIME_MAX: Duration = Duration::from_secs(2);
/// A replica whose disk takes longer than this over one write cannot be counted on for a majority.
const DISK_WAIT_MAX: Duration = Duration::from_secs(2);

pub struct Node {
    pub host: Host,
    pub config: Config,
    pub consensus: Consensus,
    pub status: watch::Receiver<Status>,
    /// `None` until a state has been loaded.
    pub head: watch::Receiver<Option<Head>>,
    /// Set when three peers agree on another state, and cleared when theirs has been loaded.
    pub diverged: Arc<AtomicBool>,
    /// Set when a restore or an override may have given up its blocks, and cleared in the same way.
    pub given_up: Arc<AtomicBool>,
    /// Asks execution to prepare for a version.
    pub prepare: Arc<dyn Fn(Version) + Send + Sync>,
    /// For each peer, when this replica asked the last question to which it said that it had prepared.
    pub prepared_at: [AtomicU64; wire::KEYS],
    pub pulls: parking_lot::Mutex<Pulls>,
    /// How many connections need each block from this replica at once.
    pub readers: AtomicUsize,
    pub anchor: Anchor,
    pub stamps: Arc<Stamps>,
    pub reports: Reports,
    pub payments: Payments,
    pub fingerprints: watch::Sender<fingerprint::Recent>,
    pub metrics: Arc<Metrics>,
}

impl Node {
    /// The boot-time clock, in microseconds.
    pub fn now(&self) -> u64 {
        self.host.clock.boot_micros()
    }

    /// The file's, which is the ledger's too: a replica stops at any state that says otherwise.
    pub fn protocol(&self) -> &Protocol {
        &self.config.deployment.protocol
    }

    /// The deployment file, with any ledgers that the venue has added since it was written.
    pub fn deployment(&self) -> Deployment {
        let mut deployment = (*self.config.deployment).clone();
        self.head.borrow().iter().for_each(|head| _ = deployment.add_ledgers(&head.added));
        deployment
    }

    /// Whether `version` is active. Until it is, all that this replica stores or sends must stay
    /// readable by the release before.
    pub fn runs(&self, version: Version) -> bool {
        self.head.borrow().as_ref().is_some_and(|head| head.version >= version)
    }

    pub fn leader(&self) -> Option<ReplicaId> {
        self.status.borrow().leader.map(ReplicaId)
    }

    /// Tells replication who holds each seat. It keeps the latest holders that it has heard of.
    pub fn seat(&self, replicas: &[ReplicaInfo]) {
        (0..).zip(replicas).for_each(|(seat, it)| self.consensus.replace(seat, config::member(it)));
    }

    pub fn not_leader(&self) -> Refusal {
        Refusal::NotLeader { leader: self.leader() }
    }

    /// Refuses unless this replica may sign and answer.
    pub fn require_sound(&self) -> Result<(), Refusal> {
        if self.diverged.load(Relaxed) {
            return Err(Refusal::unavailable("this replica's state differs from its peers'"));
        }
        if self.given_up.load(Relaxed) || !self.status.borrow().is_sound() {
            return Err(Refusal::unavailable("this replica is starting or rejoining"));
        }
        Ok(())
    }

    /// The ledger's clock now, unless this replica has lost touch with its leader.
    pub fn ledger_clock(&self) -> Option<Stamp> {
        let term = self.status.borrow().term;
        self.head.borrow().as_ref()?.clock(term, self.now(), self.protocol().stale_after)
    }

    /// Waits until this replica has executed all that its leader had committed before this call.
    ///
    /// A state says which links and prices are fresh as of its last block. After an election or a
    /// sleep that may be long ago, so this also waits for the next block, which is due at once. A block
    /// that was in flight during a sleep has only just been executed, so its stamp is what counts.
    pub async fn barrier(&self) -> Result<(), Refusal> {
        self.require_sound()?;
        let asked_at = self.now();
        let passing = async {
            let index = self.consensus.read_barrier().await.map_err(Refusal::unavailable)?;
            let is_current = |head: &Head| {
                let (now, stale_after) = (self.now(), self.protocol().stale_after);
                let age = self.anchor.earliest_stamp().unwrap_or_default().since(head.block.stamp);
                head.position.index >= index
                    && head.clock(head.position.term, now, stale_after).is_some()
                    && age.0.saturating_sub(now - asked_at) <= stale_after.0
            };
            let mut heads = self.head.clone();
            let reached = heads.wait_for(|head| head.as_ref().is_some_and(is_current));
            reached.await.map(drop).map_err(Refusal::unavailable)
        };
        let passed = timeout(BARRIER_TIME_MAX, passing).await;
        passed.unwrap_or_else(|_| Err(Refusal::unavailable("this replica is behind")))
    }

    /// The ledger's clock, or else what a new leader would start it from.
    pub fn likely_stamp(&self) -> Stamp {
        self.ledger_clock().unwrap_or_else(|| {
            let wall = Stamp(self.host.clock.wall_micros());
            let resumed = |head: &Head| head.block.stamp.max(wall.after(head.clock_offset));
            let by_wall = self.head.borrow().as_ref().map_or(wall, resumed);
            by_wall.max(self.anchor.earliest_stamp().unwrap_or_default())
        })
    }

    pub fn is_disk_stalled(&self) -> bool {
        self.consensus.progress().disk_wait > DISK_WAIT_MAX
    }

    pub fn describe(&self) -> ReplicaStatus {
        let (status, loss) = (self.status.borrow().clone(), self.consensus.loss());
        let (role, mut waiting_for) = match status.readiness {
            _ if self.diverged.load(Relaxed) => (Role::Diverged, vec![]),
            Readiness::InDoubt { waiting_for } => (Role::InDoubt, waiting_for),
            Readiness::CatchingUp { waiting_for, .. } => (Role::CatchingUp, waiting_for),
            Readiness::Sound if self.given_up.load(Relaxed) => (Role::CatchingUp, vec![]),
            Readiness::Sound if status.leading.is_some() => (Role::Leader, vec![]),
            Readiness::Sound if status.leader.is_some() => (Role::Follower, vec![]),
            Readiness::Sound => (Role::Candidate, vec![]),
            _ => (Role::InDoubt, vec![]),
        };
        waiting_for.extend(self.is_disk_stalled().then_some(self.config.replica.0));
        ReplicaStatus {
            ledger: self.config.ledger,
            replica: self.config.replica,
            role,
            term: status.term,
            leader: status.leader.map(ReplicaId),
            executed: self.head.borrow().as_ref().map(|head| head.block).unwrap_or_default(),
            waiting_for: waiting_for.into_iter().map(ReplicaId).collect(),
            lacks_link_key: self.metrics.missing_keys.get() > 0,
            lost_data: loss.is_some(),
            damaged_files: loss.unwrap_or_default(),
        }
    }
}
