//! Today's code against what commit 708256d made of the same blocks.

use std::fs;
use std::process::Command;

use tidewater_corpus::{Case, Restarts};

type Replay = tidewater_corpus::Replay<venue::Versioned, collateral::Collateral>;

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
    let differences: Vec<_> = cases.iter().filter_map(difference).collect();
    assert!(!cases.is_empty() && differences.is_empty(), "{differences:#?}");
}

#[test]
fn the_venues_rules_replay_exactly() {
    assert_exact("rules", Restarts::Never);
}

#[test]
fn the_venues_rules_replay_exactly_with_a_restart_after_each_block() {
    assert_exact("rules", Restarts::AfterEachStep);
}

#[test]
fn whole_ledgers_replay_exactly() {
    assert_exact("ledgers", Restarts::Never);
}

#[test]
fn whole_ledgers_replay_exactly_with_a_restart_after_each_block() {
    assert_exact("ledgers", Restarts::AfterEachStep);
}
