//! Replicas that know that their disks have lost writes do not outvote those writes.

use std::path::{Path, PathBuf};

use host::simulated::Machine;
use tidewater_consensus::{FileKind, Readiness, Seat, has_skipped, override_doubt, skip_terms};
use tokio::time::sleep;

use crate::group::{ALL, FOLDER, Group, fill, ms, others, short_log};

/// Ten blocks in five logs and in no snapshot, and no replica running.
async fn stopped_group() -> (Group, Vec<String>) {
    let mut group = Group::new(1).await;
    ALL.into_iter().for_each(|seat| group.replica(seat).list.0.lock().cut_every = u64::MAX);
    let mut blocks = group.blocks(0);
    for number in 0..10 {
        blocks.push(format!("transfer {number}"));
        group.commit(&blocks[blocks.len() - 1]).await;
        group.settle(&blocks).await;
    }
    ALL.into_iter().for_each(|seat| group.kill(seat));
    (group, blocks)
}

/// Returns the name of the file that held `block`.
fn flip_a_bit_of(group: &Group, seat: Seat, block: &str) -> String {
    let find = |bytes: &[u8]| bytes.windows(block.len()).position(|it| it == block.as_bytes());
    let mut files = group.machine(seat).disk_image().into_iter();
    let (path, at) = files.find_map(|(path, bytes)| Some((path, find(&bytes)?))).unwrap();
    group.machine(seat).flip_bit(&path, 8 * at as u64);
    path.file_name().unwrap().to_str().unwrap().to_owned()
}

async fn start_all(group: &mut Group) -> Vec<host::Host> {
    let mut hosts = Vec::new();
    for seat in ALL {
        hosts.push(group.start(seat).await);
    }
    hosts
}

#[tokio::test(start_paused = true)]
async fn two_damaged_logs_are_healed() {
    let (mut group, blocks) = stopped_group().await;
    flip_a_bit_of(&group, 0, "transfer 1");
    flip_a_bit_of(&group, 1, "transfer 2");
    start_all(&mut group).await;
    group.settle(&blocks).await;
    assert_eq!(ALL.map(|seat| group.consensus(seat).loss()), [const { None }; 5]);
}

#[tokio::test(start_paused = true)]
async fn an_empty_disk_counts_as_lost_until_it_has_caught_up() {
    let mut group = Group::tuned(2, short_log()).await;
    let ([a, b, c, d, e], mut blocks) = (group.cast().await, group.blocks(0));
    fill(&group, &mut blocks, 30).await;
    for seat in [b, c] {
        group.machine(seat).set_job_delay(ms(30)..ms(30));
        group.wipe(seat).await;
    }
    let mut half_filled = Vec::new();
    for seat in [b, c] {
        let has_snapshot =
            |it: &Group| it.machine(seat).disk_image().contains_key(Path::new("data/snapshot"));
        group.until("it has a snapshot", has_snapshot).await;
        assert!(!group.status(seat).is_sound());
        half_filled.push((seat, group.machine(seat).disk_image()));
    }
    [a, b, c, d, e].into_iter().for_each(|seat| group.power_off(seat));
    group.machine(a).restore_disk(&Default::default());
    half_filled.iter().for_each(|(seat, disk)| group.machine(*seat).restore_disk(disk));
    start_all(&mut group).await;
    group.assert_leaderless(&ALL).await;
}

#[tokio::test(start_paused = true)]
async fn a_former_folder_counts_as_lost_after_a_reboot() {
    let mut group = Group::new(3).await;
    let [a, b, c, d, e] = group.cast().await;
    let former = [b, c].map(|seat| (seat, group.machine(seat).disk_image()));
    for seat in [b, c] {
        group.wipe(seat).await;
        group.settle(&["first"]).await;
    }
    [d, e].into_iter().for_each(|seat| group.kill(seat));
    group.commit("saved").await;
    [a, b, c].into_iter().for_each(|seat| group.power_off(seat));
    group.machine(a).restore_disk(&Default::default());
    former.iter().for_each(|(seat, disk)| group.machine(*seat).restore_disk(disk));
    for _boot in 0..2 {
        start_all(&mut group).await;
        group.assert_leaderless(&ALL).await;
        assert_eq!(group.readiness(a), Readiness::InDoubt { waiting_for: others(&[a, d, e]) });
        assert_eq!([b, c].map(|seat| group.consensus(seat).loss()), [Some(vec![]), Some(vec![])]);
        ALL.into_iter().for_each(|seat| group.power_off(seat));
    }
    for host in start_all(&mut group).await {
        assert!(override_doubt(&host, FOLDER.as_ref()).unwrap());
    }
    group.settle(&["first"]).await;
}

#[tokio::test(start_paused = true)]
async fn power_cuts_at_any_point_of_a_cold_start_lose_no_disk() {
    let (mut group, blocks) = stopped_group().await;
    for millis in 0..120 {
        ALL.into_iter().for_each(|seat| group.power_off(seat));
        start_all(&mut group).await;
        sleep(ms(millis)).await;
        assert_eq!(ALL.map(|seat| group.consensus(seat).loss()), [const { None }; 5]);
    }
    group.settle(&blocks).await;
}

