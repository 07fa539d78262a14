//! Leaders fail and are replaced quickly, and healthy ones are left alone. Times are virtual.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use host::{Host, Listener, Net, Stream};
use parking_lot::Mutex;
use tidewater_consensus::{Refusal, Seat};
use tokio::io::{copy, duplex, split};
use tokio::time::{Instant, sleep};

use crate::group::{ALL, Group, ms, others};

/// The time until one of the rest can propose, after `fail` is done to the leader.
async fn failover(seed: u64, one_way: Duration, fail: fn(&mut Group, Seat)) -> Duration {
    let mut group = Group::new(seed).await;
    group.world.set_delay(one_way..one_way + ms(1));
    sleep(ms(500 + seed)).await;
    let leader = group.leader().await;
    fail(&mut group, leader);
    let failed = Instant::now();
    group.until_some("another leads", |group| group.leading(&others(&[leader]))).await;
    failed.elapsed()
}

async fn slowest_failover(one_way: Duration, fail: fn(&mut Group, Seat)) -> Duration {
    let mut slowest = Duration::ZERO;
    for seed in 0..10 {
        slowest = slowest.max(failover(seed, one_way, fail).await);
    }
    println!("slowest failover at {one_way:?} one way: {slowest:?}");
    slowest
}

#[tokio::test(start_paused = true)]
async fn a_killed_leader_is_replaced_without_waiting_for_silence() {
    assert!(slowest_failover(ms(0), Group::kill).await < ms(100));
}

#[tokio::test(start_paused = true)]
async fn a_silent_leader_is_replaced_within_450_ms() {
    assert!(slowest_failover(ms(0), Group::power_off).await < ms(450));
    assert!(slowest_failover(ms(20), Group::power_off).await < ms(450));
}

/// Has the leader propose a block every 20 ms.
async fn keep_busy(group: &Group, leader: Seat, seconds: u32) {
    for _ in 0..50 * seconds {
        group.propose(leader, "busy");
        sleep(ms(20)).await;
    }
}

/// A group, and its leader, which has just been busy and punctual for 25 s.
async fn busy_group(seed: u64) -> (Group, Seat) {
    let group = Group::new(seed).await;
    group.world.set_delay(ms(0)..ms(1));
    let leader = group.leader().await;
    keep_busy(&group, leader, 25).await;
    (group, leader)
}

