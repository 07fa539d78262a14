//! Why collateral was seized, or an account was in breach.

use axum::Json;
use axum::extract::State;
use history::{Explanation, Incident, Period};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use wire::{Key, Refusal, SeizureId};

use crate::archive::Archive;
use crate::extract::{Params, Path};
use crate::problem::{Answer, Fault};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Which {
    /// A seizure's id.
    seizure: Option<u64>,
    /// The venue's block in which a breach was found.
    breach: Option<u64>,
}

pub fn routes() -> OpenApiRouter<Archive> {
    OpenApiRouter::new().routes(routes!(explanation))
}

/// The arithmetic behind a seizure or a breach, or behind the account's latest
#[utoipa::path(get, path = "/v1/accounts/{account}/explanation",
    params(("account" = Key, Path), Which),
    responses((status = OK, body = Explanation)))]
async fn explanation(
    State(archive): State<Archive>,
    Path(account): Path<Key>,
    Params(Which { seizure, breach }): Params<Which>,
) -> Answer<Explanation> {
    Refusal::unless(seizure.zip(breach).is_none(), "give a seizure or a breach, and not both")?;
    let incident = match (seizure, breach) {
        (Some(id), _) => Incident::Seizure(SeizureId(id)),
        (_, Some(block)) => Incident::Breach { block },
        _ => Incident::Latest,
    };
    let reach = archive.catch_up().await?;
    let found = archive.read(move |history| history.explain(account, incident)).await?;
    if found.is_none() || seizure.or(breach).is_none() {
        archive.require_current(reach)?;
    }
    Ok(Json(found.ok_or_else(|| archive.lacking(Fault::NothingToExplain, Period::default()))?))
}
