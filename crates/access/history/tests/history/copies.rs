//! Nothing is replaced or deleted until its other copy is known to be sound.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rusqlite::Connection;
use tempfile::{TempDir, tempdir};
use tidewater_history::SegmentState::*;
use tidewater_history::{Error, Folder, Outcome, Period, Writer};
use wire::{Height, Stamp};

use crate::fixture::{FERROW, deployment};
use crate::folders::{backup_of, counts, folder, states};
use crate::segments::{copy_of, files, live_rows, sealed};
use crate::traffic::*;
use crate::upgrade::released;

const ALL: Period = Period { from: None, to: None };

fn live_file(it: &TempDir) -> Connection {
    Connection::open(it.path().join("history.sqlite")).unwrap()
}

pub fn drop_all(data: &TempDir, backup: Option<&TempDir>) -> Result<Outcome, Error> {
    folder(data).drop_segments(ALL, backup.map(folder).as_ref(), |_| true)
}

fn flip_a_bit(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    bytes[100] ^= 1;
    fs::write(file, bytes).unwrap();
}

#[test]
fn a_live_file_with_any_row_damaged_or_lost_is_not_verified_backed_up_or_restored() {
    let (data, mut writer, mut traffic) = sealed();
    // These entries stay in the live file once they are sealed.
    (1..3).for_each(|it| writer.store_end(FERROW, Height(it), Stamp(1)).unwrap());
    traffic.run(100, &mut [&mut writer]);
    writer.seal(every(70)).unwrap();
    writer.save().unwrap();
    let backup = backup_of(&data);
    let (sound, schema) =
        (fs::read(backup.path().join("history.sqlite")).unwrap(), live_file(&backup));
    let tables = "SELECT t.name, (SELECT name FROM pragma_table_info(t.name)), c.name
        FROM sqlite_schema t, pragma_table_info(t.name) c
        WHERE c.name LIKE 'sealed%' OR c.name IN ('body', 'deployment')";
    let mut changes = Vec::from([0, 1].map(|it| {
        format!("DELETE FROM entries WHERE id = (SELECT id FROM entries LIMIT 1 OFFSET {it})")
    }));
    for row in schema.prepare(tables).unwrap().query_map([], |row| row.try_into()).unwrap() {
        let (table, key, value): (String, String, String) = row.unwrap();
        for end in ["min", "max"] {
            let row = format!("WHERE {key} = (SELECT {end}({key}) FROM {table})");
            changes.push(format!("UPDATE {table} SET {value} = zeroblob(length({value})) {row}"));
            changes.push(format!("DELETE FROM {table} {row}"));
        }
    }
    assert!(changes.len() > 60);
    for change in changes {
        let (damaged, new) = (copy_of(backup.path()), tempdir().unwrap());
        assert_eq!(live_file(&damaged).execute(&change, []).unwrap(), 1, "{change}");
        let open = || Folder::open(damaged.path());
        for error in [
            open().and_then(|it| it.verify(ALL)).err(),
            open().and_then(|it| it.back_up(backup.path())).err(),
            open().and_then(|it| it.restore(new.path(), None)).err(),
            open().and_then(|it| folder(&data).drop_segments(ALL, Some(&it), |_| true)).err(),
        ] {
            assert!(error.as_ref().is_some_and(Error::is_damage), "{change}: {error:?}");
        }
        assert!(fs::read(backup.path().join("history.sqlite")).unwrap() == sound, "{change}");
    }
}

#[test]
fn the_history_of_each_release_is_verified_and_backed_up() {
    for commit in ["708256d", "8ab3d3f"] {
        let (data, deployment, _) = released(commit);
        let _writer = Writer::open(data.path(), &deployment).unwrap();
        assert_eq!(states(&backup_of(&data)), states(&data));
    }
}

