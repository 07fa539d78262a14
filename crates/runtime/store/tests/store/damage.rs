//! Torn writes, flipped bits and lost files.

use std::path::PathBuf;

use host::Random;
use host::simulated::{DiskImage, Machine};
use tidewater_store::{Condition, Doubt, Recovery, Store};

use crate::rig::*;

/// A stopped machine with a snapshot of two parts and several segments, the oldest of them purged away.
async fn used_machine() -> Machine {
    let machine = machine(1);
    let store = found(&machine).await;
    store.save_vote(b"vote".to_vec()).await.unwrap();
    append_each(&store, entries(1, 0..14)).await;
    save_snapshot(&store, id(1, 3), b"sta").await.unwrap();
    extend_snapshot(&store, id(1, 7), 1, b"te").await.unwrap();
    store.purge(id(1, 6)).await.unwrap();
    append_each(&store, entries(1, 14..18)).await;
    store.close().await.unwrap();
    machine
}

/// Checks that the store holds a consistent part of `used_machine`, and says whether that is all.
async fn holds_everything(store: &Store) -> bool {
    let held = read_all(store).await;
    let first = store.purged().map_or(0, |purged| purged.index + 1);
    assert_eq!(held, entries(1, first..first + held.len() as u64));
    let snapshot = store.snapshot().map(|snapshot| (snapshot.last(), snapshot_bytes(store)));
    assert!(snapshot.as_ref().map(|(last, _)| *last) >= store.purged());
    assert!(snapshot.as_ref().is_none_or(|found| *found == (id(1, 7), b"state".to_vec())));
    held == entries(1, 7..18) && snapshot.is_some() && store.vote().unwrap() == b"vote"
}

/// After any damage the store must take a snapshot from a peer and be sound again.
async fn heals(machine: &Machine, store: Store) {
    store.vouch(None).await.unwrap();
    save_snapshot(&store, id(2, 30), b"healed").await.unwrap();
    store.purge(id(2, 30)).await.unwrap();
    append(&store, entries(2, 31..33)).await.unwrap();
    let (store, recovery) = open(machine).await;
    assert_eq!(
        recovery,
        Recovery { condition: SOUND, damage: None, torn_write: false, was_idle: false }
    );
    assert_eq!(read_all(&store).await, entries(2, 31..33));
}

/// Whether the log passes for a proved backup's, after one start for each of `appended` entries.
async fn seems_proved(appended: &[u64]) -> bool {
    let (machine, mut next) = (machine(1), 0);
    for count in appended {
        let (store, _) = open(&machine).await;
        append_each(&store, entries(1, next..next + count)).await;
        next += count;
        store.close().await.unwrap();
    }
    open(&machine).await.1.was_idle
}

#[tokio::test]
async fn a_log_shows_whether_its_last_start_wrote_anything() {
    assert!(seems_proved(&[3, 0]).await);
    assert!(!seems_proved(&[3]).await && !seems_proved(&[3, 0, 1]).await);
}

#[tokio::test(start_paused = true)]
async fn a_later_snapshot_shows_that_a_backup_has_lost_all_since_an_idle_start() {
    let machine = used_machine().await;
    open(&machine).await.0.close().await.unwrap();
    let is_log = |path: &PathBuf| path.to_string_lossy().contains("log-");
    let log_then = machine.disk_image().into_iter().filter(|(path, _)| is_log(path));

    let (store, _) = open(&machine).await;
    append_each(&store, entries(1, 18..22)).await;
    save_snapshot(&store, id(1, 19), b"later").await.unwrap();
    store.close().await.unwrap();
    open(&machine).await.0.close().await.unwrap();
    let whole = machine.disk_image();
    let rest = whole.clone().into_iter().filter(|(path, _)| !is_log(path));

    for (backup, is_whole) in [(whole, true), (rest.chain(log_then).collect(), false)] {
        let elsewhere = crate::rig::machine(2);
        elsewhere.restore_disk(&backup);
        let (_, recovery) = open(&elsewhere).await;
        assert_eq!((recovery.damage, recovery.was_idle), (None, is_whole));
    }
}

/// With no later snapshot, what is left is the same as a backup from before the idle start. So a
/// restore warns of every backup that does not name its last block.
#[tokio::test]
async fn a_cut_backup_seems_whole_only_if_it_was_cut_right_after_an_idle_start() {
    let starts = [3, 1, 0, 2, 0];
    for kept in 1..starts.len() {
        assert_eq!(seems_proved(&starts[..kept]).await, kept == 3, "{kept} starts are left");
    }
}

