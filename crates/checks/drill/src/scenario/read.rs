//! Reads a scenario's sections, fills in what is absent, and applies the scale.

use std::time::Duration;

use strum::VariantArray;
use wire::{COLLATERAL_LEDGERS_MAX, INSTRUCTIONS_MAX, LIEN_LIFE_MAX, OVERTIME_MAX, Protocol, Span};

use super::table::{Result, Table, within};
use super::{Expect, Population, Scenario, Source, Timing, Traffic, event};

/// The most of anything that is counted: traders, positions, accounts or proofs.
pub(super) const COUNT_MAX: u64 = 1_000_000_000;
/// Leaves room among the venue's markets for those that breaches add.
const MARKETS_MAX: usize = 1_000;
const RATE_MAX: f64 = 10_000_000.0;
const SKEW_MAX: f64 = 10.0;
const RELAYS_MAX: usize = 100;
const LIENS_PER_TRADER_MAX: f64 = 100.0;
/// What an initial margin of 10% allows.
const LEVERAGE_MAX: f64 = 10.0;
/// A lien must be locked with 1.5 windows to run, so a shorter life at the start means waiting
/// for it to age. A drill waits at most this long.
pub(super) const AGEING_MAX: Duration = Duration::from_secs(20 * 60);

const DEFAULT_TRAFFIC: Traffic = Traffic {
    orders_per_s: 0.0,
    lien_ops_per_s: 0.0,
    trader_skew: 1.0,
    market_skew: 1.1,
    orders_per_signature: 1,
    order_mix: [48.0, 38.0, 10.0, 4.0],
    lien_mix: [35.0, 15.0, 5.0, 45.0],
    price_updates_per_s: 5.0,
};

pub(super) fn scenario(source: &Source) -> Result<Scenario> {
    let mut file = Table::parse(&source.text)?;
    let name = file.get_as("name", plain_name)?.unwrap_or_else(|| "drill".to_owned());
    let seed = file.get("seed")?.unwrap_or(0);
    let measured = file.get_as("duration", positive_duration)?;
    let overtime = file.get_as("overtime", duration)?.map(Span::from);
    file.check("overtime", overtime <= Some(OVERTIME_MAX), "must be at most seven days")?;
    let protocol = protocol(file.section("protocol")?)?;
    let people = file.section("population")?;
    let rtt = rtt(file.section("network")?)?;
    let mut rates = file.section("traffic")?;
    let mut relays = file.section("relays")?;
    let events = file.tables("event")?;
    let expect = expect(file.section("expect")?, source.scale)?;
    file.finish()?;

    let mut scenario = Scenario {
        name,
        seed: source.seed.unwrap_or(seed),
        duration: file.required("duration", measured)?,
        population: population(people, &protocol, source.scale)?,
        protocol,
        overtime,
        rtt,
        traffic: traffic(&mut rates, source.scale)?.over(DEFAULT_TRAFFIC),
        honest_relays: relays.number("honest", 0..=RELAYS_MAX)?.unwrap_or(3),
        hostile_relays: relays.get("hostile")?.unwrap_or_default(),
        events: vec![],
        expect,
    };
    rates.finish()?;
    relays.finish()?;
    let few = scenario.hostile_relays.len() <= RELAYS_MAX;
    relays.check("hostile", few, format_args!("must name at most {RELAYS_MAX} relays"))?;
    event::add_all(&mut scenario, events, source.scale)?;
    Ok(scenario)
}

fn protocol(mut table: Table) -> Result<Protocol> {
    let mut protocol = Protocol::default();
    if let Some(window) = table.get_as("seizure_window", duration)? {
        protocol.seizure_window = window.into();
        protocol
            .check()
            .map_err(|why| table.error("seizure_window", format!("is wrong: {why}")))?;
    }
    table.finish().map(|()| protocol)
}

fn rtt(mut table: Table) -> Result<Duration> {
    let rtt = table.get_as("rtt", duration)?.unwrap_or_default();
    table.check("rtt", rtt <= Duration::from_secs(10), "must be at most 10s")?;
    table.finish().map(|()| rtt)
}