#[tokio::test(start_paused = true)]
async fn a_busy_leader_that_falls_silent_is_replaced_within_150_ms() {
    let (mut group, leader) = busy_group(7).await;
    group.power_off(leader);
    let failed = Instant::now();
    group.until_some("another leads", |group| group.leading(&others(&[leader]))).await;
    assert!(failed.elapsed() < ms(150), "{:?}", failed.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_leader_keeps_its_term_as_its_stalls_grow_and_when_it_is_no_longer_busy() {
    let (group, leader) = busy_group(8).await;
    let term = group.status(leader).term;
    let stall = async |millis| {
        group.cut(leader, &others(&[leader]));
        sleep(ms(millis)).await;
        group.heal();
    };
    for millis in [90, 200] {
        stall(millis).await;
        keep_busy(&group, leader, 1).await;
    }
    keep_busy(&group, leader, 40).await;
    sleep(ms(1_500)).await;
    stall(180).await;
    sleep(ms(1_000)).await;
    assert_eq!(ALL.map(|seat| group.status(seat).term), [term; 5]);
}

#[tokio::test(start_paused = true)]
async fn a_leader_is_replaced_at_a_round_trip_of_150_ms() {
    assert!(slowest_failover(ms(75), Group::power_off).await < ms(2000));
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_hears_nobody_steps_aside() {
    let deafen = |group: &mut Group, leader| {
        others(&[leader]).into_iter().for_each(|seat| group.cut(seat, &[leader]));
    };
    assert!(slowest_failover(ms(0), deafen).await < ms(450));
}

/// The time from the leader's death until another leads, if the next `busy` seats have 20 s of
/// executing to do. Also gives the number of elections.
async fn failover_while_busy(busy: usize) -> (Duration, u64) {
    let mut group = Group::new(3).await;
    let [leader, rest @ ..] = group.cast().await;
    let (term, failed) = (group.status(leader).term, Instant::now());
    for &seat in &rest[..busy] {
        group.replica(seat).list.0.lock().busy_until = Some(failed + ms(20_000));
    }
    group.commit("slow").await;
    group.kill(leader);
    let (_, last) = group.until_some("another leads", |group| group.leading(&rest)).await;
    let waited = failed.elapsed();
    group.commit("next").await;
    group.settle(&["first", "slow", "next"]).await;
    (waited, last - term)
}

#[tokio::test(start_paused = true)]
async fn a_winner_that_is_far_behind_in_executing_yields_to_one_that_is_ready() {
    for busy in 1..=3 {
        let (waited, elections) = failover_while_busy(busy).await;
        assert!(waited < ms(1000), "{waited:?} with {busy} busy");
        assert_eq!(elections, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn when_all_are_behind_the_winner_stays() {
    assert_eq!(failover_while_busy(4).await.1, 1);
}

#[tokio::test(start_paused = true)]
async fn long_round_trips_and_slow_disks_cause_no_election() {
    let group = Group::new(1).await;
    let term = group.status(0).term;
    group.world.set_delay(ms(60)..ms(80));
    group.machines.iter().for_each(|machine| machine.set_job_delay(ms(400)..ms(500)));
    for number in 0..10 {
        group.commit(&number.to_string()).await;
        sleep(ms(1000)).await;
    }
    assert_eq!(ALL.map(|seat| group.status(seat).term), [term; 5]);
}

#[tokio::test(start_paused = true)]
async fn a_leader_is_elected_even_if_every_sync_takes_half_a_second() {
    let mut group = Group::new(2).await;
    group.machines.iter().for_each(|machine| machine.set_job_delay(ms(400)..ms(500)));
    group.kill(group.leader().await);
    group.commit("second").await;
}

#[tokio::test(start_paused = true)]
async fn a_deaf_follower_disturbs_nobody() {
    let group = Group::new(3).await;
    let [a, b, ..] = group.cast().await;
    let term = group.status(a).term;
    for _ in 0..3 {
        group.cut(a, &[b]);
        sleep(ms(2000)).await;
        assert_eq!(group.status(b).leader, None);
        group.heal();
        group.until("it follows again", |group| group.status(b).leader == Some(a)).await;
    }
    assert_eq!(group.status(a).leading, Some(term));
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_cut_off_gives_up_its_term_and_its_blocks() {
    let group = Group::new(4).await;
    let [a, ..] = group.cast().await;
    group.isolate(&[a]);
    group.propose(a, "lost");
    group.until("it gives up", |group| group.status(a).leading.is_none()).await;
    group.commit("second").await;
    group.heal();
    group.settle(&["first", "second"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_handover_keeps_the_blocks_in_flight() {
    let group = Group::new(5).await;
    let [a, _, _, d, _] = group.cast().await;
    group.propose(a, "second");
    assert_eq!(group.consensus(a).hand_over(Some(d)).await, Ok(d));
    group.commit("third").await;
    group.settle(&["first", "second", "third"]).await;
}

#[tokio::test(start_paused = true)]
async fn leadership_is_never_handed_to_an_absent_replica() {
    let mut group = Group::new(6).await;
    let [a, b, c, ..] = group.cast().await;
    group.kill(b);
    assert_eq!(group.consensus(c).hand_over(None).await, Err(Refusal::NotLeader));
    assert_eq!(group.consensus(a).hand_over(Some(b)).await, Err(Refusal::NoSuccessor));
    assert_eq!(group.leader().await, a);
    let successor = group.consensus(a).hand_over(None).await.unwrap();
    assert_eq!(group.leader().await, successor);
    assert_ne!(successor, a);
}

#[tokio::test(start_paused = true)]
async fn replicas_that_were_slow_to_load_elect_at_once_but_depose_nobody() {
    let mut group = Group::new(30).await;
    let restart = async |group: &mut Group, seat| {
        group.start(seat).await;
        group.replica(seat).list.0.lock().load_time = ms(1_000);
    };
    // A follower may have executed a block that its disk still lacks, and would then lose its turn.
    let is_synced = |it: &Group, seat| it.consensus(seat).progress().disk_wait.is_zero();
    tokio::time::sleep(ms(1)).await;
    group.until("all have synced", |it| ALL.into_iter().all(|seat| is_synced(it, seat))).await;
    ALL.into_iter().for_each(|seat| group.kill(seat));
    let began = Instant::now();
    for seat in ALL {
        restart(&mut group, seat).await;
    }
    let [leader, follower, ..] = group.cast().await;
    assert!((ms(1_000)..ms(1_150)).contains(&began.elapsed()), "{:?}", began.elapsed());

    let term = group.status(leader).leading;
    group.kill(follower);
    restart(&mut group, follower).await;
    group.commit("second").await;
    group.settle(&["first", "second"]).await;
    assert_eq!(group.status(leader).leading, term);
}

#[tokio::test(start_paused = true)]
async fn followers_that_wait_for_their_own_disks_do_not_depose_a_new_leader() {
    for seed in 0..4 {
        let mut group = Group::new(seed).await;
        let [a, ..] = group.cast().await;
        group.machines.iter().for_each(|machine| machine.set_job_delay(ms(400)..ms(400)));
        group.kill(a);
        let killed = tokio::time::Instant::now();
        group.commit("second").await;
        assert!(killed.elapsed() < 25 * ms(400), "{:?}", killed.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn on_slow_disks_a_crash_or_a_handover_costs_one_election() {
    for (seed, sync) in (0..).zip([150, 300, 500, 1_000, 2_000]) {
        let mut group = Group::new(seed).await;
        let [a, b, ..] = group.cast().await;
        group.machines.iter().for_each(|machine| machine.set_job_delay(ms(sync)..ms(sync)));
        group.commit("second").await;
        sleep(ms(2 * sync)).await;
        let term = group.status(a).term;
        group.kill(a);
        group.commit("third").await;
        assert_eq!(group.status(b).term, term + 1, "with syncs of {sync} ms");
        // It may give up waiting for the winner.
        _ = group.consensus(group.leader().await).hand_over(None).await;
        group.commit("fourth").await;
        assert_eq!(group.status(b).term, term + 2, "with syncs of {sync} ms");
    }
}

/// A network on which a connection that its dialler has given up stays open, until it is taken from here.
struct Lingering(Arc<dyn Net>, Arc<Mutex<Vec<Stream>>>);

impl Net for Lingering {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            let (mut far, given_up) = (self.0.connect(address).await?, self.1.clone());
            let (own, near) = duplex(1 << 16);
            tokio::spawn(async move {
                let (mut near, mut halves) = (split(near), split(&mut far));
                tokio::select! {
                    _ = copy(&mut near.0, &mut halves.1) => {}
                    _ = copy(&mut halves.0, &mut near.1) => {}
                }
                drop(halves);
                given_up.lock().push(far);
            });
            Ok(Box::new(own) as Stream)
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        self.0.listen(address)
    }
}

#[tokio::test(start_paused = true)]
async fn connections_from_before_a_fault_that_close_late_depose_nobody() {
    let mut group = Group::new(9).await;
    let ([a, b, ..], given_up) = (group.cast().await, Arc::<Mutex<Vec<Stream>>>::default());
    group.kill(b);
    let host = group.machine(b).start();
    group.start_on(b, Host { net: Arc::new(Lingering(host.net, given_up.clone())), ..host }).await;
    sleep(ms(1_000)).await;
    group.isolate(&[b]);
    sleep(ms(4_000)).await;
    group.heal();
    sleep(ms(4_000)).await;
    assert_eq!(group.consensus(a).hand_over(Some(b)).await, Ok(b));
    group.commit("second").await;
    let term = group.status(b).term;
    assert!(given_up.lock().len() >= 12);
    given_up.lock().clear();
    sleep(ms(1_000)).await;
    assert_eq!(ALL.map(|seat| group.status(seat).term), [term; 5]);
}

#[tokio::test(start_paused = true)]
async fn a_pause_during_a_write_is_not_taken_for_a_slow_disk() {
    let mut group = Group::new(10).await;
    let [a, b, rest @ ..] = group.cast().await;
    group.machines.iter().for_each(|machine| machine.set_job_delay(ms(20)..ms(20)));
    group.propose(a, "second");
    sleep(ms(10)).await;
    // No process runs meanwhile. Then the leader names a successor that the rest cannot hear, and dies.
    tokio::time::advance(ms(4_000)).await;
    sleep(ms(30)).await;
    group.cut(b, &rest);
    _ = tokio::time::timeout(ms(50), group.consensus(a).hand_over(Some(b))).await;
    group.kill(a);
    let killed = Instant::now();
    group.until_some("another leads", |group| group.leading(&rest)).await;
    assert!(killed.elapsed() < ms(2_000), "{:?}", killed.elapsed());
}

/// A group in which only the leader, which is returned too, reaches a majority. With an even `seed`
/// two replicas are down, and otherwise all five are up.
async fn star(seed: u64) -> (Group, Seat) {
    let mut group = Group::new(seed).await;
    let [hub, followers @ ..] = group.cast().await;
    followers.into_iter().for_each(|seat| group.cut(seat, &others(&[hub, seat])));
    if seed.is_multiple_of(2) {
        followers[2..].iter().for_each(|&seat| group.kill(seat));
    }
    sleep(ms(5_000)).await;
    assert_eq!(group.leader().await, hub);
    (group, hub)
}

/// Reconnects the `hub` of a star, and checks that it soon leads again.
async fn assert_leads_again(group: &Group, hub: Seat, within: Duration) {
    assert_eq!(group.status(hub).leading, None);
    for seat in others(&[hub]) {
        group.mend(hub, seat);
        group.mend(seat, hub);
    }
    let mended = Instant::now();
    group.commit("second").await;
    assert!(mended.elapsed() < within, "{:?}", mended.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_handover_was_lost_stands_again() {
    for seed in 0..6 {
        let (group, hub) = star(seed).await;
        group.isolate(&[hub]);
        sleep(ms(5_000)).await;
        assert_leads_again(&group, hub, ms(5_000)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn candidates_that_cannot_win_do_not_keep_the_one_that_can_from_standing() {
    for seed in 0..10 {
        let (group, hub) = star(seed).await;
        others(&[hub]).into_iter().for_each(|seat| group.cut(seat, &[hub]));
        sleep(ms(500)).await;
        assert_leads_again(&group, hub, ms(3_000)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_takes_over_once_its_slow_disk_has_the_last_block() {
    for sync in [400, 900, 1_100, 1_500, 2_000] {
        for blocks in 0..3 {
            let group = Group::new(1).await;
            let [a, _, _, d, _] = group.cast().await;
            group.machines.iter().for_each(|machine| machine.set_job_delay(ms(sync)..ms(sync)));
            group.commit("second").await;
            sleep(ms(3 * sync)).await;
            let term = group.status(a).term;
            for _ in 0..blocks {
                group.propose(a, "in flight");
                sleep(ms(10)).await;
            }
            let began = Instant::now();
            // It may give up waiting for the winner.
            _ = group.consensus(a).hand_over(Some(d)).await;
            let elected = group.until_some("another leads", |group| group.leading(&ALL)).await;
            let case = format!("{blocks} blocks and syncs of {sync} ms: {:?}", began.elapsed());
            assert_eq!(elected, (d, term + 1), "{case}");
            assert!(began.elapsed() < ms((7 + blocks) * sync), "{case}");
        }
    }
}

/// A known issue: the first rounds of voting are given too little time for the disks.
#[tokio::test(start_paused = true)]
#[should_panic = "it took several elections"]
async fn on_slow_disks_a_restart_of_all_five_costs_at_most_two_elections() {
    for seed in 0..8 {
        let mut group = Group::new(seed).await;
        let term = group.status(0).term;
        (0..5).for_each(|seat| group.kill(seat));
        for seat in 0..5 {
            group.start(seat).await;
        }
        group.machines.iter().for_each(|machine| machine.set_job_delay(ms(1_000)..ms(1_001)));
        let terms = group.status(group.leader().await).term - term;
        assert!(terms <= 2, "it took several elections: {terms}");
    }
}
