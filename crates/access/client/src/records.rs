//! Every committed block of a ledger, in order, from whichever observer will serve it.
//!
//! Each record names the block before it, so a reader either gets them all or is told it cannot. An
//! observer that lags is left. A ledger that lists none is read from its replicas, and from its leader
//! only when no follower will do.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join_all, select_ok};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use wire::stream::{Request, Response};
use wire::{
    BlockInfo, Coverage, Event, KEYS, Key, Record, Refusal, ReplicaStatus, Restore, Role, Span,
    Stamp, decode,
};

use crate::backoff::Backoff;
use crate::redial::Access;
use crate::{Connection, Endpoint, Error, Ledger, Overflow, Result, Subscription};

/// A leader cuts a block every `pace`, so a server this quiet is behind, paused or cut off.
const QUIET_MIN: Duration = Duration::from_millis(500);
/// The wait doubles up to this each time, so that a slow path still makes progress.
const QUIET_MAX: Duration = Duration::from_secs(8);
/// How long a server that does not answer is waited for, once at least half of them lack the next
/// record. It may have it, and a restart takes less. Meanwhile the others go on dropping records.
const GONE_PATIENCE: Duration = Duration::from_secs(10);
/// How long the search for one block's record may take.
const SEARCH_PATIENCE: Duration = GONE_PATIENCE.saturating_mul(3);
/// How often observers are compared, and how far one may be behind another twice running.
const COMPARISON_GAP: Duration = Duration::from_millis(250);
const LAG_MAX: Span = Span::millis(100);

/// A reader of one ledger's records, on a connection of its own.
pub struct Records {
    ledger: Ledger,
    after: u64,
    source: Source,
    choice: Choice,
    /// The observers that it reads in turn. With none, it reads the replicas or the gateway.
    observers: Option<Vec<Endpoint>>,
    subscription: Option<Subscription>,
    /// What that subscription has sent so far of a large record.
    parts: Vec<u8>,
    /// Ends with the place of an observer that is ahead of the one being read.
    rival: Option<AbortOnDropHandle<usize>>,
    /// Counts the servers tried; the one being read is this, modulo their number.
    turn: usize,
    /// Servers tried since the last record.
    fruitless: u32,
    /// Whether the replica being read was tried after all the others had failed.
    is_last_resort: bool,
    /// The term of the last record.
    term: u64,
    /// Each server that has been tried since the last record, with the oldest that it has if it
    /// said that it no longer has the next one.
    tried: BTreeMap<usize, Option<u64>>,
    /// When the first of them said so.
    gone_since: Option<Instant>,
    backoff: Backoff,
}

#[derive(Clone, Copy)]
enum Source {
    Records,
    Summaries { restored: Option<Stamp> },
}

/// Which servers a reader may use.
#[derive(Clone)]
enum Choice {
    Any,
    Without(Key),
    Only(Endpoint),
}

/// A reader of what a history needs. It goes further back than [`Records`], and notices a restore.
pub struct Summaries(Records);

pub enum Summary {
    /// A record with its encoding. An old one lacks what no history needs.
    Record(Box<Record>, Bytes),
    /// The ledger has had a restore that the reader did not know of, and this lists them all.
    /// Start a new reader from the last block that was kept.
    Restored(Vec<Restore>),
}

/// It then gives only whole records.
impl From<Records> for Summaries {
    fn from(records: Records) -> Self {
        Self(records)
    }
}

impl Summaries {
    /// Reads from this observer or replica alone.
    pub fn only_from(self, server: Endpoint) -> Self {
        Self(Records { choice: Choice::Only(server), ..self.0 })
    }

    /// Waits and fails as [`Records::next`] does.
    pub async fn next(&mut self) -> Result<Summary> {
        self.0.step().await
    }

    /// Goes on from `oldest`, which `records_gone` named, at the server that has the most.
    pub fn skip_to(&mut self, oldest: u64) {
        self.0.after = self.0.after.max(oldest);
    }

    /// The number of the last block that was read.
    pub fn position(&self) -> u64 {
        self.0.after
    }
}

impl Ledger {
    /// The records of all blocks numbered above `after`, whichever block has that number now.
    pub fn records(&self, after: u64) -> Records {
        self.reader(after, Source::Records)
    }

    /// Carries on from an earlier reader's last record, and fails if a restore has undone it.
    pub fn resume_records(&self, number: u64, term: u64) -> Records {
        Records { term, ..self.records(number) }
    }

    /// The same for a history, which knows of the ledger's restores up to `last_restore`.
    pub fn summaries(&self, after: u64, last_restore: Option<Restore>) -> Summaries {
        let restored = last_restore.map(|restore| restore.stamp);
        Summaries(self.reader(after, Source::Summaries { restored }))
    }

