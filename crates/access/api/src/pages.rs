//! A trader's open orders, claims and liens, a page at a time.
//!
//! Pages go by id and not by count, so a list that changes between two of them shifts nothing.

use std::cmp::Reverse;

use axum::Json;
use client::At;
use gateway::Gateway;
use history::Paging;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use wire::*;

use crate::extract::{Params, Path};
use crate::ledger_path::LedgerPath;
use crate::problem::{Answer, unexpected_view};
use crate::queries::{Freshness, Read, Reader};

pub fn routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new().routes(routes!(orders)).routes(routes!(claims)).routes(routes!(liens))
}

#[derive(Serialize, ToSchema)]
struct OrderPage {
    items: Vec<OpenOrder>,
    next: Option<u64>,
}

#[derive(Serialize, ToSchema)]
struct ClaimPage {
    items: Vec<Claim>,
    next: Option<LienId>,
}

#[derive(Serialize, ToSchema)]
struct LienPage {
    items: Vec<Lien>,
    next: Option<LienId>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct LienPaging {
    /// The `next` of the page before. Leave it out for the newest.
    before: Option<LienId>,
    /// 100 unless given.
    #[param(minimum = 1, maximum = 1000)]
    limit: Option<u32>,
}

/// The `limit` items with the highest ids below `before`, and the `before` of the following page.
pub fn page<'a, T: Clone + 'a, Id: Copy + Ord>(
    all: impl IntoIterator<Item = &'a T>,
    id: impl Fn(&T) -> Id,
    before: Option<Id>,
    limit: Option<u32>,
) -> Result<(Vec<T>, Option<Id>), Refusal> {
    let size = Paging { before: None, limit }.check()?.size() as usize;
    let is_before = |item: &&T| before.is_none_or(|before| id(item) < before);
    let mut items: Vec<_> = all.into_iter().filter(is_before).collect();
    let newest_first = |item: &&T| Reverse(id(item));
    let next = (items.len() > size)
        .then(|| id(items.select_nth_unstable_by_key(size - 1, newest_first).1));
    items.truncate(size);
    items.sort_unstable_by_key(newest_first);
    Ok((items.into_iter().cloned().collect(), next))
}

/// A page's orders and one more, which shows whether another page follows.
pub fn orders_on(paging: Paging) -> Result<OrderFilter, Refusal> {
    let (limit, before) = (paging.check()?.size() + 1, paging.before.map(OrderId));
    Ok(OrderFilter { limit, before, ..OrderFilter::NONE })
}

/// The same for liens.
fn liens_on(before: Option<LienId>, limit: Option<u32>) -> Result<LienFilter, Refusal> {
    Ok(LienFilter { limit: Paging { before: None, limit }.check()?.size() + 1, before, only: None })
}

/// An account's open orders, newest first
#[utoipa::path(get, path = "/v1/accounts/{account}/orders",
    params(("account" = Key, Path), Paging, Freshness), responses((status = OK, body = Read<OrderPage>)))]
async fn orders(
    reader: Reader,
    Path(account): Path<Key>,
    Params(paging @ Paging { before, limit }): Params<Paging>,
) -> Answer<Read<OrderPage>> {
    let query =
        Query::AccountPart { account, orders: orders_on(paging)?, claims: LienFilter::NONE };
    let At { at, ref value } = *reader.read(LedgerId::VENUE, query).await?;
    let View::Account(account) = value else { return Err(unexpected_view().into()) };
    let (items, next) = page(&account.orders, |order| order.id.0, before, limit)?;
    Ok(Json(Read { at, value: OrderPage { items, next } }))
}

/// An account's claims, by lien, highest id first
#[utoipa::path(get, path = "/v1/accounts/{account}/claims",
    params(("account" = Key, Path), LienPaging, Freshness), responses((status = OK, body = Read<ClaimPage>)))]
async fn claims(
    reader: Reader,
    Path(account): Path<Key>,
    Params(LienPaging { before, limit }): Params<LienPaging>,
) -> Answer<Read<ClaimPage>> {
    let query =
        Query::AccountPart { account, orders: OrderFilter::NONE, claims: liens_on(before, limit)? };
    let At { at, ref value } = *reader.read(LedgerId::VENUE, query).await?;
    let View::Account(account) = value else { return Err(unexpected_view().into()) };
    let (items, next) = page(&account.claims, |claim| claim.lien, before, limit)?;
    Ok(Json(Read { at, value: ClaimPage { items, next } }))
}

/// An owner's live liens on a collateral ledger, newest first
#[utoipa::path(get, path = "/v1/ledgers/{ledger}/holdings/{owner}/liens",
    params(("ledger" = String, Path, description = "Its id or its name"), ("owner" = Key, Path), LienPaging, Freshness),
    responses((status = OK, body = Read<LienPage>)))]
async fn liens(
    reader: Reader,
    LedgerPath(ledger): LedgerPath,
    Path((_, owner)): Path<(String, Key)>,
    Params(LienPaging { before, limit }): Params<LienPaging>,
) -> Answer<Read<LienPage>> {
    let query = Query::HoldingsPart { owner, liens: liens_on(before, limit)? };
    let At { at, ref value } = *reader.read(ledger, query).await?;
    let View::Holdings(holdings) = value else { return Err(unexpected_view().into()) };
    let (items, next) = page(&holdings.liens, |lien| lien.id, before, limit)?;
    Ok(Json(Read { at, value: LienPage { items, next } }))
}
