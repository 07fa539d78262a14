//! A busy leader that may send its followers the log in batches. Times are simulated.

use std::time::Duration;

use tidewater_consensus::Seat;
use tokio::time::{Instant, sleep};

use crate::group::{ALL, Group, ms, others};

/// A group within one site, whose followers all accept batches, and which has been busy for a while. The
/// two seats that stand last have slower disks.
async fn busy_group(seed: u64) -> Group {
    let group = Group::new(seed).await;
    group.world.set_delay(ms(1)..ms(1));
    group.machines.iter().for_each(|it| it.set_job_delay(Duration::ZERO..Duration::ZERO));
    let [leader, _, _, slow @ ..] = group.cast().await;
    slow.into_iter().for_each(|seat| group.machine(seat).set_job_delay(ms(1)..ms(1)));
    others(&[leader])
        .into_iter()
        .for_each(|it| group.consensus(leader).allow_batches(it, ms(60_000)));
    commit(&group, 50).await;
    group
}

struct Load {
    slowest_commit: Duration,
    /// By seat, the most blocks that it lacked just after a commit, and so how large its batches were.
    lags: [usize; 5],
}

impl Load {
    fn batched(&self) -> Vec<Seat> {
        ALL.into_iter().filter(|it| self.lags[usize::from(*it)] > 2).collect()
    }
}

/// Commits blocks one after another.
async fn commit(group: &Group, blocks: usize) -> Load {
    let (leader, mut load) = (group.leader().await, Load { slowest_commit: ms(0), lags: [0; 5] });
    for _ in 0..blocks {
        let (began, number) = (Instant::now(), group.blocks(leader).len());
        group.commit(&number.to_string()).await;
        load.slowest_commit = load.slowest_commit.max(began.elapsed());
        for seat in group.running() {
            let lag = &mut load.lags[usize::from(seat)];
            *lag = (number + 1).saturating_sub(group.blocks(seat).len()).max(*lag);
        }
    }
    load
}

#[tokio::test(start_paused = true)]
async fn two_followers_get_batches_and_have_every_block_within_25_ms() {
    let group = busy_group(1).await;
    let [leader, next, other, ..] = group.cast().await;
    let load = commit(&group, 200).await;
    assert_eq!(load.batched(), others(&[leader, next, other]), "{:?}", load.lags);
    assert!(load.slowest_commit <= ms(3), "{:?}", load.slowest_commit);
    sleep(ms(25)).await;
    assert!(ALL.into_iter().all(|seat| group.blocks(seat) == group.blocks(leader)));
}

#[tokio::test(start_paused = true)]
async fn batched_followers_take_over_from_two_that_fall_silent() {
    let group = busy_group(2).await;
    let (leader, batched) = (group.leader().await, commit(&group, 50).await.batched());
    assert_eq!(batched.len(), 2);
    group.isolate(&others(&[leader, batched[0], batched[1]]));
    // It waits for twice the usual 2 ms, and then for one commit on the slower disks.
    assert!(commit(&group, 1).await.slowest_commit <= ms(9));
    assert!(commit(&group, 50).await.slowest_commit <= ms(4));
}

#[tokio::test(start_paused = true)]
async fn a_follower_gets_no_batches_once_it_withdraws_or_is_relied_on() {
    for withdraws in [true, false] {
        let group = busy_group(3).await;
        let (leader, follower) = (group.leader().await, commit(&group, 50).await.batched()[0]);
        match withdraws {
            true => group.consensus(leader).allow_batches(follower, Duration::ZERO),
            false => group.consensus(leader).rely_on(|seat| seat == follower),
        }
        sleep(ms(3)).await;
        assert!(!commit(&group, 100).await.batched().contains(&follower));
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_at_a_batched_follower_waits_for_no_batch() {
    for blocks in 50..58 {
        let group = busy_group(4).await;
        let follower = commit(&group, blocks).await.batched()[0];
        let (began, last) = (Instant::now(), group.blocks(group.leader().await).pop().unwrap());
        group.consensus(follower).read_barrier().await.unwrap();
        group.until("it has the last block", |it| it.holds(follower, &last)).await;
        assert!(began.elapsed() <= ms(6), "{:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn the_next_seat_still_wins_the_first_turn_when_the_leader_dies() {
    for seed in 0..8 {
        let mut group = busy_group(seed).await;
        let [leader, next, _, other, _] = group.cast().await;
        // Two others commit before it does.
        group.machine(other).set_job_delay(Duration::ZERO..Duration::ZERO);
        group.machine(next).set_job_delay(ms(1)..ms(1));
        commit(&group, 50 + seed as usize).await;
        let blocks = group.blocks(leader);
        group.kill(leader);
        assert_eq!(group.leader().await, next);
        group.settle(&blocks).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_quiet_leader_makes_no_batches() {
    let group = busy_group(5).await;
    sleep(ms(200)).await;
    for number in 0..20 {
        let block = format!("quiet {number}");
        group.commit(&block).await;
        sleep(ms(2)).await;
        assert!(ALL.into_iter().all(|seat| group.holds(seat, &block)));
        sleep(ms(25)).await;
    }
}
