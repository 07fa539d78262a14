//! The small HTTP server that Prometheus scrapes.

use std::collections::VecDeque;
use std::time::Duration;

use axum::Router;
use axum::http::header;
use axum::routing::get;
use host::Listener;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::limits::{MONITOR_TIME_MAX, MONITORS_MAX};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const ACCEPT_REST: Duration = Duration::from_millis(100);

/// Serves `/healthz`, the OpenMetrics text of `scrape` at `/metrics`, and `other` routes, for ever.
/// It holds few connections and none for long, because a log needs file descriptors too.
pub async fn serve<F: Future<Output = String> + Send + 'static>(
    mut listener: Box<dyn Listener>,
    other: Router,
    scrape: impl Fn() -> F + Clone + Send + Sync + 'static,
) {
    let metrics = async move || ([(header::CONTENT_TYPE, OPEN_METRICS)], scrape().await);
    let routes = other.route("/metrics", get(metrics)).route("/healthz", get(async || "ok\n"));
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
