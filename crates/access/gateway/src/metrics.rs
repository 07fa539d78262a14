//! What a gateway counts and times. `docs/reference.md` is generated from the help strings.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};

type ByLedger = Family<[(&'static str, String); 1], Gauge>;
type ByWord<M> = Family<[(&'static str, &'static str); 1], M>;

pub struct Metrics {
    pub(crate) connections: Gauge,
    pub(crate) subscribers: Gauge,
    pub(crate) topics: Gauge,
    pub(crate) commands: Histogram,
    pub(crate) queries: Histogram,
    pub(crate) resnapshots: Counter,
    pub(crate) shared_proofs: Counter,
    pub(crate) executed: ByLedger,
    pub(crate) unbacked: ByWord<Gauge>,
    pub(crate) backing_proven: ByWord<Gauge>,
    pub(crate) history_through: ByLedger,
    pub(crate) history_gaps: ByLedger,
    pub(crate) history_gap_found: ByLedger,
    pub(crate) history_behind: ByLedger,
    pub(crate) history_stuck: ByLedger,
    pub(crate) history_failures: Counter,
    pub(crate) history_segments: ByWord<Gauge>,
    pub(crate) history_bytes: ByWord<Gauge>,
    pub(crate) history_unsealed: Gauge,
    pub(crate) history_backed_up: Gauge,
    pub(crate) history_upkeep_due: Gauge,
    pub(crate) history_upkeep_failures: ByWord<Counter>,
    /// Reads and backups of the history that met damage, or a statement that does not add up.
    pub history_damaged: Counter,
    /// Commands, proofs and messages that were refused without reaching a ledger's log.
    pub junk: Counter,
    registry: Registry,
}

impl Default for Metrics {
    fn default() -> Self {
        fn add<M: Metric + Clone>(to: &mut Registry, name: &str, help: &str, metric: M) -> M {
            to.register(name, help, metric.clone());
            metric
        }
        let mut registry = Registry::with_prefix("tidewater_gateway");
        let to = &mut registry;
        let seconds = || Histogram::new(exponential_buckets(0.000_25, 2.0, 16));
        Self {
            connections: add(to, "connections", "Open connections", Gauge::default()),
            subscribers: add(to, "subscribers", "Clients' subscriptions", Gauge::default()),
            topics: add(
                to,
                "topics",
                "Subscriptions held at feed servers or followers",
                Gauge::default(),
            ),
            commands: add(
                to,
                "command_seconds",
                "How long a ledger takes to answer a command",
                seconds(),
            ),
            queries: add(
                to,
                "query_seconds",
                "How long a ledger takes to answer a query",
                seconds(),
            ),
            resnapshots: add(
                to,
                "resnapshots",
                "Readers that missed updates and were given a snapshot",
                Counter::default(),
            ),
            shared_proofs: add(
                to,
                "shared_proofs",
                "Deliveries that another relay had just made",
                Counter::default(),
            ),
            executed: add(to, "executed_block", "The newest block heard of", Family::default()),
            unbacked: add(
                to,
                "unbacked",
                "How much the last statement of backing found not backed",
                Family::default(),
            ),
            backing_proven: add(
                to,
                "backing_proven_seconds",
                "The Unix time of the last statement that compared every ledger",
                Family::default(),
            ),
            history_through: add(
                to,
                "history_block",
                "The last block that the history has stored",
                Family::default(),
            ),
            history_gaps: add(
                to,
                "history_gaps",
                "Runs of blocks that the history has lost",
                Family::default(),
            ),
            history_gap_found: add(
                to,
                "history_gap_found_seconds",
                "The Unix time at which this process last found a gap",
                Family::default(),
            ),
            history_behind: add(
                to,
                "history_behind_seconds",
                "How far the history lags its ledger",
                Family::default(),
            ),
            history_stuck: add(
                to,
                "history_stuck",
                "1 while the history is stuck",
                Family::default(),
            ),
            history_damaged: add(
                to,
                "history_damaged",
                "Reads that met damage, or a statement that does not add up",
                Counter::default(),
            ),
            history_failures: add(
                to,
                "history_failures",
                "Writes to the history that failed",
                Counter::default(),
            ),
            history_segments: add(
                to,
                "history_segments",
                "Segments that are present, dropped or missing",
                Family::default(),
            ),
            history_bytes: add(
                to,
                "history_bytes",
                "The size of the live file, and of the segments",
                Family::default(),
            ),
            history_unsealed: add(
                to,
                "history_unsealed_entries",
                "Entries in no segment yet",
                Gauge::default(),
            ),
            history_backed_up: add(
                to,
                "history_backup_seconds",
                "The Unix time of this process's last whole backup",
                Gauge::default(),
            ),
            history_upkeep_due: add(
                to,
                "history_upkeep_due_seconds",
                "The Unix time when backing up and dropping is next due. Only a round that succeeds moves it",
                Gauge::default(),
            ),
            history_upkeep_failures: add(
                to,
                "history_upkeep_failures",
                "Failures to seal, scan, back up or drop",
                Family::default(),
            ),
            junk: add(to, "junk", "Bad signatures, proofs and messages", Counter::default()),
            registry,
        }
    }
}

impl Metrics {
    /// Everything, in the OpenMetrics text format.
    pub fn render(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry)
            .expect("writing to memory cannot fail");
        text
    }
}

/// The gauge of the ledger called `name`.
pub(crate) fn of_ledger(family: &ByLedger, name: &str) -> Gauge {
    family.get_or_create(&[("ledger", name.to_owned())]).clone()
}

/// Counts one in a gauge for as long as it lives.
pub(crate) struct Counted(Gauge);

impl Counted {
    pub fn new(gauge: &Gauge) -> Self {
        gauge.inc();
        Self(gauge.clone())
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.dec();
    }
}
