//! Histories and backups as 0.3.0 left them, with no ids and no marks but tombstones.

use std::fs;

use tempfile::{TempDir, tempdir};
use tidewater_history::SegmentState::*;
use tidewater_history::{Error, Writer};

use crate::copies::drop_all;
use crate::fixture::deployment;
use crate::folders::{backup_of, counts, folder, states};
use crate::segments::{copy_of, files, sealed};
use crate::traffic::{blocks, every};

/// Removes the files that 0.3.0 did not write.
fn make_old(it: &TempDir) {
    let entries = ["", "segments"].map(|name| it.path().join(name).read_dir().unwrap());
    for path in entries.into_iter().flatten().map(|it| it.unwrap().path()) {
        let kind = path.extension().unwrap_or_default().to_str().unwrap();
        if ["id", "noted", "discarded", "uncopied"].contains(&kind) || kind.starts_with("in-") {
            fs::remove_file(path).unwrap();
        }
    }
}

#[test]
fn an_old_backup_that_loses_the_only_copy_of_a_segment_shows_it_missing() {
    let (data, writer, _) = sealed();
    let backup = backup_of(&data);
    drop_all(&data, Some(&backup)).unwrap();
    folder(&data).back_up(backup.path()).unwrap();
    drop(writer);
    [&data, &backup].into_iter().for_each(make_old);
    fs::remove_file(&files(&backup)[0]).unwrap();
    assert_eq!(states(&backup), [Missing, Present, Present, Present]);

    let new = tempdir().unwrap();
    assert_eq!(counts(folder(&backup).restore(new.path(), None)), [0, 0]);
    assert_eq!([states(&data), states(&new)], [[Dropped; 4]; 2]);
    folder(&backup).drop_segments(blocks(0, 10), None, |_| true).unwrap();
    assert_eq!(states(&backup), [Dropped, Present, Present, Present]);
}

#[test]
fn retention_goes_on_with_an_old_backup_until_it_loses_a_segment_that_it_had_at_the_upgrade() {
    let (data, _writer, _) = sealed();
    folder(&data).drop_segments(blocks(0, 10), None, |_| true).unwrap();
    let backup = backup_of(&data);
    [&data, &backup].into_iter().for_each(make_old);
    let upkeep = || counts(folder(&data).keep_backup(backup.path(), 1));
    assert_eq!([upkeep(), upkeep()], [[0, 0]; 2]);
    assert_eq!(counts(drop_all(&data, Some(&backup))), [3, 0]);
    // Nothing says whether it was given up or lost.
    assert_eq!(states(&backup), [Missing, Present, Present, Present]);

    fs::remove_file(files(&backup).last().unwrap()).unwrap();
    assert_eq!(upkeep(), [0, 1]);
}

#[test]
fn an_upgraded_gateway_drops_nothing_against_a_new_backup_until_that_is_confirmed() {
    for (is_disk_away, is_begun_by_hand) in [(true, false), (true, true), (false, false)] {
        let (data, _writer, _) = sealed();
        let backup = backup_of(&data);
        [&data, &backup].into_iter().for_each(make_old);
        let disk = copy_of(backup.path());
        fs::remove_dir_all(backup.path()).unwrap();
        let upkeep = || folder(&data).keep_backup(backup.path(), 1);
        if is_begun_by_hand {
            folder(&data).back_up(backup.path()).unwrap();
        }
        for _ in 0..2 {
            for refused in [upkeep(), drop_all(&data, Some(&backup))] {
                assert!(refused.unwrap_err().to_string().contains("--replace-lost"));
            }
            assert_eq!(states(&backup), [Present; 4]);
            folder(&data).back_up(backup.path()).unwrap();
        }

        if is_disk_away {
            fs::remove_dir_all(backup.path()).unwrap();
            fs::rename(disk.path(), backup.path()).unwrap();
        } else {
            folder(&data).accept_backup(backup.path()).unwrap();
        }
        assert_eq!(counts(upkeep()), [0, 0]);
        let second = folder(&data).keep_backup(tempdir().unwrap().path(), 1);
        assert!(matches!(second, Err(Error::UnconfirmedBackup(_))));
        assert_eq!(counts(drop_all(&data, Some(&backup))), [4, 0]);
    }
}

#[test]
fn an_old_history_drops_nothing_by_hand_against_a_new_backup_until_that_is_confirmed() {
    let (data, _writer, _) = sealed();
    make_old(&data);
    let backup = backup_of(&data);
    assert!(matches!(drop_all(&data, Some(&backup)), Err(Error::UnconfirmedBackup(_))));
    folder(&data).accept_backup(backup.path()).unwrap();
    assert_eq!(counts(drop_all(&data, Some(&backup))), [4, 0]);
    assert_eq!(counts(folder(&data).keep_backup(backup.path(), 1)), [0, 0]);
}