/// The file that holds the last write, and where that write's payload is.
fn last_payload(image: &DiskImage) -> (PathBuf, usize) {
    let payload = &entries(1, 17..18)[0].payload;
    let find = |(path, bytes): (&PathBuf, &Vec<u8>)| {
        Some((path.clone(), memchr::memmem::find(bytes, payload)?))
    };
    image.iter().find_map(find).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_flip_in_any_byte_is_harmless_or_puts_the_store_in_doubt() {
    let mut noticed = 0;
    for (path, bytes) in used_machine().await.disk_image() {
        for byte in 0..bytes.len() as u64 {
            let machine = used_machine().await;
            machine.flip_bit(&path, byte * 8 + byte % 8);
            let (store, recovery) = open(&machine).await;
            let whole = holds_everything(&store).await;
            assert!(whole || recovery.condition != SOUND, "byte {byte} of {path:?} went unnoticed");
            noticed += u32::from(!whole);
            heals(&machine, store).await;
        }
    }
    assert!(noticed > 1_500, "only {noticed} flips hit anything");
}

#[tokio::test(start_paused = true)]
async fn even_without_a_witness_only_the_last_write_can_pass_for_the_end_of_the_log() {
    let image = used_machine().await.disk_image();
    for (path, bytes) in &image {
        for byte in 0..bytes.len() as u64 {
            let machine = machine(2);
            machine.restore_disk(&image);
            machine.flip_bit(path, byte * 8 + (byte + 3) % 8);
            let (store, recovery) = open(&machine).await;
            if recovery.damage.is_none() {
                assert!(store.last() >= Some(id(1, 16)), "byte {byte} of {path:?} cut the log");
                assert!(store.snapshot().is_some());
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_torn_last_write_is_dropped_and_the_log_goes_on() {
    let mut image = used_machine().await.disk_image();
    let (path, offset) = last_payload(&image);
    image.get_mut(&path).unwrap()[offset + 10..].fill(0);
    let machine = machine(2);
    machine.restore_disk(&image);

    let (store, recovery) = open(&machine).await;
    assert_eq!((recovery.torn_write, recovery.damage), (true, None));
    append(&store, entries(2, 17..19)).await.unwrap();
    let (store, recovery) = open(&machine).await;
    assert_eq!((recovery.torn_write, recovery.damage), (false, None));
    assert_eq!(read_all(&store).await, [entries(1, 7..17), entries(2, 17..19)].concat());
}

#[tokio::test(start_paused = true)]
async fn losing_any_needed_file_puts_the_store_in_doubt() {
    let image = used_machine().await.disk_image();
    let newest_used = last_payload(&image).0;
    for path in image
        .keys()
        .filter(|path| **path <= newest_used || path.to_str().unwrap().contains("snapshot"))
    {
        let (machine, mut image) = (used_machine().await, image.clone());
        if image.remove(path).is_some() && !path.to_str().unwrap().contains("blank") {
            machine.restore_disk(&image);
            let (store, recovery) = open(&machine).await;
            assert!(!holds_everything(&store).await && recovery.condition != SOUND, "{path:?}");
            heals(&machine, store).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_snapshot_is_set_aside_and_the_vote_is_kept() {
    let machine = used_machine().await;
    machine.flip_bit("data/snapshot-part-000000000002".as_ref(), 5 * 8);
    let (store, recovery) = open(&machine).await;
    assert_eq!(recovery.condition, Condition::InDoubt(Doubt::Damaged));
    assert_eq!(recovery.damage.unwrap(), "chunk 0 of snapshot-part-000000000002 is damaged");
    assert_eq!((store.last(), store.vote().unwrap()), (None, b"vote".to_vec()));
    let names = file_names(&machine).into_iter().filter(|name| name.contains("snapshot"));
    let kept = ["", "-part-000000000001", "-part-000000000002"];
    assert_eq!(Vec::from_iter(names), kept.map(|end| format!("damaged-snapshot{end}")));
}

#[tokio::test(start_paused = true)]
async fn a_flip_under_a_running_store_stops_it_instead_of_being_served() {
    let machine = used_machine().await;
    let (store, _) = open(&machine).await;
    let (path, offset) = last_payload(&machine.disk_image());
    machine.flip_bit(&path, offset as u64 * 8);
    assert_eq!(store.read(17..18, 1000).await.unwrap_err().code(), "disk_damaged");
    assert_eq!(store.failed().await.code(), "disk_damaged");
    assert_eq!(open(&machine).await.1.condition, Condition::InDoubt(Doubt::Damaged));
}

#[tokio::test(start_paused = true)]
async fn files_cut_spliced_and_scribbled_on_never_cause_a_panic_or_a_wrong_entry() {
    let original = used_machine().await.disk_image();
    let (paths, random) = (Vec::from_iter(original.keys()), Random::from_seed(7));
    for seed in 0..2_000 {
        let mut image = original.clone();
        for _ in 0..random.range(1..4) {
            let donor = &original[*random.pick(&paths)];
            let bytes = image.get_mut(*random.pick(&paths)).unwrap();
            let at = random.range(0..bytes.len() as u64 + 1) as usize;
            match random.range(0..4) {
                0 => bytes.truncate(at),
                1 => bytes.clone_from(donor),
                2 => drop(bytes.splice(at..at, donor.iter().copied().take(200))),
                _ => bytes[at..]
                    .iter_mut()
                    .zip(random.bytes::<9>())
                    .for_each(|(old, new)| *old = new),
            }
        }
        let machine = machine(100 + seed);
        machine.restore_disk(&image);
        let (store, _) = open(&machine).await;
        holds_everything(&store).await;
        heals(&machine, store).await;
    }
}

#[tokio::test]
async fn an_open_store_finds_every_flipped_bit_that_would_cost_a_start_anything() {
    let machine = used_machine().await;
    let (store, _) = open(&machine).await;
    store.truncate(17).await.unwrap();
    append_each(&store, entries(1, 17..18)).await;
    store.verify().await.unwrap();
    let mut found = 0;
    for (file, bytes) in machine.disk_image() {
        for bit in (0..bytes.len() as u64 * 8).step_by(101) {
            machine.flip_bit(&file, bit);
            if store.verify().await.is_ok() {
                let other = crate::rig::machine(2);
                other.restore_disk(&machine.disk_image());
                let (copy, recovery) = open(&other).await;
                assert!(
                    recovery.damage.is_none() && holds_everything(&copy).await,
                    "{file:?} {bit}"
                );
            } else {
                found += 1;
            }
            machine.flip_bit(&file, bit);
        }
    }
    assert!(found > 100, "{found}");
    store.verify().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_write_to_a_deleted_segment_completes_only_once_that_is_written_back() {
    let machine = machine(1);
    let host = machine.start();
    let (store, _) = Store::open(&host, "data".as_ref(), Default::default()).await.unwrap();
    host.disk.folder("data".as_ref()).unwrap().remove("log-000000000001").unwrap();
    append_each(&store, entries(1, 0..2)).await;
    machine.power_off();
    assert_eq!(read_all(&open(&machine).await.0).await, entries(1, 0..2));
}

#[tokio::test(start_paused = true)]
async fn every_other_deleted_file_is_written_back_within_a_second() {
    let world = host::simulated::World::stepped(2);
    let machine = world.machine("replica");
    machine.restore_disk(&used_machine().await.disk_image());
    let host = machine.start();
    let (store, _) = Store::open(&host, "data".as_ref(), Default::default()).await.unwrap();
    let folder = host.disk.folder("data".as_ref()).unwrap();
    for name in folder.list().unwrap().iter().filter(|name| !name.starts_with("blank-")) {
        folder.remove(name).unwrap();
    }
    world.advance_to(std::time::Duration::from_secs(1));
    store.touch().await.unwrap();
    // This queues behind the snapshot's files.
    store.verify().await.unwrap();
    machine.power_off();
    assert!(holds_everything(&open(&machine).await.0).await);
}

/// An open copy of `used_machine`, whose files have been deleted.
async fn emptied_store() -> (Machine, Store) {
    let machine = used_machine().await;
    let host = machine.start();
    let (store, _) = Store::open(&host, "data".as_ref(), Default::default()).await.unwrap();
    store.verify().await.unwrap();
    let folder = host.disk.folder("data".as_ref()).unwrap();
    for name in folder.list().unwrap().iter().filter(|name| !name.starts_with("blank-")) {
        folder.remove(name).unwrap();
    }
    (machine, store)
}

/// A known issue, which no program can help: this is the same as a deletion just after the kill.
#[tokio::test(start_paused = true)]
#[should_panic = "holds_everything"]
async fn files_that_are_deleted_just_before_a_kill_are_not_lost() {
    let (machine, _store) = emptied_store().await;
    machine.kill();
    let (store, recovery) = open(&machine).await;
    assert!(recovery.condition != SOUND, "the loss must at least be noticed");
    assert!(store.snapshot().is_some() && holds_everything(&store).await);
}

#[tokio::test(start_paused = true)]
async fn a_deleted_blank_stops_no_write() {
    let machine = machine(1);
    let host = machine.start();
    let (store, _) = Store::open(&host, "data".as_ref(), TINY).await.unwrap();
    store.vouch(None).await.unwrap();
    let (folder, mut deleted) = (host.disk.folder("data".as_ref()).unwrap(), 0);
    for end in (20..200).step_by(20) {
        append_each(&store, entries(1, end - 20..end)).await;
        save_snapshot(&store, id(1, end - 1), b"test").await.unwrap();
        store.purge(id(1, end - 1)).await.unwrap();
        store.verify().await.unwrap();
        let blanks = folder.list().unwrap().into_iter().filter(|name| name.starts_with("blank-"));
        deleted += blanks.map(|name| folder.remove(&name).unwrap()).count();
    }
    assert!(deleted > 0);
}

#[tokio::test(start_paused = true)]
async fn deleted_files_are_written_back_at_a_close() {
    let (machine, store) = emptied_store().await;
    store.close().await.unwrap();
    assert!(holds_everything(&open(&machine).await.0).await);
}

#[tokio::test(start_paused = true)]
async fn deleted_files_stop_no_snapshot_or_purge() {
    let (machine, store) = emptied_store().await;
    extend_snapshot(&store, id(1, 17), 1, b"st").await.unwrap();
    store.purge(id(1, 17)).await.unwrap();
    store.verify().await.unwrap();
    store.touch().await.unwrap();
    machine.power_off();
    assert_eq!(snapshot_bytes(&open(&machine).await.0), b"test");
}
