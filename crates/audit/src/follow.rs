//! Observes a live deployment through the public client, with no keys of its own.
//!
//! It reads each ledger's records twice over, from replicas drawn at random. It also sends the
//! venue a harmless command twice a second: that is what ties the venue's blocks to real heights.

use std::collections::VecDeque;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use client::{At, Client, Error, Ledger, Records, Result};
use futures::FutureExt;
use futures::future::try_join_all;
use futures::stream::{self, Stream, StreamExt};
use host::Host;
use tokio::sync::mpsc::Sender;
use wire::stream::Consistency;
use wire::*;

use crate::{Moment, Observation, Reading};

const READERS_PER_LEDGER: usize = 2;
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// How many recently active traders on each ledger have their accounts compared at the end.
const TRADERS_SAMPLED: usize = 200;

/// Sends `sink` all that an [`Auditor`](crate::Auditor) needs to check the deployment up to now,
/// and then on until `stop`. It also ends early if `sink` closes.
///
/// It starts after the blocks that the auditor has `received`, and fails if what follows them has
/// been pruned. With none, it starts from founding or from the oldest records that are kept.
pub async fn follow(
    host: &Host,
    client: &Client,
    received: &[u64],
    sink: Sender<Observation>,
    stop: impl Future<Output = ()>,
) -> Result<()> {
    let starts =
        client.ledgers().iter().zip(received).map(|(it, after)| Progress::start(it, *after));
    let progress = try_join_all(starts).await?;
    let mut follower = Follower { host, client, sink, progress };
    follower.keep_up(stop).await?;
    follower.read_views().await?;
    follower.complete().await
}

struct Follower<'a> {
    host: &'a Host,
    client: &'a Client,
    sink: Sender<Observation>,
    progress: Vec<Progress>,
}

/// How far one ledger has been read.
struct Progress {
    newest: u64,
    /// The newest block that something already observed depends on.
    needed: u64,
    traders: VecDeque<Key>,
}

impl Progress {
    async fn start(ledger: &Ledger, received: u64) -> Result<Self> {
        let needed = ledger.overview().await?.at.number;
        let mut newest = received;
        loop {
            match ledger.records(newest).next().await {
                Ok(_) => return Ok(Self { newest, needed, traders: VecDeque::new() }),
                // The oldest records are about to be pruned too, so start well clear of them.
                Err(Error::Refused(Refusal::RecordsGone { oldest }))
                    if received == 0 && oldest > newest =>
                {
                    newest = oldest.midpoint(needed.max(oldest));
                }
                Err(error) => return Err(error),
            }
        }
    }
}

impl Follower<'_> {
    async fn keep_up(&mut self, stop: impl Future<Output = ()>) -> Result<()> {
        let readers = self.client.ledgers().iter().flat_map(|ledger| {
            let after = self.progress[ledger.id().index()].newest;
            (0..READERS_PER_LEDGER)
                .map(move |_| records(ledger.id(), ledger.records(after)).boxed())
        });
        let mut readers = stream::select_all(readers);
        let mut probes = pin!(probes(self.host, self.client));
        let mut stop = pin!(stop.fuse());
        let present: Vec<u64> = self.progress.iter().map(|progress| progress.needed).collect();
        let mut stopped = false;
        while !self.sink.is_closed() {
            if stopped && self.progress.iter().zip(&present).all(|(it, block)| it.newest >= *block)
            {
                break;
            }
            tokio::select! {
                Some((ledger, record)) = readers.next() => self.take(ledger, record?).await,
                Some(probe) = probes.next() => self.send(probe).await,
                () = &mut stop => stopped = true,
            }
        }
        Ok(())
    }

    /// No records flow meanwhile, so the model has not passed the blocks that these name.
    async fn read_views(&mut self) -> Result<()> {
        for ledger in self.client.ledgers() {
            let traders = self.progress[ledger.id().index()].traders.iter().copied();
            let queries: Vec<Query> = match ledger.id() {
                LedgerId::VENUE => {
                    let accounts =
                        traders.chain([Key::FUND]).map(|account| Query::Account { account });
                    accounts.chain([Query::Risk]).collect()
                }
                _ => {
                    traders.map(|owner| Query::Holdings { owner }).chain([Query::Supply]).collect()
                }
            };
            let asked = Some(now(self.host));
            let read = async |query: Query| {
                let At { at, value: view } =
                    ledger.query(query.clone(), Consistency::Linearizable).await?;
                Ok::<_, Error>(Reading { ledger: ledger.id(), query, asked, at, view })
            };
            for reading in try_join_all(queries.into_iter().map(read)).await? {
                self.need(reading.ledger, reading.at.number);
                self.send(Observation::Read(reading.into())).await;
            }
        }
        Ok(())
    }

    /// Reads exactly the records that are still needed. Each may need others, but only earlier ones.
    async fn complete(&mut self) -> Result<()> {
        let after = |ledger: &Ledger| ledger.records(self.progress[ledger.id().index()].newest);
        let mut readers: Vec<Records> = self.client.ledgers().iter().map(after).collect();
        while !self.sink.is_closed()
            && let Some(behind) = self.progress.iter().position(|it| it.newest < it.needed)
        {
            let record = readers[behind].next_with_bytes().await?;
            self.take(LedgerId(behind as u16), record).await;
        }
        Ok(())
    }

    async fn take(&mut self, ledger: LedgerId, (record, encoded): (Record, Bytes)) {
        for proof in &record.block.proofs {
            let Checkpoint { source, block, .. } = proof.certificate.checkpoint;
            self.need(source, block);
        }
        let Progress { newest, traders, .. } = &mut self.progress[ledger.index()];
        *newest = record.number.max(*newest);
        if let Some(signed) = record.block.commands.last()
            && !traders.contains(&signed.command.signer)
        {
            traders.push_front(signed.command.signer);
            traders.truncate(TRADERS_SAMPLED);
        }
        self.send(Observation::Record { ledger, at: now(self.host), encoded }).await;
    }

    fn need(&mut self, ledger: LedgerId, block: u64) {
        if let Some(progress) = self.progress.get_mut(ledger.index()) {
            progress.needed = progress.needed.max(block);
        }
    }

    async fn send(&self, observation: Observation) {
        // A sink that has closed ends the loops above.
        let _ = self.sink.send(observation).await;
    }
}

fn records(
    ledger: LedgerId,
    reader: Records,
) -> impl Stream<Item = (LedgerId, Result<(Record, Bytes)>)> {
    stream::unfold(reader, move |mut reader| async move {
        Some(((ledger, reader.next_with_bytes().await), reader))
    })
}

/// Asks, with a throwaway key, for the release of a lien that cannot exist. The venue's refusal
/// changes nothing, and names a block that was stamped after the command was sent.
fn probes(host: &Host, client: &Client) -> impl Stream<Item = Observation> {
    let probe = async move |key: &SecretKey| {
        let lien = LienId { ledger: LedgerId::VENUE, serial: 0 };
        let signed = client.venue().sign(key, Action::Release { lien, amount: None }).await.ok()?;
        let (command, sent) = (signed.command.clone(), now(host));
        let receipt = client.venue().submit(signed).await.ok()?;
        Some(Observation::acknowledged(&command, sent, &receipt))
    };
    let attempts =
        stream::unfold(SecretKey::from_seed(host.random.bytes()), move |key| async move {
            tokio::time::sleep(PROBE_INTERVAL).await;
            Some((probe(&key).await, key))
        });
    attempts.filter_map(std::future::ready)
}

fn now(host: &Host) -> Moment {
    Moment(host.clock.boot_micros())
}
