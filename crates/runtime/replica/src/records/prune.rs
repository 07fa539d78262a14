//! Keeps the records within their bound, by turning the oldest file of them into summaries.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use wire::{Span, Stamp};

use super::shelf::Contents;
use super::summaries::{Held, oldest_stamp};
use super::{Archive, Era};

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
        let mut was_empty = true;
        loop {
            let (era, records) = (self.era(), changes.borrow_and_update().clone());
            if let Some(records) = records {
                let through = records.first_excess(self.bytes_max);
                let is_empty = records.segments.is_empty();
                let is_unseen = seen.is_none_or(|(oldest, _)| oldest != records.oldest())
                    || std::mem::replace(&mut was_empty, is_empty) && !is_empty
                    || self.summaries.lock().is_none();
                if through.is_some() || is_unseen {
                    let archive = self.clone();
                    match self.pruner.run(move |()| archive.summarise(era)).await {
                        Some(start) => seen = Some(start),
                        None if self.era() != era => continue,
                        None => {
                            sleep(RETRY_REST).await;
                            continue;
                        }
                    }
                }
                self.report(&records, seen.and_then(|(_, stamp)| stamp));
            }
            _ = changes.changed().await;
        }
    }

    /// Replaces the oldest file of records by summaries, if it is past the bound. Gives the block before the
    /// oldest record, and the stamp of the oldest that a history can still read, unless it must try again.
    ///
    /// It is one job, since whatever else opens the summaries ends them at the oldest record.
    fn summarise(&self, era: Era) -> Option<(u64, Option<Stamp>)> {
        let records = &*self.contents.borrow().clone()?;
        let through = records.first_excess(self.bytes_max).unwrap_or(records.oldest());
        // It is locked until the result is shown, so that nothing is shown after it was cleared.
        let mut summaries = self.summariser.lock();
        // They may have been cut back since.
        (self.era() == era).then_some(())?;
        let oldest = match summaries.add(records, through) {
            Ok(held) => {
                let oldest = oldest_stamp(&held.contents);
                *self.summaries.lock() = Some(held);
                oldest
            }
            Err(error) => {
                self.metrics.records.failures.inc();
                tracing::error!(%error, "cannot keep summaries; a history must ask another observer");
                (records.bytes() > self.bytes_max.saturating_add(SPARE_BYTES)).then_some(None)?
            }
        };
        drop(summaries);
        drop(
            self.write(|shelf| if self.era() == era { shelf.drop_before(through) } else { Ok(()) }),
        );
        Some((through, oldest.or_else(|| oldest_stamp(records))))
    }

    /// Estimates how long an outage of a history the disk covers, at the traffic that it has seen.
    fn report(&self, records: &Contents, oldest: Option<Stamp>) {
        let size = |held: Held| (held.contents.bytes(), held.bytes_max);
        let (bytes, bytes_max) = self.summaries.lock().clone().map_or((0, 0), size);
        let age = oldest.map_or(Span(0), |oldest| self.newest.lock().since(oldest));
        let room =
            self.bytes_max.saturating_add(bytes_max) as f64 / (records.bytes() + bytes) as f64;
        self.metrics.records.history_kept_seconds.set((age.0 as f64 / 1e6 * room.max(1.0)) as i64);
        self.metrics.records.summary_bytes.set(bytes as i64);
        self.metrics.records.summary_bytes_max.set(bytes_max as i64);
    }
}
