//! The entries and the base that replicas hold for observers.

use std::path::Path;

use host::simulated::DiskImage;
use tidewater_consensus::standby::{Mirror, Purpose, Shipper, Unshipped};
use tidewater_consensus::{HeldBound, Observers, Position, Report, Seat, Tuning, skip_terms};
use tokio::time::sleep;

use crate::group::{ALL, FOLDER, Group, bulky, fill, holder, ms, short_log};
use crate::list::List;

const OBSERVERS: [[u8; 32]; 2] = [[1; 32], [2; 32]];
const BOUND: u64 = 1_500_000;

/// Restarts each replica in turn, with observers listed that have yet to report.
async fn list_observers(group: &mut Group, blocks: &[String]) {
    for seat in ALL {
        group.kill(seat);
        group.configs[usize::from(seat)].observers = Observers::new(OBSERVERS.into());
        group.start(seat).await;
        group.settle(blocks).await;
    }
}

async fn observed_group(seed: u64, tuning: Tuning) -> (Group, Vec<String>) {
    let mut group = Group::tuned(seed, tuning).await;
    let mut blocks = group.blocks(0);
    fill(&group, &mut blocks, 8).await;
    list_observers(&mut group, &blocks).await;
    (group, blocks)
}

fn executed(group: &Group, seat: Seat) -> Position {
    group.replica(seat).list.0.lock().position
}

/// One observer has come this far, and has every block since the index `after`.
fn report_one(group: &Group, observer: usize, after: u64, synced: Position) {
    for seat in group.running() {
        let report = Report { synced, runs: vec![(after, synced.index)] };
        group.consensus(seat).hear_observer(OBSERVERS[observer], report);
    }
}

fn report(group: &Group, slowest: Position, furthest: Position) {
    report_one(group, 0, 0, slowest);
    report_one(group, 1, 0, furthest);
}

async fn cramped_group(seed: u64) -> (Group, Vec<String>) {
    let held = HeldBound { bytes: BOUND, more_bytes: Some(0) };
    observed_group(seed, Tuning { held, ..short_log() }).await
}

fn held_files(group: &Group, seat: Seat) -> DiskImage {
    let mut image = group.machine(seat).disk_image();
    image.retain(|path, _| path.starts_with("data/held") && !path.ends_with("started"));
    image
}

/// How many bytes `seat` ships after an entry, and why it stopped short of its last, if it did.
async fn shipped(group: &Group, seat: Seat, after: Position) -> (usize, Option<Unshipped>) {
    let (mut shipper, mut bytes) = (group.consensus(seat).ship(Some(after)).unwrap(), 0);
    loop {
        match shipper.next(executed(group, seat)).await {
            Ok(it) if it.reaches_end => return (bytes + it.bytes.len(), None),
            Ok(it) => bytes += it.bytes.len(),
            Err(why) => return (bytes, Some(why)),
        }
    }
}

/// The seed's position and all blocks, once a new mirror has executed what `shipper` sends from `seat`.
async fn copy(group: &Group, seat: Seat, mut shipper: Shipper) -> (Position, Vec<String>) {
    let site = group.world.machine(&format!("observer-{seat}")).start();
    let mut mirror = Mirror::open(&site, Path::new("copy"), "test".into(), None, Purpose::Records)
        .await
        .unwrap();
    // Far less than is held.
    mirror.unchecked_bytes_max = 100_000;
    let (state, end, keys) =
        (List::default(), executed(group, seat), ALL.map(|it| holder(it, 0).1.key));
    let feeding = async {
        loop {
            let shipped = shipper.next(end).await.unwrap();
            mirror.receive(&shipped.bytes, &keys, || ()).await.unwrap();
            if shipped.reaches_end && !shipper.is_seeding() {
                break;
            }
        }
        group.until("it has executed them", |_| state.0.lock().position == end).await;
    };
    let mut machine = state.clone();
    tokio::select! {
        () = feeding => (mirror.checked().unwrap(), state.0.lock().blocks.clone()),
        fault = mirror.execute(&mut machine) => panic!("{fault}"),
    }
}

