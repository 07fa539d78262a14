//! What a relay needs: the lanes, their proofs, and a way to deliver them.
//!
//! A connection pays for streams and junk as one to the binary stream does.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::response::Response;
use axum::{Extension, Json};
use client::{LaneSurvey, Route};
use futures::{SinkExt, StreamExt};
use gateway::limits::JUNK_COST;
use gateway::{Courier, Gateway, Permit, ProofReader};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use wire::*;

use crate::extract::{Body, Params, Path};
use crate::problem::{Answer, Problem, malformed};
use crate::websocket::{self, Error, Message, WebSocket};

/// The most proofs in one list.
const LISTED_MAX: usize = 8;

/// One connection's own connections to leaders, opened as it needs them.
#[derive(Clone, Default)]
pub struct Couriers(Arc<Mutex<BTreeMap<LedgerId, Arc<Courier>>>>);

/// Where to start. Give both, or neither for the destination's own cursor.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct From {
    epoch: Option<u32>,
    applied: Option<u64>,
}

#[derive(Serialize, ToSchema)]
struct Lanes {
    lanes: Vec<LaneSurvey>,
}

#[derive(Serialize, ToSchema)]
struct Pending {
    /// To be delivered in this order. There is always at least one.
    proofs: Vec<Proof>,
    /// Whether the lane has messages beyond these.
    more: bool,
}

/// What the gateway sends on a stream of proofs. It closes the socket after an error.
#[derive(Serialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum ProofMessage {
    Proof { proof: Box<Proof> },
    Error { error: Refusal },
}

/// The listing is apart from the rest, since it can be large.
pub fn listing() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new().routes(routes!(pending))
}

pub fn routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new().routes(routes!(lanes)).routes(routes!(stream)).routes(routes!(deliver))
}

impl Couriers {
    fn to(&self, gateway: &Gateway, ledger: LedgerId) -> Result<Arc<Courier>, Refusal> {
        let upstream = gateway.upstream(ledger)?;
        Ok(self.0.lock().entry(ledger).or_insert_with(|| upstream.courier()).clone())
    }
}

/// Every lane, and what waits on it
#[utoipa::path(get, path = "/v1/lanes", responses((status = OK, body = Lanes)))]
async fn lanes(State(gateway): State<Gateway>) -> Json<Lanes> {
    Json(Lanes { lanes: gateway.lanes().await.to_vec() })
}

/// The proofs that a lane's destination lacks
///
/// With no message waiting, the one proof has only the newest checkpoint, which keeps the link fresh.
#[utoipa::path(get, path = "/v1/lanes/{source}/{destination}/{lane}/proofs",
    params(("source" = LedgerId, Path), ("destination" = LedgerId, Path), ("lane" = u8, Path), From),
    responses((status = OK, body = Pending)))]
async fn pending(
    State(gateway): State<Gateway>,
    Extension(permit): Extension<Permit>,
    Extension(couriers): Extension<Couriers>,
    Path(route): Path<Route>,
    Params(from): Params<From>,
) -> Answer<Pending> {
    let mut reader = open(&gateway, &permit, &couriers, route, from).await?;
    let mut listed = Pending { proofs: vec![], more: true };
    while listed.more && listed.proofs.len() < LISTED_MAX {
        let proof = reader.next().await?;
        listed.more = !proof.is_caught_up();
        listed.proofs.push(Arc::unwrap_or_clone(proof));
    }
    Ok(Json(listed))
}

/// Open a WebSocket for a lane's proofs
///
/// Each is a `ProofMessage`, as JSON text. Send nothing.
#[utoipa::path(get, path = "/v1/lanes/{source}/{destination}/{lane}/stream",
    params(("source" = LedgerId, Path), ("destination" = LedgerId, Path), ("lane" = u8, Path), From),
    responses((status = SWITCHING_PROTOCOLS, description = "The socket is open")))]
async fn stream(
    State(gateway): State<Gateway>,
    Extension(permit): Extension<Permit>,
    Extension(couriers): Extension<Couriers>,
    Path(route): Path<Route>,
    Params(from): Params<From>,
    request: Request,
) -> Result<Response, Problem> {
    let (response, opening) = websocket::accept(request)?;
    let reader = open(&gateway, &permit, &couriers, route, from).await?;
    tokio::spawn(permit.clone().serve(async move {
        let Ok(socket) = opening.await else { return };
        if let Err(error) = send_proofs(socket, reader, &permit).await {
            tracing::debug!(%error, "a stream of proofs ended");
        }
    }));
    Ok(response)
}

/// Deliver a proof to its destination
///
/// Anyone may. The answer comes as soon as the proof is checked, and promises nothing.
#[utoipa::path(post, path = "/v1/proofs", request_body = Proof, responses((status = OK, body = Delivered)))]
async fn deliver(
    State(gateway): State<Gateway>,
    Extension(permit): Extension<Permit>,
    Extension(couriers): Extension<Couriers>,
    body: Result<Body<Proof>, Problem>,
) -> Answer<Delivered> {
    // A connection has one request at a time, so this slows only the one that sent junk.
    permit.throttle.restored().await;
    let Body(proof, _) = body.inspect_err(|_| permit.charge_for(&malformed("")))?;
    let courier = couriers.to(&gateway, proof.certificate.checkpoint.destination)?;
    Ok(Json(courier.deliver(proof).await.inspect_err(|refusal| permit.charge_for(refusal))?))
}

async fn open(
    gateway: &Gateway,
    permit: &Permit,
    couriers: &Couriers,
    route @ Route { source, destination, lane }: Route,
    from: From,
) -> Result<ProofReader, Refusal> {
    permit.throttle.restored().await;
    permit.throttle.charge_junk(JUNK_COST);
    let upstream =
        gateway.upstream(source).and_then(|it| gateway.upstream(destination).and(Ok(it)))?;
    let is_known =
        source != destination && Route::of_link(source.max(destination)).any(|it| it == route);
    Refusal::unless(is_known, "there is no such lane; /v1/lanes lists them")?;
    let cursor = match (from.epoch, from.applied) {
        (Some(epoch), Some(applied)) => Cursor { epoch, applied },
        (None, None) => couriers.to(gateway, destination)?.cursor(source, lane).await?,
        _ => return Err(malformed("give both `epoch` and `applied`, or neither")),
    };
    Ok(upstream.proofs((destination, lane), cursor))
}

async fn send_proofs(
    mut socket: WebSocket,
    mut reader: ProofReader,
    permit: &Permit,
) -> Result<(), Error> {
    loop {
        let next = tokio::select! {
            next = reader.next() => next,
            heard = async { permit.throttle.restored().await; socket.next().await } => {
                match heard.transpose()? {
                    None => return Ok(()),
                    Some(Message::Text(_) | Message::Binary(_)) => Err(malformed("send nothing here")),
                    Some(_) => {
                        permit.throttle.charge(JUNK_COST);
                        continue;
                    }
                }
            }
        };
        let sized = next.and_then(|proof| {
            let text = json(&ProofMessage::Proof { proof: Arc::unwrap_or_clone(proof).into() });
            Ok((permit.room_for(text.len())?, text))
        });
        match sized {
            Ok((_room, text)) => {
                websocket::feed_text(&mut socket, String::new(), &text).await?;
                socket.flush().await?;
            }
            Err(error) => {
                socket.send(Message::text(json(&ProofMessage::Error { error }))).await?;
                return socket.close(None).await;
            }
        }
    }
}

fn json(message: &ProofMessage) -> String {
    serde_json::to_string(message).expect("every field has a JSON form")
}
