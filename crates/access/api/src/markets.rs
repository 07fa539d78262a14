//! A market's past: its candles and its funding.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use history::{Candle, FundingRate, History, Interval, MarketDay, Page, Paging, Period};
use serde::Deserialize;
use tokio::sync::Mutex;
use tokio::time::Instant;
use utoipa::IntoParams;
use utoipa_axum::router::{OpenApiRouter, UtoipaMethodRouterExt};
use utoipa_axum::routes;
use wire::*;

use crate::archive::Archive;
use crate::extract::{Params, listed};
use crate::market_path::StoredMarketPath;
use crate::problem::Answer;

/// All markets' days are kept for this many times as long as they took to read, so that any number of
/// callers cost a tenth of a thread.
const DAYS_KEPT_TIMES: u32 = 9;
const MARKETS_NAMED_MAX: usize = 1_024;

/// The last days that were read, and until when they are kept.
type KeptDays = Arc<Mutex<Option<(Page<MarketDay>, Instant)>>>;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct InMarkets {
    /// Only these ids, with commas between them.
    markets: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Series {
    /// Minutes that divide an hour, or hours that divide a day. `1m` unless given.
    interval: Option<Span>,
    /// Whether to give candles of the mark, and not of trades.
    mark: Option<bool>,
}

pub fn routes() -> OpenApiRouter<Archive> {
    OpenApiRouter::new()
        .routes(routes!(candles))
        .routes(routes!(funding))
        .routes(routes!(days).layer(Extension(KeptDays::default())))
}

/// One candle for each market's trades in the last day
///
/// A day starts at the first quarter hour of the last 24 hours. A market with no trade is left out.
#[utoipa::path(get, path = "/v1/markets/days", params(InMarkets),
    responses((status = OK, body = Page<MarketDay>)))]
async fn days(
    State(archive): State<Archive>,
    Extension(kept): Extension<KeptDays>,
    Params(InMarkets { markets }): Params<InMarkets>,
) -> Answer<Page<MarketDay>> {
    let wanted: Option<Vec<u16>> =
        markets.map(|it| listed("markets", &it, MARKETS_NAMED_MAX)).transpose()?;
    let (asked, mut kept) = (Instant::now(), kept.lock().await);
    let mut page = match &*kept {
        Some((page, until)) if asked < *until => page.clone(),
        _ => {
            let began = Instant::now();
            let page = archive.read(History::days).await?;
            kept.insert((page, Instant::now() + began.elapsed() * DAYS_KEPT_TIMES)).0.clone()
        }
    };
    page.items.retain(|day| wanted.as_ref().is_none_or(|it| it.contains(&day.market.0)));
    Ok(Json(page))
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
