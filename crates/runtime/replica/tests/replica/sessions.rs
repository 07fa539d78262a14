//! A shed order's refusal becomes final under either version, and strangers cannot hold that up.

use std::time::Duration;

use client::{Client, Connection};
use fixtures::counted;
use futures::future::join_all;
use host::simulated::World;
use tidewater_replica::Options;
use wire::stream::{Request, Response};
use wire::*;

use crate::feeds::backlogs::start_gateway;
use crate::group::Group;
use crate::{VENUE, alice, pass};

async fn venue(version_max: Version) -> Group {
    Group::start(&World::new(4), VENUE, Options { version_max, ..Options::default() }).await
}

fn bid() -> Action {
    let order =
        NewOrder::new(MarketId(0), Side::Buy, Size(1), OrderKind::Limit { price: Price(1) });
    Action::Trade { account: None, instructions: vec![Instruction::Place { order }] }
}

async fn call(venue: &Group, count: u64, action: Action) -> Signed {
    counted(venue.sign(&alice(), action).await, &alice(), count)
}

#[tokio::test(start_paused = true)]
async fn an_overtaken_order_never_runs_and_under_version_5_is_listed_only_once_it_expires() {
    for (version, is_listed_at_once) in [(Version::V5, false), (Version::V6, true)] {
        let venue = venue(version).await;
        let leader = venue.connect(venue.leader().await).await;
        let send = async |signed: &Signed| match leader.call(&Request::Submit(signed.clone())).await
        {
            Some(Response::Receipt(receipt)) => receipt.outcome.err(),
            Some(Response::Refused(refusal)) => Some(refusal),
            other => panic!("{other:?}"),
        };
        let [ran, shed, later] = [
            call(&venue, 1, bid()).await,
            call(&venue, 2, bid()).await,
            call(&venue, 4, bid()).await,
        ];
        assert_eq!(send(&ran).await, None);
        assert_eq!(send(&call(&venue, 3, Action::barrier(None)).await).await, None);
        let answers = [send(&shed).await, send(&ran).await, send(&later).await];
        assert_eq!(answers, [Some(Refusal::Overloaded), None, None]);

        let (ids, replicas) = ([shed.command.id()], venue.client.identities());
        let is_listed =
            async || !venue.client.signed_lists(&ids, &replicas).await.unwrap().is_empty();
        assert_eq!(is_listed().await, is_listed_at_once);
        pass(3_500).await;
        assert!(is_listed().await);
    }
}

/// A hundred bids.
fn bids() -> Action {
    Action::Trade { account: None, instructions: vec![bid().instructions()[0]; 100] }
}

/// Its leader checks signatures so slowly that a burst of 1,200 batches overloads it.
async fn slow_venue(version: Version) -> Group {
    let venue = venue(version).await;
    let delay = Duration::from_millis(10)..Duration::from_millis(11);
    venue.seats[venue.leader().await].machine.set_job_delay(delay);
    venue
}

