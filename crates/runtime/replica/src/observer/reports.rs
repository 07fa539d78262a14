//! Tells each replica what this observer has on disk, and hears its hashes.

use std::sync::Arc;
use std::time::Duration;

use client::{Connection, Ledger, Overflow};
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use wire::stream::{Request, Response};
use wire::{KEPT_RANGES_MAX, KEYS, Kept, Refusal, Restore, Role};

use super::Observer;
use crate::records::Archive;
use crate::standby;

/// A replica keeps this much more log for each report that it has yet to get.
const REPORT_GAP: Duration = Duration::from_millis(500);
/// A connection that takes longer over a call is replaced.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);

pub async fn run(
    observer: Arc<Observer>,
    archive: Arc<Archive>,
    copy: Arc<standby::Metrics>,
    ledger: Ledger,
) {
    // The records up to a snapshot are synced before it is.
    let kept = || {
        copy.reach().map_or_else(Kept::default, |(synced, checked)| {
            let mut records = archive.held_through(checked.index);
            records.truncate(KEPT_RANGES_MAX);
            Kept { synced: Some((synced.term, synced.index)), records }
        })
    };
    let report_for_ever = async |seat| {
        let mut last = None;
        loop {
            let refusal = report(&observer, &ledger, seat, &kept).await;
            if let Some(refusal @ Refusal::Invalid { .. }) = &refusal
                && last.as_ref() != Some(refusal)
            {
                tracing::warn!(seat, %refusal, "a replica holds no log for this observer");
            }
            last = refusal;
            sleep(REPORT_GAP).await;
            ledger.survey_seats();
        }
    };
    join_all((0..KEYS).map(report_for_ever)).await;
}

/// Reports over one connection. Returns the refusal that ended it, if one did.
async fn report(
    observer: &Observer,
    ledger: &Ledger,
    seat: usize,
    kept: &(impl Fn() -> Kept + Sync),
) -> Option<Refusal> {
    let connection = timeout(ANSWER_TIME_MAX, ledger.connect_to(seat)).await.ok()?.ok()?;
    let (config, replica) = (&observer.config, ledger.identities()[seat]);
    let greeting = connection.identify(&config.identity, config.origin(), replica);
    if let Err(refusal) = timeout(ANSWER_TIME_MAX, greeting).await.ok()? {
        return Some(refusal);
    }
    let comparing = async {
        loop {
            compare(observer, &connection, seat).await;
            sleep(REPORT_GAP).await;
        }
    };
    let reporting = async {
        while ledger.identities()[seat] == replica {
            match timeout(ANSWER_TIME_MAX, connection.call(&Request::Kept(kept()))).await.ok()?? {
                Response::Refused(refusal) => return Some(refusal),
                _ => sleep(REPORT_GAP).await,
            }
        }
        None
    };
    tokio::select! {
        refusal = reporting => refusal,
        never = comparing => never,
        () = connection.closed() => None,
    }
}

/// Compares a replica's hashes, until it sends no more or must be asked again which history they are of.
async fn compare(observer: &Observer, replica: &Connection, seat: usize) {
    let Some(Response::Status(status)) = replica.call(&Request::Status).await else { return };
    if !matches!(status.role, Role::Leader | Role::Follower) {
        return;
    }
    observer.comparison.lock().begin_seat(seat, status.term);
    let mut hashes = replica.subscribe(0, &Request::Fingerprints, Overflow::Wait);
    while let Some((_, Response::Fingerprint(theirs))) = hashes.next().await
        && !Restore::is_between(status.term, observer.term())
    {
        observer.compare(Some(seat), theirs);
    }
}