#[tokio::test(start_paused = true)]
async fn a_majority_of_damaged_logs_waits_through_reboots_and_keeps_the_files() {
    for damaged in [3, 5] {
        let (mut group, blocks) = stopped_group().await;
        let flip = |seat| flip_a_bit_of(&group, seat, &format!("transfer {}", seat + 1));
        let files = Vec::from_iter((0..damaged).map(flip));
        for _boot in 0..2 {
            start_all(&mut group).await;
            group.assert_leaderless(&ALL).await;
            assert_eq!(
                group.readiness(0),
                Readiness::InDoubt { waiting_for: (1..damaged).collect() }
            );
            for (seat, file) in (0..).zip(&files) {
                assert_eq!(group.consensus(seat).loss().unwrap()[0], format!("damaged-{file}"));
            }
            ALL.into_iter().for_each(|seat| group.power_off(seat));
        }
        for host in start_all(&mut group).await {
            assert!(override_doubt(&host, FOLDER.as_ref()).unwrap());
        }
        // The longest log that is left: a whole one, or else the one that ends before transfer 5.
        group.settle(if damaged == 3 { &blocks } else { &blocks[..6] }).await;
    }
}

#[tokio::test(start_paused = true)]
async fn so_does_a_majority_that_lacks_only_its_last_write() {
    let (mut group, _) = stopped_group().await;
    ALL.into_iter().for_each(|seat| drop(flip_a_bit_of(&group, seat, "transfer 9")));
    start_all(&mut group).await;
    group.assert_leaderless(&ALL).await;
    assert_eq!(group.readiness(0), Readiness::InDoubt { waiting_for: others(&[0]) });
}

#[tokio::test(start_paused = true)]
async fn a_restore_ends_the_wait() {
    let (mut group, blocks) = stopped_group().await;
    let backup = group.world.machine("backup");
    backup.restore_disk(&group.machine(0).disk_image());
    skip_terms(&backup.start(), FOLDER.as_ref()).await.unwrap();
    ALL.into_iter().for_each(|seat| group.machine(seat).restore_disk(&backup.disk_image()));
    start_all(&mut group).await;
    group.settle(&blocks).await;
}

