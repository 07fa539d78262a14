//! Exports the whole state as it is after an agreed block, so that a reader can compare replicas.

use std::sync::Arc;
use std::time::Duration;

use host::turns::Turns;
use tokio::time::{Instant, sleep, timeout};
use wire::stream::Response;
use wire::{Refusal, Span};

use super::{Reply, Services};
use crate::execute::{Exporter, Wanted};
use crate::limits::time_to_read;

/// Each export holds a copy of the state, so there are few, and none for long.
const EXPORTS_MAX: usize = 2;
const EXPORT_TIME_MAX: Duration = Duration::from_secs(600);
/// An export whose reader has just gone gives its turn back at the next block.
const TURN_WAIT: Duration = Duration::from_millis(500);
/// How far ahead an export may be asked for.
const NOTICE_MAX: Span = Span::seconds(60);
/// It takes its turn only this long before its block, so that waiting holds up nobody.
const TURN_AHEAD: Duration = Duration::from_secs(2);
/// A reader is cut off for another that waits, once it is this far behind [`time_to_read`]. That is as
/// long as a client waits for the state to be copied.
const LEASE: Duration = Duration::from_secs(30);

pub struct Exports {
    exporter: Exporter,
    turns: Turns,
}

impl Exports {
    pub fn new(exporter: Exporter) -> Self {
        Self { exporter, turns: Turns::new(EXPORTS_MAX) }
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
    if let Wanted::Answers { from } = wanted {
        sleep(Duration::from(from.since(node.likely_stamp())).saturating_sub(TURN_AHEAD)).await;
    }
    let caller = &reply.connection.caller;
    let Some(turn) = exports.turns.take_on_lease(caller, TURN_WAIT, LEASE).await else {
        return Err(Refusal::unavailable("this replica is already exporting its state"));
    };
    let lacking = |_| match wanted {
        Wanted::Restored => Refusal::unavailable("this replica has kept no state from a restore"),
        _ => Refusal::unavailable("this replica has passed that stamp"),
    };
    let (at, pages) = (exports.exporter)(wanted, turn).await.map_err(lacking)?;
    let worker = node.host.worker("export", pages);
    let mut lease_end = Instant::now() + LEASE;
    loop {
        let page = worker.run(move |pages| pages.next_on_lease(lease_end)).await.transpose()?;
        let bytes = page.as_ref().map_or(0, |it| it.len() as u64);
        lease_end = lease_end.min(Instant::now() + LEASE) + time_to_read(bytes);
        reply.connection.outbox.room().await;
        node.require_sound()?;
        let is_last = page.is_none();
        reply.send(Response::Export { at, page: page.unwrap_or_default() });
        if is_last {
            return Ok(());
        }
    }
}
