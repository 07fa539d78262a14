//! Two ledgers: certificates, proof streams, deliveries and key rotations.

use std::time::Duration;

use fixtures::{deployment, key, key_set};
use futures::future::join_all;
use host::simulated::World;
use tidewater_replica::Options;
use tokio::time::Instant;
use wire::stream::{Consistency, Request, Response};
use wire::*;

use crate::group::{Group, Seat, next};
use crate::notebook::{RECEIVED, add, counter, send_ordinary, send_urgent};
use crate::snapshots::ledger_holding;
use crate::{HOME, VENUE, alice, pass, until};

pub async fn pair() -> (Group, Group) {
    let world = World::new(3);
    let [venue, home] = [VENUE, HOME].map(|it| Group::start(&world, it, Options::default()));
    tokio::join!(venue, home)
}

fn start_relay(group: &Group, name: &str) {
    let host = group.world.machine(name).start();
    tokio::spawn(relay::run(host, relay::Config::new(deployment(1))));
}

async fn has_received(group: &Group, total: u64) {
    let query = || group.client.query(Query::Holdings { owner: RECEIVED }, Consistency::default());
    let arrived = async || (query().await.unwrap().value == counter(total)).then_some(());
    until("the messages arrive", arrived).await;
}

/// The proofs of a lane's first `count` messages, from a follower. An urgent lane begins with the
/// sender's version, which the rules do not receive.
pub async fn proofs(source: &Group, destination: LedgerId, lane: u8, count: u64) -> Vec<Proof> {
    let [_, follower, ..] = source.ranks().await;
    let request = Request::Proofs { destination, lane, from: Cursor::default() };
    let (mut stream, mut proofs) = (source.subscribe(follower, request).await, Vec::<Proof>::new());
    while proofs.last().is_none_or(|proof| proof.run.end() < count) {
        let Response::Proof(proof) = next(&mut stream).await else { panic!("not a proof") };
        proofs.extend(Some(proof).filter(|proof| !proof.run.messages.is_empty()));
    }
    proofs
}

#[tokio::test(start_paused = true)]
async fn three_relays_put_each_message_in_the_log_once_and_few_empty_proofs() {
    let (venue, home) = pair().await;
    ["first", "second", "third"].into_iter().for_each(|name| start_relay(&venue, name));
    for _ in 0..20 {
        home.run(&alice(), send_urgent(3)).await;
    }
    has_received(&venue, 60).await;
    pass(2_000).await;
    let records = venue.records().await;
    let proofs: Vec<_> = records.iter().flat_map(|record| &record.block.proofs).collect();
    // The ledger names its version at first, and again in reply to the venue.
    assert_eq!(proofs.iter().map(|proof| proof.run.messages.len()).sum::<usize>(), 62);
    let empty = proofs.iter().filter(|proof| proof.run.messages.is_empty()).count();
    assert!((15..30).contains(&empty), "{empty}");
    assert!(venue.client.overview().await.unwrap().value.links[0].bound.unwrap().fresh);
}

#[tokio::test(start_paused = true)]
async fn every_certificate_is_gathered_by_the_leader_and_by_followers_that_have_readers() {
    let home = Group::home().await;
    let [leader, read, unread, ..] = home.ranks().await;
    let request = Request::Proofs { destination: VENUE, lane: 0, from: Cursor::default() };
    let _stream = home.subscribe(read, request).await;
    pass(200).await;
    let count = async |seat| home.metric(seat, "certificates_total").await as u128;
    let before = [count(leader).await, count(read).await, count(unread).await];
    let began = Instant::now();
    for _ in 0..100 {
        home.run(&alice(), send_urgent(1)).await;
        pass(10).await;
    }
    let after = [count(leader).await, count(read).await, count(unread).await];
    let paces = began.elapsed().as_millis() / 100;
    let [by_leader, by_read, by_unread] = [0, 1, 2].map(|it| after[it] - before[it]);
    assert!(by_leader >= 100 && by_read >= 100, "{by_leader} and {by_read}");
    // One for each pace that the time touches, which may be two more than it holds in full.
    assert!((paces - 1..=paces + 2).contains(&by_unread), "{by_unread} in {paces} paces");
}

