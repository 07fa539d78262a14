//! A market in a route's path, by its id or its name.

use axum::extract::{FromRef, FromRequestParts};
use axum::http::request::Parts;
use gateway::Gateway;
use wire::stream::Consistency::Linearizable;
use wire::{MarketId, Query, View};

use crate::extract::Path;
use crate::problem::{Fault, Problem, unexpected_view};

pub struct MarketPath(pub MarketId);

impl<S: Send + Sync> FromRequestParts<S> for MarketPath
where
    Gateway: FromRef<S>,
{
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let Path(name) = Path::<String>::from_request_parts(parts, state).await?;
        let gateway = Gateway::from_ref(state);
        let is_meant = |it: &&wire::Market| it.name.eq_ignore_ascii_case(&name);
        let founding = || gateway.deployment().markets.iter().find(is_meant).map(|it| it.id);
        if let Some(id) = name.parse().ok().map(MarketId).or_else(founding) {
            return Ok(Self(id));
        }
        let read = gateway.venue().query_shared(Query::Listings, Linearizable).await?;
        let View::Listings(listings) = &read.value else { return Err(unexpected_view().into()) };
        let found = listings.markets.iter().map(|it| &it.market).find(is_meant);
        Ok(Self(found.ok_or(Fault::UnknownMarket)?.id))
    }
}
