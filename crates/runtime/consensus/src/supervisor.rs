//! Takes a replica from its disk into Raft, and around again when that disk must be healed.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use host::Listener;
use openraft::async_runtime::WatchReceiver;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::disk::folder::{self, Opened};
use crate::duties::replication::Network;
use crate::duties::{elections, leader, reads};
use crate::format::{LogId, Types, skip};
use crate::node::{Node, files};
use crate::raft::{self, Chain, Log, Raft, SharedMachine, State, WrongState};
use crate::recovery::read_errors;
use crate::recovery::rejoin::{self, Floor};
use crate::serve::serve;
use crate::service::Service;
use crate::snapshots::{cuts, shortcut};
use crate::{Disowned, Position, Preview, Progress, Readiness};

/// A replica that has no floor by then loads its own snapshot while it waits, perhaps in vain.
const FLOOR_HEAD_START: Duration = Duration::from_millis(500);

/// A folder that must be healed again and again is opened after pauses that double between these.
/// Each opening may set files aside, so a lasting read error would otherwise fill the disk.
const HEAL_PAUSE_MIN: Duration = Duration::from_millis(250);
const HEAL_PAUSE_MAX: Duration = Duration::from_secs(30);

const ASKED_TO_STOP: &str = "it was asked to stop";

pub(crate) struct Supervisor {
    pub node: Arc<Node>,
    pub machine: SharedMachine,
    pub preview: Arc<Preview>,
    pub orders: UnboundedReceiver<leader::Directive>,
    pub readers: UnboundedReceiver<reads::Reader>,
    pub stop: CancellationToken,
}

/// Why one start of the replica ended.
enum End {
    /// Opening the disk again sets the damage aside.
    Heal(String),
    /// A read error has passed before anything was set aside for it.
    Readable,
    /// A peer knows that this seat has run from another folder since this one last rejoined.
    Superseded,
    /// The snapshot does not hold the state that it names.
    Rebuild,
    /// Three peers agree on another state.
    Outvoted,
    /// The state holds entries that an override or a restore gave up.
    GivenUp,
    /// An override has given this floor to a replica that was catching up.
    Overridden(Floor),
    Unseated,
    Stop(String),
}

impl From<store::Error> for End {
    fn from(error: store::Error) -> Self {
        match error {
            store::Error::Damaged(damage) | store::Error::Unreadable(damage) => Self::Heal(damage),
            error => Self::Stop(format!("{}: {error}", error.code())),
        }
    }
}

impl From<io::Error> for End {
    fn from(error: io::Error) -> Self {
        if WrongState::caused(&error) {
            return Self::Rebuild;
        }
        if read_errors::Passed::caused(&error) {
            return Self::Readable;
        }
        error
            .downcast::<store::Error>()
            .map_or_else(|error| Self::Stop(error.to_string()), Self::from)
    }
}

impl Supervisor {
    /// Runs until it is stopped or cannot go on, and then frees the folder and the port.
    pub async fn run(mut self, mut listener: Box<dyn Listener>, mut opened: Opened) {
        let node = self.node.clone();
        let mut was_superseded = node.roster.recorded().is_superseded(node.config.seat);
        let (mut overridden, mut next_pause) = (None, Duration::ZERO);
        let last = loop {
            let began = Instant::now();
            let Opened { store, condition, holders, is_restored, .. } = opened;
            node.is_restored.store(is_restored, Relaxed);
            let is_sound = matches!(condition, store::Condition::Sound { .. });
            node.roster.claim(node.roster.recorded().own.filter(|_| is_sound));
            let service =
                Arc::new(Service::new(node.clone(), store.clone(), holders, was_superseded));
            let stop = self.stop.clone();
            let end = tokio::select! {
                biased;
                () = stop.cancelled() => End::Stop(ASKED_TO_STOP.into()),
                () = node.roster.unseated() => End::Unseated,
                error = files::keep_roster(&node, &store) => error.into(),
                () = node.rebuild.notified() => End::Rebuild,
                () = node.outvoted.notified() => End::Outvoted,
                () = service.given_up.notified() => End::GivenUp,
                error = store.failed() => error.into(),
                error = files::keep_while_idle(&node, &store) => error.into(),
                () = serve(&mut *listener, &service) => unreachable!("serving never ends"),
                end = self.take_part(&service, condition, overridden) => end.unwrap_or_else(End::from),
            };
            was_superseded = node.roster.is_superseded();
            overridden = if let End::Overridden(floor) = end { Some(floor) } else { None };
            if began.elapsed() > HEAL_PAUSE_MAX {
                next_pause = Duration::ZERO;
            }
            let mut pause = Duration::ZERO;
            if matches!(end, End::Heal(_)) {
                pause = next_pause;
                next_pause = (2 * pause).clamp(HEAL_PAUSE_MIN, HEAL_PAUSE_MAX);
            }
            match self.reopen(&service, end, pause).await {
                Ok(reopened) => opened = reopened,
                Err(last) => break last,
            }
        };
        drop(listener);
        node.hold.settle().await;
        let term = node.role.status().term;
        node.role.reset(last, term);
    }

