//! A seeded search for losses past the bounds that docs/margin.md and docs/collateral.md promise.
//!
//! Each history runs the real venue and two real collateral ledgers, with the audit beside them.
//! `SEARCH_HISTORIES=20000` runs more. `SEARCH_SEED=7` shrinks one history and prints its blocks.

mod books;
mod bounds;
mod history;
mod world;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use history::{History, STEPS};

const HISTORIES_USUAL: u64 = 36;
const THREADS_MAX: usize = 8;

/// How often each thing happened.
type Counts = BTreeMap<&'static str, u64>;

fn setting(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|it| it.parse().expect("a whole number"))
}

fn run(seed: u64, steps: &[u64], verbose: bool) -> Result<Counts, String> {
    std::panic::catch_unwind(|| History::run(seed, steps, verbose))
        .unwrap_or_else(|_| Err("panic: see above".into()))
}

/// Leaves out every step that the same bound fails without, and prints what remains.
fn explain(seed: u64) {
    let mut steps = Vec::from_iter(0..STEPS);
    let Err(fault) = run(seed, &steps, false) else { return };
    let bound = fault.split(':').next().unwrap();
    for step in (0..STEPS).rev() {
        let fewer = Vec::from_iter(steps.iter().copied().filter(|it| *it != step));
        if run(seed, &fewer, false).is_err_and(|it| it.starts_with(bound)) {
            steps = fewer;
        }
    }
    panic!("steps {steps:?}: {}", run(seed, &steps, true).unwrap_err());
}

#[test]
fn no_history_has_a_loss_past_the_bounds() {
    if let Some(seed) = setting("SEARCH_SEED") {
        return explain(seed);
    }
    let histories = setting("SEARCH_HISTORIES").unwrap_or(HISTORIES_USUAL);
    let (steps, next) = (Vec::from_iter(0..STEPS), AtomicU64::new(0));
    let search = || {
        let seeds = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        let results = seeds.take_while(|seed| *seed < histories).map(|seed| {
            run(seed, &steps, false).inspect_err(|fault| {
                eprintln!(
                    "{fault}\n  SEARCH_SEED={seed} cargo test -p tidewater-audit --test search"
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
    for what in ["bankruptcies", "takeovers", "lapse closes", "write-downs", "payouts", "graces"] {
        assert!(counts.contains_key(what), "the search reached no {what}");
    }
}
