//! Commands, queries and errors over HTTP.

use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;

const COMMANDS: &str = "/v1/commands";

fn buy(size: &str, price: &str) -> Value {
    let kind = json!({"type": "limit", "price": price});
    json!({"type": "place", "order": {"market": 0, "side": "buy", "size": size, "kind": kind}})
}

#[tokio::test]
async fn a_command_runs_once_however_often_and_wherever_it_is_resent() {
    let (rig, mut web) = open().await;
    let alice = rig.funded("alice", 100).await.key();
    let lock = json!({"type": "lock", "asset": 0, "amount": "40.5", "life": "1day"});
    let lock = signed(&rig, &mut web, "alice", SALTMARSH, lock).await;
    let (status, first) = web.json("POST", COMMANDS, &lock).await;
    assert_eq!((status, &first["done"]["lien"]["remaining"]), (200, &json!("40.5")));

    rig.cluster.kill_all([GATEWAY, rig.leader_first(SALTMARSH).await[0]]);
    let mut web = start_gateway(&rig).await;
    let from_windows = format!("\u{feff}{lock:#}\n\n").replace('\n', "\r\n");
    assert_eq!(web.json("POST", COMMANDS, from_windows).await, (200, first.clone()));
    let holdings = web.get(&format!("/v1/ledgers/1/holdings/{alice}")).await;
    assert_eq!(holdings["value"]["balances"], json!([{"asset": 0, "free": "59.5"}]));
    assert!(holdings["at"]["number"].as_u64() >= first["block"].as_u64());

    let too_much = json!({"type": "lock", "asset": 0, "amount": "60", "life": "1day"});
    let too_much = signed(&rig, &mut web, "alice", SALTMARSH, too_much).await;
    let (status, refused) = web.json("POST", COMMANDS, &too_much).await;
    let message = "60 is needed and 59.5 is available";
    let error =
        json!({"code": "funds_short", "needed": "60", "available": "59.5", "message": message});
    assert_eq!((status, &refused["error"], &refused["retry"]), (409, &error, &json!("no")));
    rig.funded("alice", 100).await;
    assert_eq!(web.json("POST", COMMANDS, &too_much).await, (409, refused));
    rig.finish().await;
}

#[tokio::test]
async fn a_result_that_is_forgotten_is_never_reported_as_a_refusal() {
    let (rig, mut web) = open().await;
    rig.funded("alice", 100).await;
    let lock = json!({"type": "lock", "asset": 0, "amount": "40", "life": "1day"});
    let lock = signed(&rig, &mut web, "alice", SALTMARSH, lock).await;
    let first = web.json("POST", COMMANDS, &lock).await;
    assert_eq!(first.0, 200);

    let mut answer = first.clone();
    for _ in 0..1_000 {
        answer = web.json("POST", COMMANDS, &lock).await;
        if answer != first {
            break;
        }
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    }
    let (status, problem) = answer;
    assert_eq!((status, &problem["error"]["code"]), (410, &json!("outcome_forgotten")));
    assert_eq!((&problem["retry"], problem.get("block")), (&json!("check"), None));
    rig.finish().await;
}

