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
use wire::{KEYS, Record, Refusal, decode};

use crate::backoff::Backoff;
use crate::lateness::{Stake, earlier_follower};
use crate::line::Route;
use crate::{Error, Ledger, Overflow, Result, Subscription};

/// A leader cuts a block every `pace`, so a replica this quiet is behind, paused or cut off.
const QUIET_MIN: Duration = Duration::from_millis(500);
/// The wait doubles up to this each time, so that a slow path still makes progress.
const QUIET_MAX: Duration = Duration::from_secs(8);

/// A reader of one ledger's records, on a connection of its own.
pub struct Records {
    ledger: Ledger,
    after: u64,
    subscription: Option<Subscription>,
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

impl Ledger {
    /// The records of all blocks numbered above `after`.
    pub fn records(&self, after: u64) -> Records {
        let turn = self.line().dialer().host.random.range(0..KEYS as u64) as usize;
        let (subscription, fruitless, is_last_resort, term, gone, backoff) = Default::default();
        let ledger = self.clone();
        Records {
            ledger,
            after,
            subscription,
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
    /// record. Cancel-safe.
    pub async fn next(&mut self) -> Result<Record> {
        Ok(self.next_with_bytes().await?.0)
    }

    /// The same, with the record's encoding.
    pub async fn next_with_bytes(&mut self) -> Result<(Record, Bytes)> {
        loop {
            if let Some(Ok(seat)) =
                self.rival.take_if(|it| it.is_finished()).and_then(|it| it.now_or_never())
            {
                (self.subscription, self.turn) = (None, seat);
            }
            if !self.is_last_resort && self.is_at_leader() {
                (self.subscription, self.turn) = (None, self.turn + 1);
            }
            let rounds = self.fruitless / KEYS as u32;
            let quiet = QUIET_MIN.saturating_mul(1 << rounds.min(8)).min(QUIET_MAX);
            match timeout(quiet, self.read()).await.ok().flatten() {
                Some(Response::Record(bytes)) => {
                    let record: Record =
                        decode(&bytes).map_err(|_| Error::Protocol { expected: "a record" })?;
                    if record.effects.previous <= self.after && self.after < record.number {
                        (self.after, self.fruitless) = (record.number, 0);
                        self.backoff = Backoff::default();
                        self.gone.clear();
                        if std::mem::replace(&mut self.term, record.term) != record.term {
                            self.is_last_resort = false;
                            self.survey();
                        }
                        return Ok((record, bytes));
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

    async fn read(&mut self) -> Option<Response> {
        if self.subscription.is_none() {
            self.rival = self.watch_for_rival();
            let endpoint = &self.ledger.credible_endpoint(self.seat()).await;
            let connection = self.ledger.line().dialer().open(endpoint).await.ok()?;
            let request = Request::Records { after: self.after };
            self.subscription = Some(connection.subscribe(0, &request, Overflow::Wait));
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
        let Route::Replicas(finder, _) = self.ledger.line().route() else { return None };
        let (finder, seat) = (finder.clone(), self.seat());
        let watch = async move { earlier_follower(&finder, seat, || Some(Stake::RECORDS)).await };
        Some(AbortOnDropHandle::new(tokio::spawn(watch)))
    }

    fn seat(&self) -> usize {
        self.turn % self.ledger.endpoints().len()
    }

    fn is_at_leader(&self) -> bool {
        matches!(self.ledger.line().route(), Route::Replicas(finder, _) if finder.leads(self.turn % KEYS))
    }

    /// Finds out who leads, and whether a replica has been replaced.
    fn survey(&self) {
        if let Route::Replicas(finder, _) = self.ledger.line().route() {
            finder.survey();
        }
    }
}
