//! A state that has gone wrong in one replica's memory reaches no disk, and so no other replica.

use std::path::Path;

use tokio::time::{Instant, sleep};

use crate::group::{ALL, Group, fill, ms, short_log};
use crate::list::CUTS_KEPT;

#[tokio::test(start_paused = true)]
async fn a_state_that_has_gone_wrong_is_neither_kept_nor_fetched() {
    for rank in 0..3 {
        let mut group = Group::tuned(1, short_log()).await;
        let cast = group.cast().await;
        let (wrong, mut blocks) = (cast[rank], group.blocks(0));
        group.replica(wrong).list.0.lock().blocks[0] = "false".into();
        fill(&group, &mut blocks, 120).await;
        let kept = ALL.map(|seat| group.consensus(seat).progress().snapshot_index > 0);
        assert_eq!(kept, ALL.map(|seat| seat != wrong));

        assert_eq!(
            group.parts(wrong).len(),
            1 + 8 + CUTS_KEPT - 1,
            "only its newest cuts are kept"
        );

        for seat in [cast[3], cast[4]] {
            group.wipe(seat).await;
        }
        let are_right = |group: &Group| cast[3..].iter().all(|seat| group.blocks(*seat) == blocks);
        group.until("both have fetched the right state", are_right).await;
        group.kill(wrong);
        group.start(wrong).await;
        group.settle(&blocks).await;
    }
}

#[tokio::test(start_paused = true)]
async fn three_replicas_are_enough_to_compare_snapshots() {
    let mut group = Group::tuned(2, short_log()).await;
    let [a, b, c, d, e] = group.cast().await;
    group.kill(b);
    group.isolate(&[d]);
    fill(&group, &mut group.blocks(a), 150).await;
    let taken = [a, c, e].map(|seat| group.consensus(seat).progress().snapshot_index);
    assert!(taken.iter().all(|index| *index > 50), "{taken:?}");
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_is_outvoted_sets_its_state_aside() {
    let group = Group::tuned(3, short_log()).await;
    let ([_, b, ..], mut blocks) = (group.cast().await, group.blocks(0));
    fill(&group, &mut blocks, 60).await;
    sleep(ms(100)).await;
    let before = group.machine(b).disk_image();
    group.consensus(b).rebuild();
    group.until("it has other state", |group| group.replica(b).list.0.lock().restores == 2).await;
    group.settle(&blocks).await;
    let after = group.machine(b).disk_image();
    assert!(after[Path::new("data/damaged-snapshot")] == before[Path::new("data/snapshot")]);
    let parts = Vec::from_iter(before.iter().filter(|it| it.0.to_str().unwrap().contains("part")));
    assert_eq!(parts.len(), CUTS_KEPT);
    for (path, bytes) in parts {
        let name = path.file_name().unwrap().to_str().unwrap();
        assert!(after[Path::new(&format!("data/damaged-{name}"))] == *bytes);
    }
    let last = &blocks.last().unwrap().as_bytes()[29_990..];
    let mut set_aside = after.iter().filter(|(path, _)| path.to_str().unwrap().contains("damaged"));
    assert!(set_aside.any(|(_, bytes)| bytes.windows(last.len()).any(|it| it == last)));
}

#[tokio::test(start_paused = true)]
async fn cuts_that_no_peer_made_are_kept_for_the_snapshot_that_needs_them() {
    let mut group = Group::tuned(4, short_log()).await;
    let ([_, b, ..], mut blocks) = (group.cast().await, group.blocks(0));
    group.replica(b).list.0.lock().cut_every = 7;
    fill(&group, &mut blocks, 90).await;
    assert_eq!(group.consensus(b).progress().snapshot_index, 70);

    ALL.into_iter().for_each(|seat| group.power_off(seat));
    group.start(b).await;
    group.until("it has loaded", |group| group.replica(b).list.0.lock().restores == 1).await;
    let held = group.blocks(b);
    assert!(held.len() > 65 && blocks.starts_with(&held));
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_executes_late_compares_with_what_its_peers_had() {
    let group = Group::tuned(5, Default::default()).await;
    let ([_, late, ..], mut blocks) = (group.cast().await, group.blocks(0));
    group.replica(late).list.0.lock().busy_until = Some(Instant::now() + ms(5_000));
    fill(&group, &mut blocks, 30).await;
    assert_eq!(group.consensus(late).progress().snapshot_index, 0);
    group.until("it has one", |group| group.consensus(late).progress().snapshot_index > 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_went_wrong_after_it_was_hashed_is_loaded_by_nobody() {
    let mut group = Group::tuned(6, short_log()).await;
    let ([leader, away, ..], mut blocks) = (group.cast().await, group.blocks(0));
    group.kill(away);
    group.replica(leader).list.0.lock().garbles_cuts = true;
    fill(&group, &mut blocks, 90).await;
    group.start(away).await;
    let is_set_aside = |group: &Group, seat| {
        group.machine(seat).disk_image().contains_key(Path::new("data/damaged-snapshot"))
    };
    sleep(ms(2_000)).await;
    assert!(!is_set_aside(&group, away) && group.status(away).is_sound(), "it keeps its own");

    group.kill(leader);
    group.start(leader).await;
    group.settle(&blocks).await;
    assert!(is_set_aside(&group, leader));
}
