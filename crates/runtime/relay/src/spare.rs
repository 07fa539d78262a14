//! Tells when another relay keeps getting there first, so that this one is only a spare on a lane.
//!
//! Each copy of a proof costs the destination's leader a read and an answer, on its busiest thread.
//! So a spare delivers seldom, with what has gathered joined into one run. Its first proof that is
//! news puts it back in service.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

/// A relay that is first one time in three loses this many in a row once in 650 tries.
const DUPLICATES_MIN: u32 = 16;
/// The gap between a spare's deliveries, and so the most that the loss of the first relay costs.
const SPARE_GAP: Duration = Duration::from_millis(20);

/// One lane's duplicates in a row. Clones share the count.
#[derive(Clone, Default)]
pub(crate) struct Duplicates(Arc<AtomicU32>);

impl Duplicates {
    pub fn count(&self, is_news: bool) {
        let count = if is_news { 0 } else { self.0.load(Relaxed).saturating_add(1) };
        self.0.store(count, Relaxed);
    }

    pub fn reset(&self) {
        self.0.store(0, Relaxed);
    }

    /// The time to leave between two proofs.
    pub fn gap(&self) -> Duration {
        if self.0.load(Relaxed) >= DUPLICATES_MIN { SPARE_GAP } else { Duration::ZERO }
    }
}
