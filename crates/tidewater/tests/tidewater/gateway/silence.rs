//! A gateway that cannot hear a ledger says so.

use futures::future::join_all;
use http_body_util::Full;
use hyper::Request;
use tokio::io::AsyncWriteExt;

use super::*;

/// The status of an answer, and whether it is marked as only what was stored.
pub async fn reach(web: &Web, route: &str) -> (u16, bool) {
    let request = Request::get(route).header("host", &web.address).body(Full::default());
    let response = Web::open(&web.address).await.ask(request.unwrap()).await;
    let mark = response.headers().get("tidewater-history-only");
    (response.status().as_u16(), mark.is_some_and(|it| it == "true"))
}

#[tokio::test]
async fn without_the_venue_no_order_is_denied_or_called_open_and_lists_are_marked() {
    let (rig, web) = open().await;
    let alice = rig.margined("alice", 10_000).await.0;
    let client_id = Some(ClientOrderId([1; 16]));
    let place = async |client_id| {
        let order = NewOrder { client_id, ..limit(Side::Buy, 1, 99) };
        persist(|| alice.place(order)).await.unwrap().order
    };
    let (ended, open) = (place(client_id).await, place(None).await);
    alice.cancel(OrderRef::Id(ended)).await.unwrap();
    let route = |rest: &str| format!("/v1/accounts/{}/{rest}", alice.key());
    let lists = ["fills", "orders/finished", "history"].map(route);
    for list in &lists {
        becomes((200, false), || reach(&web, list)).await;
    }

    let mut stopped = rig.leader_first(VENUE).await;
    rig.cluster.kill_all(stopped.clone());
    becomes((503, false), || reach(&web, "/v1/ledgers/0/clock")).await;
    let unknown =
        [open.to_string(), "999".into(), "01".repeat(16)].map(|it| format!("orders/{it}"));
    let unknown = unknown.iter().map(|it| route(it)).chain([route("explanation")]);
    let ask_all =
        async |routes: Vec<String>| join_all(routes.iter().map(|it| reach(&web, it))).await;
    assert_eq!(ask_all(unknown.collect()).await, [(503, false); 4]);
    assert_eq!(reach(&web, &route(&format!("orders/{ended}"))).await, (200, false));
    becomes(vec![(200, true); 3], || ask_all(lists.to_vec())).await;

    stopped.extend(rig.leader_first(SALTMARSH).await);
    rig.cluster.kill_all(stopped[KEYS..].to_vec());
    let needs_a_ledger = ["fills", "collateral"].map(route);
    becomes(vec![(503, false); 2], || ask_all(needs_a_ledger.to_vec())).await;
    stopped.into_iter().for_each(|replica| rig.cluster.start(replica).unwrap());
    becomes((200, false), || reach(&web, &lists[0])).await;
    rig.finish().await;
}

#[tokio::test]
async fn a_history_that_cannot_hear_its_ledger_is_stuck_and_says_why() {
    let (rig, web) = open().await;
    let stopped = rig.leader_first(SALTMARSH).await;
    rig.cluster.kill_all(stopped.clone());
    let status = async || web.peek("/v1/status").await["history"][1].take();
    becomes(json!("stuck"), async || status().await["state"].take()).await;
    let stuck = status().await;
    assert!(stuck["error"].as_str().unwrap().contains("cannot hear saltmarsh"), "{stuck}");
    assert!(stuck["behind_ms"].as_u64() >= Some(20_000), "{stuck}");
    stopped.into_iter().for_each(|replica| rig.cluster.start(replica).unwrap());
    becomes(json!("current"), async || status().await["state"].take()).await;
    rig.finish().await;
}

#[tokio::test]
async fn feeds_and_proofs_end_when_their_ledger_falls_silent() {
    let (rig, web) = open().await;
    let mut sockets = vec![];
    for topic in
        [json!({"type": "book", "market": 0}), json!({"type": "margin", "account": Key::FUND})]
    {
        let mut socket = web.socket(json!({"type": "subscribe", "id": 1, "topic": topic})).await;
        assert_eq!(socket.next().await["type"], "snapshot");
        sockets.push(socket);
    }
    sockets.push(web.socket_at("/v1/lanes/1/0/0/stream?epoch=7&applied=0").await);
    let stopped = rig.leader_first(VENUE).await;
    rig.cluster.kill_all(stopped.clone());
    for socket in &mut sockets {
        assert_eq!(socket.next().await["error"]["code"], "unavailable");
    }
    stopped.into_iter().for_each(|replica| rig.cluster.start(replica).unwrap());
    let first = async || {
        let request = json!({"type": "subscribe", "id": 1, "topic": {"type": "book", "market": 0}});
        web.socket(request).await.next().await["type"].take()
    };
    becomes(json!("snapshot"), first).await;
    rig.finish().await;
}

#[tokio::test]
async fn with_no_leader_a_committed_read_finds_a_later_market_by_name() {
    let (rig, mut web) = open().await;
    let market = Market::standard(MarketId(3), "DOGE");
    rig.operate(VENUE, Operation::SetMarket { market }).await.unwrap();
    let at = rig.client.venue().overview().await.unwrap().at;
    let have_it = async || {
        let statuses = rig.ledger(VENUE).statuses(PATIENCE).await.into_iter().flatten();
        statuses.filter(|it| it.executed.number >= at.number).count()
    };
    becomes(KEYS, have_it).await;
    let stopped = rig.leader_first(VENUE).await[..3].to_vec();
    rig.cluster.kill_all(stopped.clone());
    web.get("/v1/markets/doge/book?consistency=committed").await;
    stopped.into_iter().for_each(|replica| rig.cluster.start(replica).unwrap());
    rig.finish().await;
}

#[tokio::test(start_paused = true)]
async fn a_gateway_says_within_two_seconds_that_it_is_not_ready_without_the_venue() {
    let host = host::simulated::World::new(1).machine("gateway").start();
    let gateway = gateway::Gateway::new(host, fixtures::deployment(1), 1_024);
    let began = tokio::time::Instant::now();
    assert_eq!(gateway.ready().await.unwrap_err().code(), "unavailable");
    assert_eq!(began.elapsed().as_secs(), 2);
}

#[tokio::test]
async fn a_gateway_that_falls_silent_in_mid_answer_is_given_up() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let remote =
        api::Remote::new(&format!("http://{}", listener.local_addr().unwrap()), None).unwrap();
    let reading = tokio::task::spawn_blocking(move || remote.json::<Value>("/v1/status"));
    let (mut socket, _) = listener.accept().await.unwrap();
    socket.readable().await.unwrap();
    socket.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 9\r\n\r\n{").await.unwrap();
    let read = tokio::time::timeout(PATIENCE, reading).await.expect("the wait ends").unwrap();
    assert!(matches!(read, Err(api::RemoteError::Unreachable { .. })));
}
