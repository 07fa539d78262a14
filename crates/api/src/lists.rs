//! The routes that read the history: paged lists, statements and receipts.

use std::io::Seek;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use client::At;
use futures::StreamExt;
use gateway::Gateway;
use gateway::limits::PATIENCE;
use history::{Closing, Entry, History, Kind, Page, Paging, ProofFile, Proven};
use serde::Deserialize;
use tempfile::{SpooledData, SpooledTempFile};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::io::ReaderStream;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use wire::stream::Consistency::Linearizable;
use wire::*;

use crate::extract::{Params, Path};
use crate::problem::{Answer, Fault, Problem, unexpected_view};

/// On a statement: how many runs of the venue's blocks the history lacks.
pub const GAPS_HEADER: &str = "tidewater-history-gaps";

/// Pages that are read at once, and statements that are written at once. Others wait their turn.
const PAGES_MAX: usize = 8;
const STATEMENTS_MAX: usize = 4;
/// A larger statement waits on disk for its reader, and only so many may.
const STATEMENT_BYTES_IN_MEMORY: usize = 256 << 10;
const STATEMENTS_ON_DISK_MAX: usize = 16;
const CATCH_UP_POLL: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub struct Archive {
    gateway: Gateway,
    history: Option<History>,
    pages: Arc<Semaphore>,
    statements: Arc<Semaphore>,
    on_disk: Arc<Semaphore>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct OfKind {
    /// Only entries of this kind.
    #[param(inline)]
    kind: Option<Kind>,
}

pub fn routes() -> OpenApiRouter<Archive> {
    OpenApiRouter::new()
        .routes(routes!(account_history))
        .routes(routes!(statement))
        .routes(routes!(liquidations))
        .routes(routes!(receipts))
        .routes(routes!(receipt))
}

impl Archive {
    pub fn new(gateway: Gateway, history: Option<History>) -> Self {
        let [pages, statements, on_disk] = [PAGES_MAX, STATEMENTS_MAX, STATEMENTS_ON_DISK_MAX]
            .map(|max| Arc::new(Semaphore::new(max)));
        Self { gateway, history, pages, statements, on_disk }
    }

    /// Runs `work` on a thread that may block, once it has one of `turns`.
    async fn read<T: Send + 'static>(
        &self,
        turns: &Arc<Semaphore>,
        work: impl FnOnce(&History) -> Result<T, history::Error> + Send + 'static,
    ) -> Result<T, Problem> {
        let history = self.history.clone().ok_or(Fault::HistoryOff)?;
        let turn = timeout(PATIENCE, turns.clone().acquire_owned())
            .await
            .map_err(|_| Refusal::Overloaded)?;
        let done = tokio::task::spawn_blocking(move || (work(&history), turn).0).await;
        Ok(done.map_err(Refusal::unavailable)??)
    }

    async fn page<T: Send + 'static>(
        &self,
        paging: Paging,
        list: impl FnOnce(&History, Paging) -> Result<Page<T>, history::Error> + Send + 'static,
    ) -> Answer<Page<T>> {
        let paging = paging.check()?;
        self.read(&self.pages, move |history| list(history, paging)).await.map(Json)
    }

    async fn closing(&self, account: Key) -> Result<Closing, Refusal> {
        let ask = |query| self.gateway.venue().query(query, Linearizable);
        match (ask(Query::Account { account }).await?, ask(Query::Listings).await?.value) {
            (
                At { at, value: View::Account(account) },
                View::Listings(Listings { markets, .. }),
            ) => {
                let markets = markets.into_iter().map(|listed| listed.market.name).collect();
                Ok(Closing { at, account: *account, markets })
            }
            _ => Err(unexpected_view()),
        }
    }

    /// Gives the history a while to reach one of the venue's blocks, and counts its gaps.
    async fn catch_up(&self, block: u64) -> Result<usize, Problem> {
        let start = Instant::now();
        loop {
            let venue = self
                .read(&self.pages, History::coverage)
                .await?
                .swap_remove(LedgerId::VENUE.index());
            if venue.through >= block || start.elapsed() > PATIENCE {
                return Ok(venue.gaps.len());
            }
            sleep(CATCH_UP_POLL).await;
        }
    }

    fn body_of(&self, spool: SpooledTempFile) -> Result<Body, Refusal> {
        Ok(match spool.into_inner() {
            SpooledData::InMemory(bytes) => bytes.into_inner().into(),
            SpooledData::OnDisk(file) => {
                let room =
                    self.on_disk.clone().try_acquire_owned().map_err(|_| Refusal::Overloaded)?;
                let chunks = ReaderStream::with_capacity(tokio::fs::File::from_std(file), 64 << 10);
                Body::from_stream(chunks.inspect(move |_| _ = &room))
            }
        })
    }
}

/// A trader's fills, funding, seizures, payouts and liens, newest first
#[utoipa::path(get, path = "/v1/accounts/{account}/history",
    params(("account" = Key, Path), OfKind, Paging),
    responses((status = OK, body = Page<Entry>)))]
async fn account_history(
    State(archive): State<Archive>,
    Path(account): Path<Key>,
    Params(OfKind { kind }): Params<OfKind>,
    Params(paging): Params<Paging>,
) -> Answer<Page<Entry>> {
    archive.page(paging, move |history, paging| history.account(account, kind, paging)).await
}

/// A trader's statement, whose `change` column adds up to the balance
#[utoipa::path(get, path = "/v1/accounts/{account}/statement",
    params(("account" = Key, Path)),
    responses((status = OK, body = str, content_type = "text/csv",
        headers(("tidewater-history-gaps" = u32, description = "Runs of blocks not stored")))))]
async fn statement(
    State(archive): State<Archive>,
    Path(account): Path<Key>,
) -> Result<impl IntoResponse, Problem> {
    let closing = archive.closing(account).await?;
    let gaps = archive.catch_up(closing.at.number).await?;
    let spool = archive.read(&archive.statements, move |history| {
        let mut spool = SpooledTempFile::new(STATEMENT_BYTES_IN_MEMORY);
        history.statement(account, &closing, &mut spool)?;
        spool.rewind()?;
        Ok(spool)
    });
    Ok(([(CONTENT_TYPE, "text/csv")], [(GAPS_HEADER, gaps)], archive.body_of(spool.await?)?))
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

/// One receipt as a proof file, which `tidewater proof verify` checks offline
#[utoipa::path(get, path = "/v1/receipts/{id}", params(("id" = u64, Path)), responses((status = OK, body = ProofFile)))]
async fn receipt(State(archive): State<Archive>, Path(id): Path<u64>) -> Answer<ProofFile> {
    let excerpt = archive.read(&archive.pages, move |history| history.excerpt(id)).await?;
    let excerpt = excerpt.ok_or(Fault::UnknownReceipt)?;
    let Checkpoint { source, destination: peer, epoch, .. } = excerpt.certificate.checkpoint;
    // The founding keys need no handover, so such a receipt can be had while its ledger is down.
    let handovers = match epoch {
        0 => View::Handovers(vec![]),
        _ => {
            archive
                .gateway
                .upstream(source)?
                .query(Query::Handovers { peer }, Linearizable)
                .await?
                .value
        }
    };
    let View::Handovers(handovers) = handovers else { return Err(unexpected_view().into()) };
    Ok(Json(ProofFile::new(excerpt, handovers)?))
}
