//! What became of a trader's orders. Each answer takes in every command that was acknowledged before.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;
use client::At;
use history::{Entry, Filter, Finished, Kind, OrderReport, OrderStatus, Page, Paging, Period};
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use wire::stream::Consistency::Linearizable;
use wire::*;

use crate::archive::{Archive, Reach, VENUE_WAIT};
use crate::extract::{Params, Path};
use crate::market_path::{InMarket, MarketQuery};
use crate::pages::page;
use crate::problem::{Answer, Fault, Problem, unexpected_view};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Traded {
    /// Leave out the orders that ended with no fill.
    traded: Option<bool>,
}

pub fn routes() -> OpenApiRouter<Archive> {
    OpenApiRouter::new()
        .routes(routes!(order))
        .routes(routes!(open_orders))
        .routes(routes!(finished_orders))
        .routes(routes!(fills))
}

impl Archive {
    /// Reports on those of an account's open orders that `choose` picks from the venue's own list,
    /// since the history may have missed some.
    async fn confirmed<T>(
        &self,
        account: Key,
        choose: impl FnOnce(&[OpenOrder]) -> Result<(Vec<OpenOrder>, T), Refusal>,
    ) -> Result<(Vec<OrderReport>, T), Problem> {
        self.history()?;
        let read = self.gateway.venue().query_shared(Query::Account { account }, Linearizable);
        let At { at, ref value } = *read.await?;
        let View::Account(view) = value else { return Err(unexpected_view().into()) };
        let (chosen, rest) = choose(&view.orders)?;
        self.reach(at).await?;
        let reports = self.read(move |history| {
            let confirm = |open: OpenOrder| {
                let known = history.order(account, OrderRef::Id(open.id))?;
                Ok(OrderReport::confirmed(known, open, at))
            };
            chosen.into_iter().map(confirm).collect()
        });
        Ok((reports.await?, rest))
    }

    /// What it takes to list the account's orders that traded, and ended in blocks that were missed.
    async fn ended_unseen(&self, account: Key) -> Result<Finished, Problem> {
        if self.history()?.unsettled_orders(account).is_empty()
            && !self.read(move |history| history.has_stray_fills(account)).await?
        {
            return Ok(Finished::default());
        }
        let ids = |all: &[OpenOrder]| Ok((vec![], BTreeSet::from_iter(all.iter().map(|it| it.id))));
        let (_, open) = self.confirmed(account, ids).await?;
        let unsettled = self.history()?.unsettled_orders(account).into_iter();
        let ended = unsettled.filter(|it| !open.contains(&it.id)).map(OrderReport::ended);
        Ok(Finished {
            ended_unseen: ended.collect(),
            still_open: Some(open),
            ..Finished::default()
        })
    }
}

/// One order, open or finished
///
/// If a client id has been used more than once, this is the newest order that had it.
#[utoipa::path(get, path = "/v1/accounts/{account}/orders/{order}",
    params(("account" = Key, Path), ("order" = String, Path, description = "Its id, or its client id of 32 hex digits")),
    responses((status = OK, body = OrderReport)))]
async fn order(
    State(archive): State<Archive>,
    Path((account, name)): Path<(Key, String)>,
) -> Answer<OrderReport> {
    let name: OrderRef = name.parse().map_err(Problem::malformed)?;
    let reach = archive.catch_up().await?;
    let mut report = archive.read(move |history| history.order(account, name)).await?;
    // An order that has ended stays so, but a newer one may have taken its client id.
    let has_ended =
        |it: OrderReport| matches!(it.status, OrderStatus::Filled | OrderStatus::Cancelled);
    if !(matches!(name, OrderRef::Id(_)) && report.is_some_and(has_ended)) {
        archive.require_current(reach)?;
    }
    // The history may have missed its end, or a newer order with its client id.
    let is_unsure = |it: OrderReport| {
        it.status == OrderStatus::Unknown || (it.partial && name != OrderRef::Id(it.id))
    };
    if report.is_none_or(is_unsure) {
        let named = |all: &[OpenOrder]| {
            Ok((all.iter().find(|open| open.is_named(name)).copied().into_iter().collect(), ()))
        };
        report = match archive.confirmed(account, named).await?.0.pop() {
            Some(open) => Some(open),
            // It is read again, since the order may have ended meanwhile.
            None => archive.read(move |it| it.order(account, name)).await?.map(OrderReport::ended),
        };
    }
    Ok(Json(report.ok_or_else(|| archive.lacking(Fault::NoSuchOrder, Period::default()))?))
}

/// An account's open orders with what each has filled, newest first
#[utoipa::path(get, path = "/v1/accounts/{account}/orders/open",
    params(("account" = Key, Path), InMarket, Paging),
    responses((status = OK, body = Page<OrderReport>)))]
async fn open_orders(
    State(archive): State<Archive>,
    Path(account): Path<Key>,
    MarketQuery(market): MarketQuery,
    Params(Paging { before, limit }): Params<Paging>,
) -> Answer<Page<OrderReport>> {
    let choose = |all: &[OpenOrder]| {
        let listed = all.iter().filter(|it| market.is_none_or(|market| market == it.order.market));
        page(listed, |open| open.id.0, before, limit)
    };
    let (mut items, next) = archive.confirmed(account, choose).await?;
    items.retain(|report| report.status == OrderStatus::Open);
    Ok(Json(Page { items, next, coverage: vec![archive.history()?.coverage(LedgerId::VENUE)] }))
}

/// An account's filled and cancelled orders, by when they ended, last first
#[utoipa::path(get, path = "/v1/accounts/{account}/orders/finished",
    params(("account" = Key, Path), InMarket, Period, Traded, Paging),
    responses((status = OK, body = Page<OrderReport>)))]
async fn finished_orders(
    State(archive): State<Archive>,
    Path(account): Path<Key>,
    MarketQuery(market): MarketQuery,
    Params(period): Params<Period>,
    Params(Traded { traded }): Params<Traded>,
    Params(paging): Params<Paging>,
) -> Result<(Reach, Json<Page<OrderReport>>), Problem> {
    let (period, only_traded) = (period.check()?, traded.unwrap_or(false));
    let reach = archive.reach_of_page(paging).await?;
    let ended = match reach {
        Reach::Current => timeout(VENUE_WAIT, archive.ended_unseen(account)).await.ok(),
        Reach::StoredOnly => None,
    };
    let reach = if ended.is_some() { reach } else { Reach::StoredOnly };
    let wanted = Finished { market, period, only_traded, ..ended.transpose()?.unwrap_or_default() };
    let page = archive.page(paging, move |it, paging| it.finished_orders(account, wanted, paging));
    Ok((reach, page.await?))
}

/// An account's fills, newest first
#[utoipa::path(get, path = "/v1/accounts/{account}/fills",
    params(("account" = Key, Path), InMarket, Period, Paging),
    responses((status = OK, body = Page<Entry>)))]
async fn fills(
    State(archive): State<Archive>,
    Path(account): Path<Key>,
    MarketQuery(market): MarketQuery,
    Params(period): Params<Period>,
    Params(paging): Params<Paging>,
) -> Result<(Reach, Json<Page<Entry>>), Problem> {
    let filter = Filter { kind: Some(Kind::Fill), market, period: period.check()? };
    let reach = archive.reach_of_page(paging).await?;
    Ok((reach, archive.page(paging, move |it, paging| it.account(account, filter, paging)).await?))
}
