//! Signed results and reads over HTTP and the WebSocket, checked by hand as `docs/signing.md` says.

use std::collections::BTreeSet;

use futures::future::join_all;
use http_body_util::{BodyExt, Full};

use super::*;

fn parsed<T: serde::de::DeserializeOwned>(value: &Value) -> T {
    serde_json::from_value(value.clone()).unwrap()
}

fn text_of(answer: &Value) -> &[u8] {
    answer["text"].as_str().unwrap_or_else(|| panic!("{answer} is not signed")).as_bytes()
}

fn fold(leaf: Hash, answer: &Value) -> Hash {
    let path: Vec<Hash> = parsed(&answer["path"]);
    path.iter().fold(leaf, |own, it| Hash::of(&[&[1], &own.0.min(it.0), &own.0.max(it.0)]))
}

/// The text of `answer`, if a replica of `ledger` has signed these `parts` after `tag`.
fn checked(rig: &Rig, ledger: LedgerId, answer: &Value, tag: &[u8], parts: &[&[u8]]) -> Value {
    let (deployment, replica) = (rig.site().deployment(), parsed::<Key>(&answer["replica"]));
    let bytes = [tag, &deployment.id.0, &ledger.0.to_le_bytes(), &parts.concat()].concat();
    assert!(deployment.ledgers[ledger.index()].replicas.iter().any(|it| it.identity == replica));
    assert!(replica.verifies(&bytes, &parsed(&answer["signature"])), "{answer}");
    serde_json::from_slice(text_of(answer)).unwrap()
}

fn receipt_in(rig: &Rig, signed: &Value, answer: &Value) -> Value {
    let command = parsed::<Signed>(signed).command;
    let root = fold(Hash::of(&[&[0, 1], &command.id().digest.0, text_of(answer)]), answer);
    checked(rig, command.ledger, answer, b"tidewater/results/1\0", &[&root.0])
}

fn read_in(rig: &Rig, ledger: LedgerId, request: &Value, answer: &Value) -> Value {
    let root = fold(Hash::of(&[&[0], &parsed::<Nonce>(&request["nonce"]).0]), answer);
    let how = [(request["consistency"] == "committed").into(), 1];
    let query = Hash::of(&[request["query"].as_str().unwrap().as_bytes()]);
    let parts = [&root.0[..], &how, &query.0, &Hash::of(&[text_of(answer)]).0];
    checked(rig, ledger, answer, b"tidewater/read/1\0", &parts)
}

/// Sends a command with this value of the header that asks for a signature.
async fn submit(web: &mut Web, signed: &Value, asks: &str) -> (u16, Value) {
    let request = hyper::Request::post("/v1/commands").header("host", &web.address);
    let request = request.header("tidewater-signed", asks).body(Full::from(signed.to_string()));
    let response = web.ask(request.unwrap()).await;
    let (status, body) = (response.status().as_u16(), response.collect().await.unwrap());
    (status, serde_json::from_slice(&body.to_bytes()).unwrap())
}

#[tokio::test]
async fn a_success_a_refusal_and_a_resend_are_signed_only_for_those_who_ask() {
    let (rig, mut web) = open().await;
    rig.funded("alice", 100).await;
    let lock = json!({"type": "lock", "asset": 0, "amount": "60", "life": "1day"});
    for (status, field) in [(200, "done"), (409, "error")] {
        let body = signed(&rig, &mut web, "alice", SALTMARSH, lock.clone()).await;
        let first = submit(&mut web, &body, "true").await;
        let again = submit(&mut web, &body, "true").await;
        let plain = submit(&mut web, &body, "false").await;
        assert_eq!((first.0, again.0, plain.0), (200, 200, status));
        let receipt = receipt_in(&rig, &body, &first.1);
        assert_eq!(receipt, receipt_in(&rig, &body, &again.1));
        assert_eq!((&receipt[field], &receipt["block"]), (&plain.1[field], &plain.1["block"]));
        assert!(receipt[field].is_object());
        assert_eq!(submit(&mut web, &body, "yes").await.0, 400);
    }
    rig.finish().await;
}

