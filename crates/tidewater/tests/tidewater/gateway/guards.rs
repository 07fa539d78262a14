//! What holds of every route.

use futures::StreamExt;
use hyper::Request;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;

use super::*;

#[tokio::test]
async fn a_query_parameter_that_a_route_lacks_is_refused() {
    let (rig, mut web) = open().await;
    let account = format!("/v1/accounts/{}", Key::FUND);
    for route in ["/statement?from=2099-01-01", "/history?kind=fill&market=0", "?depth=1"] {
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
    let mut socket = web.socket(json!("x".repeat(5_000))).await;
    assert_eq!(socket.next().await["error"]["code"], "malformed");
    let Some(Ok(Message::Close(Some(close)))) = socket.0.next().await else { panic!("no close") };
    assert_eq!(close.code, CloseCode::Size);
    rig.finish().await;
}
