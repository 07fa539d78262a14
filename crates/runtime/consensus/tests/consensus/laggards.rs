//! Followers whose disks hang or crawl.

use host::simulated::JOB_DELAY;
use tidewater_consensus::Seat;
use tokio::time::sleep;

use crate::group::{Group, ms, short_log};

/// Commits `count` blocks, of which about seven call for a snapshot. The state stays small.
async fn churn(group: &Group, blocks: &mut Vec<String>, count: u32) {
    let leader = group.leader().await;
    for _ in 0..count {
        let block = blocks.len().to_string();
        group.propose(leader, &(block.clone() + &" ".repeat(30_000)));
        group.until("the block commits", |group| group.holds(leader, &block)).await;
        blocks.push(block);
        sleep(ms(20)).await;
    }
}

fn oldest_segment(group: &Group, seat: Seat) -> String {
    let paths = group.machine(seat).disk_image().into_keys();
    let names = paths.map(|path| path.file_name().unwrap().to_str().unwrap().to_owned());
    names.filter(|name| name.starts_with("log-")).min().unwrap()
}

/// Each round is long enough to fill a new segment, though they double.
async fn assert_purges_go_on(group: &Group, blocks: &mut Vec<String>) {
    let leader = group.leader().await;
    for count in [250, 400] {
        let oldest = oldest_segment(group, leader);
        churn(group, blocks, count).await;
        assert!(oldest_segment(group, leader) > oldest, "the log still begins at {oldest}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_whose_disk_hangs_does_not_stop_the_leader_purging() {
    let group = Group::tuned(1, short_log()).await;
    let ([leader, hung, ..], mut blocks) = (group.cast().await, group.blocks(0));
    group.machine(hung).set_job_delay(ms(60_000)..ms(60_000));
    assert_purges_go_on(&group, &mut blocks).await;
    assert!(group.consensus(leader).progress().matched[usize::from(hung)] < Some(5));
    assert!(group.consensus(hung).progress().last_index < 250, "entries pile up in its memory");
    group.machine(hung).set_job_delay(JOB_DELAY);
    group.settle(&blocks).await;
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_that_has_hung_since_before_the_election() {
    let group = Group::tuned(2, short_log()).await;
    let ([old, new, hung, ..], mut blocks) = (group.cast().await, group.blocks(0));
    group.machine(hung).set_job_delay(ms(60_000)..ms(60_000));
    churn(&group, &mut blocks, 3).await;
    group.consensus(old).hand_over(Some(new)).await.unwrap();
    group.until("the new one leads", |group| group.status(new).leading.is_some()).await;
    assert_purges_go_on(&group, &mut blocks).await;
    group.machine(hung).set_job_delay(JOB_DELAY);
    group.settle(&blocks).await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_whose_disk_stays_slow_holds_up_no_purge_for_long_and_catches_up() {
    let group = Group::tuned(3, short_log()).await;
    let ([_, slow, ..], mut blocks) = (group.cast().await, group.blocks(0));
    group.machine(slow).set_job_delay(ms(2_000)..ms(3_000));
    assert_purges_go_on(&group, &mut blocks).await;
    group.settle(&blocks).await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_hangs_for_a_few_snapshots_catches_up_from_the_log() {
    let group = Group::tuned(4, short_log()).await;
    let ([_, hung, ..], mut blocks) = (group.cast().await, group.blocks(0));
    group.machine(hung).set_job_delay(ms(30_000)..ms(30_000));
    churn(&group, &mut blocks, 40).await;
    group.machine(hung).set_job_delay(JOB_DELAY);
    group.settle(&blocks).await;
    assert_eq!(group.replica(hung).list.0.lock().restores, 1, "only its own, when it started");
}

/// Leaves a stopped replica's folder as the first release would: no signatures, and no incarnations.
async fn downgrade(group: &Group, seat: u8) {
    let (machine, config) = (group.machine(seat), &group.configs[usize::from(seat)]);
    let (host, owner) =
        (machine.start(), borsh::to_vec(&(&config.group, config.identity.public_key())));
    let opened =
        store::Store::open_for(&host, &config.folder, owner.ok(), Default::default()).await;
    let store = opened.unwrap().0;
    let signed = store.snapshot().unwrap();
    let header = store::Header { hash: None, ..signed.header().clone() };
    store.install_snapshot(store::Snapshot::new(header, signed.parts().to_vec())).await.unwrap();
    store.close().await.unwrap();
    host.disk.folder(&config.folder).unwrap().remove("holders").unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_was_away_makes_a_majority_after_an_upgrade_from_unsigned_snapshots() {
    let mut group = Group::tuned(9, crate::group::short_log()).await;
    let ([a, b, c, d, away], mut blocks) = (group.cast().await, group.blocks(0));
    group.kill(away);
    crate::group::fill(&group, &mut blocks, 60).await;
    [a, b, c, d].into_iter().for_each(|seat| group.kill(seat));
    for seat in [a, b, away] {
        downgrade(&group, seat).await;
    }
    for seat in [a, b, away] {
        group.start(seat).await;
    }
    group.commit("upgraded").await;
    blocks.push("upgraded".into());
    group.settle(&blocks).await;
}
