//! Asking a ledger's observers, which outlast its replicas and have only committed blocks.

use std::time::Duration;

use client::{Endpoint, Ledger};
use futures::future::join_all;
use tokio::time::timeout;
use wire::stream::{Consistency, Request, Response};
use wire::{BlockInfo, Deployment, LedgerId, LedgerView, Query, Refusal, Role, View};

use crate::Result;

/// How long an observer has for each answer, which is enough for another continent.
pub(crate) const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);

async fn call(ledger: &Ledger, observer: &Endpoint, request: Request) -> Option<Response> {
    let asking = async { ledger.connect(observer).await.ok()?.call(&request).await };
    timeout(ANSWER_TIME_MAX, asking).await.ok()?
}

pub(crate) async fn query(
    ledger: &Ledger,
    observer: &Endpoint,
    query: Query,
) -> Option<(BlockInfo, View)> {
    let request = Request::Query { query, consistency: Consistency::Committed };
    match call(ledger, observer, request).await? {
        Response::View { at, view } => Some((at, view)),
        _ => None,
    }
}

pub(crate) async fn overview(ledger: &Ledger, observer: &Endpoint) -> Option<LedgerView> {
    match query(ledger, observer, Query::Ledger).await?.1 {
        View::Ledger(it) => Some(LedgerView::clone(&it)),
        _ => None,
    }
}

/// The last block of each that answers.
pub(crate) async fn last_blocks(ledger: &Ledger) -> Vec<BlockInfo> {
    let ask = async |observer| match call(ledger, &observer, Request::Status).await? {
        Response::Status(it) if it.role == Role::Follower => Some(it.executed),
        _ => None,
    };
    join_all(ledger.observers().await.into_iter().map(ask)).await.into_iter().flatten().collect()
}

/// Refuses to restore the venue with a `file` that lacks a ledger which its backup lacks too, and has
/// only so many `links`. Nothing else would tell it of that ledger, so it could pay the same cash again.
pub(crate) async fn require_no_forgotten_ledger(
    ledger: &Ledger,
    file: &Deployment,
    links: usize,
) -> Result<()> {
    if ledger.id() != LedgerId::VENUE || file.is_rehearsal() {
        return Ok(());
    }
    let observers = ledger.observers().await;
    let views = join_all(observers.iter().map(|it| overview(ledger, it))).await;
    let linked = views.iter().flatten().map(|it| it.links.len()).max().unwrap_or(0);
    let known = links.max(file.ledgers.len() - 1);
    let cause = format_args!(
        "nothing was restored, because the venue had {linked} collateral ledgers, and the backup and \
         this deployment file have only {known}; give every replica the newest file"
    );
    Ok(Refusal::unless(linked <= known, cause)?)
}
