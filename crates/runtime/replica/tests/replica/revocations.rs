//! A stranger who revokes made-up orders leaves room for a trader, at the leader and at a gateway.

use client::Connection;
use futures::future::join_all;
use host::simulated::World;
use tidewater_replica::Options;
use tokio::time::Instant;
use wire::stream::{Request, Response};
use wire::*;

use crate::feeds::backlogs::start_gateway;
use crate::group::Group;
use crate::{VENUE, alice, pass};

const LIFE: Span = Span::seconds(11);

async fn venue() -> Group {
    Group::start(&World::new(4), VENUE, Options::default()).await
}

/// So many orders that have not run, and their secrets.
async fn orders(venue: &Group, count: usize) -> (Vec<CommandId>, Vec<OrderSecret>) {
    let (signer, deadline) = (Key([1; 32]), venue.client.now().await.unwrap().after(LIFE));
    let order = |_| {
        let secret = OrderSecret(venue.host.random.bytes());
        let request = secret.request([0; 8], deadline);
        (CommandId { signer, request, deadline, digest: Hash([0; 32]) }, secret)
    };
    (0..count).map(order).unzip()
}

#[tokio::test(start_paused = true)]
async fn a_leader_takes_a_flood_of_revocations_no_faster_than_they_expire_and_a_traders_at_once() {
    let venue = venue().await;
    let leader = venue.leader().await;
    let (stranger, trader) = (venue.connect(leader).await, venue.connect(leader).await);
    let revoke = async |on: &Connection, key: SecretKey, count| {
        let (ids, secrets) = orders(&venue, count).await;
        let orders = secrets.iter().map(|it| it.revocation(ids[0].deadline)).collect();
        let request = Request::Submit(venue.sign(&key, Action::Revoke { orders }).await);
        matches!(on.call(&request).await, Some(Response::Receipt(Receipt { outcome: Ok(_), .. })))
    };
    let throwaway = || SecretKey::from_seed(venue.host.random.bytes());
    let flood = join_all((0..600).map(|_| revoke(&stranger, throwaway(), REVOCATIONS_MAX)));
    let began = Instant::now();
    let (taken, ()) = tokio::join!(flood, async {
        pass(500).await;
        assert!(revoke(&trader, alice(), 1).await, "the stranger left no room");
        assert!(began.elapsed().as_millis() < 600, "{:?}", began.elapsed());
    });
    let taken = REVOCATIONS_MAX * taken.into_iter().filter(|it| *it).count();
    let rate = taken as f64 / began.elapsed().as_secs_f64();
    assert!((80_000.0..100_000.0).contains(&rate), "{rate}");
}

/// A gateway sends all its callers' commands on one connection.
#[tokio::test(start_paused = true)]
async fn revocations_that_wait_hold_up_no_other_call_on_their_connection() {
    let venue = venue().await;
    let shared = venue.connect(venue.leader().await).await;
    let (ids, secrets) = orders(&venue, REVOCATIONS_MAX).await;
    let orders = secrets.iter().map(|it| it.revocation(ids[0].deadline)).collect();
    let revoke = Request::Submit(venue.sign(&alice(), Action::Revoke { orders }).await);
    let _flood = Vec::from_iter((0..1_200).map(|_| shared.call(&revoke)));
    let began = Instant::now();
    assert!(matches!(shared.call(&Request::Status).await, Some(Response::Status(_))));
    assert!(began.elapsed().as_millis() < 200, "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_trader_revokes_through_a_gateway_that_a_stranger_floods_with_revocations() {
    let venue = venue().await;
    let ((_machine, gateway), id) =
        (start_gateway(&venue).await, venue.seats[0].config.deployment.id);
    let connect = async || Connection::open(&venue.host, &gateway, id, VENUE).await.unwrap();
    let revoke = async |on: &Connection, count| {
        let (orders, secrets) = orders(&venue, count).await;
        let replicas = venue.client.identities().to_vec();
        let answer = on.call(&Request::RevokeOwn { orders, secrets, replicas }).await;
        matches!(answer, Some(Response::Revoked(lists)) if !lists.is_empty())
    };
    let (trader, strangers) = (connect().await, join_all((0..3).map(|_| connect())).await);
    assert!(revoke(&trader, 1).await);
    let flood = strangers.iter().cycle().take(3 * 64).map(|it| revoke(it, REVOCATIONS_MAX));
    let own = (1..=20).map(async |number| {
        pass(10 * number).await;
        assert!(revoke(&trader, 1).await, "the stranger left no room");
    });
    tokio::join!(join_all(flood), join_all(own));
}
