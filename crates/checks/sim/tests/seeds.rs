//! The seeds that every change must pass.

use tidewater_sim::{command_to_repeat, run, run_many};

/// Every seed that ever failed. `journal/simulator.md` or `journal/bugs` says what each one found.
const ONCE_FAILED: &[u64] = &[
    25, 45, 47, 52, 69, 87, 92, 96, 236, 46, 98, 174, 175, 190, 212, 215, 228, 258, 263, 275, 3842,
    257, 4519, 5035, 5816, 5857, 8393, 3939, 6844, 7250, 1839, 2532, 8428, 7337, 3, 5957, 6493,
    4954, 148, 249, 331, 157, 266, 20366, 20420, 30052, 30098, 31145, 31252, 31265, 31671, 31787,
    31822, 31945, 32222, 32301, 33203, 33387, 33228, 35086, 35109, 37874, 37954, 37980, 39359,
    45080, 46874, 50829, 51508, 56325, 59151, 400075, 4100100, 4100396, 4100759, 4100980, 4101086,
    4200387, 4200540, 4200886, 4201952, 4202151, 4300054,
];

#[test]
fn the_first_seeds_and_every_seed_that_ever_failed_pass() {
    let cores = host::Host::real().threads.parallelism();
    let summary = run_many((0..12).chain(ONCE_FAILED.iter().copied()), cores, |_| true);
    let failures = String::from_iter(summary.failures.iter().map(|(seed, why)| {
        format!("seed {seed} failed {why}\nrepeat it with `{}`\n", command_to_repeat(*seed))
    }));
    assert!(failures.is_empty(), "{failures}");

    // Few seeds have a top-up between two repairs of a restored ledger, or a short reserve.
    let rare = ["message StatedTopUps", "message Reserve"];
    let seen = summary.counts.keys().filter(|what| !rare.contains(&what.as_str()));
    let kinds = |prefix| seen.clone().filter(|what| what.starts_with(prefix)).count();
    assert_eq!(
        (kinds("fault "), kinds("message "), kinds("operation ")),
        (26, 17, 19),
        "{:#?}",
        summary.counts
    );
    assert_eq!(kinds("observer's fault "), 14);
    assert!(summary.counts.contains_key("restores") && summary.counts.contains_key("summaries"));
    assert!(summary.counts.contains_key("orders listed"));
    assert!(summary.counts.contains_key("moves of collateral"));
    assert!(summary.counts.contains_key("redemptions"));
    assert!(summary.counts.contains_key("receipts of saved commands"));
    assert!(summary.counts["statements Backed"] >= 100, "{:#?}", summary.counts);
    assert!(summary.counts["attested batches"] >= 20, "{:#?}", summary.counts);
    for change in [
        "Amended",
        "Triggered",
        "PartlyFilled",
        "NothingToReduce",
        "DeadMansSwitch",
        "Expired",
        "OtherLegFilled",
        "Protection",
    ] {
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
fn lagging_relays_and_a_ladder_of_liens_leave_no_bad_debt() {
    let cores = host::Host::real().threads.parallelism();
    let summary = run_many([16, 22, 48, 54, 80, 112].into_iter(), cores, |_| true);
    assert_eq!(summary.failures.first_key_value(), None);
}

#[test]
fn a_ledger_is_added_and_retired_amid_faults() {
    // Seed 561 once failed.
    let cores = host::Host::real().threads.parallelism();
    let summary = run_many([17, 49, 81, 113, 561].into_iter(), cores, |_| true);
    assert_eq!(summary.failures.first_key_value(), None);
    assert_eq!(summary.counts["operation RetireLedger"], 5);
}

#[test]
fn ledgers_are_upgraded_and_activated_amid_faults() {
    // These all once failed.
    let cores = host::Host::real().threads.parallelism();
    let summary = run_many([123, 315, 635, 731, 1147].into_iter(), cores, |_| true);
    assert_eq!(summary.failures.first_key_value(), None);
    assert!(summary.counts["operation Activate"] >= 15 && summary.counts["restores"] > 0);
}

#[test]
fn ledgers_of_version_4_are_upgraded_and_activated_amid_faults() {
    let cores = host::Host::real().threads.parallelism();
    let summary = run_many([31, 42, 95, 106].into_iter(), cores, |_| true);
    assert_eq!(summary.failures.first_key_value(), None);
    assert!(summary.counts["operation Activate"] >= 12);
}

#[test]
fn a_link_reopens_when_it_is_repaired_just_after_a_long_outage() {
    let failures = run_many([700_701, 770_494].into_iter(), 1, |_| true).failures;
    assert_eq!(failures.first_key_value(), None);
}

#[test]
fn a_lying_leader_ends_no_lien_and_a_theft_puts_its_asset_in_doubt() {
    let cores = host::Host::real().threads.parallelism();
    // The last three have thefts. Faults can keep any one seed's from reaching the venue.
    let summary = run_many([21, 38, 24, 72, 120].into_iter(), cores, |_| true);
    assert_eq!(summary.failures.first_key_value(), None);
    assert!(summary.counts["lying leaders"] > 0 && summary.counts["message Reserve"] > 0);
}

fn assert_passes(seed: u64) {
    let failures = run_many([seed].into_iter(), 1, |_| true).failures;
    assert!(failures.is_empty(), "{failures:?}");
}

/// An open bug: `journal/bugs/storage/records-disagree-after-two-restores.md`.
#[test]
#[cfg_attr(not(tokio_unstable), ignore = "needs `--cfg tokio_unstable`")]
#[should_panic = "replicas_disagree"]
fn records_agree_after_two_restores() {
    assert_passes(7100213);
}

/// An open bug: `journal/bugs/collateral/audit-finds-a-release-that-nobody-asked-for.md`.
#[test]
#[cfg_attr(not(tokio_unstable), ignore = "needs `--cfg tokio_unstable`")]
#[should_panic = "uncovered_release"]
fn the_audit_finds_a_request_for_every_release() {
    assert_passes(7100103);
}
