//! Faults and operators' steps that must cost no record, and must not hide a loss.

use std::path::Path;

use host::simulated::{DiskFault, DiskImage};

use super::disks::restart_with_records_on;
use super::recovery::{back_up, history_at, restore, wipe};
use super::*;
use crate::group::Seat;
use crate::notebook::breach;
use crate::summaries::{breaches, cramped, flood};

async fn wipe_replica(group: &mut Group, seat: usize) {
    group.seats[seat].power_off();
    group.seats[seat].machine.restore_disk(&DiskImage::default());
    group.seats[seat].start();
    group.serving(seat).await;
}

async fn lacks_nothing(group: &Group, index: usize) {
    group.observer(index).await;
    let is_whole = async || coverage(group, index).await?.missing().is_empty().then_some(());
    until("an observer lacks no record", is_whole).await;
}

fn set_aside(observer: &Observer) -> usize {
    let files = observer.machine.disk_image().into_keys();
    files.filter(|it| it.extension().is_some_and(|it| it == "set-aside")).count()
}

#[tokio::test(start_paused = true)]
async fn observers_that_are_catching_up_free_the_log_as_they_go() {
    let mut group = busy_ledger(1 << 20).await;
    group.observers.iter_mut().for_each(Observer::kill);
    for _ in 0..60 {
        for _ in 0..50 {
            group.run(&alice(), add(alice().public(), 1)).await;
        }
        pass(250).await;
    }
    let [leader, followers @ ..] = group.ranks().await;
    let held = || {
        let files = group.seats[leader].machine.disk_image().into_iter();
        files.filter(|it| it.0.starts_with("data/held")).map(|it| it.1.len()).sum::<usize>()
    };
    let (before, last) = (held(), group.serving(leader).await.executed.number);
    // Each shipment then takes a while, and holds one small file.
    for seat in followers {
        group.seats[seat].machine.set_job_delay(Span::millis(250).into()..Span::millis(251).into());
    }
    group.observers.iter_mut().for_each(Observer::start);
    until("some of the log is freed", async || (held() < before / 10 * 9).then_some(())).await;
    let reached = group.observer_metric(0, "standby_block").await;
    assert!(reached < last as f64, "nothing was freed until block {reached} of {last}");
}