    /// Shuts this start down, and begins the next after a `pause`, or says why there is none.
    async fn reopen(
        &self,
        service: &Service,
        end: End,
        pause: Duration,
    ) -> Result<Opened, Readiness> {
        let node = &self.node;
        let term = node.role.status().term;
        node.role.reset(Readiness::Starting, term);
        *node.progress.lock() = None;
        *node.store.lock() = None;
        if let Some(raft) = service.raft.get() {
            drop(raft.shutdown().await);
        }
        node.role.reset(Readiness::Starting, term);
        if matches!(end, End::Unseated)
            && let Some(Err(error)) =
                self.stop.run_until_cancelled(files::retire(node, &service.store)).await
        {
            tracing::error!(%error, "cannot note that this replica is replaced; do not restart it");
        }
        let end = match end {
            End::Outvoted | End::GivenUp => {
                let cause = match end {
                    End::Outvoted => Disowned::Outvoted,
                    _ => Disowned::GivenUp,
                };
                let disowning = async {
                    self.machine.lock().await.disown(cause).await?;
                    match cause {
                        Disowned::Outvoted => Ok(()),
                        Disowned::GivenUp => node.hold.disown().await,
                    }
                };
                match self.stop.run_until_cancelled(disowning).await {
                    Some(disowned) => {
                        disowned.map_or_else(|error| End::Stop(error.to_string()), |()| end)
                    }
                    None => End::Stop(ASKED_TO_STOP.into()),
                }
            }
            end => end,
        };
        let closed = match end {
            End::Superseded => {
                let is_old = node.roster.may_lack_writes();
                let noted = if is_old { service.store.note_loss().await } else { Ok(()) };
                service.store.close_and_doubt().await.and(noted)
            }
            End::Rebuild | End::Outvoted | End::GivenUp => service.store.close_and_discard().await,
            _ => service.store.close().await,
        };
        let stopped = |error: &dyn ToString| Readiness::Stopped { reason: error.to_string() };
        match end {
            End::Stop(reason) => return Err(stopped(&reason)),
            End::Unseated => return Err(Readiness::Replaced),
            End::Readable => tracing::info!("{}", read_errors::Passed),
            End::Heal(damage) => tracing::warn!(damage, "found damage while running"),
            End::Superseded => {
                tracing::warn!(
                    "this replica has run from another folder since, so this one is old"
                );
                closed.map_err(|error| stopped(&error))?;
            }
            End::GivenUp => {
                tracing::warn!("the ledger went on without blocks that this replica's state holds");
                closed.map_err(|error| stopped(&error))?;
            }
            End::Rebuild | End::Outvoted | End::Overridden(_) => {
                closed.map_err(|error| stopped(&error))?
            }
        }
        self.stop.run_until_cancelled(sleep(pause)).await.ok_or_else(|| stopped(&ASKED_TO_STOP))?;
        folder::open_own(&node.host, &node.config).await.map_err(|error| stopped(&error))
    }

