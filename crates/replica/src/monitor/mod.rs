//! `/metrics`, `/healthz` and `/readyz`, over plain HTTP. They show nothing that is not public.

mod gauges;
mod metrics;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use host::{Listener, Stream};
use prometheus_client::encoding::text::{encode, encode_registry};

pub use metrics::{Metrics, Stage};

use crate::node::Node;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const ACCEPT_REST: Duration = Duration::from_millis(100);

pub async fn serve(listener: Box<dyn Listener>, node: Arc<Node>) {
    let routes = axum::Router::new()
        .route("/metrics", get(scrape))
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(readiness))
        .with_state(node);
    _ = axum::serve(Port(listener), routes).await;
}

async fn scrape(State(node): State<Arc<Node>>) -> impl IntoResponse {
    let mut text = String::new();
    encode_registry(&mut text, &node.metrics.registry)
        .and_then(|()| encode(&mut text, &gauges::read(&node)))
        .expect("writing to memory cannot fail");
    ([(header::CONTENT_TYPE, OPEN_METRICS)], text)
}

async fn readiness(State(node): State<Arc<Node>>) -> (StatusCode, String) {
    let cause = match node.require_sound() {
        Ok(()) if node.ledger_clock().is_some() => return (StatusCode::OK, "ready\n".to_owned()),
        Ok(()) => wire::Refusal::unavailable("this replica has executed no recent block"),
        Err(refusal) => refusal,
    };
    (StatusCode::SERVICE_UNAVAILABLE, format!("{cause}\n"))
}

struct Port(Box<dyn Listener>);

impl axum::serve::Listener for Port {
    type Io = Stream;
    type Addr = String;

    async fn accept(&mut self) -> (Stream, String) {
        loop {
            match self.0.accept().await {
                Ok(accepted) => return accepted,
                Err(_) => tokio::time::sleep(ACCEPT_REST).await,
            }
        }
    }

    fn local_addr(&self) -> io::Result<String> {
        Ok(self.0.address())
    }
}
