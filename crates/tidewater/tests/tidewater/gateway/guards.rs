//! What holds of every route.

use futures::StreamExt;
use gateway::limits::{IDLE_TIME_MAX, LARGE_ANSWER_GRACE, LARGE_ANSWERS_BYTES_MAX};
use http_body_util::BodyExt;
use hyper::Request;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;

use super::*;

#[tokio::test]
async fn a_query_parameter_that_a_route_lacks_is_refused() {
    let (rig, mut web) = open().await;
    let account = format!("/v1/accounts/{}", Key::FUND);
    for route in ["/statement?since=2099-01-01", "/history?kind=fill&side=buy", "?depth=1"] {
        let (status, body) = web.json("GET", &format!("{account}{route}"), "").await;
        assert_eq!((status, &body["error"]["code"]), (400, &json!("malformed")), "{route}");
    }
    web.get(&format!("{account}/orders?limit=1&consistency=committed")).await;
    rig.finish().await;
}

#[tokio::test]
async fn other_sites_are_refused_and_no_answer_may_be_cached() {
    let (rig, mut web) = open().await;
    let (own, own_page) = (web.address.clone(), format!("http://{}", web.address));
    for (host, origin, status) in [
        (&*own, None, 200),
        ("localhost:80", None, 200),
        (&own, Some(&*own_page), 200),
        ("rebound.example", None, 403),
        ("rebound.example", Some("http://rebound.example"), 403),
        (&own, Some("https://other.example"), 403),
        (&own, Some("null"), 403),
    ] {
        let request = Request::get("/v1/ledgers/0/clock").header("host", host);
        let request = origin.into_iter().fold(request, |it, origin| it.header("origin", origin));
        let answer = web.ask(request.body(Default::default()).unwrap()).await;
        assert_eq!(answer.status(), status, "{host} from {origin:?}");
        assert_eq!(answer.headers()["cache-control"], "no-store");
        let reader = answer.headers().get("access-control-allow-origin");
        assert_eq!(reader.map(|it| it.to_str().unwrap()), origin.filter(|_| status == 200));
    }
    for (origin, status) in [(&*own_page, 204), ("https://other.example", 403)] {
        let request =
            Request::options("/v1/commands").header("host", &own).header("origin", origin);
        let request = request.header("access-control-request-method", "POST");
        assert_eq!(web.ask(request.body(Default::default()).unwrap()).await.status(), status);
    }
    rig.finish().await;
}

#[tokio::test]
async fn every_response_in_the_document_has_a_description() {
    let (rig, mut web) = open().await;
    let values = |object: &Value| object.as_object().unwrap().values().cloned().collect::<Vec<_>>();
    let operations =
        values(&web.get("/openapi.json").await["paths"]).into_iter().flat_map(|it| values(&it));
    for response in operations.flat_map(|operation| values(&operation["responses"])) {
        assert!(response["description"].is_string(), "{response}");
    }
    rig.finish().await;
}

#[tokio::test]
async fn a_message_that_is_too_large_closes_the_socket_with_1009() {
    let (rig, web) = open().await;
    let mut socket = web.socket(json!("x".repeat(64 << 10))).await;
    assert_eq!(socket.next().await["error"]["code"], "malformed");
    let Some(Ok(Message::Close(Some(close)))) = socket.0.next().await else { panic!("no close") };
    assert_eq!(close.code, CloseCode::Size);
    rig.finish().await;
}