#[tokio::test(start_paused = true)]
async fn a_file_that_cannot_be_read_heals_like_one_with_a_flipped_bit() {
    let mut group = Group::new(2).await;
    for prefix in ["data/log-", "data/snapshot-part-", "data/snapshot", "data/holders"] {
        group.kill(2);
        let mut paths = group.machine(2).disk_image().into_keys();
        let path = paths.find(|path| path.to_str().unwrap().starts_with(prefix)).unwrap();
        group.machine(2).make_unreadable(&path);
        group.start(2).await;
        group.settle(&["first"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_lasting_read_error_sets_few_files_aside_and_heals_once_it_ends() {
    let group = Group::new(2).await;
    let machine = group.machine(2).clone();
    let mut blocks = group.blocks(0);
    let fail_every_read = async {
        for _ in 0..20_000 {
            machine.disk_image().keys().for_each(|path| machine.make_unreadable(path));
            sleep(ms(1)).await;
        }
    };
    tokio::join!(fail_every_read, fill(&group, &mut blocks, 100));
    let files = Vec::from_iter(machine.disk_image().into_keys());
    let is_copy = |path: &&PathBuf| path.to_str().unwrap().contains("damaged-log-000000000002");
    let rounds = files.iter().filter(is_copy).count();
    assert!((2..=10).contains(&rounds), "one segment was set aside {rounds} times");
    files.iter().for_each(|path| machine.make_readable(path));
    sleep(ms(30_000)).await;
    group.settle(&blocks).await;
}

/// Cuts the power, and makes the first `seats` unable to read the files whose paths start so.
fn fail_reads(group: &mut Group, seats: Seat, prefix: &str) -> Vec<(Machine, PathBuf)> {
    ALL.into_iter().for_each(|seat| group.power_off(seat));
    let mut files = Vec::new();
    for machine in (0..seats).map(|seat| group.machine(seat)) {
        let paths = machine.disk_image().into_keys();
        for path in paths.filter(|path| path.to_str().unwrap().starts_with(prefix)) {
            machine.make_unreadable(&path);
            files.push((machine.clone(), path));
        }
    }
    files
}

#[tokio::test(start_paused = true)]
async fn a_read_error_that_passes_costs_a_majority_nothing() {
    for prefix in ["data/snapshot", "data/snapshot-part-", "data/log-"] {
        for seats in [3, 5] {
            let (mut group, blocks) = stopped_group().await;
            let files = fail_reads(&mut group, seats, prefix);
            for _start in 0..2 {
                start_all(&mut group).await;
                group.assert_leaderless(&ALL).await;
            }
            for (machine, path) in files {
                assert!(machine.disk_image().contains_key(&path), "{path:?} was given up");
                machine.make_readable(&path);
            }
            group.settle(&blocks).await;
            assert!(!has_skipped(0, group.status(0).term));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn founding_again_during_a_read_error_changes_nothing() {
    for prefix in ["data/log-", "data/snapshot-part-"] {
        let (mut group, _) = stopped_group().await;
        let files = fail_reads(&mut group, 1, prefix);
        let before = group.machine(0).disk_image();
        let refusal = group.found(0).await.unwrap_err();
        files.iter().for_each(|(machine, path)| machine.make_readable(path));
        assert!(group.machine(0).disk_image() == before, "{prefix}");
        assert_eq!(refusal.code(), "already_founded");
    }
}

#[tokio::test(start_paused = true)]
async fn a_brief_read_error_in_the_file_of_holders_costs_a_majority_nothing() {
    let (mut group, blocks) = stopped_group().await;
    let files = fail_reads(&mut group, 3, "data/holders");
    let pass = async {
        sleep(ms(3_000)).await;
        files.iter().for_each(|(machine, path)| machine.make_readable(path));
    };
    tokio::join!(start_all(&mut group), pass);
    group.settle(&blocks).await;
}

#[tokio::test(start_paused = true)]
async fn one_override_gives_up_a_majority_that_stays_unreadable() {
    let (mut group, blocks) = stopped_group().await;
    fail_reads(&mut group, 3, "data/snapshot");
    let hosts = start_all(&mut group).await;
    group.assert_leaderless(&ALL).await;
    assert!(group.consensus(0).loss().is_some());
    hosts.iter().for_each(|host| assert!(override_doubt(host, FOLDER.as_ref()).unwrap()));
    group.settle(&blocks).await;
    assert!(group.machine(0).disk_image().contains_key(Path::new("data/damaged-snapshot")));
}

#[tokio::test(start_paused = true)]
async fn old_copies_do_not_end_the_wait_of_empty_disks() {
    let (mut group, _) = stopped_group().await;
    let old = ALL.map(|seat| group.machine(seat).disk_image());
    start_all(&mut group).await;
    group.commit("saved").await;
    for disks in [Default::default(), old] {
        (0..).zip(&disks).for_each(|(seat, disk)| group.machine(seat).restore_disk(disk));
        start_all(&mut group).await;
        group.assert_leaderless(&ALL).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_read_error_in_the_file_of_holders_costs_no_override() {
    for (seats, boots) in [(3, 1), (4, 1), (3, 2)] {
        let (mut group, blocks) = stopped_group().await;
        for _ in 0..boots {
            fail_reads(&mut group, seats, "data/holders");
            start_all(&mut group).await;
            group.assert_leaderless(&ALL).await;
        }
        for seat in 0..seats {
            group.machine(seat).make_readable(Path::new("data/damaged-holders.1"));
        }
        group.settle(&blocks).await;
        assert!(!has_skipped(0, group.status(0).term));
    }
}

#[tokio::test(start_paused = true)]
async fn replicas_with_no_leader_write_back_their_deleted_files() {
    let (mut group, blocks) = stopped_group().await;
    for seat in ALL {
        let folder = group.start(seat).await.disk.folder(FOLDER.as_ref()).unwrap();
        sleep(ms(5_000)).await;
        let names = folder.list().unwrap();
        let stored = names.iter().filter(|name| FileKind::of(name).is_some());
        stored.for_each(|name| folder.remove(name).unwrap());
        sleep(ms(1_500)).await;
        group.kill(seat);
    }
    start_all(&mut group).await;
    group.settle(&blocks).await;
}

#[tokio::test(start_paused = true)]
async fn a_group_can_be_founded_again_on_the_same_machines() {
    let (mut group, _) = stopped_group().await;
    for seat in ALL {
        group.machine(seat).restore_disk(&Default::default());
        group.found(seat).await.unwrap();
        group.start(seat).await;
        group.kill(seat);
    }
    let founded = ALL.map(|seat| group.machine(seat).disk_image());
    start_all(&mut group).await;
    group.commit("anew").await;
    group.settle(&["anew"]).await;

    // They were excused only from the first group's writes.
    for disks in [Default::default(), founded] {
        ALL.into_iter().for_each(|seat| group.kill(seat));
        (0..).zip(&disks).for_each(|(seat, disk)| group.machine(seat).restore_disk(disk));
        start_all(&mut group).await;
        group.assert_leaderless(&ALL).await;
    }
}

#[tokio::test(start_paused = true)]
async fn old_copies_are_noticed_after_lost_folders_were_founded_again() {
    let (mut group, _) = stopped_group().await;
    let old = ALL.map(|seat| group.machine(seat).disk_image());
    start_all(&mut group).await;
    group.commit("saved").await;
    for (seat, disk) in (0..).zip(&old) {
        group.machine(seat).restore_disk(&Default::default());
        group.found(seat).await.unwrap();
        group.machine(seat).restore_disk(disk);
    }
    start_all(&mut group).await;
    group.assert_leaderless(&ALL).await;
}
