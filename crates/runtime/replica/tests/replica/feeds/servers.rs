//! Feeds through feed servers, while replicas, observers and the feed servers themselves fail.

use std::time::Duration;

use client::{Client, Connection, FeedItem, Overflow};
use host::Random;
use host::simulated::{Machine, World};
use tidewater_replica::{Error, Options, feed_server};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};
use wire::stream::{Request, Response, Resume};
use wire::{KEYS, Key, LedgerId, Refusal, Role, Topic, View};

use super::backlogs::start_gateway;
use super::{CROWD, member, snapshot, touch_each, update};
use crate::group::{Group, next};
use crate::notebook::{add, breaches, counted, counter};
use crate::{VENUE, alice, pass, until};

const STALL: Duration = Duration::from_millis(80);
const PROMPT: Duration = Duration::from_micros(1);

struct Server {
    machine: Machine,
    config: feed_server::Config,
    running: Option<JoinHandle<Error>>,
}

impl Server {
    fn start(&mut self) {
        self.running =
            Some(tokio::spawn(feed_server::run(self.machine.start(), self.config.clone())));
    }

    fn kill(&mut self) {
        self.machine.kill();
        self.running.take().into_iter().for_each(|task| task.abort());
    }
}

struct Venue {
    group: Group,
    servers: [Server; 2],
}

fn topic() -> Topic {
    Topic::Account { account: alice().public() }
}

impl Venue {
    async fn start(seed: u64) -> Self {
        let deployment =
            fixtures::with_feed_servers(fixtures::with_observers(fixtures::deployment(1)));
        let group = Group::start_in(&World::new(seed), deployment, VENUE, Options::default()).await;
        let mut servers = [0, 1].map(|index| {
            let config = feed_server::Config {
                deployment: group.seats[0].config.deployment.clone(),
                ledger: VENUE,
                identity: fixtures::feed_server(index).0,
                bind: None,
                connections_max: 100,
            };
            Server {
                machine: group.world.machine(&format!("ledger0-feed-server-{index}")),
                config,
                running: None,
            }
        });
        servers.iter_mut().for_each(Server::start);
        pass(2_000).await;
        Self { group, servers }
    }

    async fn connect(&self, index: usize) -> Connection {
        let endpoint = (&fixtures::feed_server(index).1).into();
        self.group.client.connect(&endpoint).await.unwrap()
    }

    async fn follow(&self, index: usize, request: Request) -> client::Subscription {
        self.connect(index).await.subscribe(0, &request, Overflow::Wait)
    }

    async fn metric(&self, index: usize, name: &str) -> f64 {
        let name = format!("feed_server_{name}");
        self.group.metric_of(&format!("feed-server-{index}"), &name).await
    }

    /// The one feed server that has feeds, once no replica has any.
    async fn feeding(&self) -> usize {
        until("one feed server has every feed", async || {
            let mut feeding = vec![];
            for index in (0..2).filter(|it| self.servers[*it].running.is_some()) {
                feeding.extend((self.metric(index, "feeds").await > 0.0).then_some(index));
            }
            (feeding.len() == 1 && self.feeds_on_replicas().await == 0.0).then(|| feeding[0])
        })
        .await
    }

    async fn feeds_on_replicas(&self) -> f64 {
        let mut feeds = 0.0;
        for seat in (0..KEYS).filter(|seat| self.group.seats[*seat].running.is_some()) {
            feeds += self.group.metric(seat, "feeds").await;
        }
        feeds
    }

    /// Feeds of 400 accounts, all quiet for longer than any server can replay.
    async fn quiet_feeds(&self) -> client::Feeds {
        let mut feeds = self.group.client.feeds();
        (0..CROWD).for_each(|tag| feeds.add(tag, Topic::Account { account: member(tag) }));
        for _ in 0..CROWD {
            assert!(matches!(feeds.next().await.1, Ok(FeedItem::Snapshot { .. })));
        }
        pass(11_000).await;
        feeds
    }

    fn stall(&self, seat: usize, delay: Duration) {
        self.group.seats[seat].machine.set_job_delay(delay..delay + delay / 8 + PROMPT);
    }