    /// What an observer has and lacks, unless it does not answer or has not opened its records.
    pub async fn coverage_at(&self, observer: &Endpoint) -> Option<Coverage> {
        let connection = self.redialer().dialer().open(observer).await.ok()?;
        match connection.call(&Request::Coverage).await? {
            Response::Coverage(coverage) => return Some(coverage),
            Response::Refused(Refusal::Malformed { .. }) => {}
            _ => return None,
        }
        // An observer of 0.5.0 does not know why its records begin where they do.
        let Response::Held(runs) = connection.call(&Request::Held).await? else { return None };
        let (first, last) = (runs.first()?.0, runs.last()?.1);
        Some(Coverage::new(first, runs, last))
    }

    /// Whether this very block is part of the ledger, which must have gone past it or into a later term.
    /// `None` if no observer answers, or their records no longer tell.
    pub async fn has_block(&self, block: BlockInfo) -> Option<bool> {
        self.find_block(block, Choice::Any).await
    }

    /// Whether `block` is shown to lead to the replicas' present term, without asking the `observer` that
    /// has this identity. Observers may have a block that all five replicas have since lost. So only one
    /// whose records already go on from there to that term, with no gap, is asked.
    pub async fn surely_has_block(&self, block: BlockInfo, observer: Option<Key>) -> bool {
        let ask = async |choice: Choice| {
            self.read_to_present_term(block, choice.clone()).await.ok_or(())?;
            self.find_block(block, choice).await.ok_or(())
        };
        let others = self.observers().await.into_iter().filter(|it| it.identity != observer);
        let mut choices = Vec::from_iter(others.map(Choice::Only));
        if choices.is_empty() {
            choices.push(observer.map_or(Choice::Any, Choice::Without));
        }
        let first = select_ok(choices.into_iter().map(|it| Box::pin(ask(it))));
        matches!(timeout(SEARCH_PATIENCE, first).await, Ok(Ok((true, _))))
    }

    async fn read_to_present_term(&self, from: BlockInfo, choice: Choice) -> Option<()> {
        let statuses = self.statuses(QUIET_MIN).await.into_iter().flatten();
        let (present, mut term) = (statuses.map(|it| it.executed.term).max()?, from.term);
        if term >= present {
            return Some(());
        }
        let restore = self.overview().await.ok()?.value.restores.last().copied();
        let mut reader = self.summaries(from.number, restore);
        reader.0.choice = choice;
        while term < present {
            if let Summary::Record(it, _) = reader.next().await.ok()?
                && it.term != Record::SUMMARY_TERM
            {
                term = it.term;
            }
        }
        Some(())
    }

    async fn find_block(&self, block: BlockInfo, choice: Choice) -> Option<bool> {
        let search = async {
            let statuses = self.statuses(QUIET_MIN).await.into_iter().flatten();
            if statuses
                .map(|it| it.executed)
                .any(|it| it.term > block.term && it.number <= block.number)
            {
                return Some(false);
            }
            let mut restore = None;
            loop {
                let mut reader = self.summaries(block.number.checked_sub(1)?, restore);
                reader.0.choice = choice.clone();
                match reader.next().await.ok()? {
                    Summary::Restored(all) => restore = all.last().copied(),
                    // A block with nothing for a history leaves no summary.
                    Summary::Record(it, _) if it.term == Record::SUMMARY_TERM => {
                        return (it.number == block.number)
                            .then_some(it.block.stamp == block.stamp);
                    }
                    Summary::Record(it, _) => {
                        return Some(
                            (it.number, it.term, it.block.stamp)
                                == (block.number, block.term, block.stamp),
                        );
                    }
                }
            }
        };
        timeout(SEARCH_PATIENCE, search).await.ok()?
    }

    fn reader(&self, after: u64, source: Source) -> Records {
        let turn = self.redialer().dialer().host.random.range(0..1 << 16) as usize;
        let (subscription, fruitless, is_last_resort, term, tried, backoff) = Default::default();
        let ledger = self.clone();
        Records {
            ledger,
            after,
            source,
            subscription,
            parts: vec![],
            rival: None,
            choice: Choice::Any,
            observers: None,
            turn,
            fruitless,
            is_last_resort,
            term,
            tried,
            gone_since: None,
            backoff,
        }
    }
}

impl Records {
    /// Waits through any outage. Fails with `records_gone` once every observer lacks the next record, or
    /// half do and the rest stay silent. Fails with `invalid` if a restore has undone the last one that
    /// it gave. Cancel-safe.
    pub async fn next(&mut self) -> Result<Record> {
        Ok(self.next_with_bytes().await?.0)
    }

