//! The schedules that break simpler rejoin rules, or any. Replicas are `a` to `e`, and `a` leads.

use std::time::Duration;

use host::simulated::DiskImage;
use tidewater_consensus::{Position, Readiness, Seat, Tuning};
use tokio::time::sleep;

use crate::group::{ALL, FOLDER, Group, ms};

/// A group so patient that no election starts before the script is ready for it.
async fn patient_group() -> (Group, [Seat; 5]) {
    let tuning = Tuning { silence: Duration::from_secs(4), ..Tuning::default() };
    let group = Group::tuned(1, tuning).await;
    let cast = group.cast().await;
    (group, cast)
}

fn floor(group: &Group, seat: Seat) -> Option<Position> {
    match group.readiness(seat) {
        Readiness::CatchingUp { floor, .. } => Some(floor),
        _ => None,
    }
}

fn has_left_doubt(group: &Group, seat: Seat) -> bool {
    group.status(seat).is_sound() || floor(group, seat).is_some()
}

#[tokio::test(start_paused = true)]
async fn one_round_of_reports_is_not_enough() {
    let (mut group, [a, b, c, d, e]) = patient_group().await;
    group.cut(a, &[c, d, e]);
    group.propose(a, "saved");
    sleep(ms(50)).await;
    // b has acknowledged it and forgets. c, d and e report without it; a's report is held up.
    group.cut(b, &[a]);
    group.wipe(b).await;
    sleep(ms(100)).await;
    // a commits it with c and b's forgotten acknowledgement, is wiped, and reports nothing.
    group.mend(a, c);
    group.until("a acknowledges it", |group| group.holds(a, "saved")).await;
    group.power_off(a);
    group.cut(a, &[c]);
    group.wipe(a).await;
    group.mend(b, a);
    group.until("b has a floor", |group| has_left_doubt(group, b)).await;

    group.isolate(&[a, c]);
    group.assert_leaderless(&[b, d, e]).await;
    group.heal();
    group.settle(&["first", "saved"]).await;
}

#[tokio::test(start_paused = true)]
async fn reports_must_include_unsynced_entries() {
    let (mut group, [a, b, c, d, e]) = patient_group().await;
    group.machine(a).set_job_delay(ms(1000)..ms(1000));
    group.cut(a, &[c, d, e]);
    group.propose(a, "saved");
    sleep(ms(50)).await;
    // b acknowledged it before a's own sync, forgets, and takes its floor before that sync too.
    group.wipe(b).await;
    group.until("b has a floor", |group| has_left_doubt(group, b)).await;
    group.cut(a, &[b]);
    assert!(!group.holds(a, "saved"));
    group.mend(a, c);
    group.until("a acknowledges it", |group| group.holds(a, "saved")).await;

    group.isolate(&[a, c]);
    group.assert_leaderless(&[b, d, e]).await;
    group.heal();
    group.settle(&["first", "saved"]).await;
}

#[tokio::test(start_paused = true)]
async fn an_earlier_disk_with_more_writes_does_not_pass_the_witness() {
    let (mut group, [a, b, c, d, e]) = patient_group().await;
    let mut blocks = vec!["first".to_owned()];
    for number in 0..30 {
        blocks.push(number.to_string());
        group.commit(&number.to_string()).await;
    }
    group.settle(&blocks).await;
    let earlier = group.machine(e).disk_image();
    // e is wiped, catches up in far fewer writes than it had made, and acknowledges a block.
    group.wipe(e).await;
    group.settle(&blocks).await;
    group.cut(a, &[c, d]);
    group.commit("saved").await;
    blocks.push("saved".into());

    group.isolate(&[a, b]);
    group.restart_with(e, &earlier).await;
    group.assert_leaderless(&[c, d, e]).await;
    let mut absent = vec![a, b];
    absent.sort();
    assert_eq!(group.readiness(e), Readiness::InDoubt { waiting_for: absent });
    group.heal();
    group.settle(&blocks).await;
}

