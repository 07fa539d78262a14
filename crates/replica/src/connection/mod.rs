//! What the rest of a replica knows of a client, and how it answers one.

mod outbox;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use wire::Refusal;
use wire::stream::Response;

pub use outbox::Outbox;

use crate::fair::Share;
use crate::limits::SUSPICION;
use crate::metrics::Metrics;

/// Times are on the boot-time clock.
pub struct Connection {
    pub id: u64,
    pub outbox: Outbox,
    pub feeds: Share,
    pub streams: Share,
    pub heard_at: AtomicU64,
    pub suspect_until: AtomicU64,
    pub metrics: Arc<Metrics>,
}

impl Connection {
    /// Notes that it has sent a bad signature.
    pub fn suspect(&self, now: u64) {
        self.suspect_until.store(now + SUSPICION.as_micros() as u64, Relaxed);
    }

    pub fn is_suspect(&self, now: u64) -> bool {
        now < self.suspect_until.load(Relaxed)
    }

    pub fn has_subscriptions(&self) -> bool {
        self.feeds.held() + self.streams.held() > 0
    }
}

/// Where the answers to one call go.
#[derive(Clone)]
pub struct Reply {
    pub connection: Arc<Connection>,
    pub call: u64,
}

impl Reply {
    pub fn send(&self, response: Response) {
        self.connection.outbox.send(self.call, response);
    }

    pub fn refuse(&self, refusal: Refusal) {
        self.connection.metrics.refused(&refusal);
        self.send(Response::Refused(refusal));
    }

    pub fn answer(&self, answer: Result<Response, Refusal>) {
        match answer {
            Ok(response) => self.send(response),
            Err(refusal) => self.refuse(refusal),
        }
    }
}
