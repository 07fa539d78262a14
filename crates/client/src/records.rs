//! Every committed block of a ledger, in order, from whichever replica will serve it.
//!
//! Each record names the block before it, so a reader either gets them all or is told it cannot.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::timeout;
use wire::stream::{Request, Response};
use wire::{Record, Refusal, decode};

use crate::backoff::Backoff;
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
    /// Counts the replicas tried; the one being read is this, modulo their number.
    turn: usize,
    /// Replicas tried since the last record.
    fruitless: u32,
    /// The oldest record of each replica in a row that no longer has the next one.
    gone: Vec<u64>,
    backoff: Backoff,
}

impl Ledger {
    /// The records of all blocks numbered above `after`.
    pub fn records(&self, after: u64) -> Records {
        let turn = self.line().dialer().host.random.range(0..wire::KEYS as u64) as usize;
        let (ledger, backoff) = (self.clone(), Backoff::default());
        Records { ledger, after, subscription: None, turn, fruitless: 0, gone: vec![], backoff }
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
            let rounds = self.fruitless / wire::KEYS as u32;
            let quiet = QUIET_MIN.saturating_mul(1 << rounds.min(8)).min(QUIET_MAX);
            match timeout(quiet, self.read()).await.ok().flatten() {
                Some(Response::Record(bytes)) => {
                    let record: Record =
                        decode(&bytes).map_err(|_| Error::Protocol { expected: "a record" })?;
                    if record.effects.previous <= self.after && self.after < record.number {
                        (self.after, self.fruitless) = (record.number, 0);
                        self.backoff = Backoff::default();
                        self.gone.clear();
                        return Ok((record, bytes));
                    }
                    self.gone.push(record.effects.previous);
                }
                Some(Response::Refused(Refusal::RecordsGone { oldest })) => self.gone.push(oldest),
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
            let endpoints = self.ledger.endpoints();
            let endpoint = &endpoints[self.turn % endpoints.len()];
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
        if self.gone.len() >= self.ledger.endpoints().len() {
            let oldest = self.gone.drain(..).min().unwrap_or_default();
            return Err(Refusal::RecordsGone { oldest }.into());
        }
        if let Route::Replicas(finder, _) = self.ledger.line().route() {
            finder.survey(); // The replica may have been replaced.
        }
        self.ledger.pause(&mut self.backoff).await;
        Ok(())
    }
}
