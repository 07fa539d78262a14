//! Streams of records and of proofs. Each goes as fast as its reader, and any replica serves it.

use std::convert::Infallible;
use std::sync::Arc;

use wire::stream::{BEAT_PACES_MAX, Response};
use wire::{
    Checkpoint, Cursor, LedgerId, RUN_MESSAGES_MIN, Refusal, Span, URGENT_LANE, lanes_from,
};

use super::{Reply, Services};
use crate::limits::STREAMS_MAX;
use crate::records::Bookmark;

/// One stream's place within the limit, until it is dropped.
pub struct Seat(Reply);

impl Seat {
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

impl Drop for Seat {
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
            let records = services.archive.read(&mut bookmark).await?;
            reply.connection.outbox.room().await;
            services.node.require_sound()?;
            records.into_iter().for_each(|record| reply.send(Response::Record(record)));
        }
    }
    .await;
    refusal
}

/// Sends the proofs that take a lane's receiver on from `cursor`, and returns why it had to stop.
pub async fn proofs(
    services: Arc<Services>,
    reply: Reply,
    (destination, lane): (LedgerId, u8),
    mut cursor: Cursor,
) -> Refusal {
    let node = &services.node;
    let Some(mut finals) = services.finals.get(&destination).cloned() else {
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
        let mut has_more = false;
        if let Some(proof) = proof {
            let beat = Some(beat(&proof.certificate.checkpoint, period));
            let hands_over = cursor.epoch != before.epoch;
            has_more = hands_over || !proof.run.boundary.is_empty();
            if hands_over || !proof.run.messages.is_empty() || beat != last_beat {
                last_beat = beat.filter(|_| !hands_over);
                reply.send(Response::Proof(proof));
            }
        }
        if has_more {
            tokio::task::yield_now().await;
        } else if finals.changed().await.is_err() {
            return Refusal::unavailable("this replica is stopping");
        }
    }
}

/// A proof without messages is worth sending when this changes. It is the same on every replica,
/// so that however many relays there are, they bring the receiver the same few checkpoints.
fn beat(checkpoint: &Checkpoint, period: Span) -> (u64, u64, Option<u64>) {
    (checkpoint.stamp.0 / period.0, checkpoint.term, checkpoint.echo.map(|echo| echo.term))
}
