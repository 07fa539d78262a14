//! What operators and load balancers ask.

use axum::Json;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use client::Survey;
use gateway::{Gateway, HistoryState, HistoryStatus};
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::problem::Problem;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub fn routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new()
        .routes(routes!(status))
        .routes(routes!(findings))
        .routes(routes!(health))
        .routes(routes!(ready))
        .routes(routes!(metrics))
}

#[derive(Serialize, ToSchema)]
struct Status {
    #[serde(flatten)]
    survey: Survey,
    /// This gateway's history of each ledger, if it keeps one. While any is stuck, `healthy` is false.
    history: Option<Vec<HistoryStatus>>,
}

/// Every replica, each link's lag and backlog, and this gateway's history
///
/// Whatever could not be reached has an `error`, and no figures.
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = Status)))]
async fn status(State(gateway): State<Gateway>) -> Json<Status> {
    let (mut survey, history) = (Survey::clone(&*gateway.survey().await), gateway.history_status());
    survey.healthy &= history.iter().flatten().all(|it| it.state != HistoryState::Stuck);
    Json(Status { survey, history })
}

#[derive(Serialize, ToSchema)]
struct Findings {
    findings: Vec<doctor::Finding>,
}

/// What is wrong with the deployment, and how to fix each thing
///
/// These are the findings of `tidewater doctor`, errors first, but for its comparison of all liens.
#[utoipa::path(get, path = "/v1/findings", responses((status = OK, body = Findings)))]
async fn findings(State(gateway): State<Gateway>) -> Json<Findings> {
    Json(Findings { findings: gateway.findings().await })
}

/// Whether this process is serving
#[utoipa::path(get, path = "/health", responses((status = OK, body = str)))]
async fn health() -> &'static str {
    "ok\n"
}

/// Whether the venue answers a linearizable read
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
