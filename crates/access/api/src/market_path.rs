//! A market in a route's path or query, by its id or its name.

use axum::extract::{FromRef, FromRequestParts};
use axum::http::request::Parts;
use gateway::Gateway;
use serde::Deserialize;
use utoipa::IntoParams;
use wire::stream::Consistency;
use wire::{MarketId, Query, View};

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
        Ok(Self(find(&Gateway::from_ref(state), &name, consistency.unwrap_or_default()).await?))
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

impl<S: Send + Sync> FromRequestParts<S> for MarketQuery
where
    Gateway: FromRef<S>,
{
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let Params(InMarket { market }) = Params::from_request_parts(parts, state).await?;
        let Some(name) = market else { return Ok(Self(None)) };
        Ok(Self(Some(find(&Gateway::from_ref(state), &name, Consistency::Linearizable).await?)))
    }
}

async fn find(
    gateway: &Gateway,
    name: &str,
    consistency: Consistency,
) -> Result<MarketId, Problem> {
    let is_meant = |it: &&wire::Market| it.name.eq_ignore_ascii_case(name);
    let founding = || gateway.deployment().markets.iter().find(is_meant).map(|it| it.id);
    if let Some(id) = name.parse().ok().map(MarketId).or_else(founding) {
        return Ok(id);
    }
    let read = gateway.venue().query_shared(Query::Listings, consistency).await?;
    let View::Listings(listings) = &read.value else { return Err(unexpected_view().into()) };
    let found = listings.markets.iter().map(|it| &it.market).find(is_meant);
    Ok(found.ok_or(Fault::UnknownMarket)?.id)
}
