//! Feeds: snapshots, numbering, and resuming elsewhere.

use client::{FeedItem, Subscription};
use wire::stream::{FeedPosition, Request, Response};
use wire::{Event, Key, Topic, View};

use crate::group::{Group, next};
use crate::notebook::{add, counted, counter};
use crate::{alice, pass, until};

async fn follow(group: &Group, seat: usize, resume: Option<FeedPosition>) -> Subscription {
    let topic = Topic::Account { account: alice().public() };
    group.subscribe(seat, Request::Subscribe { topic, resume }).await
}

async fn snapshot(feed: &mut Subscription) -> (u64, View) {
    match next(feed).await {
        Response::Snapshot { sequence, view, .. } => (sequence, view),
        other => panic!("{other:?} is not a snapshot"),
    }
}

async fn update(feed: &mut Subscription) -> (FeedPosition, Vec<Event>) {
    match next(feed).await {
        Response::Update { sequence, at, events } => {
            (FeedPosition { sequence, block: at.number }, events)
        }
        other => panic!("{other:?} is not an update"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_resumes_on_another_replica_with_no_gap_and_nothing_twice() {
    let (mut group, me) = (Group::home().await, alice().public());
    let [leader, follower, ..] = group.ranks().await;
    group.run(&alice(), add(me, 1)).await;
    let mut feed = follow(&group, leader, None).await;
    assert_eq!(snapshot(&mut feed).await, (0, counter(1)));
    let block = group.run(&alice(), add(me, 2)).await.block;
    let seen = FeedPosition { sequence: 1, block };
    assert_eq!(update(&mut feed).await, (seen, vec![counted(me, 3)]));

    group.seats[leader].kill();
    let block = group.run(&alice(), add(me, 4)).await.block;
    let mut feed = follow(&group, follower, Some(seen)).await;
    assert_eq!(
        update(&mut feed).await,
        (FeedPosition { sequence: 2, block }, vec![counted(me, 7)])
    );
    let block = group.run(&alice(), add(me, 8)).await.block;
    assert_eq!(
        update(&mut feed).await,
        (FeedPosition { sequence: 3, block }, vec![counted(me, 15)])
    );
}

#[tokio::test(start_paused = true)]
async fn a_feed_that_resumes_too_late_gets_a_snapshot_with_the_next_number() {
    let (group, me) = (Group::home().await, alice().public());
    let block = group.run(&alice(), add(me, 1)).await.block;
    group.run(&alice(), add(me, 2)).await;
    pass(11_000).await;
    let mut feed = follow(&group, 2, Some(FeedPosition { sequence: 41, block })).await;
    assert_eq!(snapshot(&mut feed).await, (42, counter(3)));
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_is_cut_off_ends_its_feeds() {
    let group = Group::home().await;
    let [_, follower, ..] = group.ranks().await;
    let mut feed = follow(&group, follower, None).await;
    snapshot(&mut feed).await;
    group.isolate(follower);
    assert!(matches!(next(&mut feed).await, Response::Refused(it) if it.code() == "unavailable"));
}

#[tokio::test(start_paused = true)]
async fn feeds_that_start_amid_traffic_each_add_up_and_are_freed_with_their_connection() {
    let group = Group::home().await;
    let account = |tag: u64| Key([tag as u8; 32]);
    let mut feeds = group.client.feeds();
    let traffic = async {
        for _ in 0..10 {
            let round = (10..60).map(async |tag| group.run(&alice(), add(account(tag), 1)).await);
            futures::future::join_all(round).await;
        }
    };
    let following = async {
        let (mut totals, mut updates) = (std::collections::BTreeMap::new(), 0);
        for tag in 10..60 {
            feeds.add(tag, Topic::Account { account: account(tag) });
            pass(1).await;
        }
        while totals.len() < 50 || totals.values().any(|total| *total < 10) {
            let (tag, item) = feeds.next().await;
            match item.unwrap() {
                FeedItem::Snapshot { view: View::Holdings(holdings), .. } => {
                    assert_eq!(totals.insert(tag, holdings.balances[0].free.0), None);
                }
                FeedItem::Update { events, .. } => {
                    let total = totals.get_mut(&tag).unwrap();
                    (*total, updates) = (*total + 1, updates + 1);
                    assert_eq!(events, [counted(account(tag), *total)]);
                }
                other => panic!("{other:?}"),
            }
        }
        assert!((1..500).contains(&updates), "some feeds started amid the traffic");
    };
    tokio::join!(traffic, following);
    let open = async || {
        let gauges = futures::future::join_all((0..5).map(|seat| group.metric(seat, "feeds")));
        gauges.await.into_iter().sum::<f64>()
    };
    until("the feeds are counted", async || (open().await == 50.0).then_some(())).await;
    drop(feeds);
    until("the feeds are freed", async || (open().await == 0.0).then_some(())).await;
}
