//! A treasurer's choices from the command line, and the keeper's webhook.

use std::convert::Infallible;

use http_body_util::BodyExt;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use serde_json::{Value, json};
use tokio::sync::mpsc;
use wire::*;

use crate::harness::*;
use crate::shell::Shell;

/// A webhook's URL, and what it is sent. It fails the first post.
pub async fn receiver() -> (String, mpsc::UnboundedReceiver<Value>) {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/hook/secret", listener.local_addr().unwrap());
    let (sender, alerts) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        for status in std::iter::once(503).chain(std::iter::repeat(200)) {
            let (stream, sender) = (TokioIo::new(listener.accept().await.unwrap().0), &sender);
            let take = move |request: Request<hyper::body::Incoming>| async move {
                let body = request.collect().await.unwrap().to_bytes();
                if status == 200 {
                    _ = sender.send(serde_json::from_slice(&body).unwrap());
                }
                Ok::<_, Infallible>(Response::builder().status(status).body(String::new()).unwrap())
            };
            let mut server = hyper::server::conn::http1::Builder::new();
            _ = server.keep_alive(false).serve_connection(stream, service_fn(take)).await;
        }
    });
    (url, alerts)
}

#[tokio::test]
async fn choices_bind_the_account_and_a_margin_call_reaches_the_webhook() {
    let rig = Rig::steady(|_| {}).await;
    let shell = Shell::for_site(rig.site());
    let ((owner, _), (maker, _)) =
        (rig.margined("owner", 600).await, rig.margined("maker", 1_000).await);
    let key = shell.path().join("trader.key");
    cluster::keys::write(&key, &SecretKey::from_phrase("owner")).unwrap();
    trade(&owner, &maker, limit(Side::Buy, 10, 100)).await;

    shell.fails("prefer leverage BTC 1", 1, "margin_short").await;
    for choice in ["leverage BTC 2x", "margin-call 11", "seize-first SALT"] {
        shell.text(&format!("prefer {choice}")).await;
    }
    shell.fails("order buy BTC 5 --price 100", 1, "margin_short").await;
    assert!(shell.text("account").await.contains("New risk in BTC needs 50% initial margin."));
    shell.text("prefer leverage BTC --reset").await;
    let (margin_call, seize_first) = (Some(Rate::whole(11)), Some(SALT));
    let expected = Preferences { initial_margins: vec![], margin_call, seize_first };
    becomes(expected, async || owner.account().await.unwrap().preferences).await;

    let (url, alerts) = receiver().await;
    let alerts = std::cell::RefCell::new(alerts);
    shell.text("keys new --key keeper.key").await;
    let run = format!("keeper run {} --key keeper.key --webhook", owner.key());
    let said = shell.fails(&format!("{run} ftp://127.0.0.1:9/secret --once"), 2, "invalid").await;
    assert!(!said.contains("secret"), "{said}");
    let _keeper = shell.command(&format!("{run} {url}")).kill_on_drop(true).spawn().unwrap();
    let next_alert = || alerts.borrow_mut().try_recv().unwrap_or_default();
    becomes(json!("not_allowed"), async || next_alert()["code"].take()).await;
    rig.move_price(Price::whole(90)).await;
    // The keeper's feed may start after the first call, and setting the level makes another.
    let called = async || {
        shell.text("prefer margin-call 11").await;
        let alert = next_alert();
        json!([alert["code"], alert["account"], alert["details"]["maintenance"]])
    };
    becomes(json!(["margin_call", owner.key(), "45"]), called).await;
    rig.finish().await;
}
