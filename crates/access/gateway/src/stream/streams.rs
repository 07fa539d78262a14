//! The binary forms of a connection's feeds, proofs and records.

use std::sync::Arc;

use bytes::Bytes;
use client::Records;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::OwnedSemaphorePermit;
use wire::stream::Response;
use wire::{Proof, Refusal};

use crate::proofs::ProofReader;
use crate::{Step, Subscriber, Subscriptions};

/// One answer of a subscription.
pub(super) enum Item {
    Own(Box<Response>),
    /// A step that all the readers of a topic share, and this reader's number for it.
    Step(u64, Arc<Step>),
}

pub(super) type Streams = Subscriptions<Item>;

impl Subscriptions<Item> {
    pub(super) fn add_feed(&mut self, id: u64, subscriber: Subscriber) -> Result<(), Refusal> {
        self.add(
            id,
            subscriber.into_stream().map_ok(|(sequence, step)| Item::Step(sequence, step)).boxed(),
        )
    }

    pub(super) fn add_proofs(
        &mut self,
        id: u64,
        reader: ProofReader,
        permit: OwnedSemaphorePermit,
    ) -> Result<(), Refusal> {
        let proofs = stream::try_unfold((reader, permit), async |(mut reader, permit)| {
            let response = Response::Proof(Proof::clone(&*reader.next().await?));
            Ok(Some((Item::Own(response.into()), (reader, permit))))
        });
        self.add(id, proofs.boxed())
    }

    pub(super) fn add_records(
        &mut self,
        id: u64,
        records: Records,
        permits: [OwnedSemaphorePermit; 2],
    ) -> Result<(), Refusal> {
        let start = (records, Bytes::new(), permits);
        let records = stream::try_unfold(start, async |(mut records, mut rest, permits)| {
            if rest.is_empty() {
                (_, rest) = records.next_with_bytes().await.map_err(client::Error::into_refusal)?;
            }
            let response = Response::next_part(&mut rest);
            Ok(Some((Item::Own(response.into()), (records, rest, permits))))
        });
        self.add(id, records.boxed())
    }
}
