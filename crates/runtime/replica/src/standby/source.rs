//! Reads the log from one follower at a time, and leaves one that is silent, behind or elected. An observer
//! catches up from the leader if no follower has what it needs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use client::{Client, Connection, Overflow};
use consensus::standby::{Fault, Mirror};
use consensus::{Member, Position, Status, has_skipped};
use futures::future::{join, join_all};
use host::Host;
use ledger::Rules;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use wire::stream::{Request, Response};
use wire::{
    Coverage, KEYS, LogEntry, Origin, QUORUM, Refusal, Role, SecretKey, Span, Stamp, Version,
};

use super::{Copy, Metrics, block_in, position_of};
use crate::config::{Config, member};
use crate::error::LEADS;

/// A follower is left once it has been silent for a pace and this long, or is that far behind.
const QUIET_MIN: Duration = Duration::from_millis(400);
/// The wait doubles up to this after each round that brings nothing, so that a slow path gets through.
const QUIET_MAX: Duration = Duration::from_secs(10);
/// A follower that is behind is read for this long first, since all five may be.
const STAY_MIN: Duration = Duration::from_secs(2);
/// The pause after a round of the replicas that brought nothing.
const ROUND_GAP: Duration = Duration::from_millis(100);
/// How long replicas that do not answer are waited for, once enough others have said that they lack
/// what comes next. They may have it, and a restart takes less. An observer then asks whether to wait on.
const GONE_PATIENCE: Duration = Duration::from_secs(5);

/// What a new copy begins with.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Seed {
    /// The founding state, which is made here.
    Founding,
    /// The snapshot that the replicas started from after a restore or an upgrade.
    Base,
    Newest,
}

impl Seed {
    fn later(self) -> Self {
        if self == Self::Founding { Self::Base } else { Self::Newest }
    }
}

/// The snapshot that a replica keeps for observers to begin from.
struct Base {
    index: u64,
    will_last: bool,
    /// The replica's own.
    term: u64,
}

/// Why one replica was left.
enum Left {
    /// Its log does not pass through the copy's last entry.
    Gone,
    /// It leads, so it sends no more.
    Leads,
    Other(String),
    Fault(Fault),
}

impl Left {
    /// Why a stream of the log ended with this `answer`.
    fn after(answer: Option<(u64, Response)>) -> Self {
        match answer {
            Some((_, Response::Refused(Refusal::RecordsGone { .. }))) => Self::Gone,
            Some((_, Response::Refused(it))) if it == Refusal::unavailable(LEADS) => Self::Leads,
            Some((_, Response::Refused(refusal))) => Self::Other(refusal.to_string()),
            _ => Self::Other("it hung up".into()),
        }
    }
}

/// Whether one of the `others` has reached `base`, and has skipped no block since `block`.
///
/// It is not enough to be past `block`. Records can be ahead of an observer's own log after a restart, so
/// two observers can each be past the other's.
fn is_recorded_elsewhere(block: u64, base: u64, others: &[Coverage]) -> bool {
    others.iter().any(|it| it.last >= base && it.missing().iter().all(|run| run.1 <= block))
}

/// The version of the ledger's first block.
async fn first_version(replica: &Connection) -> Result<Version, Left> {
    let mut shipments = replica.subscribe(0, &Request::Log { after: Some((0, 0)) }, Overflow::Wait);
    loop {
        let answer = shipments.next().await;
        let Some((_, Response::Log { shipment, .. })) = answer else {
            return Err(Left::after(answer));
        };
        if let Some(bytes) = Mirror::blocks_in(&shipment).find_map(|it| it.block) {
            return LogEntry::read(bytes)
                .map(|it| it.1.version)
                .map_err(|it| Left::Other(it.to_string()));
        }
    }
}

pub struct Source {
    host: Host,
    pub ledger: client::Ledger,
    pace: Duration,
    seat: usize,
    /// Replicas tried since the last shipment.
    fruitless: usize,
    /// Shows execution the log's last term.
    status: watch::Sender<Status>,
    metrics: Arc<Metrics>,
    /// The first that a new copy asks for. It takes the next if no replica has that.
    first_seed: Seed,
    /// Where the last copy from each seed got stuck.
    dead_ends: BTreeMap<Seed, Option<Position>>,
    /// The seed that has just led to its dead end again. The next copy begins with a later one.
    useless_seed: Option<Seed>,
    /// An observer's key, for which a leader sends the log.
    observer: Option<(SecretKey, Origin)>,
    /// Where no replica's log continued the last copy.
    reached: Option<Position>,
    may_be_of_first_release: bool,
    /// The founders and their state.
    founding: Option<([Member; KEYS], Vec<u8>)>,
}