#[tokio::test]
async fn the_receipts_of_one_block_share_one_signature() {
    const COUNT: usize = 200;
    let (rig, mut web) = open().await;
    let mut commands = vec![];
    for number in 0..COUNT {
        let action = json!({"type": "dead_mans_switch"});
        commands.push(signed(&rig, &mut web, &format!("trader {number}"), VENUE, action).await);
    }
    let mut socket = web.socket_at("/v1/feeds").await;
    for (id, signed) in commands.iter().enumerate() {
        let asks = id % 4 > 0;
        socket
            .send(json!({"type": "command", "id": id, "signed": signed, "signed_result": asks}))
            .await;
    }
    let (mut blocks, mut signatures) = (BTreeSet::new(), BTreeSet::new());
    for _ in 0..COUNT {
        let result = socket.next().await;
        let (id, body) = (parsed::<usize>(&result["id"]), &result["body"]);
        if id % 4 == 0 {
            assert!(body["block"].is_u64() && body["signature"].is_null(), "{body}");
            continue;
        }
        blocks.insert(receipt_in(&rig, &commands[id], body)["block"].as_u64());
        signatures.insert(body["signature"].to_string());
    }
    assert_eq!(signatures.len(), blocks.len());
    rig.finish().await;
}

#[tokio::test]
async fn readers_who_share_an_answer_each_have_it_signed_for_their_own_nonce() {
    let (rig, mut web) = open().await;
    let alice = rig.funded("alice", 100).await.key();
    let query = format!(r#"{{ "owner": "{alice}", "type": "holdings" }}"#);
    let read = async |number: u8| {
        let consistency = if number.is_multiple_of(2) { "linearizable" } else { "committed" };
        let request =
            json!({"query": query, "consistency": consistency, "nonce": Nonce([number; 16])});
        let answer =
            Web::open(&web.address).await.json("POST", "/v1/ledgers/1/read", &request).await.1;
        (read_in(&rig, SALTMARSH, &request, &answer), answer["path"] != json!([]))
    };
    becomes(true, async || {
        let reads = join_all((0..32).map(read)).await;
        assert_eq!(reads[0].0["value"]["balances"], json!([{"asset": 0, "free": "100"}]));
        reads.iter().any(|(_, is_shared)| *is_shared)
    })
    .await;

    let mut request = json!({"query": r#"{"type":"trades","market":99}"#, "nonce": Nonce([0; 16])});
    let (status, answer) = web.json("POST", "/v1/ledgers/0/read", &request).await;
    let refused = read_in(&rig, VENUE, &request, &answer);
    assert_eq!((status, &refused["error"]["code"]), (200, &json!("unknown_market")));
    request["query"] = json!(r#"{"type":"anything"}"#);
    assert_eq!(web.json("POST", "/v1/ledgers/0/read", &request).await.0, 400);
    rig.finish().await;
}

#[tokio::test]
async fn three_replicas_name_the_five_while_two_are_down() {
    let (rig, mut web) = open().await;
    let down = rig.leader_first(SALTMARSH).await;
    rig.cluster.kill(down[0]);
    rig.cluster.pause(down[1]);
    let nonce = Nonce([5; 16]);
    let (status, evidence) =
        web.json("POST", "/v1/ledgers/1/replicas", json!({"nonce": nonce})).await;
    assert_eq!((status, &evidence["mandates"]), (200, &json!([])), "{evidence}");
    let asked =
        json!({"query": r#"{"type":"ledger"}"#, "consistency": "committed", "nonce": nonce});
    let mut signers = BTreeSet::new();
    for answer in evidence["answers"].as_array().unwrap() {
        let listed = &read_in(&rig, SALTMARSH, &asked, answer)["value"]["replicas"];
        assert_eq!(*listed, json!(rig.site().deployment().ledgers[1].replicas));
        signers.insert(answer["replica"].to_string());
    }
    assert_eq!(signers.len(), QUORUM);
}
