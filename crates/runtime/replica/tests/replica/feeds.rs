//! Feeds: snapshots, numbering, and resuming elsewhere.

pub mod backlogs;
mod faults;
mod servers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use client::{FeedItem, Feeds, Overflow, Subscription};
use tidewater_replica::limits::*;
use tokio::time::Instant;
use wire::stream::{Consistency, FeedPosition, Request, Response};
use wire::{Event, KEYS, Key, SecretKey, Topic, View};

use crate::group::{Group, Seat, next};
use crate::notebook::{add, counted, counter, send_urgent};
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

/// Adds 1 and then 2, lets `meanwhile` happen, and resumes a feed from between the two.
async fn resumes_without_a_snapshot(meanwhile: impl AsyncFnOnce(&Group)) {
    let (group, me) = (Group::home().await, alice().public());
    let seen = group.run(&alice(), add(me, 1)).await.block;
    let missed = group.run(&alice(), add(me, 2)).await.block;
    meanwhile(&group).await;
    let last = group.run(&alice(), add(me, 4)).await.block;
    let mut feed =
        follow(&group, group.leader().await, Some(FeedPosition { sequence: 5, block: seen })).await;
    let live = group.run(&alice(), add(me, 8)).await.block;
    for (sequence, block, total) in [(6, missed, 3), (7, last, 7), (8, live, 15)] {
        let expected = (FeedPosition { sequence, block }, vec![counted(me, total)]);
        assert_eq!(update(&mut feed).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_resumes_across_a_long_stop_of_its_ledger() {
    resumes_without_a_snapshot(async |group| {
        (0..KEYS).for_each(|seat| group.isolate(seat));
        pass(30_000).await;
        group.world.heal();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_feed_resumes_across_a_very_large_block() {
    resumes_without_a_snapshot(async |group| {
        group.run(&alice(), send_urgent(1 << 18)).await;
        pass(2_000).await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn feeds_that_resume_from_far_back_amid_traffic_get_every_event_once() {
    // More than is replayed beside the live feeds, and for more feeds than the pool takes at once.
    const MISSED: u64 = 9_000;
    const LIVE: u64 = 20;
    let (group, me) = (Group::home().await, alice().public());
    let [_, follower, ..] = group.ranks().await;
    let add_one = async || group.run(&alice(), add(me, 1)).await.block;
    let seen = FeedPosition { sequence: 0, block: add_one().await };
    for _ in 0..MISSED / 500 {
        futures::future::join_all((0..500).map(|_| add_one())).await;
    }
    pass(100).await;
    group.seats[follower]
        .machine
        .set_job_delay(Duration::from_millis(9)..Duration::from_millis(10));
    let traffic = async {
        for _ in 0..LIVE {
            add_one().await;
        }
    };
    let read = async |delay| {
        pass(delay).await;
        let (mut feed, mut last, mut total) = (follow(&group, follower, Some(seen)).await, 0, 1);
        while total < 1 + MISSED + LIVE {
            let (FeedPosition { sequence, .. }, events) = update(&mut feed).await;
            assert_eq!(std::mem::replace(&mut last, sequence) + 1, sequence);
            for event in events {
                total += 1;
                assert_eq!(event, counted(me, total));
            }
        }
    };
    tokio::join!(traffic, futures::future::join_all([0, 3, 6, 9].map(read)));
}

#[tokio::test(start_paused = true)]
async fn a_feed_from_past_the_ledgers_last_block_gets_a_snapshot() {
    let (group, me) = (Group::home().await, alice().public());
    let block = group.run(&alice(), add(me, 1)).await.block + 2_000;
    let mut feed = follow(&group, 2, Some(FeedPosition { sequence: 41, block })).await;
    assert_eq!(snapshot(&mut feed).await, (42, counter(1)));
}

#[tokio::test(start_paused = true)]
async fn feeds_of_one_account_count_as_heavy_even_if_they_are_asked_for_together() {
    let group = Group::home().await;
    let (connection, topic) = (group.connect(2).await, Topic::Account { account: Key::FUND });
    let subscribe =
        |_| connection.subscribe(0, &Request::Subscribe { topic, resume: None }, Overflow::End);
    let (mut feeds, mut started): (Vec<_>, _) = ((0..4_000).map(subscribe).collect(), 0);
    for feed in &mut feeds {
        started += usize::from(matches!(next(feed).await, Response::Snapshot { .. }));
    }
    // A connection that is alone may hold four fifths of the limit.
    assert_eq!(started, LIGHT_FEEDS_MAX + (FEEDS_MAX * 4 / 5).div_ceil(HEAVY_FEED_WEIGHT));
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
    let account = |tag: u64| SecretKey::from_phrase(&tag.to_string()).public();
    let mut feeds = group.client.feeds();
    let traffic = async {
        for _ in 0..10 {
            let round = (10..60).map(async |tag| group.run(&alice(), add(account(tag), 1)).await);
            futures::future::join_all(round).await;
        }
    };
    let following = async {
        let (mut totals, mut updates) = (BTreeMap::new(), 0);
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

/// Feeds of 400 accounts on a follower, all quiet for longer than any replica can replay.
async fn quiet_feeds(group: &Group) -> (Feeds, usize) {
    let mut feeds = group.client.follower().feeds();
    (0..CROWD).for_each(|tag| feeds.add(tag, Topic::Account { account: member(tag) }));
    for _ in 0..CROWD {
        assert!(matches!(feeds.next().await.1, Ok(FeedItem::Snapshot { .. })));
    }
    pass(11_000).await;
    (feeds, feeding(group).await)
}

const CROWD: u64 = 400;

fn member(tag: u64) -> Key {
    SecretKey::from_phrase(&format!("member {tag}")).public()
}

/// The one running replica that has feeds.
async fn feeding(group: &Group) -> usize {
    until("one replica has every feed", async || {
        let mut seats = vec![];
        for seat in (0..KEYS).filter(|seat| group.seats[*seat].running.is_some()) {
            seats.extend((group.metric(seat, "feeds").await > 0.0).then_some(seat));
        }
        (seats.len() == 1).then(|| seats[0])
    })
    .await
}

/// Adds to each account in turn, and returns how long the last one's update took after its receipt.
async fn touch_each(group: &Group, feeds: &mut Feeds) -> Duration {
    let commands = async {
        for tag in 0..CROWD {
            group.run(&alice(), add(member(tag), 1)).await;
        }
        Instant::now()
    };
    let updates = async {
        let mut tags = BTreeSet::new();
        while tags.len() < CROWD as usize {
            let (tag, item) = feeds.next().await;
            let Ok(FeedItem::Update { sequence: 1, events, .. }) = item else { panic!("{item:?}") };
            assert_eq!(events, [counted(member(tag), 1)]);
            assert!(tags.insert(tag));
        }
        Instant::now()
    };
    let (answered, seen) = tokio::join!(commands, updates);
    seen.saturating_duration_since(answered)
}

#[tokio::test(start_paused = true)]
async fn feeds_leave_a_follower_that_lags_with_no_gap_and_no_snapshot() {
    let group = Group::home().await;
    let (mut feeds, slow) = quiet_feeds(&group).await;
    group.seats[slow].machine.set_job_delay(Duration::from_millis(20)..Duration::from_millis(21));
    assert!(touch_each(&group, &mut feeds).await < Duration::from_millis(25));
    assert!(![slow, group.leader().await].contains(&feeding(&group).await));
}

#[tokio::test(start_paused = true)]
async fn feeds_stay_on_a_follower_that_keeps_up() {
    let group = Group::home().await;
    let (mut feeds, first) = quiet_feeds(&group).await;
    touch_each(&group, &mut feeds).await;
    for _ in 0..20 {
        assert_eq!(feeding(&group).await, first);
        pass(250).await;
    }
}

#[tokio::test(start_paused = true)]
async fn quiet_feeds_need_no_snapshot_when_their_replica_dies_or_is_cut_off() {
    for dies in [true, false] {
        let mut group = Group::home().await;
        let (mut feeds, lost) = quiet_feeds(&group).await;
        if dies {
            group.seats[lost].kill()
        } else {
            group.isolate(lost)
        }
        touch_each(&group, &mut feeds).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_mark_never_passes_a_feed_that_still_waits_for_its_updates() {
    let (group, me) = (Group::home().await, alice().public());
    let block = group.run(&alice(), add(me, 1)).await.block;
    let missed = group.run(&alice(), add(me, 2)).await.block;
    pass(11_000).await;
    let connection = group.connect(2).await;
    let mark = async || match connection.call(&Request::Mark).await {
        Some(Response::Mark(mark)) => mark,
        other => panic!("{other:?} is not a mark"),
    };
    let (topic, resume) = (Topic::Account { account: me }, FeedPosition { sequence: 0, block });
    let request = Request::Subscribe { topic, resume: Some(resume) };
    let mut feed = connection.subscribe(0, &request, Overflow::End);
    let waiting = mark().await;
    assert_eq!(waiting.sent_through, block);
    assert!(waiting.replayable_after >= missed);
    snapshot(&mut feed).await;
    pass(10).await;
    assert!(mark().await.sent_through > waiting.replayable_after);
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_an_override_went_without_replays_and_reads_none_of_the_lost_blocks() {
    let (mut group, me) = (Group::home().await, alice().public());
    let kept = FeedPosition { sequence: 0, block: group.run(&alice(), add(me, 1)).await.block };
    pass(100).await;
    let backup = group.seats[0].machine.disk_image();
    group.run(&alice(), add(me, 1_000)).await;
    pass(100).await;
    [3, 4].into_iter().for_each(|seat| group.isolate(seat));
    group.seats[..3].iter_mut().for_each(Seat::kill);
    for seat in &mut group.seats[..3] {
        seat.machine.restore_disk(&backup);
        let host = seat.machine.start();
        seat.start_on(host.clone());
        pass(100).await;
        assert!(consensus::override_doubt(&host, "data".as_ref()).unwrap());
    }
    // The override closes the ledger for a minute.
    pass(70_000).await;
    let reopen = wire::Operation::Reopen { ledgers: 2, abandoned: vec![wire::LedgerId::VENUE] };
    group.operate(reopen).await.unwrap();
    group.run(&alice(), add(me, 2)).await.outcome.unwrap();

    // It has stopped its feeds by now, and has the lost block in memory.
    pass(1_500).await;
    group.world.heal();
    let mut answers = 0;
    for _ in 0..500 {
        match next(&mut follow(&group, 3, Some(kept)).await).await {
            Response::Refused(_) => {}
            Response::Snapshot { view, .. } if view == counter(3) => answers += 1,
            other => panic!("{other:?} is not of the ledger's history"),
        }
        if let Ok(view) = group.read(3, me, Consistency::Linearizable).await {
            assert_eq!(view, counter(3));
        }
        pass(5).await;
    }
    assert!(answers > 0);
}

#[tokio::test(start_paused = true)]
async fn a_resumed_feed_of_a_market_that_the_ledger_lacks_is_refused() {
    let (group, market) = (Group::home().await, wire::MarketId(9));
    let block = group.run(&alice(), add(alice().public(), 1)).await.block;
    for topic in [Topic::Book { market }, Topic::Trades { market }] {
        let resume = Some(FeedPosition { sequence: 1, block });
        let mut feed = group.subscribe(2, Request::Subscribe { topic, resume }).await;
        let answer = tokio::time::timeout(Duration::from_secs(5), next(&mut feed)).await;
        assert_eq!(answer, Ok(Response::Refused(wire::Refusal::WrongLedger)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_resumes_from_just_before_the_snapshot_that_its_replica_loaded() {
    let world = host::simulated::World::new(1);
    let mut group = Group::start(&world, crate::HOME, crate::frequent_snapshots()).await;
    let too_old = group.run(&alice(), add(alice().public(), 1)).await.block;
    pass(11_000).await;
    let (block, mut missed) = (group.run(&alice(), add(alice().public(), 1)).await.block, vec![]);
    for _ in 0..200 {
        missed.push(group.run(&alice(), add(alice().public(), 1)).await.block);
        pass(10).await;
    }
    let follower = group.ranks().await[1];
    group.seats[follower].kill();
    group.seats[follower].start();
    group.serving(follower).await;
    pass(1_000).await;
    let resume = |block| follow(&group, follower, Some(FeedPosition { sequence: 1, block }));
    let (mut late, mut feed) = (resume(too_old).await, resume(block).await);
    for block in missed {
        let item = next(&mut feed).await;
        assert!(matches!(item, Response::Update { at, .. } if at.number == block), "{item:?}");
    }
    assert!(matches!(next(&mut late).await, Response::Snapshot { .. }));
}
