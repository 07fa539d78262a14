//! What a feed server counts. `docs/reference.md` is generated from the help strings.

use std::sync::Arc;

use client::EventStreams;
use feeds::Window;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use wire::KEYS;

use crate::metrics::metric;

pub struct Metrics {
    /// What its connections count, as a replica's do.
    pub serving: Arc<crate::metrics::Metrics>,
    /// By seat.
    pub first_copies: [Counter; KEYS],
    pub conflicts: Counter,
    pub follower_snapshots: Counter,
    block: Gauge,
    kept_bytes: Gauge,
    sources: Gauge,
    sources_replaced: Counter,
    registry: Registry,
}

impl Metrics {
    pub fn new() -> Self {
        let serving = Arc::new(crate::metrics::Metrics::new());
        let mut registry = Registry::with_prefix("tidewater_feed_server");
        let add = &mut registry;
        add.register("connections", "Open client connections", serving.connections.clone());
        let help = "Connections ended for reading too slowly, or to make room";
        add.register("connections_cut", help, serving.connections_cut.clone());
        add.register("feeds", "Open feeds", serving.feeds.clone());
        let by_replica: Family<[(&str, usize); 1], Counter> =
            metric(add, "first_copies", "Blocks published, by the replica whose copy came first");
        Self {
            serving,
            first_copies: std::array::from_fn(|it| {
                by_replica.get_or_create_owned(&[("replica", it)])
            }),
            conflicts: metric(add, "conflicts", "Times that two replicas' events differed"),
            follower_snapshots: metric(
                add,
                "follower_snapshots",
                "Snapshots read from a follower, because no observer kept up",
            ),
            block: metric(add, "block", "The newest block that it has published"),
            kept_bytes: metric(add, "kept_bytes", "The memory that recent blocks take"),
            sources: metric(add, "sources", "Replicas that send it events, which should be two"),
            sources_replaced: metric(add, "sources_replaced", "Sources that failed or fell behind"),
            registry,
        }
    }

    pub fn observe(&self, window: &Window, streams: &EventStreams) {
        self.block.set(window.newest().map_or(0, |it| it.at.number as i64));
        self.kept_bytes.set(window.bytes() as i64);
        self.sources.set(streams.sources().count() as i64);
        self.sources_replaced.inc_by(streams.replaced() - self.sources_replaced.get());
    }

    pub fn render(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry)
            .expect("writing to memory cannot fail");
        text
    }
}
