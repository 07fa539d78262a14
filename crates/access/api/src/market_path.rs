//! A market in a route's path or query, by its id or its name.

use std::time::Duration;

use axum::extract::{FromRef, FromRequestParts};
use axum::http::request::Parts;
use gateway::Gateway;
use history::History;
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::IntoParams;
use wire::stream::Consistency;
use wire::{MarketId, Query, View};

use crate::archive::{Archive, VENUE_WAIT};
use crate::extract::{Params, Path};
use crate::problem::{Fault, Problem, unexpected_view};
use crate::queries::Freshness;

pub struct MarketPath(pub MarketId);

impl<S: Send + Sync> FromRequestParts<S> for MarketPath
where
    Gateway: FromRef<S>,
{
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let Path(name) = Path::<String>::from_request_parts(parts, state).await?;
        let Params(Freshness { consistency }) = Params::from_request_parts(parts, state).await?;
        // The venue refuses an id that it does not know.
        match name.parse() {
            Ok(id) => Ok(Self(MarketId(id))),
            Err(_) => find(&Gateway::from_ref(state), &name, consistency.unwrap_or_default())
                .await
                .map(Self),
        }
    }
}

/// The same for a route of the history.
pub struct StoredMarketPath(pub MarketId);

impl FromRequestParts<Archive> for StoredMarketPath {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, archive: &Archive) -> Result<Self, Problem> {
        let Path(name) = Path::<String>::from_request_parts(parts, archive).await?;
        find_stored(archive, &name).await.map(Self)
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct InMarket {
    /// Only those in the market with this name or id.
    market: Option<String>,
}

/// The market that [`InMarket`] names, if any.
pub struct MarketQuery(pub Option<MarketId>);

impl FromRequestParts<Archive> for MarketQuery {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, archive: &Archive) -> Result<Self, Problem> {
        let Params(InMarket { market }) = Params::from_request_parts(parts, archive).await?;
        let Some(name) = market else { return Ok(Self(None)) };
        Ok(Self(Some(find_stored(archive, &name).await?)))
    }
}

/// The one of `markets` that has this id or name.
fn pick<'a>(
    wanted: &str,
    markets: impl IntoIterator<Item = (MarketId, &'a str)>,
) -> Option<MarketId> {
    let number = wanted.parse().ok().map(MarketId);
    let is_meant =
        |id, name: &str| number.map_or_else(|| name.eq_ignore_ascii_case(wanted), |it| it == id);
    markets.into_iter().find(|(id, name)| is_meant(*id, name)).map(|(id, _)| id)
}

/// Goes by the listings that the history has stored, if the venue is silent.
async fn find_stored(archive: &Archive, name: &str) -> Result<MarketId, Problem> {
    let asked = find(&archive.gateway, name, Consistency::Linearizable);
    // The route may wait for the venue too, and a client waits for only one such silence.
    let wait = archive.gateway.venue().require_heard().map_or(Duration::ZERO, |()| VENUE_WAIT);
    if let Ok(found) = timeout(wait, asked).await {
        return found;
    }
    let names = archive.read(History::names).await?;
    Ok(pick(name, names.markets()).ok_or_else(|| archive.gateway.venue().silent())?)
}

async fn find(
    gateway: &Gateway,
    name: &str,
    consistency: Consistency,
) -> Result<MarketId, Problem> {
    let founding = gateway.deployment().markets.iter().map(|it| (it.id, it.name.as_str()));
    if let Some(id) = pick(name, founding) {
        return Ok(id);
    }
    let read = gateway.venue().query_shared(Query::Listings, consistency).await?;
    let View::Listings(listings) = &read.value else { return Err(unexpected_view().into()) };
    let listed = listings.markets.iter().map(|it| (it.market.id, it.market.name.as_str()));
    Ok(pick(name, listed).ok_or(Fault::UnknownMarket)?)
}
