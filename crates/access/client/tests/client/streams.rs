//! Feeds and records miss nothing, or say so.

use futures::FutureExt;
use tidewater_client::{Feed, FeedItem, Options, Overflow};
use tokio::time::sleep;
use wire::stream::Request;
use wire::*;

use crate::scripted::*;

fn describe(item: FeedItem) -> String {
    match item {
        FeedItem::Snapshot { sequence, .. } => format!("snapshot {sequence}"),
        FeedItem::Update { sequence, .. } => sequence.to_string(),
    }
}

async fn read(feed: &mut Feed, count: usize) -> Vec<String> {
    let mut items = vec![];
    for _ in 0..count {
        items.push(describe(feed.next().await.unwrap()));
    }
    items
}

#[tokio::test(start_paused = true)]
async fn a_feed_resumes_across_a_failover_and_starts_over_after_a_gap() {
    let replicas = Scripted::start().await;
    let mut feed = replicas.connect(Options::default()).feed(Topic::Prices);
    assert_eq!(read(&mut feed, 1).await, ["snapshot 0"]);
    replicas.script().moods[0] = Mood::CutOff;
    replicas.elect(1);
    replicas.script().block = 3;
    assert_eq!(read(&mut feed, 3).await, ["1", "2", "3"]);
    replicas.script().skip = Some(5);
    replicas.script().block = 7;
    assert_eq!(read(&mut feed, 2).await, ["4", "snapshot 7"]);
}

#[tokio::test(start_paused = true)]
async fn a_slow_reader_holds_up_no_command_and_loses_no_update() {
    let replicas = Scripted::start().await;
    let venue = replicas.connect(Options::default());
    let mut feed = venue.feed(Topic::Prices);
    read(&mut feed, 1).await;
    replicas.script().block = 3_000;
    sleep(100 * MS).await;
    assert_eq!(venue.execute(&trader(), ACTION).await, Ok(Done::Accepted));
    assert_eq!(
        read(&mut feed, 3_000).await,
        (1..=3_000).map(|it| it.to_string()).collect::<Vec<_>>()
    );
}