#[tokio::test]
async fn unread_large_answers_share_one_bound_and_arrive_whole_when_read() {
    let (rig, mut web) = open().await;
    let whale = rig.margined("whale", 10_000_000).await.0;
    for _ in 0..500 {
        place_many(&whale, limit(Side::Buy, 1, 99), 100).await;
    }
    let route = format!("/v1/accounts/{}", whale.key());
    let (account, bytes) = (web.get(&route).await, web.send("GET", &route, "").await.1.len());
    assert_eq!(account["value"]["orders"].as_array().unwrap().len(), 50_000);
    let topic = json!({"type": "account", "account": whale.key()});
    let mut feed = web.socket(json!({"type": "subscribe", "id": 7, "topic": topic})).await;
    assert!(feed.next().await["view"]["value"]["orders"] == account["value"]["orders"]);

    let (fitting, mut unread) = (LARGE_ANSWERS_BYTES_MAX / bytes, vec![]);
    for _ in 0..fitting + 3 {
        let request = Request::get(&route).body(Default::default()).unwrap();
        unread.push(Web::open(&web.address).await.ask(request).await);
    }
    web.get(&format!("{route}/margin")).await;
    let mut whole = 0;
    for answer in unread.into_iter().filter(|answer| answer.status() != 429) {
        whole += usize::from(answer.collect().await.is_ok());
    }
    assert!((1..=fitting).contains(&whole), "{whole} answers of {bytes} bytes were held");
}

#[tokio::test]
async fn unfinished_requests_share_one_bound_and_the_oldest_make_way() {
    let (rig, mut web) = open().await;
    let length = wire::stream::CALL_BYTES_MAX;
    let head = format!("POST /v1/commands HTTP/1.1\r\ncontent-length: {length}\r\n\r\n");
    let stream = rig.cluster.gateway(0).unwrap().stream.to_string();
    let (deployment, version) = (rig.site().deployment().id, wire::stream::VERSION);
    let request = wire::stream::Request::Hello { version, deployment, ledger: VENUE };
    let mut greeting = vec![];
    host::frame::append(&mut greeting, |it| append(&wire::stream::Call { id: 0, request }, it));
    greeting.extend((length as u32).to_le_bytes());

    for (address, start) in [(web.address.clone(), head.into_bytes()), (stream, greeting)] {
        let began = std::time::Instant::now();
        let senders = (0..LARGE_ANSWERS_BYTES_MAX / length + 1).map(async |_| {
            let mut socket = TcpStream::connect(&address).await.unwrap();
            _ = socket.write_all(&[&start[..], &[b' '; 100_000]].concat()).await;
            let mut answer = vec![];
            _ = socket.read_to_end(&mut answer).await;
            answer
        });
        let (answer, ..) = futures::future::select_all(senders.map(Box::pin)).await;
        assert!(!answer.starts_with(b"HTTP"), "it was held until it timed out");
        assert!((LARGE_ANSWER_GRACE..IDLE_TIME_MAX).contains(&began.elapsed()));
    }
    let (status, body) = web.json("POST", "/v1/commands", " ".repeat(length)).await;
    assert_eq!((status, &body["error"]["code"]), (400, &json!("malformed")));
    rig.finish().await;
}

#[tokio::test]
async fn a_request_is_answered_though_its_sender_has_closed_its_own_half() {
    let (rig, web) = open().await;
    let mut socket = TcpStream::connect(&web.address).await.unwrap();
    socket.write_all(b"GET /v1/listings?consistency=committed HTTP/1.1\r\n\r\n").await.unwrap();
    socket.shutdown().await.unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).await.unwrap();
    assert!(answer.starts_with("HTTP/1.1 200") && answer.ends_with('}'), "{answer:?}");
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_crowd_that_reads_one_account_occupies_one_thread() {
    let rig = Rig::start().await;
    let account = rig.margined("alice", 100).await.0.key();
    let deployment = Deployment::clone(rig.site().deployment());
    let gateway = gateway::Gateway::new(host::Host::real(), deployment, 1_024);
    let copying = std::sync::Arc::new(std::sync::Mutex::new(()));
    let read = || {
        let (gateway, copying) = (gateway.clone(), copying.clone());
        tokio::spawn(async move {
            let copy = |_| {
                let _alone = copying.try_lock().expect("no other caller is copying the account");
                std::thread::sleep(std::time::Duration::from_millis(5));
            };
            let consistency = wire::stream::Consistency::Linearizable;
            gateway.venue().query_as(Query::Account { account }, consistency, copy).await
        })
    };
    let crowd = async || futures::future::try_join_all((0..20).map(|_| read())).await.unwrap();
    becomes(vec![Ok(()); 20], crowd).await;
    rig.finish().await;
}
