//! A seat passes to a new machine, with a new address and key.

use tidewater_consensus::{Consensus, Readiness, Seat};
use tokio::time::sleep;

use crate::group::{ALL, Group, Replica, holder, ms, others};
use crate::list::List;

/// Starts the second holder of `seat` on a new machine, and returns the first, still running.
async fn start_successor(group: &mut Group, seat: Seat) -> Option<Replica> {
    let (index, (identity, member)) = (usize::from(seat), holder(seat, 1));
    let config = &mut group.configs[index];
    (config.identity, config.listen) = (identity, member.address.clone());
    config.members[index] = member;
    group.machines[index] = group.world.machine("successor");
    let predecessor = group.replicas[index].take();
    group.start(seat).await;
    predecessor
}

fn decide(group: &Group, seat: Seat) {
    group.running().into_iter().for_each(|it| group.consensus(it).replace(seat, holder(seat, 1).1));
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_cannot_seat_itself() {
    let mut group = Group::new(1).await;
    let [a, b, ..] = group.cast().await;
    let predecessor = start_successor(&mut group, b).await.unwrap();
    sleep(ms(5000)).await;
    assert_eq!(group.readiness(b), Readiness::InDoubt { waiting_for: others(&[b]) });
    assert_eq!(group.consensus(a).members()[usize::from(b)], holder(b, 0).1);
    assert!(predecessor.consensus.status().borrow().is_sound());
}

#[tokio::test(start_paused = true)]
async fn a_replaced_leader_stops_and_its_successor_votes() {
    let mut group = Group::new(2).await;
    let [a, b, c, ..] = group.cast().await;
    let predecessor = start_successor(&mut group, a).await.unwrap();
    // The old holder is not told: it finds out from its peers.
    decide(&group, a);
    group.settle(&["first"]).await;
    let mut status = predecessor.consensus.status();
    let stopped = Readiness::Replaced;
    group.until("the old holder stops", |_| status.borrow().readiness == stopped).await;
    assert!(!status.borrow_and_update().is_sound());

    group.kill(b);
    group.kill(c);
    group.commit("second").await;
    group.settle(&["first", "second"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_replaced_holder_stays_stopped_even_with_no_peer_to_remind_it() {
    let mut group = Group::new(5).await;
    let [_, b, ..] = group.cast().await;
    let stopped = Readiness::Replaced;
    decide(&group, b);
    group.until("the old holder stops", |group| group.readiness(b) == stopped).await;
    ALL.into_iter().for_each(|seat| group.power_off(seat));
    group.start(b).await;
    group.until("it stops again", |group| group.readiness(b) == stopped).await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_slept_through_a_replacement_follows_the_newcomer() {
    let mut group = Group::new(3).await;
    let [_, b, sleeper, ..] = group.cast().await;
    group.kill(b);
    group.kill(sleeper);
    decide(&group, b);
    start_successor(&mut group, b).await;
    group.settle(&["first"]).await;
    assert_eq!(group.consensus(group.leader().await).hand_over(Some(b)).await, Ok(b));
    group.commit("second").await;
    group.start(sleeper).await;
    group.settle(&["first", "second"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_replacement_survives_a_cold_start_with_stale_configuration() {
    let mut group = Group::new(4).await;
    let [_, b, ..] = group.cast().await;
    group.kill(b);
    decide(&group, b);
    start_successor(&mut group, b).await;
    group.settle(&["first"]).await;
    ALL.into_iter().for_each(|seat| group.power_off(seat));
    for seat in ALL {
        group.start(seat).await;
    }
    group.commit("second").await;
    group.settle(&["first", "second"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_replacement_that_no_log_has_recorded_finishes_after_reboots() {
    for rebooted in 2..=4 {
        let mut group = Group::new(6).await;
        let [a, b, ..] = group.cast().await;
        let leader_first = [vec![a], others(&[a, b])].concat();
        group.kill(b);
        leader_first[..rebooted].iter().for_each(|seat| group.power_off(*seat));
        for seat in &leader_first[..rebooted] {
            group.start(*seat).await;
        }
        group.consensus(leader_first[3]).replace(b, holder(b, 1).1);
        start_successor(&mut group, b).await;
        group.commit("second").await;
        group.settle(&["first", "second"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_alone_knows_it_is_replaced_tells_the_others_before_it_stops() {
    let mut group = Group::new(7).await;
    let [a, ..] = group.cast().await;
    others(&[a]).into_iter().for_each(|seat| group.power_off(seat));
    decide(&group, a);
    let predecessor = start_successor(&mut group, a).await.unwrap();
    let status = predecessor.consensus.status();
    sleep(ms(60_000)).await;
    assert_eq!(status.borrow().readiness, Readiness::Starting);
    for seat in others(&[a]) {
        group.start(seat).await;
    }
    group.commit("second").await;
    group.settle(&["first", "second"]).await;
    group.until("it stops", |_| status.borrow().readiness == Readiness::Replaced).await;
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_has_not_heard_of_its_replacement_cannot_fence_its_successor() {
    let mut group = Group::new(8).await;
    let [a, b, stale, ..] = group.cast().await;
    let (machine, config) = (group.machine(b).clone(), group.configs[usize::from(b)].clone());
    group.power_off(b);
    group.kill(stale);
    decide(&group, b);
    start_successor(&mut group, b).await;
    group.settle(&["first"]).await;

    // The old holder reboots, and reaches only a replica that slept through its replacement.
    group.isolate(&[stale]);
    for other in others(&[stale]) {
        group.world.cut(&machine, group.machine(other));
        group.world.cut(group.machine(other), &machine);
    }
    group.start(stale).await;
    let _old = Consensus::start(machine.start(), config, List::default()).await.unwrap();
    sleep(ms(1_000)).await;
    group.heal();
    for _ in 0..5_000 {
        assert_eq!(group.readiness(b), Readiness::Sound);
        sleep(ms(1)).await;
    }
    assert_eq!(group.leader().await, a);
    group.settle(&["first"]).await;
}