#[tokio::test(start_paused = true)]
async fn feeds_on_a_follower_leave_it_when_it_is_paused() {
    let replicas = Scripted::start().await;
    replicas.script().moods[2..].fill(Mood::Paused);
    let mut feeds = replicas.connect(Options::default()).follower().feeds();
    (0..2).for_each(|tag| feeds.add(tag, Topic::Prices));
    let mut read_both = async || {
        let mut items = [feeds.next().await, feeds.next().await]
            .map(|(tag, item)| (tag, describe(item.unwrap())));
        items.sort();
        items
    };
    assert_eq!(read_both().await, [(0, "snapshot 0".into()), (1, "snapshot 0".into())]);
    replicas.script().moods = [Mood::Well, Mood::Paused, Mood::Well, Mood::Well, Mood::Well];
    replicas.script().block = 1;
    let began = tokio::time::Instant::now();
    assert_eq!(read_both().await, [(0, "1".into()), (1, "1".into())]);
    assert!(began.elapsed() < 1_000 * MS, "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_reader_of_many_feeds_gets_thousands_of_updates_in_one_turn() {
    let replicas = Scripted::start().await;
    let mut feeds = replicas.connect(Options::default()).feeds();
    feeds.add(0, Topic::Prices);
    feeds.next().await.1.unwrap();
    replicas.script().block = 5_000;
    sleep(100 * MS).await;
    let ready = std::iter::from_fn(|| feeds.next().now_or_never());
    assert_eq!(ready.count(), 5_000);
}

#[tokio::test(start_paused = true)]
async fn a_set_of_feeds_notices_a_gap_among_updates_that_came_together() {
    let replicas = Scripted::start().await;
    let mut feeds = replicas.connect(Options::default()).feeds();
    feeds.add(0, Topic::Prices);
    feeds.next().await.1.unwrap();
    replicas.script().skip = Some(4);
    replicas.script().block = 7;
    sleep(100 * MS).await;
    for expected in ["1", "2", "3", "snapshot 7"] {
        assert_eq!(describe(feeds.next().await.1.unwrap()), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_that_is_replaced_in_its_set_gives_none_of_the_updates_that_had_come() {
    let replicas = Scripted::start().await;
    let mut feeds = replicas.connect(Options::default()).feeds();
    feeds.add(0, Topic::Prices);
    feeds.next().await.1.unwrap();
    replicas.script().block = 7;
    sleep(100 * MS).await;
    assert_eq!(describe(feeds.next().await.1.unwrap()), "1");
    feeds.add(0, Topic::Links);
    assert_eq!(describe(feeds.next().await.1.unwrap()), "snapshot 7");
}

#[tokio::test(start_paused = true)]
async fn records_come_from_whichever_replica_has_the_next_one() {
    let replicas = Scripted::start().await;
    let mut records = replicas.connect(Options::default()).records(0);
    replicas.script().skip = Some(7);
    for well in 0..KEYS {
        replicas.script().moods = std::array::from_fn(|seat| match seat {
            _ if seat == well => Mood::Well,
            0 | 1 => Mood::CutOff,
            _ => Mood::Paused,
        });
        replicas.script().block += 10;
        for number in 1..=10 {
            assert_eq!(records.next().await.unwrap().number, 10 * well as u64 + number);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn records_are_gone_only_when_every_replica_has_pruned_them() {
    let replicas = Scripted::start().await;
    let venue = replicas.connect(Options::default());
    replicas.script().block = 30;
    replicas.script().pruned = [20, 20, 20, 10, 20];
    assert_eq!(venue.records(10).next().await.unwrap().number, 11);
    assert_eq!(venue.records(9).next().await, Err(Refusal::RecordsGone { oldest: 10 }.into()));
}

#[tokio::test(start_paused = true)]
async fn records_are_gone_once_a_majority_has_pruned_them_and_the_rest_stay_silent() {
    let replicas = Scripted::start().await;
    let venue = replicas.connect(Options::default());
    replicas.script().block = 30;
    replicas.script().pruned = [20, 15, 20, 0, 0];
    replicas.script().moods[3] = Mood::Paused;
    replicas.kill(4);
    let (mut records, began) = (venue.records(9), tokio::time::Instant::now());
    let next = tokio::time::timeout(40_000 * MS, records.next()).await;
    assert_eq!(next.unwrap(), Err(Refusal::RecordsGone { oldest: 15 }.into()));
    assert!(began.elapsed() >= 10_000 * MS, "a replica that restarts is waited for");

    replicas.kill(2);
    assert!(tokio::time::timeout(60_000 * MS, venue.records(9).next()).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn records_are_read_from_the_leader_only_if_no_follower_has_them() {
    let replicas = Scripted::start().await;
    let venue = replicas.connect(Options::default());
    venue.now().await.unwrap();
    replicas.script().block = 30;
    for _ in 0..30 {
        assert_eq!(venue.records(29).next().await.unwrap().number, 30);
        assert_ne!(replicas.script().record_sender, 0);
    }
    replicas.script().pruned = [0, 20, 20, 20, 20];
    let mut records = venue.records(0);
    for number in 1..=30 {
        assert_eq!(records.next().await.unwrap().number, number);
    }
}

#[tokio::test(start_paused = true)]
async fn an_account_follower_says_when_events_were_lost() {
    let replicas = Scripted::start().await;
    let mut follower = replicas.client(Options::default()).follow(Key::FUND);
    assert!(!follower.next().await.unwrap().events_lost);
    replicas.script().skip = Some(1);
    replicas.script().block = 2;
    let change = tokio::time::timeout(5_000 * MS, follower.next()).await;
    assert!(change.unwrap().unwrap().events_lost);
}

#[tokio::test(start_paused = true)]
async fn records_fail_once_a_restore_has_undone_the_last_one() {
    for new_block in [10, 40] {
        let replicas = Scripted::start().await;
        let mut records = replicas.connect(Options::default()).records(29);
        replicas.script().block = 30;
        assert_eq!(records.next().await.unwrap().number, 30);
        replicas.script().skipped_terms = 1_000_000;
        replicas.script().block = new_block;
        let next = tokio::time::timeout(5_000 * MS, records.next()).await;
        assert!(next.unwrap().unwrap_err().to_string().contains("undid block 30"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_leaves_a_follower_that_falls_behind_without_falling_silent() {
    let replicas = Scripted::start().await;
    let follower = replicas.connect(Options::default()).follower();
    let mut stream =
        follower.connection().await.subscribe(0, &Request::Records { after: 0 }, Overflow::Wait);
    let mut is_served_for = async |tenths| {
        for _ in 0..tenths {
            replicas.script().block += 1;
            sleep(100 * MS).await;
            if stream.next().await.is_none() {
                return false;
            }
        }
        true
    };
    assert!(is_served_for(20).await);
    let seat = replicas.script().record_sender;
    replicas.script().lags[seat] = Span::seconds(1);
    assert!(!is_served_for(12).await);
}

#[tokio::test(start_paused = true)]
async fn a_resumed_reader_of_records_passes_a_restore_only_from_a_block_that_was_kept() {
    let replicas = Scripted::start().await;
    let venue = replicas.connect(Options::default());
    replicas.script().block = 40;
    replicas.script().skipped_terms = 1_000_000;
    for (restore, is_kept) in [((20, 21), false), ((20, 31), false), ((30, 31), true)] {
        replicas.script().restore = Some(restore);
        match venue.resume_records(30, 1).next().await {
            Ok(record) => assert!(is_kept && record.number == 31, "{restore:?}"),
            Err(error) => assert!(!is_kept && error.to_string().contains("undid block 30")),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_of_records_passes_on_a_final_refusal() {
    let (ledger, refusal) = (Scripted::start().await, Refusal::invalid("upgrade this program"));
    ledger.script().refusals = vec![refusal.clone()];
    ledger.script().block = 1;
    let mut records = ledger.connect(Options::default()).records(0);
    assert_eq!(records.next().await, Err(refusal.into()));
}
