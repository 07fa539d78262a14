//! Reads under a replica's signature, and the evidence of which replicas may sign.

use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use gateway::{Gateway, Permit};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use wire::stream::Consistency;
use wire::{Encoding, Hash, Key, Nonce, Question, Refusal, Signature, Signed};

use crate::extract::Body;
use crate::ledger_path::LedgerPath;
use crate::problem::{Answer, Problem};

/// JSON text inside a JSON string takes up to this many times its own size.
const ESCAPE_GROWTH: usize = 2;

pub fn routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new().routes(routes!(read)).routes(routes!(replicas))
}

/// A receipt or a read, under a replica's signature. `docs/signing.md` says how to check it.
#[derive(Serialize, ToSchema)]
pub struct SignedAnswer {
    /// JSON, to be parsed once these very bytes have been checked.
    text: String,
    /// From the receipt or the nonce to the root that was signed.
    path: Vec<Hash>,
    /// The replica's identity.
    replica: Key,
    signature: Signature,
}

impl From<wire::SignedAnswer> for SignedAnswer {
    fn from(wire::SignedAnswer { body, path, replica, signature }: wire::SignedAnswer) -> Self {
        Self { text: String::from_utf8_lossy(&body).into_owned(), path, replica, signature }
    }
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ReadWanted {
    /// A `Query` as JSON text. The replica signs these very bytes.
    query: String,
    /// `linearizable` unless given.
    #[serde(default)]
    consistency: Consistency,
    nonce: Nonce,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ReplicasWanted {
    nonce: Nonce,
}

#[derive(Serialize, ToSchema)]
struct ReplicaEvidence {
    /// At least three replicas' `committed` reads of `{"type":"ledger"}`.
    answers: Vec<SignedAnswer>,
    /// The operators' commands that have replaced a replica or the operators, oldest first.
    mandates: Vec<Signed>,
}

/// Any query, with its answer signed by a replica
///
/// The text has `at`, and either the view's `type` and `value`, or an `error`.
#[utoipa::path(post, path = "/v1/ledgers/{ledger}/read", params(("ledger" = String, Path, description = "Its id or its name")), request_body = ReadWanted, responses((status = OK, body = SignedAnswer)))]
async fn read(
    State(gateway): State<Gateway>,
    Extension(permit): Extension<Permit>,
    LedgerPath(ledger): LedgerPath,
    Body(ReadWanted { query, consistency, nonce }, _): Body<ReadWanted>,
) -> Result<Response, Problem> {
    let (query, challenge) = (query.into(), nonce.challenge());
    let question = Question { query, encoding: Encoding::Json, consistency, challenge };
    let render = |answer: wire::SignedAnswer| {
        let _room = permit.room_for(ESCAPE_GROWTH * answer.body.len())?;
        Ok::<_, Refusal>(Json(SignedAnswer::from(answer)).into_response())
    };
    Ok(gateway.upstream(ledger)?.signed_read(question, render).await??)
}

/// Which replicas are in service, signed by at least three of them
#[utoipa::path(post, path = "/v1/ledgers/{ledger}/replicas", params(("ledger" = String, Path, description = "Its id or its name")), request_body = ReplicasWanted, responses((status = OK, body = ReplicaEvidence)))]
async fn replicas(
    State(gateway): State<Gateway>,
    LedgerPath(ledger): LedgerPath,
    Body(ReplicasWanted { nonce }, _): Body<ReplicasWanted>,
) -> Answer<ReplicaEvidence> {
    let upstream = gateway.upstream(ledger)?.clone();
    let wire::ReplicaEvidence { answers, mandates } =
        upstream.replica_evidence(Encoding::Json, nonce.challenge()).await?;
    Ok(Json(ReplicaEvidence { answers: answers.into_iter().map(Into::into).collect(), mandates }))
}
