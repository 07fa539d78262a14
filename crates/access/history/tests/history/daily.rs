//! The daily statements of backing, in backups and restores.

use std::fs;

use backing::Statement;
use certified::{CertifiedState, Lineage, State, StateProof, Totals};
use tempfile::TempDir;
use tidewater_history::SegmentState::Present;
use tidewater_history::{Period, daily};
use wire::stream::Selection;
use wire::{BlockInfo, DeploymentId, Hash, LedgerId, Span, Stamp};

use crate::folders::{backup_of, counts, folder, states};
use crate::segments::{copy_of, sealed};

fn day(it: &TempDir) -> std::path::PathBuf {
    it.path().join("backing/2027-01-07.backing")
}

fn midnight() -> Vec<u8> {
    stamped("2027-01-08T00:00:05Z")
}

fn noon() -> Vec<u8> {
    stamped("2027-01-08T12:00:00Z")
}

fn stamped(time: &str) -> Vec<u8> {
    let stamp: Stamp = time.parse().unwrap();
    let state = State {
        deployment: DeploymentId([1; 16]),
        ledger: LedgerId::VENUE,
        block: BlockInfo { stamp, ..BlockInfo::default() },
        clock_offset: Span(0),
        restored: None,
        links: vec![],
        totals: Totals::Collateral(vec![]),
        roots: vec![],
        rest: Hash([0; 32]),
    };
    let lineage = Lineage { peer: LedgerId(1), repair: vec![], handovers: vec![] };
    let certified = CertifiedState { state, attestations: vec![], lineage };
    let venue = StateProof { certified, trees: vec![] };
    Statement { records: Selection::All, venue, homes: vec![] }.to_bytes()
}

#[test]
fn the_daily_statements_of_backing_are_backed_up_and_restored() {
    let (data, _writer, _) = sealed();
    fs::create_dir(data.path().join("backing")).unwrap();
    fs::write(day(&data), midnight()).unwrap();
    let (backup, new) = (backup_of(&data), tempfile::tempdir().unwrap());
    fs::write(day(&data), noon()).unwrap();
    folder(&data).back_up(backup.path()).unwrap();
    folder(&backup).restore(new.path(), None).unwrap();
    assert_eq!(fs::read(day(&new)).unwrap(), midnight());
}

#[test]
fn a_damaged_daily_statement_is_mended_from_its_other_copy_or_reported() {
    let (data, _writer, _) = sealed();
    fs::create_dir(data.path().join("backing")).unwrap();
    fs::write(day(&data), midnight()).unwrap();
    let backup = backup_of(&data);
    let mend =
        || [folder(&data).back_up(backup.path()), folder(&backup).restore(data.path(), None)];
    for damaged in [&data, &backup] {
        fs::write(day(damaged), &midnight()[..40]).unwrap();
        assert!(folder(damaged).verify(Period::default()).unwrap_err().is_damage());
        assert_eq!(mend().map(counts), [[0, 0]; 2]);
        assert_eq!([&data, &backup].map(|it| fs::read(day(it)).unwrap()), [midnight(), midnight()]);
    }
    [&data, &backup].into_iter().for_each(|it| fs::write(day(it), &midnight()[..40]).unwrap());
    assert_eq!(mend().map(|it| it.unwrap_err().is_damage()), [true; 2]);
}

#[test]
fn a_daily_statement_that_is_lost_fails_verify_and_restore_until_it_is_copied_again() {
    let (data, _writer, _) = sealed();
    daily::save(&day(&data), &midnight()).unwrap();
    let (backup, new) = (backup_of(&data), tempfile::tempdir().unwrap());
    fs::remove_file(day(&backup)).unwrap();
    assert!(folder(&backup).verify(Period::default()).unwrap_err().is_damage());
    assert!(folder(&backup).restore(new.path(), None).unwrap_err().is_damage());
    assert_eq!(folder(&data).keep_backup(backup.path(), 1).unwrap().statements, 1);
    assert_eq!(folder(&backup).restore(new.path(), None).unwrap().statements, 1);
}

#[test]
fn a_restore_sets_a_remade_daily_statement_aside_and_no_backup_takes_it() {
    let (data, _writer, _) = sealed();
    daily::save(&day(&data), &midnight()).unwrap();
    let backup = backup_of(&data);
    daily::save(&day(&data), &noon()).unwrap();
    folder(&data).back_up(backup.path()).unwrap();
    folder(&data).restore(backup.path(), None).unwrap();
    let restore = || folder(&backup).restore(data.path(), None).unwrap().statements;
    assert_eq!([restore(), restore()], [1, 0]);
    assert_eq!([&data, &backup].map(|it| fs::read(day(it)).unwrap()), [midnight(), midnight()]);
    let mut kept = data.path().join("backing").read_dir().unwrap();
    assert!(kept.any(|it| fs::read(it.unwrap().path()).unwrap() == noon()));
    assert_eq!(states(&data), [Present; 4]);
}

#[test]
fn a_restore_from_a_second_backup_keeps_the_days_first_statement() {
    let (data, _writer, _) = sealed();
    let backups = [midnight(), noon()].map(|statement| {
        daily::save(&day(&data), &statement).unwrap();
        backup_of(&data)
    });
    for backup in &backups {
        folder(backup).restore(data.path(), None).unwrap();
    }
    let mut kept = data.path().join("backing").read_dir().unwrap();
    assert!(kept.any(|it| fs::read(it.unwrap().path()).unwrap() == midnight()));
    let served = fs::read(day(&data)).unwrap();
    assert_eq!(served, midnight(), "the day's first statement was replaced");
}

/// A day's statement once a backup from 0.3.0 has been restored over one that `remake` wrote.
fn statement_after_restore(remake: fn(&std::path::Path, &[u8]) -> std::io::Result<()>) -> Vec<u8> {
    let (data, _writer, _) = sealed();
    let day = data.path().join("backing/1970-01-01.backing");
    fs::create_dir(data.path().join("backing")).unwrap();
    fs::write(&day, midnight()).unwrap();
    let backup = copy_of(data.path());
    remake(&day, &noon()).unwrap();
    folder(&backup).restore(data.path(), None).unwrap();
    assert_eq!(states(&data), [Present; 4]);
    fs::read(day).unwrap()
}

#[test]
fn an_old_backups_daily_statement_replaces_one_that_was_made_again() {
    assert_eq!(statement_after_restore(daily::save), midnight());
}

#[test]
fn an_old_backups_daily_statement_replaces_one_that_an_old_gateway_made_again() {
    let restored = statement_after_restore(|path, bytes| fs::write(path, bytes));
    assert_eq!(restored, midnight(), "the remade statement stays");
}

#[test]
fn an_old_backups_statement_that_is_cut_short_replaces_no_whole_one() {
    let (data, _writer, _) = sealed();
    fs::create_dir(data.path().join("backing")).unwrap();
    fs::write(day(&data), &midnight()[..100]).unwrap();
    let backup = copy_of(data.path());
    daily::save(&day(&data), &noon()).unwrap();
    folder(&backup).restore(data.path(), None).unwrap();
    assert_eq!(fs::read(day(&data)).unwrap(), noon());
}

#[test]
fn a_backup_by_hand_takes_the_days_first_statement_in_place_of_a_later_one() {
    let (data, _writer, _) = sealed();
    daily::save(&day(&data), &noon()).unwrap();
    let backup = backup_of(&data);
    daily::save(&day(&data), &midnight()).unwrap();
    assert_eq!(folder(&data).back_up(backup.path()).unwrap().statements, 1);
    assert_eq!(fs::read(day(&backup)).unwrap(), midnight());
}
