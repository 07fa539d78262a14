//! Feeds over a WebSocket.

use cluster::Process;

use super::web::{Socket, scrape};
use super::*;

fn subscribe(topic: Value) -> Value {
    json!({"type": "subscribe", "id": 7, "topic": topic})
}

fn resume(topic: Value, last: &Value) -> Value {
    let resume = json!({"sequence": last["sequence"], "block": last["at"]["number"]});
    json!({"type": "subscribe", "id": 7, "topic": topic, "resume": resume})
}

fn book() -> Value {
    json!({"type": "book", "market": 0})
}

/// Checks that the next message is update `size`, and leaves that many bid at 99.
async fn bid_becomes(socket: &mut Socket, size: u64) -> Value {
    let message = socket.next().await;
    let level = json!({"type": "level", "market": 0, "side": "buy", "price": "99", "size": size.to_string()});
    let expected = json!({"id": 7, "sequence": size, "type": "update", "at": message["at"], "events": [level]});
    assert_eq!(message, expected);
    message
}

/// Reads on until an event is as `wanted`.
async fn event(socket: &mut Socket, wanted: impl Fn(&Value) -> bool) -> Value {
    loop {
        let message = socket.next().await;
        if let Some(event) =
            message["events"].as_array().into_iter().flatten().find(|it| wanted(it))
        {
            return event.clone();
        }
    }
}

#[tokio::test]
async fn a_feed_has_no_gap_when_each_replica_is_killed_in_turn() {
    let (rig, web) = open().await;
    let alice = rig.margined("alice", 10_000).await.0;
    let mut socket = web.socket(subscribe(book())).await;
    let snapshot = socket.next().await;
    assert_eq!(
        json!([snapshot["sequence"], snapshot["view"]]),
        json!([0, {"type": "book", "value": {"bids": [], "asks": []}}])
    );

    // The leader goes first, and one of the others is the follower that the gateway reads.
    let mut size = 0;
    for victim in rig.leader_first(VENUE).await {
        rig.cluster.kill(victim);
        for _ in 0..3 {
            persist(|| alice.place(limit(Side::Buy, 1, 99))).await.unwrap();
            size += 1;
            bid_becomes(&mut socket, size).await;
        }
        rig.cluster.start(victim).unwrap();
        let answering = async || {
            rig.ledger(VENUE)
                .statuses(PATIENCE)
                .await
                .iter()
                .flatten()
                .filter(|it| it.leader.is_some())
                .count()
        };
        becomes(KEYS, answering).await;
    }
    rig.finish().await;
}

#[tokio::test]
async fn a_gateway_reads_a_feed_server_and_has_no_gap_when_each_is_paused_or_killed() {
    let (rig, web) = open().await;
    let alice = rig.margined("alice", 10_000).await.0;
    let mut socket = web.socket(subscribe(book())).await;
    socket.next().await;
    let servers = rig.cluster.site().deployment().servers_of(VENUE).feed_servers;
    let is_feeding = async |index: usize| {
        scrape(&servers[index].metrics_address, "feed_server_feeds").await > Some(0.0)
    };
    becomes(true, async || is_feeding(0).await || is_feeding(1).await).await;
    let first = usize::from(is_feeding(1).await);
    let mut size = 0;
    let mut check = async || {
        persist(|| alice.place(limit(Side::Buy, 1, 99))).await.unwrap();
        size += 1;
        bid_becomes(&mut socket, size).await;
    };
    check().await;
    rig.cluster.pause(Process::FeedServer(first));
    check().await;
    becomes(true, || is_feeding(1 - first)).await;
    rig.cluster.kill(Process::FeedServer(1 - first));
    check().await;
    rig.cluster.resume(Process::FeedServer(first));
    becomes(true, || is_feeding(first)).await;
    check().await;
    rig.finish().await;
}

