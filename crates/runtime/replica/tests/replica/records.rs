//! Records on disk.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use host::simulated::{DiskFault, Machine, World};
use host::{Disk, Folder};
use tidewater_replica::Options;
use wire::stream::{RECORD_PART_BYTES_MAX, Request, Response};
use wire::{Operation, Record, Refusal, ReplicaId, decode};

use crate::group::{Group, Seat, next};
use crate::held::Held;
use crate::notebook::{add, send_urgent};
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
async fn records_outlive_compaction_and_a_power_cut_to_all_five() {
    let mut group = busy_ledger(1 << 20).await;
    let before = group.records().await;
    assert!(group.metric(0, "snapshot_index").await > 100.0);
    group.seats.iter_mut().for_each(Seat::power_off);
    group.seats.iter_mut().for_each(Seat::start);
    for seat in 0..5 {
        group.serving(seat).await;
        let mut stream = group.subscribe(seat, Request::Records { after: 0 }).await;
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
    let Err(Refusal::RecordsGone { oldest }) = first_after(&group, 1, 0).await else { panic!() };
    assert!(oldest > 150);
    assert_eq!(first_after(&group, 1, oldest + 20).await.unwrap().effects.previous, oldest + 20);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_record_is_never_served() {
    let group = busy_ledger(256 << 10).await;
    group.seats[3].machine.flip_bit(Path::new("data/records/00000000000000000000.records"), 8 * 30);
    let Err(Refusal::RecordsGone { oldest }) = first_after(&group, 3, 0).await else { panic!() };
    assert_eq!(first_after(&group, 3, oldest).await.unwrap().effects.previous, oldest);
    assert_eq!(first_after(&group, 4, 0).await.unwrap().effects.previous, 0);
}

#[tokio::test(start_paused = true)]
async fn records_that_cannot_be_read_are_not_said_to_be_gone() {
    let group = busy_ledger(256 << 10).await;
    group.seats[3].machine.make_unreadable(Path::new("data/records/00000000000000000000.records"));
    assert_eq!(first_after(&group, 3, 0).await.unwrap_err().code(), "unavailable");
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

#[tokio::test(start_paused = true)]
async fn a_disk_that_is_full_for_a_moment_costs_no_record() {
    let mut survived = 0;
    for changes in 0..8 {
        let group = Group::home().await;
        let follower = group.ranks().await[1];
        group.run(&alice(), add(alice().public(), 1)).await;
        pass(30).await;
        group.seats[follower].machine.fail_disk_after(changes, DiskFault::Full);
        group.run(&alice(), add(alice().public(), 1)).await;
        pass(20).await;
        group.seats[follower].machine.mend_disk();
        pass(500).await;
        // A replica stops if it was the log that met the full disk.
        if group.status(follower).await.is_some()
            && group.metric(follower, "record_failures_total").await > 0.0
        {
            assert_eq!(first_after(&group, follower, 0).await.unwrap().effects.previous, 0);
            survived += 1;
        }
    }
    assert!(survived > 0, "the fault never struck the records alone");
}

#[tokio::test(start_paused = true)]
async fn a_reader_of_records_leaves_a_follower_that_lags() {
    let group = Group::home().await;
    let [_, sound, slow @ ..] = group.ranks().await;
    for seat in &slow[1..] {
        let delay = wire::Span::millis(30).into()..wire::Span::millis(31).into();
        group.seats[*seat].machine.set_job_delay(delay);
    }
    let follow = async |mut records: client::Records| {
        while records.next().await.unwrap().number < 600 {}
        group.status(sound).await.unwrap().executed.number - 600
    };
    let readers = futures::future::join_all((0..12).map(|_| follow(group.client.records(0))));
    let traffic = async {
        loop {
            group.run(&alice(), add(alice().public(), 1)).await;
        }
    };
    let lags = tokio::select! { lags = readers => lags, never = traffic => never };
    assert!(lags.iter().all(|blocks| *blocks < 50), "{lags:?}");
}

#[tokio::test(start_paused = true)]
async fn a_large_record_travels_in_parts() {
    let group = Group::home().await;
    let block = group.run(&alice(), send_urgent(120_000)).await.block;
    let (record, bytes) = group.client.records(block - 1).next_with_bytes().await.unwrap();
    assert_eq!((record.number, record.effects.sent.len()), (block, 120_000));

    let mut stream = group.subscribe(1, Request::Records { after: block - 1 }).await;
    let part = |n: usize| bytes.slice(n * RECORD_PART_BYTES_MAX..bytes.len().min((n + 1) << 20));
    for expected in
        [Response::RecordPart(part(0)), Response::RecordPart(part(1)), Response::Record(part(2))]
    {
        assert!(next(&mut stream).await == expected);
    }
}

/// A machine's disk, with another mounted at `records/`.
struct Mounted {
    data: Arc<dyn Disk>,
    name: &'static str,
    records: Arc<dyn Disk>,
}

impl Disk for Mounted {
    fn folder(&self, path: &Path) -> io::Result<Arc<dyn Folder>> {
        if path.ends_with(self.name) { &self.records } else { &self.data }.folder(path)
    }

    fn witness_folder(&self, path: &Path) -> io::Result<Arc<dyn Folder>> {
        self.data.witness_folder(path)
    }

    fn witness_folders(&self) -> io::Result<Vec<Arc<dyn Folder>>> {
        self.data.witness_folders()
    }

    fn remove_witness_folder(&self, path: &Path) -> io::Result<()> {
        self.data.remove_witness_folder(path)
    }
}

/// A machine's disk, on which the data folder fails to open once, after this many times.
struct Flaky(Arc<dyn Disk>, Arc<AtomicI64>);

impl Disk for Flaky {
    fn folder(&self, path: &Path) -> io::Result<Arc<dyn Folder>> {
        match path.ends_with("data") && self.1.fetch_sub(1, Relaxed) == 0 {
            true => Err(io::Error::other("too many open files")),
            false => self.0.folder(path),
        }
    }

    fn witness_folder(&self, path: &Path) -> io::Result<Arc<dyn Folder>> {
        self.0.witness_folder(path)
    }

    fn witness_folders(&self) -> io::Result<Vec<Arc<dyn Folder>>> {
        self.0.witness_folders()
    }

    fn remove_witness_folder(&self, path: &Path) -> io::Result<()> {
        self.0.remove_witness_folder(path)
    }
}

#[tokio::test(start_paused = true)]
async fn no_passing_failure_of_the_data_folder_during_a_start_costs_any_record() {
    let mut group = busy_ledger(1 << 20).await;
    let [_, seat, ..] = group.ranks().await;
    for sound_opens in 0.. {
        group.seats[seat].kill();
        let (mut host, left) = (group.seats[seat].machine.start(), Arc::new(sound_opens.into()));
        host.disk = Arc::new(Flaky(host.disk, Arc::clone(&left)));
        group.seats[seat].start_on(host);
        pass(300).await;
        group.seats[seat].kill();
        group.seats[seat].start();
        group.serving(seat).await;
        let first = first_after(&group, seat, 0).await.map(|it| it.effects.previous);
        assert_eq!(first, Ok(0), "after {sound_opens} sound opens");
        if left.load(Relaxed) >= 0 {
            return;
        }
    }
}

fn restart_with_records_on(seat: &mut Seat, volume: &Machine) {
    restart_with_folder_on(seat, "records", volume);
}

pub fn restart_with_folder_on(seat: &mut Seat, name: &'static str, volume: &Machine) {
    seat.kill();
    let mut host = seat.machine.start();
    host.disk = Arc::new(Mounted { data: host.disk, name, records: volume.start().disk });
    seat.start_on(host);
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
async fn a_snapshot_waits_for_records_that_fail_for_a_while() {
    for fault in [DiskFault::Full, DiskFault::SyncFails] {
        let (mut group, seat, volume, recorded) = ledger_with_failing_records(fault).await;
        let before = group.records().await;
        volume.mend_disk();
        snapshot_taken(&group, seat, recorded).await;
        group.seats[seat].power_off();
        volume.power_off();
        restart_with_records_on(&mut group.seats[seat], &volume);
        group.serving(seat).await;
        let mut stream = group.subscribe(seat, Request::Records { after: 0 }).await;
        for record in &before {
            assert_eq!(next(&mut stream).await, Response::Record(wire::encode(record).into()));
        }
    }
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
async fn a_file_of_records_that_is_damaged_or_of_a_later_format_is_left_as_it_is() {
    let (mut group, path) =
        (busy_ledger(1 << 30).await, Path::new("data/records/00000000000000000000.records"));
    for (seat, bit) in [(1, 8 * 30), (2, 8 * 7 + 2)] {
        group.seats[seat].kill();
        group.seats[seat].machine.flip_bit(path, bit);
        let before = group.seats[seat].machine.disk_image().remove(path);
        group.seats[seat].start();
        group.serving(seat).await;
        pass(200).await;
        assert!(group.seats[seat].machine.disk_image().remove(path) == before);
        let Err(Refusal::RecordsGone { oldest }) = first_after(&group, seat, 0).await else {
            panic!()
        };
        assert_eq!(first_after(&group, seat, oldest).await.unwrap().effects.previous, oldest);
    }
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

#[tokio::test(start_paused = true)]
async fn records_go_on_after_their_files_are_deleted_or_emptied_under_a_running_replica() {
    for is_deleted in [true, false] {
        let mut group = Group::home().await;
        group.seats[1].kill();
        let host = group.seats[1].machine.start();
        group.seats[1].start_on(host.clone());
        group.serving(1).await;
        pass(500).await;
        let folder = host.disk.folder("data/records".as_ref()).unwrap();
        for name in folder.list().unwrap() {
            match is_deleted {
                true => folder.remove(&name).unwrap(),
                false => folder.open(&name).unwrap().resize(0).unwrap(),
            }
        }
        let later = group.run(&alice(), add(alice().public(), 1)).await.block;
        pass(500).await;
        assert_eq!(first_after(&group, 1, later - 1).await.map(|it| it.number), Ok(later));
        assert!(matches!(first_after(&group, 1, 0).await, Err(Refusal::RecordsGone { .. })));
        assert!(group.metric(1, "record_failures_total").await > 0.0);
    }
}

#[tokio::test(start_paused = true)]
async fn the_state_after_a_restore_is_kept_although_the_records_disk_is_full_for_a_while() {
    let mut group = Group::start(&World::new(2), HOME, crate::frequent_snapshots()).await;
    let (seat, volume) = (4, group.world.machine("volume"));
    volume.fail_disk_after(0, DiskFault::Full);
    group.seats.iter_mut().for_each(Seat::power_off);
    for seat in &mut group.seats {
        consensus::skip_terms(&seat.machine.start(), &seat.config.folder).await.unwrap();
    }
    group.seats[..seat].iter_mut().for_each(Seat::start);
    restart_with_records_on(&mut group.seats[seat], &volume);
    group.serving(seat).await;
    let restored = group.metric(seat, "executed_index").await;
    run_often(&group, add(alice().public(), 1)).await;
    let is_kept = || volume.disk_image().contains_key(Path::new("data/records/restored-state"));
    assert!(!is_kept());
    volume.mend_disk();
    snapshot_taken(&group, seat, restored).await;
    assert!(is_kept());
}
