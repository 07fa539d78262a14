//! When this replica was last asked for what only a leader can do.
//!
//! A leader that gets no such calls while its followers turn them away is out of its clients' reach.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Microseconds for which a call counts. A client that waits for a leader calls four times as often.
const RECENT: u64 = 1_000_000;

#[derive(Default)]
pub struct Callers {
    pub commands: LastCall,
    pub relays: LastCall,
}

/// Until when it counts, in boot-time microseconds.
#[derive(Default)]
pub struct LastCall(AtomicU64);

impl LastCall {
    pub fn note(&self, now: u64) {
        self.0.store(now + RECENT, Relaxed);
    }

    pub fn is_recent(&self, now: u64) -> bool {
        now < self.0.load(Relaxed)
    }
}
