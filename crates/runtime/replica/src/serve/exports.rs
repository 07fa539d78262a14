//! Exports the whole state as it is after an agreed block, so that a reader can compare replicas.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::timeout;
use wire::stream::Response;
use wire::{Refusal, Span};

use super::{Reply, Services};
use crate::execute::{Exporter, Wanted};

/// Each export holds a copy of the state, so there are few, and none for long.
const EXPORTS_MAX: usize = 2;
const EXPORT_TIME_MAX: Duration = Duration::from_secs(600);
/// An export whose reader has just gone gives its turn back at the next block.
const TURN_WAIT: Duration = Duration::from_millis(500);
/// How far ahead an export may be asked for.
const NOTICE_MAX: Span = Span::seconds(60);

pub struct Exports {
    exporter: Exporter,
    turns: Arc<Semaphore>,
}

impl Exports {
    pub fn new(exporter: Exporter) -> Self {
        Self { exporter, turns: Arc::new(Semaphore::new(EXPORTS_MAX)) }
    }
}

/// Sends what is `wanted`, and returns why it stopped.
pub async fn export(services: Arc<Services>, reply: Reply, wanted: Wanted) -> Refusal {
    match timeout(EXPORT_TIME_MAX, send_pages(&services, &reply, wanted)).await {
        Ok(Ok(())) => Refusal::unavailable("the export has ended"),
        Ok(Err(refusal)) => refusal,
        Err(_) => Refusal::unavailable("the export was read too slowly"),
    }
}

async fn send_pages(services: &Services, reply: &Reply, wanted: Wanted) -> Result<(), Refusal> {
    let Services { node, exports, .. } = services;
    node.require_sound()?;
    // Records and encoded states name their version, so an old reader finds out for itself.
    if let (Wanted::Answers { .. } | Wanted::Restored, Some(head)) = (&wanted, &*node.head.borrow())
    {
        reply.connection.outbox.dialect().require_knows(head.version)?;
    }
    if matches!(wanted, Wanted::Answers { from } if from.since(node.likely_stamp()) > NOTICE_MAX) {
        return Err(Refusal::out_of_range("stamp"));
    }
    let Ok(Ok(turn)) = timeout(TURN_WAIT, exports.turns.clone().acquire_owned()).await else {
        return Err(Refusal::unavailable("this replica is already exporting its state"));
    };
    let lacking = |_| match wanted {
        Wanted::Restored => Refusal::unavailable("this replica has kept no state from a restore"),
        _ => Refusal::unavailable("this replica has passed that stamp"),
    };
    let (at, pages) = (exports.exporter)(wanted, turn).await.map_err(lacking)?;
    let worker = node.host.worker("export", pages);
    loop {
        let page = worker.run(|pages| pages.rest.next()).await.transpose()?;
        reply.connection.outbox.room().await;
        node.require_sound()?;
        let is_last = page.is_none();
        reply.send(Response::Export { at, page: page.unwrap_or_default() });
        if is_last {
            return Ok(());
        }
    }
}
