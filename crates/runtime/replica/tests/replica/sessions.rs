//! A shed order's refusal becomes final under either version, and strangers cannot hold that up.

use client::Connection;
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

#[tokio::test(start_paused = true)]
async fn a_leader_logs_no_revocation_and_passes_over_the_previous_releases_notices() {
    let venue = venue(Version::V5).await;
    let leader = venue.connect(venue.leader().await).await;
    let _unanswered = leader.call(&Request::Shed { signer: alice().public(), orders: vec![] });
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
