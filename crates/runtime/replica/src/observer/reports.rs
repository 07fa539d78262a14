//! Tells each replica what this observer has on disk, and hears its hashes.

use std::sync::Arc;
use std::time::Duration;

use client::{Connection, Ledger, Overflow};
use consensus::Position;
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use wire::stream::{Request, Response};
use wire::{Coverage, KEPT_RANGES_MAX, KEYS, Kept, Refusal, Restore, Role};

use super::Observer;
use crate::records::Archive;
use crate::standby::{self, position_of};

/// A replica keeps this much more log for each report that it has yet to get.
const REPORT_GAP: Duration = Duration::from_millis(500);
/// A connection that takes longer over a call is replaced.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);

/// The report of an observer whose complete copy has synced its `log` this far, and whose `records` are
/// synced this far. Its last run ends there, even if it is empty.
pub(super) fn kept(log: Position, records: Position, coverage: &Coverage) -> Kept {
    let Position { term, index } = log.min(records);
    let lacks = Coverage::new(0, coverage.missing(), u64::MAX);
    let has = Coverage { runs: lacks.missing(), ..lacks };
    let mut records = Vec::from_iter(has.within((0, index.min(coverage.last))));
    if records.last().is_none_or(|run| run.1 < index) {
        records.push((index, index));
    }
    records.drain(..records.len().saturating_sub(KEPT_RANGES_MAX));
    Kept { synced: Some((term, index)), records }
}

pub async fn run(
    observer: Arc<Observer>,
    archive: Arc<Archive>,
    copy: Arc<standby::Metrics>,
    ledger: Ledger,
) {
    let kept = || {
        let reach = copy.synced().zip(archive.synced().map(position_of)).zip(archive.coverage());
        reach.map_or_else(Kept::default, |((log, records), coverage)| kept(log, records, &coverage))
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

#[test]
fn a_report_covers_what_has_expired_and_ends_at_the_last_synced_block() {
    let at = |index| Position { term: 1, index };
    let coverage = Coverage::new(10, vec![(10, 20), (30, 50)], 50);
    let report = |log, records| kept(at(log), at(records), &coverage);
    assert_eq!(report(60, 40), Kept { synced: Some((1, 40)), records: vec![(0, 20), (30, 40)] });
    assert_eq!(report(25, 50), Kept { synced: Some((1, 25)), records: vec![(0, 20), (25, 25)] });
}
