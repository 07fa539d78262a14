//! `/metrics`, `/healthz` and `/readyz`, over plain HTTP. They show nothing that is not public.

mod gauges;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use host::Listener;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use prometheus_client::encoding::text::{encode, encode_registry};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use wire::{LedgerId, Refusal};

use crate::execute::Reader;
use crate::limits::{MONITOR_TIME_MAX, MONITORS_MAX};
use crate::node::Node;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// A scrape goes without the venue's figures rather than wait longer for a block to end.
const READ_WAIT: Duration = Duration::from_secs(1);
const ACCEPT_REST: Duration = Duration::from_millis(100);

/// Holds few connections and none for long, because the log needs file descriptors too.
pub async fn serve(mut listener: Box<dyn Listener>, node: Arc<Node>, reader: Reader) {
    let routes = axum::Router::new()
        .route("/metrics", get(scrape).with_state((node.clone(), reader)))
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(readiness))
        .with_state(node);
    let mut open = VecDeque::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_REST).await;
            continue;
        };
        let service = TowerToHyperService::new(routes.clone());
        let serving =
            http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), service);
        open.push_front(AbortOnDropHandle::new(tokio::spawn(timeout(MONITOR_TIME_MAX, serving))));
        open.truncate(MONITORS_MAX);
    }
}

async fn scrape(State((node, reader)): State<(Arc<Node>, Reader)>) -> impl IntoResponse {
    let state = match node.config.ledger {
        LedgerId::VENUE => {
            timeout(READ_WAIT, reader.visit(|state| gauges::ask_venue(state?))).await.ok().flatten()
        }
        _ => None,
    };
    let mut text = String::new();
    encode_registry(&mut text, &node.metrics.registry)
        .and_then(|()| encode(&mut text, &gauges::read(&node, state)))
        .expect("writing to memory cannot fail");
    ([(header::CONTENT_TYPE, OPEN_METRICS)], text)
}

async fn readiness(State(node): State<Arc<Node>>) -> (StatusCode, String) {
    match require_ready(&node).await {
        Ok(()) => (StatusCode::OK, "ready\n".to_owned()),
        Err(cause) => (StatusCode::SERVICE_UNAVAILABLE, format!("{cause}\n")),
    }
}

/// Only the leader can tell a replica that it keeps up: its own log may end far short of the leader's.
async fn require_ready(node: &Node) -> Result<(), Refusal> {
    node.require_sound()?;
    node.ledger_clock()
        .ok_or_else(|| Refusal::unavailable("this replica has executed no recent block"))?;
    node.barrier().await
}
