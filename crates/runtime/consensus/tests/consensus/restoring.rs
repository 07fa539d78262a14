//! Every restore and override shows as a jump in terms, and no backup overwrites a later history.

use std::path::Path;
use std::time::Duration;

use host::Host;
use host::simulated::DiskImage;
use tidewater_consensus::{Readiness, Seat, Tuning, mark_backup, override_doubt, skip_terms};
use tokio::time::sleep;

use crate::folders::as_released;
use crate::group::{ALL, FOLDER, Group, fill, ms, others, short_log};

/// What a ledger takes for the sign of a restore.
const NOTICED: u64 = 1_000_000;

/// Makes `times` changes of leader among `seats`, and commits `block`. Returns the last term.
async fn hand_around(group: &Group, seats: [Seat; 2], times: usize, block: &str) -> u64 {
    for _ in 0..times {
        let leader = group.leader().await;
        let to = seats[usize::from(seats[0] == leader)];
        group.consensus(leader).hand_over(Some(to)).await.unwrap();
        group.until("it leads", |group| group.status(to).leading.is_some()).await;
    }
    group.commit(block).await;
    sleep(ms(100)).await;
    group.status(group.leader().await).term
}

async fn assert_noticed(group: &Group, last_term: u64) {
    let term = group.status(group.leader().await).term;
    assert!(term >= last_term + NOTICED, "term {term} follows {last_term}");
}

async fn restore(group: &mut Group, seats: &[Seat], backup: &DiskImage) -> Vec<Host> {
    seats.iter().for_each(|seat| group.power_off(*seat));
    for &seat in seats {
        group.machine(seat).restore_disk(backup);
        skip_terms(&group.machine(seat).start(), FOLDER.as_ref()).await.unwrap();
    }
    let mut hosts = Vec::new();
    for &seat in seats {
        hosts.push(group.start(seat).await);
    }
    hosts
}

#[tokio::test(start_paused = true)]
async fn an_override_skips_from_its_own_log_too() {
    let mut group = Group::new(1).await;
    let [a, b, c, d, e] = group.cast().await;
    [d, e].into_iter().for_each(|seat| group.kill(seat));
    let term = hand_around(&group, [a, b], 4, "second").await;
    [a, b, c].into_iter().for_each(|seat| group.power_off(seat));
    group.start(d).await;
    group.start(e).await;
    assert!(override_doubt(&group.start(c).await, FOLDER.as_ref()).unwrap());
    assert_noticed(&group, term).await;
}

