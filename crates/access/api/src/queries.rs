//! Questions to the ledgers. Each answer names the block that it was read at.

use std::sync::Arc;

use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use client::{At, Whereabouts};
use gateway::{Gateway, Permit};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::{OpenApiRouter, UtoipaMethodRouterExt};
use utoipa_axum::routes;
use wire::stream::Consistency;
use wire::*;

use crate::extract::{Body, Params, Path};
use crate::issuers::Issuers;
use crate::ledger_path::LedgerPath;
use crate::market_path::MarketPath;
use crate::problem::Problem;

const DEPTH_DEFAULT: u32 = 50;
/// A view as JSON is up to about this many times its encoded size.
const JSON_GROWTH: usize = 4;
/// About what one lien takes in a [`Whereabouts`].
const LIEN_JSON_BYTES: usize = 512;

pub fn routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new()
        .routes(routes!(query))
        .routes(routes!(listings).layer(Extension(Arc::<Issuers>::default())))
        .routes(routes!(book))
        .routes(routes!(trades))
        .routes(routes!(account))
        .routes(routes!(margin))
        .routes(routes!(preview))
        .routes(routes!(collateral))
        .routes(routes!(risk))
        .routes(routes!(ledger))
        .routes(routes!(versions))
        .routes(routes!(sub_accounts))
        .routes(routes!(holdings))
        .routes(routes!(supply))
        .routes(routes!(minimum_balance))
        .routes(routes!(overtime))
        .routes(routes!(gate))
        .routes(routes!(gate_backlog))
        .routes(routes!(handovers))
        .routes(routes!(last_repair))
}

/// A value, and the block that it was read at.
#[derive(Serialize, ToSchema)]
pub struct Read<T> {
    pub at: BlockInfo,
    pub value: T,
}

/// A [`Read`] of whichever view the ledger gave.
#[derive(Serialize, ToSchema)]
struct ReadView<'a> {
    at: BlockInfo,
    #[serde(flatten)]
    view: &'a View,
}

type Rendered = Result<Response, Problem>;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Freshness {
    /// `linearizable` unless given.
    #[param(inline)]
    pub consistency: Option<Consistency>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Depth {
    /// How many prices to give on each side. 50 unless given.
    depth: Option<u32>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Skip {
    /// How many differences to leave out. An answer holds at most 10,000.
    skip: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct AfterKey {
    /// The last key of the page before. A page holds at most 1,000.
    after: Option<Key>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct OfOwner {
    /// Give only what names this account.
    owner: Option<Key>,
}

/// It is `null` if the ledger has no gate.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it only names a schema")]
struct GateIfAny(Option<GateView>);

/// In ascending order.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it only names a schema")]
struct SubAccountKeys(Vec<Key>);

/// Reads as freshly as the request asked.
pub struct Reader {
    gateway: Gateway,
    consistency: Consistency,
    permit: Permit,
}

impl FromRequestParts<Gateway> for Reader {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, gateway: &Gateway) -> Result<Self, Problem> {
        let Params(Freshness { consistency }) = Params::from_request_parts(parts, gateway).await?;
        let permit = parts.extensions.get().cloned().expect("every connection has one");
        Ok(Self { gateway: gateway.clone(), consistency: consistency.unwrap_or_default(), permit })
    }
}

impl Reader {
    pub async fn read(&self, ledger: LedgerId, query: Query) -> Result<Arc<At<View>>, Refusal> {
        self.gateway.upstream(ledger)?.query_shared(query, self.consistency).await
    }

    /// Finds room for the answer before writing it, so that a crowd cannot fill memory meanwhile.
    async fn ask(self, ledger: LedgerId, query: Query) -> Rendered {
        let upstream = self.gateway.upstream(ledger)?;
        upstream.query_as(query, self.consistency, |view| self.render(&view)).await?
    }

    fn render(&self, At { at, value: view }: &At<View>) -> Rendered {
        let encoded = borsh::object_length(view).map_err(Refusal::unavailable)?;
        let _room = self.permit.room_for(JSON_GROWTH * encoded)?;
        Ok(Json(ReadView { at: *at, view }).into_response())
    }

    async fn ask_venue(self, query: Query) -> Rendered {
        self.ask(LedgerId::VENUE, query).await
    }
}

/// Any query, with no signature
///
/// This also gives a part of a large account, and many markets' tickers at once.
#[utoipa::path(post, path = "/v1/ledgers/{ledger}/query",
    params(("ledger" = String, Path, description = "Its id or its name"), Freshness), request_body = Query,
    responses((status = OK, body = ReadView)))]
async fn query(
    reader: Reader,
    LedgerPath(ledger): LedgerPath,
    Body(query, _): Body<Query>,
) -> Rendered {
    if let Query::Preview { action, .. } | Query::PreviewPart { action, .. } = &query {
        action.check_size()?;
    }
    reader.ask(ledger, query).await
}

/// Markets and assets, with their prices
#[utoipa::path(get, path = "/v1/listings", params(Freshness), responses((status = OK, body = Read<Listings>)))]
async fn listings(reader: Reader, Extension(issuers): Extension<Arc<Issuers>>) -> Rendered {
    let mut read = Arc::unwrap_or_clone(reader.read(LedgerId::VENUE, Query::Listings).await?);
    if let View::Listings(listings) = &mut read.value {
        issuers.correct(&reader.gateway, listings).await;
    }
    reader.render(&read)
}

/// A market's best prices
#[utoipa::path(get, path = "/v1/markets/{market}/book",
    params(("market" = String, Path, description = "Its id or its name"), Depth, Freshness),
    responses((status = OK, body = Read<Book>)))]
