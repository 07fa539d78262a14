//! Reads every replica's records and status, over connections that no fault touches.

use std::time::Duration;

use client::{Connection, Endpoint, Overflow};
use host::Host;
use tokio::time::sleep;
use wire::stream::{Request, Response};
use wire::{LedgerId, Record, decode};

use super::Stage;
use crate::logbook::Logbook;

const RETRY_AFTER: Duration = Duration::from_millis(20);
const STATUS_EVERY: Duration = Duration::from_millis(100);

pub(crate) async fn observer(host: Host, stage: Stage) {
    for (ledger, info) in stage.deployment.ledger_ids().zip(&stage.deployment.ledgers) {
        for replica in &info.replicas {
            tokio::spawn(watch(host.clone(), stage.clone(), ledger, replica.into()));
        }
    }
}

async fn watch(host: Host, stage: Stage, ledger: LedgerId, endpoint: Endpoint) {
    loop {
        if let Ok(connection) =
            Connection::open(&host, &endpoint, stage.deployment.id, ledger).await
        {
            tokio::select! {
                () = connection.closed() => {}
                () = poll_status(&connection, &stage.logbook) => {}
                () = read_records(&connection, &stage.logbook, ledger) => {}
            }
        }
        sleep(RETRY_AFTER).await;
    }
}

async fn poll_status(connection: &Connection, logbook: &Logbook) {
    loop {
        let asked = logbook.now();
        if let Some(Response::Status(status)) = connection.call(&Request::Status).await {
            logbook.status(asked, status);
        }
        sleep(STATUS_EVERY).await;
    }
}

/// Starts a few blocks back, so that a replica that has returned is compared on what came before.
async fn read_records(connection: &Connection, logbook: &Logbook, ledger: LedgerId) {
    let mut after = logbook.head(ledger).saturating_sub(8);
    loop {
        let mut records = connection.subscribe(0, &Request::Records { after }, Overflow::Wait);
        while let Some((_, Response::Record(encoded))) = records.next().await {
            match decode::<Record>(&encoded) {
                Ok(record) => logbook.record(ledger, &record, encoded),
                Err(refusal) => logbook.fail(format_args!("a record does not decode: {refusal}")),
            }
        }
        sleep(RETRY_AFTER).await;
        after = logbook.head(ledger);
    }
}
