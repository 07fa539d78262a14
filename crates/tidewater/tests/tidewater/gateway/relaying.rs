//! Relaying over HTTP and WebSocket.

use super::*;
use crate::relays::lock_ones;

const TO_VENUE: &str = "/v1/lanes/1/0/0";

#[tokio::test]
async fn a_backlog_is_listed_streamed_and_delivered_and_junk_is_refused_and_counted() {
    let (rig, mut web) = open().await;
    rig.cluster.kill(RELAY);
    let alice = rig.funded("alice", 1_101).await;
    lock_ones(&alice, 1_100).await;
    let waiting = async || each(&web.peek("/v1/lanes").await["lanes"], "/waiting");
    becomes(json!([1_100, 0, 0]), waiting).await;
    // The next call may read a follower with an older checkpoint, so these very proofs are kept.
    let proofs = std::cell::Cell::new(Value::Null);
    let ends = async || {
        let listed = web.peek(&format!("{TO_VENUE}/proofs")).await;
        proofs.set(listed["proofs"].clone());
        let count = |it: &Value| it["run"]["messages"].as_array().unwrap().len();
        (
            Vec::from_iter(listed["proofs"].as_array().unwrap().iter().map(count)),
            listed["more"].clone(),
        )
    };
    becomes((vec![1_024, 76], json!(false)), ends).await;
    let proofs = proofs.take();

    let mut forged = proofs[0].clone();
    forged["run"]["messages"][0] = forged["run"]["messages"][1].clone();
    for (body, code, fault, junk) in [
        (&proofs[1], "bad_proof", json!("gap"), 0.0),
        (&forged, "bad_proof", json!("wrong_root"), 1.0),
        (&json!({ "run": 1 }), "malformed", Value::Null, 2.0),
    ] {
        let (status, answer) = web.json("POST", "/v1/proofs", body).await;
        assert_eq!(
            (status, &answer["error"]["code"], &answer["error"]["fault"]),
            (400, &json!(code), &fault)
        );
        assert_eq!(web.metric("junk_total").await, junk);
    }
    for (run, applied, is_news) in [(0, 1_024, true), (1, 1_100, true), (1, 1_100, false)] {
        let applied = VERSION_MESSAGES + applied;
        let expected = json!({ "cursor": { "epoch": 0, "applied": applied }, "is_news": is_news });
        assert_eq!(web.json("POST", "/v1/proofs", &proofs[run]).await, (200, expected));
    }
    becomes(Amount::whole(1_100), || claimed(&alice)).await;

    let mut socket = web.socket_at(&format!("{TO_VENUE}/stream")).await;
    lock_ones(&alice, 1).await;
    let proof = loop {
        let proof = socket.next().await["proof"].take();
        if proof["run"]["messages"] != json!([]) {
            break proof;
        }
    };
    assert_eq!(proof["run"]["start"], VERSION_MESSAGES + 1_100);
    assert_eq!(web.json("POST", "/v1/proofs", proof).await.0, 200);
    becomes(Amount::whole(1_101), || claimed(&alice)).await;
    socket.send("hello").await;
    while socket.next().await["error"]["code"] != "malformed" {}

    for (route, status) in [
        ("1/0/1/proofs", 400),
        ("0/0/0/proofs", 400),
        ("9/0/0/proofs", 404),
        ("1/0/0/proofs?epoch=0", 400),
    ] {
        assert_eq!(web.json("GET", &format!("/v1/lanes/{route}"), "").await.0, status, "{route}");
    }
    rig.finish().await;
}
