//! The conflated book.

use std::time::Instant;

use super::web::Socket;
use super::*;

fn subscribe(market: u32, levels: u32) -> Value {
    let topic = json!({"type": "depth", "market": market, "levels": levels});
    json!({"type": "subscribe", "id": 7, "topic": topic})
}

/// Reads snapshots, which must be numbered from `sequence` on, until one has bids at these `prices`.
/// Returns the next number.
async fn bids_become(socket: &mut Socket, mut sequence: u64, prices: Value) -> u64 {
    loop {
        let message = socket.next().await;
        assert_eq!(json!([message["type"], message["sequence"]]), json!(["snapshot", sequence]));
        sequence += 1;
        if each(&message["view"]["value"]["bids"], "/price") == prices {
            return sequence;
        }
    }
}

#[tokio::test]
async fn readers_get_the_best_levels_at_most_ten_times_a_second() {
    let rig = Rig::steady(lasting_links).await;
    let (web, alice) = (start_gateway(&rig).await, rig.margined("alice", 100_000).await.0);
    let began = Instant::now();
    let (mut best, mut five) =
        (web.socket(subscribe(0, 1)).await, web.socket(subscribe(0, 5)).await);
    bids_become(&mut best, 0, json!([])).await;
    for price in [97; 60].into_iter().chain([98, 99]) {
        persist(|| alice.place(limit(Side::Buy, 1, price))).await.unwrap();
    }
    let sent = bids_become(&mut best, 1, json!(["99"])).await;
    assert!(u128::from(sent) <= 1 + began.elapsed().as_millis() / 100, "{sent} were sent");
    bids_become(&mut five, 0, json!(["99", "98", "97"])).await;
    assert_eq!(web.metric("topics").await, 1.0);

    // The level below comes into view, though no event names it.
    let bob = rig.margined("bob", 1_000).await.0;
    persist(|| bob.place(limit(Side::Sell, 1, 99))).await.unwrap();
    bids_become(&mut best, sent, json!(["98"])).await;

    let mut resumed = subscribe(0, 1);
    resumed["resume"] = json!({"sequence": 41, "block": 1, "stamp": 1});
    bids_become(&mut web.socket(resumed).await, 42, json!(["98"])).await;
    drop((best, five));
    becomes(0.0, || web.metric("topics")).await;

    for (market, levels, part) in [(0, 0, "1, 5, 10"), (0, 7, "1, 5, 10"), (999, 5, "no market")] {
        let refusal = web.socket(subscribe(market, levels)).await.next().await;
        assert_eq!(refusal["id"], 7);
        assert!(refusal["error"]["message"].as_str().unwrap().contains(part), "{refusal}");
    }
    rig.finish().await;
}

#[tokio::test]
async fn a_resumed_reader_gets_nothing_older_than_it_has_seen() {
    let rig = Rig::steady(lasting_links).await;
    let web = start_gateway(&rig).await;
    let mut steady = web.socket(subscribe(0, 1)).await;
    bids_become(&mut steady, 0, json!([])).await;
    let resume_from = async |stamp: u64| {
        let mut request = subscribe(0, 1);
        request["resume"] = json!({"sequence": 1, "block": 1, "stamp": stamp});
        web.socket(request).await.next().await["at"]["stamp"].as_u64().unwrap()
    };
    // Each account takes new blocks, and leaves the book and so the gateway's last look as they were.
    for name in ["alice", "bob", "carol"] {
        let trader = rig.margined(name, 100).await.0;
        let seen = trader.client().venue().overview().await.unwrap().at.stamp.0;
        assert!(resume_from(seen).await >= seen);
    }
    // A stamp that the venue never reaches does not hold the feed for good.
    assert!(resume_from(1 << 52).await < 1 << 52);
    rig.finish().await;
}
