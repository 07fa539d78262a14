//! What operators and load balancers ask.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use client::Survey;
use gateway::Gateway;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::problem::Problem;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub fn routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new()
        .routes(routes!(status))
        .routes(routes!(health))
        .routes(routes!(ready))
        .routes(routes!(metrics))
}

/// Every replica, and each link's lag and backlog
///
/// Whatever could not be reached has an `error`, and no figures.
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = Survey)))]
async fn status(State(gateway): State<Gateway>) -> Json<Arc<Survey>> {
    Json(gateway.survey().await)
}

/// Whether this process is serving
#[utoipa::path(get, path = "/health", responses((status = OK, body = str)))]
async fn health() -> &'static str {
    "ok\n"
}

/// Whether every ledger answers a linearizable read
#[utoipa::path(get, path = "/ready", responses((status = OK, body = str)))]
async fn ready(State(gateway): State<Gateway>) -> Result<&'static str, Problem> {
    gateway.ready().await?;
    Ok("ready\n")
}

/// Metrics for Prometheus
#[utoipa::path(get, path = "/metrics", responses((status = OK, body = str, content_type = "application/openmetrics-text")))]
async fn metrics(State(gateway): State<Gateway>) -> impl IntoResponse {
    ([(CONTENT_TYPE, OPEN_METRICS)], gateway.metrics().render())
}
