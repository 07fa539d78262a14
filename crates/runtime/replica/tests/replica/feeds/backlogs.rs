//! Readers whose connection has a backlog, and readers that are gone.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use client::{Client, Endpoint, FeedItem, Overflow};
use futures::future::{BoxFuture, join_all};
use gateway::Gateway;
use host::frame::{self, FrameReader, FrameWriter};
use host::simulated::Machine;
use host::tls::Identity;
use host::{Host, Listener, Net, Stream};
use tidewater_replica::limits::IDLE_TIME_MAX;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, duplex, split};
use tokio::time::{Instant, timeout};
use wire::stream::{ANSWER_BYTES_MAX, Call, Request, VERSION};
use wire::{Action, Amount, AssetId, Grant, KEYS, SecretKey, Span, Stamp, Topic, encode};

use crate::group::{Group, next};
use crate::notebook::add;
use crate::{HOME, alice, pass};

/// Slows every follower but one to 1 Mbit/s, which leaves room for consensus and for surveys.
async fn with_one_fast_follower() -> Group {
    let group = Group::home().await;
    let [_, _, slow @ ..] = group.ranks().await;
    slow.into_iter().for_each(|seat| group.seats[seat].machine.limit_uplink(1));
    group
}

/// Runs `action` and `read` over and over for a minute. Gives the age of the stamp that was read last.
async fn final_lateness(
    group: &Group,
    (action, gap_ms): (Action, u64),
    mut read: impl AsyncFnMut() -> Stamp,
) -> Span {
    let (mut written, mut seen) = (Stamp(0), Stamp(0));
    tokio::select! {
        () = async { loop { written = group.run(&alice(), action.clone()).await.stamp; pass(gap_ms).await } } => {}
        () = async { loop { seen = read().await } } => {}
        () = pass(60_000) => {}
    }
    written.since(seen)
}

const ON_TIME: Span = Span::millis(300);

#[tokio::test(start_paused = true)]
async fn feeds_leave_a_follower_whose_uplink_is_slow_with_no_gap_and_no_snapshot() {
    let group = Group::home().await;
    let (mut feeds, account) = (group.client.follower().feeds(), alice().public());
    (0..200).for_each(|tag| feeds.add(tag, Topic::Account { account }));
    for _ in 0..200 {
        feeds.next().await.1.unwrap();
    }
    pass(1_000).await;
    for seat in 0..KEYS {
        if group.metric(seat, "feeds").await > 0.0 {
            group.seats[seat].machine.limit_uplink(1);
        }
    }
    let read = async || match feeds.next().await.1 {
        Ok(FeedItem::Update { at, .. }) => at.stamp,
        other => panic!("{other:?}"),
    };
    let late = final_lateness(&group, (add(account, 1), 100), read).await;
    assert!(late < ON_TIME, "{late}");
}

#[tokio::test(start_paused = true)]
async fn records_leave_followers_whose_uplinks_are_slow() {
    let group = with_one_fast_follower().await;
    let term = group.serving(0).await.term;
    let mut readers = [(); 4].map(|()| group.client.records(0));
    let read = async || {
        let records = join_all(readers.iter_mut().map(|it| it.next())).await;
        records.into_iter().map(|it| it.unwrap().block.stamp).min().unwrap()
    };
    // Records of 4 kB, since a reader takes the long wait for a larger one for silence, and moves anyway.
    let grants = vec![Grant { to: alice().public(), amount: Amount(1) }; 100];
    let late = final_lateness(&group, (Action::Mint { asset: AssetId(0), grants }, 15), read).await;
    assert_eq!(group.serving(0).await.term, term, "the followers' uplinks deposed the leader");
    assert!(late < ON_TIME, "{late}");
}

#[tokio::test(start_paused = true)]
async fn a_slow_reader_does_not_blame_its_follower() {
    let group = Group::home().await;
    let follower = group.client.follower();
    let connection = follower.connection().await;
    let mut proofs = connection.subscribe(0, &crate::proofs(), Overflow::Wait);
    let read_slowly = async || {
        next(&mut proofs).await;
        pass(500).await;
        Stamp(0)
    };
    final_lateness(&group, (add(alice().public(), 1), 100), read_slowly).await;
    assert!(!connection.is_closed());
}

/// Asks for proofs, and sends nothing more.
async fn silent_subscriber(group: &Group, server: &Endpoint) -> (FrameReader, FrameWriter) {
    let deployment = &group.seats[0].config.deployment;
    let socket = group.host.net.connect(&server.address).await.unwrap();
    let socket = group.host.tls.connect(socket, None, server.identity.unwrap().0).await.unwrap();
    let (reader, mut writer) = frame::split(socket, ANSWER_BYTES_MAX);
    let hello = Request::Hello { version: VERSION, deployment: deployment.id, ledger: HOME };
    for (id, request) in (0..).zip([hello, crate::proofs()]) {
        writer.send(&encode(&Call { id, request })).await.unwrap();
    }
    (reader, writer)
}

