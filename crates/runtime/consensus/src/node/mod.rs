//! What the parts of one replica share for as long as its process lives.

pub(crate) mod endorsements;
pub(crate) mod files;
mod signs;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use host::{Folder, Host, Worker};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

use self::endorsements::Endorsements;
use self::signs::Signs;
use crate::disk::SyncTime;
use crate::disk::memo::Memo;
use crate::fanout::Fanout;
use crate::hold::Hold;
use crate::leadership::{Event, Leadership};
use crate::net::roster::Roster;
use crate::net::{Caution, Peers, Tally};
use crate::raft::Role;
use crate::{Config, Progress, Seat};

/// A small message from another replica of the group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Note {
    pub from: Seat,
    pub bytes: Bytes,
}

pub(crate) struct Node {
    pub host: Host,
    pub config: Arc<Config>,
    pub roster: Roster,
    pub peers: Peers,
    pub role: Arc<Role>,
    pub fanout: Arc<Fanout>,
    pub leadership: Mutex<Leadership>,
    /// Set off when an event has brought its deadline forward.
    pub step_sooner: Notify,
    pub sync_time: SyncTime,
    pub signs: Signs,
    pub caution: Caution,
    pub tally: Mutex<Tally>,
    pub notes: mpsc::Sender<Note>,
    /// Writes this replica's own cuts.
    pub snapshots: Worker<()>,
    /// Reads and writes snapshots that are on their way between replicas.
    pub transfers: Worker<()>,
    /// Has a clone for each snapshot that is being sent.
    pub sending: Arc<()>,
    /// Announces the index of a purge that can wait no longer for the followers behind it.
    pub overdue_purge: watch::Sender<u64>,
    pub hold: Arc<Hold>,
    pub endorsements: Endorsements,
    /// Reads the counters of the Raft that is running, if one is.
    pub progress: Mutex<Option<Box<dyn Fn() -> Progress + Send>>>,
    /// The store that this Raft runs on, which standbys are sent from.
    pub store: Mutex<Option<store::Store>>,
    /// See [`Consensus::loss`](crate::Consensus::loss).
    pub loss: Mutex<Option<Vec<String>>>,
    /// Set off when a snapshot turns out not to hold the state that it names.
    pub rebuild: Arc<Notify>,
    /// See [`Consensus::rebuild`](crate::Consensus::rebuild).
    pub outvoted: Notify,
    /// Whether it started from a backup, and has not caught up since.
    pub is_restored: AtomicBool,
    pub has_warned_of_backup: AtomicBool,
}

impl Node {
    /// Also returns the tasks that keep the connections to the peers, and time their batches.
    pub fn new(
        host: Host,
        config: Config,
        recalled: Memo,
        machine: &impl crate::StateMachine,
        notes: mpsc::Sender<Note>,
    ) -> (Arc<Self>, JoinSet<()>) {
        let config = Arc::new(config);
        let roster = Roster::new(config.clone(), recalled);
        let caution = Caution::default();
        let (peers, mut tasks) = Peers::dial(&host, &roster, &caution);
        let fanout = Arc::new(Fanout::new(config.seat));
        tasks.spawn(fanout.clone().run());
        let leadership = Leadership::new(
            config.seat,
            config.tuning.silence,
            host.random.clone(),
            Instant::now(),
        );
        let hold = Hold::new(&host, &config.folder, config.tuning.held, config.observers.clone());
        let node = Self {
            roster,
            peers,
            fanout,
            role: Arc::new(Role::new(config.seat)),
            leadership: Mutex::new(leadership),
            step_sooner: Notify::new(),
            sync_time: SyncTime::default(),
            signs: Signs::default(),
            caution,
            tally: Mutex::default(),
            notes,
            snapshots: host.worker("snapshot", ()),
            transfers: host.worker("transfer", ()),
            sending: Arc::default(),
            overdue_purge: watch::Sender::default(),
            hold: Arc::new(hold),
            endorsements: Endorsements::new(&config, machine),
            progress: Mutex::default(),
            store: Mutex::default(),
            loss: Mutex::default(),
            rebuild: Arc::default(),
            outvoted: Notify::new(),
            is_restored: false.into(),
            has_warned_of_backup: false.into(),
            config,
            host,
        };
        (Arc::new(node), tasks)
    }

    pub fn note(&self, event: Event) {
        let (syncs, mut leadership) = (self.sync_time.allowance(), self.leadership.lock());
        let before = leadership.deadline();
        leadership.hear(Instant::now(), syncs, event);
        if leadership.deadline() < before {
            self.step_sooner.notify_one();
        }
    }

    pub fn progress(&self) -> Progress {
        self.progress.lock().as_ref().map(|read| read()).unwrap_or_default()
    }

    /// Whether its folder lacks what it acknowledged from a later one, and no operator chose that.
    pub fn has_former_folder(&self) -> bool {
        self.roster.is_admitted_elsewhere() && !self.is_restored.load(Relaxed)
    }

    /// Runs `work`, which may block, on the data folder.
    pub async fn in_folder<T: Send + 'static>(
        &self,
        work: impl FnOnce(&dyn Folder) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (disk, path) = (self.host.disk.clone(), self.config.folder.clone());
        self.transfers.run(move |()| work(&*disk.folder(&path)?)).await
    }
}
