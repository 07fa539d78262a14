//! A seeded search for losses past the bounds that docs/margin.md and docs/collateral.md promise.
//!
//! Each history runs the real venue and two real collateral ledgers, with the audit beside them.
//! A sharded replica follows the venue, and restarts from its cuts.
//! `SEARCH_HISTORIES=900` runs more of each kind, from the seed `SEARCH_FROM`.
//! `SEARCH_SEED=7` shrinks one history and prints its blocks.

mod backing;
mod books;
mod bounds;
mod crowds;
mod expiries;
mod history;
mod overtime;
mod true_prices;
mod world;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use history::{
    ATTACKS, CHOICES, COLLAPSES, CRASHES, CROWDS, FAMILIES, FAULTS, History, Mix, POWER_CUTS,
    QUEUES, STEPS, Setup,
};

use wire::{Span, Version};

const THREADS_MAX: usize = 8;

/// How often each thing happened.
type Counts = BTreeMap<&'static str, u64>;

fn setting(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|it| it.parse().expect("a whole number"))
}

fn run(mix: &Mix, setup: Setup, seed: u64, steps: &[u64], verbose: bool) -> Result<Counts, String> {
    std::panic::catch_unwind(|| History::run(mix, setup, seed, steps, verbose))
        .unwrap_or_else(|_| Err("panic: see above".into()))
}

/// Leaves out every step that the same bound fails without, and prints what remains.
fn explain(mix: &Mix, setup: Setup, seed: u64) {
    let mut steps = Vec::from_iter(0..STEPS);
    let Err(fault) = run(mix, setup, seed, &steps, false) else { return };
    let bound = fault.split(':').next().unwrap();
    for step in (0..STEPS).rev() {
        let fewer = Vec::from_iter(steps.iter().copied().filter(|it| *it != step));
        if run(mix, setup, seed, &fewer, false).is_err_and(|it| it.starts_with(bound)) {
            steps = fewer;
        }
    }
    panic!("steps {steps:?}: {}", run(mix, setup, seed, &steps, true).unwrap_err());
}

#[test]
fn no_history_has_a_loss_past_the_bounds() {
    let wanted = ["bankruptcies", "takeovers", "lapse closes", "write-downs", "payouts", "graces"];
    search(&ATTACKS, 36, &wanted);
}

#[test]
fn margin_is_backed_through_faults_that_overlap() {
    let wanted = [
        "seizures before an expiry",
        "blocks that await a link",
        "retirements",
        "closes at a delisting",
        "late seizures",
        "lapse closes",
        "graces",
    ];
    search(&FAULTS, 140, &wanted);
}

#[test]
fn a_stale_price_costs_the_fund_nothing_and_a_wrong_one_costs_no_owner() {
    let wanted = ["held units kept", "held units returned", "bankruptcies", "graces"];
    search(&COLLAPSES, 30, &wanted);
}

#[test]
fn only_an_outage_of_a_window_leaves_bad_debt() {
    let wanted = ["late seizures", "write-offs", "bankruptcies", "liens that were reached in time"];
    search(&history::LAGS, 30, &wanted);
}

#[test]
fn no_lag_leaves_bad_debt_at_the_default_window() {
    for step in ["jump_at_an_expiry", "extend_briefly", "climb_a_ladder", "owe_on_two_bad_links"] {
        let faults = |seed, version| {
            let setup = Setup { version, window: Span::seconds(30 * 60), ..Setup::NO_OVERTIME };
            History::faults_of(&history::LAGS, step, seed, setup)
        };
        let seed = (0..40).find(|seed| !faults(*seed, Version::V4).is_empty()).expect(step);
        assert_eq!(faults(seed, Version::CURRENT), [""; 0], "{step} {seed}");
    }
}

#[test]
fn unsure_units_pay_last_and_at_the_accepted_price() {
    search(&history::UNSURE, 20, &["calls", "repriced seizures", "held units kept"]);
}

#[test]
fn nobody_bears_a_loss_that_is_not_real_or_that_a_second_key_took() {
    search(
        &history::FALSE_LOSSES,
        16,
        &["held units kept", "write-downs", "lapse closes", "pauses"],
    );
}

#[test]
fn a_deficit_beside_dead_marks_stays_within_the_bounds() {
    search_under(&history::DEAD_MARKS, Setup::USUAL, 24, &["corrections", "bankruptcies"]);
}

#[test]
fn falls_that_are_reported_late_stay_within_the_bounds() {
    search(&history::LATE_FALLS, 12, &["held units kept", "held units returned", "write-downs"]);
}

#[test]
fn the_losses_that_version_4_allowed_are_found() {
    for (mix, step, bound) in [
        (&history::LAGS, "jump_at_an_expiry", "early bad debt"),
        (&history::LAGS, "extend_briefly", "early bad debt"),
        (&history::LAGS, "climb_a_ladder", "early bad debt"),
        (&history::LAGS, "owe_on_two_bad_links", "expiry past a debt"),
        (&history::UNSURE, "pay_with_unreported_units", "unreported units"),
        (&history::FALSE_LOSSES, "lapse_in_a_long_fall", "fund's value"),
        (&history::UNSURE, "lapse_in_a_fall", "unsure sale"),
    ] {
        let setup = Setup { version: Version::V4, ..Setup::NO_OVERTIME };
        let mut faults = (0..40).flat_map(|seed| History::faults_of(mix, step, seed, setup));
        assert!(faults.any(|it| it.starts_with(bound)), "{step} passed no bound of {bound}");
    }
}

