//! Commands on the WebSocket.

use std::collections::BTreeMap;

use super::web::Socket;
use super::*;

fn command(id: u64, signed: &Value) -> Value {
    json!({"type": "command", "id": id, "signed": signed})
}

async fn answer(socket: &mut Socket, id: u64, signed: &Value) -> (u16, Value) {
    socket.send(command(id, signed)).await;
    let result = socket.next().await;
    assert_eq!(json!([result["type"], result["id"]]), json!(["result", id]));
    (result["status"].as_u64().unwrap() as u16, result["body"].clone())
}

#[tokio::test]
async fn a_command_gets_the_answer_that_http_gives() {
    let (rig, mut web) = open().await;
    rig.funded("alice", 100).await;
    let mut socket = web.socket_at("/v1/feeds").await;
    let lock = json!({"type": "lock", "asset": 0, "amount": "60", "life": "1day"});
    for (id, change, expected) in [
        (1, None, 200),
        (2, None, 409),
        (3, Some(("/command/action/amount", json!("1"))), 400),
        (4, Some(("/command/ledger", json!(60))), 404),
    ] {
        let mut body = signed(&rig, &mut web, "alice", SALTMARSH, lock.clone()).await;
        if let Some((field, value)) = change {
            *body.pointer_mut(field).unwrap() = value;
        }
        let on_socket = answer(&mut socket, id, &body).await;
        assert_eq!(on_socket.0, expected, "{on_socket:?}");
        assert_eq!(on_socket, web.json("POST", "/v1/commands", &body).await);
    }
    let (status, problem) = answer(&mut socket, 5, &json!({"command": 7})).await;
    assert_eq!((status, &problem["error"]["code"]), (400, &json!("malformed")));
    assert_eq!(web.metric("junk_total").await, 3.0);
    rig.finish().await;
}

#[tokio::test]
async fn commands_keep_their_order_beside_a_feed_and_through_a_change_of_leader() {
    const COUNT: u64 = 300;
    let (rig, mut web) = open().await;
    let (alice, ledger) = (rig.funded("alice", 100).await.key(), rig.ledger(SALTMARSH));
    let (key, now) = (SecretKey::from_phrase("alice"), ledger.now().await.unwrap());
    let sign = |action| {
        let deadline = now.after(Span::seconds(55));
        json!(Command { deadline, ..ledger.command(alice, action, now) }.sign(&key))
    };
    let lock = sign(Action::Lock { asset: SALT, amount: Amount::whole(40), life: DAY });
    let lien = web.json("POST", "/v1/commands", lock).await.1["done"]["lien"]["id"].take();
    let lien: LienId = serde_json::from_value(lien).unwrap();
    let topic = json!({"type": "account", "account": alice});
    let mut socket =
        web.socket(json!({"type": "subscribe", "id": 1, "ledger": 1, "topic": topic})).await;

    // An extension is refused if a longer one has run before it.
    for id in 1..=COUNT {
        if id == COUNT / 2 {
            rig.cluster.kill_all([rig.leader_first(SALTMARSH).await[0]]);
        }
        socket.send(command(id, &sign(Action::Extend { lien, life: Span::hours(24 + id) }))).await;
    }
    let (mut results, mut updates) = (BTreeMap::new(), 0);
    while results.len() < COUNT as usize || updates == 0 {
        let mut message = socket.next().await;
        match message["type"].as_str().unwrap() {
            "result" => _ = results.insert(message["id"].as_u64(), message["body"].take()),
            _ => updates += 1,
        }
    }
    for body in results.values() {
        assert!(body["block"].is_u64() && body["error"]["code"] != "expiry_not_later", "{body}");
    }
    assert!(results.values().is_sorted_by_key(|body| body["block"].as_u64()));
    rig.finish().await;
}
