//! What a replica counts and times. `docs/reference.md` is generated from the help strings.

mod records;
mod relays;
mod takings;

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use strum::{IntoStaticStr, VariantArray};
use wire::Refusal;

pub use records::Records;
use relays::Relays;
pub use takings::{Taken, Takings};

/// A step on the way of a command or a proof through a replica.
#[derive(Clone, Copy, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Stage {
    /// From a command's arrival to the start of its signature check.
    Queue,
    SignatureCheck,
    ProofCheck,
    /// From being checked to being proposed.
    BlockWait,
    /// From the proposal until three disks have synced it.
    Replication,
    /// From the commit to the start of execution, which on a follower includes the second check.
    ExecutionWait,
    Execution,
    /// From execution until a checkpoint has three signatures.
    Signing,
    /// From execution until the feeds' updates are queued.
    Feed,
    Query,
}

type ByCode = Family<[(&'static str, &'static str); 1], Counter>;

pub struct Metrics {
    stages: Vec<Histogram>,
    refusals: ByCode,
    pub blocks: Counter,
    pub block_estimated_seconds: Counter<f64, AtomicU64>,
    pub block_real_seconds: Counter<f64, AtomicU64>,
    block_threads: Counter,
    blocks_alone: ByCode,
    pub commands: Counter,
    pub proofs: Counter,
    pub messages: Counter,
    pub certificates: Counter,
    pub state_comparisons: Counter,
    pub divergences: Counter,
    pub signature_rechecks: Counter,
    pub trades_attested: Counter,
    pub attestations_missed: Counter,
    pub revoked: Counter,
    pub forged_commands: Counter,
    pub connections_cut: Counter,
    /// Only an observer shows these.
    pub records: Records,
    pub old_record_bytes: Gauge,
    pub connections: Gauge,
    pub feeds: Gauge,
    pub waiting_bytes: Gauge,
    pub missing_keys: Gauge,
    pub relays: Relays,
    pub takings: Takings,
    pub registry: Registry,
}

impl Metrics {
    pub fn new() -> Self {
        let mut registry = Registry::with_prefix("tidewater");
        let by_stage = Family::<[(&str, &str); 1], Histogram>::new_with_constructor(|| {
            Histogram::new(exponential_buckets(0.000_025, std::f64::consts::SQRT_2, 34))
        });
        let stage = |stage: &Stage| by_stage.get_or_create_owned(&[("stage", stage.into())]);
        let stages = Stage::VARIANTS.iter().map(stage).collect();
        registry.register("stage_seconds", "Time spent in each stage, by batch", by_stage);
        let add = &mut registry;
        Self {
            stages,
            refusals: metric(
                add,
                "refusals",
                "Calls refused outside the log, such as for overload or a bad signature",
            ),
            blocks: metric(add, "blocks", "Blocks executed"),
            block_threads: metric(
                add,
                "block_threads",
                "Threads that executed each block, added up over all blocks",
            ),
            block_estimated_seconds: metric(
                add,
                "block_estimated_seconds",
                "Time that the blocks which it led were expected to take to execute",
            ),
            block_real_seconds: metric(
                add,
                "block_real_seconds",
                "Time that those blocks took. Far less than the estimate means that it sheds too soon",
            ),
            blocks_alone: metric(
                add,
                "blocks_alone",
                "Blocks executed on one thread, by reason: `light_load`, `small_block` or `no_free_cores`",
            ),
            commands: metric(add, "commands", "Commands executed"),
            proofs: metric(add, "proofs", "Proofs executed"),
            messages: metric(add, "messages_sent", "Messages put on lanes"),
            certificates: metric(
                add,
                "certificates",
                "Checkpoints seen to become final. A follower without readers of proofs sees one \
                 a pace for each link",
            ),
            state_comparisons: metric(
                add,
                "state_comparisons",
                "State hashes on which it agreed with two peers",
            ),
            divergences: metric(
                add,
                "divergences",
                "Times that its state differed from three peers'",
            ),
            signature_rechecks: metric(
                add,
                "signature_rechecks",
                "Commands whose signature it checked after the leader",
            ),
            trades_attested: metric(
                add,
                "trades_attested",
                "Trades that it checked beside the leader, to attest them",
            ),
            attestations_missed: metric(
                add,
                "attestations_missed",
                "Batches that it led and no follower attested in time",
            ),
            revoked: metric(add, "revoked", "Shed orders whose refusals it made final"),
            forged_commands: metric(
                add,
                "forged_commands",
                "Committed commands with a bad signature, which only a lying leader logs",
            ),
            connections_cut: metric(
                add,
                "connections_cut",
                "Connections ended for reading too slowly, or to make room",
            ),
            records: Records::default(),
            old_record_bytes: metric(
                add,
                "old_record_bytes",
                "Records from before its upgrade from 0.4.0, which two observers have yet to copy",
            ),
            connections: metric(add, "connections", "Open client connections"),
            feeds: metric(add, "feeds", "Open feeds"),
            waiting_bytes: metric(
                add,
                "waiting_bytes",
                "On the leader, traders' commands that wait for their check or their block",
            ),
            missing_keys: metric(
                add,
                "missing_keys",
                "Link keys that it should sign with and does not hold",
            ),
            relays: Relays::default(),
            takings: Takings::default(),
            registry,
        }
    }

    /// Records a stage that ran between two readings of the boot-time clock.
    pub fn time(&self, stage: Stage, from: u64, to: u64) {
        self.stages[stage as usize].observe(to.saturating_sub(from) as f64 / 1e6);
    }

    pub fn count_threads(&self, (threads, alone): (u64, Option<runner::Alone>)) {
        self.block_threads.inc_by(threads);
        alone.inspect(|it| _ = self.blocks_alone.get_or_create(&[("reason", it.name())]).inc());
    }

    pub fn refused(&self, refusal: &Refusal) {
        self.refusals.get_or_create(&[("code", refusal.code())]).inc();
    }
}

/// A new metric, registered.
pub fn metric<M>(registry: &mut Registry, name: &str, help: &str) -> M
where
    M: prometheus_client::registry::Metric + Clone + Default,
{
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}
