//! Today's code against what the releases made of the same blocks: 708256d for version 2,
//! 8ab3d3f for version 3, and 7ec0a142 for version 4.

use std::process::Command;
use std::{fs, thread};

use tidewater_corpus::{Case, Restarts};
use wire::{Change, with_forced};

type Replay = tidewater_corpus::Replay<venues::Versioned, collateral::Collateral>;

/// The cases that tell the two forms of each changed rule apart.
const CHANGES: [&str; 3] = ["v2/changes", "v3/changes", "v4/changes"];

/// The cases in one archive, with their names.
fn unpack(archive: &str) -> Vec<(String, Case)> {
    let folder = tempfile::tempdir().unwrap();
    let archive = format!("{}/cases/{archive}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let tar = Command::new("tar").args(["-xf", &archive]).current_dir(&folder).status();
    assert!(tar.unwrap().success());
    let read = |entry: fs::DirEntry| {
        (entry.file_name().into_string().unwrap(), Case::read(&entry.path()).unwrap())
    };
    fs::read_dir(&folder).unwrap().map(|entry| read(entry.unwrap())).collect()
}

fn assert_exact(archive: &str, restarts: Restarts) {
    let cases = unpack(archive);
    let difference = |(name, case): &(String, Case)| {
        Replay::first_difference(case, restarts).map(|step| format!("{name}, at step {step}"))
    };
    let share = cases.len().div_ceil(thread::available_parallelism().unwrap().get());
    let differences = thread::scope(|scope| {
        let parts = cases.chunks(share);
        let threads =
            parts.map(|it| scope.spawn(move || Vec::from_iter(it.iter().filter_map(difference))));
        Vec::from_iter(Vec::from_iter(threads).into_iter().flat_map(|it| it.join().unwrap()))
    });
    assert!(!cases.is_empty() && differences.is_empty(), "{differences:#?}");
}

#[test]
fn version_2_replays_exactly() {
    assert_exact("v2/sample", Restarts::Never);
}

#[test]
fn version_2_replays_exactly_with_a_restart_after_each_block() {
    assert_exact("v2/sample", Restarts::AfterEachStep);
}

#[test]
fn version_3_replays_exactly() {
    assert_exact("v3/sample", Restarts::Never);
}

#[test]
fn version_3_replays_exactly_with_a_restart_after_each_block() {
    assert_exact("v3/sample", Restarts::AfterEachStep);
}

#[test]
fn version_4_replays_exactly() {
    assert_exact("v4/sample", Restarts::Never);
}

#[test]
fn version_4_replays_exactly_with_a_restart_after_each_block() {
    assert_exact("v4/sample", Restarts::AfterEachStep);
}

#[test]
fn the_case_of_each_changed_rule_replays_exactly() {
    for archive in CHANGES {
        assert_exact(archive, Restarts::Never);
        assert_exact(archive, Restarts::AfterEachStep);
    }
}

/// `scripts/record-corpus` adds the case for a new rule.
#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build cannot force a rule")]
fn forcing_any_changed_rule_on_the_version_before_is_noticed() {
    let cases = Vec::from_iter(CHANGES.into_iter().flat_map(unpack));
    let is_noticed = |change: Change| {
        let case = cases.iter().find(|(name, _)| *name == format!("{change:?}"));
        let difference = |(_, case): &(_, Case)| Replay::first_difference(case, Restarts::Never);
        with_forced(move |it| it.0 == change, || case.and_then(difference)).is_some()
    };
    let unnoticed: Vec<_> = Change::ALL.iter().filter(|it| !is_noticed(**it)).collect();
    assert!(unnoticed.is_empty(), "{unnoticed:?}");
}