    async fn take_part(
        &mut self,
        service: &Arc<Service>,
        disk: store::Condition,
        overridden: Option<Floor>,
    ) -> io::Result<End> {
        let (node, store) = (&service.node, &service.store);
        let machine = self.machine.clone().lock_owned().await;
        let (mut state, chains) = State::new(
            machine,
            (store.clone(), node.hold.clone()),
            node.role.clone(),
            node.host.clone(),
            node.rebuild.clone(),
        );
        let term = folder::ballot(store)?.map_or(0, |ballot| ballot.term);
        node.role.reset(Readiness::Starting, term);
        let was_in_doubt = matches!(disk, store::Condition::InDoubt(_));
        let mut settling = pin!(settle_floor(service, disk, overridden));
        let floor = match timeout(FLOOR_HEAD_START, &mut settling).await {
            Ok(floor) => floor?,
            Err(_) => tokio::try_join!(settling, state.restore())?.0,
        };
        if node.roster.is_superseded() {
            return Ok(End::Superseded);
        }
        // Raft could take this backup for the start of a better log that is of another history.
        if let Some(own) = folder::last(store)
            && was_in_doubt
            && node.is_restored.load(Relaxed)
            && skip::may_be_shared(own.term)
            && floor.is_some_and(|floor| floor.last > Some(own))
        {
            return Ok(End::GivenUp);
        }
        // Only with a floor: until then, an empty disk must be seen to be empty.
        shortcut::take(node, store, &mut state, was_in_doubt).await?;
        state.restore().await?;

        let log = Log {
            store: store.clone(),
            role: node.role.clone(),
            fanout: node.fanout.clone(),
            preview: self.preview.clone(),
            sync_time: node.sync_time.clone(),
        };
        log.preview_last_block().await?;
        let settings = raft::settings(&node.config.tuning);
        let network = Network { node: node.clone(), store: store.clone() };
        let raft = Raft::new(node.config.seat.into(), settings, network, log, state);
        let raft = raft.await.map_err(io::Error::other)?;
        let raft = service.raft.get_or_init(|| raft);
        let (metrics, disk) = (raft.metrics(), store.clone());
        *node.progress.lock() = Some(Box::new(move || progress(&metrics.borrow_watched(), &disk)));
        *node.store.lock() = Some(store.clone());

        // These wake rarely, so they share a task, apart from the one that every block wakes.
        let mut upkeep =
            AbortOnDropHandle::new(tokio::spawn(upkeep(service.clone(), floor, chains)));
        let end = tokio::select! {
            () = node.roster.superseded() => Some(End::Superseded),
            () = leader::carry_out(node, raft, &mut self.orders) => None,
            () = reads::run(node, raft, &mut self.readers) => None,
            end = &mut upkeep => Some(end.expect("upkeep does not panic")?),
        };
        Ok(end.unwrap_or(End::Stop("its handle was dropped".into())))
    }
}

/// The floor that this start is bound by, made binding. It means nothing to a superseded replica.
async fn settle_floor(
    service: &Service,
    disk: store::Condition,
    overridden: Option<Floor>,
) -> io::Result<Option<Floor>> {
    let floor = match disk {
        store::Condition::Sound { floor } if overridden.is_none() => {
            let floor =
                floor.map(|it| Floor { term: it.term, last: it.log_id.map(Position::from) });
            service.set_floor(floor.and_then(|floor| floor.last));
            return Ok(floor);
        }
        store::Condition::Sound { .. } => overridden,
        store::Condition::InDoubt(doubt) => {
            tracing::info!(%doubt, "in doubt");
            read_errors::unless_passed(service, rejoin::find_floor(service)).await?
        }
    };
    if let Some(floor) = floor {
        rejoin::adopt(service, floor).await?;
    }
    Ok(floor)
}

async fn upkeep(
    service: Arc<Service>,
    floor: Option<Floor>,
    chains: UnboundedReceiver<Chain>,
) -> io::Result<End> {
    let (node, raft) = (&service.node, service.raft.get().expect("Raft has started"));
    let overridden = async { rejoin::catch_up(&service, floor).await.transpose() };
    let duties = async {
        tokio::join!(
            elections::run(node, &service.store, raft, service.began),
            leader::record_replacements(node, raft),
        )
    };
    tokio::select! {
        Some(floor) = overridden => floor.map(End::Overridden),
        Err(error) = cuts::keep(node, &service.store, &service.offers, raft, chains) => Err(error),
        never = node.hold.keep(&service.store) => match never {},
        _ = duties => unreachable!("duties never end"),
        why = halted(raft) => Ok(End::Stop(why)),
    }
}

/// Waits until Raft stops of its own accord. A failure of the store has been noticed by then.
async fn halted(raft: &Raft) -> String {
    let mut votes = raft.watch_vote_progress();
    while votes.changed().await.is_ok() {}
    match raft.is_initialized().await {
        Ok(_) => "Raft stopped".into(),
        Err(fatal) => fatal.to_string(),
    }
}

fn progress(metrics: &openraft::RaftMetrics<Types>, store: &store::Store) -> Progress {
    let index = |id: Option<LogId>| id.map(|id| id.index);
    let matched = metrics.replication.iter().flat_map(|seats| seats.values());
    Progress {
        last_index: metrics.last_log_index.unwrap_or(0),
        committed_index: index(metrics.local_committed).unwrap_or(0),
        snapshot_index: index(metrics.snapshot).unwrap_or(0),
        disk_wait: store.disk_wait(),
        matched: matched.map(|&id| index(id)).collect(),
    }
}