    /// The same, with the record's encoding.
    pub async fn next_with_bytes(&mut self) -> Result<(Record, Bytes)> {
        match self.step().await? {
            Summary::Record(record, bytes) => Ok((*record, bytes)),
            Summary::Restored(_) => Err(Error::Protocol { expected: "a record" }),
        }
    }

    async fn step(&mut self) -> Result<Summary> {
        loop {
            if self.subscription.is_none() {
                self.find_observers().await;
            }
            if let Some(Ok(earlier)) = self
                .rival
                .take_if(|it| it.is_finished() && self.parts.is_empty())
                .and_then(|it| it.now_or_never())
            {
                self.hang_up();
                self.turn = earlier;
            }
            if !self.is_last_resort && self.is_at_leader() {
                self.hang_up();
                self.turn += 1;
            }
            let rounds = self.fruitless / self.servers() as u32;
            let quiet = QUIET_MIN.saturating_mul(1 << rounds.min(8)).min(QUIET_MAX);
            let oldest = match timeout(quiet, self.read()).await.ok().flatten() {
                Some(Response::RecordPart(part)) => {
                    self.parts.extend_from_slice(&part);
                    continue;
                }
                Some(Response::Status(ReplicaStatus { executed, .. })) => {
                    if self.is_restored_by(executed.term) && executed.number <= self.after {
                        return Err(self.undone());
                    }
                    continue;
                }
                Some(Response::Restores(restores)) => return Ok(Summary::Restored(restores)),
                Some(Response::Record(last)) => {
                    let bytes = self.joined(last);
                    let record: Record = decode(&bytes)?;
                    let has_restore = |it: &Event| matches!(it, Event::Restored { .. });
                    let is_kept = record.effects.previous == self.after
                        && record.effects.events.iter().any(has_restore);
                    if self.is_restored_by(record.term)
                        && record.effects.previous <= self.after
                        && !is_kept
                    {
                        return Err(self.undone());
                    }
                    if record.effects.previous <= self.after && self.after < record.number {
                        (self.after, self.fruitless) = (record.number, 0);
                        self.backoff = Backoff::default();
                        (self.tried, self.gone_since) = Default::default();
                        if std::mem::replace(&mut self.term, record.term) != record.term {
                            self.is_last_resort = false;
                            self.ledger.survey_seats();
                        }
                        return Ok(Summary::Record(record.into(), bytes));
                    }
                    // A record that has been read already says nothing of the next.
                    Some(record.effects.previous).filter(|previous| *previous > self.after)
                }
                Some(Response::Refused(Refusal::RecordsGone { oldest })) => Some(oldest),
                // No other server would answer differently, as when this program must be upgraded.
                Some(Response::Refused(refusal @ Refusal::Invalid { .. })) => {
                    self.hang_up();
                    // Unless it is a replica, which was asked before the observers were known.
                    if self.observer().is_none() {
                        self.ledger.ask_for_servers().await;
                        if self.find_observers().await {
                            continue;
                        }
                    }
                    return Err(refusal.into());
                }
                _ => None,
            };
            self.tried.insert(self.seat(), oldest);
            self.gone_since = self.gone_since.or(oldest.map(|_| Instant::now()));
            self.move_on().await?;
        }
    }

    /// The number of the last record that was read.
    pub fn position(&self) -> u64 {
        self.after
    }

    /// Whether a block of `term` comes after a restore that the last record came before. A reader of
    /// summaries is told of that by the server.
    fn is_restored_by(&self, term: u64) -> bool {
        matches!(self.source, Source::Records)
            && self.term > 0
            && Restore::is_between(self.term, term)
    }

    fn undone(&mut self) -> Error {
        self.hang_up();
        let (name, block) = (self.ledger.name(), self.after);
        Refusal::invalid(format_args!(
            "{name} has been restored from a backup, which undid block {block}; read again from the \
             last block that its overview says was kept"
        ))
        .into()
    }

    /// The whole of the record whose `last` part this is.
    fn joined(&mut self, last: Bytes) -> Bytes {
        if self.parts.is_empty() {
            return last;
        }
        self.parts.extend_from_slice(&last);
        std::mem::take(&mut self.parts).into()
    }

    async fn read(&mut self) -> Option<Response> {
        if self.subscription.is_none() {
            self.parts = vec![];
            let connection = match self.observer() {
                Some(observer) => self.ledger.redialer().dialer().open(observer).await,
                None => self.ledger.connect_to(self.seat()).await,
            };
            let connection = connection.ok()?;
            if self.observer().is_some() && self.has_missed_restore(&connection).await? {
                return None;
            }
            self.rival = self.observers.clone().filter(|it| it.len() > 1).map(|observers| {
                let watch = earlier_observer(self.ledger.clone(), observers, self.seat());
                AbortOnDropHandle::new(tokio::spawn(watch))
            });
            let request = match self.source {
                Source::Records => Request::Records { after: self.after },
                Source::Summaries { restored } => {
                    Request::Summaries { after: self.after, restored }
                }
            };
            let subscription =
                self.subscription.insert(connection.subscribe(0, &request, Overflow::Wait));
            // A restored ledger has no record to send until its blocks pass the last one read.
            if matches!(self.source, Source::Records) && self.term > 0 {
                subscription.add(0, &Request::Status);
            }
        }
        self.subscription.as_mut()?.next().await.map(|(_, response)| response)
    }

