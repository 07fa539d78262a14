//! Observers that have missed blocks, or have the wrong ones.

use client::{Summaries, Summary};
use host::simulated::DiskImage;
use wire::{Event, Restore};

use super::*;
use crate::group::Seat;
use crate::notebook::{SLIPS_NEXT, breach};
use crate::summaries::{breaches, cramped, flood};

pub fn wipe(observer: &mut Observer) {
    observer.power_off();
    observer.machine.restore_disk(&DiskImage::new());
    observer.start();
}

#[tokio::test(start_paused = true)]
async fn each_observer_in_turn_loses_its_disk_and_no_record_is_lost() {
    let mut group = busy_ledger(1 << 20).await;
    let before = group.records().await;
    run_often(&group).await;
    for index in [0, 1, 0] {
        wipe(&mut group.observers[index]);
        comes_to_serve(&group, index, &before).await;
        comes_to_serve(&group, index, &group.records().await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn each_observer_in_turn_loses_its_disk_and_no_summary_is_lost() {
    let (mut group, mut blocks) = (cramped(None).await, vec![]);
    for index in [0, 1, 0, 1] {
        blocks.push(group.run(&alice(), breach()).await.block);
        flood(&group).await;
        flood(&group).await;
        wipe(&mut group.observers[index]);
        group.observer(index).await;
        pass(2_000).await;
        group.observers[1 - index].kill();
        assert_eq!(breaches(&group, 0).await.unwrap(), blocks);
        group.observers[1 - index].start();
    }
}

#[tokio::test(start_paused = true)]
async fn a_gap_between_records_is_filled_through_any_power_cut() {
    let mut group = busy_ledger(512 << 10).await;
    group.observers[0].kill();
    let old = group.observers[0].machine.disk_image();
    group.observers[0].start();
    run_often(&group).await;
    run_often(&group).await;
    let records = group.records().await;
    for changes in (0..120).step_by(3) {
        let observer = &mut group.observers[0];
        observer.power_off();
        observer.machine.restore_disk(&old);
        observer.machine.fail_disk_after(changes + 40, host::simulated::DiskFault::PowerOff);
        observer.start();
        pass(1_500).await;
        observer.machine.mend_disk();
        observer.kill();
        observer.start();
        comes_to_serve(&group, 0, &records).await;
    }
    // The last gap reaches past those records, to the snapshot that it took.
    comes_to_serve(&group, 0, &group.records().await).await;
    assert_eq!(group.observer_metric(0, "record_gaps").await, 0.0);
}

#[tokio::test(start_paused = true)]
async fn an_observer_whose_effects_differ_drops_those_records_and_is_seeded_again() {
    // No snapshot comes to show the difference.
    let options = Options { snapshot_period: Span::seconds(10), ..Options::default() };
    let mut group = Group::start(&World::new(2), HOME, options).await;
    pass(10_500).await;
    group.observers[0].kill();
    // Effects are hashed only for whole seconds after the snapshot.
    pass(2_000).await;
    let block = group.run(&alice(), add(alice().public(), 1)).await.block;
    pass(100).await;
    let records = group.records().await;
    SLIPS_NEXT.set(true);
    group.observers[0].start();
    pass(2_500).await;
    assert!(!SLIPS_NEXT.get());
    assert_eq!(group.observer_metric(0, "standby_divergences_total").await, 1.0);
    comes_to_serve(&group, 0, &records).await;
    let request = Request::QueryAfter { query: holdings(), block };
    let answer = group.observer(0).await.call(&request).await;
    assert!(matches!(answer, Some(Response::View { view, .. }) if view == counter(1)));
}

/// The blocks with a breach, and the restores, in the whole of what one observer gives a history.
pub async fn history_at(group: &Group, index: usize) -> (Vec<u64>, Vec<Restore>) {
    let overview = group.client.overview().await.unwrap();
    group.observer(index).await;
    let reader = group.client.summaries(0, overview.value.restores.last().copied());
    let mut reader: Summaries = reader.only_from((&fixtures::observer(HOME, index).1).into());
    let mut blocks = vec![];
    while reader.position() < overview.at.number {
        let Summary::Record(record, _) = reader.next().await.unwrap() else { panic!() };
        let is_breach = |it: &Event| matches!(it, Event::Breach { .. });
        blocks.extend(record.effects.events.iter().any(is_breach).then_some(record.number));
    }
    (blocks, overview.value.restores)
}

pub fn back_up(group: &Group) -> Vec<DiskImage> {
    group.seats.iter().map(|it| it.machine.disk_image()).collect()
}

pub async fn restore(group: &mut Group, backups: &[DiskImage]) {
    group.seats.iter_mut().for_each(Seat::power_off);
    for (seat, backup) in group.seats.iter_mut().zip(backups) {
        seat.machine.restore_disk(backup);
        consensus::skip_terms(&seat.machine.start(), &seat.config.folder).await.unwrap();
        seat.kill();
    }
    group.seats.iter_mut().for_each(Seat::start);
}

#[tokio::test(start_paused = true)]
async fn a_restore_costs_observers_only_the_blocks_that_it_gave_up() {
    for are_away in [false, true] {
        let mut group = cramped(None).await;
        let kept = group.run(&alice(), breach()).await.block;
        flood(&group).await;
        let backups = back_up(&group);
        for _ in 0..300 {
            group.run(&alice(), breach()).await;
        }
        pass(100).await;
        group.observers.iter_mut().filter(|_| are_away).for_each(Observer::kill);
        restore(&mut group, &backups).await;
        flood(&group).await;
        flood(&group).await;
        group.observers.iter_mut().filter(|_| are_away).for_each(Observer::start);
        for index in 0..2 {
            let (breaches, restores) = history_at(&group, index).await;
            assert_eq!((breaches, restores.len()), (vec![kept], 1));
        }
        let restored = group.client.overview().await.unwrap().value.restores[0];
        assert_eq!(group.client.restored_export().await.unwrap().at.stamp, restored.stamp);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_ledgers_hashes_do_not_outvote_observers_that_have_the_lost_blocks() {
    // The replicas then hash every block.
    let options = Options { snapshot_period: Span::millis(100), ..Options::default() };
    let mut group = Group::start(&World::new(2), HOME, options).await;
    pass(2_000).await;
    let (kept, backups) = (group.records().await, back_up(&group));
    pass(3_000).await;
    group.observers.iter_mut().for_each(Observer::kill);
    restore(&mut group, &backups).await;
    pass(5_000).await;
    // The observers wait for these two before they give their copies up.
    group.seats[..2].iter_mut().for_each(Seat::kill);
    group.observers.iter_mut().for_each(Observer::start);
    pass(15_000).await;
    for index in 0..2 {
        assert_eq!(group.observer_metric(index, "standby_divergences_total").await, 0.0);
        comes_to_serve(&group, index, &kept).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_that_ends_before_a_restore_costs_an_observer_no_record() {
    let mut group = Group::start(&World::new(2), HOME, crate::frequent_snapshots()).await;
    pass(1_000).await;
    // It comes back with the start of the log, and holds that for the observer which stays away.
    group.seats[4].kill();
    for _ in 0..3 {
        run_often(&group).await;
        pass(1_000).await;
    }
    let (kept, backups) = (group.records().await, back_up(&group));
    pass(1_000).await;
    group.observers.iter_mut().for_each(Observer::kill);
    restore(&mut group, &backups).await;
    pass(5_000).await;
    group.observers[0].start();
    pass(5_000).await;
    comes_to_serve(&group, 0, &kept).await;
}
