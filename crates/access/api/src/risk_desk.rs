//! What a risk desk asks.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use client::At;
use risk::{ACCOUNTS_USUAL, Cap, Forecast, Monitor, Nearest, Sample, Scenario};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use wire::Refusal;

use crate::extract::{Body, Params};
use crate::problem::{Answer, Fault, Problem};
use crate::queries::Read;

#[derive(Clone)]
pub struct RiskDesk {
    pub monitor: Arc<Monitor>,
    /// Whether it may load copies of the venue's state.
    pub has_copies: bool,
}

pub fn routes() -> OpenApiRouter<RiskDesk> {
    OpenApiRouter::new()
        .routes(routes!(caps))
        .routes(routes!(samples))
        .routes(routes!(nearest))
        .routes(routes!(what_if))
}

impl RiskDesk {
    fn copies(self) -> Result<Arc<Monitor>, Problem> {
        Ok(self.has_copies.then_some(self.monitor).ok_or(Fault::RiskOff)?)
    }
}

fn answer<T>(result: client::Result<T>) -> Answer<T> {
    result.map(Json).map_err(|error| match error {
        client::Error::Refused(refusal) => refusal.into(),
        other => Refusal::unavailable(other).into(),
    })
}

/// Exposure against each cap, fullest first
#[utoipa::path(get, path = "/v1/risk/caps", responses((status = OK, body = Read<Vec<Cap>>)))]
async fn caps(State(desk): State<RiskDesk>) -> Answer<Read<Vec<Cap>>> {
    answer(desk.monitor.caps().await.map(|At { at, value }| Read { at, value }))
}

#[derive(Serialize, ToSchema)]
struct Samples {
    samples: Vec<Sample>,
}

/// The fund, the deficit, breaches and prices in doubt, every 5 s for the last hour
///
/// The samples begin when this gateway started.
#[utoipa::path(get, path = "/v1/risk/samples", responses((status = OK, body = Samples)))]
async fn samples(State(desk): State<RiskDesk>) -> Json<Samples> {
    Json(Samples { samples: desk.monitor.samples() })
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Limit {
    /// How many accounts to list. 20 unless given.
    limit: Option<usize>,
}

/// The accounts nearest to a breach
///
/// It needs a gateway that runs with `--risk`.
#[utoipa::path(get, path = "/v1/risk/accounts", params(Limit), responses((status = OK, body = Nearest)))]
async fn nearest(
    State(desk): State<RiskDesk>,
    Params(Limit { limit }): Params<Limit>,
) -> Answer<Nearest> {
    answer(desk.copies()?.nearest(limit.unwrap_or(ACCOUNTS_USUAL)).await)
}

/// Who would be liquidated, what would be seized, and what the fund would lose
///
/// The venue's rules run on a copy of its state, and nothing changes. It needs a gateway that runs
/// with `--risk`.
#[utoipa::path(post, path = "/v1/risk/what-if", request_body = Scenario, responses((status = OK, body = Forecast)))]
async fn what_if(
    State(desk): State<RiskDesk>,
    Body(scenario, _): Body<Scenario>,
) -> Answer<Forecast> {
    answer(desk.copies()?.what_if(scenario).await)
}