#[test]
fn a_backup_that_loses_the_only_copy_of_a_segment_fails_until_that_is_given_up() {
    for is_checked in [true, false] {
        let (data, _writer, _) = sealed();
        let backup = backup_of(&data);
        drop_all(&data, Some(&backup).filter(|_| is_checked)).unwrap();
        assert_eq!(counts(folder(&data).back_up(backup.path())), [0, 0]);
        fs::remove_file(&files(&backup)[0]).unwrap();
        for _ in 0..2 {
            assert_eq!(states(&backup), [Missing, Present, Present, Present]);
            assert_eq!(counts(folder(&data).back_up(backup.path())), [0, 1]);
        }
        folder(&backup).drop_segments(blocks(0, 20), None, |_| true).unwrap();
        assert_eq!(counts(folder(&data).back_up(backup.path())), [0, 0]);
        assert_eq!(states(&backup), [Dropped, Dropped, Present, Present]);
    }
}

#[test]
fn a_new_backup_tells_the_segments_that_are_in_another_from_those_that_were_given_up() {
    let ((data, _writer, _), new) = (sealed(), tempdir().unwrap());
    folder(&data).drop_segments(blocks(0, 10), None, |_| true).unwrap();
    let backup = backup_of(&data);
    drop_all(&data, Some(&backup)).unwrap();
    for _ in 0..2 {
        let by_hand = folder(&data).back_up(new.path()).unwrap();
        assert_eq!([by_hand.failed.len(), by_hand.elsewhere.len()], [0, 3]);
        assert_eq!(counts(folder(&data).keep_backup(new.path(), 1)), [0, 0]);
        assert_eq!(states(&new), [Dropped, Elsewhere, Elsewhere, Elsewhere]);
    }
    assert_eq!(counts(folder(&backup).restore(new.path(), None)), [3, 0]);
    assert_eq!(states(&new), [Dropped, Present, Present, Present]);
    fs::remove_file(&files(&new)[1]).unwrap();
    assert_eq!(counts(folder(&data).keep_backup(new.path(), 1)), [0, 1]);
    assert_eq!(states(&new), [Dropped, Missing, Present, Present]);
}

#[test]
fn nothing_is_dropped_against_a_folder_that_stands_in_for_the_backup() {
    let (data, _writer, _) = sealed();
    let backup = backup_of(&data);
    let disk = copy_of(backup.path());
    fs::remove_dir_all(backup.path()).unwrap();
    let upkeep = || folder(&data).keep_backup(backup.path(), 1);
    assert!(matches!(upkeep(), Err(Error::OtherBackup(_))) && !backup.path().exists());

    // A scheduled backup by hand makes the folder again.
    assert_eq!(counts(folder(&data).back_up(&backup.path().join(""))), [4, 0]);
    assert!(matches!(upkeep(), Err(Error::OtherBackup(_))));
    assert!(matches!(drop_all(&data, Some(&backup)), Err(Error::OtherBackup(_))));

    fs::remove_dir_all(backup.path()).unwrap();
    fs::rename(disk.path(), backup.path()).unwrap();
    assert_eq!(counts(upkeep()), [0, 0]);
    let new = tempdir().unwrap();
    folder(&backup).restore(new.path(), None).unwrap();

    // The disk is lost for good.
    fs::remove_dir_all(backup.path()).unwrap();
    assert!(matches!(folder(&new).keep_backup(backup.path(), 1), Err(Error::OtherBackup(_))));
    folder(&data).back_up(backup.path()).unwrap();
    folder(&data).accept_backup(backup.path()).unwrap();
    assert_eq!([counts(upkeep()), counts(drop_all(&data, Some(&backup)))], [[0, 0], [4, 0]]);
}

#[test]
fn a_copy_that_rots_is_mended_while_its_original_lasts_and_reported_after_that() {
    let (data, _writer, _) = sealed();
    let backup = backup_of(&data);
    flip_a_bit(&files(&backup)[3]);
    assert_eq!(counts(folder(&data).back_up(backup.path())), [1, 0]);

    let rounds = || [(); 4].map(|()| counts(folder(&data).keep_backup(backup.path(), 1)));
    flip_a_bit(&files(&backup)[2]);
    assert_eq!(rounds(), [[0, 0], [0, 0], [1, 0], [0, 0]]);
    assert_eq!(counts(drop_all(&data, Some(&backup))), [4, 0]);
    flip_a_bit(&files(&backup)[1]);
    assert_eq!(rounds(), [[0, 0], [0, 1], [0, 1], [0, 1]]);
}

