//! One observer's disk. Where another could hide a loss, it is stopped.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use host::simulated::{DiskFault, Machine};

use super::*;
use crate::disks::{Flaky, mount};
use crate::group::Seat;

const FIRST_FILE: &str = "data/records/00000000000000000000.records";

/// Leaves the first observer with nobody to fetch records from.
fn isolate(group: &mut Group) {
    group.observers[1].kill();
    group.seats.iter_mut().for_each(Seat::kill);
}

/// The first answer of an observer that may not be able to catch up.
async fn first_answer(group: &Group, after: u64) -> Result<u64, Refusal> {
    let (config, endpoint) = (&group.observers[0].config, (&fixtures::observer(HOME, 0).1).into());
    let opened = client::Connection::open(&group.host, &endpoint, config.deployment.id, HOME).await;
    let mut stream =
        opened.unwrap().subscribe(0, &Request::Records { after }, client::Overflow::Wait);
    match next(&mut stream).await {
        Response::Record(bytes) => Ok(wire::decode::<Record>(&bytes)?.effects.previous),
        Response::Refused(refusal) => Err(refusal),
        other => panic!("{other:?} is not a record"),
    }
}

pub fn restart_with_records_on(observer: &mut Observer, volume: &Machine) {
    observer.kill();
    observer.start_on(mount(observer.machine.start(), "records", volume));
}

async fn checked_block(group: &Group) -> f64 {
    group.observer_metric(0, "standby_checked_block").await
}

#[tokio::test(start_paused = true)]
async fn records_outlive_compaction_and_a_power_cut_to_every_machine() {
    let mut group = busy_ledger(1 << 20).await;
    // An observer saves only one cut in ten.
    let busy_until = Instant::now() + Duration::from_secs(3);
    while Instant::now() < busy_until {
        run_often(&group).await;
    }
    let before = group.records().await;
    assert!(checked_block(&group).await > 100.0);
    group.seats.iter_mut().for_each(Seat::power_off);
    group.observers.iter_mut().for_each(Observer::power_off);
    group.seats.iter_mut().for_each(Seat::start);
    group.observers.iter_mut().for_each(Observer::start);
    for index in 0..2 {
        let mut stream = group.observe(index, Request::Records { after: 0 }).await;
        for record in &before {
            assert_eq!(next(&mut stream).await, Response::Record(wire::encode(record).into()));
        }
    }
    assert!(group.records().await.len() > before.len());
}

