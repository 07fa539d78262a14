//! Senders who ask too much, and readers who take too little, hold up nobody else.
//!
//! Times here are simulated, so they do not depend on the machine that runs the tests.

use std::time::Duration;

use fixtures::key;
use futures::future::join_all;
use host::simulated::World;
use tidewater_replica::Options;
use tidewater_replica::limits::{CONNECTIONS_MAX, STREAMS_MAX};
use tokio::io::AsyncReadExt;
use tokio::time::Instant;
use wire::stream::{Call, Consistency, FeedPosition, Request, Response};
use wire::*;

use crate::attestations::{checks_per_trade, venue};
use crate::commands::Raw;
use crate::group::{Group, Seat, next};
use crate::notebook::add;
use crate::{VENUE, alice, pass};

const FAR_AHEAD: FeedPosition = FeedPosition { sequence: 0, block: u64::MAX };

fn slow_down(group: &Group, seat: usize) {
    group.seats[seat].machine.set_job_delay(Duration::from_millis(10)..Duration::from_millis(11));
}

/// A command of 40 kB, which the log cannot compress.
pub fn bulky() -> Action {
    let grant = |number: usize| {
        let [to, amount] = [0, 1].map(|it| wire::Hash::of(&[&number.to_le_bytes(), &[it]]).0);
        Grant {
            to: wire::Key(to),
            amount: Amount(u64::from_le_bytes(amount.as_chunks().0[0]) >> 8),
        }
    };
    let grants = (0..GRANTS_MAX).map(grant).collect();
    Action::Mint { asset: AssetId(0), grants }
}

fn block_of(answer: &Option<Response>) -> Option<u64> {
    match answer {
        Some(Response::Receipt(receipt)) => Some(receipt.block),
        _ => None,
    }
}