#[tokio::test(start_paused = true)]
async fn a_floor_drops_when_its_only_holder_is_wiped() {
    let (mut group, [a, b, c, d, e]) = patient_group().await;
    group.isolate(&[a]);
    group.propose(a, "uncommitted");
    sleep(ms(50)).await;
    let index = group.consensus(a).progress().last_index;
    cold_start(&mut group).await;
    for seat in [b, c, d, e] {
        assert_eq!(floor(&group, seat).map(|floor| floor.index), Some(index));
    }
    group.restart_with(a, &DiskImage::default()).await;
    group.commit("second").await;
    group.settle(&["first", "second"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_floor_outlives_the_process() {
    let (mut group, [a, b, _, d, e]) = patient_group().await;
    group.cut(a, &[b]);
    group.commit("saved").await;
    sleep(ms(50)).await;
    cold_start(&mut group).await;
    assert!(floor(&group, b).is_some());
    group.kill(d);
    group.kill(e);
    group.kill(b);
    group.start(b).await;
    group.settle(&["first", "saved"]).await;
}

/// Cuts the power of all five, and starts them until each has a floor.
async fn cold_start(group: &mut Group) {
    ALL.into_iter().for_each(|seat| group.power_off(seat));
    group.heal();
    for seat in ALL {
        group.start(seat).await;
    }
    group
        .until("all have floors", |group| ALL.iter().all(|&seat| has_left_doubt(group, seat)))
        .await;
}

/// Has a, b and c save a block. Then b goes back to before it, with its witness, and `gone` are cut off.
async fn restore_with_memory(group: &mut Group, [a, b, _, d, e]: [u8; 5], gone: &[u8]) {
    group.kill(b);
    let (host, disk) = (group.start(b).await, group.machine(b).disk_image());
    let witnesses = host.disk.witness_folder(FOLDER.as_ref()).unwrap();
    let name = witnesses.list().unwrap().remove(0);
    let witness = witnesses.read(&name).unwrap().unwrap();
    group.cut(a, &[d, e]);
    group.commit("saved").await;

    group.isolate(gone);
    group.kill(b);
    group.machine(b).restore_disk(&disk);
    let host = group.machine(b).start();
    host.disk.witness_folder(FOLDER.as_ref()).unwrap().replace(&name, &witness).unwrap();
    group.start_on(b, host).await;
}

#[tokio::test(start_paused = true)]
async fn a_machine_that_is_restored_with_its_memory_loses_no_block_while_another_holder_answers() {
    for seed in 0..16 {
        let mut group = Group::new(seed).await;
        let mut cast = group.cast().await;
        cast[1..].rotate_left(seed as usize % 4);
        restore_with_memory(&mut group, cast, &cast[..1]).await;
        group.power_off(cast[0]);
        group.settle(&["first", "saved"]).await;
    }
}

/// A known limit: b, d and e see what they would if a and c had crashed before the block was proposed.
#[tokio::test(start_paused = true)]
#[should_panic = "elected without an acknowledged block"]
async fn a_machine_that_is_restored_with_its_memory_does_not_pass_for_sound() {
    let (mut group, cast @ [a, b, c, d, e]) = patient_group().await;
    restore_with_memory(&mut group, cast, &[a, c]).await;
    group.assert_leaderless(&[b, d, e]).await;
}

#[tokio::test(start_paused = true)]
async fn a_longer_log_that_cannot_win_holds_up_an_election_only_for_seconds() {
    let mut group = Group::new(1).await;
    let [a, b, c, d, e] = group.cast().await;
    group.cut(a, &[b, d, e]);
    group.propose(a, "unsaved");
    sleep(ms(20)).await;
    group.power_off(a);
    group.cut(c, &[d, e]);
    group.kill(b);
    group.start(b).await;
    sleep(ms(6_000)).await;
    assert!(group.leading(&[b, d, e]).is_some());
}

/// A known limit: every machine is as it would be had the power failed before the block was proposed.
#[tokio::test(start_paused = true)]
#[should_panic = "elected without an acknowledged block"]
async fn three_machines_that_reboot_with_old_folders_do_not_pass_for_sound() {
    let (mut group, [a, b, c, d, e]) = patient_group().await;
    let old = [a, b, c].map(|seat| (seat, group.machine(seat).disk_image()));
    group.isolate(&[d, e]);
    group.commit("saved").await;
    [a, b, c].into_iter().for_each(|seat| group.power_off(seat));
    for (seat, disk) in &old {
        group.restart_with(*seat, disk).await;
    }
    group.heal();
    group.assert_leaderless(&ALL).await;
}