#[tokio::test]
async fn a_feed_resumes_after_a_reconnect_and_on_a_new_gateway() {
    let (rig, web) = open().await;
    let alice = rig.margined("alice", 10_000).await.0;
    let bid = async || persist(|| alice.place(limit(Side::Buy, 1, 99))).await.unwrap();
    let mut socket = web.socket(subscribe(book())).await;
    let start = socket.next().await;
    bid().await;
    let last = bid_becomes(&mut socket, 1).await;

    rig.cluster.kill(GATEWAY);
    bid().await;
    let web = start_gateway(&rig).await;
    let mut resumed = web.socket(resume(book(), &last)).await;
    bid_becomes(&mut resumed, 2).await;

    // This one is further back than the topic's shared log, and joins it once it has caught up.
    let mut older = web.socket(resume(book(), &start)).await;
    bid().await;
    for size in 1..=3 {
        bid_becomes(&mut older, size).await;
    }
    bid_becomes(&mut resumed, 3).await;
    becomes(1.0, || web.metric("topics")).await;
    rig.finish().await;
}

#[tokio::test]
async fn many_readers_share_one_subscription_that_none_can_spoil() {
    let (rig, web) = open().await;
    let alice = rig.margined("alice", 10_000).await.0;
    let far_ahead = json!({"sequence": u64::MAX, "at": {"number": u64::MAX}});
    let spoiler = web.socket(resume(book(), &far_ahead)).await;
    becomes(1.0, || web.metric("subscribers")).await;
    let mut readers = vec![];
    for _ in 0..100 {
        let mut socket = web.socket(subscribe(book())).await;
        assert_eq!(socket.next().await["type"], "snapshot");
        readers.push(socket);
    }
    persist(|| alice.place(limit(Side::Buy, 1, 99))).await.unwrap();
    for socket in &mut readers {
        bid_becomes(socket, 1).await;
    }
    assert_eq!([web.metric("subscribers").await, web.metric("topics").await], [101.0, 1.0]);

    readers[0].send(json!({"type": "unsubscribe", "id": 7})).await;
    becomes(100.0, || web.metric("subscribers")).await;
    drop((readers, spoiler));
    becomes(0.0, || web.metric("topics")).await;
    rig.finish().await;
}

#[tokio::test]
async fn a_trader_sees_its_lien_order_fill_margin_and_the_warning_to_renew() {
    let rig = Rig::with(|plan| plan.protocol.seizure_window = Span::seconds(600)).await;
    let web = start_gateway(&rig).await;
    let (maker, alice) = (rig.margined("maker", 100_000).await.0, rig.funded("alice", 1_100).await);
    let own = |topic: &str| json!({"type": topic, "account": alice.key()});
    let mut at_home = web
        .socket(json!({"type": "subscribe", "id": 7, "ledger": 1, "topic": own("account")}))
        .await;
    let mut account = web.socket(subscribe(own("account"))).await;
    let mut margin = web.socket(subscribe(own("margin"))).await;
    let mut trades = web.socket(subscribe(json!({"type": "trades", "market": 0}))).await;
    let mut prices = web.socket(subscribe(json!({"type": "prices"}))).await;
    for (socket, view) in [
        (&mut at_home, "holdings"),
        (&mut account, "account"),
        (&mut margin, "margin"),
        (&mut trades, "trades"),
        (&mut prices, "listings"),
    ] {
        assert_eq!(socket.next().await["view"]["type"], view);
    }

    alice.lock(SALT, Amount::whole(1_000), DAY).await.unwrap();
    assert_eq!(event(&mut at_home, |it| it["type"] == "lien").await["amount"], "1000");
    assert_eq!(event(&mut account, |it| it["type"] == "claim").await["claim"]["credit"], "980");
    trade(&maker, &alice, limit(Side::Sell, 10, 100)).await;
    assert_eq!(event(&mut account, |it| it["type"] == "order").await["change"], "opened");
    assert_eq!(event(&mut account, |it| it["type"] == "fill").await["fill"]["fee"], "0.15");
    assert_eq!(event(&mut trades, |_| true).await["size"], "10");

    rig.move_price(Price::whole(103)).await;
    event(&mut prices, |it| it["markets"][0]["price"] == "103").await;
    for sequence in 1.. {
        let message = margin.next().await;
        assert_eq!(message["sequence"], sequence);
        if message["view"]["value"]["equity"] == "1009.85" {
            break;
        }
    }

    let brief = alice.lock(SALT, Amount::whole(100), Span::seconds(902)).await.unwrap();
    let warning = event(&mut account, |it| it["claim"]["stage"] == "expiring").await;
    assert_eq!(warning["claim"]["lien"], json!(brief.id));
    rig.finish().await;
}

