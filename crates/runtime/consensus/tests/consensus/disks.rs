//! Founding, and coming back with a disk that is old, empty, damaged or failing.

use host::simulated::{DiskFault, DiskImage};
use tidewater_consensus::{
    Consensus, Readiness, TERMS_SKIPPED, Tuning, found, override_doubt, skip_terms,
};
use tokio::time::sleep;

use crate::group::{ALL, FOLDER, Group, fill, holder, ms, others, short_log};
use crate::list::{List, genesis};

#[tokio::test(start_paused = true)]
async fn empty_disks_never_found_a_group() {
    let mut group = Group::unfounded(1, Tuning::default());
    for seat in ALL {
        group.start(seat).await;
    }
    group.assert_leaderless(&ALL).await;
    assert_eq!(ALL.map(|seat| group.readiness(seat)), [const { Readiness::Unfounded }; 5]);
}

#[tokio::test(start_paused = true)]
async fn founding_refuses_a_used_folder_and_is_harmless_on_a_lost_one() {
    let mut group = Group::new(2).await;
    let [a, b, c, d, e] = group.cast().await;
    group.cut(a, &[d, e]);
    group.commit("saved").await;
    group.isolate(&[a, b]);
    group.kill(c);
    assert_eq!(group.found(c).await.unwrap_err().code(), "already_founded");
    group.machine(c).restore_disk(&DiskImage::default());
    group.found(c).await.unwrap();
    group.start(c).await;
    group.assert_leaderless(&[c, d, e]).await;
    group.heal();
    group.settle(&["first", "saved"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_wiped_holder_cannot_help_elect_a_leader_without_the_block() {
    let mut group = Group::new(3).await;
    let [a, b, c, d, e] = group.cast().await;
    group.cut(a, &[d, e]);
    group.commit("saved").await;
    group.power_off(a);
    group.isolate(&[b]);
    group.wipe(c).await;
    group.assert_leaderless(&[c, d, e]).await;
    group.heal();
    group.start(a).await;
    group.settle(&["first", "saved"]).await;
}

#[tokio::test(start_paused = true)]
async fn going_back_to_an_earlier_folder_is_an_old_disk() {
    let mut group = Group::new(12).await;
    let [a, b, c, d, e] = group.cast().await;
    let move_to = async |group: &mut Group, folder: &str| {
        group.kill(c);
        group.configs[usize::from(c)].folder = folder.into();
        group.start(c).await;
    };
    move_to(&mut group, "larger").await;
    group.until("it has rejoined", |group| group.status(c).is_sound()).await;
    group.cut(a, &[d, e]);
    group.commit("saved").await;
    group.isolate(&[a, b]);
    move_to(&mut group, FOLDER).await;
    group.assert_leaderless(&[c, d, e]).await;
    group.heal();
    group.settle(&["first", "saved"]).await;
}

#[tokio::test(start_paused = true)]
async fn another_replicas_folder_is_an_old_disk() {
    let mut group = Group::new(13).await;
    ALL.into_iter().for_each(|seat| group.kill(seat));
    group.machines.swap(0, 1);
    group.start(0).await;
    group.until("it doubts", |it| matches!(it.readiness(0), Readiness::InDoubt { .. })).await;
}

#[tokio::test(start_paused = true)]
async fn an_old_and_an_empty_disk_rejoin_together_under_a_leader() {
    let mut group = Group::tuned(4, short_log()).await;
    let [a, b, c, ..] = group.cast().await;
    let (term, old, mut blocks) =
        (group.status(a).term, group.machine(b).disk_image(), group.blocks(a));
    fill(&group, &mut blocks, 100).await;
    group.restart_with(b, &old).await;
    group.wipe(c).await;
    group.settle(&blocks).await;
    assert_eq!(group.status(a).leading, Some(term));
}

#[tokio::test(start_paused = true)]
async fn restarted_and_wiped_replicas_start_from_the_newest_snapshot_in_the_group() {
    let tuning = Tuning { log_kept_bytes: 3_000_000, ..Tuning::default() };
    let mut group = Group::tuned(16, tuning).await;
    let ([_, b, stale, ..], mut blocks) = (group.cast().await, group.blocks(0));
    group.replica(stale).list.0.lock().cut_every = u64::MAX;
    fill(&group, &mut blocks, 125).await;
    sleep(ms(1_000)).await;
    assert_eq!(group.consensus(stale).progress().snapshot_index, 0);

    ALL.into_iter().for_each(|seat| group.kill(seat));
    for seat in ALL {
        group.start(seat).await;
    }
    group.settle(&blocks).await;
    let started_from = |group: &Group, seat| {
        let list = group.replica(seat).list.0.lock();
        assert_eq!(list.restores, 1);
        list.restored
    };
    let newest = started_from(&group, b);
    assert!(newest > blocks.len() - 5, "{newest}");
    assert_eq!(ALL.map(|seat| started_from(&group, seat)), [newest; 5]);

    group.wipe(b).await;
    group.settle(&blocks).await;
    assert_eq!(started_from(&group, b), newest);
}

#[tokio::test(start_paused = true)]
async fn a_fetch_outlasts_the_snapshot_that_was_offered() {
    let mut group = Group::tuned(19, short_log()).await;
    let ([_, b, ..], mut blocks) = (group.cast().await, group.blocks(0));
    fill(&group, &mut blocks, 200).await;
    group.machine(b).set_job_delay(ms(30)..ms(30));
    group.wipe(b).await;
    while group.replica(b).list.0.lock().restores == 0 {
        fill(&group, &mut blocks, 1).await;
    }
    let fetched = group.replica(b).list.0.lock().restored;
    assert!(fetched > 195 && fetched + 10 < blocks.len(), "{fetched} of {}", blocks.len());

    group.machine(b).set_job_delay(host::simulated::JOB_DELAY);
    sleep(ms(5_000)).await;
    fill(&group, &mut blocks, 15).await;
    group.settle(&blocks).await;
    sleep(ms(100)).await;
    assert_eq!(ALL.map(|seat| group.parts(seat).len()), [crate::list::CUTS_KEPT; 5]);
}

#[tokio::test(start_paused = true)]
async fn light_blocks_are_not_all_replayed_and_stay_in_the_log_for_a_replica_that_was_away() {
    let mut group = Group::new(17).await;
    let [a, b, c, ..] = group.cast().await;
    let mut blocks = group.blocks(a);
    group.kill(c);
    for _ in 0..200 {
        (0..50).for_each(|_| group.propose(a, "light"));
        blocks.extend(vec!["light".to_owned(); 50]);
        sleep(ms(50)).await;
    }
    group.kill(b);
    for seat in [b, c] {
        group.start(seat).await;
    }
    group.settle(&blocks).await;
    let [restarted, away] = [b, c].map(|seat| group.replica(seat).list.0.lock().restored);
    assert!(blocks.len() - restarted <= 2 * 2_048, "{restarted}");
    assert_eq!(away, 0);
}

#[tokio::test(start_paused = true)]
async fn four_restored_disks_yield_to_one_that_survived() {
    let mut group = Group::new(11).await;
    let (backup, term) = (group.machine(0).disk_image(), group.status(0).term);
    group.commit("second").await;
    group.settle(&["first", "second"]).await;
    ALL.into_iter().for_each(|seat| group.power_off(seat));
    for seat in others(&[2]) {
        group.machine(seat).restore_disk(&backup);
        skip_terms(&group.machine(seat).start(), FOLDER.as_ref()).await.unwrap();
        group.start(seat).await;
    }
    group.start(2).await;
    group.settle(&["first", "second"]).await;
    assert!(group.status(2).term > term + 1_000);
}

#[tokio::test(start_paused = true)]
async fn a_restore_skips_terms_from_the_survivors_however_old_its_backup_is() {
    const SKIP: u64 = 1_000_000;
    let mut group = Group::new(12).await;
    let backup = group.machine(0).disk_image();
    group.commit("second").await;
    group.settle(&["first", "second"]).await;
    // The second time, the survivors are a whole restore ahead of the backup.
    for _ in 0..2 {
        let term = group.status(2).term;
        ALL.into_iter().for_each(|seat| group.power_off(seat));
        for seat in others(&[2, 3]) {
            group.machine(seat).restore_disk(&backup);
            skip_terms(&group.machine(seat).start(), FOLDER.as_ref()).await.unwrap();
        }
        // One skip goes at most this far, and a second would go further.
        let now = group.world.machine("clock").start().clock.wall_micros();
        let once_max = now.max(term + TERMS_SKIPPED) + TERMS_SKIPPED / 2 + 10;
        for seat in ALL {
            group.start(seat).await;
        }
        group.settle(&["first", "second"]).await;
        assert!((term + SKIP..once_max).contains(&(group.status(2).term - 1)));
        let resumed = group.status(2).term;
        sleep(ms(2_000)).await;
        assert_eq!(ALL.map(|seat| group.status(seat).term), [resumed; 5], "it skipped twice");
    }
}

#[tokio::test(start_paused = true)]
async fn three_restarted_processes_need_no_others() {
    let mut group = Group::new(5).await;
    ALL.into_iter().for_each(|seat| group.kill(seat));
    for seat in [0, 2, 4] {
        group.start(seat).await;
    }
    group.commit("second").await;
    group.settle(&["first", "second"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_cold_start_waits_for_the_fifth_and_says_so() {
    let mut group = Group::new(6).await;
    ALL.into_iter().for_each(|seat| group.power_off(seat));
    for seat in others(&[3]) {
        group.start(seat).await;
    }
    group.assert_leaderless(&others(&[3])).await;
    assert_eq!(group.readiness(0), Readiness::InDoubt { waiting_for: vec![3] });
    group.start(3).await;
    group.settle(&["first"]).await;
}

#[tokio::test(start_paused = true)]
async fn an_override_lets_three_go_on_but_does_not_outlive_a_restart() {
    let mut group = Group::new(7).await;
    ALL.into_iter().for_each(|seat| group.power_off(seat));
    let mut hosts = Vec::new();
    for seat in [0, 1, 2] {
        assert!(!override_doubt(&group.machine(seat).start(), FOLDER.as_ref()).unwrap());
        hosts.push(group.start(seat).await);
    }
    assert!(override_doubt(&hosts[0], FOLDER.as_ref()).unwrap());
    group.kill(0);
    hosts[0] = group.start(0).await;
    group.assert_leaderless(&[0, 1, 2]).await;
    assert_eq!(group.readiness(0), Readiness::InDoubt { waiting_for: vec![3, 4] });
    hosts.iter().for_each(|host| assert!(override_doubt(host, FOLDER.as_ref()).unwrap()));
    group.commit("second").await;
    group.settle(&["first", "second"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_majority_of_empty_disks_waits_for_an_override_and_then_skips_terms() {
    for lost in [3, 4] {
        let mut group = Group::new(15).await;
        let mut hosts = Vec::new();
        ALL.into_iter().for_each(|seat| group.power_off(seat));
        for seat in ALL {
            if seat < lost {
                group.machine(seat).restore_disk(&DiskImage::default());
            }
            hosts.push(group.start(seat).await);
        }
        group.assert_leaderless(&ALL).await;
        assert_eq!(group.readiness(4), Readiness::InDoubt { waiting_for: (0..lost).collect() });
        hosts.iter().for_each(|host| assert!(override_doubt(host, FOLDER.as_ref()).unwrap()));
        group.settle(&["first"]).await;
        assert!(group.status(4).term > 1_000_000);
    }
}

#[tokio::test(start_paused = true)]
async fn replicas_that_an_override_went_without_cannot_undo_what_followed_it() {
    let mut group = Group::new(14).await;
    let [a, b, c, d, e] = group.cast().await;
    [d, e].into_iter().for_each(|seat| group.power_off(seat));
    for (from, to) in [(a, b), (b, a), (a, b)] {
        group.until("it leads", |group| group.status(from).leading.is_some()).await;
        group.consensus(from).hand_over(Some(to)).await.unwrap();
    }
    group.commit("lost").await;
    [a, b, c].into_iter().for_each(|seat| group.kill(seat));
    group.machine(c).restore_disk(&DiskImage::default());
    for seat in [c, d, e] {
        let host = group.start(seat).await;
        assert!(override_doubt(&host, FOLDER.as_ref()).unwrap());
    }
    group.commit("after").await;
    group.settle(&["first", "after"]).await;

    group.kill(e);
    for seat in [a, b] {
        group.start(seat).await;
    }
    sleep(ms(5_000)).await;
    group.start(e).await;
    group.settle(&["first", "after"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_whose_snapshot_holds_what_an_override_gave_up_sets_it_aside() {
    // The new history is shorter, longer, and so much longer that it has been purged.
    for (lost, after) in [(30, 2), (12, 14), (12, 150), (150, 60)] {
        let tuning = Tuning { log_kept_bytes: 600_000, ..Tuning::default() };
        let mut group = Group::tuned(20, tuning).await;
        let ([a, b, c, d, e], mut blocks) = (group.cast().await, group.blocks(0));
        [d, e].into_iter().for_each(|seat| group.power_off(seat));
        group.commit("lost").await;
        fill(&group, &mut blocks.clone(), lost).await;
        [a, b, c].into_iter().for_each(|seat| group.kill(seat));
        group.machine(c).restore_disk(&DiskImage::default());
        for seat in [c, d, e] {
            let host = group.start(seat).await;
            assert!(override_doubt(&host, FOLDER.as_ref()).unwrap());
        }
        fill(&group, &mut blocks, after).await;

        for seat in [a, b] {
            group.start(seat).await;
        }
        fill(&group, &mut blocks, 10).await;
        group.settle(&blocks).await;
        for seat in [a, b] {
            assert!(group.replica(seat).list.0.lock().is_disowned, "{lost} lost, {after} after");
            group.kill(seat);
            group.start(seat).await;
        }
        group.settle(&blocks).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_of_what_an_override_gave_up_is_fetched_by_nobody() {
    let tuning = Tuning { log_kept_bytes: 3_000_000, ..Tuning::default() };
    let mut group = Group::tuned(18, tuning).await;
    let [a, b, c, d, e] = group.cast().await;
    let mut blocks = group.blocks(a);
    [d, e].into_iter().for_each(|seat| group.power_off(seat));
    fill(&group, &mut blocks.clone(), 250).await;
    [a, b, c].into_iter().for_each(|seat| group.power_off(seat));
    group.machine(c).restore_disk(&DiskImage::default());
    for seat in [c, d, e] {
        let host = group.start(seat).await;
        assert!(override_doubt(&host, FOLDER.as_ref()).unwrap());
    }
    fill(&group, &mut blocks, 50).await;
    group.settle(&blocks).await;

    group.kill(e);
    group.start(a).await;
    group.start(e).await;
    sleep(ms(2_000)).await;
    let held = group.blocks(e);
    assert!(held == blocks, "{} blocks, where {} committed", held.len(), blocks.len());
}

/// Flips a bit in the middle of the oldest part.
fn damage_snapshot(group: &Group, seat: u8) {
    let (machine, path) = (group.machine(seat), group.parts(seat).remove(0));
    machine.flip_bit(&path, 8 * (machine.disk_image()[&path].len() as u64 / 2));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_snapshot_is_healed_from_peers() {
    let mut group = Group::tuned(8, short_log()).await;
    let mut blocks = group.blocks(0);
    fill(&group, &mut blocks, 30).await;
    group.kill(2);
    damage_snapshot(&group, 2);
    group.start(2).await;
    group.settle(&blocks).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_finds_its_snapshot_damaged_heals_without_a_restart() {
    let mut group = Group::tuned(9, short_log()).await;
    let [a, b, ..] = group.cast().await;
    let mut blocks = group.blocks(a);
    group.kill(b);
    fill(&group, &mut blocks, 60).await;
    sleep(ms(500)).await;
    damage_snapshot(&group, a);
    group.start(b).await;
    group.settle(&blocks).await;
    assert_eq!(group.replica(a).list.0.lock().restores, 2);
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_stops_its_replica_and_acknowledges_nothing() {
    let mut group = Group::new(10).await;
    let [a, b, c, d, e] = group.cast().await;
    group.kill(d);
    group.kill(e);
    group.machine(c).fail_disk_after(0, DiskFault::Full);
    group.propose(a, "second");
    sleep(ms(1000)).await;
    let Readiness::Stopped { reason } = group.readiness(c) else { panic!("{:?}", group.status(c)) };
    assert!(reason.starts_with("disk_full"), "{reason}");
    assert!(!group.holds(a, "second") && !group.holds(b, "second"));

    group.machine(c).mend_disk();
    group.start(c).await;
    group.settle(&["first", "second"]).await;
}

/// Has `seat` run from a copy of its folder where its witness is out of reach, and acknowledge a
/// block that `absent` miss. Then it and the two other holders are killed, and it is moved back.
async fn acknowledge_elsewhere(group: &mut Group, seat: u8, absent: [u8; 2]) {
    let elsewhere = group.world.machine("elsewhere");
    group.kill(seat);
    elsewhere.restore_disk(&group.machine(seat).disk_image());
    group.machine(seat).swap_storage(&elsewhere);
    group.kill(absent[0]);
    group.start(seat).await;
    group.settle(&["first"]).await;
    group.kill(absent[1]);
    group.commit("saved").await;
    others(&absent).into_iter().for_each(|seat| group.kill(seat));
    group.machine(seat).swap_storage(&elsewhere);
}

#[tokio::test(start_paused = true)]
async fn a_witness_does_not_vouch_for_a_folder_after_its_replica_has_run_elsewhere() {
    for seed in 0..8 {
        let mut group = Group::new(seed).await;
        let [a, b, c, d, e] = group.cast().await;
        acknowledge_elsewhere(&mut group, c, if seed % 2 == 0 { [d, e] } else { [e, d] }).await;
        for seat in [c, d, e] {
            group.start(seat).await;
        }
        group.assert_leaderless(&[c, d, e]).await;
        assert_eq!(group.readiness(c), Readiness::InDoubt { waiting_for: others(&[c, d, e]) });
        for seat in [a, b] {
            group.start(seat).await;
        }
        group.settle(&["first", "saved"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_folder_whose_copy_never_got_a_floor_does_not_count_as_a_third_lost_disk() {
    let mut group = Group::new(1).await;
    let [a, b, c, d, e] = group.cast().await;
    // Only A is up to hear of the copy.
    [b, c, d, e].into_iter().for_each(|seat| group.kill(seat));
    let elsewhere = group.world.machine("elsewhere");
    elsewhere.restore_disk(&group.machine(b).disk_image());
    group.machine(b).swap_storage(&elsewhere);
    group.start(b).await;
    sleep(ms(1_000)).await;
    group.kill(a);
    group.machine(b).swap_storage(&elsewhere);
    for seat in [b, c, d] {
        group.start(seat).await;
    }
    group.commit("saved").await;
    group.settle(&["first", "saved"]).await;
    for seat in [c, d] {
        group.wipe(seat).await;
    }
    for seat in [a, e] {
        group.start(seat).await;
    }
    group.until("it hears of its copy", |group| !group.status(b).is_sound()).await;
    group.settle(&["first", "saved"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_folder_whose_copy_acknowledged_a_block_counts_as_a_third_lost_disk() {
    let mut group = Group::new(1).await;
    let [a, b, c, d, e] = group.cast().await;
    acknowledge_elsewhere(&mut group, c, [d, e]).await;
    [a, b].into_iter().for_each(|seat| group.machine(seat).restore_disk(&DiskImage::default()));
    for seat in ALL {
        group.start(seat).await;
    }
    group.assert_leaderless(&ALL).await;
    assert_eq!(group.consensus(c).loss(), Some(vec![]));
}

#[tokio::test(start_paused = true)]
async fn replicas_whose_folders_share_a_witness_folder_keep_their_witnesses() {
    let mut group = Group::new(19).await;
    let disks = [0, 1].map(|seat| {
        group.kill(seat);
        group.machine(seat).disk_image()
    });
    // As containers do that share the host's memory-backed storage, and mount their disks alike.
    group.machines[1] = group.machine(0).clone();
    group.restart_with(1, &disks[1]).await;
    group.settle(&["first"]).await;
    ALL.into_iter().for_each(|seat| group.kill(seat));
    group.restart_with(0, &disks[0]).await;
    group.until("it is sound alone", |group| group.status(0).is_sound()).await;
}

#[tokio::test(start_paused = true)]
async fn another_groups_folder_is_refused_and_left_as_it_is() {
    let mut group = Group::tuned(21, short_log()).await;
    fill(&group, &mut group.blocks(0), 10).await;
    group.kill(0);
    let used = group.machine(0).disk_image();
    let mut unnamed = used.clone();
    unnamed.remove(std::path::Path::new("data/holders")).unwrap();
    group.machine(0).restore_disk(&DiskImage::default());
    group.found(0).await.unwrap();
    let founded = group.machine(0).disk_image();

    let mut other = group.configs[0].clone();
    other.group = "other".into();
    (other.identity, other.members) = (holder(10, 0).0, ALL.map(|seat| holder(10 + seat, 0).1));
    for disk in [used, unnamed, founded] {
        group.machine(0).restore_disk(&disk);
        let host = group.machine(0).start();
        let started = Consensus::start(host.clone(), other.clone(), List::default()).await;
        assert_eq!(started.err().map(|error| error.code()), Some("foreign_folder"));
        assert_eq!(found(&host, &other, genesis()).await.unwrap_err().code(), "foreign_folder");
        assert!(group.machine(0).disk_image() == disk);
    }
}