impl Source {
    pub fn new(
        host: &Host,
        config: &Config,
        status: watch::Sender<Status>,
        metrics: Arc<Metrics>,
    ) -> Result<Self, Refusal> {
        let client = Client::new(host.clone(), config.deployment.clone());
        Ok(Self {
            host: host.clone(),
            ledger: client.ledger(config.ledger).map_err(client::Error::into_refusal)?.clone(),
            pace: Duration::from_micros(config.deployment.protocol.pace.0),
            seat: host.random.range(0..KEYS as u64) as usize,
            fruitless: 0,
            status,
            metrics,
            first_seed: Seed::Newest,
            dead_ends: BTreeMap::new(),
            useless_seed: None,
            observer: None,
            reached: None,
            may_be_of_first_release: config.deployment.founding_version.is_none(),
            founding: None,
        })
    }

    /// Has each new copy begin as early as the replicas' logs allow. Blocks that it skips may get no
    /// records, so it skips none while most replicas are away. The ledger makes no blocks meanwhile.
    pub fn seed_early<R: Rules>(&mut self, config: &Config) {
        self.observer = Some((config.identity.clone(), config.origin()));
        let founders = &config.deployment.ledgers[config.ledger.index()].replicas;
        // A file that lists a successor no longer gives the founding state.
        let state = config.founding_state::<R>().ok();
        let state = state.filter(|_| founders.iter().all(|it| it.generation == 0));
        self.founding = state.map(|it| (std::array::from_fn(|seat| member(&founders[seat])), it));
        self.first_seed = if self.founding.is_some() { Seed::Founding } else { Seed::Base };
    }

    pub fn move_on(&mut self) {
        self.seat = (self.seat + 1) % KEYS;
        self.ledger.survey_seats();
    }

    /// Feeds `copy`, through any outage, until no replica can take it further.
    pub async fn fill(&mut self, copy: &Copy) -> Fault {
        let mut seed = self.useless_seed.take().map_or(self.first_seed, Seed::later);
        let (mut lacking, mut gone_since) = (BTreeSet::new(), None);
        let mut waits = 0u64;
        // A leader tells only an observer what it has.
        let (all, enough) = if self.observer.is_some() { (KEYS, QUORUM) } else { (KEYS - 1, 1) };
        let mut leader = None;
        self.fruitless = 0;
        self.show_term(copy);
        loop {
            self.fruitless += 1;
            let is_leader = leader.take_if(|it| *it == self.seat).is_some();
            let asks_leader = is_leader && !lacking.is_empty() && self.fruitless > KEYS;
            let (left, seat) = (self.read(copy, seed, asks_leader).await, self.seat);
            self.move_on();
            if self.fruitless == 0 {
                (lacking, gone_since) = Default::default();
            }
            match left {
                Left::Gone => _ = lacking.insert(seat),
                Left::Leads => leader = Some(seat),
                _ => {}
            }
            if lacking.len() >= enough {
                gone_since.get_or_insert_with(Instant::now);
            }
            let is_impatient = gone_since.is_some_and(|it| it.elapsed() > GONE_PATIENCE);
            let mut is_gone = (lacking.len() >= all || is_impatient) && self.fruitless >= KEYS;
            if is_gone && lacking.len() < all && self.is_worth_waiting(copy).await {
                (is_gone, gone_since, waits) = (false, Some(Instant::now()), waits + 1);
                if waits.is_power_of_two() {
                    tracing::warn!(
                        ?lacking,
                        "waiting for the other replicas, which alone may have the next block"
                    );
                }
            }
            let cause = match left {
                Left::Fault(fault) => return fault,
                Left::Gone => "its log does not continue this copy's".to_owned(),
                Left::Leads => LEADS.to_owned(),
                Left::Other(cause) => cause,
            };
            // An outage is logged ever more rarely.
            let is_choosing = seed != Seed::Newest && copy.mirror.last().is_none();
            if self.fruitless == 0 || (self.fruitless / KEYS).is_power_of_two() && !is_choosing {
                tracing::warn!(seat, cause, "cannot read from a replica");
            }
            if copy.mirror.has_partial_seed() {
                return Fault::Stuck("the snapshot was cut short".into());
            } else if is_gone && is_choosing {
                seed = seed.later();
                (lacking, self.fruitless) = Default::default();
            } else if is_gone {
                self.reached = copy.mirror.last().or(self.reached);
                copy.mirror.drain().await;
                // A replica may hold the start of a log whose later part none has.
                let end = copy.mirror.last();
                self.useless_seed = (self.dead_ends.insert(seed, end) == Some(end)).then_some(seed);
                return Fault::Stuck("no replica's log continues this copy's".into());
            } else if self.fruitless > 0 && self.fruitless.is_multiple_of(KEYS) {
                sleep(ROUND_GAP).await;
            }
        }
    }

