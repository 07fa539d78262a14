//! Keeps a history up to date, by following every ledger's records.
//!
//! Records wait in a bounded queue while a batch is written. If the disk is too slow or full, the
//! history falls behind and says so; it never holds up a ledger.

mod health;
mod upkeep;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use client::{Ledger, Summary};
use history::{History, Outline, Writer};
use host::Worker;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::sleep;
use wire::stream::Consistency::Committed;
use wire::{LedgerId, Query, Record, Refusal, Restore, Stamp, View};

pub use health::{HistoryState, HistoryStatus};
pub use upkeep::Upkeep;

use crate::Gateway;

/// Records that have been read and not yet stored.
const QUEUED_BYTES_MAX: usize = 64 << 20;
/// How long records gather between two writes.
const GATHER: Duration = Duration::from_millis(25);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Records bring new handovers at once, so this matters only after a gap or an upgrade.
const HANDOVERS_EVERY: Duration = Duration::from_secs(60);
/// The venue's newest stamp may be this old, and so earlier than the ids of a history that has just stopped.
const VENUE_CLOCK_LAG: Duration = Duration::from_secs(1);

type Queued = ((LedgerId, Record), OwnedSemaphorePermit);
/// What has gone wrong with each ledger's blocks since some were last stored.
type Troubles = Arc<Mutex<BTreeMap<LedgerId, String>>>;

#[derive(Clone)]
struct Keeper {
    gateway: Gateway,
    history: History,
    writer: Worker<Writer>,
    queue: mpsc::UnboundedSender<Queued>,
    room: Arc<Semaphore>,
    troubles: Troubles,
}

/// Stores every block until `shutdown`, and then those already read.
pub async fn keep(
    gateway: Gateway,
    mut writer: Writer,
    upkeep: Upkeep,
    shutdown: impl Future<Output = ()>,
) -> Result<(), history::Error> {
    // Either clock may be behind, so it waits a moment to hear the venue's.
    let wall_time = || Stamp(gateway.0.host.clock.wall_micros());
    if gateway.venue().now().await.is_ok_and(|theirs| theirs > wall_time()) {
        sleep(VENUE_CLOCK_LAG).await;
    }
    writer.number_from_clocks(wall_time(), gateway.venue().newest().unwrap_or_default().stamp);
    let (queue, mut queued) = mpsc::unbounded_channel();
    let keeper = Keeper {
        history: writer.history(),
        writer: gateway.0.host.worker("history", writer),
        gateway: gateway.clone(),
        queue,
        room: Arc::new(Semaphore::new(QUEUED_BYTES_MAX)),
        troubles: Troubles::default(),
    };
    let mut tasks = JoinSet::new();
    for ledger in gateway.0.followers.ledgers() {
        tasks.spawn(keeper.clone().follow(ledger.clone()));
        tasks.spawn(keeper.clone().fetch_handovers(ledger.clone()));
    }
    tasks.spawn(health::report(keeper.clone()));
    tasks.spawn(upkeep::run(keeper.clone(), upkeep));
    let mut shutdown = std::pin::pin!(shutdown);
    let mut batch: Vec<Queued> = vec![];
    loop {
        let pause = if batch.is_empty() { GATHER } else { RETRY_PAUSE };
        let stopping = tokio::select! {
            () = sleep(pause) => false,
            () = &mut shutdown => true,
        };
        batch.extend(std::iter::from_fn(|| queued.try_recv().ok()));
        let stored = keeper.store(&mut batch).await;
        if stopping {
            stored?;
            return keeper.writer.run(Writer::save).await;
        }
        if let Err(error) = stored {
            keeper.gateway.0.metrics.history_failures.inc();
            tracing::error!(%error, "the history is falling behind");
        }
    }
}

/// The venue's newest stamp. The last one stored stands still while the disk is full.
fn venue_time(gateway: &Gateway, history: &History) -> Stamp {
    let heard = gateway.venue().newest().unwrap_or_default();
    heard.stamp.max(history.coverage(LedgerId::VENUE).stamp)
}

impl Keeper {
    /// Empties `batch` into the history, or leaves it to be tried again.
    async fn store(&self, batch: &mut Vec<Queued>) -> Result<(), history::Error> {
        let (records, room): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        let (stored, records) = self.writer.run(|writer| (writer.store(&records), records)).await;
        let mut troubles = self.troubles.lock();
        match &stored {
            Ok(()) => records.iter().for_each(|(ledger, _)| drop(troubles.remove(ledger))),
            Err(error) => {
                troubles.extend(records.iter().map(|(ledger, _)| (*ledger, error.to_string())));
                batch.extend(records.into_iter().zip(room));
            }
        }
        stored
    }