fn population(mut table: Table, protocol: &Protocol, scale: f64) -> Result<Population> {
    let traders = table.number("traders", 1..=COUNT_MAX)?;
    let positions = table.number("positions", 0..=COUNT_MAX)?;
    let markets = table.number("markets", 1..=MARKETS_MAX)?;
    let ledger_share = ledger_share(&mut table)?;
    let liens_per_trader = table.number("liens_per_trader", 1.0..=LIENS_PER_TRADER_MAX)?;
    let leverage = table.get_as("leverage", |ends: Vec<f64>| {
        range(ends.into_iter().map(|end| within(end, &(0.0..=LEVERAGE_MAX))))
    })?;
    let long_share = table.number("long_share", 0.0..=1.0)?.unwrap_or(0.5);
    let size_skew = table.number("size_skew", 0.0..=SKEW_MAX)?.unwrap_or(0.0);
    let lien_life = lien_life(&mut table, protocol)?;
    table.finish()?;

    let traders = table.required("traders", traders)?;
    let positions = table.required("positions", positions)?;
    let markets = table.required("markets", markets)?;
    let fits = positions <= traders * markets as u64;
    table.check("positions", fits, "must be at most traders × markets")?;
    if positions > 0 {
        let why = "since every position needs a counterparty";
        table.check("traders", traders > 1, format_args!("must be at least 2, {why}"))?;
        let two_sided = 0.0 < long_share && long_share < 1.0;
        table.check("long_share", two_sided, format_args!("must be above 0 and below 1, {why}"))?;
    }
    let traders = scaled(traders, scale).max(2);
    Ok(Population {
        traders,
        positions: scaled(positions, scale).min(traders * markets as u64),
        markets,
        ledger_share,
        liens_per_trader: liens_per_trader.unwrap_or(2.0),
        leverage: leverage.unwrap_or([1.0, 5.0]),
        long_share,
        size_skew,
        lien_life,
    })
}

fn ledger_share(table: &mut Table) -> Result<Vec<f64>> {
    let ledgers = table.number("collateral_ledgers", 1..=COLLATERAL_LEDGERS_MAX)?.unwrap_or(3);
    let shares = table.get_as("ledger_share", |shares: Vec<f64>| {
        let sound = shares.iter().all(|share| (0.0..=RATE_MAX).contains(share));
        if sound && shares.len() == ledgers && shares.iter().sum::<f64>() > 0.0 {
            return Ok(shares);
        }
        Err(format!("{ledgers} weights, one for each collateral ledger, and not all zero"))
    })?;
    Ok(shares.unwrap_or_else(|| vec![1.0; ledgers]))
}

fn lien_life(table: &mut Table, protocol: &Protocol) -> Result<[Duration; 2]> {
    let life = table
        .get_as("lien_life", |ends: Vec<String>| range(ends.into_iter().map(positive_duration)))?;
    let Some(life) = life else {
        return Ok([2, 24].map(|hours| Duration::from_hours(hours).max(2 * life_min(protocol))));
    };
    let least = life_min(protocol).saturating_sub(AGEING_MAX);
    let cause = format!(
        "must start at {} or more, or protocol.seizure_window must be shorter: a lien is locked \
         with 1.5 windows to run, and a drill waits at most {} for it to age",
        Span::from(least),
        Span::from(AGEING_MAX),
    );
    table.check("lien_life", life[0] >= least, cause).map(|()| life)
}

/// The shortest life that a lock or top-up may leave.
pub(super) fn life_min(protocol: &Protocol) -> Duration {
    protocol.span_of(protocol.backing_window()).into()
}

/// The `[traffic]` keys that a table gives.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TrafficKeys {
    orders_per_s: Option<f64>,
    lien_ops_per_s: Option<f64>,
    trader_skew: Option<f64>,
    market_skew: Option<f64>,
    orders_per_signature: Option<usize>,
    order_mix: Option<[f64; 4]>,
    lien_mix: Option<[f64; 4]>,
    price_updates_per_s: Option<f64>,
}

