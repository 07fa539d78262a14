//! The metrics that are read off a replica's state at each scrape.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use wire::{LinkView, Role, Span};

use super::metrics::metric;
use crate::node::Node;

type Reading = Gauge<f64, AtomicU64>;
type ByPeer = Family<[(&'static str, String); 1], Reading>;
/// A name, its help, and how to read it off a link.
type LinkGauge = (&'static str, &'static str, fn(&LinkView) -> Option<f64>);

const LINK_GAUGES: [LinkGauge; 4] = [
    ("link_backlog", "Messages sent and not acknowledged", |link| {
        Some(link.outbound.iter().map(|lane| lane.sent - lane.acknowledged).sum::<u64>() as f64)
    }),
    ("link_lag_seconds", "At the venue: the age of the newest echo", |link| link.lag.map(seconds)),
    ("link_fresh", "At the venue: 1 while the link is fresh", |link| {
        link.bound.map(|bound| bound.fresh.into())
    }),
    ("link_frozen", "1 while the link is frozen", |link| Some(link.frozen.is_some().into())),
];

pub fn read(node: &Node) -> Registry {
    let mut registry = Registry::with_prefix("tidewater");
    let (status, progress) = (node.describe(), node.consensus.progress());
    let head = node.head.borrow().clone();
    let age = head.as_ref().map(|head| head.age(node.now()));
    let offset = node.ledger_clock().map(|it| it.0 as f64 - node.host.clock.wall_micros() as f64);
    let readings = [
        ("sound", "1 while it may sign and answer", node.require_sound().is_ok().into()),
        ("is_leader", "1 while it leads", (status.role == Role::Leader).into()),
        ("has_leader", "1 while it knows a leader", status.leader.is_some().into()),
        ("term", "The highest term seen", status.term as f64),
        ("height", "The height of the last block executed", status.executed.height.0 as f64),
        ("log_index", "The last entry in the log", progress.last_index as f64),
        ("executed_index", "The last block executed", status.executed.number as f64),
        ("snapshot_index", "The last entry in the snapshot", progress.snapshot_index as f64),
        ("block_age_seconds", "Time since a block was executed", age.map_or(f64::NAN, seconds)),
        ("clock_offset_seconds", "Ledger clock less wall clock", offset.unwrap_or(f64::NAN) / 1e6),
    ];
    for (name, help, value) in readings {
        metric::<Reading>(&mut registry, name, help).set(value);
    }
    let links = head.iter().flat_map(|head| head.links.iter().map(|link| link.view(&head.block)));
    let links: Vec<_> = links.collect();
    for (name, help, read) in LINK_GAUGES {
        let family: ByPeer = metric(&mut registry, name, help);
        for (link, value) in links.iter().filter_map(|link| Some((link, read(link)?))) {
            let peer = node.config.deployment.ledgers[link.peer.index()].name.clone();
            family.get_or_create(&[("peer", peer)]).set(value);
        }
    }
    registry
}

fn seconds(span: Span) -> f64 {
    span.0 as f64 / 1e6
}