#[tokio::test(start_paused = true)]
async fn the_busiest_signer_is_shed_while_a_price_and_a_trader_on_its_connection_go_first() {
    let venue = Group::start(&World::new(4), VENUE, Options::default()).await;
    let leader = venue.leader().await;
    let connection = venue.connect(leader).await;
    slow_down(&venue, leader);
    let greedy = SecretKey::from_phrase("greedy");
    let flood = Request::Submit(venue.sign(&greedy, bulky()).await);
    let order = Request::Submit(venue.sign(&alice(), add(alice().public(), 1)).await);
    let markets = vec![MarketPrice { market: MarketId(0), price: Price(1) }];
    let report = Action::Report { markets, assets: vec![] };
    let report = Request::Submit(venue.sign(&key("reporter", VENUE, 0), report).await);

    let floods = join_all((0..400).map(|_| connection.call(&flood)).collect::<Vec<_>>());
    let (floods, order, report) =
        tokio::join!(floods, connection.call(&order), connection.call(&report));
    let shed = floods.iter().filter(|it| **it == Some(Response::Refused(Refusal::Overloaded)));
    assert_eq!(shed.count() + floods.iter().filter_map(block_of).count(), 400);
    assert!((60..300).contains(&floods.iter().filter_map(block_of).count()));

    let records = venue.records().await;
    let last = records.iter().rfind(|record| !record.block.commands.is_empty()).unwrap().number;
    let (order, report) = (block_of(&order).unwrap(), block_of(&report).unwrap());
    assert!(report <= order && order < last, "{report} {order} {last}");
    assert!(block_of(&connection.call(&flood).await).is_some(), "it recovers by itself");
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_bad_signatures_waits_behind_honest_traders() {
    let group = Group::home().await;
    let flooder = group.connect(group.leader().await).await;
    let good = group.sign(&alice(), add(alice().public(), 1)).await;
    let forged = |index: u64| {
        let mut signed = good.clone();
        signed.command.signer.0[..8].copy_from_slice(&index.to_le_bytes());
        flooder.call(&Request::Submit(signed))
    };
    assert_eq!(forged(0).await, Some(Response::Refused(Refusal::BadSignature)));
    let flood = tokio::spawn(join_all((1..5_000).map(forged).collect::<Vec<_>>()));
    pass(20).await;
    let began = Instant::now();
    for _ in 0..5 {
        group.run(&alice(), add(alice().public(), 1)).await;
    }
    assert!(began.elapsed() < Duration::from_millis(200) && !flood.is_finished());
    let refused = Some(Response::Refused(Refusal::BadSignature));
    assert!(flood.await.unwrap().iter().all(|answer| *answer == refused));
}

#[tokio::test(start_paused = true)]
async fn heavy_queries_take_turns_with_other_connections() {
    let group = Group::home().await;
    slow_down(&group, 0);
    let heavy = Request::Query { query: Query::Listings, consistency: Consistency::Committed };
    let flooder = group.connect(0).await;
    let flood =
        tokio::spawn(join_all((0..2_000).map(|_| flooder.call(&heavy)).collect::<Vec<_>>()));
    pass(50).await;
    let began = Instant::now();
    group.read(0, alice().public(), Consistency::Committed).await.unwrap();
    assert!(began.elapsed() < Duration::from_millis(100) && !flood.is_finished());
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_takes_nothing_holds_up_nobody_and_is_cut_off() {
    let group = Group::home().await;
    let leader = group.leader().await;
    let mut sleeper = Raw::greeted(&group, leader).await;
    for id in 0..20 {
        sleeper.1.send(&encode(&Call { id, request: crate::proofs() })).await.unwrap();
    }
    for _ in 0..20 {
        let began = Instant::now();
        group.run(&alice(), crate::notebook::send_urgent(1_000)).await;
        assert!(began.elapsed() < Duration::from_millis(50));
    }
    let before = group.metric(leader, "connections").await;
    pass(31_000).await;
    assert_eq!(group.metric(leader, "connections").await, before - 1.0);
}

#[tokio::test(start_paused = true)]
async fn idle_connections_make_way_for_newcomers_and_time_out() {
    let mut group = Group::home().await;
    // Their connections would be counted too.
    group.observers.iter_mut().for_each(crate::group::Observer::kill);
    let [_, follower, ..] = group.ranks().await;
    let topic = Topic::Account { account: alice().public() };
    let mut feed = group.subscribe(follower, Request::Subscribe { topic, resume: None }).await;
    next(&mut feed).await;
    let mut idle = vec![];
    for _ in 0..CONNECTIONS_MAX / 512 + 1 {
        idle.extend(join_all((0..512).map(|_| Raw::greeted(&group, follower))).await);
    }
    assert_eq!(group.metric(follower, "connections").await, CONNECTIONS_MAX as f64);
    assert!(group.read(follower, alice().public(), Consistency::Linearizable).await.is_ok());
    pass(66_000).await;
    assert_eq!(group.metric(follower, "connections").await, 1.0);
    group.run(&alice(), add(alice().public(), 1)).await;
    assert!(matches!(next(&mut feed).await, Response::Update { sequence: 1, .. }));
}

#[tokio::test(start_paused = true)]
async fn connections_that_hoard_streams_and_feeds_leave_a_newcomer_its_own() {
    let group = Group::home().await;
    let hoarded = [
        Request::Fingerprints,
        Request::Subscribe { topic: Topic::Prices, resume: Some(FAR_AHEAD) },
    ];
    let mut hoards = vec![];
    for _ in 0..10 {
        let hoarder = group.connect(0).await;
        for request in hoarded.iter().flat_map(|it| std::iter::repeat_n(it, STREAMS_MAX / 2)) {
            hoards.push(hoarder.subscribe(0, request, client::Overflow::End));
        }
        pass(20).await;
    }
    let proofs = Request::Proofs { destination: VENUE, lane: 0, from: Cursor::default() };
    assert!(matches!(next(&mut group.subscribe(0, proofs).await).await, Response::Proof(_)));
    let topic = Topic::Account { account: alice().public() };
    let mut feed = group.subscribe(0, Request::Subscribe { topic, resume: None }).await;
    assert!(matches!(next(&mut feed).await, Response::Snapshot { .. }));
}

#[tokio::test(start_paused = true)]
async fn idle_connections_to_the_metrics_port_are_not_kept() {
    let group = Group::home().await;
    let mut idle = vec![];
    for _ in 0..200 {
        idle.push(group.host.net.connect("ledger1-0:3").await.unwrap());
    }
    assert_eq!(group.get(0, "/healthz").await.0, 200);
    let mut has_ended = async |index: usize| {
        tokio::time::timeout(Duration::from_millis(100), idle[index].read_u8()).await.is_ok()
    };
    assert_eq!((has_ended(0).await, has_ended(199).await), (true, false));
    pass(10_000).await;
    assert!(has_ended(199).await);
}

#[tokio::test(start_paused = true)]
async fn a_busy_leader_waits_for_followers_that_execute_more_slowly() {
    let group = Group::home().await;
    let [leader, followers @ ..] = group.ranks().await;
    followers.iter().for_each(|&seat| slow_down(&group, seat));
    let connection = group.connect(leader).await;
    let mut calls = vec![];
    for amount in 0..2_000 {
        let signed = group.sign(&alice(), add(alice().public(), amount)).await;
        calls.push(tokio::spawn(connection.call(&Request::Submit(signed))));
        pass(2).await;
    }
    let behind = group.serving(followers[0]).await.executed.stamp;
    let lag = group.serving(leader).await.executed.stamp.since(behind);
    assert!(lag < Span::seconds(1), "checkpoints are signed {lag} late");
    for call in calls {
        assert!(block_of(&call.await.unwrap()).is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn the_signatures_of_a_crash_fit_the_cores_that_one_slow_machine_has_for_them() {
    // As measured in `cascade`, with the whole deployment and its load on 32 slow threads.
    let (orders_per_second, seconds_per_check, cores_free) = (80_000.0, 21e-6, 7.4);
    let checks_per_order = checks_per_trade(&venue().await, &[0, 1, 2, 3, 4]).await;
    let cores = orders_per_second * checks_per_order * seconds_per_check;
    assert!(cores <= cores_free, "the signatures of a crash take {cores:.1} cores");
}

/// An open bug: `journal/bugs/a-restart-in-a-crash-can-take-over-three-seconds.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the outage lasted")]
async fn a_venue_that_is_killed_for_a_second_in_a_crash_answers_within_three() {
    // No cut of these orders reaches the disk before the kill.
    let options = Options { snapshot_period: Span::hours(1), ..Options::default() };
    let mut venue = Group::start(&World::new(4), VENUE, options).await;
    for _ in 0..100 {
        venue.run(&alice(), add(alice().public(), 1)).await;
    }
    let killed = Instant::now();
    venue.seats.iter_mut().for_each(Seat::kill);
    pass(1_000).await;
    for seat in &mut venue.seats {
        // In that drill's worst runs, loading and executing again take over 2 s on a slow host.
        seat.machine.set_step_time(Duration::from_millis(21));
        seat.start();
    }
    venue.run(&alice(), add(alice().public(), 1)).await;
    assert!(killed.elapsed() < Duration::from_secs(3), "the outage lasted {:?}", killed.elapsed());
}
