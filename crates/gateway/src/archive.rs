//! Keeps a history up to date, by following every ledger's records.
//!
//! Records wait in a bounded queue while a batch is written. If the disk is too slow or full, the
//! history falls behind and says so; it never holds up a ledger.

use std::sync::Arc;
use std::time::Duration;

use client::Ledger;
use history::Writer;
use host::Worker;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::sleep;
use wire::{LedgerId, Record, Refusal};

use crate::Gateway;
use crate::metrics::of_ledger;

/// Records that have been read and not yet stored.
const QUEUED_BYTES_MAX: usize = 64 << 20;
/// How long records gather between two writes.
const GATHER: Duration = Duration::from_millis(25);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

type Queued = ((LedgerId, Record), OwnedSemaphorePermit);

/// Stores every block until `shutdown`, and then those already read.
pub async fn keep(
    gateway: Gateway,
    writer: Writer,
    shutdown: impl Future<Output = ()>,
) -> Result<(), history::Error> {
    let (queue, mut queued) = mpsc::unbounded_channel();
    let (room, mut readers) = (Arc::new(Semaphore::new(QUEUED_BYTES_MAX)), JoinSet::new());
    for (ledger, coverage) in gateway.0.followers.ledgers().iter().zip(writer.history().coverage()?)
    {
        readers.spawn(follow(ledger.clone(), coverage.through, room.clone(), queue.clone()));
    }
    let writer = gateway.0.host.worker("history", writer);
    let mut shutdown = std::pin::pin!(shutdown);
    let mut batch: Vec<Queued> = vec![];
    loop {
        let pause = if batch.is_empty() { GATHER } else { RETRY_PAUSE };
        let stopping = tokio::select! {
            () = sleep(pause) => false,
            () = &mut shutdown => true,
        };
        batch.extend(std::iter::from_fn(|| queued.try_recv().ok()));
        let stored = store(&gateway, &writer, &mut batch).await;
        if stopping {
            stored?;
            return writer.run(Writer::save).await;
        }
        if let Err(error) = stored {
            gateway.0.metrics.history_failures.inc();
            tracing::error!(%error, "the history is falling behind");
        }
    }
}

/// Empties `batch` into the history, or leaves it to be tried again.
async fn store(
    gateway: &Gateway,
    writer: &Worker<Writer>,
    batch: &mut Vec<Queued>,
) -> Result<(), history::Error> {
    let (records, room): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
    let stored = writer.run(move |writer| {
        match writer.store(&records).and_then(|()| writer.history().coverage()) {
            Ok(coverage) => Ok(coverage),
            Err(error) => Err((error, records)),
        }
    });
    let coverage = stored.await.map_err(|(error, records)| {
        batch.extend(records.into_iter().zip(room));
        error
    })?;
    for (ledger, coverage) in gateway.0.followers.ledgers().iter().zip(coverage) {
        let metrics = &gateway.0.metrics;
        of_ledger(&metrics.history_through, ledger.name()).set(coverage.through as i64);
        of_ledger(&metrics.history_gaps, ledger.name()).set(coverage.gaps.len() as i64);
    }
    Ok(())
}

async fn follow(
    ledger: Ledger,
    after: u64,
    room: Arc<Semaphore>,
    queue: mpsc::UnboundedSender<Queued>,
) {
    let mut records = ledger.records(after);
    loop {
        match records.next_with_bytes().await {
            Ok((record, bytes)) => {
                let taken =
                    room.clone().acquire_many_owned(bytes.len().min(QUEUED_BYTES_MAX) as u32);
                let taken = taken.await.expect("the room is never closed");
                let _ = queue.send(((ledger.id(), record), taken));
            }
            Err(client::Error::Refused(Refusal::RecordsGone { oldest })) => {
                let after = records.position();
                tracing::error!(
                    ledger = ledger.name(),
                    after,
                    oldest,
                    "the history has a gap: no replica has these blocks"
                );
                records = ledger.records(oldest.max(after));
            }
            Err(error) => {
                tracing::error!(ledger = ledger.name(), %error, "records could not be read");
                sleep(RETRY_PAUSE).await;
                records = ledger.records(records.position());
            }
        }
    }
}
