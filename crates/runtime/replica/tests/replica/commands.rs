//! Receipts, resends, reads and bad input.

use fixtures::key;
use host::frame::{FrameReader, FrameWriter, split};
use wire::stream::*;
use wire::*;

use crate::group::Group;
use crate::notebook::{add, counter};
use crate::{HOME, VENUE, alice, pass, until};

#[tokio::test(start_paused = true)]
async fn every_replica_reads_what_was_acknowledged() {
    let (group, me) = (Group::home().await, alice().public());
    for (seat, total) in (0..KEYS).zip([5, 10, 15, 20, 25]) {
        assert_eq!(group.run(&alice(), add(me, 5)).await.outcome, Ok(Done::Accepted));
        assert_eq!(group.read(seat, me, Consistency::Linearizable).await, Ok(counter(total)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_without_a_majority_acknowledges_nothing_and_a_resend_runs_once() {
    let (group, me) = (Group::home().await, alice().public());
    let leader = group.leader().await;
    let (connection, signed) =
        (group.connect(leader).await, group.sign(&alice(), add(me, 7)).await);
    group.isolate(leader);
    let answer = connection.call(&Request::Submit(signed.clone())).await;
    assert_eq!(answer, Some(Response::Refused(Refusal::NotLeader { leader: None })));

    let receipt = group.client.submit(signed.clone()).await.unwrap();
    let stale = group.read(leader, me, Consistency::Linearizable).await;
    assert_eq!(stale.unwrap_err().code(), "unavailable");
    assert_eq!(group.read(leader, me, Consistency::Committed).await, Ok(counter(0)));

    group.world.heal();
    assert_eq!(group.client.submit(signed).await.unwrap(), receipt);
    pass(1_000).await;
    assert_eq!(group.read(leader, me, Consistency::Linearizable).await, Ok(counter(7)));
}

#[tokio::test(start_paused = true)]
async fn a_follower_names_the_leader() {
    let group = Group::home().await;
    let [leader, follower, ..] = group.ranks().await;
    let submit = Request::Submit(group.sign(&alice(), add(alice().public(), 1)).await);
    let refusal = Refusal::NotLeader { leader: Some(ReplicaId(leader as u8)) };
    assert_eq!(group.connect(follower).await.call(&submit).await, Some(Response::Refused(refusal)));
}

fn mint_to(to: Key) -> Action {
    Action::Mint { asset: AssetId(0), grants: vec![Grant { to, amount: Amount(1) }] }
}

#[tokio::test(start_paused = true)]
async fn junk_is_refused_by_name_and_never_reaches_the_log() {
    let group = Group::home().await;
    let good = group.sign(&alice(), add(alice().public(), 1)).await;
    let changed = |change: fn(&mut Command)| {
        let mut command = good.command.clone();
        change(&mut command);
        command.sign(&alice())
    };
    let operation = Box::new(Operation::HandOver { to: ReplicaId(0) });
    let cases = [
        (Signed { signature: Signature([1; 64]), ..good.clone() }, "bad_signature"),
        (changed(|it| it.ledger = VENUE), "wrong_ledger"),
        (changed(|it| it.deployment = DeploymentId([0; 16])), "wrong_deployment"),
        (changed(|it| it.deadline = Stamp(u64::MAX)), "deadline_too_far"),
        (changed(|it| it.action = Action::Mint { asset: AssetId(0), grants: vec![] }), "invalid"),
        (changed(|it| it.action = mint_to(Key([0; 32]))), "invalid"),
        (
            group.sign(&key("operator", HOME, 0), Action::Operate { operation }).await,
            "quorum_short",
        ),
    ];
    let connection = group.connect(group.leader().await).await;
    for (signed, code) in cases {
        let answer = connection.call(&Request::Submit(signed)).await;
        assert!(matches!(&answer, Some(Response::Refused(it)) if it.code() == code), "{answer:?}");
    }
    let answer = connection.call(&Request::Submit(good.clone())).await;
    assert!(matches!(answer, Some(Response::Receipt(_))));
    let logged = group.records().await.into_iter().flat_map(|record| record.block.commands);
    assert_eq!(logged.collect::<Vec<_>>(), [good]);
}

/// A connection on which a test writes its own frames.
pub struct Raw(pub FrameReader, pub FrameWriter);

impl Raw {
    pub async fn open(group: &Group, seat: usize) -> Self {
        let stream = group.host.net.connect(&format!("ledger1-{seat}:2")).await.unwrap();
        let identity = key("identity", HOME, seat).public().0;
        let stream = group.host.tls.connect(stream, None, identity).await.unwrap();
        let (reader, writer) = split(stream, ANSWER_BYTES_MAX);
        Self(reader, writer)
    }

    pub async fn greeted(group: &Group, seat: usize) -> Self {
        let mut raw = Self::open(group, seat).await;
        assert_eq!(raw.ask(&hello(VERSION, HOME)).await, Some((1, "welcome")));
        raw
    }

    /// The id and the kind of the answer to `frame`, or `None` if the connection ends.
    pub async fn ask(&mut self, frame: &[u8]) -> Option<(u64, &'static str)> {
        _ = self.1.send(frame).await;
        let Answer { id, response } = decode(&self.0.next().await.ok()??).unwrap();
        Some(match response {
            Response::Refused(refusal) => (id, refusal.code()),
            Response::Welcome { .. } => (id, "welcome"),
            _ => (id, "other"),
        })
    }
}

fn hello(version: u16, ledger: LedgerId) -> Vec<u8> {
    let deployment = DeploymentId([7; 16]);
    encode(&Call { id: 1, request: Request::Hello { version, deployment, ledger } })
}

#[tokio::test(start_paused = true)]
async fn a_bad_greeting_is_explained_and_ends_the_connection() {
    let group = Group::home().await;
    let status = encode(&Call { id: 1, request: Request::Status });
    let greetings = [
        (hello(99, HOME), "invalid"),
        (hello(VERSION, VENUE), "wrong_ledger"),
        (status, "invalid"),
    ];
    for (frame, code) in greetings {
        let mut raw = Raw::open(&group, 0).await;
        assert_eq!(raw.ask(&frame).await, Some((1, code)));
        assert_eq!(raw.ask(&hello(VERSION, HOME)).await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn malformed_calls_are_refused_and_an_oversized_frame_ends_the_connection() {
    let group = Group::home().await;
    let mut raw = Raw::greeted(&group, 0).await;
    assert_eq!(raw.ask(&encode(&(5u64, 200u8))).await, Some((5, "malformed")));
    assert_eq!(raw.ask(b"").await, Some((0, "malformed")));
    let unknown = [(LedgerId(9), 0, "unknown_ledger"), (VENUE, 7, "out_of_range")];
    for (destination, lane, code) in unknown {
        let request = Request::Proofs { destination, lane, from: Cursor::default() };
        assert_eq!(raw.ask(&encode(&Call { id: 6, request })).await, Some((6, code)));
    }
    assert_eq!(raw.ask(&vec![0; CALL_BYTES_MAX + 1]).await, Some((0, "malformed")));
    assert_eq!(raw.ask(&hello(VERSION, HOME)).await, None);
    assert_eq!(group.run(&alice(), add(alice().public(), 1)).await.outcome, Ok(Done::Accepted));
}

#[tokio::test(start_paused = true)]
async fn a_re_elected_leader_runs_no_command_ahead_of_one_that_it_sent_away() {
    let (group, me) = (Group::home().await, alice().public());
    let leader = group.leader().await;
    let connection = group.connect(leader).await;
    let submit = async |amount| {
        let signed = group.sign(&alice(), add(me, amount)).await;
        connection.call(&Request::Submit(signed)).await
    };
    group.isolate(leader);
    until("it steps down", async || {
        group.status(leader).await.filter(|it| it.role != Role::Leader)
    })
    .await;
    assert_eq!(submit(1).await, Some(Response::Refused(Refusal::NotLeader { leader: None })));

    for _ in 0..100 {
        group.world.heal();
        pass(1_500).await;
        match group.leader().await {
            elected if elected == leader => break,
            other => group.isolate(other),
        }
        pass(1_500).await;
    }
    assert_eq!((group.leader().await, connection.is_closed()), (leader, false));
    assert_eq!(submit(2).await, None);
    group.run(&alice(), add(me, 4)).await;
    assert_eq!(group.read(leader, me, Consistency::Linearizable).await, Ok(counter(4)));
}
