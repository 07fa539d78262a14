//! Streams of records and of proofs. Each goes as fast as its reader, and any replica serves it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;
use wire::stream::{BEAT_PACES_MAX, Response};
use wire::{
    Checkpoint, Cursor, LedgerId, RUN_MESSAGES_MIN, Refusal, Span, Stamp, URGENT_LANE, lanes_from,
};

use super::{Reply, Services};
use crate::execute::Head;
use crate::limits::STREAMS_MAX;
use crate::records::{Bookmark, SummaryBookmark};

/// The venue's proofs leave at most once in this many microseconds. No margin waits for them, and one
/// for each block would cost three relays and five replicas a delivery and a certificate's check.
static VENUE_PROOF_GAP: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var("TW_PROOF_GAP").map_or(20_000, |it| it.parse().unwrap()));

/// One stream's place within the limit, until it is dropped.
pub struct StreamPermit(Reply);

impl StreamPermit {
    pub fn take(reply: Reply) -> Result<Self, Refusal> {
        if !reply.connection.streams.take(1) {
            return Err(Refusal::PastLimit { what: "streams".into(), limit: STREAMS_MAX as u64 });
        }
        Ok(Self(reply))
    }

    pub fn reply(&self) -> &Reply {
        &self.0
    }
}

impl Drop for StreamPermit {
    fn drop(&mut self) {
        self.0.connection.streams.give_back(1);
    }
}

/// Sends the record of every block above `after`, and returns why it had to stop.
pub async fn records(services: Arc<Services>, reply: Reply, after: u64) -> Refusal {
    let mut bookmark = Bookmark::new(after);
    let Err(refusal): Result<Infallible, _> = async {
        services.node.require_sound()?;
        loop {
            send_records(&services, &reply, services.archive.read(&mut bookmark).await?).await?;
        }
    }
    .await;
    refusal
}

/// The same for a history, which gets summaries where records are gone. It must know of the same
/// restores as this replica, or block `after` may not be the same block to both.
pub async fn summaries(
    services: Arc<Services>,
    reply: Reply,
    after: u64,
    restored: Option<Stamp>,
) -> Refusal {
    let (mut bookmark, mut heads) = (SummaryBookmark::new(after), services.node.head.clone());
    let last_restore = |head: &Head| head.restores.last().map(|restore| restore.stamp);
    let differs =
        |head: &Option<Head>| head.as_ref().is_some_and(|it| last_restore(it) != restored);
    let Err(refusal): Result<Infallible, _> = async {
        services.node.require_sound()?;
        loop {
            let read = tokio::select! {
                biased;
                _ = heads.wait_for(differs) => Ok(vec![]),
                read = services.archive.read_summaries(&mut bookmark) => read,
            };
            // A block's head is published before its record, so none of a later restore slips by.
            if let Some(head) = heads.borrow().as_ref().filter(|it| last_restore(it) != restored) {
                if last_restore(head) > restored {
                    reply.send(Response::Restores(head.restores.clone()));
                }
                return Err(Refusal::unavailable("this replica's last restore is another"));
            }
            send_records(&services, &reply, read?).await?;
        }
    }
    .await;
    refusal
}

/// Sends large records in parts, so that none is too large for a frame or for an outbox.
async fn send_records(
    services: &Services,
    reply: &Reply,
    records: Vec<Bytes>,
) -> Result<(), Refusal> {
    for mut record in records {
        while !record.is_empty() {
            reply.connection.outbox.room().await;
            services.node.require_sound()?;
            reply.send(Response::next_part(&mut record));
        }
    }
    Ok(())
}

/// Sends the proofs that take a lane's receiver on from `cursor`, and returns why it had to stop.
pub async fn proofs(
    services: Arc<Services>,
    reply: Reply,
    (destination, lane): (LedgerId, u8),
    mut cursor: Cursor,
) -> Refusal {
    let node = &services.node;
    let Some(mut finals) = services.finals.lock().get(&destination).cloned() else {
        return Refusal::UnknownLedger { ledger: destination };
    };
    if usize::from(lane) >= lanes_from(node.config.ledger) {
        return Refusal::out_of_range("lane");
    }
    let paces = if lane == URGENT_LANE { 1 } else { BEAT_PACES_MAX };
    let (period, mut last_beat) = (Span(node.protocol().pace.0 * paces), None);
    loop {
        reply.connection.outbox.room().await;
        if let Err(refusal) = node.require_sound() {
            return refusal;
        }
        let (newest, before) = (finals.borrow_and_update().clone(), cursor);
        let proof = newest
            .and_then(|it| it.outbox().prove(&it.certificate, lane, &mut cursor, RUN_MESSAGES_MIN));
        let (mut has_more, mut next_at) = (false, 0);
        if let Some(proof) = proof {
            let beat = Some(beat(&proof.certificate.checkpoint, period));
            let hands_over = cursor.epoch != before.epoch;
            has_more = hands_over || !proof.run.boundary.is_empty();
            if hands_over || !proof.run.messages.is_empty() || beat != last_beat {
                last_beat = beat.filter(|_| !hands_over);
                reply.send(Response::Proof(proof));
                if node.config.ledger == LedgerId::VENUE {
                    // All streams then wake together, and bring the receiver the same checkpoint.
                    next_at = (node.now() + 1).next_multiple_of(*VENUE_PROOF_GAP);
                }
            }
        }
        if has_more {
            tokio::task::yield_now().await;
            continue;
        }
        if let Some(rest) = next_at.checked_sub(node.now()) {
            sleep(Duration::from_micros(rest)).await;
        }
        if finals.changed().await.is_err() {
            return Refusal::unavailable("this replica is stopping");
        }
    }
}

/// A proof without messages is worth sending when this changes. It is the same on every replica,
/// so that however many relays there are, they bring the receiver the same few checkpoints.
fn beat(checkpoint: &Checkpoint, period: Span) -> (u64, u64, Option<u64>) {
    (checkpoint.stamp.0 / period.0, checkpoint.term, checkpoint.echo.map(|echo| echo.term))
}