#[tokio::test(start_paused = true)]
async fn a_subscriber_that_stops_pinging_is_dropped() {
    let group = Group::home().await;
    let replica = Endpoint::from(&fixtures::deployment(1).ledgers[HOME.index()].replicas[0]);
    for server in [replica, start_gateway(&group).await.1] {
        let (mut reader, _writer) = silent_subscriber(&group, &server).await;
        let reading = async { while let Ok(Some(_)) = reader.next().await {} };
        let is_dropped = timeout(IDLE_TIME_MAX + Duration::from_secs(10), reading).await.is_ok();
        assert!(is_dropped, "{server:?}");
    }
}

pub async fn start_gateway(group: &Group) -> (Machine, Endpoint) {
    let (machine, key) = (group.world.machine("gateway"), SecretKey::from_phrase("gateway"));
    let (host, address) = (machine.start(), "gateway:1");
    let listener = host.net.listen(address).await.unwrap();
    let gateway = Gateway::new(host, fixtures::deployment(1), 4_096);
    tokio::spawn(gateway::stream::serve(gateway, listener, Some(Identity::from_seed(&key.seed()))));
    (machine, Endpoint { address: address.into(), identity: Some(key.public()) })
}

#[tokio::test(start_paused = true)]
async fn the_client_keeps_its_connection_while_it_only_reads_and_while_its_reader_stalls() {
    let group = Group::home().await;
    let subscribe = async || group.connect(0).await.subscribe(0, &crate::proofs(), Overflow::Wait);
    let (mut read, mut stalled) = (subscribe().await, subscribe().await);
    let began = Instant::now();
    while began.elapsed() < 3 * IDLE_TIME_MAX / 2 {
        next(&mut read).await;
    }
    while began.elapsed() < 2 * IDLE_TIME_MAX {
        next(&mut stalled).await;
    }
}

/// A network on which each dialled connection receives 4 kB a second.
struct Slow(Arc<dyn Net>);

impl Net for Slow {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            let (mut from_server, mut to_server) = split(self.0.connect(address).await?);
            let (near, far) = duplex(64 << 10);
            let (mut from_client, mut to_client) = split(far);
            tokio::spawn(async move { copy(&mut from_client, &mut to_server).await });
            tokio::spawn(async move {
                let mut bytes = [0; 200];
                while let Ok(count @ 1..) = from_server.read(&mut bytes).await
                    && to_client.write_all(&bytes[..count]).await.is_ok()
                {
                    pass(count as u64 / 4).await;
                }
            });
            Ok(Box::new(near) as Stream)
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        self.0.listen(address)
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_refuses_a_feed_that_every_follower_delivers_late() {
    let (group, account) = (Group::home().await, alice().public());
    let host = Host { net: Arc::new(Slow(group.host.net.clone())), ..group.host.clone() };
    let gateway = Gateway::new(host, fixtures::deployment(1), 4_096);
    let home = gateway.upstream(HOME).unwrap();
    let mut feed = home.subscribe(Topic::Account { account }, None).unwrap();
    for (gap_ms, expected) in [(500, None), (10, Some("unavailable"))] {
        let refusal = tokio::select! {
            _ = final_lateness(&group, (add(account, 1), gap_ms), std::future::pending) => None,
            it = async { loop { if let Err(it) = feed.next().await { break it } } } => Some(it.code()),
        };
        assert_eq!(refusal, expected);
        assert_eq!(home.require_heard(), Ok(()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_drops_its_backlog_at_a_gateway_whose_uplink_is_slow() {
    let (group, account) = (Group::home().await, alice().public());
    let (machine, endpoint) = start_gateway(&group).await;
    let options = client::Options { gateway: Some(endpoint), ..Default::default() };
    let client = Client::with_options(group.host.clone(), fixtures::deployment(1), options);
    let home = client.ledger(HOME).unwrap();
    for mut feed in (0..400).map(|_| home.feed(Topic::Account { account })) {
        tokio::spawn(async move { while feed.next().await.is_ok() {} });
    }
    let mut neighbour = home.feeds();
    (0..400).for_each(|tag| neighbour.add(tag, Topic::Account { account }));
    let mut read = async || neighbour.next().await.1.map(|_| Stamp(0)).unwrap();

    let first = home.connection().await;
    final_lateness(&group, (add(account, 1), 300), &mut read).await;
    assert!(!first.is_closed());
    machine.limit_uplink(1);
    final_lateness(&group, (add(account, 1), 300), &mut read).await;
    assert!(first.is_closed());
}
