//! What is counted of records and summaries.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

#[derive(Clone, Default)]
pub struct Records {
    pub failures: Counter,
    pub gaps: Gauge,
    pub history_kept_seconds: Gauge,
    pub summary_bytes: Gauge,
    pub summary_bytes_max: Gauge,
}

impl Records {
    pub fn registered(self, registry: &mut Registry) -> Self {
        registry.register("record_failures", "Failures to write records", self.failures.clone());
        for (name, help, gauge) in [
            (
                "record_gaps",
                "Runs of blocks that it should have and lacks, from the first to the last",
                &self.gaps,
            ),
            (
                "history_kept_seconds",
                "About how long a history may be away and still catch up from here",
                &self.history_kept_seconds,
            ),
            ("summary_bytes", "Summaries of old records, on disk", &self.summary_bytes),
            ("summary_bytes_max", "The most disk that summaries may take", &self.summary_bytes_max),
        ] {
            registry.register(name, help, gauge.clone());
        }
        self
    }
}
