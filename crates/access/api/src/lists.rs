//! The routes that read the history a page at a time, and its receipts.

use std::collections::BTreeSet;
use std::num::NonZeroU32;

use axum::Json;
use axum::extract::State;
use history::{Entry, Filter, History, Kind, LIENS_MAX, Page, Paging, Period, ProofFile, Proven};
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use wire::stream::Consistency::Linearizable;
use wire::*;

use crate::archive::{Archive, Reach, VENUE_WAIT};
use crate::extract::{Params, Path, listed};
use crate::market_path::{InMarket, MarketQuery};
use crate::problem::{Answer, Fault, Problem, unexpected_view};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct OfKind {
    /// Only entries of this kind.
    #[param(inline)]
    kind: Option<Kind>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Oldest {
    /// End the period with the millisecond of this many of its oldest entries, to read a list forwards.
    #[param(value_type = Option<u32>, minimum = 1)]
    oldest: Option<NonZeroU32>,
}

impl Oldest {
    /// A page of an account's entries.
    pub fn of(
        self,
        account: Key,
        filter: Filter,
    ) -> impl FnOnce(&History, Paging) -> Result<Page<Entry>, history::Error> {
        move |history, paging| {
            let oldest = self.oldest.map(|count| history.oldest(account, filter, count.get()));
            history.account(account, oldest.transpose()?.unwrap_or(filter), paging)
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct OfLiens {
    /// Up to 250 liens, with commas between them.
    liens: String,
}

pub fn routes() -> OpenApiRouter<Archive> {
    OpenApiRouter::new()
        .routes(routes!(account_history))
        .routes(routes!(liquidations))
        .routes(routes!(receipts))
        .routes(routes!(receipts_of))
        .routes(routes!(receipt))
}

impl Archive {
    pub async fn page<T: Send + 'static>(
        &self,
        paging: Paging,
        list: impl FnOnce(&History, Paging) -> Result<Page<T>, history::Error> + Send + 'static,
    ) -> Answer<Page<T>> {
        let paging = paging.check()?;
        self.read(move |history| list(history, paging)).await.map(Json)
    }

    /// Waits until a first page would take in every command acknowledged before, or else marks it.
    pub async fn reach_of_page(&self, paging: Paging) -> Result<Reach, Problem> {
        let is_first = paging.check()?.before.is_none();
        let reach = if is_first { self.catch_up().await? } else { Reach::Current };
        if reach == Reach::StoredOnly {
            self.gateway.require_any_heard()?;
        }
        Ok(reach)
    }
}

/// A trader's fills, funding, seizures, payouts and liens, newest first
#[utoipa::path(get, path = "/v1/accounts/{account}/history",
    params(("account" = Key, Path), OfKind, InMarket, Period, Oldest, Paging),
    responses((status = OK, body = Page<Entry>)))]
async fn account_history(
    State(archive): State<Archive>,
    Path(account): Path<Key>,
    Params(OfKind { kind }): Params<OfKind>,
    MarketQuery(market): MarketQuery,
    Params(period): Params<Period>,
    Params(oldest): Params<Oldest>,
    Params(paging): Params<Paging>,
) -> Answer<Page<Entry>> {
    let filter = Filter { kind, market, period: period.check()? };
    archive.page(paging, oldest.of(account, filter)).await
}

/// Every account's breaches and forced fills, newest first
#[utoipa::path(get, path = "/v1/liquidations", params(Paging), responses((status = OK, body = Page<Entry>)))]
async fn liquidations(
    State(archive): State<Archive>,
    Params(paging): Params<Paging>,
) -> Answer<Page<Entry>> {
    archive.page(paging, History::liquidations).await
}

/// A lien's proven locks, drops and seizures, newest first
#[utoipa::path(get, path = "/v1/liens/{lien}/receipts",
    params(("lien" = LienId, Path), Paging),
    responses((status = OK, body = Page<Proven>)))]
async fn receipts(
    State(archive): State<Archive>,
    Path(lien): Path<LienId>,
    Params(paging): Params<Paging>,
) -> Answer<Page<Proven>> {
    archive.page(paging, move |history, paging| history.receipts(lien, paging)).await
}

/// The receipts of several liens, newest first
#[utoipa::path(get, path = "/v1/receipts", params(OfLiens, Paging), responses((status = OK, body = Page<Proven>)))]
async fn receipts_of(
    State(archive): State<Archive>,
    Params(OfLiens { liens }): Params<OfLiens>,
    Params(paging): Params<Paging>,
) -> Answer<Page<Proven>> {
    let liens: BTreeSet<LienId> = listed("liens", &liens, LIENS_MAX)?;
    archive.page(paging, move |history, paging| history.receipts_of(&liens, paging)).await
}

/// One receipt as a proof file, which `tidewater proof verify` checks offline
#[utoipa::path(get, path = "/v1/receipts/{id}", params(("id" = u64, Path)), responses((status = OK, body = ProofFile)))]
async fn receipt(State(archive): State<Archive>, Path(id): Path<u64>) -> Answer<ProofFile> {
    let file = archive.read(move |history| history.proof_file(id)).await?;
    let file = with_handovers(&archive, file.ok_or(Fault::UnknownReceipt)?).await?;
    Ok(Json(repaired_by_ledger(&archive, &file).await.unwrap_or(file)))
}

/// `file` with its ledger's own copy of the link's repair, if it verifies with that and not without.
async fn repaired_by_ledger(archive: &Archive, file: &ProofFile) -> Option<ProofFile> {
    let Checkpoint { source, lane_epoch, .. } = *file.checkpoint();
    let verifies = |file: &ProofFile| file.verify(archive.gateway.deployment(), None).is_ok();
    if lane_epoch == 0 || verifies(file) {
        return None;
    }
    let ledger = archive.gateway.followers().ledger(source).ok()?;
    let operated = timeout(VENUE_WAIT, ledger.mandates()).await.ok()?.ok()?.value;
    Some(file.clone().with_repair(operated)).filter(verifies)
}

async fn with_handovers(archive: &Archive, file: ProofFile) -> Result<ProofFile, Problem> {
    if file.has_all_handovers() {
        return Ok(file);
    }
    let Checkpoint { source, destination: peer, .. } = *file.checkpoint();
    let asked = archive.gateway.upstream(source)?.query(Query::Handovers { peer }, Linearizable);
    let View::Handovers(handovers) = asked.await?.value else {
        return Err(unexpected_view().into());
    };
    Ok(ProofFile { repair: file.repair, ..ProofFile::new(file.excerpt, handovers)? })
}
