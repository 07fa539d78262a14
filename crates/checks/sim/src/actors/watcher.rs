//! Reads every replica's status and every observer's records, over connections that no fault touches.

use std::time::Duration;

use client::{Connection, Overflow};
use host::Host;
use tokio::time::{sleep, timeout};
use wire::stream::{Request, Response};
use wire::{KEYS, LedgerId, OBSERVERS_MIN, Record, Refusal, ReplicaId, decode};

use super::Stage;
use crate::logbook::{Logbook, Seat};

const RETRY_AFTER: Duration = Duration::from_millis(20);
const STATUS_EVERY: Duration = Duration::from_millis(100);

pub(crate) async fn watcher(host: Host, stage: Stage) {
    for ledger in stage.deployment.ledger_ids() {
        for replica in 0..KEYS as u8 {
            tokio::spawn(watch(host.clone(), stage.clone(), (ledger, ReplicaId(replica))));
        }
        for index in 0..OBSERVERS_MIN {
            tokio::spawn(follow(host.clone(), stage.clone(), (ledger, index)));
        }
    }
}

async fn watch(host: Host, Stage { deployment, logbook, .. }: Stage, seat: Seat) {
    loop {
        let holder = logbook.holder(seat);
        if let Ok(connection) =
            Connection::open(&host, &(&holder).into(), deployment.id, seat.0).await
        {
            tokio::select! {
                () = connection.closed() => {}
                () = poll_status(&connection, &logbook, seat, holder.generation) => {}
            }
        }
        sleep(RETRY_AFTER).await;
    }
}

/// Ends when the seat has a new holder.
async fn poll_status(connection: &Connection, logbook: &Logbook, seat: Seat, generation: u64) {
    loop {
        let (asked, answer) = (logbook.now(), connection.call(&Request::Status).await);
        match answer {
            _ if logbook.generation(seat) != generation => return,
            Some(Response::Status(status)) => logbook.status(asked, status),
            _ => {}
        }
        sleep(STATUS_EVERY).await;
    }
}

pub(super) async fn connect_to_observer(
    host: &Host,
    stage: &Stage,
    (ledger, index): (LedgerId, usize),
) -> Option<Connection> {
    let endpoint = (&fixtures::observer(ledger, index).1).into();
    Connection::open(host, &endpoint, stage.deployment.id, ledger).await.ok()
}

async fn follow(host: Host, stage: Stage, observer: (LedgerId, usize)) {
    let mut after = 0;
    loop {
        if let Some(connection) = connect_to_observer(&host, &stage, observer).await {
            while read_records(&connection, &stage.logbook, observer, &mut after).await.is_some() {
                sleep(RETRY_AFTER).await;
                look_for_loss(&connection, &stage, observer).await;
            }
        }
        sleep(RETRY_AFTER).await;
    }
}

/// Notes any blocks that the observer with the sound disk has skipped, and cannot fetch.
async fn look_for_loss(connection: &Connection, stage: &Stage, (ledger, index): (LedgerId, usize)) {
    if index != stage.setup.fragile_observer()
        && let Some(Response::Coverage(coverage)) = connection.call(&Request::Coverage).await
        && let Some(&(after, _)) = coverage.missing().first().filter(|_| !coverage.is_failing)
    {
        let mut records = connection.subscribe(0, &Request::Records { after }, Overflow::Wait);
        let is_gone = matches!(
            records.next().await,
            Some((_, Response::Refused(Refusal::RecordsGone { .. })))
        );
        // The other may have only summaries of them.
        if is_gone
            || stage.setup.records_bytes_max(1 - index).is_some()
                && stage.logbook.has_lost_three_disks(ledger)
        {
            stage.logbook.note_lost_records(ledger, &coverage.missing());
        }
    }
}

/// Goes on where this observer was left, so that all it executes is compared, however far behind.
/// Gives `None` if the connection has ended.
async fn read_records(
    connection: &Connection,
    logbook: &Logbook,
    observer @ (ledger, _): (LedgerId, usize),
    after: &mut u64,
) -> Option<()> {
    let asked = logbook.now();
    let Response::Status(status) = connection.call(&Request::Status).await? else { return None };
    if !logbook.will_survive(ledger, asked) || logbook.precedes_restore(ledger, status.term) {
        return Some(());
    }
    // Never past the head, which would leave the audit a gap.
    *after = logbook.head(ledger).min(*after);
    let mut records = connection.subscribe(0, &Request::Records { after: *after }, Overflow::Wait);
    loop {
        let next = timeout(STATUS_EVERY, records.next()).await;
        if !logbook.will_survive(ledger, asked) {
            return Some(());
        }
        let Ok(next) = next else { continue };
        match next?.1 {
            Response::Record(encoded) => {
                let record: Record = decode(&encoded).expect("an observer serves only records");
                *after = record.number;
                logbook.note_served(observer, record.number);
                logbook.record(ledger, &record, encoded);
            }
            Response::Refused(Refusal::RecordsGone { oldest }) => {
                *after = oldest;
                return Some(());
            }
            _ => return Some(()),
        }
    }
}
