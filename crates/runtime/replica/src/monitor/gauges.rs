//! The metrics that are read off a replica's state at each scrape.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use wire::*;

use crate::execute::LiveState;
use crate::metrics::metric;
use crate::node::Node;

type Reading = Gauge<f64, AtomicU64>;
pub type Labelled = Family<[(&'static str, String); 1], Reading>;
/// A name, its help, and how to read it.
type Definition<Read> = (&'static str, &'static str, Read);
type ReadLink = fn(&LinkView, &Protocol) -> Option<f64>;
/// In millionths.
type ReadMarket = fn(&ListedMarket) -> i128;
type ReadAsset = fn(&AssetRisk) -> Amount;

const LINK_GAUGES: [Definition<ReadLink>; 5] = [
    ("link_backlog", "Messages sent and not acknowledged", |link, _| Some(link.backlog() as f64)),
    ("link_oldest_seconds", "The age of the oldest unacknowledged message", |link, _| {
        Some(seconds(link.oldest_age()))
    }),
    ("link_lag_seconds", "The age of the newest echo", |link, _| link.lag.map(seconds)),
    ("link_fresh", "1 while the link is fresh", |link, protocol| {
        (!link.retired).then(|| link.is_fresh(protocol).into())
    }),
    ("link_frozen", "1 while the link is frozen", |link, _| Some(link.frozen.is_some().into())),
];

const MARKET_GAUGES: [Definition<ReadMarket>; 3] = [
    ("open_interest", "The contracts that longs hold", |it| it.open_interest.wide()),
    ("open_interest_cap", "The most contracts that longs may hold", |it| {
        it.market.open_interest_cap.wide()
    }),
    ("fund_risk_dollars", "What the fund has taken over in this interval", |it| it.fund_risk.0),
];

const ASSET_GAUGES: [Definition<ReadAsset>; 5] = [
    ("supply_cap", "The most units that the venue counts", |it| it.supply_cap),
    ("supply_room", "The units left under the supply cap", |it| it.room),
    ("pool", "At the venue, the units in the pool", |it| it.pool),
    ("outflow_limit", "The units that may be paid out in an hour", |it| it.outflow_limit),
    ("outflow_available", "The units that may be paid out now", |it| it.outflow_available),
];

/// What the venue says of itself.
pub struct VenueState {
    risk: Risk,
    listings: Listings,
    unreturned: Vec<Unreturned>,
}

pub fn ask_venue(state: &mut dyn LiveState) -> Option<VenueState> {
    let queries = [Query::Risk, Query::Listings, Query::Unreturned];
    let [Ok(View::Risk(risk)), Ok(View::Listings(listings)), unreturned] =
        queries.map(|query| state.read(&query).finish(state))
    else {
        return None;
    };
    // Versions before 6 refuse that query.
    let unreturned = if let Ok(View::Unreturned(units)) = unreturned { units } else { vec![] };
    Some(VenueState { risk: *risk, listings, unreturned })
}

/// `state` is what the venue said, on its replicas.
pub fn read(node: &Node, state: Option<VenueState>) -> Registry {
    let mut registry = Registry::with_prefix("tidewater");
    let (status, progress) = (node.describe(), node.consensus.progress());
    let head = node.head.borrow().clone();
    let age = head.as_ref().map(|head| head.age(node.now()));
    let offset = node.ledger_clock().map(|it| it.0 as f64 - node.host.clock.wall_micros() as f64);
    let active = head.as_ref().map_or(f64::NAN, |head| head.version.number().into());
    let supported = node.config.options.version_max.number().into();
    let reports = node.reports.of(&node.config.servers());
    let following = reports.iter().flatten().filter(|it| it.is_following(node.now())).count();
    let held = node.consensus.held();
    let readings = [
        (
            "sound",
            "1 while the replica may sign and answer, and 0 while it starts, rejoins or is rebuilt",
            node.require_sound().is_ok().into(),
        ),
        ("is_leader", "1 while it leads", (status.role == Role::Leader).into()),
        ("has_leader", "1 while it knows a leader", status.leader.is_some().into()),
        ("lost_data", "1 until it has replaced data that it lost", status.lost_data.into()),
        (
            "disk_stalled",
            "1 while a write to its log has waited over 2 s, so that it helps to commit nothing",
            status.is_disk_stalled().into(),
        ),
        (
            "closed",
            "1 from a restore until the operators reopen the ledger",
            head.as_ref().map_or(f64::NAN, |head| head.is_closed.into()),
        ),
        ("active_version", "The version of the rules that its state runs", active),
        ("supported_version", "The newest version of the rules that it can run", supported),
        ("term", "The highest term seen", status.term as f64),
        ("height", "The height of the last block executed", status.executed.height.0 as f64),
        ("log_index", "The last entry in the log", progress.last_index as f64),
        ("executed_index", "The last block executed", status.executed.number as f64),
        ("snapshot_index", "The last entry in the snapshot", progress.snapshot_index as f64),
        ("observers_listed", "The observers in its list of servers", reports.len() as f64),
        (
            "observers_following",
            "Those that have reported in the last 10 s, and have a copy of the ledger",
            following as f64,
        ),
        ("held_bytes", "The log that it holds because an observer lacks it", held.bytes as f64),
        ("held_bytes_max", "The most disk that this may take", held.bytes_max as f64),
        (
            "block_age_seconds",
            "Time since a block was executed. An idle ledger has one each pace",
            age.map_or(f64::NAN, seconds),
        ),
        (
            "clock_offset_seconds",
            "The ledger's clock less the wall clock. It reads low while old blocks are replayed",
            offset.unwrap_or(f64::NAN) / 1e6,
        ),
    ];
    for (name, help, value) in readings {
        metric::<Reading>(&mut registry, name, help).set(value);
    }
    let help = "Times that it let log go that an observer lacked, for want of room or by a failure";
    metric::<Counter>(&mut registry, "hold_failures", help).inc_by(held.failures);
    let release: Labelled = metric(&mut registry, "release", "1, with this program's version");
    release.get_or_create(&[("version", env!("CARGO_PKG_VERSION").to_owned())]).set(1.0);
    let mut links = vec![];
    if let Some((head, age)) = head.zip(age) {
        // As of its last block, a replica that is cut off would call its links fresh for ever.
        let now = BlockInfo { stamp: head.block.stamp.after(age), ..head.block };
        links.extend(head.links.iter().map(|it| it.view(&now)));
        // A retired ledger may be switched off once nothing is left there, and that raises no alert.
        let has_left = |link: &&LinkView| {
            state.as_ref().map_or(link.retired, |it| {
                link.has_left(&it.risk, &it.listings)
                    && it.unreturned.iter().all(|units| units.ledger != link.peer)
            })
        };
        read_links(&mut registry, node, &Vec::from_iter(links.iter().filter(|it| !has_left(it))));
    }
    if status.role == Role::Leader {
        let relays: Labelled = metric(
            &mut registry,
            "link_relays",
            "On the leader, the relays that delivered in the last 10 s",
        );
        let (ledgers, counts) = (node.deployment().ledgers, node.metrics.relays.counts(node.now()));
        for peer in links.iter().filter(|link| !link.retired).map(|link| link.peer) {
            let name = ledgers[peer.index()].name.clone();
            let count = counts.get(&peer).copied().unwrap_or(0);
            relays.get_or_create(&[("peer", name)]).set(count.into());
        }
    }
    if let Some(VenueState { risk, listings, unreturned }) = state {
        read_prices(&mut registry, &listings, &links);
        read_venue(&mut registry, &risk, &listings);
        read_unreturned(&mut registry, &listings, &unreturned);
    }
    registry
}

fn read_links(registry: &mut Registry, node: &Node, links: &[&LinkView]) {
    let ledgers = node.deployment().ledgers;
    for (name, help, read) in LINK_GAUGES {
        let family: Labelled = metric(registry, name, help);
        for link in links {
            let Some(value) = read(link, node.protocol()) else { continue };
            let peer = ledgers[link.peer.index()].name.clone();
            family.get_or_create(&[("peer", peer)]).set(value);
        }
    }
}

/// Leaves out the markets that operators have stopped, and the assets of retired ledgers.
fn read_prices(registry: &mut Registry, listings: &Listings, links: &[LinkView]) {
    let trades =
        |it: &&ListedMarket| matches!(it.status, MarketStatus::Open | MarketStatus::ReduceOnly);
    let counts =
        |it: &&ListedAsset| !links.iter().any(|link| link.retired && link.peer == it.asset.ledger);
    let markets = listings.markets.iter().filter(trades).map(|it| (&it.market.name, it.doubt));
    let assets = listings.assets.iter().filter(counts).map(|it| (&it.asset.name, it.doubt));
    let stale: Labelled = metric(registry, "price_stale", "1 while the price is too old");
    let suspect: Labelled =
        metric(registry, "price_suspect", "1 while a jump in the price is held back");
    let doubted: Reading = metric(
        registry,
        "prices_in_doubt",
        "Prices that are too old or suspect, and assets whose reserves are short",
    );
    for (name, doubt) in markets.chain(assets) {
        let is_stale = doubt == Some(Doubt::Old);
        let is_suspect = matches!(doubt, Some(Doubt::Suspect { .. }));
        for (family, holds) in [(&stale, is_stale), (&suspect, is_suspect)] {
            // A market and an asset may share a name.
            let gauge = family.get_or_create(&[("name", name.clone())]);
            gauge.set(gauge.get().max(holds.into()));
        }
        doubted.inc_by(doubt.is_some().into());
    }
}

fn read_venue(registry: &mut Registry, risk: &Risk, listings: &Listings) {
    let dollars = |value: Usd| value.0 as f64 / 1e6;
    let fund_cap = |share: Rate| dollars(risk.fund_value).max(0.0) * share.0 as f64 / 1e6;
    let totals = [
        ("breaches", "Breaches since founding", risk.breaches),
        ("seizures", "Seizures since founding", risk.seizures),
        ("late_seizures", "Seizures that came after their lien's end", risk.late_seizures),
    ];
    for (name, help, count) in totals {
        metric::<Counter>(registry, name, help).inc_by(count);
    }
    let readings = [
        ("accounts", "Traders' accounts", risk.accounts as f64),
        (
            "fund_risk_cap_dollars",
            "What the fund may take over in one market",
            fund_cap(listings.terms.fund_risk_cap),
        ),
        (
            "fund_total_cap_dollars",
            "What the fund may take over in all markets together",
            fund_cap(listings.fund_total_cap),
        ),
        ("paused", "1 while the venue fills nothing", risk.pause.is_some().into()),
        ("accounts_in_breach", "Accounts waiting for liquidation", risk.in_breach as f64),
        ("fund_value_dollars", "What the insurance fund is worth", dollars(risk.fund_value)),
        ("deficit_dollars", "Gains that nothing backs", dollars(risk.deficit)),
        (
            "written_down_dollars",
            "Gains written down and not yet repaid",
            dollars(risk.written_down),
        ),
    ];
    for (name, help, value) in readings {
        metric::<Reading>(registry, name, help).set(value);
    }
    for (name, help, read) in MARKET_GAUGES {
        let family: Labelled = metric(registry, name, help);
        for listed in listings.markets.iter().filter(|it| it.status != MarketStatus::Delisted) {
            let value = read(listed) as f64 / 1e6;
            family.get_or_create(&[("market", listed.market.name.clone())]).set(value);
        }
    }
    for (name, help, read) in ASSET_GAUGES {
        let family: Labelled = metric(registry, name, help);
        for (asset, listed) in risk.assets.iter().zip(&listings.assets) {
            let units = read(asset).0 as f64 / 1e6;
            family.get_or_create(&[("asset", listed.asset.name.clone())]).set(units);
        }
    }
}

fn read_unreturned(registry: &mut Registry, listings: &Listings, unreturned: &[Unreturned]) {
    let help = "The units that the venue has let go, and that a frozen link keeps locked";
    let family: Labelled = metric(registry, "unreturned", help);
    for ListedAsset { asset, .. } in &listings.assets {
        let kept = unreturned.iter().find(|it| (it.ledger, it.asset) == (asset.ledger, asset.id));
        let units = kept.map_or(0.0, |it| it.amount.0 as f64 / 1e6);
        family.get_or_create(&[("asset", asset.name.clone())]).set(units);
    }
}

fn seconds(span: Span) -> f64 {
    span.0 as f64 / 1e6
}