#[test]
fn retention_goes_on_with_a_new_backup_that_never_had_the_dropped_segments() {
    let (data, _writer, _) = sealed();
    let backup = backup_of(&data);
    folder(&data).drop_segments(blocks(0, 10), Some(&folder(&backup)), |_| true).unwrap();
    folder(&data).back_up(backup.path()).unwrap();
    let [second, its_backup] = [(); 2].map(|()| tempdir().unwrap());
    folder(&backup).restore(second.path(), None).unwrap();

    fs::remove_dir_all(backup.path()).unwrap();
    folder(&data).back_up(backup.path()).unwrap();
    folder(&data).accept_backup(backup.path()).unwrap();
    for (data, backup) in [(&second, &its_backup), (&data, &backup)] {
        assert_eq!(counts(folder(data).keep_backup(backup.path(), 1))[1], 0);
        assert_eq!(counts(drop_all(data, Some(backup))), [3, 0]);
    }
}

#[test]
fn a_backup_that_goes_back_to_an_old_disk_still_owes_what_was_dropped_against_it() {
    let (data, mut writer, mut traffic) = sealed();
    let backup = backup_of(&data);
    let old = copy_of(backup.path());
    traffic.run(10, &mut [&mut writer]);
    writer.seal(every(10)).unwrap();
    folder(&data).back_up(backup.path()).unwrap();
    drop_all(&data, Some(&backup)).unwrap();
    fs::remove_dir_all(backup.path()).unwrap();
    fs::rename(old.path(), backup.path()).unwrap();
    assert_eq!(counts(folder(&data).keep_backup(backup.path(), 1)), [0, 1]);
    assert_eq!(states(&backup), [Present, Present, Present, Present, Missing]);
}

#[test]
fn a_restored_history_knows_what_was_dropped_against_its_backup() {
    let (data, mut writer, mut traffic) = sealed();
    let (backup, new) = (backup_of(&data), tempdir().unwrap());
    let old = copy_of(backup.path());
    traffic.run(10, &mut [&mut writer]);
    writer.seal(every(10)).unwrap();
    folder(&data).back_up(backup.path()).unwrap();
    drop_all(&data, Some(&backup)).unwrap();
    folder(&data).back_up(backup.path()).unwrap();
    folder(&backup).restore(new.path(), None).unwrap();
    fs::remove_dir_all(backup.path()).unwrap();
    fs::rename(old.path(), backup.path()).unwrap();
    assert_eq!(counts(folder(&new).keep_backup(backup.path(), 1)), [0, 1]);
}

#[test]
fn a_segment_that_a_backup_gave_up_and_got_again_is_part_of_a_whole_restore() {
    let (data, _writer, _) = sealed();
    let (backup, new) = (backup_of(&data), tempdir().unwrap());
    drop_all(&backup, None).unwrap();
    assert_eq!(counts(folder(&data).back_up(backup.path())), [4, 0]);
    assert_eq!(counts(folder(&backup).restore(new.path(), None)), [4, 0]);
}

#[test]
fn a_backups_damaged_live_file_is_replaced_only_by_the_history_that_made_it() {
    let (data, mut writer, mut traffic) = sealed();
    let backup = backup_of(&data);
    let earlier = copy_of(data.path());
    traffic.run(10, &mut [&mut writer]);
    writer.seal(every(10)).unwrap();
    folder(&data).back_up(backup.path()).unwrap();
    drop_all(&data, Some(&backup)).unwrap();
    fs::remove_file(&files(&backup)[0]).unwrap();
    let file = backup.path().join("history.sqlite");
    let mut bytes = fs::read(&file).unwrap();
    bytes[3] ^= 1;
    fs::write(&file, bytes).unwrap();

    for other in [&earlier, &sealed().0] {
        assert!(folder(other).back_up(backup.path()).unwrap_err().is_damage());
    }
    assert_eq!(counts(folder(&data).back_up(backup.path())), [0, 1]);
    assert_eq!(states(&backup), [Missing, Present, Present, Present, Present]);
}