    async fn follow(self, ledger: Ledger) {
        let (id, name) = (ledger.id(), ledger.name());
        let mut after = self.history.coverage(id).through;
        loop {
            let mut summaries = ledger.summaries(after, self.history.last_restore(id));
            let ended = loop {
                match summaries.next().await {
                    Ok(Summary::Record(record, bytes)) => {
                        _ = self.queue.send(((id, *record), self.room_for(bytes.len()).await));
                    }
                    Ok(Summary::Restored(restores)) => break Ok(restores),
                    Err(client::Error::Refused(Refusal::RecordsGone { oldest })) => {
                        self.note_gap(name, summaries.position(), oldest);
                        summaries.skip_to(oldest);
                    }
                    Err(error) => break Err(error),
                }
            };
            after = summaries.position();
            match ended {
                Ok(restores) => {
                    after = self.rewind(&ledger, restores).await;
                    tracing::warn!(ledger = name, after, "the ledger was restored from a backup");
                }
                Err(error) => self.pause_for(id, error).await,
            }
        }
    }

    /// Keeps the handovers of blocks that the history has not had, which later receipts need.
    async fn fetch_handovers(self, ledger: Ledger) {
        let source = ledger.id();
        loop {
            for peer in self.gateway.deployment().peers_of(source) {
                let answer = ledger.query(Query::Handovers { peer }, Committed).await;
                if let Ok(View::Handovers(all)) = answer.map(|it| it.value)
                    && !all.is_empty()
                    && let Err(error) =
                        self.writer.run(move |it| it.store_handovers(source, all)).await
                {
                    tracing::error!(%source, %error, "the history cannot store a ledger's handovers");
                }
            }
            sleep(HANDOVERS_EVERY).await;
        }
    }

    fn note_gap(&self, ledger: &str, after: u64, oldest: u64) {
        let why = "the history has a gap: no replica that answers has these blocks";
        tracing::error!(ledger, after, oldest, "{why}");
        let (inner, second) = (&self.gateway.0, wire::Span::seconds(1).0);
        crate::metrics::of_ledger(&inner.metrics.history_gap_found, ledger)
            .set((inner.host.clock.wall_micros() / second) as i64);
    }

    /// Marks what `restores` undid, once the queue is empty, and returns the block to go on from.
    async fn rewind(&self, ledger: &Ledger, restores: Vec<Restore>) -> u64 {
        let id = ledger.id();
        drop(self.room_for(QUEUED_BYTES_MAX).await);
        match self.outlines(ledger, &restores).await {
            Ok(Some(outlines)) => {
                let rewound =
                    self.writer.run(move |writer| writer.rewind(id, &restores, &outlines));
                if let Err(error) = rewound.await {
                    self.pause_for(id, error).await;
                }
            }
            Ok(None) => {}
            Err(error) => self.pause_for(id, error).await,
        }
        self.history.coverage(id).through
    }

    /// Reads the blocks that `restores` leave in doubt. `None` if the ledger is restored once more.
    async fn outlines(
        &self,
        ledger: &Ledger,
        restores: &[Restore],
    ) -> Result<Option<Vec<Outline>>, client::Error> {
        let (blocks, mut outlines) = (self.history.in_doubt(ledger.id(), restores), vec![]);
        let mut summaries = ledger.summaries(blocks.after, restores.last().copied());
        while summaries.position() < blocks.through {
            match summaries.next().await {
                Ok(Summary::Record(record, _)) => outlines.push(Outline::from(&*record)),
                Ok(Summary::Restored(_)) => return Ok(None),
                // A backup has no records from before its snapshot, and those blocks had committed.
                Err(client::Error::Refused(Refusal::RecordsGone { oldest })) => {
                    summaries.skip_to(oldest)
                }
                Err(error) => return Err(error),
            }
        }
        if outlines.is_empty()
            && summaries.position() == blocks.through
            && let Some(restore) = restores.last()
        {
            let age = ledger.overview().await?.at.stamp.since(restore.stamp);
            outlines.extend(Outline::of_dropped(blocks, age));
        }
        Ok(Some(outlines))
    }

    async fn room_for(&self, bytes: usize) -> OwnedSemaphorePermit {
        let taken = self.room.clone().acquire_many_owned(bytes.min(QUEUED_BYTES_MAX) as u32);
        taken.await.expect("the room is never closed")
    }

    async fn pause_for(&self, ledger: LedgerId, error: impl std::error::Error) {
        tracing::error!(%ledger, %error, "the history cannot follow a ledger");
        self.troubles.lock().insert(ledger, error.to_string());
        sleep(RETRY_PAUSE).await;
    }
}
