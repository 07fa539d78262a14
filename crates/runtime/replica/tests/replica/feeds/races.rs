//! An account's updates at the venue come from whichever of two followers has them first.

use std::time::Duration;

use client::{Client, FeedItem};
use tidewater_replica::Options;
use tokio::time::Instant;
use wire::{KEYS, LedgerId, Topic};

use super::backlogs::start_gateway;
use crate::group::Group;
use crate::notebook::{add, counted};
use crate::{alice, until};

const STALL: Duration = Duration::from_millis(80);

async fn venue() -> (Group, Topic) {
    let world = host::simulated::World::new(1);
    let group = Group::start(&world, LedgerId::VENUE, Options::default()).await;
    (group, Topic::Account { account: alice().public() })
}

async fn feeding_pair(group: &Group) -> [usize; 2] {
    until("two replicas have the feed", async || {
        let mut seats = vec![];
        for seat in (0..KEYS).filter(|seat| group.seats[*seat].running.is_some()) {
            seats.extend((group.metric(seat, "feeds").await > 0.0).then_some(seat));
        }
        seats.try_into().ok()
    })
    .await
}

/// Stalls each of the feed's followers in turn, too briefly for a move. Then kills one, and does so again.
async fn check(mut group: Group, mut next: impl AsyncFnMut() -> FeedItem) {
    assert!(matches!(next().await, FeedItem::Snapshot { sequence: 0, .. }));
    let (me, mut total) = (alice().public(), 0);
    for _ in 0..2 {
        let pair = tokio::select! {
            pair = feeding_pair(&group) => pair,
            item = next() => panic!("{item:?} came twice"),
        };
        assert!(!pair.contains(&group.leader().await));
        for slow in pair {
            group.seats[slow].machine.set_job_delay(STALL..STALL + STALL / 8);
            group.run(&alice(), add(me, 1)).await;
            total += 1;
            let answered = Instant::now();
            let FeedItem::Update { sequence, events, .. } = next().await else {
                panic!("a snapshot")
            };
            assert_eq!((sequence, events), (total, vec![counted(me, total)]));
            assert!(answered.elapsed() < STALL / 8, "{:?}", answered.elapsed());
            group.seats[slow].machine.set_job_delay(Duration::ZERO..Duration::from_micros(1));
            assert!(tokio::time::timeout(25 * STALL, next()).await.is_err(), "it came twice");
        }
        group.seats[pair[0]].kill();
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_does_not_wait_for_a_follower_that_stalls() {
    let (group, topic) = venue().await;
    let mut feed = group.client.follower().feed(topic);
    check(group, async || feed.next().await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn a_set_of_feeds_does_not_wait_for_a_follower_that_stalls() {
    let (group, topic) = venue().await;
    let mut feeds = group.client.follower().feeds();
    feeds.add(7, topic);
    check(group, async || feeds.next().await.1.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn a_gateways_feed_does_not_wait_for_a_follower_that_stalls() {
    let (group, topic) = venue().await;
    let (_machine, gateway) = start_gateway(&group).await;
    let options = client::Options { gateway: Some(gateway), ..Default::default() };
    let client = Client::with_options(group.host.clone(), fixtures::deployment(1), options);
    let mut feed = client.venue().feed(topic);
    check(group, async || feed.next().await.unwrap()).await;
}
