//! Exports the whole state as it is after an agreed block, so that a reader can compare servers.
//!
//! That needs turns at three servers at one moment. So a reader first reserves them, by asking for the
//! state at stamp zero. That call waits in line, and leaves its turn to the connection's next export.

use std::sync::Arc;
use std::time::Duration;

use admission::turns::{Turn, Turns};
use client::export::{BUSY, RESERVING, STAMP_PASSED, TURN_WAIT_MAX};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use wire::stream::Response;
use wire::{Refusal, Span};

use super::{Reply, Server};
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

/// A reserved turn is kept while its reader waits out a `LEASE` at other servers.
const RESERVED_LEASE: Duration = LEASE.saturating_mul(2);
const _: () =
    assert!(TURN_WAIT_MAX.as_secs() > RESERVED_LEASE.as_secs() + EXPORT_TIME_MAX.as_secs());

/// The turn that a connection has reserved.
pub type Reserved = Arc<Mutex<Option<Turn>>>;

pub struct Exports {
    server: Arc<dyn Server>,
    exporter: Exporter,
    turns: Turns,
}

impl Exports {
    pub fn new(server: Arc<dyn Server>, exporter: Exporter) -> Self {
        Self { server, exporter, turns: Turns::new(EXPORTS_MAX) }
    }
}

/// Sends what is `wanted`, and returns why it stopped.
pub async fn export(
    exports: Arc<Exports>,
    reply: Reply,
    wanted: Wanted,
    reserved: Reserved,
) -> Refusal {
    if let Err(refusal) = exports.server.require_sound() {
        return refusal;
    }
    if matches!(wanted, Wanted::Answers { from: RESERVING }) {
        return reserve(&exports.turns, &reply, &reserved).await;
    }
    match timeout(EXPORT_TIME_MAX, send_pages(&exports, &reply, wanted, &reserved)).await {
        Ok(Ok(())) => Refusal::unavailable("the export has ended"),
        Ok(Err(refusal)) => refusal,
        Err(_) => Refusal::unavailable("the export was read too slowly"),
    }
}

async fn reserve(turns: &Turns, reply: &Reply, reserved: &Reserved) -> Refusal {
    if reserved.lock().is_none() {
        let turn = turns.take_on_lease(&reply.connection.caller, TURN_WAIT_MAX, RESERVED_LEASE);
        let Some(turn) = turn.await else { return Refusal::unavailable(BUSY) };
        reserved.lock().get_or_insert(turn);
    }
    Refusal::unavailable(STAMP_PASSED)
}

async fn send_pages(
    exports: &Exports,
    reply: &Reply,
    wanted: Wanted,
    reserved: &Reserved,
) -> Result<(), Refusal> {
    let server = &exports.server;
    if matches!(wanted, Wanted::Answers { from } if from.since(server.likely_stamp()) > NOTICE_MAX)
    {
        return Err(Refusal::out_of_range("stamp"));
    }
    if let Wanted::Answers { from } = wanted {
        sleep(Duration::from(from.since(server.likely_stamp())).saturating_sub(TURN_AHEAD)).await;
    }
    let mut turn = reserved.lock().take();
    match &turn {
        Some(turn) => turn.lease(Instant::now() + LEASE),
        None => {
            turn = exports.turns.take_on_lease(&reply.connection.caller, TURN_WAIT, LEASE).await
        }
    }
    let turn = turn.ok_or_else(|| Refusal::unavailable(BUSY))?;
    let lacking = |_| match wanted {
        Wanted::Restored => Refusal::unavailable("this server has kept no state from a restore"),
        _ => Refusal::unavailable(STAMP_PASSED),
    };
    let (at, pages) = (exports.exporter)(wanted, turn).await.map_err(lacking)?;
    let worker = server.host().worker("export", pages);
    let mut lease_end = Instant::now() + LEASE;
    loop {
        let page = worker.run(move |pages| pages.next_on_lease(lease_end)).await.transpose()?;
        let bytes = page.as_ref().map_or(0, |it| it.len() as u64);
        lease_end = lease_end.min(Instant::now() + LEASE) + time_to_read(bytes);
        reply.connection.outbox.room().await;
        server.require_sound()?;
        let is_last = page.is_none();
        reply.send(Response::Export { at, page: page.unwrap_or_default() });
        if is_last {
            return Ok(());
        }
    }
}
