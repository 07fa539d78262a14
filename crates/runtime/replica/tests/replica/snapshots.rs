//! However long a snapshot takes to write or to send, commands are answered as usual.

use std::time::Duration;

use host::simulated::World;
use tokio::time::{Instant, timeout};
use wire::KEYS;
use wire::stream::{Consistency, Evidence, Request, Response, Selection};

use crate::group::{Group, Seat};
use crate::held::Held;
use crate::notebook::{add, counter};
use crate::{HOME, alice, until};

/// The simulated network and disks make a command take about half of this.
const USUAL_MAX: Duration = Duration::from_millis(25);
const COMMANDS: u64 = 600;

/// A ledger that is due a snapshot every few dozen commands, with one thread held on each replica.
pub async fn ledger_holding(thread: &'static str) -> (Group, Vec<Held>) {
    let options = crate::frequent_snapshots();
    let mut group = Group::start(&World::new(3), HOME, options).await;
    let held: Vec<_> = group.seats.iter_mut().map(|seat| Held::restart(seat, thread)).collect();
    for seat in 0..KEYS {
        group.serving(seat).await;
    }
    group.run(&alice(), add(alice().public(), 0)).await;
    held.iter().for_each(Held::hold);
    (group, held)
}

async fn add_without_a_pause(group: &Group) {
    for _ in 0..COMMANDS {
        let sent = Instant::now();
        group.run(&alice(), add(alice().public(), 1)).await.outcome.unwrap();
        assert!(sent.elapsed() <= USUAL_MAX, "{:?}", sent.elapsed());
    }
}

async fn assert_everywhere(group: &Group, total: u64) {
    for seat in 0..KEYS {
        let read =
            async || group.read(seat, alice().public(), Consistency::Linearizable).await.ok();
        assert_eq!(until("a replica answers", read).await, counter(total));
    }
}

#[tokio::test(start_paused = true)]
async fn commands_are_answered_while_all_five_are_stuck_in_a_snapshot() {
    let (mut group, held) = ledger_holding("snapshot").await;
    let stuck_at = group.metric(0, "executed_index").await;
    add_without_a_pause(&group).await;
    assert!(held.iter().all(Held::has_work));
    assert!(group.metric(0, "snapshot_index").await <= stuck_at);

    // What is written at last is the state at the cut, so no command counts twice.
    held[0].release();
    let written =
        async || Some(group.metric(0, "snapshot_index").await).filter(|it| *it > stuck_at);
    assert!(until("the snapshot is written", written).await < COMMANDS as f64);
    group.seats.iter_mut().for_each(Seat::power_off);
    group.seats.iter_mut().for_each(Seat::start);
    assert_everywhere(&group, COMMANDS).await;
}

#[tokio::test(start_paused = true)]
async fn states_are_certified_while_all_five_are_stuck_in_a_snapshot() {
    let (group, held) = ledger_holding("snapshot").await;
    let connection = group.connect(0).await;
    add_without_a_pause(&group).await;
    assert!(held.iter().all(Held::has_work));
    let ask_in_each_period = async {
        for _ in 0..12 {
            let from = group.client.now().await.unwrap();
            let state = Request::Evidence(Evidence::State { from, records: Selection::None });
            let answer = timeout(Duration::from_millis(300), connection.call(&state)).await;
            assert!(matches!(answer, Ok(Some(Response::Evidence(_)))), "{answer:?}");
        }
    };
    tokio::join!(ask_in_each_period, add_without_a_pause(&group));
}

#[tokio::test(start_paused = true)]
async fn a_leader_answers_and_keeps_its_term_while_a_transfer_is_stuck_at_either_end() {
    let (group, held) = ledger_holding("transfer").await;
    let [leader, away, ..] = group.ranks().await;
    let term = group.serving(leader).await.term;
    group.isolate(away);
    add_without_a_pause(&group).await;
    group.world.heal();

    for end in [away, leader] {
        until("the transfer waits", async || held[end].has_work().then_some(())).await;
        add_without_a_pause(&group).await;
        assert!(group.metric(away, "executed_index").await < COMMANDS as f64);
        held[end].release();
    }
    assert_everywhere(&group, 3 * COMMANDS).await;
    assert_eq!(group.serving(leader).await.term, term);
}