#[test]
fn a_copy_by_another_tool_counts_as_a_backup_and_a_link_to_the_original_does_not() {
    let (data, _writer, _) = sealed();
    let backup = copy_of(data.path());
    fs::remove_file(&files(&backup)[3]).unwrap();
    std::os::unix::fs::symlink(&files(&data)[3], &files(&backup)[3]).unwrap();
    assert_eq!(counts(drop_all(&data, Some(&backup))), [3, 1]);
}

#[test]
fn a_restore_keeps_the_log_of_the_live_file_that_was_moved_away() {
    let (data, _writer, _) = sealed();
    let (backup, stopped) = (backup_of(&data), copy_of(data.path()));
    let log = fs::read(stopped.path().join("history.sqlite-wal")).unwrap();
    fs::remove_file(stopped.path().join("history.sqlite")).unwrap();
    folder(&backup).restore(stopped.path(), None).unwrap();
    assert!(fs::read(stopped.path().join("replaced-1.sqlite-wal")).unwrap() == log);
}

#[test]
fn the_file_of_a_commit_that_failed_stays_until_a_later_commit_succeeds() {
    let ((data, mut writer), mut traffic) = (crate::open(), Traffic::new(3));
    traffic.run(25, &mut [&mut writer]);
    let (other, segments) = (live_file(&data), data.path().join("segments"));
    let failing =
        "CREATE TRIGGER fail BEFORE INSERT ON segments BEGIN SELECT raise(FAIL, 'full'); END";
    other.execute_batch(failing).unwrap();
    writer.seal(every(20)).unwrap_err();
    let pending =
        fs::File::open(segments.read_dir().unwrap().next().unwrap().unwrap().path()).unwrap();

    // While this transaction lasts, the writer can commit nothing.
    other.execute_batch("DROP TRIGGER fail; BEGIN IMMEDIATE").unwrap();
    writer.seal(every(20)).unwrap_err();
    assert_eq!(pending.metadata().unwrap().nlink(), 1);
    drop(other);
    writer.seal(every(20)).unwrap();
    assert_eq!((states(&data), segments.read_dir().unwrap().count()), (vec![Present], 1));
}

#[test]
fn sealed_rows_stay_in_the_live_file_while_their_segment_is_missing_or_damaged() {
    let ((data, mut writer), mut traffic) = (crate::open(), Traffic::new(3));
    traffic.run(45, &mut [&mut writer]);
    let right = traffic.answers(&writer.history());
    while writer.history().usage().present_segments == 0 {
        writer.seal_some(every(20)).unwrap();
    }
    for spoil in [flip_a_bit, |file: &Path| fs::remove_file(file).unwrap()] {
        let crashed = copy_of(data.path());
        let start = || Writer::open(crashed.path(), &deployment(1)).unwrap();
        let sealed_rows =
            |it: &Writer| live_rows(&crashed, "entries") - it.history().usage().unsealed_entries;
        spoil(&files(&crashed)[0]);
        let mut writer = start();
        assert!(matches!(writer.seal(every(20)), Err(Error::SegmentDamaged { .. })));
        writer.seal(every(20)).unwrap();
        let all = folder(&crashed).verify(ALL).unwrap();
        assert_eq!((sealed_rows(&writer), all.len()), (all[0].entries, 2));

        drop(writer);
        fs::copy(&files(&data)[0], &files(&crashed)[0]).unwrap();
        let mut writer = start();
        writer.seal(every(20)).unwrap();
        assert_eq!(sealed_rows(&writer), 0);
        assert_same(&traffic.answers(&writer.history()), &right);
    }
}

#[test]
fn a_segment_that_failed_to_take_its_name_takes_it_at_the_next_step() {
    let ((data, mut writer), mut traffic) = (crate::open(), Traffic::new(3));
    traffic.run(25, &mut [&mut writer]);
    let (right, twin) = (traffic.answers(&writer.history()), copy_of(data.path()));
    Writer::open(twin.path(), &deployment(1)).unwrap().seal(every(20)).unwrap();
    let obstacle = data.path().join(files(&twin)[0].strip_prefix(twin.path()).unwrap());
    fs::create_dir(&obstacle).unwrap();
    writer.seal(every(20)).unwrap_err();
    fs::remove_dir(&obstacle).unwrap();
    writer.seal(every(20)).unwrap();
    writer.history().rescan().unwrap();
    assert_same(&traffic.answers(&writer.history()), &right);
}

