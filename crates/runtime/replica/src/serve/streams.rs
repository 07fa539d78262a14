//! Streams of proofs. Each goes as fast as its reader, and any replica serves it.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use wire::stream::{BEAT_PACES_MAX, Response};
use wire::{
    Checkpoint, Cursor, LedgerId, RUN_MESSAGES_MIN, Refusal, Span, URGENT_LANE, lanes_from,
};

use super::{Reply, Services};

/// The venue's proofs leave at most once in this many microseconds. No margin waits for them, and one
/// for each block would cost three relays and five replicas a delivery and a certificate's check.
const VENUE_PROOF_GAP: u64 = 20_000;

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
                    next_at = (node.now() + 1).next_multiple_of(VENUE_PROOF_GAP);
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
