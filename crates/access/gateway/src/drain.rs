//! A planned stop, in which every command that was sent on to a ledger gets its answer.
//!
//! The listeners close first, so that a successor can bind them. Each connection learns of the stop
//! from its [`Permit`](crate::Permit), starts no more calls, answers those it has, and closes.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::Gateway;
use crate::limits::DRAIN_TIME_MAX;

/// How often the open connections are counted.
const POLL: Duration = Duration::from_millis(5);

impl Gateway {
    /// Stops serving. It returns once every connection has closed, or has had long enough.
    pub async fn drain(&self) {
        let (places, deadline) = (&self.0.places, Instant::now() + DRAIN_TIME_MAX);
        self.0.draining.cancel();
        tracing::info!(connections = places.taken(), "draining");
        while places.taken() > 0 {
            if Instant::now() >= deadline {
                return tracing::warn!(connections = places.taken(), "some did not drain in time");
            }
            sleep(POLL).await;
        }
    }
}