#[test]
fn clocks_that_go_back_hide_no_expiry_and_end_no_long_lien() {
    search(&POWER_CUTS, 24, &["seizures before an expiry", "lapse closes", "graces"]);
}

#[test]
fn the_histories_that_once_failed_pass() {
    for (mix, seed) in [
        (&POWER_CUTS, 459),
        (&POWER_CUTS, 1778),
        (&POWER_CUTS, 2098),
        (&COLLAPSES, 124),
        (&COLLAPSES, 655),
        (&history::UNSURE, 160),
        (&history::LATE_FALLS, 75),
        (&CRASHES, 49),
        (&CRASHES, 83),
        (&FAMILIES, 75),
    ] {
        let result = run(mix, Setup::NO_OVERTIME, seed, &Vec::from_iter(0..STEPS), false);
        assert_eq!(result.err(), None, "seed {seed}");
    }
    let result = run(&COLLAPSES, Setup::SHORT_OVERTIME, 473, &Vec::from_iter(0..STEPS), false);
    assert_eq!(result.err(), None);
}

#[test]
fn a_crash_stays_within_the_bounds() {
    search(&CRASHES, 12, &["liquidations on the book", "bankruptcies", "takeovers", "payouts"]);
}

#[test]
fn no_crowd_spends_its_margin_twice() {
    let wanted = [
        "accounts filled in several markets",
        "makers short of margin",
        "forced and chosen closes together",
        "rebates",
        "stops fired",
        "amendments",
    ];
    search(&CROWDS, 80, &wanted);
}

#[test]
fn no_choice_of_an_owner_takes_a_loss_past_the_bounds() {
    search(&CHOICES, 24, &["margin_short", "lapse closes", "bankruptcies"]);
}

#[test]
fn orders_with_options_stay_within_the_bounds() {
    let wanted = ["legs", "legs shrunk", "expiries", "groups tripped", "bankruptcies"];
    search(&history::OPTIONS, 40, &wanted);
}

#[test]
fn no_family_dodges_a_debt_or_a_write_down() {
    search(&FAMILIES, 24, &["transfers of cash", "bankruptcies", "write-downs"]);
}

#[test]
fn no_firm_that_uses_every_feature_passes_the_bounds_or_splits_the_replicas() {
    let wanted =
        ["legs", "transfers of cash", "bankruptcies", "lapse closes", "closes at a delisting"];
    search(&history::FIRMS, 12, &wanted);
}

#[test]
fn a_crowded_block_gives_each_trader_what_it_would_get_alone() {
    search(&QUEUES, 30, &["accounts filled in several markets", "margin_short", "amendments"]);
}

#[test]
#[ignore = "it prints the fund's result in each crash, for comparing two builds"]
fn funds_results() {
    let (only, histories) = (setting("SEARCH_SEED"), setting("SEARCH_HISTORIES").unwrap_or(100));
    for step in ["grind", "plunge", "dip", "misreport_in_steps"] {
        for seed in only.map_or(0..histories, |seed| seed..seed + 1) {
            let result = History::funds_result(&CRASHES, step, seed, only.is_some());
            println!("{step} {seed} {result:.2}");
        }
    }
}

/// Most searches have no overtime, so that liens end within a history. `overtime.rs` has the others.
fn search(mix: &Mix, histories_usual: u64, wanted: &[&str]) {
    search_under(mix, Setup::NO_OVERTIME, histories_usual, wanted);
}

/// Requires that no history fails, and that each of the `wanted` things happens in one.
fn search_under(mix: &Mix, setup: Setup, histories_usual: u64, wanted: &[&str]) {
    let test = std::thread::current().name().unwrap_or_default().to_owned();
    if let Some(seed) = setting("SEARCH_SEED") {
        return explain(mix, setup, seed);
    }
    let histories = setting("SEARCH_HISTORIES").unwrap_or(histories_usual);
    let first = setting("SEARCH_FROM").unwrap_or(0);
    let (steps, next) = (Vec::from_iter(0..STEPS), AtomicU64::new(first));
    let search = || {
        let seeds = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        let results = seeds.take_while(|seed| *seed < first + histories).map(|seed| {
            run(mix, setup, seed, &steps, false).inspect_err(|fault| {
                eprintln!(
                    "{fault}\n  SEARCH_SEED={seed} cargo test -p tidewater-audit --test search {test}"
                )
            })
        });
        Vec::from_iter(results)
    };
    let threads = std::thread::available_parallelism().unwrap().get().min(THREADS_MAX);
    let results = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..threads).map(|_| scope.spawn(search)));
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
    });
    let mut counts = Counts::new();
    for (what, count) in results.iter().flatten().flatten() {
        *counts.entry(what).or_default() += count;
    }
    println!("{counts:#?}");
    let failures = results.iter().filter(|it| it.is_err()).count();
    assert!(failures == 0, "{failures} of {histories} histories failed");
    for what in wanted {
        assert!(counts.contains_key(what), "the search reached no {what}");
    }
}