#[tokio::test(start_paused = true)]
async fn forged_early_and_repeated_proofs_stay_out_of_the_log() {
    let (venue, home) = pair().await;
    home.run(&alice(), send_urgent(1_499)).await;
    // Until the follower has a certificate of that block, it would prove the first message apart.
    pass(1_000).await;
    let [first, second] = proofs(&home, VENUE, 0, 1_500).await.try_into().unwrap();
    let (mut altered, mut unsigned) = (first.clone(), first.clone());
    altered.run.messages[7] = Payload(b"forged".to_vec().into());
    unsigned.certificate.attestations[2].signature = Signature([3; 64]);
    let refused = |fault: ProofFault| Response::Refused(fault.into());
    let connection = venue.connect(venue.leader().await).await;
    for (proof, answer) in [
        (&second, refused(ProofFault::Gap)),
        (&altered, refused(ProofFault::WrongRoot)),
        (&unsigned, refused(ProofFault::NoQuorum)),
        (&first, delivered(1_024, true)),
        (&first, delivered(1_024, false)),
        (&second, delivered(1_500, true)),
        (&first, delivered(1_500, false)),
    ] {
        assert_eq!(connection.call(&Request::Deliver(proof.clone())).await, Some(answer));
    }
    has_received(&venue, 1_499).await;
    let logged = venue.records().await.into_iter().flat_map(|record| record.block.proofs);
    assert_eq!(logged.collect::<Vec<_>>(), [first, second]);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_signed_before_its_block_is_synced() {
    let (home, logs) = ledger_holding("log").await;
    let request = Request::Proofs { destination: VENUE, lane: 0, from: Cursor::default() };
    let mut stream = home.subscribe(home.leader().await, request).await;
    let mut proven = std::pin::pin!(async {
        while !matches!(next(&mut stream).await, Response::Proof(it) if it.run.end() == 2) {}
    });
    let key = alice();
    let watching = async {
        let early = tokio::time::timeout(Duration::from_millis(150), &mut proven).await;
        assert!(early.is_err(), "a message was proven while no disk had it");
        logs.iter().for_each(|log| log.release());
        proven.await
    };
    tokio::join!(home.run(&key, send_urgent(1)), watching);
}

/// A proof for each of `count` blocks, with one message each, as a path that lags would hold them.
async fn lagged_proofs(home: &Group, count: u64) -> Vec<Proof> {
    let sending = async {
        pass(100).await;
        for _ in 1..count {
            home.run(&alice(), send_urgent(1)).await;
            pass(10).await;
        }
    };
    let (proofs, ()) = tokio::join!(proofs(home, VENUE, 0, count), sending);
    assert_eq!(proofs.len() as u64, count);
    proofs
}

fn delivered(applied: u64, is_news: bool) -> Response {
    Response::Delivered(Delivered { cursor: Cursor { epoch: 0, applied }, is_news })
}

/// Sends `proofs` on a new connection without waiting between them.
async fn deliver_at_once(venue: &Group, proofs: &[Proof]) -> Vec<Response> {
    let connection = venue.connect(venue.leader().await).await;
    let calls = proofs.iter().map(|proof| connection.call(&Request::Deliver(proof.clone())));
    join_all(calls).await.into_iter().flatten().collect()
}

#[tokio::test(start_paused = true)]
async fn answers_to_pipelined_proofs_come_together_but_a_refusal_comes_at_once() {
    let (venue, home) = pair().await;
    let proofs = lagged_proofs(&home, 8).await;
    venue.world.set_delay(Duration::ZERO..Duration::from_micros(1));
    let (connection, began) = (venue.connect(venue.leader().await).await, Instant::now());
    let deliver = async |(place, at_ms): (usize, u64)| {
        pass(at_ms).await;
        let answer = connection.call(&Request::DeliverPipelined(proofs[place].clone())).await;
        (answer.unwrap(), began.elapsed().as_millis())
    };
    let calls = [(0, 0), (1, 4), (2, 8), (3, 20), (7, 24)];
    let (answers, times): (Vec<_>, Vec<_>) = join_all(calls.map(deliver)).await.into_iter().unzip();
    assert_eq!(answers[..4], [1, 2, 3, 4].map(|applied| delivered(applied, true)));
    assert_eq!(answers[4], Response::Refused(ProofFault::Gap.into()));
    let [first, held, refused] = [times[0], times[1], times[4]];
    assert_eq!(times, [first, held, held, refused, refused]);
    // Simulated timers and wires round to a millisecond.
    assert!((14..=16).contains(&(held - first)) && refused - first <= 25, "{times:?}");
}

#[tokio::test(start_paused = true)]
async fn proofs_that_arrive_together_are_logged_under_few_certificates() {
    let (venue, home) = pair().await;
    let lagged = lagged_proofs(&home, 300).await;
    let answers = deliver_at_once(&venue, &lagged).await;
    assert_eq!(answers.len(), 300);
    for (answer, proof) in answers.iter().zip(&lagged) {
        assert!(matches!(answer, Response::Delivered(it) if it.cursor.applied >= proof.run.end()));
    }
    has_received(&venue, 299).await;
    let logged = venue.records().await.into_iter().flat_map(|record| record.block.proofs).count();
    assert!(logged <= 4, "{logged} certificates");
}

#[tokio::test(start_paused = true)]
async fn a_forgery_among_proofs_that_arrive_together_spoils_none_before_it_and_no_other_relay() {
    let (venue, home) = pair().await;
    let honest = lagged_proofs(&home, 40).await;
    let mut hostile = honest.clone();
    hostile[30].run.messages[0] = Payload(b"forged".to_vec().into());
    let answers = deliver_at_once(&venue, &hostile).await;
    assert_eq!(answers[29], delivered(30, true));
    assert_eq!(answers[30], Response::Refused(ProofFault::WrongRoot.into()));
    assert!(answers[31..].iter().all(|it| *it == Response::Refused(ProofFault::Gap.into())));

    let answers = deliver_at_once(&venue, &honest).await;
    assert!(answers.iter().all(|answer| matches!(answer, Response::Delivered(_))));
    has_received(&venue, 39).await;
}

#[tokio::test(start_paused = true)]
async fn a_seizure_and_an_order_overtake_a_backlog_of_releases() {
    let (venue, home) = pair().await;
    venue.run(&alice(), send_ordinary(100_000)).await;
    venue.run(&alice(), send_urgent(1)).await;
    let backlog = proofs(&venue, HOME, ORDINARY_LANE, 100_000).await;
    let seizure = proofs(&venue, HOME, URGENT_LANE, 2).await;
    let leader = home.leader().await;
    let connection = home.connect(leader).await;
    home.set_step_time(Span(20));
    let calls = backlog.into_iter().chain(seizure).map(|it| connection.call(&Request::Deliver(it)));
    join_all(calls).await;
    let order = home.run(&alice(), add(alice().public(), 1)).await.block;
    has_received(&home, 100_001).await;

    let records = home.records().await;
    let last_with = |lane| {
        let has = |record: &&Record| record.block.proofs.iter().any(|it| it.run.lane == lane);
        records.iter().rfind(has).unwrap().number
    };
    assert!(last_with(URGENT_LANE) <= order && order < last_with(ORDINARY_LANE));
    assert!(records.iter().all(|record| record.block.proofs.len() <= 7));
}

/// The two ledgers, the venue's leader, whose steps take 10 µs, and `count` undelivered messages.
async fn slow_venue_and_backlog(count: u64) -> (Group, Group, usize, Vec<Proof>) {
    let (venue, home) = pair().await;
    home.run(&alice(), send_urgent(count)).await;
    let backlog = proofs(&home, VENUE, URGENT_LANE, count).await;
    let leader = venue.leader().await;
    venue.set_step_time(Span(10));
    (venue, home, leader, backlog)
}

#[tokio::test(start_paused = true)]
async fn an_order_waits_behind_only_a_few_runs_of_a_backlog() {
    let (venue, _home, leader, backlog) = slow_venue_and_backlog(400_000).await;
    deliver_at_once(&venue, &backlog).await;
    let (connection, mut waits) = (venue.connect(leader).await, vec![]);
    for _ in 0..5 {
        let order = Request::Submit(venue.sign(&alice(), add(alice().public(), 1)).await);
        let answers = tokio::join!(connection.call(&Request::Status), connection.call(&order));
        let (Some(Response::Status(before)), Some(Response::Receipt(receipt))) = answers else {
            panic!("{answers:?}");
        };
        waits.push(before.executed.number + 1..receipt.block);
    }
    has_received(&venue, 400_000).await;

    let records = venue.records().await;
    for wait in waits {
        let ahead = records.iter().filter(|record| wait.contains(&record.number));
        let messages = ahead.flat_map(|it| &it.block.proofs).map(|it| it.run.messages.len());
        let runs = messages.sum::<usize>() / RUN_MESSAGES_MIN;
        assert!((1..=4).contains(&runs), "{runs} runs");
    }
}

#[tokio::test(start_paused = true)]
async fn no_order_waits_long_while_a_backlog_drains_at_nearly_full_speed() {
    let (venue, _home, leader, backlog) = slow_venue_and_backlog(400_000).await;
    let (connection, mut calls) = (venue.connect(leader).await, vec![]);
    let trading = async {
        for _ in 0..1_500 {
            let order = Request::Submit(venue.sign(&alice(), add(alice().public(), 1)).await);
            let (call, sent) = (connection.call(&order), Instant::now());
            calls.push(tokio::spawn(async move { (call.await, sent.elapsed()) }));
            pass(2).await;
        }
    };
    tokio::join!(deliver_at_once(&venue, &backlog), trading);
    for call in calls {
        let (answer, took) = call.await.unwrap();
        assert!(matches!(answer, Some(Response::Receipt(_))) && took.as_millis() < 100, "{took:?}");
    }
    has_received(&venue, 400_000).await;

    let records = venue.records().await;
    let stamps = records.iter().filter(|it| !it.block.proofs.is_empty()).map(|it| it.block.stamp);
    let drain = stamps.clone().max().unwrap().since(stamps.min().unwrap());
    assert!(drain < Span::seconds(5), "4 s of work took {drain}");
}

#[tokio::test(start_paused = true)]
async fn a_large_backlog_lands_within_two_seconds_beside_a_flood_of_orders() {
    // The backlog is 1.5 s of work, and the orders are as much again.
    let (venue, _home, leader, backlog) = slow_venue_and_backlog(50_000).await;
    venue.set_step_time(Span(30));
    let mut calls = vec![];
    for _ in 0..20 {
        let connection = venue.connect(leader).await;
        for _ in 0..2_500 {
            let order = Request::Submit(venue.sign(&alice(), add(alice().public(), 1)).await);
            calls.push((connection.clone(), order));
        }
    }
    let orders = join_all(calls.iter().map(|(connection, order)| connection.call(order)));
    let (_, answers) = tokio::join!(deliver_at_once(&venue, &backlog), orders);
    assert!(answers.iter().all(|answer| matches!(answer, Some(Response::Receipt(_)))));
    has_received(&venue, 50_000).await;

    let records = venue.records().await;
    let stamps = records.iter().filter(|it| !it.block.proofs.is_empty()).map(|it| it.block.stamp);
    let drain = stamps.clone().max().unwrap().since(stamps.min().unwrap());
    assert!(drain < Span::seconds(2), "the backlog took {drain}");
}

/// An open bug: `journal/bugs/links-and-time/proofs-late-behind-a-backlog.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a new proof took")]
async fn a_new_proof_lands_within_two_seconds_behind_a_backlog_like_that_of_lagging_relays() {
    // That drill's backlog is about 2.5 s of work on a slow host.
    let (venue, home, leader, _) = slow_venue_and_backlog(100_000).await;
    venue.seats[leader].machine.set_step_time(Span(25).into());
    start_relay(&venue, "relay");
    home.run(&alice(), send_urgent(1)).await;
    let sent = Instant::now();
    has_received(&venue, 100_001).await;
    assert!(sent.elapsed() < Duration::from_secs(2), "a new proof took {:?}", sent.elapsed());
}

#[tokio::test(start_paused = true)]
async fn no_key_is_missed_that_only_a_retired_ledgers_link_needs() {
    let venue = Group::start(&World::new(3), VENUE, Options::default()).await;
    // The first new keys are lost, so the handover from them can never be signed.
    for name in ["lost", "held"] {
        let rotation = Operation::RotateKeys { keys: key_set(name, VENUE) };
        assert_eq!(venue.operate(rotation).await, Ok(Done::Accepted));
    }
    for (index, seat) in venue.seats.iter().enumerate() {
        seat.ring.0.lock().unwrap().push(key("held", VENUE, index));
    }
    pass(5_000).await;
    assert_eq!(venue.metric(0, "missing_keys").await, 1.0);
    assert_eq!(venue.operate(Operation::RetireLedger { ledger: HOME }).await, Ok(Done::Accepted));
    pass(5_000).await;
    assert_eq!(venue.metric(0, "missing_keys").await, 0.0);
}

#[tokio::test(start_paused = true)]
async fn new_keys_are_picked_up_without_a_restart_and_a_backlog_follows_two_rotations() {
    let (venue, home) = pair().await;
    home.run(&alice(), send_urgent(2_000)).await;
    for name in ["second", "third"] {
        let rotation = Operation::RotateKeys { keys: key_set(name, HOME) };
        assert_eq!(home.operate(rotation).await, Ok(Done::Accepted));
    }
    home.run(&alice(), send_urgent(1)).await;
    pass(500).await;
    assert_eq!(home.metric(0, "missing_keys").await, 2.0);
    for (index, seat) in home.seats.iter().enumerate() {
        seat.ring.0.lock().unwrap().extend(["second", "third"].map(|it| key(it, HOME, index)));
    }
    start_relay(&venue, "relay");
    has_received(&venue, 2_001).await;
    assert_eq!(venue.client.overview().await.unwrap().value.links[0].peer_epoch, 2);
}

#[tokio::test(start_paused = true)]
async fn a_rotation_becomes_final_though_every_replica_crashed_before_signing_it() {
    let (venue, mut home) = pair().await;
    let restart_with = async |home: &mut Group, names: &[&str]| {
        home.seats.iter_mut().for_each(|seat| seat.kill());
        for (index, seat) in home.seats.iter_mut().enumerate() {
            *seat.ring.0.lock().unwrap() = names.iter().map(|it| key(it, HOME, index)).collect();
            seat.start();
        }
    };
    restart_with(&mut home, &[]).await;
    let rotation = Operation::RotateKeys { keys: key_set("second", HOME) };
    assert_eq!(home.operate(rotation).await, Ok(Done::Accepted));
    home.run(&alice(), send_urgent(5)).await;
    restart_with(&mut home, &["link", "second"]).await;
    start_relay(&venue, "relay");
    has_received(&venue, 5).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_venue_leader_holds_orders_until_its_links_are_fresh_again() {
    let (mut venue, _home) = pair().await;
    start_relay(&venue, "relay");
    pass(2_000).await;
    let leader = venue.leader().await;
    venue.seats[leader].kill();
    let order = venue.run(&alice(), add(alice().public(), 1)).await.block;
    let records = venue.records().await.into_iter().filter(|record| record.number <= order);
    let events = records.flat_map(|record| record.effects.events);
    let mut freshness: Vec<_> = (events)
        .filter_map(|it| if let Event::Bound { bound, .. } = it { Some(bound.fresh) } else { None })
        .skip_while(|fresh| !fresh)
        .collect();
    freshness.dedup();
    assert_eq!(freshness, [true, false, true]);
}

#[tokio::test(start_paused = true)]
async fn an_idle_link_stays_fresh_with_no_block_of_its_own_and_a_message_does_not_wait() {
    let (venue, home) = pair().await;
    start_relay(&venue, "relay");
    pass(2_000).await;
    let before = [venue.records().await.len(), home.records().await.len()];
    for _ in 0..50 {
        pass(100).await;
        let link = venue.client.overview().await.unwrap().value.links.remove(0);
        assert!(link.bound.unwrap().fresh && link.lag < Some(Span::millis(400)), "{link:?}");
    }
    for (group, before) in [&venue, &home].into_iter().zip(before) {
        let records = group.records().await;
        let heights: Vec<_> = records[before..].iter().map(|it| it.block.height).collect();
        assert!(heights.is_sorted_by(|a, b| a < b), "a block raised no height: {heights:?}");
    }

    for sent in 1..=10 {
        pass(130).await;
        let stamp = home.run(&alice(), send_urgent(1)).await.stamp;
        has_received(&venue, sent).await;
        let has_message =
            |it: &Record| it.block.proofs.iter().any(|it| !it.run.messages.is_empty());
        let landed = venue.records().await.into_iter().rfind(has_message).unwrap().block.stamp;
        assert!(landed.since(stamp) < Span::millis(25), "{}", landed.since(stamp));
    }
}

/// Whether the venue's bound is true after its machines were off for two minutes, while
/// their wall clocks went back and the relay stopped.
async fn is_bound_true_after_power_cut(seconds_back: i64) -> bool {
    let (mut venue, home) = pair().await;
    let relay_machine = venue.world.machine("relay");
    let relay = tokio::spawn(relay::run(relay_machine.start(), relay::Config::new(deployment(1))));
    pass(2_000).await;
    relay.abort();
    relay_machine.kill();
    venue.seats.iter_mut().for_each(Seat::kill);
    pass(120_000).await;
    for seat in &mut venue.seats {
        seat.power_off();
        seat.machine.set_wall_error(-1_000_000 * seconds_back);
        seat.start();
    }
    venue.serving(0).await;
    let real = home.client.overview().await.unwrap().at.height;
    let bound = venue.client.overview().await.unwrap().value.links[0].bound.unwrap();
    bound.upper.map(wire::Height::estimate) >= Some(real)
}

#[tokio::test(start_paused = true)]
async fn the_bound_holds_if_the_venues_clocks_are_reset_in_a_power_cut() {
    assert!(is_bound_true_after_power_cut(3_600).await);
}