async fn book(
    reader: Reader,
    MarketPath(market): MarketPath,
    Params(Depth { depth }): Params<Depth>,
) -> Rendered {
    reader.ask_venue(Query::Book { market, depth: depth.unwrap_or(DEPTH_DEFAULT) }).await
}

/// A market's latest trades, newest last
#[utoipa::path(get, path = "/v1/markets/{market}/trades",
    params(("market" = String, Path, description = "Its id or its name"), Freshness),
    responses((status = OK, body = Read<Vec<Trade>>)))]
async fn trades(reader: Reader, MarketPath(market): MarketPath) -> Rendered {
    reader.ask_venue(Query::Trades { market }).await
}

/// An account at the venue
#[utoipa::path(get, path = "/v1/accounts/{account}",
    params(("account" = Key, Path), Freshness),
    responses((status = OK, body = Read<Account>)))]
async fn account(reader: Reader, Path(account): Path<Key>) -> Rendered {
    reader.ask_venue(Query::Account { account }).await
}

/// Only an account's margin
#[utoipa::path(get, path = "/v1/accounts/{account}/margin",
    params(("account" = Key, Path), Freshness),
    responses((status = OK, body = Read<Margin>)))]
async fn margin(reader: Reader, Path(account): Path<Key>) -> Rendered {
    reader.ask_venue(Query::Margin { account }).await
}

/// What an action would do to an account's margin and liquidation prices
///
/// Nothing is signed, and nothing changes.
#[utoipa::path(post, path = "/v1/accounts/{account}/preview",
    params(("account" = Key, Path), Freshness), request_body = Action,
    responses((status = OK, body = Read<Preview>)))]
async fn preview(
    reader: Reader,
    Path(account): Path<Key>,
    Body(action, _): Body<Action>,
) -> Rendered {
    action.check_size()?;
    reader.ask_venue(Query::Preview { account, action }).await
}

/// Where a trader's collateral is
///
/// Each lien as its own ledger and the venue see it, with the time left and anything in flight.
#[utoipa::path(get, path = "/v1/accounts/{account}/collateral",
    params(("account" = Key, Path)),
    responses((status = OK, body = Whereabouts)))]
async fn collateral(
    State(gateway): State<Gateway>,
    Extension(permit): Extension<Permit>,
    Path(account): Path<Key>,
) -> Rendered {
    let found = gateway.whereabouts(account).await?;
    let _room = permit.room_for(LIEN_JSON_BYTES * found.liens.len())?;
    Ok(Json(&*found).into_response())
}

/// The insurance fund, the pool, and credit against claims
#[utoipa::path(get, path = "/v1/risk", params(Freshness), responses((status = OK, body = Read<Risk>)))]
async fn risk(reader: Reader) -> Rendered {
    reader.ask_venue(Query::Risk).await
}

/// A ledger's replicas, operators and links
#[utoipa::path(get, path = "/v1/ledgers/{ledger}",
    params(("ledger" = String, Path, description = "Its id or its name"), Freshness),
    responses((status = OK, body = Read<LedgerView>)))]
async fn ledger(reader: Reader, LedgerPath(ledger): LedgerPath) -> Rendered {
    reader.ask(ledger, Query::Ledger).await
}

/// The version of the rules that a ledger runs
#[utoipa::path(get, path = "/v1/ledgers/{ledger}/versions",
    params(("ledger" = String, Path, description = "Its id or its name"), Freshness),
    responses((status = OK, body = Read<Versions>)))]
async fn versions(reader: Reader, LedgerPath(ledger): LedgerPath) -> Rendered {
    reader.ask(ledger, Query::Versions).await
}

/// A key's sub-accounts that hold or owe anything on a ledger
#[utoipa::path(get, path = "/v1/ledgers/{ledger}/sub-accounts/{parent}",
    params(("ledger" = String, Path, description = "Its id or its name"), ("parent" = Key, Path), AfterKey, Freshness),
    responses((status = OK, body = Read<SubAccountKeys>)))]