#[test]
fn no_history_that_comes_from_a_backup_relies_on_its_bare_mount_point() {
    for is_old in [true, false] {
        let (data, _writer, _) = sealed();
        let backup = backup_of(&data);
        if is_old {
            make_old(&backup);
        }
        // A gateway was started too soon in `used`, and its live file has been moved away.
        let (new, (used, early), copied) =
            (tempdir().unwrap(), crate::open(), copy_of(backup.path()));
        drop(early);
        fs::remove_file(used.path().join("history.sqlite")).unwrap();
        for it in [&new, &used] {
            folder(&backup).restore(it.path(), None).unwrap();
        }
        for it in [new, used, copied] {
            let _writer = Writer::open(it.path(), &deployment(1)).unwrap();
            fs::remove_dir_all(backup.path()).unwrap();
            folder(&it).keep_backup(backup.path(), 1).unwrap_err();
            folder(&it).back_up(backup.path()).unwrap();
            drop_all(&it, Some(&backup)).unwrap_err();
            let elsewhere = folder(&it).keep_backup(tempdir().unwrap().path(), 1);
            assert_eq!(elsewhere.is_err(), is_old);
        }
    }
}

#[test]
fn a_gateway_that_is_started_on_a_backup_drops_against_a_new_one() {
    let data = backup_of(&sealed().0);
    let (_writer, backup) =
        (Writer::open(data.path(), &deployment(1)).unwrap(), tempdir().unwrap());
    assert_eq!(counts(folder(&data).keep_backup(backup.path(), 1)), [4, 0]);
    assert_eq!(counts(drop_all(&data, Some(&backup))), [4, 0]);
}

#[test]
fn an_old_leftover_under_the_mount_point_is_not_taken_for_the_backup() {
    let (data, mut writer, mut traffic) = sealed();
    let leftover = backup_of(&data);
    traffic.run(20, &mut [&mut writer]);
    writer.seal(every(10)).unwrap();
    let backup = backup_of(&data);
    folder(&data).drop_segments(blocks(0, 50), Some(&folder(&backup)), |_| true).unwrap();
    [&data, &leftover].into_iter().for_each(make_old);
    let round = folder(&data).keep_backup(leftover.path(), 1);
    assert!(matches!(round, Err(Error::UnconfirmedBackup(_))), "{round:?}");
}

/// A known limit: these are the same files as if the backup had lost the segment.
#[test]
#[should_panic(expected = "a segment that was given up is missing")]
fn an_old_backup_does_not_owe_a_segment_that_was_dropped_with_no_backup() {
    let (data, _writer, _) = sealed();
    folder(&data).drop_segments(blocks(0, 10), None, |_| true).unwrap();
    let backup = backup_of(&data);
    make_old(&backup);
    assert_eq!(states(&backup)[0], Dropped, "a segment that was given up is missing");
}

#[test]
fn an_old_backup_with_none_of_its_segments_is_not_relied_on_until_it_is_confirmed() {
    let (data, _writer, _) = sealed();
    let backup = backup_of(&data);
    folder(&data).drop_segments(blocks(0, 10), Some(&folder(&backup)), |_| true).unwrap();
    [&data, &backup].into_iter().for_each(make_old);
    let (mount_point, disk) = (backup.path().join("segments"), tempdir().unwrap());
    fs::rename(&mount_point, disk.path()).unwrap();
    fs::create_dir(&mount_point).unwrap();
    let upkeep = || folder(&data).keep_backup(backup.path(), 1);
    for refused in [upkeep(), upkeep(), drop_all(&data, Some(&backup))] {
        assert!(matches!(refused, Err(Error::UnconfirmedBackup(_))), "{refused:?}");
    }

    fs::remove_dir_all(&mount_point).unwrap();
    fs::rename(disk.path(), &mount_point).unwrap();
    folder(&data).back_up(backup.path()).unwrap();
    folder(&data).accept_backup(backup.path()).unwrap();
    assert_eq!(counts(drop_all(&data, Some(&backup))), [3, 0]);
    assert_eq!(states(&backup), [Present; 4]);
}

#[test]
fn an_old_backup_does_not_owe_a_segment_that_it_never_had_once_that_is_given_up() {
    let ((data, _writer, _), backup) = (sealed(), tempdir().unwrap());
    fs::remove_file(&files(&data)[0]).unwrap();
    let back_up = || counts(folder(&data).back_up(backup.path()));
    assert_eq!(back_up(), [3, 1]);
    [&data, &backup].into_iter().for_each(make_old);
    assert_eq!(back_up(), [0, 1]);
    folder(&data).drop_segments(blocks(0, 10), None, |_| true).unwrap();
    assert_eq!(back_up(), [0, 0]);
    assert_eq!(states(&backup), [Dropped, Present, Present, Present]);
}
