//! What answering from an executed state needs of a replica or an observer.

use host::Host;
use tokio::sync::watch;
use wire::{Refusal, Stamp};

use crate::Config;
use crate::execute::Head;
use crate::metrics::Metrics;
use crate::node::Node;

pub trait Server: Send + Sync + 'static {
    fn host(&self) -> &Host;
    fn config(&self) -> &Config;
    fn metrics(&self) -> &Metrics;

    /// `None` until a state has been loaded.
    fn head(&self) -> &watch::Receiver<Option<Head>>;

    /// Refuses unless it may answer.
    fn require_sound(&self) -> Result<(), Refusal>;

    /// Its estimate of the ledger's clock.
    fn likely_stamp(&self) -> Stamp;

    /// The boot-time clock, in microseconds.
    fn now(&self) -> u64 {
        self.host().clock.boot_micros()
    }
}

impl Server for Node {
    fn host(&self) -> &Host {
        &self.host
    }

    fn config(&self) -> &Config {
        &self.config
    }

    fn metrics(&self) -> &Metrics {
        &self.metrics
    }

    fn head(&self) -> &watch::Receiver<Option<Head>> {
        &self.head
    }

    fn require_sound(&self) -> Result<(), Refusal> {
        Node::require_sound(self)
    }

    fn likely_stamp(&self) -> Stamp {
        Node::likely_stamp(self)
    }
}
