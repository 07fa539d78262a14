//! A market's past: its candles and its funding.

use axum::extract::State;
use history::{Candle, FundingRate, History, Interval, Page, Paging, Period};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use wire::*;

use crate::archive::Archive;
use crate::extract::Params;
use crate::market_path::StoredMarketPath;
use crate::problem::Answer;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Series {
    /// Minutes that divide an hour, or hours that divide a day. `1m` unless given.
    interval: Option<Span>,
    /// Whether to give candles of the mark, and not of trades.
    mark: Option<bool>,
}

pub fn routes() -> OpenApiRouter<Archive> {
    OpenApiRouter::new().routes(routes!(candles)).routes(routes!(funding))
}

/// Candles of the trades on the book, or of the mark, newest first
///
/// A page covers `limit` intervals, and leaves out those with no trade, or no mark.
#[utoipa::path(get, path = "/v1/markets/{market}/candles",
    params(("market" = String, Path, description = "Its id or its name"), Series, Period, Paging),
    responses((status = OK, body = Page<Candle>)))]
async fn candles(
    State(archive): State<Archive>,
    StoredMarketPath(market): StoredMarketPath,
    Params(Series { interval, mark }): Params<Series>,
    Params(period): Params<Period>,
    Params(paging): Params<Paging>,
) -> Answer<Page<Candle>> {
    let (interval, period) =
        (Interval::new(interval.unwrap_or(Span::seconds(60)))?, period.check()?);
    let read = if mark == Some(true) { History::mark_candles } else { History::candles };
    archive
        .page(paging, move |history, paging| read(history, market, interval, period, paging))
        .await
}

/// The funding that a market has charged, newest first
#[utoipa::path(get, path = "/v1/markets/{market}/funding",
    params(("market" = String, Path, description = "Its id or its name"), Period, Paging),
    responses((status = OK, body = Page<FundingRate>)))]
async fn funding(
    State(archive): State<Archive>,
    StoredMarketPath(market): StoredMarketPath,
    Params(period): Params<Period>,
    Params(paging): Params<Paging>,
) -> Answer<Page<FundingRate>> {
    let period = period.check()?;
    archive.page(paging, move |history, paging| history.funding(market, period, paging)).await
}