    /// Whether an observer should wait for the replicas that are away, since the others do not have
    /// its next entry. It should if no other observer has all that it would skip, and waiting costs no later block.
    async fn is_worth_waiting(&self, copy: &Copy) -> bool {
        let Some(((key, _), last)) = self.observer.as_ref().zip(copy.mirror.last()) else {
            return false;
        };
        let mut others = self.ledger.observers().await;
        others.retain(|it| it.identity != Some(key.public()));
        let ask = |it| timeout(GONE_PATIENCE, self.ledger.coverage_at(it));
        let (bases, others) =
            join(self.bases(GONE_PATIENCE), join_all(others.iter().map(ask))).await;
        let others = Vec::from_iter(others.into_iter().flatten().flatten());
        // After a restore, those that are away will give up what they hold.
        let lasts =
            |it: &Base| it.will_last && it.index > last.index && !has_skipped(last.term, it.term);
        bases.iter().any(|it| lasts(it) && !is_recorded_elsewhere(last.index, it.index, &others))
    }

    /// Those of the replicas that answer in time.
    async fn bases(&self, patience: Duration) -> Vec<Base> {
        let ask = async |seat| {
            let replica = self.ledger.connect_to(seat).await.ok()?;
            match join(replica.call(&Request::Status), replica.call(&Request::Base)).await {
                (Some(Response::Status(status)), Some(Response::Base { index, will_last })) => {
                    Some(Base { index, will_last, term: status.term })
                }
                _ => None,
            }
        };
        join_all((0..KEYS).map(|seat| timeout(patience, ask(seat))))
            .await
            .into_iter()
            .flatten()
            .flatten()
            .collect()
    }