    /// Whether an observer has yet to follow a restore that the known leader has been through. Its last
    /// blocks may have been given up.
    async fn has_missed_restore(&self, observer: &Connection) -> Option<bool> {
        let Access::Replicas(finder, _) = self.ledger.redialer().access() else { return None };
        let Response::Status(own) = observer.call(&Request::Status).await? else { return None };
        let term = finder.leader().borrow().as_ref().map(|leader| leader.term);
        Some(term.is_some_and(|term| Restore::is_between(own.executed.term, term)))
    }

    async fn move_on(&mut self) -> Result<()> {
        self.hang_up();
        self.turn += 1;
        self.fruitless = self.fruitless.saturating_add(1);
        self.is_last_resort = self.fruitless >= KEYS as u32 - 1;
        if let Some((oldest, seat)) = self.oldest_to_be_had() {
            (self.tried, self.turn) = (BTreeMap::new(), seat);
            return Err(Refusal::RecordsGone { oldest }.into());
        }
        if self.observer().is_none() {
            self.ledger.survey_seats();
        }
        self.ledger.pause(&mut self.backoff).await;
        Ok(())
    }

    /// The oldest record that any server has, and its place, once the next one is given up.
    fn oldest_to_be_had(&self) -> Option<(u64, usize)> {
        let gone = self.tried.iter().filter_map(|(seat, oldest)| Some(((*oldest)?, *seat)));
        let (count, seats) = (gone.clone().count(), self.servers());
        let has_waited = self.tried.len() == seats && self.gone_since?.elapsed() >= GONE_PATIENCE;
        gone.min().filter(|_| count == seats || (2 * count >= seats && has_waited))
    }

    fn hang_up(&mut self) {
        (self.subscription, self.rival) = (None, None);
    }

    /// Tells whether they have changed. Cancel-safe.
    async fn find_observers(&mut self) -> bool {
        let mut observers = match &self.choice {
            Choice::Only(server) => vec![server.clone()],
            _ => self.ledger.observers().await,
        };
        observers
            .retain(|it| !matches!(self.choice, Choice::Without(key) if it.identity == Some(key)));
        let observers = Some(observers).filter(|it| !it.is_empty());
        let is_news = observers != self.observers;
        if is_news {
            (self.observers, self.tried, self.gone_since) = (observers, BTreeMap::new(), None);
        }
        is_news
    }

    fn observer(&self) -> Option<&Endpoint> {
        self.observers.as_ref()?.get(self.seat())
    }

    fn servers(&self) -> usize {
        self.observers.as_ref().map_or_else(|| self.ledger.endpoints().len(), Vec::len)
    }

    fn seat(&self) -> usize {
        self.turn % self.servers()
    }

    fn is_at_leader(&self) -> bool {
        let Access::Replicas(finder, _) = self.ledger.redialer().access() else { return false };
        self.observers.is_none() && finder.leads(self.turn % KEYS)
    }
}

/// Waits until one of the `observers` is steadily ahead of the one `in_use`, and gives its place.
async fn earlier_observer(ledger: Ledger, observers: Vec<Endpoint>, in_use: usize) -> usize {
    let executed = async |(observer, held): (&Endpoint, &mut Option<Connection>)| {
        let asking = async {
            let connection = match held.take() {
                Some(connection) => connection,
                None => ledger.redialer().dialer().open(observer).await.ok()?,
            };
            let Response::Status(status) = connection.call(&Request::Status).await? else {
                return None;
            };
            *held = Some(connection);
            (status.role == Role::Follower).then_some(status.executed.stamp)
        };
        timeout(QUIET_MAX, asking).await.ok()?
    };
    let (mut connections, mut was_ahead) = (vec![None; observers.len()], None);
    loop {
        sleep(COMPARISON_GAP).await;
        let stamps = join_all(observers.iter().zip(&mut connections).map(&executed)).await;
        let leads = |place: &usize| {
            stamps[*place].zip(stamps[in_use]).is_some_and(|(it, own)| it.since(own) > LAG_MAX)
        };
        let ahead = (0..stamps.len()).filter(leads).max_by_key(|place| stamps[*place]);
        if let Some(place) = ahead.and(std::mem::replace(&mut was_ahead, ahead)) {
            return place;
        }
    }
}