#[tokio::test(start_paused = true)]
async fn an_override_of_a_replica_that_is_catching_up_skips_terms() {
    let tuning = Tuning { silence: Duration::from_secs(4), ..Tuning::default() };
    let mut group = Group::tuned(2, tuning).await;
    let [a, b, c, d, e] = group.cast().await;
    [d, e].into_iter().for_each(|seat| group.kill(seat));
    let term = hand_around(&group, [a, b], 0, "lost").await;
    ALL.into_iter().for_each(|seat| group.kill(seat));
    group.machine(c).restore_disk(&DiskImage::default());
    for seat in others(&[c]) {
        group.start(seat).await;
    }
    let host = group.start(c).await;
    group
        .until("it has a floor", |it| matches!(it.readiness(c), Readiness::CatchingUp { .. }))
        .await;
    [a, b].into_iter().for_each(|seat| group.power_off(seat));
    assert!(override_doubt(&host, FOLDER.as_ref()).unwrap());
    group.settle(&["first"]).await;
    assert_noticed(&group, term).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_is_noticed_if_the_others_elect_a_leader_without_the_restored_replica() {
    let mut group = Group::new(3).await;
    let ([a, b, c, d, e], backup) = (group.cast().await, group.machine(0).disk_image());
    let term = hand_around(&group, [a, b], 4, "second").await;
    [a, b, c].into_iter().for_each(|seat| group.kill(seat));
    group.wipe(b).await;
    group.wipe(c).await;
    group.machine(a).set_job_delay(ms(500)..ms(500));
    restore(&mut group, &[a], &backup).await;
    group.until("another leads", |it| it.leading(&[b, c, d, e]).is_some()).await;
    assert_noticed(&group, term).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_is_noticed_if_damage_has_left_the_backups_vote_behind_its_snapshot() {
    let mut group = Group::new(4).await;
    let [a, b, ..] = group.cast().await;
    let (snapshot_path, early) = (Path::new("data/snapshot"), group.machine(a).disk_image());
    let term = hand_around(&group, [a, b], 4, "second").await;
    fill(&group, &mut Vec::new(), 10).await;
    sleep(ms(100)).await;
    let mut backup = group.machine(a).disk_image();
    assert!(backup[snapshot_path] != early[snapshot_path]);
    let is_log = |path: &std::path::PathBuf| path.to_str().unwrap().starts_with("data/log-");
    backup.retain(|path, _| !is_log(path));
    backup.extend(early.into_iter().filter(|(path, _)| is_log(path)));
    restore(&mut group, &ALL, &backup).await;
    assert_noticed(&group, term).await;
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_is_put_in_place_by_hand_is_noticed_if_the_group_needs_it() {
    for (copies, is_noticed) in [(2, false), (3, true), (5, true)] {
        let mut group = Group::new(5).await;
        let backup = group.world.machine("backup");
        backup.restore_disk(&group.machine(0).disk_image());
        mark_backup(&backup.start(), FOLDER.as_ref()).await.unwrap();
        let term = hand_around(&group, [0, 1], 0, "second").await;
        ALL.into_iter().for_each(|seat| group.power_off(seat));
        (0..copies).for_each(|seat| group.machine(seat).restore_disk(&backup.disk_image()));
        for seat in ALL {
            group.start(seat).await;
        }
        assert_eq!(group.status(group.leader().await).term >= term + NOTICED, is_noticed);
    }
}

/// Restores all five from `backup`, commits `block` and some more, and returns what the group holds.
async fn branch(group: &mut Group, backup: &DiskImage, block: &str, more: u32) -> Vec<String> {
    sleep(ms(5_000)).await;
    restore(group, &ALL, backup).await;
    let mut blocks = vec!["first".to_owned(), block.to_owned()];
    group.commit(block).await;
    fill(group, &mut blocks, more).await;
    group.settle(&blocks).await;
    blocks
}

#[tokio::test(start_paused = true)]
async fn a_backup_of_a_history_that_was_given_up_yields_to_the_survivors() {
    // The history that was given up is the shorter or the longer, and began with a restore or not.
    for (given_up, kept, restored) in [(8, 20, 3), (20, 2, 3), (8, 20, 4)] {
        for is_branch in [true, false] {
            let mut group = Group::new(6).await;
            let first = group.machine(0).disk_image();
            match is_branch {
                true => drop(branch(&mut group, &first, "given up", given_up).await),
                false => fill(&group, &mut Vec::new(), given_up).await,
            }
            let newest = group.machine(0).disk_image();
            let blocks = branch(&mut group, &first, "kept", kept).await;
            group.power_off(4);
            restore(&mut group, &ALL[..restored], &newest).await;
            group.start(4).await;
            group.settle(&blocks).await;
        }
    }
}

/// Restores all five as version 2 did, always to the same term, and commits `blocks`.
async fn branch_as_released(group: &mut Group, backup: &DiskImage, blocks: &[&str]) -> u64 {
    ALL.into_iter().for_each(|seat| group.power_off(seat));
    for seat in ALL {
        group.machine(seat).restore_disk(&as_released(backup.clone()));
        let host = group.machine(seat).start();
        let opened = store::Store::open(&host, FOLDER.as_ref(), Default::default()).await;
        let (store, vote) = (opened.unwrap().0, (NOTICED, u64::from(seat), false));
        store.save_vote(borsh::to_vec(&vote).unwrap()).await.unwrap();
        store.close().await.unwrap();
        group.start(seat).await;
    }
    for block in blocks {
        group.commit(block).await;
    }
    group.settle(&[&["first"], blocks].concat()).await;
    group.status(0).term
}

#[tokio::test(start_paused = true)]
async fn a_backup_whose_terms_an_earlier_release_gave_out_twice_yields_to_the_survivors() {
    restore_a_twin_history(&["given up"]).await.0.settle(&["first", "kept", "later"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_goes_on_if_its_replicas_restart_after_setting_the_backup_aside() {
    let mut group = Group::new(9).await;
    let first = group.machine(0).disk_image();
    branch_as_released(&mut group, &first, &["given up"]).await;
    let newest = group.machine(0).disk_image();
    branch_as_released(&mut group, &first, &["kept", "later"]).await;
    [3, 4].into_iter().for_each(|seat| group.power_off(seat));
    restore(&mut group, &[0, 1, 2], &newest).await;
    group.start(3).await;
    group.start(4).await;
    let has_lost = |it: &Group| (0..3).all(|seat| it.consensus(seat).loss().is_some());
    group.until("all three have set it aside", has_lost).await;
    for seat in 0..3 {
        group.power_off(seat);
        group.start(seat).await;
    }
    group.settle(&["first", "kept", "later"]).await;
    let is_noted = |seat| group.machine(seat).disk_image().contains_key(Path::new("data/restored"));
    assert_eq!(ALL.map(is_noted), [false; 5]);
}

#[tokio::test(start_paused = true)]
async fn one_that_is_no_shorter_than_their_log_waits_until_a_survivors_backup_replaces_it() {
    for given_up in [&["given up", "and", "longer"][..], &["given up", "and as long"]] {
        let (mut group, hosts) = restore_a_twin_history(given_up).await;
        assert!(override_doubt(&hosts[0], FOLDER.as_ref()).unwrap());
        sleep(ms(2_000)).await;
        group.assert_leaderless(&ALL).await;
        assert_eq!(group.readiness(0), Readiness::InDoubt { waiting_for: vec![3, 4] });

        let survivor = group.machine(4).disk_image();
        restore(&mut group, &[0, 1, 2], &survivor).await;
        group.settle(&["first", "kept", "later"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_longer_backup_of_the_survivors_own_history_is_taken_though_its_terms_may_be_shared() {
    let mut group = Group::new(9).await;
    let first = group.machine(0).disk_image();
    branch_as_released(&mut group, &first, &["kept"]).await;
    [3, 4].into_iter().for_each(|seat| group.power_off(seat));
    group.commit("later").await;
    let newest = group.machine(group.leader().await).disk_image();
    restore(&mut group, &[0, 1, 2], &newest).await;
    group.start(3).await;
    group.start(4).await;
    group.settle(&["first", "kept", "later"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_survivor_with_a_long_log_does_not_start_from_a_waiting_backups_snapshot() {
    let mut group = Group::tuned(9, short_log()).await;
    let first = group.machine(0).disk_image();
    branch_as_released(&mut group, &first, &["given up"]).await;
    fill(&group, &mut Vec::new(), 30).await;
    let newest = group.machine(0).disk_image();
    group.cut_every = u64::MAX;
    branch_as_released(&mut group, &first, &["kept"]).await;
    let mut blocks = vec!["first".to_owned(), "kept".to_owned()];
    fill(&group, &mut blocks, 10).await;
    [3, 4].into_iter().for_each(|seat| group.kill(seat));
    restore(&mut group, &[0, 1, 2], &newest).await;
    group.start(3).await;
    group.start(4).await;
    sleep(ms(2_000)).await;

    let survivor = group.machine(4).disk_image();
    restore(&mut group, &[0, 1, 2], &survivor).await;
    group.settle(&blocks).await;
}

async fn restore_a_twin_history(given_up: &[&str]) -> (Group, Vec<Host>) {
    let mut group = Group::new(9).await;
    let first = group.machine(0).disk_image();
    let term = branch_as_released(&mut group, &first, given_up).await;
    let newest = group.machine(0).disk_image();
    assert_eq!(branch_as_released(&mut group, &first, &["kept", "later"]).await, term);
    [3, 4].into_iter().for_each(|seat| group.power_off(seat));
    let hosts = restore(&mut group, &[0, 1, 2], &newest).await;
    group.start(3).await;
    group.start(4).await;
    (group, hosts)
}

#[tokio::test(start_paused = true)]
async fn a_backup_of_a_rehearsal_does_not_overwrite_the_survivors() {
    let (mut group, mut rehearsal) = (Group::new(7).await, Group::new(7).await);
    branch(&mut rehearsal, &group.machine(0).disk_image(), "rehearsed", 8).await;
    group.commit("second").await;
    group.settle(&["first", "second"]).await;
    let hosts = restore(&mut group, &[0, 1, 2], &rehearsal.machine(0).disk_image()).await;
    assert!(override_doubt(&hosts[0], FOLDER.as_ref()).unwrap());
    sleep(ms(2_000)).await;
    group.assert_leaderless(&ALL).await;
    assert_eq!(group.readiness(0), Readiness::InDoubt { waiting_for: vec![3, 4] });

    let survivor = group.machine(4).disk_image();
    restore(&mut group, &[0, 1, 2], &survivor).await;
    group.settle(&["first", "second"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_running_replica_gives_up_what_it_executed_after_its_snapshot() {
    let mut group = Group::new(8).await;
    let ([a, b, c, d, e], backup) = (group.cast().await, group.machine(0).disk_image());
    ALL.into_iter().for_each(|seat| group.replica(seat).list.0.lock().cut_every = u64::MAX);
    group.commit("lost").await;
    group.settle(&["first", "lost"]).await;
    group.isolate(&[a, b]);
    group.cut_every = u64::MAX;
    for host in restore(&mut group, &[c, d, e], &backup).await {
        assert!(override_doubt(&host, FOLDER.as_ref()).unwrap());
    }
    group.until("the three lead", |it| it.leading(&[c, d, e]).is_some()).await;
    group.commit("kept").await;
    group.heal();
    group.settle(&["first", "kept"]).await;
    assert!(group.replica(a).list.0.lock().is_disowned);
}

#[tokio::test(start_paused = true)]
async fn a_survivor_that_restarts_disowns_nothing_if_its_log_leads_past_the_restore() {
    let tuning = Tuning { log_kept_bytes: 3_000_000, ..Tuning::default() };
    let mut group = Group::tuned(10, tuning).await;
    let (backup, mut blocks) = (group.machine(0).disk_image(), group.blocks(0));
    group.replica(4).list.0.lock().cut_every = u64::MAX;
    group.power_off(3);
    restore(&mut group, &[0, 1, 2], &backup).await;
    group.start(3).await;
    group.settle(&blocks).await;
    fill(&group, &mut blocks, 60).await;
    group.settle(&blocks).await;

    group.kill(4);
    group.start(4).await;
    group.settle(&blocks).await;
    assert!(!group.replica(4).list.0.lock().is_disowned);
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_joins_a_restore_during_its_first_election_skips_no_more_terms() {
    for seed in 0..60 {
        let mut group = Group::new(seed).await;
        let backup = group.machine(0).disk_image();
        group.world.set_delay(ms(0)..ms(100));
        group.machine(0).set_job_delay(ms(0)..ms(10 * seed));
        restore(&mut group, &ALL, &backup).await;
        let (_, first) = group.until_some("one leads", |it| it.leading(&ALL)).await;
        let are_sound = |it: &Group| ALL.iter().all(|seat| it.status(*seat).is_sound());
        group.until("all have caught up", are_sound).await;
        let last = ALL.map(|seat| group.status(seat).term).into_iter().max().unwrap();
        assert!(last < first + NOTICED, "seed {seed}: term {last} follows {first}");
    }
}
