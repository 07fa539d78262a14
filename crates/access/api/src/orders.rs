//! What became of a trader's orders. Each answer takes in every command that was acknowledged before.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;
use client::At;
use history::{
    Entry, Filter, Finished, History, Kind, OrderReport, OrderStatus, Page, Paging, Period,
};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use wire::stream::Consistency::Linearizable;
use wire::*;

use crate::archive::{Archive, Reach, VENUE_WAIT};
use crate::extract::{Params, Path, listed};
use crate::lists::Oldest;
use crate::market_path::{InMarket, MarketQuery};
use crate::pages::{orders_on, page};
use crate::problem::{Answer, Fault, Problem, unexpected_view};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Traded {
    /// Leave out the orders that ended with no fill.
    traded: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Named {
    /// Up to 1,000 ids or client ids, with commas between them.
    orders: String,
}

#[derive(Serialize, ToSchema)]
struct OrderReports {
    items: Vec<OrderReport>,
}

pub fn routes() -> OpenApiRouter<Archive> {
    OpenApiRouter::new()
        .routes(routes!(order))
        .routes(routes!(order_reports))
        .routes(routes!(open_orders))
        .routes(routes!(finished_orders))
        .routes(routes!(fills))
}

impl Archive {
    /// Reports on those of an account's open orders that `choose` picks from the ones that the venue
    /// itself lists for a filter, since the history may have missed some.
    async fn confirmed<T>(
        &self,
        account: Key,
        orders: OrderFilter,
        choose: impl FnOnce(&[OpenOrder]) -> Result<(Vec<OpenOrder>, T), Refusal>,
    ) -> Result<(Vec<OrderReport>, T), Problem> {
        self.history()?;
        let query = Query::AccountPart { account, orders, claims: LienFilter::NONE };
        let At { at, ref value } = *self.gateway.venue().query_shared(query, Linearizable).await?;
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

    /// What is known of each of the orders with these `names`.
    async fn reports(
        &self,
        account: Key,
        names: Vec<OrderRef>,
    ) -> Result<Vec<OrderReport>, Problem> {
        let stored = async |names: Vec<OrderRef>| -> Result<Vec<_>, Problem> {
            let find = move |history: &History| {
                names.into_iter().map(|name| Ok((name, history.order(account, name)?))).collect()
            };
            self.read(find).await
        };
        let reach = self.catch_up().await?;
        let (mut reports, mut unsure) = (vec![], vec![]);
        for (name, report) in stored(names).await? {
            // An order that has ended stays so, but a newer one may have taken its client id.
            let has_ended =
                |it: OrderReport| matches!(it.status, OrderStatus::Filled | OrderStatus::Cancelled);
            if !(matches!(name, OrderRef::Id(_)) && report.is_some_and(has_ended)) {
                self.require_current(reach)?;
            }
            // The history may have missed its end, or a newer order with its client id.
            let is_sure = |it: &OrderReport| {
                it.status != OrderStatus::Unknown && (!it.partial || name == OrderRef::Id(it.id))
            };
            match report.filter(is_sure) {
                Some(report) => reports.push(report),
                None => unsure.push(name),
            }
        }
        if !unsure.is_empty() {
            let filter = OrderFilter::only(unsure.clone());
            let choose = |open: &[OpenOrder]| {
                unsure.retain(|name| !open.iter().any(|it| it.is_named(*name)));
                Ok((open.to_vec(), ()))
            };
            reports.extend(self.confirmed(account, filter, choose).await?.0);
            // The others are read again, since they may have ended meanwhile.
            let ended = stored(unsure).await?.into_iter().filter_map(|(_, report)| report);
            reports.extend(ended.map(OrderReport::ended));
        }
        Ok(reports)
    }

    /// What it takes to list the account's orders that traded, and ended in blocks that were missed.
    async fn ended_unseen(&self, account: Key) -> Result<Finished, Problem> {
        if self.history()?.unsettled_orders(account).is_empty()
            && !self.read(move |history| history.has_stray_fills(account)).await?
        {
            return Ok(Finished::default());
        }
        let ids = |all: &[OpenOrder]| Ok((vec![], BTreeSet::from_iter(all.iter().map(|it| it.id))));
        let (_, open) = self.confirmed(account, OrderFilter::ALL, ids).await?;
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
    let report = archive.reports(account, vec![name]).await?.pop();
    Ok(Json(report.ok_or_else(|| archive.lacking(Fault::NoSuchOrder, Period::default()))?))
}

/// Several orders, open or finished
///
/// They are in no particular order, and one that is unknown is left out.
#[utoipa::path(get, path = "/v1/accounts/{account}/orders/reports",
    params(("account" = Key, Path), Named),
    responses((status = OK, body = OrderReports)))]
async fn order_reports(
    State(archive): State<Archive>,
    Path(account): Path<Key>,
    Params(Named { orders }): Params<Named>,
) -> Answer<OrderReports> {
    let names = listed("orders", &orders, NAMED_ORDERS_MAX)?;
    Ok(Json(OrderReports { items: archive.reports(account, names).await? }))
}

/// An account's open orders with what each has filled, newest first
#[utoipa::path(get, path = "/v1/accounts/{account}/orders/open",
    params(("account" = Key, Path), InMarket, Paging),
    responses((status = OK, body = Page<OrderReport>)))]
async fn open_orders(
    State(archive): State<Archive>,
    Path(account): Path<Key>,
    MarketQuery(market): MarketQuery,
    Params(paging @ Paging { before, limit }): Params<Paging>,
) -> Answer<Page<OrderReport>> {
    let choose = |listed: &[OpenOrder]| page(listed, |open| open.id.0, before, limit);
    let filter = OrderFilter { market, ..orders_on(paging)? };
    let (mut items, next) = archive.confirmed(account, filter, choose).await?;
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
    params(("account" = Key, Path), InMarket, Period, Oldest, Paging),
    responses((status = OK, body = Page<Entry>)))]
async fn fills(
    State(archive): State<Archive>,
    Path(account): Path<Key>,
    MarketQuery(market): MarketQuery,
    Params(period): Params<Period>,
    Params(oldest): Params<Oldest>,
    Params(paging): Params<Paging>,
) -> Result<(Reach, Json<Page<Entry>>), Problem> {
    let filter = Filter { kind: Some(Kind::Fill), market, period: period.check()? };
    let reach = archive.reach_of_page(paging).await?;
    Ok((reach, archive.page(paging, oldest.of(account, filter)).await?))
}