#[test]
fn a_backup_owes_a_segment_that_it_had_though_it_lost_that_before_it_heard_of_the_drop() {
    let ((data, _writer, _), backup) = (sealed(), tempdir().unwrap());
    flip_a_bit(&files(&data)[0]);
    assert_eq!(counts(folder(&data).back_up(backup.path())), [3, 1]);
    drop_all(&data, None).unwrap();
    fs::remove_file(&files(&backup)[1]).unwrap();
    for _ in 0..2 {
        assert_eq!(counts(folder(&data).back_up(backup.path())), [0, 1]);
        assert_eq!(states(&backup), [Dropped, Missing, Present, Present]);
    }
}

#[test]
fn a_drop_with_no_backup_that_was_interrupted_still_gives_its_segment_up() {
    let (data, _writer, _) = sealed();
    let obstacle = data.path().join("segments/.tombstone");
    fs::create_dir(&obstacle).unwrap();
    drop_all(&data, None).unwrap_err();
    fs::remove_dir(obstacle).unwrap();
    drop_all(&data, None).unwrap();
    assert_eq!(states(&backup_of(&data)), [Dropped; 4]);
}

#[test]
fn a_backups_empty_live_file_is_damage_that_only_its_own_history_mends() {
    let (data, _writer, _) = sealed();
    let backup = backup_of(&data);
    fs::write(backup.path().join("history.sqlite"), "").unwrap();
    assert!(folder(&crate::open().0).back_up(backup.path()).unwrap_err().is_damage());
    assert_eq!(counts(folder(&data).keep_backup(backup.path(), 1)), [0, 0]);
    assert_eq!(states(&backup), [Present; 4]);
}

#[test]
fn a_backup_whose_id_is_damaged_says_so_and_can_be_restored() {
    let (data, _writer, _) = sealed();
    let (backup, new) = (backup_of(&data), tempdir().unwrap());
    fs::write(backup.path().join("backup.id"), "torn").unwrap();
    assert_eq!(counts(folder(&backup).restore(new.path(), None)), [4, 0]);
    let error = folder(&backup).verify(ALL).unwrap_err().to_string();
    assert!(error.contains("backup.id is damaged"), "{error}");
    folder(&new).back_up(backup.path()).unwrap();
    folder(&new).accept_backup(backup.path()).unwrap();
    assert_eq!(counts(drop_all(&new, Some(&backup))), [4, 0]);
    assert_eq!(states(&backup), [Present; 4]);
}

#[test]
fn a_backup_whose_two_ids_differ_fails_verify_until_it_is_confirmed() {
    let (data, _writer, _) = sealed();
    for (name, is_lost) in
        [("backup.id", false), ("segments/.backup.id", false), ("segments/.backup.id", true)]
    {
        let (backup, new) = (backup_of(&data), tempdir().unwrap());
        let file = backup.path().join(name);
        let mut id = fs::read(&file).unwrap();
        *id.iter_mut().nth_back(3).unwrap() ^= 1;
        if is_lost { fs::remove_file(file) } else { fs::write(file, id) }.unwrap();
        assert!(folder(&backup).verify(ALL).unwrap_err().is_damage());
        assert_eq!(counts(folder(&backup).restore(new.path(), None)), [4, 0]);
        folder(&data).back_up(backup.path()).unwrap();
        folder(&data).accept_backup(backup.path()).unwrap();
        assert_eq!(states(&backup), [Present; 4]);
    }
}

#[test]
fn two_restores_with_a_slow_clock_and_a_silent_venue_give_out_different_ids() {
    let (data, _writer, traffic) = sealed();
    let (mut backup, mut ids) = (backup_of(&data), std::collections::BTreeSet::new());
    // In the second round the clock is right, and behind the ids that the first gave out.
    for clock in [traffic.now().0 / 2, traffic.now().0 + 1] {
        let restored = [clock, clock + 1_000_000].map(|now| {
            let new = tempdir().unwrap();
            folder(&backup).restore(new.path(), None).unwrap();
            let mut writer = Writer::open(new.path(), &deployment(1)).unwrap();
            writer.number_from_clocks(Stamp(now), Stamp(0));
            writer.store_end(FERROW, Height(1), Stamp(1)).unwrap();
            let newest = "SELECT max(id) FROM entries";
            let id: u64 = live_file(&new).query_row(newest, [], |row| row.get(0)).unwrap();
            assert!(id > traffic.now().0 && ids.insert(id), "{id}");
            new
        });
        backup = backup_of(&restored[1]);
    }
}