#[tokio::test(start_paused = true)]
async fn a_leader_signs_that_a_shed_order_never_runs_but_not_if_a_copy_has_run() {
    for version in [Version::V5, Version::V6] {
        let mut venue = slow_venue(version).await;
        let leader = venue.connect(venue.leader().await).await;
        let send = async |signed: &Signed| {
            let (signed, encoding) = (signed.clone(), Encoding::Borsh);
            match leader.call(&Request::SubmitForSignature { signed, encoding }).await {
                Some(Response::SignedAnswer(it)) => Some(decode::<Receipt>(&it.body).unwrap()),
                Some(Response::Refused(Refusal::Overloaded)) => None,
                other => panic!("{other:?}"),
            }
        };
        let ran = call(&venue, 0, bids()).await;
        let first = send(&ran).await.unwrap();
        let flood = join_all((1..=1_200).map(|count| call(&venue, count, bids()))).await;
        let copies = join_all((0..200).map(async |millis| {
            pass(millis).await;
            send(&ran).await
        }));
        let (answers, copies) = tokio::join!(join_all(flood.iter().map(send)), copies);
        assert!(copies.contains(&None) && copies.iter().flatten().all(|it| *it == first));

        let is_final = |it: &Option<Receipt>| it.as_ref().is_some_and(Receipt::is_of_shed);
        let shed = Vec::from_iter(flood.iter().zip(&answers).filter(|(_, it)| is_final(it)));
        if version == Version::V5 {
            assert!(shed.is_empty() && answers.contains(&None));
            continue;
        }
        assert!(shed.len() > 500 && !answers.contains(&None), "{}", shed.len());
        let old_leader = venue.leader().await;
        venue.seats[old_leader].kill();
        let late = shed.iter().step_by(50).map(|(order, _)| venue.client.submit((*order).clone()));
        for receipt in join_all(late).await {
            assert_eq!(receipt.unwrap().outcome, Err(Refusal::Overloaded));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_through_a_gateway_is_refused_for_good_with_no_barrier() {
    let venue = slow_venue(Version::CURRENT).await;
    let (_machine, gateway) = start_gateway(&venue).await;
    let options = client::Options { gateway: Some(gateway), ..Default::default() };
    let deployment = venue.seats[0].config.deployment.clone();
    let client = Client::with_options(venue.host.clone(), deployment, options);
    let handles = [(); 12].map(|()| client.venue().separate());
    let (key, began) = (alice(), tokio::time::Instant::now());
    let calls = handles.iter().cycle().take(1_200).map(|it| it.execute(&key, bids()));
    let answers = join_all(calls).await;
    let is_shed = |it: &&_| matches!(it, Err(client::Error::Refused(Refusal::Overloaded)));
    let shed = answers.iter().filter(is_shed).count();
    assert!(shed > 500 && shed + answers.iter().flatten().count() == answers.len(), "{shed}");
    assert!(began.elapsed() < Duration::from_secs(1), "{:?}", began.elapsed());
    let records = venue.records().await;
    let mut logged = records.iter().flat_map(|it| &it.block.commands);
    assert!(!logged.any(|it| it.command.action.is_barrier()));
}

#[tokio::test(start_paused = true)]
async fn a_leader_logs_no_revocation() {
    let venue = venue(Version::V5).await;
    let leader = venue.connect(venue.leader().await).await;
    let orders = vec![Revocation::of(Stamp(0), Hash([0; 32]))];
    let revoke = Request::Submit(venue.sign(&alice(), Action::Revoke { orders }).await);
    assert_eq!(leader.call(&revoke).await, Some(Response::Refused(Refusal::no_revoking())));
}

#[tokio::test(start_paused = true)]
async fn a_trader_gets_a_list_through_a_gateway_that_a_stranger_floods_with_questions() {
    let venue = venue(Version::CURRENT).await;
    let ((_machine, gateway), id) =
        (start_gateway(&venue).await, venue.seats[0].config.deployment.id);
    let order = call(&venue, 1, bid()).await.command.id();
    venue.client.submit(call(&venue, 2, Action::barrier(None)).await).await.unwrap();
    let connect = async || Connection::open(&venue.host, &gateway, id, VENUE).await.unwrap();
    let ask = async |on: &Connection, count| {
        let (orders, replicas) = (vec![order; count], venue.client.identities().to_vec());
        let answer = on.call(&Request::RevokeOwn { orders, secrets: vec![], replicas }).await;
        matches!(answer, Some(Response::Revoked(lists)) if !lists.is_empty())
    };
    let (trader, strangers) = (connect().await, join_all((0..3).map(|_| connect())).await);
    assert!(ask(&trader, 1).await);
    let flood = strangers.iter().cycle().take(3 * 64).map(|it| ask(it, REVOCATIONS_MAX));
    let own = (1..=20).map(async |number| {
        pass(10 * number).await;
        assert!(ask(&trader, 1).await, "the stranger left no room");
    });
    tokio::join!(join_all(flood), join_all(own));
}
