//! What answering from an executed state needs of a replica or an observer.

use host::Host;
use tokio::sync::watch;
use wire::{BlockInfo, GateView, Refusal, Stamp};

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

    /// Leaves out of a gate the payments that must not be made yet. Nobody pays on an observer's word.
    fn withhold_payments(&self, _at: BlockInfo, _gate: &mut GateView) {}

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

    fn withhold_payments(&self, at: BlockInfo, gate: &mut GateView) {
        let reports = self.reports.of(&self.config.servers()).into_iter().flatten();
        let following = reports.filter(|it| it.is_following(self.now()));
        self.payments.withhold(
            at,
            gate,
            &Vec::from_iter(following.filter_map(|it| it.kept.synced)),
        );
    }
}
