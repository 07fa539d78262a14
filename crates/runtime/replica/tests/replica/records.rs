//! Records on a replica's disk.

use std::path::Path;

use host::simulated::{DiskFault, Machine, World};
use tidewater_replica::Options;
use wire::stream::{Request, Response};
use wire::{Operation, Record, Refusal, ReplicaId, decode};

use crate::group::{Group, Seat, next};
use crate::held::Held;
use crate::notebook::add;
use crate::overload::bulky;
use crate::{HOME, alice, pass, until};

/// A ledger that takes a snapshot every few dozen commands, and has run 300.
async fn busy_ledger(records_bytes_max: u64) -> Group {
    let options = Options { records_bytes_max, ..crate::frequent_snapshots() };
    let group = Group::start(&World::new(2), HOME, options).await;
    for _ in 0..300 {
        group.run(&alice(), add(alice().public(), 1)).await;
    }
    group
}

async fn first_after(group: &Group, seat: usize, after: u64) -> Result<Record, Refusal> {
    match next(&mut group.subscribe(seat, Request::Records { after }).await).await {
        Response::Record(bytes) => Ok(decode(&bytes).unwrap()),
        Response::Refused(refusal) => Err(refusal),
        other => panic!("{other:?} is not a record"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_wiped_replica_serves_records_from_the_snapshot_that_it_was_sent() {
    let mut group = busy_ledger(1 << 20).await;
    let [_, wiped, ..] = group.ranks().await;
    group.seats[wiped].kill();
    group.seats[wiped].machine.restore_disk(&Default::default());
    group.seats[wiped].start();
    group.serving(wiped).await;
    pass(200).await;
    let Err(Refusal::RecordsGone { oldest }) = first_after(&group, wiped, 0).await else {
        panic!()
    };
    assert_eq!(first_after(&group, wiped, oldest).await.unwrap().effects.previous, oldest);
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_records_cannot_keep_up_hands_over() {
    let options = Options::default();
    let mut group = Group::start(&World::new(2), HOME, options).await;
    let [_, slow, ..] = group.ranks().await;
    Held::restart(&mut group.seats[slow], "record-write").hold();
    group.serving(slow).await;
    group.operate(Operation::HandOver { to: ReplicaId(slow as u8) }).await.unwrap();
    until("the slow one leads", async || (group.leader().await == slow).then_some(())).await;
    pass(10_000).await;

    let command = group.sign(&alice(), bulky()).await;
    for _ in 0..900 {
        group.client.submit(command.clone()).await.unwrap().outcome.unwrap();
    }
    assert_ne!(group.leader().await, slow);
}

fn restart_with_records_on(seat: &mut Seat, volume: &Machine) {
    seat.kill();
    seat.start_on(crate::disks::mount(seat.machine.start(), "records", volume));
}

/// A ledger with a follower that is due a snapshot, and whose records alone have met `fault`.
/// Also the last entry that it executed before that.
async fn ledger_with_failing_records(fault: DiskFault) -> (Group, usize, Machine, f64) {
    let options = crate::frequent_snapshots();
    let mut group = Group::start(&World::new(2), HOME, options).await;
    let (seat, volume) = (group.ranks().await[1], group.world.machine("volume"));
    // Its first snapshot already relies on the records so far, so they move to the volume.
    group.seats[seat].kill();
    volume.restore_disk(&group.seats[seat].machine.disk_image());
    restart_with_records_on(&mut group.seats[seat], &volume);
    group.serving(seat).await;
    group.run(&alice(), add(alice().public(), 1)).await;
    pass(50).await;
    let recorded = group.metric(seat, "executed_index").await;
    volume.fail_disk_after(0, fault);
    for _ in 0..200 {
        group.run(&alice(), add(alice().public(), 1)).await;
    }
    pass(1_000).await;
    group.serving(seat).await;
    assert!(group.metric(seat, "record_failures_total").await > 0.0);
    assert!(group.metric(seat, "snapshot_index").await <= recorded);
    (group, seat, volume, recorded)
}

async fn snapshot_taken(group: &Group, seat: usize, after: f64) {
    let taken = async || (group.metric(seat, "snapshot_index").await > after).then_some(());
    until("it takes a snapshot", taken).await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_can_keep_no_records_still_votes_and_takes_snapshots() {
    let (mut group, seat, volume, recorded) = ledger_with_failing_records(DiskFault::Full).await;
    pass(30_000).await;
    snapshot_taken(&group, seat, recorded).await;
    let others = group.ranks().await.into_iter().skip(1).filter(|&other| other != seat);
    others.take(2).for_each(|other| group.seats[other].kill());
    group.run(&alice(), add(alice().public(), 1)).await.outcome.unwrap();

    // They were held in memory meanwhile.
    volume.mend_disk();
    group.run(&alice(), add(alice().public(), 1)).await;
    pass(50).await;
    assert_eq!(first_after(&group, seat, 0).await.unwrap().effects.previous, 0);
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_is_stopping_takes_no_snapshot_over_records_that_it_drops() {
    let mut group = Group::start(&World::new(2), HOME, crate::frequent_snapshots()).await;
    let seat = group.ranks().await[1];
    let writer = Held::restart(&mut group.seats[seat], "record-write");
    group.serving(seat).await;
    writer.hold();
    let (task, stop) = group.seats[seat].running.take().unwrap();
    drop(stop);
    // The close waits for the thread, and so does a snapshot behind it.
    for _ in 0..200 {
        group.run(&alice(), add(alice().public(), 1)).await;
    }
    writer.release();
    task.await.unwrap().unwrap();
    group.seats[seat].start();
    group.serving(seat).await;
    let mut stream = group.subscribe(seat, Request::Records { after: 0 }).await;
    for record in group.records().await {
        assert_eq!(next(&mut stream).await, Response::Record(wire::encode(&record).into()));
    }
}

async fn run_often(group: &Group, action: wire::Action) {
    for _ in 0..300 {
        group.run(&alice(), action.clone()).await;
    }
}

/// A ledger that has gone on without 300 breaches, which seats 3 and 4 hold. Those two are down.
async fn overridden_ledger() -> Group {
    let options = Options { records_bytes_max: 32 << 10, ..crate::frequent_snapshots() };
    let mut group = Group::start(&World::new(2), HOME, options).await;
    let backup = group.seats[0].machine.disk_image();
    run_often(&group, crate::notebook::breach()).await;
    group.seats.iter_mut().for_each(Seat::kill);
    for seat in &mut group.seats[..3] {
        seat.machine.restore_disk(&backup);
        let host = seat.machine.start();
        seat.start_on(host.clone());
        pass(100).await;
        assert!(consensus::override_doubt(&host, "data".as_ref()).unwrap());
    }
    run_often(&group, add(alice().public(), 1)).await;
    group
}

#[tokio::test(start_paused = true)]
async fn records_that_were_given_up_are_dropped_although_their_snapshot_is_damaged() {
    let mut group = overridden_ledger().await;
    group.seats[3].machine.flip_bit(Path::new("data/snapshot"), 8 * 20);
    group.seats[3].start();
    assert_serves_no_breach(&group).await;
}

#[tokio::test(start_paused = true)]
async fn records_and_summaries_that_were_given_up_do_not_outlast_a_kill_during_the_rebuild() {
    let mut group = overridden_ledger().await;
    group.isolate(3);
    let execution = Held::restart(&mut group.seats[3], "execute");
    pass(1_000).await;
    execution.hold();
    group.world.heal();
    pass(5_000).await;
    group.seats[3].kill();
    group.seats[3].start();
    assert_serves_no_breach(&group).await;
}

async fn assert_serves_no_breach(group: &Group) {
    run_often(group, add(alice().public(), 1)).await;
    let (mut after, last) = (0, group.serving(3).await.executed.number);
    let restored = group.client.overview().await.unwrap().value.restores.last().map(|it| it.stamp);
    while after < last {
        match next(&mut group.subscribe(3, Request::Summaries { after, restored }).await).await {
            Response::Refused(Refusal::RecordsGone { oldest }) if oldest > after => after = oldest,
            Response::Record(bytes) => {
                let Record { number, effects, .. } = decode(&bytes).unwrap();
                assert!(!effects.events.iter().any(|it| matches!(it, wire::Event::Breach { .. })));
                after = number;
            }
            other => panic!("{other:?} is not a summary"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_a_power_cut_tore_is_not_kept_as_damage_behind_a_peers_snapshot() {
    let mut group = busy_ledger(1 << 30).await;
    let (seat, name) = (group.ranks().await[1], "00000000000000000000.records");
    group.seats[seat].power_off();
    for _ in 0..1_000 {
        group.run(&alice(), add(alice().public(), 1)).await;
    }
    let host = group.seats[seat].machine.start();
    let file = host.disk.folder("data/records".as_ref()).unwrap().open(name).unwrap();
    let size = file.size().unwrap();
    file.write_at(size, b"the first half of a record").unwrap();
    group.seats[seat].start_on(host);
    group.serving(seat).await;
    assert!(file.size().unwrap() <= size);
}
