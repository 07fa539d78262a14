//! What replicas do about records, which only observers make.

use std::path::Path;

use client::Subscription;
use host::simulated::{DiskFault, DiskImage, Machine, World};
use tidewater_replica::Options;
use wire::stream::{Request, Response};
use wire::*;

use crate::group::{Group, Observer, Seat, next};
use crate::notebook::{add, breach};
use crate::{HOME, alice, frequent_snapshots, pass, until};

async fn group_of(version_max: Version, records_bytes_max: u64) -> Group {
    let options = Options { version_max, records_bytes_max, ..frequent_snapshots() };
    let founding_version = Some(version_max).filter(|it| *it >= Version::V6);
    let deployment = Deployment { founding_version, ..fixtures::deployment(1) };
    Group::start_in(&World::new(1), fixtures::with_observers(deployment), HOME, options).await
}

/// Runs enough for several purges of the log, and returns the block of a breach among them.
async fn work(group: &Group) -> u64 {
    let block = group.run(&alice(), breach()).await.block;
    for _ in 0..200 {
        group.run(&alice(), add(alice().public(), 1)).await;
        pass(10).await;
    }
    block
}

fn records_on(machine: &Machine) -> DiskImage {
    let mut image = machine.disk_image();
    image.retain(|path, _| path.starts_with("data/records") && path.extension().is_some());
    image
}

/// Leaves the only copy of the past with `seat`, as an upgrade from 0.4.0 does.
async fn leave_records_with(group: &mut Group, seat: usize) {
    group.observer(0).await;
    pass(100).await;
    group.observers.iter_mut().for_each(Observer::kill);
    let (seat, records) = (&mut group.seats[seat], records_on(&group.observers[0].machine));
    seat.kill();
    seat.machine.restore_disk(&seat.machine.disk_image().into_iter().chain(records).collect());
    seat.start();
    group.observers.iter().for_each(|it| it.machine.restore_disk(&DiskImage::default()));
}

/// What `stream` sends of the blocks after `after` and up to `last`, which must form a chain.
async fn read(mut stream: Subscription, mut after: u64, last: u64) -> Result<Vec<Record>, Refusal> {
    let mut records = vec![];
    while after < last {
        let record: Record = match next(&mut stream).await {
            Response::Record(bytes) => decode(&bytes).unwrap(),
            Response::Refused(refusal) => return Err(refusal),
            other => panic!("{other:?}"),
        };
        assert_eq!(record.effects.previous, after);
        after = record.number;
        records.push(record);
    }
    Ok(records)
}

async fn from_replica(group: &Group, seat: usize, last: u64) -> Result<Vec<Record>, Refusal> {
    group.serving(seat).await;
    read(group.subscribe(seat, Request::Records { after: 0 }).await, 0, last).await
}

#[tokio::test(start_paused = true)]
async fn a_ledger_goes_on_with_no_observer_and_they_miss_no_record_when_they_return() {
    let mut group = group_of(Version::CURRENT, u64::MAX).await;
    work(&group).await;
    group.observers.iter_mut().for_each(Observer::power_off);
    for seat in 0..2 {
        work(&group).await;
        group.seats[seat].power_off();
        group.seats[seat].start();
    }
    // One machine is lost meanwhile.
    group.seats[2].power_off();
    group.seats[2].machine.restore_disk(&DiskImage::default());
    group.seats[2].start();
    let last = work(&group).await;
    assert!(group.metric(3, "held_bytes").await > 50_000.0);
    assert!(group.seats.iter().all(|it| records_on(&it.machine).is_empty()));

    group.observers.iter_mut().for_each(Observer::start);
    for index in 0..2 {
        read(group.observe(index, Request::Records { after: 0 }).await, 0, last).await.unwrap();
    }
    let is_free = async || (group.metric(3, "held_bytes").await == 0.0).then_some(());
    until("the log is let go", is_free).await;
}