#[tokio::test(start_paused = true)]
async fn old_records_make_way_and_a_reader_is_told_where_they_now_start() {
    let group = busy_ledger(32 << 10).await;
    pass(50).await;
    let Err(Refusal::RecordsGone { oldest }) = group.first_record(1, 0).await else { panic!() };
    assert!(oldest > 150);
    assert_eq!(group.first_record(1, oldest + 20).await.unwrap().effects.previous, oldest + 20);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_record_is_never_served_and_is_fetched_again() {
    for byte in [30, 3_000] {
        let group = busy_ledger(256 << 10).await;
        let records = group.records().await;
        group.observers[0].machine.flip_bit(Path::new(FIRST_FILE), 8 * byte);
        let mut stream = group.observe(0, Request::Records { after: 0 }).await;
        let mut sound = records.iter().map(|it| Response::Record(wire::encode(it).into()));
        loop {
            match next(&mut stream).await {
                Response::Refused(Refusal::Unavailable { .. }) => break,
                record => assert_eq!(Some(record), sound.next()),
            }
        }
        comes_to_serve(&group, 0, &records).await;
    }
}

#[tokio::test(start_paused = true)]
async fn records_that_cannot_be_read_are_not_said_to_be_gone() {
    let group = busy_ledger(256 << 10).await;
    group.observers[0].machine.make_unreadable(Path::new(FIRST_FILE));
    assert_eq!(group.first_record(0, 0).await.unwrap_err().code(), "unavailable");
}

#[tokio::test(start_paused = true)]
async fn a_file_that_is_damaged_or_of_a_later_format_stays_while_there_is_no_other() {
    for bit in [8 * 30, 8 * 7 + 2] {
        let (mut group, path) = (busy_ledger(1 << 30).await, Path::new(FIRST_FILE));
        isolate(&mut group);
        group.observers[0].kill();
        group.observers[0].machine.flip_bit(path, bit);
        let before = group.observers[0].machine.disk_image().remove(path);
        group.observers[0].start();
        pass(500).await;
        // The other observer may have them.
        assert_eq!(first_answer(&group, 0).await.unwrap_err().code(), "unavailable");
        pass(500).await;
        let [(0, oldest)] = coverage(&group, 0).await.unwrap().missing()[..] else { panic!() };
        assert_eq!(first_answer(&group, oldest).await, Ok(oldest));
        pass(5_000).await;
        assert!(group.observers[0].machine.disk_image().remove(path) == before);
    }
}

#[tokio::test(start_paused = true)]
async fn no_passing_failure_of_the_data_folder_during_a_start_costs_any_record() {
    let mut group = busy_ledger(1 << 20).await;
    isolate(&mut group);
    for sound_opens in 0.. {
        let (observer, left) = (&mut group.observers[0], Arc::new(sound_opens.into()));
        observer.kill();
        let mut host = observer.machine.start();
        host.disk = Arc::new(Flaky(host.disk, Arc::clone(&left)));
        observer.start_on(host);
        pass(300).await;
        observer.kill();
        observer.start();
        pass(300).await;
        assert_eq!(first_answer(&group, 0).await, Ok(0), "after {sound_opens} sound opens");
        if left.load(Relaxed) >= 0 {
            return;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_waits_for_records_that_fail_for_a_while() {
    for fault in [DiskFault::Full, DiskFault::SyncFails] {
        let mut group = Group::start(&World::new(2), HOME, crate::frequent_snapshots()).await;
        let volume = group.world.machine("volume");
        group.observers[0].kill();
        volume.restore_disk(&group.observers[0].machine.disk_image());
        restart_with_records_on(&mut group.observers[0], &volume);
        group.observer(0).await;
        let recorded = group.run(&alice(), add(alice().public(), 1)).await.block as f64;
        pass(50).await;
        volume.fail_disk_after(0, fault);
        run_often(&group).await;
        pass(1_000).await;
        assert!(group.observer_metric(0, "record_failures_total").await > 0.0);
        assert!(checked_block(&group).await <= recorded);

        let before = group.records().await;
        volume.mend_disk();
        until("a snapshot", async || (checked_block(&group).await > recorded).then_some(())).await;
        isolate(&mut group);
        group.observers[0].power_off();
        volume.power_off();
        restart_with_records_on(&mut group.observers[0], &volume);
        let mut records = group.client.records(0);
        for record in before {
            assert_eq!(records.next().await.unwrap(), record);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn records_go_on_after_their_files_are_deleted_or_emptied_under_a_running_observer() {
    for is_deleted in [true, false] {
        let mut group = Group::home().await;
        group.observers[0].kill();
        let host = group.observers[0].machine.start();
        group.observers[0].start_on(host.clone());
        pass(1_000).await;
        let folder = host.disk.folder("data/records".as_ref()).unwrap();
        for name in folder.list().unwrap() {
            match is_deleted {
                true => folder.remove(&name).unwrap(),
                false => folder.open(&name).unwrap().resize(0).unwrap(),
            }
        }
        let later = group.run(&alice(), add(alice().public(), 1)).await.block;
        pass(500).await;
        assert_eq!(group.first_record(0, later - 1).await.map(|it| it.number), Ok(later));
        assert!(group.observer_metric(0, "record_failures_total").await > 0.0);
        comes_to_serve(&group, 0, &group.records().await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_observer_whose_copy_is_deleted_goes_on() {
    let mut group = busy_ledger(1 << 20).await;
    group.observers[0].kill();
    let host = group.observers[0].machine.start();
    group.observers[0].start_on(host.clone());
    group.observer(0).await;
    host.disk.folder("data".as_ref()).unwrap().remove_subfolder("copy-1").unwrap();
    for _ in 0..3 {
        run_often(&group).await;
        pass(5_000).await;
    }
    assert!(!group.observers[0].running.as_ref().unwrap().is_finished());
    comes_to_serve(&group, 0, &group.records().await).await;
}

#[tokio::test(start_paused = true)]
async fn the_state_after_a_restore_is_kept_although_the_records_disk_is_full_for_a_while() {
    let mut group = Group::start(&World::new(2), HOME, crate::frequent_snapshots()).await;
    let volume = group.world.machine("volume");
    volume.fail_disk_after(0, DiskFault::Full);
    group.seats.iter_mut().for_each(Seat::power_off);
    for seat in &mut group.seats {
        consensus::skip_terms(&seat.machine.start(), &seat.config.folder).await.unwrap();
    }
    group.seats.iter_mut().for_each(Seat::start);
    restart_with_records_on(&mut group.observers[0], &volume);
    let restored = group.serving(0).await.executed.number as f64;
    run_often(&group).await;
    let is_kept = || volume.disk_image().contains_key(Path::new("data/records/restored-state"));
    assert!(!is_kept());
    volume.mend_disk();
    until("a snapshot", async || (checked_block(&group).await > restored).then_some(())).await;
    assert!(is_kept());
}