#[test]
fn nothing_is_dropped_while_the_disk_that_has_only_a_backups_segments_is_away() {
    let (data, _writer, _) = sealed();
    let [backup, mount_point, disk] = [(); 3].map(|()| tempdir().unwrap());
    std::os::unix::fs::symlink(mount_point.path(), backup.path().join("segments")).unwrap();
    let upkeep = || folder(&data).keep_backup(backup.path(), 1);
    assert_eq!(counts(upkeep()), [4, 0]);
    fs::rename(mount_point.path(), disk.path()).unwrap();
    fs::create_dir(mount_point.path()).unwrap();
    folder(&data).back_up(backup.path()).unwrap();
    for refused in [upkeep(), drop_all(&data, Some(&backup))] {
        assert!(matches!(refused, Err(Error::OtherBackup(_))), "{refused:?}");
    }
    folder(&data).accept_backup(backup.path()).unwrap();
    assert_eq!([counts(upkeep()), counts(drop_all(&data, Some(&backup)))], [[0, 0], [4, 0]]);
}

#[test]
fn of_two_histories_that_came_from_one_backup_only_one_goes_on_with_it() {
    let (data, _writer, mut traffic) = sealed();
    let (backup, twins) = (backup_of(&data), [(); 2].map(|()| tempdir().unwrap()));
    let mut writers = [0, 1].map(|it| {
        folder(&backup).restore(twins[it].path(), None).unwrap();
        let mut writer = Writer::open(twins[it].path(), &deployment(1)).unwrap();
        writer.number_from(Stamp(1_000_000 << it));
        writer
    });
    traffic.run(10, &mut writers.each_mut());
    writers.iter_mut().for_each(|it| it.seal(every(10)).unwrap());
    assert_eq!(counts(folder(&twins[0]).keep_backup(backup.path(), 1)), [1, 0]);
    assert!(matches!(folder(&twins[1]).keep_backup(backup.path(), 1), Err(Error::Refused(_))));
    assert_eq!(counts(drop_all(&twins[1], Some(&backup))), [4, 1]);
}

/// It runs itself again in a process that can make no file longer, as on a full disk.
#[test]
fn a_stopped_history_on_a_full_disk_can_drop_segments() {
    if let Some(data) = std::env::var_os("FULL_HISTORY") {
        Folder::open(data.as_ref()).unwrap().drop_segments(ALL, None, |_| true).unwrap();
        return;
    }
    let (data, writer, _) = sealed();
    let stopped = copy_of(data.path());
    drop(writer);
    let child = std::process::Command::new("sh")
        .args(["-c", r#"trap "" XFSZ; ulimit -f 0; exec "$0" on_a_full_disk_can_drop"#])
        .arg(std::env::current_exe().unwrap())
        .env("FULL_HISTORY", stopped.path())
        .output();
    assert_eq!(states(&stopped), [Dropped; 4], "{child:?}");
}

#[test]
fn the_log_does_not_fill_a_small_disk_and_one_that_has_is_emptied() {
    const ROOM: u64 = 1 << 20;
    let (folder, mut writer) = crate::open();
    let log = || folder.path().join("history.sqlite-wal").metadata().unwrap().len();
    let store = |it: &mut Writer| it.store_end(FERROW, Height(1), Stamp(1)).unwrap();
    (0..50).for_each(|_| store(&mut writer));
    assert!(log() > ROOM);

    writer.measure_free_bytes_with(|log| Ok(ROOM.saturating_sub(log.metadata()?.len())));
    writer.seal_some(every(10)).unwrap();
    assert_eq!(log(), 0);
    for _ in 0..50 {
        store(&mut writer);
        assert!(log() < ROOM / 2, "{}", log());
    }
}
