//! Handing over, replacing, stopping, healing and watching replicas.

use std::sync::Arc;

use ledger::testing::{key, key_set};
use wire::stream::{Consistency, Request, Response};
use wire::*;

use crate::group::Group;
use crate::notebook::{CURSED, add, counter};
use crate::{HOME, alice, pass, until};

#[tokio::test(start_paused = true)]
async fn the_operators_move_the_leadership() {
    let group = Group::home().await;
    let [_, _, chosen, ..] = group.ranks().await;
    let outcome = group.operate(Operation::HandOver { to: ReplicaId(chosen as u8) }).await;
    assert_eq!(outcome, Ok(Done::Accepted));
    until("the chosen one leads", async || (group.leader().await == chosen).then_some(())).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_stopped_hands_over_first_and_can_start_again_at_once() {
    let mut group = Group::home().await;
    let [leader, other, ..] = group.ranks().await;
    let term = group.serving(other).await.term;
    let (task, stop) = group.seats[leader].running.take().unwrap();
    stop.send(()).unwrap();
    task.await.unwrap().unwrap();
    assert_eq!(group.status(other).await.unwrap().term, term + 1);
    group.seats[leader].machine.kill();
    group.seats[leader].start();
    assert_eq!(group.serving(leader).await.role, Role::Follower);
}

#[tokio::test(start_paused = true)]
async fn a_replica_is_replaced_on_a_new_address_and_the_old_one_stops() {
    let (mut group, me) = (Group::home().await, alice().public());
    group.run(&alice(), add(me, 3)).await;
    let [_, place, ..] = group.ranks().await;
    let identity = SecretKey::from_phrase("newcomer");
    let with = ReplicaInfo {
        identity: identity.public(),
        peer_address: "new:1".into(),
        client_address: "new:2".into(),
        metrics_address: "new:3".into(),
        generation: 1,
    };
    let replace = Operation::ReplaceReplica { replica: ReplicaId(place as u8), with: with.clone() };
    assert_eq!(group.operate(replace.clone()).await, Ok(Done::Accepted));
    let again = group.operate(replace).await;
    assert_eq!(again, Err(Refusal::invalid("the generation must be above 1")));

    let seat = &mut group.seats[place];
    let (old, _keep_running) = seat.running.take().unwrap();
    assert_eq!(old.await.unwrap().unwrap_err().code(), "replaced");
    Arc::make_mut(&mut seat.config.deployment).ledgers[HOME.index()].replicas[place] = with;
    (seat.config.identity, seat.machine) = (identity, group.world.machine("new"));
    seat.start();
    group.serving(place).await;
    assert_eq!(group.read(place, me, Consistency::Linearizable).await, Ok(counter(3)));
}

#[tokio::test(start_paused = true)]
async fn a_replica_whose_state_differs_is_rebuilt_from_its_peers() {
    let (group, me) = (Group::home().await, alice().public());
    pass(2_000).await;
    group.run(&alice(), add(me, CURSED)).await;
    pass(5_000).await;
    let mut divergences = 0.0;
    for seat in 0..KEYS {
        group.serving(seat).await;
        assert_eq!(group.read(seat, me, Consistency::Linearizable).await, Ok(counter(CURSED)));
        divergences += group.metric(seat, "divergences_total").await;
    }
    assert_eq!(divergences, 1.0);
}

#[tokio::test(start_paused = true)]
async fn readiness_follows_the_replicas_touch_with_its_leader() {
    let group = Group::home().await;
    let [leader, follower, ..] = group.ranks().await;
    group.run(&alice(), add(alice().public(), 1)).await;
    assert_eq!(group.get(follower, "/readyz").await, (200, "ready\n".into()));
    assert_eq!(group.metric(leader, "is_leader").await, 1.0);
    assert_eq!(group.metric(leader, "commands_total").await, 1.0);
    assert_eq!(group.metric(leader, "stage_seconds_count{stage=\"signature_check\"}").await, 1.0);
    assert_eq!(group.metric(leader, "link_backlog{peer=\"ledger0\"}").await, 0.0);

    group.isolate(follower);
    pass(3_000).await;
    assert_eq!(group.get(follower, "/readyz").await.0, 503);
    assert_eq!(group.get(follower, "/healthz").await, (200, "ok\n".into()));
}

#[tokio::test(start_paused = true)]
async fn a_taken_port_and_a_second_founding_are_named() {
    let mut group = Group::home().await;
    let (seat, host) = (&mut group.seats[0], group.host.clone());
    let config = seat.config.clone();
    let started = tidewater_replica::run::<crate::notebook::Notebook>(host, config, async {}).await;
    assert!(started.unwrap_err().to_string().contains("ledger1-0:2"));
    seat.kill();
    let host = seat.machine.start();
    let founded = tidewater_replica::found::<crate::notebook::Notebook>(&host, &seat.config).await;
    assert_eq!(founded.unwrap_err().code(), "already_founded");
}

#[tokio::test(start_paused = true)]
async fn a_resend_gets_its_first_receipt_after_its_signers_have_been_replaced() {
    let group = Group::home().await;
    let [first, second, third] = [0, 1, 2].map(|index| key("operator", HOME, index));
    let operation = Box::new(Operation::SetOperators { operators: key_set("heirs", HOME) });
    let signed = group.sign(&first, Action::Operate { operation }).await;
    let signed = signed.cosign(&second).cosign(&third);
    let receipt = group.client.submit(signed.clone()).await.unwrap();
    assert_eq!(receipt.outcome, Ok(Done::Accepted));
    assert_eq!(group.client.submit(signed).await.unwrap(), receipt);

    // Their new commands get no receipt, which would be final: the heirs may yet sign one.
    let operation = Box::new(Operation::HandOver { to: ReplicaId(0) });
    let anew = group.sign(&first, Action::Operate { operation }).await;
    let anew = anew.cosign(&second).cosign(&third);
    let answer = group.connect(group.leader().await).await.call(&Request::Submit(anew)).await;
    assert_eq!(answer, Some(Response::Refused(Refusal::QuorumShort { signed: 0 })));
}
