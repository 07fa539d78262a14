//! Keeps the records within their bound, by turning the oldest file of them into summaries.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use wire::{Span, Stamp};

use super::Archive;
use super::shelf::Contents;
use super::summaries::{Held, oldest_stamp};

/// While summaries cannot be written, records may pass their bound by this much. Beyond it they go
/// anyway, since the log needs the disk more.
const SPARE_BYTES: u64 = 256 << 20;
const RETRY_REST: Duration = Duration::from_secs(1);

impl Archive {
    /// Runs for ever, on a thread of its own, so that new records never wait for it.
    pub(super) async fn prune(self: Arc<Self>) {
        let mut changes = self.contents.subscribe();
        // The oldest record when the summaries were last seen to, and the oldest stamp of either.
        let mut seen: Option<(u64, Option<Stamp>)> = None;
        loop {
            let records = changes.borrow_and_update().clone();
            if let Some(records) = records.filter(|it| it.last > it.oldest()) {
                let through = records.first_excess(self.bytes_max);
                let is_unseen = seen.is_none_or(|(oldest, _)| oldest != records.oldest())
                    || self.summaries.lock().is_none();
                if through.is_some() || is_unseen {
                    let through = through.unwrap_or(records.oldest());
                    let (is_kept, stamp) = self.clone().summarise(records.clone(), through).await;
                    if !is_kept && records.bytes() <= self.bytes_max.saturating_add(SPARE_BYTES) {
                        sleep(RETRY_REST).await;
                        continue;
                    }
                    seen = Some((through, stamp));
                    self.clone().drop_before(through).await;
                }
                self.report(&records, seen.and_then(|(_, stamp)| stamp));
            }
            _ = changes.changed().await;
        }
    }

    /// Returns whether they were written, and the stamp of the oldest block that a history can still read.
    async fn summarise(
        self: Arc<Self>,
        records: Arc<Contents>,
        through: u64,
    ) -> (bool, Option<Stamp>) {
        let pruner = self.pruner.clone();
        let added = pruner.run(move |()| {
            // It is locked until the result is shown, so that nothing is shown after it was cleared.
            let mut summaries = self.summariser.lock();
            let Some(summaries) = summaries.as_mut() else { return (false, None) };
            let held = summaries.add(&records, through);
            let is_kept = held.is_ok();
            let oldest = held.as_ref().ok().and_then(|held| oldest_stamp(&held.contents));
            match held {
                Ok(held) => *self.summaries.lock() = Some(held),
                Err(error) => {
                    self.metrics.records.failures.inc();
                    tracing::error!(%error, "cannot keep summaries; a history must ask another replica");
                }
            }
            (is_kept, oldest.or_else(|| oldest_stamp(&records)))
        });
        added.await
    }

    async fn drop_before(self: Arc<Self>, block: u64) {
        let writer = self.writer.clone();
        writer.run(move |()| drop(self.write(|shelf| shelf.drop_before(block)))).await;
    }

    /// Estimates how long an outage of a history the disk covers, at the traffic that it has seen.
    fn report(&self, records: &Contents, oldest: Option<Stamp>) {
        let size = |held: Held| (held.contents.bytes(), held.bytes_max);
        let (bytes, bytes_max) = self.summaries.lock().clone().map_or((0, 0), size);
        self.metrics.records.gaps.set(records.gaps().len() as i64);
        let age = oldest.map_or(Span(0), |oldest| self.newest.lock().since(oldest));
        let room =
            self.bytes_max.saturating_add(bytes_max) as f64 / (records.bytes() + bytes) as f64;
        self.metrics.records.history_kept_seconds.set((age.0 as f64 / 1e6 * room.max(1.0)) as i64);
        self.metrics.records.summary_bytes.set(bytes as i64);
        self.metrics.records.summary_bytes_max.set(bytes_max as i64);
    }
}
