//! One connection's proofs, on their way to the leader's task.
//!
//! A path that lagged lets go a certificate for every block of its lag. Proofs that have arrived
//! together and continue one another are joined, so only the newest certificate is checked and
//! logged. Nothing waits to be joined, and no connection's proofs are ever joined to another's, so
//! a relay can spoil only its own.
//!
//! A relay that sends on without waiting gets its answers a few at a time, since each write costs the
//! leader as much as checking a signature or two, and wakes the relay.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};
use wire::ProofFault::{NoQuorum, WrongRoot};
use wire::stream::Response;
use wire::{Delivered, LedgerId, Proof, Refusal};

use super::{Reply, Services};
use crate::connection::Connection;
use crate::lead::{RelayCall, Verdict};
use crate::limits::JUNK_COST;

/// Answers that may wait leave this far apart, which is too short to be taken for a failure...
const ANSWER_GAP: Duration = Duration::from_millis(15);
/// ...or once there are this many, which is a quarter of a relay's narrowest window.
const UNSENT_MAX: usize = 8;
/// No more is read for a join of this many proofs, which is about a relay's widest window.
const PARTS_MAX: usize = 256;

pub struct Deliveries {
    services: Arc<Services>,
    connection: Arc<Connection>,
    /// The proofs that have no answer yet. Each continues the one before.
    parts: Vec<(Reply, Proof)>,
    /// All of them as one, if there are several.
    joined: Option<Proof>,
    /// The microseconds that they took to decode.
    decoding: u64,
    unsent: Vec<(Reply, Result<Response, Refusal>)>,
    /// Whether the relay has only ever pipelined its proofs.
    may_wait: bool,
    sent_at: Option<Instant>,
}

impl Deliveries {
    pub fn new(services: Arc<Services>, connection: Arc<Connection>) -> Self {
        let (parts, joined, unsent, sent_at) = Default::default();
        Self { services, connection, parts, joined, decoding: 0, unsent, may_wait: true, sent_at }
    }

    /// Takes a proof, which is judged by the next [`settle`](Self::settle) at the latest.
    pub async fn add(&mut self, reply: Reply, proof: Proof, decoding: u64, may_wait: bool) {
        host::t("pr", [proof.certificate.checkpoint.source.0 as u64, proof.certificate.checkpoint.stamp.0]);
        match self.parts.first() {
            Some((_, first)) if self.joined.as_ref().unwrap_or(first).is_continued_by(&proof) => {
                self.joined.get_or_insert_with(|| first.clone()).join(proof.clone());
            }
            _ => self.settle().await,
        }
        self.parts.push((reply, proof));
        self.decoding += decoding;
        self.may_wait &= may_wait;
    }

    /// Whether proofs are being joined, so that any more that have arrived should be read first.
    pub fn may_join_more(&self) -> bool {
        (2..PARTS_MAX).contains(&self.parts.len())
    }

    /// Judges every proof so far. If they are refused as one, each is judged alone.
    pub async fn settle(&mut self) {
        let parts = std::mem::take(&mut self.parts);
        if let Some(joined) = self.joined.take()
            && let Ok(delivered) = self.deliver(joined).await
        {
            let answer = |(reply, _)| (reply, Ok(Response::Delivered(delivered)));
            self.unsent.extend(parts.into_iter().map(answer));
        } else {
            for (reply, proof) in parts {
                let answer = self.deliver(proof).await.map(Response::Delivered);
                let is_refusal = answer.is_err();
                self.unsent.push((reply, answer));
                if is_refusal {
                    self.send_answers();
                }
            }
        }
        if !self.unsent.is_empty() && self.due().is_none_or(|due| due <= Instant::now()) {
            self.send_answers();
        }
    }

    /// Sends the answers that were held back, and never completes if there are none. Cancel-safe.
    pub async fn answer_when_due(&mut self) {
        match self.due().filter(|_| !self.unsent.is_empty()) {
            Some(due) => sleep_until(due).await,
            None => std::future::pending().await,
        }
        self.send_answers();
    }

    /// Until when the unsent answers may be held back, if at all.
    fn due(&self) -> Option<Instant> {
        let may_wait = self.may_wait && self.unsent.len() < UNSENT_MAX;
        self.sent_at.filter(|_| may_wait).map(|at| at + ANSWER_GAP)
    }

    fn send_answers(&mut self) {
        self.unsent.drain(..).for_each(|(reply, answer)| reply.answer(answer));
        self.sent_at = Some(Instant::now());
    }

    /// Tells where a lane stands, counting every proof so far.
    pub async fn cursor(&mut self, reply: Reply, source: LedgerId, lane: u8) {
        self.settle().await;
        self.send_answers();
        reply.answer(self.call(source, lane, None).await.map(|it| Response::Cursor(it.cursor)));
    }

    async fn deliver(&mut self, proof: Proof) -> Result<Delivered, Refusal> {
        let (source, lane) = (proof.certificate.checkpoint.source, proof.run.lane);
        let delivered = self.call(source, lane, Some(Box::new(proof))).await?;
        let node = &self.services.node;
        node.metrics.relays.heard(self.connection.id, source, lane, node.now());
        Ok(delivered)
    }

    async fn call(
        &mut self,
        source: LedgerId,
        lane: u8,
        proof: Option<Box<Proof>>,
    ) -> Result<Delivered, Refusal> {
        self.services.forwarding.note_call();
        let (verdict, answer) = oneshot::channel();
        _ = self.services.lead.relays.send(RelayCall { source, lane, proof, verdict }).await;
        let Verdict { cursor, is_news } =
            answer.await.map_err(|_| Refusal::unavailable("this replica is stopping"))?;
        let decoding = std::mem::take(&mut self.decoding);
        if !is_news {
            self.connection.charge_waste(decoding);
        }
        if let Err(Refusal::BadProof { fault: NoQuorum | WrongRoot }) = cursor {
            self.connection.junk.charge_junk(JUNK_COST);
        }
        self.connection.junk.restored().await;
        Ok(Delivered { cursor: cursor?, is_news })
    }
}

impl Drop for Deliveries {
    fn drop(&mut self) {
        self.connection.metrics.relays.forget(self.connection.id);
    }
}