async fn sub_accounts(
    reader: Reader,
    LedgerPath(ledger): LedgerPath,
    Path((_, parent)): Path<(String, Key)>,
    Params(AfterKey { after }): Params<AfterKey>,
) -> Rendered {
    reader.ask(ledger, Query::SubAccounts { parent, after }).await
}

/// An owner's balances and live liens on a collateral ledger
#[utoipa::path(get, path = "/v1/ledgers/{ledger}/holdings/{owner}",
    params(("ledger" = String, Path, description = "Its id or its name"), ("owner" = Key, Path), Freshness),
    responses((status = OK, body = Read<Holdings>)))]
async fn holdings(
    reader: Reader,
    LedgerPath(ledger): LedgerPath,
    Path((_, owner)): Path<(String, Key)>,
) -> Rendered {
    reader.ask(ledger, Query::Holdings { owner }).await
}

/// Where each asset of a collateral ledger is
#[utoipa::path(get, path = "/v1/ledgers/{ledger}/supply",
    params(("ledger" = String, Path, description = "Its id or its name"), Freshness),
    responses((status = OK, body = Read<Vec<Supply>>)))]
async fn supply(reader: Reader, LedgerPath(ledger): LedgerPath) -> Rendered {
    reader.ask(ledger, Query::Supply).await
}

/// An asset's minimum balance on its own ledger
#[utoipa::path(get, path = "/v1/ledgers/{ledger}/minimum-balances/{asset}",
    params(("ledger" = String, Path, description = "Its id or its name"), ("asset" = AssetId, Path), Freshness),
    responses((status = OK, body = Read<Amount>)))]
async fn minimum_balance(
    reader: Reader,
    LedgerPath(ledger): LedgerPath,
    Path((_, asset)): Path<(String, AssetId)>,
) -> Rendered {
    reader.ask(ledger, Query::MinimumBalance { asset }).await
}

/// Which of a collateral ledger's liens end later than they expire, and by how many heights
#[utoipa::path(get, path = "/v1/ledgers/{ledger}/overtime",
    params(("ledger" = String, Path, description = "Its id or its name"), Freshness),
    responses((status = OK, body = Read<Overtime>)))]
async fn overtime(reader: Reader, LedgerPath(ledger): LedgerPath) -> Rendered {
    reader.ask(ledger, Query::Overtime { ledger }).await
}

/// A collateral ledger's gate: its terms, its cursor, its totals and the slots that wait to be paid
#[utoipa::path(get, path = "/v1/ledgers/{ledger}/gate",
    params(("ledger" = String, Path, description = "Its id or its name"), Freshness),
    responses((status = OK, body = Read<GateIfAny>)))]
async fn gate(reader: Reader, LedgerPath(ledger): LedgerPath) -> Rendered {
    reader.ask(ledger, Query::Gate).await
}

/// What waits at a gate: redemptions with no slot yet, parked deposits and debts
#[utoipa::path(get, path = "/v1/ledgers/{ledger}/gate/backlog",
    params(("ledger" = String, Path, description = "Its id or its name"), OfOwner, Freshness),
    responses((status = OK, body = Read<GateBacklog>)))]
async fn gate_backlog(
    reader: Reader,
    LedgerPath(ledger): LedgerPath,
    Params(OfOwner { owner }): Params<OfOwner>,
) -> Rendered {
    reader.ask(ledger, Query::GateBacklog { owner }).await
}

/// The signed checkpoints that handed a ledger's keys over, oldest first
#[utoipa::path(get, path = "/v1/ledgers/{ledger}/links/{peer}/handovers",
    params(("ledger" = String, Path, description = "Its id or its name"), ("peer" = LedgerId, Path), Freshness),
    responses((status = OK, body = Read<Vec<Certificate>>)))]
async fn handovers(
    reader: Reader,
    LedgerPath(ledger): LedgerPath,
    Path((_, peer)): Path<(String, LedgerId)>,
) -> Rendered {
    reader.ask(ledger, Query::Handovers { peer }).await
}

/// What the last repair of the venue's link with a collateral ledger found
#[utoipa::path(get, path = "/v1/ledgers/{ledger}/repair",
    params(("ledger" = String, Path, description = "Its id or its name"), Skip, Freshness),
    responses((status = OK, body = Read<StatementPage>)))]
async fn last_repair(
    reader: Reader,
    LedgerPath(ledger): LedgerPath,
    Params(Skip { skip }): Params<Skip>,
) -> Rendered {
    reader.ask(LedgerId::VENUE, Query::Statement { ledger, skip: skip.unwrap_or(0) }).await
}