    /// If it `asks_leader`, an observer first proves who it is.
    async fn read(&mut self, copy: &Copy, seed: Seed, asks_leader: bool) -> Left {
        let rounds = (self.fruitless / KEYS).min(8);
        let patience = self.pace + (QUIET_MIN * (1 << rounds)).min(QUIET_MAX);
        // A greeting takes several round trips.
        let connection = match timeout(2 * patience, self.ledger.connect_to(self.seat)).await {
            Ok(Ok(connection)) => connection,
            Ok(Err(error)) => return Left::Other(error.to_string()),
            Err(_) => return Left::Other("it does not answer, or its peers do not".into()),
        };
        if let Some((key, origin)) = self.observer.as_ref().filter(|_| asks_leader) {
            let greeting = connection.identify(key, *origin, self.ledger.identities()[self.seat]);
            match timeout(2 * patience, greeting).await {
                Ok(Ok(())) => {}
                // It does not list this observer, so it has held nothing for it.
                Ok(Err(refusal)) if !refusal.is_retryable() => return Left::Gone,
                _ => return Left::Other("it does not answer the greeting".into()),
            }
        }
        let after = copy.mirror.resume_after().map(|it| (it.term, it.index));
        let mut earliest = 0;
        if after.is_none() && seed != Seed::Newest {
            match timeout(2 * patience, self.earliest_seed(&connection)).await {
                Ok(Some(index)) if index > 0 && seed == Seed::Founding => return Left::Gone,
                Ok(Some(index)) => earliest = index,
                _ => return Left::Other("it is not ready".into()),
            }
        }
        if after.is_none() && seed == Seed::Founding && self.may_be_of_first_release {
            match timeout(2 * patience, first_version(&connection)).await {
                // The first release founded another state, which its deployment file does not show.
                Ok(Ok(Version::V1)) => return Left::Gone,
                Ok(Ok(_)) => {}
                Ok(Err(left)) => return left,
                Err(_) => return Left::Other("it is silent".into()),
            }
        }
        let mut useful = earliest..=u64::MAX;
        if after.is_none() && seed == Seed::Base {
            copy.mirror.take_unsigned_seed();
            // A later base than another replica's would skip blocks.
            let bases = self.bases(2 * patience).await;
            let newest = bases.iter().map(|it| it.term).max().unwrap_or(0);
            let bases =
                bases.iter().filter(|it| it.index >= earliest && !has_skipped(it.term, newest));
            useful = earliest..=bases.map(|it| it.index).min().unwrap_or(u64::MAX);
        }
        let request = match (after, seed) {
            (None, Seed::Founding) => Request::Log { after: Some((0, 0)) },
            (None, Seed::Base) => Request::LogFromBase,
            _ => Request::Log { after },
        };
        let mut shipments = connection.subscribe(0, &request, Overflow::Wait);
        // A seed's first shipment is large too.
        let (began, mut quiet) =
            (Instant::now(), if after.is_none() { QUIET_MAX } else { patience });
        let mut introduction = None;
        loop {
            let is_seeding = copy.mirror.last().is_none();
            let (shipment, newest) = match timeout(quiet, shipments.next()).await {
                Ok(Some((_, Response::Log { shipment, newest }))) => (shipment, newest),
                Ok(other) => return Left::after(other),
                Err(_) => return Left::Other("it is silent".into()),
            };
            if introduction.is_none() && !asks_leader {
                introduction = self.introduce(&connection);
            }
            if is_seeding
                && Mirror::seed_in(&shipment).is_some_and(|it| !useful.contains(&it.index))
            {
                return Left::Gone;
            }
            if let Some((founders, state)) = &self.founding
                && is_seeding
                && seed == Seed::Founding
                && let Err(fault) = copy.mirror.found(&self.host, founders, state.clone()).await
            {
                return Left::Fault(fault);
            }
            // A backlog comes in large shipments, and a seed cannot go on from another replica.
            quiet = self.pace + if is_seeding || newest.is_none() { QUIET_MAX } else { QUIET_MIN };
            self.metrics.received_bytes.inc_by(shipment.len() as u64);
            let (before, synced) = (copy.mirror.last(), copy.synced.clone());
            // A replica may be one entry short of the copy.
            let reached = newest.or_else(|| block_in(Mirror::blocks_in(&shipment).next_back()?));
            let reached = reached.filter(|(block, _)| Some(position_of(*block)) >= before);
            let note = move || _ = reached.map(|it| synced.send_replace(Some(it)));
            match copy
                .mirror
                .receive(&shipment, &self.ledger.identities().map(|it| it.0), note)
                .await
            {
                Ok(true) => {}
                Ok(false) => self.ledger.survey_seats(),
                Err(Fault::Refused(_)) if is_seeding && request == Request::LogFromBase => {
                    return Left::Gone;
                }
                Err(Fault::Refused(cause)) => return Left::Other(cause.into()),
                Err(fault) => return Left::Fault(fault),
            }
            self.show_term(copy);
            if copy.mirror.last() != before && std::mem::take(&mut self.fruitless) > 0 {
                tracing::info!(seat = self.seat, "following a replica");
            }
            let now = Stamp(self.host.clock.wall_micros());
            let is_behind = |(_, time)| now.since(time) > Span::from(self.pace + QUIET_MIN);
            if !is_seeding && began.elapsed() > STAY_MIN && newest.is_some_and(is_behind) {
                return Left::Other("it is behind, or this machine's clock is ahead".into());
            }
        }
    }

    /// Tells a follower that its reader is an observer, so that it need not get each block at once.
    fn introduce(&self, follower: &Connection) -> Option<AbortOnDropHandle<()>> {
        let ((key, origin), follower) = (self.observer.clone()?, follower.clone());
        let identity = self.ledger.identities()[self.seat];
        let greeting = async move { _ = follower.identify(&key, origin, identity).await };
        Some(AbortOnDropHandle::new(tokio::spawn(greeting)))
    }

    /// An earlier seed would lead to the last copy's dead end again, unless the ledger has been restored since.
    async fn earliest_seed(&self, replica: &Connection) -> Option<u64> {
        let Some(reached) = self.reached else { return Some(0) };
        let Response::Status(status) = replica.call(&Request::Status).await? else { return None };
        let index = if has_skipped(reached.term, status.term) { 0 } else { reached.index.max(1) };
        matches!(status.role, Role::Leader | Role::Follower).then_some(index)
    }

    fn show_term(&self, copy: &Copy) {
        let term = copy.mirror.last().map_or(0, |it| it.term);
        self.status.send_if_modified(|status| std::mem::replace(&mut status.term, term) != term);
    }
}