#[tokio::test(start_paused = true)]
async fn new_observers_get_every_block_since_they_were_listed_through_purges_and_power_cuts() {
    let (mut group, mut blocks) = observed_group(1, short_log()).await;
    let listed_at = executed(&group, 0);
    for seat in ALL {
        fill(&group, &mut blocks, 20).await;
        group.power_off(seat);
        group.start(seat).await;
        group.settle(&blocks).await;
    }
    for seat in ALL {
        let shipper = group.consensus(seat).ship_from_base().await.unwrap();
        let (base, copied) = copy(&group, seat, shipper).await;
        assert!(base <= listed_at && copied == blocks, "seat {seat} began at {base:?}");
        let held = group.consensus(seat).held();
        assert!(
            held.bytes > 5 * short_log().log_kept_bytes && held.failures == 0,
            "seat {seat}: {held:?}"
        );
    }

    let end = executed(&group, 0);
    report(&group, end, end);
    sleep(ms(500)).await;
    for seat in ALL {
        assert_eq!(held_files(&group, seat), DiskImage::default());
        assert_eq!(group.consensus(seat).ship_from_base().await.err(), Some(Unshipped::Gone));
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_held_while_observers_keep_up_and_only_what_the_slowest_lacks_afterwards() {
    let (group, mut blocks) = observed_group(2, short_log()).await;
    let (first, mut last) = (executed(&group, 0), Position::default());
    for round in 0..60 {
        last = executed(&group, 0);
        report(&group, last, last);
        fill(&group, &mut blocks, 1).await;
        assert!(round < 5 || group.consensus(0).held().bytes == 0);
    }
    fill(&group, &mut blocks, 60).await;
    report(&group, last, executed(&group, 0));
    sleep(ms(100)).await;
    assert_eq!(shipped(&group, 0, first).await, (0, Some(Unshipped::Gone)));
    // An observer asks for its last entry again.
    let (bytes, stop) = shipped(&group, 0, Position { index: last.index - 1, ..last }).await;
    assert!(stop.is_none() && bytes > 61 * 30_000, "{bytes}, {stop:?}");
    let other_history = Position { term: last.term - 1, index: last.index + 5 };
    assert_eq!(shipped(&group, 0, other_history).await, (0, Some(Unshipped::Gone)));
}

#[tokio::test(start_paused = true)]
async fn at_its_bound_it_keeps_the_oldest_blocks_that_no_observer_has_and_goes_on_voting() {
    let (group, mut blocks) = cramped_group(3).await;
    let dead = executed(&group, 0);
    report(&group, dead, dead);
    fill(&group, &mut blocks, 120).await;
    let held = group.consensus(0).held();
    assert!(held.bytes <= BOUND && held.failures > 0, "{held:?}");
    let (bytes, stop) = shipped(&group, 0, dead).await;
    assert!(bytes > 1_000_000 && stop == Some(Unshipped::Gone), "{bytes}, {stop:?}");

    // One comes back, and then misses fewer blocks than fit.
    let away = executed(&group, 0);
    report(&group, dead, away);
    fill(&group, &mut blocks, 45).await;
    assert_eq!(shipped(&group, 0, away).await.1, None);
    assert_eq!(shipped(&group, 0, dead).await, (0, Some(Unshipped::Gone)));
    let on_disk: usize = held_files(&group, 0).values().map(|it| it.len()).sum();
    assert!(on_disk as u64 <= BOUND + 1_000, "{on_disk}");
}

#[tokio::test(start_paused = true)]
async fn at_its_bound_it_keeps_the_blocks_that_lead_to_those_which_an_observer_has_skipped() {
    for has_the_oldest in [false, true] {
        let (group, mut blocks) = cramped_group(8).await;
        let away = executed(&group, 0);
        report(&group, away, away);
        fill(&group, &mut blocks, 20).await;
        let (lost_at, mut runs) = (executed(&group, 0).index, vec![]);
        runs.extend(has_the_oldest.then_some((0, lost_at)));
        fill(&group, &mut blocks, 5).await;
        let seeded_at = executed(&group, 0).index;
        for _ in 0..12 {
            fill(&group, &mut blocks, 10).await;
            let synced = executed(&group, 0);
            let runs = [runs.clone(), vec![(seeded_at, synced.index)]].concat();
            group.consensus(0).hear_observer(OBSERVERS[1], Report { synced, runs });
        }
        let (bytes, _) = shipped(&group, 0, away).await;
        assert!(bytes > 25 * 30_000, "{bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_restart_it_still_makes_room_for_the_blocks_that_no_observer_has() {
    let (mut group, mut blocks) = cramped_group(9).await;
    let dead = executed(&group, 0);
    for _ in 0..12 {
        report(&group, dead, executed(&group, 0));
        fill(&group, &mut blocks, 10).await;
    }
    let away = executed(&group, 0);
    report(&group, dead, away);
    group.power_off(0);
    group.start(0).await;
    group.settle(&blocks).await;
    fill(&group, &mut blocks, 35).await;
    assert_eq!((shipped(&group, 0, away).await.1, group.consensus(0).held().failures), (None, 0));
}

#[tokio::test(start_paused = true)]
async fn an_observer_that_was_cut_off_executes_all_that_is_held_although_it_can_check_none_of_it() {
    let (group, mut blocks) = observed_group(11, short_log()).await;
    let site = group.world.machine("observer").start();
    let opening = Mirror::open(&site, Path::new("copy"), "test".into(), None, Purpose::Records);
    let (mut mirror, state) = (opening.await.unwrap(), List::default());
    mirror.unchecked_bytes_max = 100_000;
    // It makes no cut, so it keeps every hash that it is sent.
    state.0.lock().cut_every = u64::MAX;
    let feeding = async {
        for more in [0, 60] {
            fill(&group, &mut blocks, more).await;
            group.settle(&blocks).await;
            let (mut shipper, end) =
                (group.consensus(0).ship(mirror.resume_after()).unwrap(), executed(&group, 0));
            while mirror.last() != Some(end) {
                let shipped = shipper.next(end).await.unwrap();
                mirror
                    .receive(&shipped.bytes, &ALL.map(|it| holder(it, 0).1.key), || ())
                    .await
                    .unwrap();
            }
            group.until("it has executed them", |_| state.0.lock().position == end).await;
        }
    };
    let mut machine = state.clone();
    tokio::select! {
        () = feeding => assert_eq!(state.0.lock().blocks, blocks),
        fault = mirror.execute(&mut machine) => panic!("{fault}"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_base_is_taken_although_its_signers_have_lost_their_seats() {
    let (group, mut blocks) = observed_group(12, short_log()).await;
    fill(&group, &mut blocks, 20).await;
    let mut shipper = group.consensus(0).ship_from_base().await.unwrap();
    let first = shipper.next(executed(&group, 0)).await.unwrap().bytes;
    for (name, is_taken) in [("another", false), ("test", true)] {
        let site = group.world.machine(name).start();
        let opening = Mirror::open(&site, Path::new("copy"), name.into(), None, Purpose::Records);
        let (mirror, successors) = (opening.await.unwrap(), ALL.map(|it| holder(it, 1).1.key));
        mirror.take_unsigned_seed();
        assert_eq!(mirror.receive(&first, &successors, || ()).await.is_ok(), is_taken);
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_with_no_observer_frees_nothing() {
    let (mut group, mut blocks) = observed_group(10, short_log()).await;
    let from = executed(&group, 0);
    report(&group, from, from);
    fill(&group, &mut blocks, 40).await;
    group.consensus(0).list_observers(vec![]);
    fill(&group, &mut blocks, 40).await;
    assert_eq!(shipped(&group, 0, from).await.1, None);

    let held = held_files(&group, 0);
    group.kill(0);
    group.configs[0].observers = Observers::default();
    group.start(0).await;
    group.settle(&blocks).await;
    assert!(held_files(&group, 0) == held);
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_takes_a_peers_snapshot_still_holds_the_blocks_that_it_had() {
    let (mut group, mut blocks) = observed_group(4, short_log()).await;
    let ([_, away, ..], from) = (group.cast().await, executed(&group, 0));
    report(&group, from, from);
    fill(&group, &mut blocks, 4).await;
    group.kill(away);
    fill(&group, &mut blocks, 60).await;
    group.start(away).await;
    group.settle(&blocks).await;
    let (bytes, stop) = shipped(&group, away, from).await;
    assert!(bytes > 4 * 30_000 && stop == Some(Unshipped::Gone), "{bytes}, {stop:?}");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_file_is_never_shipped() {
    let (mut group, mut blocks) = observed_group(5, short_log()).await;
    let from = executed(&group, 0);
    report(&group, from, from);
    fill(&group, &mut blocks, 60).await;
    let mut image = group.machine(0).disk_image();
    let path = held_files(&group, 0).into_keys().nth(1).unwrap();
    image.get_mut(&path).unwrap()[1_000] ^= 1;
    group.restart_with(0, &image).await;
    group.settle(&blocks).await;
    assert_eq!(shipped(&group, 0, from).await.1, Some(Unshipped::Gone));
    assert_eq!(shipped(&group, 1, from).await.1, None);
}

#[tokio::test(start_paused = true)]
async fn a_base_that_is_found_damaged_is_not_offered_again() {
    let (group, mut blocks) = observed_group(5, short_log()).await;
    fill(&group, &mut blocks, 20).await;
    group.machine(0).flip_bit("data/held/base-0".as_ref(), 0);
    let mut shipper = group.consensus(0).ship_from_base().await.unwrap();
    assert_eq!(shipper.next(executed(&group, 0)).await.err(), Some(Unshipped::Gone));
    assert_eq!(group.consensus(0).ship_from_base().await.err(), Some(Unshipped::Gone));
}

/// An observer has records of other blocks in their places, and must execute these.
#[tokio::test(start_paused = true)]
async fn the_base_after_a_restore_precedes_the_backups_entries_that_had_not_committed() {
    let (mut group, mut blocks) = observed_group(7, short_log()).await;
    fill(&group, &mut blocks, 10).await;
    let [leader, follower, ..] = group.cast().await;
    sleep(ms(200)).await;
    let committed = executed(&group, leader);
    report(&group, committed, committed);
    group.isolate(&[leader]);
    (0..20).for_each(|number| group.propose(leader, &bulky(1_000 + number)));
    sleep(ms(2_000)).await;
    let (backup, ahead) = (group.machine(leader).disk_image(), executed(&group, follower));
    assert!(ahead.term > committed.term);

    ALL.into_iter().for_each(|seat| group.power_off(seat));
    group.heal();
    for seat in ALL {
        group.machine(seat).restore_disk(&backup);
        skip_terms(&group.machine(seat).start(), FOLDER.as_ref()).await.unwrap();
        group.start(seat).await;
    }
    report(&group, ahead, ahead);
    blocks.extend((0..20).map(|number| bulky(1_000 + number)));
    group.settle(&blocks).await;
    sleep(ms(200)).await;
    fill(&group, &mut blocks, 40).await;
    let shipper = group.consensus(leader).ship_from_base().await.unwrap();
    let (base, copied) = copy(&group, leader, shipper).await;
    assert!(base <= committed && copied == blocks, "it began at {base:?}");
}

#[tokio::test(start_paused = true)]
async fn after_a_restore_observers_that_were_ahead_of_the_backup_get_every_block_since() {
    let (mut group, mut blocks) = observed_group(6, short_log()).await;
    report(&group, executed(&group, 0), executed(&group, 0));
    fill(&group, &mut blocks, 10).await;
    sleep(ms(200)).await;
    let (mut backup, kept) = (group.machine(0).disk_image(), executed(&group, 0));
    backup.retain(|path, _| !path.starts_with("data/held"));
    fill(&group, &mut blocks.clone(), 20).await;
    let ahead = executed(&group, 0);

    ALL.into_iter().for_each(|seat| group.power_off(seat));
    for seat in ALL {
        let disk = if seat < 3 { backup.clone() } else { DiskImage::default() };
        group.machine(seat).restore_disk(&disk);
        if seat < 3 {
            skip_terms(&group.machine(seat).start(), FOLDER.as_ref()).await.unwrap();
        }
        group.start(seat).await;
    }
    report(&group, ahead, ahead);
    fill(&group, &mut blocks, 60).await;
    group.settle(&blocks).await;
    let mut bases = 0;
    for seat in ALL {
        let Ok(shipper) = group.consensus(seat).ship_from_base().await else { continue };
        let (base, copied) = copy(&group, seat, shipper).await;
        bases += usize::from(base <= kept && copied == blocks);
    }
    assert!(bases >= 3, "only {bases} replicas can seed an observer");
}
