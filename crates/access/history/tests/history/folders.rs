//! Backing up, dropping and restoring segments.

use std::fs;

use tempfile::TempDir;
use tidewater_history::SegmentState::*;
use tidewater_history::{Error, Folder, Outcome, Period, SegmentState, Writer};
use wire::Stamp;

use crate::fixture::deployment;
use crate::segments::{copy_of, files, sealed};
use crate::traffic::*;

pub fn folder(it: &TempDir) -> Folder {
    Folder::open(it.path()).unwrap()
}

pub fn states(it: &TempDir) -> Vec<SegmentState> {
    folder(it).verify(Period::default()).unwrap().iter().map(|it| it.state).collect()
}

/// How many were done, and how many failed.
pub fn counts(outcome: Result<Outcome, Error>) -> [usize; 2] {
    outcome.map(|it| [it.done.len(), it.failed.len()]).unwrap()
}

pub fn backup_of(data: &TempDir) -> TempDir {
    let backup = tempfile::tempdir().unwrap();
    assert_eq!(counts(folder(data).back_up(backup.path()))[1], 0);
    backup
}

#[test]
fn a_backup_of_a_running_history_restores_it_whole_and_copies_each_segment_once() {
    let (data, mut writer, mut traffic) = sealed();
    let backup = backup_of(&data);
    traffic.run(10, &mut [&mut writer]);
    writer.seal(every(10)).unwrap();
    assert_eq!(counts(folder(&data).back_up(backup.path())), [1, 0]);

    let new = tempfile::tempdir().unwrap();
    assert_eq!(counts(folder(&backup).restore(new.path(), None)), [5, 0]);
    let mut restored = Writer::open(new.path(), &deployment(1)).unwrap();
    traffic.run(10, &mut [&mut writer, &mut restored]);
    restored.seal(every(10)).unwrap();
    assert_same(&traffic.answers(&restored.history()), &traffic.answers(&writer.history()));
    assert_eq!(counts(folder(&new).back_up(backup.path())), [1, 0]);
}

#[test]
fn a_segment_is_dropped_only_once_the_backup_has_a_sound_copy() {
    let (data, mut writer, mut traffic) = sealed();
    let backup = backup_of(&data);
    traffic.run(10, &mut [&mut writer]);
    writer.seal(every(10)).unwrap();
    let copies = files(&backup);
    fs::write(&copies[1], vec![0; copies[1].metadata().unwrap().len() as usize]).unwrap();
    fs::remove_file(&copies[2]).unwrap();

    let drop = |backup: &TempDir| {
        folder(&data).drop_segments(Period::default(), Some(&folder(backup)), |_| true)
    };
    assert!(matches!(drop(&data), Err(Error::Refused(_))));
    assert_eq!(counts(drop(&backup)), [2, 3]);
    assert_eq!(states(&data), [Dropped, Present, Present, Dropped, Present]);
    let used = data.path().join("segments").read_dir().unwrap().flatten();
    assert_eq!(used.filter(|it| it.metadata().unwrap().len() > 0).count(), 3);
    writer.history().rescan().unwrap();
    let usage = writer.history().usage();
    assert_eq!([usage.present_segments, usage.dropped_segments, usage.missing_segments], [3, 2, 0]);

    // A backup is mended from the history as the history is from it.
    assert_eq!(counts(folder(&data).restore(backup.path(), None)), [2, 0]);
    assert_eq!(states(&backup), [Present; 4]);
}

#[test]
fn dropped_segments_come_back_only_when_their_range_is_asked_for_and_then_stay() {
    let (data, writer, traffic) = sealed();
    let (backup, right) = (backup_of(&data), traffic.answers(&writer.history()));
    let old = Period { from: None, to: Some(Stamp(250_000_000)) };
    let retain = || counts(folder(&data).drop_segments(old, None, |it| it == Present));
    assert_eq!(retain(), [2, 0]);
    fs::write(&files(&data)[2], "damaged").unwrap();
    fs::remove_file(&files(&data)[3]).unwrap();
    assert_eq!(states(&data), [Dropped, Dropped, Damaged, Missing]);

    assert_eq!(counts(folder(&backup).restore(data.path(), None)), [2, 0]);
    assert_eq!(counts(folder(&backup).restore(data.path(), Some(blocks(12, 13)))), [1, 0]);
    assert_eq!((retain(), states(&data)), ([0, 0], vec![Dropped, Restored, Present, Present]));

    // A new machine gets only what the old one had kept.
    assert_eq!(counts(folder(&data).back_up(backup.path())), [0, 0]);
    let new = tempfile::tempdir().unwrap();
    folder(&backup).restore(new.path(), None).unwrap();
    assert_eq!(states(&new), [Dropped, Dropped, Present, Present]);

    folder(&backup).restore(data.path(), Some(old)).unwrap();
    writer.history().rescan().unwrap();
    assert_same(&traffic.answers(&writer.history()), &right);
}

