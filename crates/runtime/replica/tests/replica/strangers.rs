//! A stranger with no key, at the same address, cannot keep a keeper, an audit or a standby from its turn.

use std::time::Duration;

use client::{Connection, Endpoint, Overflow};
use host::simulated::World;
use tokio::task::JoinSet;
use tokio::time::timeout;
use wire::stream::{Call, Evidence, Request, Response, Selection};
use wire::{Span, Stamp, decode, encode};

use crate::commands::Raw;
use crate::feeds::backlogs::start_gateway;
use crate::group::{Group, next};
use crate::notebook::send_urgent;
use crate::overload::bulky;
use crate::{HOME, alice, pass};

async fn connect(group: &Group, gateway: &Endpoint) -> Connection {
    Connection::open(&group.host, gateway, group.seats[0].config.deployment.id, HOME).await.unwrap()
}

fn state(from: Stamp, records: Selection) -> Request {
    Request::Evidence(Evidence::State { from, records })
}

#[tokio::test(start_paused = true)]
async fn calls_for_future_states_do_not_delay_a_proven_read() {
    let group = Group::home().await;
    let (_machine, gateway) = start_gateway(&group).await;
    let (future, mut flood) =
        (group.client.now().await.unwrap().after(Span::seconds(50)), JoinSet::new());
    for number in 0..48 {
        let stranger = connect(&group, &gateway).await;
        for call in 0..64 {
            let (stranger, from) = (stranger.clone(), future.after(Span(64 * number + call)));
            flood.spawn(async move {
                while stranger.call(&state(from, Selection::None)).await.is_some() {}
            });
        }
    }
    let keeper = connect(&group, &gateway).await;
    for _ in 0..5 {
        pass(700).await;
        let read = state(group.client.now().await.unwrap(), Selection::Owner(alice().public()));
        let answer = timeout(Duration::from_millis(1_500), keeper.call(&read)).await;
        assert!(matches!(answer, Ok(Some(Response::Evidence(_)))), "{answer:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_audit_reads_records_through_a_gateway_whose_readers_are_all_taken() {
    for (connections, streams) in [(16, 4), (64, 1)] {
        let (group, records) = (Group::home().await, Request::Records { after: 0 });
        let ((_machine, gateway), mut held) = (start_gateway(&group).await, vec![]);
        for _ in 0..connections {
            let stranger = connect(&group, &gateway).await;
            held.extend((0..streams).map(|_| stranger.subscribe(0, &records, Overflow::Wait)));
        }
        pass(500).await;
        let mut audit = connect(&group, &gateway).await.subscribe(0, &records, Overflow::Wait);
        let answer = next(&mut audit).await;
        assert!(matches!(answer, Response::Record(_)), "{answer:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn whole_states_that_are_read_for_ever_make_way_for_a_new_one() {
    let group = Group::home().await;
    let follower = group.connect(group.ranks().await[1]).await;
    let mut readers = JoinSet::new();
    for _ in 0..6 {
        pass(500).await;
        let answer = follower.call(&state(group.client.now().await.unwrap(), Selection::All)).await;
        let Some(Response::Evidence(bytes)) = answer else { panic!("{answer:?}") };
        let state = decode::<certified::StateProof>(&bytes).unwrap().certified.state.hash();
        let (follower, page) =
            (follower.clone(), Evidence::Page { state, tree: 0, offset: 1 << 40 });
        readers.spawn(async move {
            while follower.call(&Request::Evidence(page)).await.is_some() {
                pass(500).await;
            }
        });
    }
}

#[tokio::test(start_paused = true)]
async fn a_standby_gets_its_seed_beside_strangers_who_read_none_of_theirs() {
    let group = Group::start(&World::new(3), HOME, crate::frequent_snapshots()).await;
    // Large proofs fill a stranger's connection before a snapshot of many parts has been sent.
    for _ in 0..60 {
        group.run(&alice(), bulky()).await;
        group.run(&alice(), send_urgent(5_000)).await.outcome.unwrap();
    }
    pass(2_000).await;
    let (seat, seed) = (group.ranks().await[1], Request::Log { after: None });
    for (connections, seeds) in [(1, 2), (2, 1)] {
        let mut strangers = vec![];
        for _ in 0..connections {
            let mut stranger = Raw::greeted(&group, seat).await;
            let requests = [vec![seed.clone(); seeds], vec![crate::proofs(); 8]];
            for (id, request) in (2..).zip(requests.concat()) {
                stranger.1.queue(&encode(&Call { id, request }));
            }
            stranger.1.flush().await.unwrap();
            strangers.push(stranger);
        }
        pass(500).await;
        let answer = next(&mut group.subscribe(seat, seed.clone()).await).await;
        assert!(matches!(answer, Response::Log { .. }), "{answer:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_audit_gets_an_export_beside_a_stranger_who_asks_for_later_ones() {
    let group = Group::home().await;
    let from = group.client.now().await.unwrap().after(Span::seconds(50));
    let ask = || group.subscribe(2, Request::Export { from });
    let _held = [ask().await, ask().await];
    pass(500).await;
    let answer = next(&mut group.subscribe(2, Request::State).await).await;
    assert!(matches!(answer, Response::Export { .. }), "the audit was shut out");
}
