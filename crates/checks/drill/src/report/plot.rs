//! The timeline of a drill: prices, latencies, link lag and liquidations, under its events.

use std::collections::BTreeMap;

use wire::{LedgerId, Price};

use super::chart::{Chart, Scale, Series};
use super::{Findings, millis};
use crate::cue::Board;
use crate::measure::{Latencies, SLOT, Wait, slot_of};
use crate::scenario::Scenario;

/// Longer drills put several slots in one point.
const POINTS_MAX: u32 = 400;
/// With more collateral ledgers than this, only the slowest link of each direction is drawn.
const LEDGERS_DRAWN_MAX: usize = 3;

/// Which slots go in which point.
#[derive(Clone, Copy)]
struct Grid {
    slots: u32,
    per_point: u32,
}

pub(super) fn timeline(scenario: &Scenario, findings: &Findings) -> String {
    let slots = slot_of(scenario.duration).max(1);
    let grid = Grid { slots, per_point: slots.div_ceil(POINTS_MAX) };
    let mut chart = Chart::new(&scenario.name, scenario.duration.as_secs_f64());
    chart.events(
        scenario.events.iter().map(|it| (it.kind(), it.at.as_secs_f64(), it.until.as_secs_f64())),
    );
    let prices = findings.board.as_ref().map(|board| prices(scenario, findings, board, grid));
    chart.panel("Prices, % from the start", Scale::Linear, &prices.unwrap_or_default());
    chart.panel("99th percentile by time due, ms", Scale::Logarithmic, &latencies(findings, grid));
    chart.panel(
        "Link lag: oldest message on its way, ms",
        Scale::Logarithmic,
        &lags(scenario, findings, grid),
    );
    let seen = &findings.seen;
    let totals = [
        ("accounts liquidated", &seen.liquidations_by_slot),
        ("seizures executed", &seen.seizures_by_slot),
    ];
    chart.panel(
        "Liquidations so far",
        Scale::Linear,
        &totals.map(|(name, counts)| running_total(name, counts, grid)),
    );
    chart.finish()
}

impl Grid {
    /// One point for each group of slots that `value` has a value for.
    fn series(
        self,
        name: &str,
        mut value: impl FnMut(std::ops::Range<u32>) -> Option<f64>,
    ) -> Series {
        let point = |first: u32| {
            let slots = first..self.slots.min(first + self.per_point);
            (SLOT.as_secs_f64() * f64::from(slots.start + slots.end) / 2.0, value(slots))
        };
        let points = (0..self.slots).step_by(self.per_point as usize).map(point).collect();
        Series { name: name.to_owned(), points }
    }
}

fn prices(scenario: &Scenario, findings: &Findings, board: &Board, grid: Grid) -> Vec<Series> {
    let change = |now: &Price, first: Price| 100.0 * (now.0 as f64 / first.0.max(1) as f64 - 1.0);
    let mean = |changes: Vec<f64>| {
        (!changes.is_empty()).then(|| changes.iter().sum::<f64>() / changes.len() as f64)
    };
    let last = |slots| findings.seen.prices.range(slots).next_back().map(|(_, prices)| prices);
    let markets = |name, chosen: &dyn Fn(wire::MarketId) -> bool| {
        grid.series(name, |slots| {
            let marks = last(slots)?
                .0
                .iter()
                .filter(|(id, _)| id.index() < board.listings.markets.len() && chosen(**id));
            mean(marks.map(|(id, now)| change(now, board.market(*id).1)).collect())
        })
    };
    let collateral = grid.series("volatile collateral", |slots| {
        let (prices, volatile) =
            (&last(slots)?.1, scenario.population.collateral_ledgers().skip(1));
        let assets = volatile.map(|ledger| board.asset(ledger));
        mean(
            assets
                .filter_map(|(asset, first)| Some(change(prices.get(&asset.id)?, first)))
                .collect(),
        )
    });
    vec![
        markets("markets", &|id| id.index() < scenario.population.markets),
        collateral,
        markets("breach markets", &|id| board.breach_markets.contains(&id)),
    ]
}

fn latencies(findings: &Findings, grid: Grid) -> [Series; 3] {
    [("order", Wait::Order), ("lock to credit", Wait::Credit), ("release", Wait::Release)].map(
        |(name, what)| {
            let by_slot: BTreeMap<_, _> = findings.tally.slots(what).collect();
            grid.series(name, |slots| {
                let mut all = Latencies::default();
                by_slot.range(slots).for_each(|(_, waits)| all.merge(waits));
                all.p99().map(millis)
            })
        },
    )
}

fn lags(scenario: &Scenario, findings: &Findings, grid: Grid) -> Vec<Series> {
    let apart = scenario.population.ledger_share.len() <= LEDGERS_DRAWN_MAX;
    let mut groups = BTreeMap::<String, Vec<_>>::new();
    for ((source, destination), lags) in &findings.seen.lags {
        let way = if *source == LedgerId::VENUE { "to" } else { "from" };
        let peer = if apart {
            cluster::ledger_name(*source.max(destination))
        } else {
            "any ledger".into()
        };
        groups.entry(format!("{way} {peer}")).or_default().push(lags);
    }
    let worst = |(name, links): (String, Vec<&Vec<_>>)| {
        grid.series(&name, |slots| {
            let lags =
                slots.flat_map(|slot| links.iter().filter_map(move |it| it.get(slot as usize)));
            lags.copied().max().map(millis).filter(|lag| *lag > 0.0)
        })
    };
    groups.into_iter().map(worst).collect()
}

fn running_total(name: &str, counts: &BTreeMap<u32, u64>, grid: Grid) -> Series {
    let mut total = 0;
    grid.series(name, |slots| {
        total += counts.range(slots).map(|(_, count)| count).sum::<u64>();
        Some(total as f64)
    })
}