#[tokio::test(start_paused = true)]
async fn observers_that_return_before_the_replicas_that_hold_the_log_wait_for_them() {
    for (wiped, are_observers_new) in [(1, false), (2, false), (2, true)] {
        let mut group = group_of(Version::CURRENT, u64::MAX).await;
        if !are_observers_new {
            work(&group).await;
        }
        for observer in &mut group.observers {
            observer.power_off();
            if are_observers_new {
                observer.machine.restore_disk(&DiskImage::default());
            }
        }
        work(&group).await;
        for seat in 0..wiped {
            // It would otherwise fetch what its peers hold.
            group.seats[seat].machine.set_free_bytes(Some(0));
            group.seats[seat].power_off();
            group.seats[seat].machine.restore_disk(&DiskImage::default());
            group.seats[seat].start();
            group.serving(seat).await;
        }
        let last = work(&group).await;
        group.seats[wiped..].iter_mut().for_each(Seat::kill);
        group.observers.iter_mut().for_each(Observer::start);
        pass(30_000).await;

        group.seats[wiped..].iter_mut().for_each(Seat::start);
        work(&group).await;
        pass(15_000).await;
        for index in 0..2 {
            let records = group.observe(index, Request::Records { after: 0 }).await;
            assert_eq!(read(records, 0, last).await.err(), None, "{wiped} {are_observers_new}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn observers_catch_up_from_a_leader_that_alone_holds_the_log() {
    let mut group = group_of(Version::CURRENT, u64::MAX).await;
    work(&group).await;
    group.observers.iter_mut().for_each(Observer::power_off);
    work(&group).await;
    let [leader, followers @ ..] = group.ranks().await;
    for seat in followers {
        group.seats[seat].machine.set_free_bytes(Some(0));
        group.seats[seat].power_off();
        group.seats[seat].machine.restore_disk(&DiskImage::default());
        group.seats[seat].start();
        group.serving(seat).await;
    }
    let last = work(&group).await;
    group.observers.iter_mut().for_each(Observer::start);
    pass(15_000).await;
    assert_eq!(group.leader().await, leader);
    for index in 0..2 {
        let records = group.observe(index, Request::Records { after: 0 }).await;
        assert_eq!(read(records, 0, last).await.err(), None);
    }

    // Even an observer is sent no more than it needs to catch up.
    let (connection, own) = (group.connect(leader).await, &group.observers[0].config);
    let replica = group.seats[leader].config.identity.public();
    connection.identify(&own.identity, (own.deployment.id, HOME), replica).await.unwrap();
    let newest = group.serving(leader).await.executed;
    let request = Request::Log { after: Some((newest.term, newest.number)) };
    let mut log = connection.subscribe(0, &request, client::Overflow::Wait);
    assert!(matches!(next(&mut log).await, Response::Log { .. }));
    assert!(matches!(next(&mut log).await, Response::Refused(Refusal::Unavailable { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_can_hold_no_log_still_votes_and_purges() {
    let (mut group, seat) = (group_of(Version::CURRENT, u64::MAX).await, 0);
    let volume = group.world.machine("volume");
    group.seats[seat].kill();
    let host = crate::disks::mount(group.seats[seat].machine.start(), "held", &volume);
    group.seats[seat].start_on(host);
    volume.fail_disk_after(0, DiskFault::Full);
    group.observers.iter_mut().for_each(Observer::kill);
    group.seats[3..].iter_mut().for_each(Seat::kill);
    work(&group).await;
    let early = group.serving(seat).await.executed;
    // Each purge waits a round for its copy.
    work(&group).await;
    work(&group).await;
    assert!(group.metric(seat, "hold_failures_total").await > 0.0);
    if group.leader().await == seat {
        group.operate(Operation::HandOver { to: ReplicaId(1) }).await.unwrap();
        pass(1_000).await;
    }
    let after = Some((early.term, early.number));
    let answer = next(&mut group.subscribe(seat, Request::Log { after }).await).await;
    assert!(matches!(answer, Response::Refused(Refusal::RecordsGone { .. })), "{answer:?}");
}

#[tokio::test(start_paused = true)]
async fn a_replica_tells_a_reader_of_records_what_to_do() {
    let refusal = from_replica(&group_of(Version::V6, u64::MAX).await, 0, 1).await.unwrap_err();
    assert!(
        matches!(refusal, Refusal::Invalid { .. }) && refusal.to_string().contains("observers")
    );
}

#[tokio::test(start_paused = true)]
async fn observers_copy_a_replicas_old_records_which_go_only_once_both_have_them() {
    // The records hold a few hundred commands, and the earlier ones are summaries.
    for version in [Version::V5, Version::V6] {
        let (mut group, mut breaches) = (group_of(version, 64 << 10).await, vec![]);
        for _ in 0..3 {
            breaches.push(work(&group).await);
        }
        leave_records_with(&mut group, 1).await;
        let kept = records_on(&group.seats[1].machine);
        assert!(kept.keys().any(|it| it.starts_with(Path::new("data/records/summaries"))));

        for index in 0..2 {
            assert_eq!(records_on(&group.seats[1].machine), kept);
            group.observers[index].start();
            pass(10_000).await;
            let summaries = Request::Summaries { after: 0, restored: None };
            let copied = read(group.observe(index, summaries).await, 0, breaches[2]).await.unwrap();
            let is_breach = |it: &Event| matches!(it, Event::Breach { .. });
            let found = copied.iter().filter(|it| it.effects.events.iter().any(is_breach));
            assert_eq!(Vec::from_iter(found.map(|it| it.number)), breaches);
        }
        assert_eq!(records_on(&group.seats[1].machine), DiskImage::default());
        assert_eq!(group.metric(1, "old_record_bytes").await, 0.0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_sends_no_old_record_of_a_block_that_a_restore_has_undone() {
    undo_old_records(|_| ()).await;
    undo_old_records(|it| it.flip_bit(Path::new("data/snapshot"), 8 * 20)).await;
}

/// Restores the ledger without the last of seat 4's old records. That seat's disk meets `damage` meanwhile.
async fn undo_old_records(damage: impl Fn(&Machine)) {
    let mut group = group_of(Version::V6, u64::MAX).await;
    work(&group).await;
    let backup = group.seats[0].machine.disk_image();
    let undone = work(&group).await + 100;
    leave_records_with(&mut group, 4).await;
    from_replica(&group, 4, undone).await.unwrap();

    group.seats.iter_mut().for_each(Seat::kill);
    group.seats[..3].iter().for_each(|it| it.machine.restore_disk(&backup));
    futures::future::join_all(group.seats[..3].iter_mut().map(Seat::start_restored)).await;
    group.serving(0).await;
    damage(&group.seats[4].machine);
    group.seats[4].start();
    let restores = async || group.client.overview().await.ok()?.value.restores.pop();
    let kept = until("it is restored", restores).await.kept;
    let is_past = async || (group.serving(4).await.executed.number > undone + 100).then_some(());
    until("the block numbers have been used again", is_past).await;
    assert_eq!(from_replica(&group, 4, kept).await.unwrap().last().unwrap().number, kept);
    assert!(from_replica(&group, 4, kept + 1).await.is_err());
}
