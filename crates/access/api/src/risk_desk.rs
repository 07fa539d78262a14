//! What a risk desk asks.

use std::sync::Arc;

use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use client::At;
use gateway::{Permit, Turn, Turns};
use risk::{ACCOUNTS_USUAL, Cap, Forecast, Monitor, Nearest, Sample, Scenario, VenueCopy};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use wire::Refusal;

use crate::extract::{Body, Params};
use crate::problem::{Answer, Fault, Problem};
use crate::queries::Read;

#[derive(Clone)]
pub struct RiskDesk {
    monitor: Arc<Monitor>,
    /// `None` unless it may load copies of the venue's state.
    queues: Option<Arc<Queues>>,
}

/// One scenario runs at a time, since each takes a core and a clone of the state. So does one list,
/// which may be megabytes long.
#[derive(Default)]
struct Queues {
    scenarios: Turns,
    lists: Turns,
}

pub fn routes() -> OpenApiRouter<RiskDesk> {
    OpenApiRouter::new()
        .routes(routes!(caps))
        .routes(routes!(samples))
        .routes(routes!(nearest))
        .routes(routes!(what_if))
}

impl RiskDesk {
    pub fn new(monitor: Arc<Monitor>, has_copies: bool) -> Self {
        Self { monitor, queues: has_copies.then(Arc::default) }
    }

    fn queues(&self) -> Result<&Queues, Fault> {
        self.queues.as_deref().ok_or(Fault::RiskOff)
    }

    /// Callers wait for a copy together before they queue, so that all hear of an outage at once.
    async fn take_turn(&self, turns: &Turns, permit: &Permit) -> Result<Turn, Refusal> {
        self.copy().await?;
        turns.take(permit).await
    }

    async fn copy(&self) -> Result<Arc<VenueCopy>, Refusal> {
        self.monitor.clone().copy().await.map_err(refusal_of)
    }
}

/// Works an answer out and encodes it, away from the threads that serve connections. It keeps the `turn`
/// until it ends.
async fn respond<T: Serialize>(
    turn: Turn,
    work: impl FnOnce() -> Result<T, Refusal> + Send + 'static,
) -> Result<Response, Problem> {
    let response = spawn_blocking(move || {
        let _turn = turn;
        work().map(|it| Json(it).into_response())
    });
    Ok(response.await.map_err(Refusal::unavailable)??)
}

fn refusal_of(error: client::Error) -> Refusal {
    match error {
        client::Error::Refused(refusal) => refusal,
        other => Refusal::unavailable(other),
    }
}

/// Exposure against each cap, fullest first
#[utoipa::path(get, path = "/v1/risk/caps", responses((status = OK, body = Read<Vec<Cap>>)))]
async fn caps(State(desk): State<RiskDesk>) -> Answer<Read<Vec<Cap>>> {
    let At { at, value } = desk.monitor.caps().await.map_err(refusal_of)?;
    Ok(Json(Read { at, value }))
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
    Extension(permit): Extension<Permit>,
    Params(Limit { limit }): Params<Limit>,
) -> Result<Response, Problem> {
    let turn = desk.take_turn(&desk.queues()?.lists, &permit).await?;
    let copy = desk.copy().await?;
    respond(turn, move || copy.nearest(limit.unwrap_or(ACCOUNTS_USUAL))).await
}

/// Who would be liquidated, what would be seized, and what the fund would lose
///
/// The venue's rules run on a copy of its state, and nothing changes. It needs a gateway that runs
/// with `--risk`.
#[utoipa::path(post, path = "/v1/risk/what-if", request_body = Scenario, responses((status = OK, body = Forecast)))]
async fn what_if(
    State(desk): State<RiskDesk>,
    Extension(permit): Extension<Permit>,
    Body(scenario, bytes): Body<Scenario>,
) -> Result<Response, Problem> {
    let forecast = async {
        let turns = &desk.queues()?.scenarios;
        scenario.check()?;
        let turn = {
            let _room_while_waiting = permit.room_to_receive(bytes).await;
            desk.take_turn(turns, &permit).await?
        };
        let forecast = desk.copy().await?.what_if(&scenario).await;
        respond(turn, move || forecast).await
    };
    // It may take minutes and changes nothing, so a gateway that is stopping does not wait for it.
    tokio::select! {
        biased;
        () = permit.draining() => Err(Refusal::unavailable("this gateway is stopping").into()),
        answer = forecast => answer,
    }
}