#[tokio::test]
async fn a_bad_message_gets_an_error_and_the_socket_carries_on() {
    let (rig, web) = open().await;
    let mut socket = web.socket(subscribe(json!({"type": "book", "market": 9}))).await;
    let error = |message: Value| json!([message["type"], message["id"], message["error"]["code"]]);
    assert_eq!(error(socket.next().await), json!(["error", 7, "unknown_market"]));
    socket.send(json!({"type": "subscribe", "id": 8, "ledger": 5, "topic": book()})).await;
    assert_eq!(error(socket.next().await), json!(["error", 8, "unknown_ledger"]));
    socket.send("{").await;
    assert_eq!(error(socket.next().await), json!(["error", null, "malformed"]));
    socket.send(subscribe(book())).await;
    let snapshot = socket.next().await;
    assert_eq!(snapshot["type"], "snapshot");
    socket.send(resume(json!({"type": "trades", "market": 9}), &snapshot)).await;
    assert_eq!(error(socket.next().await), json!(["error", 7, "unknown_market"]));
    rig.finish().await;
}

/// Asks for marks until one is this much later than `last`, with no other message between.
async fn mark_after(socket: &mut Socket, last: &Value, later: Span) -> Value {
    loop {
        socket.send(json!({"type": "mark"})).await;
        let mark = socket.next().await;
        assert_eq!(mark["type"], "mark");
        if mark["stamp"].as_u64() > last["at"]["stamp"].as_u64().map(|stamp| stamp + later.0) {
            return mark;
        }
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn a_feed_that_has_long_been_quiet_loses_nothing_in_a_reconnection() {
    let (rig, web) = open().await;
    let alice = rig.margined("alice", 10_000).await.0;
    let mut feed = through_gateway(&rig).venue().feed(Topic::Book { market: BTC });
    feed.next().await.unwrap();
    let mut socket = web.socket(subscribe(book())).await;
    let snapshot = socket.next().await;
    // A replica replays 10 s.
    let mark = mark_after(&mut socket, &snapshot, Span::seconds(11)).await;

    rig.cluster.kill(GATEWAY);
    persist(|| alice.place(limit(Side::Buy, 1, 99))).await.unwrap();
    let web = start_gateway(&rig).await;
    let resume = json!({"sequence": 0, "block": mark["block"], "stamp": mark["stamp"]});
    let request = json!({"type": "subscribe", "id": 7, "topic": book(), "resume": resume});
    bid_becomes(&mut web.socket(request).await, 1).await;
    assert!(matches!(feed.next().await, Ok(client::FeedItem::Update { sequence: 1, .. })));
    rig.finish().await;
}

#[tokio::test]
async fn each_ledger_on_a_socket_has_its_own_mark() {
    let (rig, web) = open().await;
    let (mut socket, mut snapshots) = (web.socket_at("/v1/feeds").await, vec![]);
    for ledger in [0, 1] {
        let topic = json!({"type": "account", "account": Key([7; 32])});
        socket
            .send(json!({"type": "subscribe", "id": ledger, "ledger": ledger, "topic": topic}))
            .await;
        snapshots.push(socket.next().await);
    }
    socket.send(json!({"type": "mark"})).await;
    for snapshot in snapshots {
        let mark = socket.next().await;
        assert_eq!(mark["ledger"], snapshot["id"]);
        assert!(mark["block"].as_u64() >= snapshot["at"]["number"].as_u64());
    }
    rig.finish().await;
}

/// A reader who knows no marks resumes from its last update, which only that topic's log covers.
#[tokio::test]
async fn a_topic_whose_readers_a_silence_ended_is_kept_until_they_can_return() {
    let (rig, web) = open().await;
    let mut socket = web.socket(subscribe(book())).await;
    socket.next().await;
    let stopped = rig.leader_first(VENUE).await;
    stopped.iter().for_each(|replica| rig.cluster.pause(*replica));
    assert_eq!(socket.next().await["error"]["code"], "unavailable");
    becomes(0.0, || web.metric("subscribers")).await;
    tokio::time::sleep(gateway::limits::UPDATES_KEPT).await;
    assert_eq!(web.metric("topics").await, 1.0);

    stopped.iter().for_each(|replica| rig.cluster.resume(*replica));
    becomes(0.0, || web.metric("topics")).await;
    rig.finish().await;
}

#[tokio::test]
async fn a_reader_whose_place_is_too_old_costs_no_other_its_updates() {
    let (rig, web) = open().await;
    let alice = rig.margined("alice", 10_000).await.0;
    let mut socket = web.socket(subscribe(book())).await;
    let old = socket.next().await;
    // A replica replays 10 s of heights, which fall behind the clock on a busy machine.
    let too_old_from = old["at"]["height"].as_u64().unwrap() + 110;
    let is_past = |it: &client::Result<wire::ReplicaStatus>| {
        it.as_ref().is_ok_and(|it| it.executed.height.0 > too_old_from)
    };
    becomes(true, async || rig.ledger(VENUE).statuses(PATIENCE).await.iter().all(is_past)).await;
    let mut last = mark_after(&mut socket, &old, Span::seconds(11)).await;
    let mut sequence = old["sequence"].clone();
    drop(socket);
    for _ in 0..5 {
        becomes(0.0, || web.metric("topics")).await;
        persist(|| alice.place(limit(Side::Buy, 1, 99))).await.unwrap();
        let mut socket = web.socket_at("/v1/feeds").await;
        for (id, at) in [(8, json!({"block": 1, "stamp": 1})), (7, last)] {
            let resume = json!({"sequence": sequence, "block": at["block"], "stamp": at["stamp"]});
            socket
                .send(json!({"type": "subscribe", "id": id, "topic": book(), "resume": resume}))
                .await;
        }
        // One reader may get several updates before the other's snapshot.
        let mut firsts = [Value::Null, Value::Null];
        while firsts.contains(&Value::Null) {
            let item = socket.next().await;
            let first = &mut firsts[usize::from(item["id"] == 8)];
            if first.is_null() {
                *first = item;
            }
        }
        assert_eq!([&firsts[0]["type"], &firsts[1]["type"]], ["update", "snapshot"], "{firsts:?}");
        assert_eq!(firsts[0]["sequence"], sequence.as_u64().unwrap() + 1);
        sequence = firsts[0]["sequence"].clone();
        last = json!({"block": firsts[0]["at"]["number"], "stamp": firsts[0]["at"]["stamp"]});
    }
    rig.finish().await;
}

#[tokio::test]
async fn a_crowd_that_resumes_together_shares_one_replay() {
    let (rig, web) = open().await;
    let alice = rig.margined("alice", 10_000).await.0;
    let start = web.socket(subscribe(book())).await.next().await;
    persist(|| alice.place(limit(Side::Buy, 1, 99))).await.unwrap();
    let last = bid_becomes(&mut web.socket(resume(book(), &start)).await, 1).await;
    becomes(0.0, || web.metric("topics")).await;
    alice.dead_mans_switch(None).await.unwrap();
    let mut newcomer = web.socket(subscribe(book())).await;
    newcomer.next().await;

    // They are behind the newcomer's snapshot, and have missed nothing.
    let mut crowd = web.socket_at("/v1/feeds").await;
    for id in 0..1_000 {
        let mut request = resume(book(), &last);
        request["id"] = id.into();
        crowd.send(request).await;
    }
    becomes([1_001.0, 1.0], async || [web.metric("subscribers").await, web.metric("topics").await])
        .await;
    persist(|| alice.place(limit(Side::Buy, 1, 99))).await.unwrap();
    for _ in 0..1_000 {
        let message = crowd.next().await;
        assert_eq!(json!([message["type"], message["sequence"]]), json!(["update", 2]));
    }
    rig.finish().await;
}

#[tokio::test]
async fn the_readers_of_one_margin_share_its_queries() {
    let (rig, web) = open().await;
    let topic = json!({"type": "margin", "account": rig.margined("alice", 100).await.0.key()});
    let mut socket = web.socket_at("/v1/feeds").await;
    for id in 0..2_000 {
        socket.send(json!({"type": "subscribe", "id": id, "topic": topic})).await;
        assert_eq!(socket.next().await["view"]["value"]["credit"], "98");
    }
    assert!(web.metric("query_seconds_count").await < 1_000.0);
    rig.finish().await;
}
