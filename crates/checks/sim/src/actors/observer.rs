//! Reads every replica's records and status, over connections that no fault touches.

use std::time::Duration;

use client::{Connection, Overflow};
use host::Host;
use tokio::time::sleep;
use wire::stream::{Request, Response};
use wire::{KEYS, LedgerId, Record, Refusal, ReplicaId, decode};

use super::Stage;
use crate::logbook::{Logbook, Seat};

const RETRY_AFTER: Duration = Duration::from_millis(20);
const STATUS_EVERY: Duration = Duration::from_millis(100);

pub(crate) async fn observer(host: Host, stage: Stage) {
    for ledger in stage.deployment.ledger_ids() {
        for replica in 0..KEYS as u8 {
            tokio::spawn(watch(host.clone(), stage.clone(), (ledger, ReplicaId(replica))));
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
                () = read_records(&connection, &logbook, seat.0) => {}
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

/// Starts where the replica itself is, so that all it executes is compared, however far behind.
async fn read_records(connection: &Connection, logbook: &Logbook, ledger: LedgerId) {
    let Some(Response::Status(status)) = connection.call(&Request::Status).await else { return };
    let mut after = status.executed.number.saturating_sub(1);
    loop {
        // Never past the head, which would leave the audit a gap.
        after = after.min(logbook.head(ledger));
        let mut records = connection.subscribe(0, &Request::Records { after }, Overflow::Wait);
        loop {
            match records.next().await {
                Some((_, Response::Record(encoded))) => {
                    let record: Record = decode(&encoded).expect("a replica serves only records");
                    after = record.number;
                    logbook.record(ledger, &record, encoded);
                }
                Some((_, Response::Refused(Refusal::RecordsGone { oldest }))) => {
                    break after = oldest;
                }
                _ => break,
            }
        }
        sleep(RETRY_AFTER).await;
    }
}
