//! A state that has gone wrong in one replica's memory reaches no disk, and so no other replica.

use std::path::Path;

use crate::group::{ALL, Group, fill, frequent_snapshots};

#[tokio::test(start_paused = true)]
async fn a_state_that_has_gone_wrong_is_neither_kept_nor_fetched() {
    for rank in 0..3 {
        let mut group = Group::tuned(1, frequent_snapshots()).await;
        let cast = group.cast().await;
        let (wrong, mut blocks) = (cast[rank], group.blocks(0));
        group.replica(wrong).list.0.lock().blocks[0] = "false".into();
        fill(&group, &mut blocks, 120).await;
        let kept = ALL.map(|seat| group.consensus(seat).progress().snapshot_index > 0);
        assert_eq!(kept, ALL.map(|seat| seat != wrong));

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
    let mut group = Group::tuned(2, frequent_snapshots()).await;
    let [a, b, c, d, e] = group.cast().await;
    group.kill(b);
    group.isolate(&[d]);
    fill(&group, &mut group.blocks(a), 150).await;
    let taken = [a, c, e].map(|seat| group.consensus(seat).progress().snapshot_index);
    assert!(taken.iter().all(|index| *index > 50), "{taken:?}");
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_is_outvoted_sets_its_state_aside() {
    let group = Group::tuned(3, frequent_snapshots()).await;
    let ([_, b, ..], mut blocks) = (group.cast().await, group.blocks(0));
    fill(&group, &mut blocks, 60).await;
    let before = group.machine(b).disk_image();
    group.consensus(b).rebuild();
    group.until("it has other state", |group| group.replica(b).list.0.lock().restores == 2).await;
    group.settle(&blocks).await;
    let after = group.machine(b).disk_image();
    assert!(after[Path::new("data/damaged-snapshot")] == before[Path::new("data/snapshot")]);
    let last = &blocks.last().unwrap().as_bytes()[29_990..];
    let mut set_aside = after.iter().filter(|(path, _)| path.to_str().unwrap().contains("damaged"));
    assert!(set_aside.any(|(_, bytes)| bytes.windows(last.len()).any(|it| it == last)));
}
