//! Why collateral was seized, or an account was in breach.

use axum::Json;
use axum::extract::State;
use history::{Explanation, Incident};
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use wire::stream::Consistency::Linearizable;
use wire::{Key, LedgerId, Query, Refusal, SeizureId};

use crate::archive::Archive;
use crate::extract::{Params, Path};
use crate::problem::{Answer, Fault};
use crate::statement::{LEDGER_WAIT, catch_up};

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
    // What has just happened must be found, but a silent venue need not be waited for.
    let now = archive.gateway.venue().query(Query::Margin { account }, Linearizable);
    let at = timeout(LEDGER_WAIT, now).await.ok().and_then(Result::ok).map(|read| read.at);
    catch_up(&archive, &[(LedgerId::VENUE, at)]).await?;
    let found = archive.read(move |history| history.explain(account, incident)).await?;
    Ok(Json(found.ok_or(Fault::NothingToExplain)?))
}