    /// Stalls each follower in turn. No update may wait for it, or come twice.
    async fn check_stalls(&self, mut next: impl AsyncFnMut() -> FeedItem) {
        let (me, mut total) = (alice().public(), 0);
        assert!(matches!(next().await, FeedItem::Snapshot { sequence: 0, .. }));
        self.feeding().await;
        for slow in &self.group.ranks().await[1..] {
            self.stall(*slow, STALL);
            self.group.run(&alice(), add(me, 1)).await;
            total += 1;
            let answered = Instant::now();
            let FeedItem::Update { sequence, events, .. } = next().await else {
                panic!("a snapshot")
            };
            assert_eq!((sequence, events), (total, vec![counted(me, total)]));
            assert!(answered.elapsed() < STALL / 8, "{:?}", answered.elapsed());
            self.stall(*slow, Duration::ZERO);
            assert!(timeout(25 * STALL, next()).await.is_err(), "it came twice");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_does_not_wait_for_a_follower_that_stalls() {
    let venue = Venue::start(1).await;
    let mut feed = venue.group.client.feed(topic());
    venue.check_stalls(async || feed.next().await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn a_gateways_feed_does_not_wait_for_a_follower_that_stalls() {
    let venue = Venue::start(1).await;
    let (_machine, gateway) = start_gateway(&venue.group).await;
    let options = client::Options { gateway: Some(gateway), ..Default::default() };
    let client = Client::with_options(venue.group.host.clone(), fixtures::deployment(1), options);
    let mut feed = client.venue().feed(topic());
    venue.check_stalls(async || feed.next().await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn a_feed_does_not_wait_for_a_leader_that_cannot_send_to_its_server() {
    let (venue, me) = (Venue::start(1).await, alice().public());
    let mut feed = venue.follow(0, Request::Subscribe { topic: topic(), resume: None }).await;
    snapshot(&mut feed).await;
    let leader = &venue.group.seats[venue.group.leader().await].machine;
    venue.group.world.cut(leader, &venue.servers[0].machine);
    for total in 1..=50 {
        venue.group.run(&alice(), add(me, 1)).await;
        let answered = Instant::now();
        assert_eq!(update(&mut feed).await.1, [counted(me, total)]);
        assert!(answered.elapsed() < STALL / 8, "{:?}", answered.elapsed());
        pass(100).await;
    }
    assert_eq!(venue.metric(0, "sources").await, 2.0);
}

#[tokio::test(start_paused = true)]
async fn sources_that_lag_or_die_are_replaced_and_no_subscriber_moves() {
    let (mut venue, me) = (Venue::start(1).await, alice().public());
    let mut feed = venue.follow(0, Request::Subscribe { topic: topic(), resume: None }).await;
    snapshot(&mut feed).await;
    let mut total = 0;
    let mut check = async |venue: &Venue| {
        for _ in 0..20 {
            venue.group.run(&alice(), add(me, 1)).await;
            total += 1;
            assert_eq!(update(&mut feed).await.1, [counted(me, total)]);
            pass(100).await;
        }
        assert_eq!(venue.metric(0, "sources").await, 2.0);
    };
    check(&venue).await;
    assert_eq!(venue.metric(0, "sources_replaced_total").await, 0.0);
    for slow in &venue.group.ranks().await[1..] {
        venue.stall(*slow, 5 * STALL);
        check(&venue).await;
        venue.stall(*slow, Duration::ZERO);
        pass(3_000).await;
    }
    assert!(venue.metric(0, "sources_replaced_total").await >= 1.0);
    for _ in 0..2 {
        let leader = venue.group.leader().await;
        venue.group.seats[leader].kill();
        check(&venue).await;
    }
}

#[tokio::test(start_paused = true)]
async fn quiet_feeds_need_no_snapshot_when_their_server_dies_or_is_cut_off() {
    for fault in 0..3 {
        let mut venue = Venue::start(fault).await;
        let mut feeds = venue.quiet_feeds().await;
        let lost = venue.feeding().await;
        let (group, server) = (&venue.group, &mut venue.servers[lost]);
        match fault {
            0 => server.kill(),
            1 => group.seats.iter().for_each(|it| group.world.cut(&it.machine, &server.machine)),
            _ => group.world.cut(&server.machine, &group.clients),
        }
        let moving = async {
            pass(1_500).await;
            assert_eq!(venue.metric(1 - lost, "feeds").await, CROWD as f64, "fault {fault}");
        };
        tokio::select! {
            item = feeds.next() => panic!("{item:?}"),
            () = moving => {}
        }
        assert!(touch_each(group, &mut feeds).await < STALL / 8);
    }
}

#[tokio::test(start_paused = true)]
async fn feeds_fall_back_to_a_follower_and_return_with_no_snapshot() {
    let mut venue = Venue::start(1).await;
    let mut feeds = venue.quiet_feeds().await;
    venue.servers.iter_mut().for_each(Server::kill);
    let outage = async {
        pass(15_000).await;
        assert_eq!(venue.feeds_on_replicas().await, CROWD as f64);
        venue.servers[1].start();
        pass(1_000).await;
        assert_eq!(venue.feeding().await, 1);
    };
    tokio::select! {
        item = feeds.next() => panic!("{item:?}"),
        () = outage => {}
    }
    touch_each(&venue.group, &mut feeds).await;
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_is_linearizable_and_comes_from_a_follower_only_while_no_observer_keeps_up() {
    let (mut venue, me) = (Venue::start(1).await, alice().public());
    for (total, delay) in (1..).zip([0, 100, 5_000].map(Duration::from_millis)) {
        assert_eq!(venue.metric(0, "follower_snapshots_total").await, 0.0);
        venue.group.observers.iter().for_each(|it| it.machine.set_job_delay(delay..delay + PROMPT));
        venue.group.run(&alice(), add(me, 1)).await;
        let mut feed = venue.follow(0, Request::Subscribe { topic: topic(), resume: None }).await;
        assert_eq!(snapshot(&mut feed).await, (0, counter(total)));
    }
    venue.group.observers.iter_mut().for_each(|it| it.kill());
    let mut feed = venue.follow(0, Request::Subscribe { topic: topic(), resume: None }).await;
    assert_eq!(snapshot(&mut feed).await, (0, counter(3)));
    assert_eq!(venue.metric(0, "follower_snapshots_total").await, 2.0);
}

#[tokio::test(start_paused = true)]
async fn a_server_that_has_just_started_replays_what_came_before() {
    let (mut venue, me) = (Venue::start(1).await, alice().public());
    let seen = venue.group.run(&alice(), add(me, 1)).await;
    venue.group.run(&alice(), add(me, 2)).await;
    venue.servers[0].kill();
    pass(1_000).await;
    venue.servers[0].start();
    pass(1_000).await;
    let from = Resume { sequence: 4, block: seen.block, stamp: Some(seen.stamp) };
    let mut feed = venue.follow(0, Request::Resume { topic: topic(), from }).await;
    let (position, events) = update(&mut feed).await;
    assert_eq!((position.sequence, events), (5, vec![counted(me, 3)]));
}

#[tokio::test(start_paused = true)]
async fn a_replica_with_no_feeds_keeps_few_events_and_still_replays_ten_seconds() {
    let (venue, me) = (Venue::start(1).await, alice().public());
    let seen = venue.group.run(&alice(), add(me, 1)).await;
    venue.group.run(&alice(), add(me, 2)).await;
    venue.group.run(&wire::SecretKey::from_phrase("busy"), breaches(1 << 18)).await;
    pass(3_000).await;
    let follower = venue.group.connect(venue.group.ranks().await[1]).await;
    let is_kept = async |server: &Connection| match server.call(&Request::Mark).await {
        Some(Response::Mark(mark)) => mark.replayable_after <= seen.block,
        other => panic!("{other:?} is no mark"),
    };
    assert!(!is_kept(&follower).await && is_kept(&venue.connect(0).await).await);

    let from = Resume { sequence: 4, block: seen.block, stamp: Some(seen.stamp) };
    let mut feed = follower.subscribe(0, &Request::Resume { topic: topic(), from }, Overflow::Wait);
    let (position, events) = update(&mut feed).await;
    assert_eq!((position.sequence, events), (5, vec![counted(me, 3)]));
    pass(2_000).await;
    assert!(is_kept(&follower).await);
}

#[tokio::test(start_paused = true)]
async fn a_server_that_was_cut_off_for_longer_than_replicas_keep_blocks_starts_again() {
    let (venue, me) = (Venue::start(1).await, alice().public());
    let mut feed = venue.follow(0, Request::Subscribe { topic: topic(), resume: None }).await;
    let Response::Snapshot { at, .. } = next(&mut feed).await else { panic!() };
    let (group, server) = (&venue.group, &venue.servers[0].machine);
    let role = async || match venue.connect(0).await.call(&Request::Status).await {
        Some(Response::Status(status)) => status.role,
        other => panic!("{other:?} is not a status"),
    };
    group.seats.iter().for_each(|it| group.world.cut(&it.machine, server));
    assert!(matches!(next(&mut feed).await, Response::Refused(Refusal::Unavailable { .. })));
    assert_eq!(role().await, Role::CatchingUp);
    group.run(&alice(), add(me, 1)).await;
    pass(15_000).await;
    group.world.heal();
    pass(5_000).await;
    assert_eq!(role().await, Role::Follower);
    let mut feed =
        venue.follow(0, Request::Resume { topic: topic(), from: Resume::after(0, at) }).await;
    assert_eq!(snapshot(&mut feed).await, (1, counter(1)));
}

#[tokio::test(start_paused = true)]
async fn only_a_listed_feed_server_may_read_every_event() {
    let venue = Venue::start(1).await;
    let (config, replica) = (&venue.servers[0].config, venue.group.client.identities()[0]);
    let (observer, origin) =
        (fixtures::observer(LedgerId::VENUE, 0).0, (config.deployment.id, VENUE));
    for (key, is_served) in
        [(None, false), (Some(&observer), false), (Some(&config.identity), true)]
    {
        let connection = venue.group.connect(0).await;
        if let Some(key) = key {
            connection.identify(key, origin, replica).await.unwrap();
        }
        let mut events = connection.subscribe(0, &Request::Events { after: None }, Overflow::Wait);
        assert_eq!(matches!(next(&mut events).await, Response::Events(_)), is_served);
    }
}

/// Reads the feed of a counter that rises by one, until it is at `last`.
async fn count_to(mut feed: client::Feed, account: Key, last: u64) {
    let mut total = 0;
    while total < last {
        match feed.next().await.unwrap() {
            FeedItem::Update { events, .. } => {
                total += 1;
                assert_eq!(events, [counted(account, total)]);
            }
            FeedItem::Snapshot { view: View::Holdings(it), .. } => {
                assert_eq!((total, it.balances[0].free.0), (0, 0), "a second snapshot");
            }
            other => panic!("{other:?}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn feeds_have_no_gap_and_no_repeat_amid_stalls_cuts_and_restarts_of_every_role() {
    const UPDATES: u64 = 600;
    for seed in 0..4 {
        println!("seed {seed}");
        let (mut venue, random, me) =
            (Venue::start(seed).await, Random::from_seed(seed), alice().public());
        let read =
            |_| tokio::spawn(count_to(venue.group.client.separate().feed(topic()), me, UPDATES));
        let readers = [(); 3].map(read);
        pass(500).await;
        for sent in 0..UPDATES {
            let (seat, index) =
                (random.range(0..KEYS as u64) as usize, random.range(0..2) as usize);
            let Venue { group, servers } = &mut venue;
            match sent % 150 {
                20 => (0..=seat).for_each(|it| {
                    group.world.cut(&group.seats[it].machine, &servers[index].machine)
                }),
                40 => group
                    .world
                    .cut(&group.seats[group.leader().await].machine, &group.seats[seat].machine),
                60 => group.world.heal(),
                70 | 80 => {
                    servers[index].kill();
                    servers[index].start();
                }
                90 => {
                    group.observers[index].kill();
                    group.observers[index].start();
                }
                120 => {
                    let leader = group.leader().await;
                    group.seats[leader].kill();
                    group.seats[leader].start();
                }
                _ if sent % 5 == 0 => venue.stall(seat, *random.pick(&[PROMPT, PROMPT, STALL / 2])),
                _ => {}
            }
            venue.group.run(&alice(), add(me, 1)).await;
            pass(20).await;
        }
        for reader in readers {
            timeout(Duration::from_secs(20), reader).await.expect("a feed has stopped").unwrap();
        }
    }
}
