//! The seeds that every change must pass.

use tidewater_sim::{command_to_repeat, run, run_many};

/// Every seed that ever failed. `journal/simulator.md` or `journal/bugs` says what each one found.
const ONCE_FAILED: &[u64] = &[
    25, 45, 47, 52, 69, 87, 92, 96, 236, 46, 98, 174, 175, 190, 212, 215, 228, 258, 263, 275, 3842,
    257, 4519, 5035, 5816, 5857, 8393, 3939, 6844, 7250, 1839, 2532, 8428, 7337, 3, 5957, 6493,
    4954, 148, 249, 331, 157, 266, 20366, 20420, 30052, 30098, 31145, 31252, 31265, 31671, 31787,
    31822, 31945, 32222, 32301, 33203, 33387, 33228, 35086, 35109, 37874, 37954, 37980, 39359,
    45080, 46874, 50829,
];

#[test]
fn the_first_seeds_and_every_seed_that_ever_failed_pass() {
    let cores = host::Host::real().threads.parallelism();
    let summary = run_many((0..12).chain(ONCE_FAILED.iter().copied()), cores, |_| true);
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
#[cfg_attr(not(tokio_unstable), ignore = "needs `--cfg tokio_unstable`")]
fn a_seed_repeats_byte_for_byte() {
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

/// A known issue. A change to the simulator's timing may call for another seed.
#[test]
#[cfg_attr(not(tokio_unstable), ignore = "needs `--cfg tokio_unstable`")]
#[should_panic(expected = "still awaiting every replica of ledger2 to be sound")]
fn an_empty_replica_with_an_old_file_gets_past_three_replaced_ones_that_still_run() {
    assert_eq!(run(56325).failure, None);
}

/// A known issue too.
#[test]
#[cfg_attr(not(tokio_unstable), ignore = "needs `--cfg tokio_unstable`")]
#[should_panic(expected = "still awaiting a new trader")]
fn a_copied_folder_and_two_damaged_disks_do_not_stop_a_ledger() {
    assert_eq!(run(59151).failure, None);
}

/// A known issue too.
#[test]
#[cfg_attr(not(tokio_unstable), ignore = "needs `--cfg tokio_unstable`")]
#[should_panic(expected = "statement was ignored")]
fn the_audit_is_clean_when_both_ends_of_a_link_are_restored_amid_repairs() {
    assert_eq!(run(51508).failure, None);
}