#[tokio::test]
async fn a_deadline_that_is_too_far_off_is_no_refusal_and_runs_once_it_is_in_range() {
    let (rig, mut web) = open().await;
    rig.funded("alice", 100).await;
    let (ledger, key) = (rig.ledger(SALTMARSH), SecretKey::from_phrase("alice"));
    let lock = Action::Lock { asset: SALT, amount: Amount::whole(40), life: DAY };
    let mut command = ledger.sign(&key, lock).await.unwrap().command;
    let mut early = async |lead| {
        command.deadline = ledger.now().await.unwrap().after(DEADLINE_MAX).after(lead);
        json!(command.clone().sign(&key))
    };
    let (much_too_early, just_too_early) = (early(DAY).await, early(Span::seconds(1)).await);
    let (status, problem) = web.json("POST", COMMANDS, &much_too_early).await;
    assert_eq!((status, &problem["error"]["code"]), (425, &json!("deadline_too_far")));
    assert_eq!((&problem["retry"], problem.get("block")), (&json!("resend"), None));

    let mut status = status;
    while status == 425 {
        status = web.json("POST", COMMANDS, &just_too_early).await.0;
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    assert_eq!(status, 200);
    rig.finish().await;
}

#[tokio::test]
async fn a_query_shows_what_was_just_acknowledged_and_a_preview_changes_nothing() {
    let (rig, mut web) = open().await;
    let alice = rig.margined("alice", 10_000).await.0;
    for count in 1..=30 {
        persist(|| alice.place(limit(Side::Buy, 1, 99))).await.unwrap();
        let book = web.get("/v1/markets/0/book?depth=1").await;
        assert_eq!(book["value"]["bids"], json!([{"price": "99", "size": count.to_string()}]));
    }
    let account = format!("/v1/accounts/{}", alice.key());
    let batch = json!({"type": "trade", "instructions": [buy("10", "98"), buy("1", "98.001")]});
    let (_, preview) = web.json("POST", &format!("{account}/preview"), batch).await;
    // A tenth of the value at the mark, and the taker's fee at the orders' own prices.
    let initial = |when: &str| preview["value"][when]["margin"]["initial"].clone();
    assert_eq!([initial("before"), initial("after")], ["301.3365", "401.7775"], "{preview}");
    let refusal = &preview["value"]["done"]["results"][1]["refusal"];
    assert_eq!(refusal["message"], "the price must be a multiple of 0.01");
    assert_eq!(web.get(&format!("{account}/margin")).await["value"]["initial"], "301.3365");
    rig.finish().await;
}

#[tokio::test]
async fn every_bad_request_gets_a_stable_code_and_changes_nothing() {
    let (rig, mut web) = open().await;
    let alice = rig.funded("alice", 100).await;
    let lock = json!({"type": "lock", "asset": 0, "amount": "40", "life": "1day"});
    let good = signed(&rig, &mut web, "alice", SALTMARSH, lock).await;
    let with = |field: &str, value: Value| {
        let mut body = good.clone();
        *body.pointer_mut(field).unwrap() = value;
        body.to_string()
    };
    let (amount, none) = ("/command/action/amount", String::new);
    let cases = [
        ("POST", COMMANDS, "{\"command\":".to_owned(), 400, "malformed", "EOF"),
        ("POST", COMMANDS, "[".repeat(100_000), 400, "malformed", "could not be read"),
        ("POST", COMMANDS, format!("{good} x"), 400, "malformed", "trailing"),
        ("POST", COMMANDS, with(amount, json!(40)), 400, "malformed", "expected a string"),
        ("POST", COMMANDS, with(amount, json!("0.0000001")), 400, "malformed", "six decimals"),
        ("POST", COMMANDS, with("/signature", json!("ab")), 400, "malformed", "signature: "),
        ("POST", COMMANDS, with(amount, json!("41")), 400, "bad_signature", "signature"),
        ("POST", COMMANDS, with("/command/ledger", json!(7)), 404, "unknown_ledger", "7"),
        ("GET", COMMANDS, none(), 405, "wrong_method", "Allow"),
        ("POST", "/", none(), 405, "wrong_method", "Allow"),
        ("GET", "/v2/anything", none(), 404, "no_such_route", "openapi.json"),
        ("GET", "/v1/accounts/alice", none(), 400, "malformed", "64 hex digits"),
        ("GET", "/v1/markets/9/book", none(), 404, "unknown_market", "9"),
        ("GET", "/v1/risk?consistency=any", none(), 400, "malformed", "linearizable"),
        ("GET", "/v1/ledgers/0/supply", none(), 400, "wrong_ledger", "another ledger"),
        ("GET", "/v1/ledgers/Tidewater/supply", none(), 400, "wrong_ledger", "another ledger"),
        ("GET", "/v1/ledgers/moss/minimum-balances/0", none(), 404, "unknown_ledger", "name"),
        ("GET", "/v1/liquidations?limit=1001", none(), 400, "invalid", "1000"),
        ("GET", "/v1/receipts?liens=1-1,x", none(), 400, "malformed", "x"),
        ("GET", "/v1/receipts/5000", none(), 404, "unknown_receipt", "list"),
        ("GET", "/v1/feeds", none(), 400, "malformed", "WebSocket"),
    ];
    for (method, route, body, status, code, hint) in cases {
        let (found, problem) = web.json(method, route, body).await;
        let (error, retry) = (&problem["error"], problem["retry"].as_str());
        assert_eq!(
            (found, error["code"].as_str(), retry),
            (status, Some(code), Some("no")),
            "{route}: {problem}"
        );
        assert!(error["message"].as_str().unwrap().contains(hint), "{route}: {problem}");
    }

    let mut raw = tokio::net::TcpStream::connect(&web.address).await.unwrap();
    raw.write_all(b"POST /v1/commands HTTP/1.1\r\nContent-Length: 1048577\r\n\r\n").await.unwrap();
    let mut answer = String::new();
    raw.read_to_string(&mut answer).await.unwrap();
    assert!(answer.starts_with("HTTP/1.1 413") && answer.contains("body_too_large"), "{answer}");
    assert_eq!(free(&alice).await, Amount::whole(100));
    rig.finish().await;
}

#[tokio::test]
async fn what_is_in_flight_stale_or_unreachable_is_shown_as_such() {
    let (rig, mut web) = open().await;
    let (alice, lien) = rig.margined("alice", 1_000).await;
    becomes(json!(true), async || web.peek("/v1/status").await["healthy"].take()).await;

    rig.cluster.kill(RELAY);
    rig.link_becomes_fresh(false).await;
    rig.funded("alice", 200).await.top_up(lien, Amount::whole(200), None).await.unwrap();
    let route = format!("/v1/accounts/{}/collateral", alice.key());
    let moving = json!({"seizing": "0", "locking": "200", "releasing": "0", "extension": false});
    becomes(json!([[null, null], "1200", "1000", moving]), async || {
        let shown = web.peek(&route).await;
        let (errors, it) = (each(&shown["ledgers"], "/error"), &shown["liens"][0]);
        json!([errors, it["lien"]["remaining"], it["claim"]["amount"], it["in_flight"]])
    })
    .await;
    let link = async |web: &Web| {
        let link = web.peek("/v1/status").await["links"][0].take();
        json!([link["state"], link["backlog_to_venue"].as_u64().map(|backlog| backlog > 0)])
    };
    becomes(json!(["stale", true]), || link(&web)).await;

    let majority = rig.leader_first(SALTMARSH).await[..3].to_vec();
    rig.cluster.kill_all(majority.clone());
    becomes(json!(["stale", null]), || link(&web)).await;
    let saltmarsh = web.get("/v1/status").await["ledgers"][1].take();
    let silent = each(&saltmarsh["replicas"], "/status")
        .as_array()
        .unwrap()
        .iter()
        .filter(|it| it.is_null())
        .count();
    assert_eq!(
        (silent, saltmarsh["at"].is_null(), saltmarsh["error"].is_string()),
        (3, true, true)
    );
    let shown = web.get(&route).await["liens"][0].take();
    assert_eq!(
        json!([shown["lien"], shown["in_flight"], shown["claim"]["amount"]]),
        json!([null, null, "1000"])
    );
    assert_eq!(web.send("GET", "/health", "").await.0, 200);
    let holdings = format!("/v1/ledgers/1/holdings/{}?consistency=committed", alice.key());
    assert_eq!(each(&web.get(&holdings).await["value"]["liens"], "/id"), json!([lien]));

    majority.into_iter().chain([RELAY]).for_each(|process| rig.cluster.start(process).unwrap());
    becomes(json!(["fresh", false]), || link(&web)).await;
    rig.finish().await;
}

#[tokio::test]
async fn a_top_up_a_release_and_a_payout_in_flight_together_are_told_apart() {
    let rig = Rig::steady(lasting_links).await;
    let web = start_gateway(&rig).await;
    let ((alice, lien), (bob, _)) =
        (rig.margined("alice", 1_000).await, rig.margined("bob", 1_000).await);
    rig.funded("donor", 100).await.fund_pool(SALT, Amount::whole(100)).await.unwrap();
    trade(&alice, &bob, limit(Side::Buy, 10, 99)).await;
    trade(&alice, &bob, limit(Side::Sell, 10, 102)).await;
    let pool = async || rig.ledger(VENUE).risk().await.unwrap().value.assets[0].pool;
    becomes(Amount::whole(100), pool).await;

    rig.cluster.kill(RELAY);
    let payout = alice.payout(SALT, Usd::whole(20), Rate::ZERO).await.unwrap();
    alice.release(lien, Some(Amount::whole(30))).await.unwrap();
    rig.funded("alice", 200).await.top_up(lien, Amount::whole(200), None).await.unwrap();
    let route = format!("/v1/accounts/{}/collateral", alice.key());
    let shown = async |field: &str| {
        let shown = web.peek(&route).await;
        json!([each(&shown["ledgers"], "/error"), shown.pointer(field)])
    };
    let moving = json!({"seizing": "0", "locking": "200", "releasing": "30", "extension": false});
    becomes(json!([[null, null], moving]), || shown("/liens/0/in_flight")).await;
    let payouts = json!([{"id": payout.id, "asset": 0, "amount": payout.amount}]);
    becomes(json!([[null, null], payouts]), || shown("/payouts")).await;

    rig.cluster.start(RELAY).unwrap();
    becomes(Amount::whole(30) + payout.amount, || free(&alice)).await;
    becomes(json!([[null, null], []]), || shown("/payouts")).await;
    rig.finish().await;
}

#[tokio::test]
async fn orders_claims_and_liens_come_in_pages_that_a_change_does_not_shift() {
    let (rig, mut web) = open().await;
    let (alice, _) = rig.margined("alice", 1_000).await;
    rig.funded("alice", 2).await;
    for _ in 0..2 {
        alice.lock(SALT, Amount::whole(1), DAY).await.unwrap();
    }
    becomes(Amount::whole(1_002), || claimed(&alice)).await;
    let mut orders = vec![];
    for _ in 0..3 {
        orders.push(persist(|| alice.place(limit(Side::Buy, 1, 99))).await.unwrap().order);
    }
    let mut page = async |route: String, id: &str| {
        let page = web.get(&route).await["value"].take();
        json!([each(&page["items"], id), page["next"]])
    };
    let (account, holdings) = (
        format!("/v1/accounts/{}", alice.key()),
        format!("/v1/ledgers/1/holdings/{}", alice.key()),
    );
    for (list, id) in [(format!("{account}/claims"), "/lien"), (format!("{holdings}/liens"), "/id")]
    {
        assert_eq!(page(format!("{list}?limit=2"), id).await, json!([["1-3", "1-2"], "1-2"]));
        assert_eq!(page(format!("{list}?limit=1&before=1-2"), id).await, json!([["1-1"], null]));
    }
    let first = page(format!("{account}/orders?limit=2"), "/id").await;
    assert_eq!(first, json!([[orders[2], orders[1]], orders[1]]));
    alice.cancel(OrderRef::Id(orders[1])).await.unwrap();
    let second = page(format!("{account}/orders?before={}", first[1]), "/id").await;
    assert_eq!(second, json!([[orders[0]], null]));
    assert_eq!(web.json("GET", &format!("{account}/orders?limit=0"), "").await.0, 400);
    rig.finish().await;
}
