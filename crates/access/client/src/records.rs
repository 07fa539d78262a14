//! Every committed block of a ledger, in order, from whichever replica will serve it.
//!
//! Each record names the block before it, so a reader either gets them all or is told it cannot.
//! The leader is asked only when no follower will do, and a follower that lags is left.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use wire::stream::{Request, Response};
use wire::{Event, KEYS, Record, Refusal, ReplicaStatus, Restore, Stamp, decode};

use crate::backoff::Backoff;
use crate::lateness::{MoveCost, earlier_follower};
use crate::redial::Access;
use crate::{Error, Ledger, Overflow, Result, Subscription};

/// A leader cuts a block every `pace`, so a replica this quiet is behind, paused or cut off.
const QUIET_MIN: Duration = Duration::from_millis(500);
/// The wait doubles up to this each time, so that a slow path still makes progress.
const QUIET_MAX: Duration = Duration::from_secs(8);

/// A reader of one ledger's records, on a connection of its own.
pub struct Records {
    ledger: Ledger,
    after: u64,
    source: Source,
    subscription: Option<Subscription>,
    /// What that subscription has sent so far of a large record.
    parts: Vec<u8>,
    /// Ends with the seat of a follower that is ahead of the one being read.
    rival: Option<AbortOnDropHandle<usize>>,
    /// Counts the replicas tried; the one being read is this, modulo their number.
    turn: usize,
    /// Replicas tried since the last record.
    fruitless: u32,
    /// Whether the replica being read was tried after all the others had failed.
    is_last_resort: bool,
    /// The term of the last record.
    term: u64,
    /// By seat, the oldest record of each replica in a row that no longer has the next one.
    gone: BTreeMap<usize, u64>,
    backoff: Backoff,
}

#[derive(Clone, Copy)]
enum Source {
    Records,
    Summaries { restored: Option<Stamp> },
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

impl Summaries {
    /// Waits and fails as [`Records::next`] does.
    pub async fn next(&mut self) -> Result<Summary> {
        self.0.step().await
    }

    /// The number of the last block that was read.
    pub fn position(&self) -> u64 {
        self.0.after
    }
}

impl Ledger {
    /// The records of all blocks numbered above `after`.
    pub fn records(&self, after: u64) -> Records {
        self.reader(after, Source::Records)
    }

    /// The same for a history, which knows of the ledger's restores up to `last_restore`.
    pub fn summaries(&self, after: u64, last_restore: Option<Restore>) -> Summaries {
        let restored = last_restore.map(|restore| restore.stamp);
        Summaries(self.reader(after, Source::Summaries { restored }))
    }

    fn reader(&self, after: u64, source: Source) -> Records {
        let turn = self.redialer().dialer().host.random.range(0..KEYS as u64) as usize;
        let (subscription, fruitless, is_last_resort, term, gone, backoff) = Default::default();
        let ledger = self.clone();
        Records {
            ledger,
            after,
            source,
            subscription,
            parts: vec![],
            rival: None,
            turn,
            fruitless,
            is_last_resort,
            term,
            gone,
            backoff,
        }
    }
}

impl Records {
    /// Waits through any outage. Fails with `records_gone` once every replica has pruned the next
    /// record, and with `invalid` if a restore has undone the last one that it gave. Cancel-safe.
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
            if let Some(Ok(seat)) = self
                .rival
                .take_if(|it| it.is_finished() && self.parts.is_empty())
                .and_then(|it| it.now_or_never())
            {
                (self.subscription, self.turn) = (None, seat);
            }
            if !self.is_last_resort && self.is_at_leader() {
                (self.subscription, self.turn) = (None, self.turn + 1);
            }
            let rounds = self.fruitless / KEYS as u32;
            let quiet = QUIET_MIN.saturating_mul(1 << rounds.min(8)).min(QUIET_MAX);
            match timeout(quiet, self.read()).await.ok().flatten() {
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
                    let record: Record =
                        decode(&bytes).map_err(|_| Error::Protocol { expected: "a record" })?;
                    let has_restore = |it: &Event| matches!(it, Event::Restored { .. });
                    if self.is_restored_by(record.term)
                        && record.effects.previous <= self.after
                        && !record.effects.events.iter().any(has_restore)
                    {
                        return Err(self.undone());
                    }
                    if record.effects.previous <= self.after && self.after < record.number {
                        (self.after, self.fruitless) = (record.number, 0);
                        self.backoff = Backoff::default();
                        self.gone.clear();
                        if std::mem::replace(&mut self.term, record.term) != record.term {
                            self.is_last_resort = false;
                            self.survey();
                        }
                        return Ok(Summary::Record(record.into(), bytes));
                    }
                    self.gone.insert(self.seat(), record.effects.previous);
                }
                Some(Response::Refused(Refusal::RecordsGone { oldest })) => {
                    self.gone.insert(self.seat(), oldest);
                }
                _ => self.gone.clear(),
            }
            self.move_on().await?;
        }
    }

    /// The number of the last record that was read.
    pub fn position(&self) -> u64 {
        self.after
    }

    /// Whether a block of `term` comes after a restore that the last record came before. A reader of
    /// summaries is told of that by the replica.
    fn is_restored_by(&self, term: u64) -> bool {
        matches!(self.source, Source::Records)
            && self.term > 0
            && Restore::is_between(self.term, term)
    }

    fn undone(&mut self) -> Error {
        self.subscription = None;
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
            self.rival = self.watch_for_rival();
            let endpoint = &self.ledger.credible_endpoint(self.seat()).await;
            let connection = self.ledger.redialer().dialer().open(endpoint).await.ok()?;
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

    async fn move_on(&mut self) -> Result<()> {
        self.subscription = None;
        self.turn += 1;
        self.fruitless = self.fruitless.saturating_add(1);
        self.is_last_resort = self.fruitless >= KEYS as u32 - 1;
        if self.gone.len() >= self.ledger.endpoints().len() {
            let oldest = std::mem::take(&mut self.gone).into_values().min().unwrap_or_default();
            return Err(Refusal::RecordsGone { oldest }.into());
        }
        self.survey();
        self.ledger.pause(&mut self.backoff).await;
        Ok(())
    }

    fn watch_for_rival(&self) -> Option<AbortOnDropHandle<usize>> {
        let Access::Replicas(finder, _) = self.ledger.redialer().access() else { return None };
        let (finder, seat) = (finder.clone(), self.seat());
        let watch =
            async move { earlier_follower(&finder, seat, || Some(MoveCost::RECORDS)).await };
        Some(AbortOnDropHandle::new(tokio::spawn(watch)))
    }

    fn seat(&self) -> usize {
        self.turn % self.ledger.endpoints().len()
    }

    fn is_at_leader(&self) -> bool {
        matches!(self.ledger.redialer().access(), Access::Replicas(finder, _) if finder.leads(self.turn % KEYS))
    }

    /// Finds out who leads, and whether a replica has been replaced.
    fn survey(&self) {
        if let Access::Replicas(finder, _) = self.ledger.redialer().access() {
            finder.survey();
        }
    }
}