impl TrafficKeys {
    pub(super) fn over(&self, base: Traffic) -> Traffic {
        Traffic {
            orders_per_s: self.orders_per_s.unwrap_or(base.orders_per_s),
            lien_ops_per_s: self.lien_ops_per_s.unwrap_or(base.lien_ops_per_s),
            trader_skew: self.trader_skew.unwrap_or(base.trader_skew),
            market_skew: self.market_skew.unwrap_or(base.market_skew),
            orders_per_signature: self.orders_per_signature.unwrap_or(base.orders_per_signature),
            order_mix: self.order_mix.unwrap_or(base.order_mix),
            lien_mix: self.lien_mix.unwrap_or(base.lien_mix),
            price_updates_per_s: self.price_updates_per_s.unwrap_or(base.price_updates_per_s),
        }
    }
}

pub(super) fn traffic(table: &mut Table, scale: f64) -> Result<TrafficKeys> {
    Ok(TrafficKeys {
        orders_per_s: table.number("orders_per_s", 0.0..=RATE_MAX)?.map(|rate| rate * scale),
        lien_ops_per_s: table.number("lien_ops_per_s", 0.0..=RATE_MAX)?.map(|rate| rate * scale),
        trader_skew: table.number("trader_skew", 0.0..=SKEW_MAX)?,
        market_skew: table.number("market_skew", 0.0..=SKEW_MAX)?,
        orders_per_signature: table.number("orders_per_signature", 1..=INSTRUCTIONS_MAX)?,
        order_mix: mix(table, "order_mix", ["limit", "cancel", "market", "reduce_only"])?,
        lien_mix: mix(table, "lien_mix", ["lock", "top_up", "extend", "release"])?,
        price_updates_per_s: table.number("price_updates_per_s", 0.0..=1_000.0)?,
    })
}

fn mix(table: &mut Table, key: &'static str, kinds: [&'static str; 4]) -> Result<Option<[f64; 4]>> {
    let Some(mut given) = table.table(key)? else { return Ok(None) };
    let mut weights = [0.0; 4];
    for (weight, kind) in weights.iter_mut().zip(kinds) {
        *weight = given.number(kind, 0.0..=RATE_MAX)?.unwrap_or(0.0);
    }
    given.finish()?;
    table.check(key, weights.iter().sum::<f64>() > 0.0, "must have a weight above zero")?;
    Ok(Some(weights))
}

fn expect(mut table: Table, scale: f64) -> Result<Expect> {
    let mut times = vec![];
    for &timing in Timing::VARIANTS {
        times.extend(table.get_as(timing.key(), duration)?.map(|limit| (timing, limit)));
    }
    let served_min = table.number("served_min", 0.0..=1.0)?;
    let least = table.number("liquidated_min", 0..=COUNT_MAX)?;
    let most = table.number("liquidated_max", least.unwrap_or(0)..=COUNT_MAX)?;
    let missed_seizures = table.number("missed_seizures", 0..=COUNT_MAX)?.unwrap_or(0);
    let [liquidated_min, liquidated_max] = [least, most].map(|it| it.map(|n| scaled(n, scale)));
    table.finish()?;
    Ok(Expect { times, served_min, liquidated_min, liquidated_max, missed_seizures })
}

pub(super) fn scaled(count: u64, scale: f64) -> u64 {
    (count as f64 * scale).round() as u64
}

pub(super) fn duration(text: String) -> Result<Duration, String> {
    match text.trim().parse::<Span>() {
        Ok(span) if span <= LIEN_LIFE_MAX => Ok(span.into()),
        Ok(_) => Err(format!("at most {LIEN_LIFE_MAX}, not {text:?}")),
        Err(_) => Err(format!("a duration such as \"250ms\", \"40s\" or \"2h\", not {text:?}")),
    }
}

pub(super) fn positive_duration(text: String) -> Result<Duration, String> {
    Some(duration(text)?).filter(|time| !time.is_zero()).ok_or_else(|| "above zero".to_owned())
}

fn range<T: PartialOrd>(ends: impl Iterator<Item = Result<T, String>>) -> Result<[T; 2], String> {
    let ends = <[T; 2]>::try_from(ends.collect::<Result<Vec<_>, _>>()?).ok();
    ends.filter(|[low, high]| low <= high).ok_or_else(|| "two values, the lower first".to_owned())
}

fn plain_name(name: String) -> Result<String, String> {
    let plain = (1..=100).contains(&name.chars().count()) && !name.contains(char::is_control);
    if plain { Ok(name) } else { Err("one line of 1 to 100 characters".to_owned()) }
}