#[test]
fn a_backup_takes_no_damaged_segment_and_says_so() {
    let ((data, _writer, _), backup) = (sealed(), tempfile::tempdir().unwrap());
    fs::write(&files(&data)[0], "damaged").unwrap();
    assert_eq!(counts(folder(&data).back_up(backup.path())), [3, 1]);
    assert_eq!(states(&backup), [Missing, Present, Present, Present]);
}

#[test]
fn no_other_history_overwrites_a_backup_or_a_gateways_folder() {
    let (data, writer, _) = sealed();
    let (backup, (other, mut fresh)) = (backup_of(&data), crate::open());
    fresh.number_from(Stamp(1 << 40));
    Traffic::new(1).run(3, &mut [&mut fresh]);
    assert!(matches!(folder(&other).back_up(backup.path()), Err(Error::Refused(_))));
    assert!(matches!(folder(&other).back_up(data.path()), Err(Error::InUse(_))));
    drop(writer);
    assert!(matches!(folder(&data).back_up(data.path()), Err(Error::Refused(_))));
    assert_eq!(states(&backup), [Present; 4]);
}

#[test]
fn segments_with_no_live_file_are_not_taken_for_an_empty_history() {
    let (data, writer, traffic) = sealed();
    let (backup, right) = (backup_of(&data), traffic.answers(&writer.history()));
    drop(writer);
    fs::remove_file(data.path().join("history.sqlite")).unwrap();
    assert!(matches!(Writer::open(data.path(), &deployment(1)), Err(Error::Refused(_))));
    assert_eq!(counts(folder(&backup).restore(data.path(), None)), [0, 0]);
    let writer = Writer::open(data.path(), &deployment(1)).unwrap();
    assert_same(&traffic.answers(&writer.history()), &right);
}

#[test]
fn a_restore_fails_if_the_folder_has_a_new_or_an_earlier_live_file() {
    let (data, mut writer, mut traffic) = sealed();
    let (earlier, (new, _)) = (copy_of(data.path()), crate::open());
    traffic.run(10, &mut [&mut writer]);
    writer.seal(every(10)).unwrap();
    let backup = backup_of(&data);
    for period in [None, Some(blocks(0, 99))] {
        for it in [&earlier, &new] {
            let error = folder(&backup).restore(it.path(), period).unwrap_err();
            assert!(error.to_string().contains("move history.sqlite away"), "{error}");
        }
    }
    fs::remove_file(&files(&earlier)[0]).unwrap();
    assert_eq!(counts(folder(&backup).restore(earlier.path(), Some(blocks(0, 20)))), [1, 0]);
}

#[test]
fn an_empty_live_file_counts_as_none() {
    let (data, writer, _) = sealed();
    let backup = backup_of(&data);
    drop(writer);
    fs::write(data.path().join("history.sqlite"), "").unwrap();
    assert!(matches!(Writer::open(data.path(), &deployment(1)), Err(Error::Refused(_))));
    folder(&backup).restore(data.path(), None).unwrap();
    assert_eq!(states(&data), [Present; 4]);
}

#[test]
fn segments_that_a_restored_live_file_lacks_are_set_aside_until_one_has_them() {
    let (data, mut writer, mut traffic) = sealed();
    let backup = backup_of(&data);
    traffic.run(10, &mut [&mut writer]);
    writer.seal(every(10)).unwrap();
    let (later, fifth) = (backup_of(&data), files(&data).remove(4));
    drop(writer);
    fs::remove_file(data.path().join("history.sqlite")).unwrap();
    folder(&backup).restore(data.path(), None).unwrap();
    assert!(!fifth.exists());

    fs::copy(later.path().join("history.sqlite"), data.path().join("history.sqlite")).unwrap();
    let _writer = Writer::open(data.path(), &deployment(1)).unwrap();
    assert_eq!(states(&data), [Present; 5]);
}

#[test]
fn a_drop_or_a_restore_that_fails_after_a_change_says_so() {
    let (data, _writer, _) = sealed();
    let (backup, segments) = (backup_of(&data), data.path().join("segments"));
    let is_in_part = |it: Result<Outcome, Error>| it.unwrap_err().to_string().contains("in part");
    let drop = || folder(&data).drop_segments(Period::default(), Some(&folder(&backup)), |_| true);
    fs::create_dir(segments.join(".tombstone")).unwrap();
    assert_eq!([drop(), drop()].map(is_in_part), [true, false]);
    fs::remove_dir(segments.join(".tombstone")).unwrap();
    assert_eq!(counts(drop()), [3, 0]);

    let oldest = folder(&data).list(Period::default()).remove(0).name;
    fs::create_dir(segments.join(format!(".{oldest}.copying"))).unwrap();
    let restore = || folder(&backup).restore(data.path(), Some(Period::default()));
    assert_eq!([restore(), restore()].map(is_in_part), [true, false]);
}
