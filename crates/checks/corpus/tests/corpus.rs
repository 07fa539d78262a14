//! Today's code against what the releases made of the same blocks: 708256d for version 2,
//! 8ab3d3f for version 3, 7ec0a142 for version 4, a54a5ae5 for version 5, and 0d1081fe for version 6.

use std::path::Path;
use std::process::Command;
use std::{fs, thread};

use tidewater_corpus::{Case, Restarts, live_changes};
use wire::{Change, with_forced};

type Replay = tidewater_corpus::Replay<venues::Versioned, collateral::Collateral>;

/// The cases that tell the two forms of each changed rule apart.
const CHANGES: [&str; 5] = ["v2/changes", "v3/changes", "v4/changes", "v5/changes", "v6/changes"];

/// The cases in one archive, or in a folder of archives, with their names.
fn unpack(name: &str) -> Vec<(String, Case)> {
    let folder = tempfile::tempdir().unwrap();
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("cases").join(name);
    let archives = match fs::read_dir(&path) {
        Ok(entries) => entries.map(|it| it.unwrap().path()).collect(),
        Err(_) => vec![path.with_extension("tar.xz")],
    };
    for archive in archives.iter().filter(|it| it.extension().is_some_and(|it| it == "xz")) {
        let tar = Command::new("tar").arg("-xf").arg(archive).current_dir(&folder).status();
        assert!(tar.unwrap().success());
    }
    let read = |entry: fs::DirEntry| {
        (entry.file_name().into_string().unwrap(), Case::read(&entry.path()).unwrap())
    };
    fs::read_dir(&folder).unwrap().map(|entry| read(entry.unwrap())).collect()
}

fn assert_exact(archives: &[&str], restarts: Restarts) {
    let cases = Vec::from_iter(archives.iter().copied().flat_map(unpack));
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
    assert_exact(&["v2/sample"], Restarts::Never);
}

#[test]
fn version_2_replays_exactly_with_a_restart_after_each_block() {
    assert_exact(&["v2/sample"], Restarts::AfterEachStep);
}

#[test]
fn version_3_replays_exactly() {
    assert_exact(&["v3/sample"], Restarts::Never);
}

#[test]
fn version_3_replays_exactly_with_a_restart_after_each_block() {
    assert_exact(&["v3/sample"], Restarts::AfterEachStep);
}

#[test]
fn version_4_replays_exactly() {
    assert_exact(&["v4/sample"], Restarts::Never);
}

#[test]
fn version_4_replays_exactly_with_a_restart_after_each_block() {
    assert_exact(&["v4/sample"], Restarts::AfterEachStep);
}

#[test]
fn version_5_replays_exactly() {
    assert_exact(&["v5/sample"], Restarts::Never);
}

#[test]
fn version_5_replays_exactly_with_a_restart_after_each_block() {
    assert_exact(&["v5/sample"], Restarts::AfterEachStep);
}

#[test]
fn version_6_replays_exactly() {
    assert_exact(&["v6/sample"], Restarts::Never);
}

#[test]
fn version_6_replays_exactly_with_a_restart_after_each_block() {
    assert_exact(&["v6/sample"], Restarts::AfterEachStep);
}

#[test]
fn the_case_of_each_changed_rule_replays_exactly() {
    assert_exact(&CHANGES, Restarts::Never);
}

#[test]
fn the_case_of_each_changed_rule_replays_exactly_with_a_restart_after_each_block() {
    assert_exact(&CHANGES, Restarts::AfterEachStep);
}

/// `scripts/record-corpus` adds the case for a new rule.
#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build cannot force a rule")]
fn forcing_any_live_changed_rule_on_the_version_before_is_noticed() {
    let cases = Vec::from_iter(CHANGES.into_iter().flat_map(unpack));
    let is_noticed = |change: Change| {
        let case = cases.iter().find(|(name, _)| *name == format!("{change:?}"));
        let difference = |(_, case): &(_, Case)| Replay::first_difference(case, Restarts::Never);
        with_forced(move |it| it.0 == change, || case.and_then(difference)).is_some()
    };
    let unnoticed: Vec<_> = live_changes().into_iter().filter(|it| !is_noticed(*it)).collect();
    assert!(unnoticed.is_empty(), "{unnoticed:?}");
}
