//! Signed commands, and what a client needs to know before it signs one.

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, HeaderValue};
use axum::response::IntoResponse;
use axum::{Extension, Json};
use gateway::{Gateway, Permit};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use wire::*;

use crate::command_result::{Accepted, CommandResult};
use crate::extract::Body;
use crate::ledger_path::LedgerPath;
use crate::problem::{Answer, Problem};

/// The header that asks for a signed receipt.
const SIGNED: &str = "tidewater-signed";

pub fn routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new()
        .routes(routes!(deployment))
        .routes(routes!(clock))
        .routes(routes!(submit))
        .routes(routes!(outcome))
        .routes(routes!(revoke))
        .routes(routes!(signing_bytes))
}

#[derive(Serialize, ToSchema)]
struct Clock {
    now: Stamp,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct OutcomeWanted {
    command: CommandId,
    /// The identities that you can check, from your deployment file. One of them signs, if any still serves.
    replicas: Vec<Key>,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct RevocationWanted {
    #[schema(max_items = 256)]
    orders: Vec<CommandId>,
    /// Ignored. Clients of 0.5.0 send one for each order.
    #[serde(default)]
    secrets: Vec<OrderSecret>,
    /// The identities that you can check, as for an outcome.
    replicas: Vec<Key>,
}

#[derive(Serialize, ToSchema)]
struct Revoked {
    /// They may name other callers' orders too.
    lists: Vec<SignedRevocations>,
}

#[derive(Serialize, ToSchema)]
struct SigningBytes {
    /// In hex.
    bytes: String,
}

/// The deployment as it was founded
#[utoipa::path(get, path = "/v1/deployment", responses((status = OK, body = Deployment)))]
async fn deployment(State(gateway): State<Gateway>) -> Json<Deployment> {
    Json(gateway.deployment().clone())
}

/// A ledger's clock, for choosing a deadline
#[utoipa::path(get, path = "/v1/ledgers/{ledger}/clock", params(("ledger" = String, Path, description = "Its id or its name")), responses((status = OK, body = Clock)))]
async fn clock(State(gateway): State<Gateway>, LedgerPath(ledger): LedgerPath) -> Answer<Clock> {
    let upstream = gateway.upstream(ledger)?;
    upstream.require_heard()?;
    Ok(Json(Clock { now: upstream.now().await? }))
}

/// Run a signed command
///
/// It runs at most once, and never after its deadline. The same body sent again, to any gateway,
/// gets the first result, which is kept until 22 seconds past the deadline at the venue, and five elsewhere.
#[utoipa::path(post, path = "/v1/commands", request_body = Signed,
    params(("tidewater-signed" = Option<bool>, Header, description = "With `true`, a receipt comes with status 200 as a `SignedAnswer`, even that of a refusal")),
    responses(
    (status = OK, body = Accepted),
    (status = CONFLICT, body = Problem, description = "The ledger refused it, for good"),
    (status = GONE, body = Problem, description = "Its deadline is too old to say whether it ran"),
    (status = 425, body = Problem, description = "It cannot run yet: its deadline is too far off, or its version is not active"),
))]
async fn submit(
    State(gateway): State<Gateway>,
    Extension(permit): Extension<Permit>,
    headers: HeaderMap,
    Body(signed, bytes): Body<Signed>,
) -> Result<impl IntoResponse, Problem> {
    let encoding = match headers.get(SIGNED).map(HeaderValue::as_bytes) {
        Some(b"true") => Some(Encoding::Json),
        Some(b"false") | None => None,
        Some(_) => return Err(Problem::malformed(format_args!("{SIGNED} must be true or false"))),
    };
    let upstream = gateway.upstream(signed.command.ledger)?;
    let verified = Verified::check(signed);
    if let Err(refusal) = &verified {
        // A connection has one request at a time, so this slows only the one that sent it.
        permit.charge_for(refusal);
        permit.throttle.restored().await;
    }
    let answer = upstream.submit(verified?, bytes, encoding, &upstream.quota()).await;
    let result = CommandResult::of(answer);
    let (status, body) = (result.status(), result.into_json(gateway.deployment(), |it| it));
    Ok((status, [(CONTENT_TYPE, "application/json")], body))
}

/// What became of a command, signed by a replica
///
/// Check this before you sign a refused command again, since a gateway could have passed it on.
#[utoipa::path(post, path = "/v1/ledgers/{ledger}/outcome", params(("ledger" = String, Path, description = "Its id or its name")), request_body = OutcomeWanted, responses((status = OK, body = SignedOutcome)))]
async fn outcome(
    State(gateway): State<Gateway>,
    LedgerPath(ledger): LedgerPath,
    Body(OutcomeWanted { command, replicas }, _): Body<OutcomeWanted>,
) -> Answer<SignedOutcome> {
    let upstream = gateway.upstream(ledger)?.clone();
    Ok(Json(upstream.signed_outcome(command, replicas).await?))
}

/// Which shed orders can never run, signed by a replica
///
/// An order that opens risk, and that a list names, has not run and never will. One that no list names has
/// run, or still can: ask again after a later cancel of its session or its deadline, and then for its outcome.
#[utoipa::path(post, path = "/v1/revoke", request_body = RevocationWanted, responses((status = OK, body = Revoked)))]
async fn revoke(
    State(gateway): State<Gateway>,
    Extension(permit): Extension<Permit>,
    Body(RevocationWanted { orders, replicas, .. }, _): Body<RevocationWanted>,
) -> Answer<Revoked> {
    let lists = gateway.venue().clone().signed_lists(orders, replicas, permit.caller).await?;
    Ok(Json(Revoked { lists }))
}

/// The bytes to sign for a command
///
/// This is for checking your own encoder. Never sign bytes that a server gave you.
#[utoipa::path(post, path = "/v1/commands/encode", request_body = Command, responses((status = OK, body = SigningBytes)))]
async fn signing_bytes(Body(command, _): Body<Command>) -> Json<SigningBytes> {
    Json(SigningBytes { bytes: hex::encode(command.signing_bytes()) })
}
