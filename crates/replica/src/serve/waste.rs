//! Slows a connection down if too much of its time goes on calls that achieve nothing.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use host::Clock;
use tokio::time::sleep;

use crate::limits::WASTE_ONE_IN;

/// How far a connection's wasted time may run ahead before it is made to wait, in microseconds.
const WASTE_BURST: u64 = 100_000;

/// One connection's budget, which only its own task spends.
pub struct WasteBudget {
    clock: Arc<dyn Clock>,
    /// When the time that the connection has wasted will have been made up for.
    forgiven_at: AtomicU64,
}

impl WasteBudget {
    pub fn new(clock: Arc<dyn Clock>) -> Self {
        Self { clock, forgiven_at: AtomicU64::new(0) }
    }

    /// Counts `wasted` microseconds, and waits for as long as the budget is overdrawn.
    pub async fn make_up_for(&self, wasted: u64) {
        let now = self.clock.boot_micros();
        let forgiven_at = self.forgiven_at.load(Relaxed).max(now) + wasted * WASTE_ONE_IN;
        self.forgiven_at.store(forgiven_at, Relaxed);
        if let Some(excess) = forgiven_at.checked_sub(now + WASTE_BURST) {
            sleep(Duration::from_micros(excess)).await;
        }
    }
}