#[tokio::test(start_paused = true)]
async fn records_that_cannot_be_written_for_minutes_are_all_written_in_the_end() {
    for fault in [DiskFault::Full, DiskFault::SyncFails] {
        let mut group = Group::start(&World::new(2), HOME, crate::frequent_snapshots()).await;
        let volume = group.world.machine("volume");
        group.observers[1].kill();
        restart_with_records_on(&mut group.observers[0], &volume);
        group.observer(0).await;
        volume.fail_disk_after(0, fault);
        for _ in 0..3 {
            run_often(&group).await;
            pass(30_000).await;
        }
        let failing = coverage(&group, 0).await.unwrap();
        assert!(failing.is_failing && failing.missing().last().unwrap().1 == failing.last);
        group.observers[0].power_off();
        volume.power_off();
        volume.mend_disk();
        restart_with_records_on(&mut group.observers[0], &volume);
        let records = group.records().await;
        assert_eq!(records.iter().map(|it| it.block.commands.len()).sum::<usize>(), 900);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_at_any_moment_after_a_restore_costs_only_the_blocks_that_it_gave_up() {
    for changes in (0..160).step_by(8) {
        let mut group = Group::start(&World::new(2), HOME, crate::frequent_snapshots()).await;
        let kept = group.run(&alice(), breach()).await.block;
        pass(1_000).await;
        let backups = back_up(&group);
        group.run(&alice(), breach()).await;
        pass(8_000).await;
        group.observers.iter_mut().for_each(Observer::kill);
        restore(&mut group, &backups).await;
        pass(2_000).await;
        group.observers[0].machine.fail_disk_after(changes, DiskFault::Kill);
        group.observers[0].start();
        pass(3_000).await;
        group.observers[0].machine.mend_disk();
        group.observers[0].kill();
        group.observers[0].start();
        lacks_nothing(&group, 0).await;
        assert_eq!(history_at(&group, 0).await.0, [kept], "killed after {changes} changes");
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_restore_from_a_newer_backup_brings_back_the_records_that_the_first_set_aside() {
    for records_bytes_max in [32 << 10, 1 << 20] {
        let (mut group, mut blocks, mut backups) =
            (busy_ledger(records_bytes_max).await, vec![], vec![]);
        for _ in 0..2 {
            blocks.push(group.run(&alice(), breach()).await.block);
            flood(&group).await;
            backups.push(back_up(&group));
        }
        for (count, backup) in (1..).zip(&backups) {
            pass(1_000).await;
            restore(&mut group, backup).await;
            flood(&group).await;
            for index in 0..2 {
                lacks_nothing(&group, index).await;
                assert_eq!(history_at(&group, index).await.0, blocks[..count]);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn records_with_no_note_of_their_restores_are_kept_as_far_as_they_hold() {
    for is_restored_before in [false, true] {
        let mut group = busy_ledger(1 << 20).await;
        let (blocks, backups) = (vec![group.run(&alice(), breach()).await.block], back_up(&group));
        group.run(&alice(), breach()).await;
        if is_restored_before {
            restore(&mut group, &backups).await;
            run_often(&group).await;
        }
        pass(5_000).await;
        group.observers.iter_mut().for_each(Observer::kill);
        // As 0.5.0 leaves them.
        let mut image = group.observers[0].machine.disk_image();
        image.retain(|path, _| !path.ends_with("restores") && !path.ends_with("expired"));
        group.observers[0].machine.restore_disk(&image);
        let aside = set_aside(&group.observers[0]);
        if !is_restored_before {
            restore(&mut group, &backups).await;
        }
        group.observers[0].start();
        lacks_nothing(&group, 0).await;
        assert_eq!(history_at(&group, 0).await.0, blocks);
        assert_eq!(set_aside(&group.observers[0]) == aside, is_restored_before);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_observer_shows_that_it_lacks_the_past_and_a_history_waits_for_it() {
    let mut group = cramped(None).await;
    let block = group.run(&alice(), breach()).await.block;
    flood(&group).await;
    pass(3_000).await;
    group.observers[1].kill();
    wipe(&mut group.observers[0]);
    group.observer(0).await;
    assert!(timeout(Duration::from_secs(60), breaches(&group, 0)).await.is_err());
    assert_eq!(group.observer_metric(0, "record_gaps").await, 1.0);
    assert_eq!(coverage(&group, 0).await.unwrap().missing()[0].0, 0);

    group.observers[1].start();
    lacks_nothing(&group, 0).await;
    group.observers[1].kill();
    assert_eq!(breaches(&group, 0).await.unwrap(), [block]);
}

#[tokio::test(start_paused = true)]
async fn a_history_waits_for_blocks_that_an_observer_has_executed_and_cannot_write_yet() {
    let mut group = Group::start(&World::new(2), HOME, crate::frequent_snapshots()).await;
    let volume = group.world.machine("volume");
    restart_with_records_on(&mut group.observers[1], &volume);
    group.observer(1).await;
    run_often(&group).await;
    pass(3_000).await;
    volume.fail_disk_after(0, DiskFault::Full);
    let block = group.run(&alice(), breach()).await.block;
    run_often(&group).await;
    wipe(&mut group.observers[0]);
    group.observer(0).await;
    assert!(timeout(Duration::from_secs(30), breaches(&group, block - 1)).await.is_err());
    volume.mend_disk();
    assert_eq!(breaches(&group, block - 1).await.unwrap(), [block]);
}

#[tokio::test(start_paused = true)]
async fn blocks_that_no_observer_has_are_said_to_be_gone_and_stay_counted() {
    let mut group = busy_ledger(1 << 20).await;
    pass(3_000).await;
    group.observers.iter_mut().for_each(wipe);
    let gone = breaches(&group, 0).await;
    assert!(matches!(gone, Err(client::Error::Refused(Refusal::RecordsGone { .. }))), "{gone:?}");
    assert_eq!(group.observer_metric(0, "record_gaps").await, 1.0);
}

#[tokio::test(start_paused = true)]
async fn blocks_that_retention_has_dropped_are_not_missed_even_by_a_new_observer() {
    let mut group = cramped(Some(16 << 10)).await;
    for _ in 0..600 {
        group.run(&alice(), breach()).await;
    }
    pass(3_000).await;
    group.observers[0].config.options.summaries_bytes_max = None;
    wipe(&mut group.observers[0]);
    lacks_nothing(&group, 0).await;
    group.observers.iter_mut().for_each(Observer::power_off);
    group.observers[0].start();
    lacks_nothing(&group, 0).await;
    assert!(coverage(&group, 0).await.unwrap().expired > 0);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_summary_is_fetched_again() {
    let mut group = cramped(None).await;
    let block = group.run(&alice(), breach()).await.block;
    flood(&group).await;
    let first = Path::new("data/records/summaries/00000000000000000000.records");
    group.observers[0].machine.flip_bit(first, 8 * 30);
    let mut stream = group.observe(0, Request::Summaries { after: 0, restored: None }).await;
    assert!(matches!(next(&mut stream).await, Response::Refused(Refusal::Unavailable { .. })));
    pass(2_000).await;
    assert_eq!(coverage(&group, 0).await.unwrap().missing(), []);
    group.observers[1].kill();
    assert_eq!(
        timeout(Duration::from_secs(5), breaches(&group, 0)).await.unwrap().unwrap(),
        [block]
    );
}

#[tokio::test(start_paused = true)]
async fn a_moment_of_full_disk_deletes_no_summary() {
    let (group, mut blocks) = (cramped(None).await, vec![]);
    for free in [None, Some(0), None] {
        group.observers.iter().for_each(|it| it.machine.set_free_bytes(free));
        for _ in 0..300 {
            blocks.push(group.run(&alice(), breach()).await.block);
        }
    }
    assert_eq!(breaches(&group, 0).await.unwrap(), blocks);
}

#[tokio::test(start_paused = true)]
async fn a_moment_of_full_disk_lets_no_held_block_go() {
    let mut group = busy_ledger(1 << 20).await;
    group.observers.iter_mut().for_each(Observer::kill);
    run_often(&group).await;
    group.seats.iter().for_each(|it| it.machine.set_free_bytes(Some(0)));
    // That is more than one round of purges, and less than two.
    let purges = group.metric(0, "snapshot_index").await + 60.0;
    while group.metric(0, "snapshot_index").await < purges {
        group.run(&alice(), add(alice().public(), 1)).await;
        pass(20).await;
    }
    group.seats.iter().for_each(|it| it.machine.set_free_bytes(None));
    pass(1_500).await;
    run_often(&group).await;
    group.observers.iter_mut().for_each(Observer::start);
    group.records().await;
}

/// Leaves the observers' next blocks with seats 3 and 4 alone, which are down for a minute so far.
/// Returns a block from which the other three hold the log.
async fn strand_observers(group: &mut Group) -> u64 {
    group.observers.iter_mut().for_each(Observer::kill);
    for _ in 0..3 {
        run_often(group).await;
    }
    group.seats[3..].iter_mut().for_each(Seat::kill);
    for seat in &mut group.seats[..3] {
        seat.kill();
        let host = seat.machine.start();
        host.disk.folder("data".as_ref()).unwrap().remove_subfolder("held").unwrap();
        seat.start_on(host);
    }
    let later = group.serving(2).await.executed.number;
    run_often(group).await;
    group.observers.iter_mut().for_each(Observer::start);
    for _ in 0..2 {
        pass(30_000).await;
        run_often(group).await;
    }
    later
}

#[tokio::test(start_paused = true)]
async fn observers_wait_for_the_two_replicas_that_alone_hold_their_next_block() {
    for do_they_return in [true, false] {
        let mut group = busy_ledger(1 << 20).await;
        let later = strand_observers(&mut group).await;
        for seat in 3..5 {
            match do_they_return {
                true => group.seats[seat].start(),
                false => wipe_replica(&mut group, seat).await,
            }
        }
        group.observer(0).await;
        pass(20_000).await;
        // The wait has cost none of the blocks since the three lost their disks.
        let missing = coverage(&group, 0).await.unwrap().missing();
        assert!(
            missing.is_empty() == do_they_return && missing.iter().all(|it| it.1 <= later),
            "{missing:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_observer_waits_although_the_other_has_the_first_of_the_blocks_that_it_would_skip() {
    let mut group = busy_ledger(1 << 20).await;
    group.observers[0].kill();
    run_often(&group).await;
    pass(3_000).await;
    strand_observers(&mut group).await;
    wipe(&mut group.observers[1]);
    group.seats[3..].iter_mut().for_each(Seat::start);
    for index in 0..2 {
        lacks_nothing(&group, index).await;
    }
}

async fn lose_every_disk_in_turn(pause_millis: u64) {
    let mut group = busy_ledger(1 << 20).await;
    group.observers.iter_mut().for_each(Observer::kill);
    run_often(&group).await;
    for seat in 0..5 {
        wipe_replica(&mut group, seat).await;
        pass(pause_millis).await;
    }
    group.observers.iter_mut().for_each(Observer::start);
    group.records().await;
}

#[tokio::test(start_paused = true)]
async fn replicas_that_lose_their_disks_in_turn_while_no_observer_runs_cost_no_record() {
    lose_every_disk_in_turn(2_000).await;
}

/// A known issue: a replica is sound before it has fetched what its peers hold.
#[tokio::test(start_paused = true)]
#[should_panic = "RecordsGone"]
async fn disks_that_are_lost_faster_than_the_held_log_is_copied_cost_no_record() {
    lose_every_disk_in_turn(0).await;
}

/// A known issue: nothing shows an observer that the ledger has gone back, once it has passed that block again.
#[tokio::test(start_paused = true)]
#[should_panic = "the records of lost blocks"]
async fn observers_that_are_away_while_five_old_disks_return_keep_no_record_of_a_lost_block() {
    let mut group = busy_ledger(1 << 20).await;
    let disks = back_up(&group);
    run_often(&group).await;
    let lost = group.run(&alice(), breach()).await.block;
    pass(3_000).await;
    group.observers.iter_mut().for_each(Observer::kill);
    group.seats.iter_mut().for_each(Seat::power_off);
    group.seats.iter().zip(&disks).for_each(|(seat, disk)| seat.machine.restore_disk(disk));
    group.seats.iter_mut().for_each(Seat::start);
    for _ in 0..3 {
        run_often(&group).await;
    }
    group.observers.iter_mut().for_each(Observer::start);
    let served = group.first_record(0, lost - 1).await;
    assert!(
        !served.is_ok_and(|it| it
            .effects
            .events
            .iter()
            .any(|it| matches!(it, wire::Event::Breach { .. }))),
        "the records of lost blocks"
    );
}
