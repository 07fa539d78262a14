//! One connection's proofs, on their way to the leader's task.
//!
//! A path that lagged lets go a certificate for every block of its lag. Proofs that have arrived
//! together and continue one another are joined, so only the newest certificate is checked and
//! logged. Nothing waits to be joined, and no connection's proofs are ever joined to another's, so
//! a relay can spoil only its own.

use std::sync::Arc;

use tokio::sync::oneshot;
use wire::ProofFault::{NoQuorum, WrongRoot};
use wire::stream::Response;
use wire::{Delivered, LedgerId, Proof, Refusal};

use super::{Reply, Services};
use crate::connection::Connection;
use crate::lead::{RelayCall, Verdict};
use crate::limits::JUNK_COST;

pub struct Deliveries {
    services: Arc<Services>,
    connection: Arc<Connection>,
    /// The proofs that have no answer yet. Each continues the one before.
    parts: Vec<(Reply, Proof)>,
    /// All of them as one, if there are several.
    joined: Option<Proof>,
    /// The microseconds that they took to decode.
    decoding: u64,
}

impl Deliveries {
    pub fn new(services: Arc<Services>, connection: Arc<Connection>) -> Self {
        Self { services, connection, parts: vec![], joined: None, decoding: 0 }
    }

    /// Takes a proof, which is answered by the next [`settle`](Self::settle) at the latest.
    pub async fn add(&mut self, reply: Reply, proof: Proof, decoding: u64) {
        match self.parts.first() {
            Some((_, first)) if self.joined.as_ref().unwrap_or(first).is_continued_by(&proof) => {
                self.joined.get_or_insert_with(|| first.clone()).join(proof.clone());
            }
            _ => self.settle().await,
        }
        self.parts.push((reply, proof));
        self.decoding += decoding;
    }

    /// Answers every proof so far. If they are refused as one, each is judged alone.
    pub async fn settle(&mut self) {
        let parts = std::mem::take(&mut self.parts);
        if let Some(joined) = self.joined.take()
            && let Ok(delivered) = self.deliver(joined).await
        {
            return parts.iter().for_each(|(reply, _)| reply.send(Response::Delivered(delivered)));
        }
        for (reply, proof) in parts {
            reply.answer(self.deliver(proof).await.map(Response::Delivered));
        }
    }

    /// Tells where a lane stands, counting every proof so far.
    pub async fn cursor(&mut self, reply: Reply, source: LedgerId, lane: u8) {
        self.settle().await;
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
