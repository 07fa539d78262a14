//! What the keys of a sound file come to.

use std::time::Duration;

use tidewater_drill::scenario::*;
use wire::LedgerId;

use crate::{HEAD, event, read};

const fn s(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

#[test]
fn a_file_saved_on_windows_reads_like_a_clean_one() {
    let clean = format!("{HEAD}{}", event("at = '1s'; kind = 'relay_stop'"));
    let saved = format!("\u{feff}\r\n{}\r\n", clean.replace('\n', " \r\n\r\n"));
    assert_eq!(Source::new(saved).read().unwrap(), Source::new(clean).read().unwrap());
}

#[test]
fn the_scale_multiplies_sizes_rates_and_bounds_on_liquidations_and_nothing_else() {
    let text = [
        HEAD,
        "[traffic]\norders_per_s = 500\nlien_ops_per_s = 50\n",
        "[expect]\nliquidated_min = 300\nliquidated_max = 900\nmissed_seizures = 7\n",
        &event("at = '1s'; kind = 'breach'; accounts = 200"),
        &event("at = '2s'; kind = 'relay_stop'; for = '30s'"),
        &event(
            "at = '3s'; kind = 'backlog'; ledger = 'ferrow'; direction = 'to_venue'; proofs = 4_000",
        ),
        &event("at = '4s'; kind = 'traffic'; orders_per_s = 1_000; for = '1s'"),
    ];
    let scenario = Source { text: text.concat(), scale: 0.1, seed: Some(9) }.read().unwrap();
    let Scenario { population: people, expect, seed, .. } = &scenario;
    assert_eq!((people.traders, people.positions, people.markets, *seed), (100, 400, 16, 9));
    let rates = scenario.stretches().into_iter().map(|it| it.traffic);
    let rates: Vec<_> =
        rates.map(|it| [it.orders_per_s, it.lien_ops_per_s, it.price_updates_per_s]).collect();
    assert_eq!(rates, [[50.0, 5.0, 5.0], [100.0, 5.0, 5.0], [50.0, 5.0, 5.0]]);
    assert_eq!((scenario.breaches()[0].accounts, scenario.backlogs()[0].proofs), (20, 400));
    assert_eq!((expect.liquidated_min, expect.liquidated_max), (Some(30), Some(90)));
    assert_eq!(expect.missed_seizures, 7);
}

#[test]
fn overlapping_traffic_events_each_override_only_their_own_keys() {
    let events = [
        event("at = '20s'; kind = 'traffic'; orders_per_s = 3; for = '1h'"),
        event("at = '10s'; kind = 'traffic'; orders_per_s = 2; lien_ops_per_s = 7; for = '20s'"),
    ];
    let stretches = read(&events.concat()).unwrap().stretches();
    let rates =
        stretches.iter().map(|it| (it.until, it.traffic.orders_per_s, it.traffic.lien_ops_per_s));
    assert_eq!(
        rates.collect::<Vec<_>>(),
        [(s(10), 0.0, 0.0), (s(20), 2.0, 7.0), (s(30), 3.0, 7.0), (s(60), 3.0, 0.0)]
    );
}

#[test]
fn price_moves_compound_and_take_only_what_they_name() {
    let events = [
        event("at = '10s'; kind = 'price_move'; what = 'all'; percent = -50; over = '20s'"),
        event("at = '20s'; kind = 'price_move'; only = '9-16'; percent = 100"),
        event(
            "at = '20s'; kind = 'price_move'; what = 'collateral'; only = 'ferrow'; percent = -50",
        ),
    ];
    let scenario = read(&events.concat()).unwrap();
    let times = [s(9), s(20), s(40)];
    assert_eq!(times.map(|time| scenario.market_factor(7, time)), [1.0, 0.75, 0.5]);
    assert_eq!(times.map(|time| scenario.market_factor(8, time)), [1.0, 1.5, 1.0]);
    assert_eq!([1, 2, 3].map(|id| scenario.asset_factor(LedgerId(id), s(40))), [1.0, 0.25, 0.5]);
}

#[test]
fn a_backlog_takes_fifteen_seconds_or_ends_a_second_before_what_holds_it() {
    let events = [
        event(
            "at = '0s'; kind = 'relay_stop'; ledger = 'ferrow'; direction = 'to_venue'; for = '50s'",
        ),
        event("at = '0s'; kind = 'stall'; ledger = 'ferrow'; for = '10s'"),
        event("at = '2s'; kind = 'backlog'; ledger = 'ferrow'; proofs = 10"),
    ];
    let backlogs = read(&events.concat()).unwrap().backlogs();
    let sent: Vec<_> = backlogs.iter().map(|it| (it.ledger, it.to_venue, it.over)).collect();
    assert_eq!(sent, [(LedgerId(2), true, s(15)), (LedgerId(2), false, s(7))]);
}

#[test]
fn our_drills_use_every_event_and_every_hostile_relay() {
    let scenarios = read_folder("../../../drills");
    let mut kinds: Vec<_> = scenarios.iter().flat_map(|it| &it.events).map(Event::kind).collect();
    kinds.sort();
    kinds.dedup();
    let all = "backlog breach clock_step kill partition pause price_move relay_lag relay_stop \
               relay_throttle slow_disk slow_link slow_processor stall traffic";
    assert_eq!(kinds.join(" "), all);
    assert!(scenarios.iter().any(|it| it.hostile_relays == faults::Hostility::ALL));
}

fn read_folder(folder: &str) -> Vec<Scenario> {
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| path.extension().is_some_and(|it| it == "toml"));
    paths.map(|path| Source::new(std::fs::read_to_string(path).unwrap()).read().unwrap()).collect()
}
