//! The seeds that every change must pass.

use tidewater_sim::{REPEATABLE, command_to_repeat, run, run_many};

/// Every seed that ever failed. `journal/simulator.md` or `journal/bugs` says what each one found.
const ONCE_FAILED: &[u64] = &[
    25, 45, 47, 52, 69, 87, 92, 96, 236, 46, 98, 174, 175, 190, 212, 215, 228, 258, 263, 275, 3842,
    257, 4519, 5035, 5816, 5857, 8393, 3939, 6844, 7250, 1839, 2532, 8428, 7337, 3, 5957, 6493,
    4954, 148, 249, 331, 157, 266,
];

#[test]
fn the_first_seeds_and_every_seed_that_ever_failed_pass() {
    let cores = host::Host::real().threads.parallelism();
    let mut summary = run_many((0..12).chain(ONCE_FAILED.iter().copied()), cores, |_| true);
    // One seed in twenty confirms a price, and any change to the code changes which. So more are run
    // until one does, and they must pass too.
    const RARE: &str = "operation ConfirmPrice";
    for first in (12..400).step_by(4) {
        if summary.counts.contains_key(RARE) {
            break;
        }
        let mut more = run_many(first..first + 4, cores, |_| true);
        summary.failures.append(&mut more.failures);
        summary.counts.extend(more.counts.remove_entry(RARE));
    }
    if let Some((seed, why)) = summary.failures.first_key_value() {
        panic!("seed {seed} failed {why}\nrepeat it with `{}`", command_to_repeat(*seed));
    }

    let kinds = |prefix| summary.counts.keys().filter(|what| what.starts_with(prefix)).count();
    assert_eq!(
        (kinds("fault "), kinds("message "), kinds("operation ")),
        (24, 12, 12),
        "{:#?}",
        summary.counts
    );
    assert!(summary.counts.contains_key("restores"));
    for change in ["Amended", "Triggered", "PartlyFilled", "NothingToReduce", "DeadMansSwitch"] {
        assert!(summary.counts.contains_key(&format!("order {change}")), "no order was {change}");
    }
}

#[test]
fn a_seed_repeats_byte_for_byte() {
    if !REPEATABLE {
        return eprintln!("skipped: this build lacks `--cfg tokio_unstable`");
    }
    let elsewhere = std::thread::spawn(|| run(7));
    let (other, outcome) = (run(8), run(7));
    assert_eq!(outcome, elsewhere.join().unwrap());
    assert_ne!(outcome.trace, other.trace);
}

#[test]
fn a_ledger_is_added_and_retired_amid_faults() {
    // Seed 561 once failed.
    let cores = host::Host::real().threads.parallelism();
    let summary = run_many([17, 49, 81, 113, 561].into_iter(), cores, |_| true);
    assert_eq!(summary.failures.first_key_value(), None);
    assert_eq!(summary.counts["operation RetireLedger"], 5);
}

/// A change to the code can change what a seed does. If one of these stops failing for that reason
/// alone, its bug is still open: see `journal/bugs/seed-*.md`.
fn assert_passes(seed: u64) {
    let summary = run_many([seed].into_iter(), 1, |_| true);
    assert_eq!(summary.failures.first_key_value(), None);
}

#[test]
#[cfg_attr(not(tokio_unstable), ignore = "this build does not repeat a seed")]
#[should_panic(expected = "acknowledgement_lost")]
fn seed_20420_loses_no_acknowledged_command() {
    assert_passes(20420);
}

#[test]
#[cfg_attr(not(tokio_unstable), ignore = "this build does not repeat a seed")]
#[should_panic(expected = "30s after the faults healed")]
fn seed_20366_recovers_once_its_faults_have_healed() {
    assert_passes(20366);
}
