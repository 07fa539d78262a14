//! How long an election must wait for disks.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A round of voting takes three syncs in a row, and so does a term's first entry. This leaves one spare.
const SYNCS_PER_STEP: u32 = 4;
/// A longer write is taken for a stall that has passed.
const SYNC_MAX: Duration = Duration::from_secs(3);

/// How long the last write to this replica's log took. Its peers' disks are taken to be alike.
#[derive(Clone, Default)]
pub(crate) struct SyncTime(Arc<Mutex<Latest>>);

#[derive(Default)]
struct Latest {
    write: Option<Range<Instant>>,
    pause: Option<Range<Instant>>,
}

impl SyncTime {
    /// Times a write from now until the result is called.
    pub fn begin(&self) -> impl FnOnce() + use<> {
        let (latest, began) = (self.0.clone(), Instant::now());
        move || latest.lock().write = Some(began..Instant::now())
    }

    /// This process may not have run `since` then, which says nothing of the disk.
    pub fn was_paused(&self, since: Instant) {
        self.0.lock().pause = Some(since..Instant::now());
    }

    /// What the disks may add to a round of voting, or to a term's first entry.
    pub fn allowance(&self) -> Duration {
        let Latest { write: Some(write), pause } = &*self.0.lock() else { return Duration::ZERO };
        let paused = pause.as_ref().map_or(Duration::ZERO, |pause| {
            pause.end.min(write.end).saturating_duration_since(pause.start.max(write.start))
        });
        SYNCS_PER_STEP * (write.end - write.start - paused).min(SYNC_MAX)
    }
}
