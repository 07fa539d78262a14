//! The routes' way into the history: on threads that may block, a few short reads at a time.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRef, Request, State};
use axum::http::HeaderValue;
use axum::middleware::Next;
use axum::response::{IntoResponse, IntoResponseParts, Response, ResponseParts};
use gateway::limits::PATIENCE;
use gateway::{Gateway, HistoryState, HistoryStatus};
use history::{History, Period};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use wire::stream::Consistency::Linearizable;
use wire::{BlockInfo, Key, LedgerId, Query, Refusal, Span};

use crate::problem::{Fault, Problem};
use crate::statement::HISTORY_ONLY_HEADER;

/// Pages and pieces of statements that are read at once. Others wait their turn, in order.
const READS_MAX: usize = 8;
/// Longer than an election, and shorter than the 5 s that clients wait for a first byte.
pub const VENUE_WAIT: Duration = Duration::from_secs(3);
const CATCH_UP_POLL: Duration = Duration::from_millis(5);

/// How far an answer from the history goes. In a response, it is a header.
#[derive(Clone, Copy, PartialEq)]
#[must_use]
pub enum Reach {
    Current,
    /// A ledger is silent, ahead of the history or not in the deployment file, so blocks are missing.
    StoredOnly,
}

#[derive(Clone)]
pub struct Archive {
    pub gateway: Gateway,
    history: Option<History>,
    turns: Arc<Semaphore>,
}

impl Archive {
    pub fn new(gateway: Gateway, history: Option<History>) -> Self {
        Self { gateway, history, turns: Arc::new(Semaphore::new(READS_MAX)) }
    }

    pub fn history(&self) -> Result<&History, Fault> {
        self.history.as_ref().ok_or(Fault::HistoryOff)
    }

    /// Waits until the history has the venue's block `at`.
    pub async fn reach(&self, at: BlockInfo) -> Result<(), Problem> {
        self.reach_on(LedgerId::VENUE, at).await
    }

    pub async fn reach_on(&self, ledger: LedgerId, at: BlockInfo) -> Result<(), Problem> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let coverage = self.history()?.coverage(ledger);
            if coverage.reaches(at) {
                return Ok(());
            }
            if Instant::now() >= deadline {
                let (through, needed) = (coverage.through, at.number);
                return Err(history::Error::Behind { through, needed }.into());
            }
            sleep(CATCH_UP_POLL).await;
        }
    }

    /// Waits until the history has all that the venue has done, unless the venue is silent.
    pub async fn catch_up(&self) -> Result<Reach, Problem> {
        self.history()?;
        // Only the block of the answer matters, and this is about the cheapest to give.
        let query = Query::Margin { account: Key([0xff; 32]) };
        let answer = timeout(VENUE_WAIT, self.gateway.venue().query_shared(query, Linearizable));
        let Ok(answer) = answer.await else { return Ok(Reach::StoredOnly) };
        self.reach(answer?.at).await.map(|()| Reach::Current)
    }

    /// For an answer that may have changed since the last block stored.
    pub fn require_current(&self, reach: Reach) -> Result<(), Refusal> {
        match reach {
            Reach::Current => Ok(()),
            Reach::StoredOnly => Err(self.gateway.venue().silent()),
        }
    }

    pub async fn read<T: Send + 'static>(
        &self,
        work: impl FnOnce(&History) -> Result<T, history::Error> + Send + 'static,
    ) -> Result<T, Problem> {
        let history = self.history()?.clone();
        let turn = timeout(PATIENCE, self.turns.clone().acquire_owned()).await;
        let turn = turn.map_err(|_| Refusal::Overloaded)?;
        let done = tokio::task::spawn_blocking(move || (work(&history), turn).0).await;
        let done = done.map_err(Refusal::unavailable)?;
        if done.as_ref().is_err_and(history::Error::is_damage) {
            self.gateway.metrics().history_damaged.inc();
        }
        done.map_err(|error| match error {
            history::Error::NotRecorded { start, end } => {
                self.lacking(error, Period { from: Some(start), to: Some(end.after(Span(1))) })
            }
            _ => error.into(),
        })
    }

    /// The problem that something of `period` was not found, with the segments that may have it.
    pub fn lacking(&self, problem: impl Into<Problem>, period: Period) -> Problem {
        let absent = self.history.as_ref().map(|it| it.absent_within(period));
        problem.into().given_absent(&absent.unwrap_or_default())
    }

    /// Makes an answer from reads that agree on which segments are absent. One may have been dropped
    /// by hand since the folder was last scanned, so if a read misses one, it scans and starts again.
    pub async fn answer_pinned<T, F: Future<Output = Result<T, Problem>>>(
        &self,
        answer: impl Fn(Self) -> F,
    ) -> Result<T, Problem> {
        let pinned =
            || Self { history: self.history.as_ref().map(History::pinned), ..self.clone() };
        match answer(pinned()).await {
            Err(problem) if problem.is_segment_absent() => {}
            answered => return answered,
        }
        self.read(History::rescan).await?;
        answer(pinned()).await
    }
}

impl FromRef<Archive> for Gateway {
    fn from_ref(archive: &Archive) -> Self {
        archive.gateway.clone()
    }
}

impl IntoResponseParts for Reach {
    type Error = Infallible;

    fn into_response_parts(self, mut parts: ResponseParts) -> Result<ResponseParts, Infallible> {
        let value = if self == Reach::StoredOnly { "true" } else { "false" };
        parts.headers_mut().insert(HISTORY_ONLY_HEADER, HeaderValue::from_static(value));
        Ok(parts)
    }
}

/// Marks the answers of routes that wait for no ledger.
pub async fn mark_reach(State(gateway): State<Gateway>, request: Request, next: Next) -> Response {
    // Nothing more can be had of a ledger that has ended. Each page's coverage says how far it goes.
    let has_all =
        |it: &HistoryStatus| matches!(it.state, HistoryState::Current | HistoryState::Ended);
    let is_current = gateway.hears_all().await
        && (gateway.history_status()).is_some_and(|ledgers| ledgers.iter().all(has_all))
        && !gateway.may_lack_a_ledger().await;
    let reach = if is_current { Reach::Current } else { Reach::StoredOnly };
    (reach, next.run(request).await).into_response()
}
