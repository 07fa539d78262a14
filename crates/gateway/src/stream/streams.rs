//! The binary forms of a connection's feeds, proofs and records.

use std::sync::Arc;

use client::Records;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::OwnedSemaphorePermit;
use wire::stream::Response;
use wire::{Proof, Refusal, encode};

use crate::proofs::ProofReader;
use crate::upstream::refusal_for;
use crate::{Step, Subscriber, Subscriptions};

/// A response, ready to be written.
pub(super) enum Item {
    Encoded(Vec<u8>),
    Step(u64, Arc<Step>),
}

pub(super) type Streams = Subscriptions<Item>;

impl Item {
    pub fn write(&self, out: &mut Vec<u8>) {
        match self {
            Item::Encoded(response) => out.extend_from_slice(response),
            Item::Step(sequence, step) => step.write(*sequence, out),
        }
    }
}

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
        seat: OwnedSemaphorePermit,
    ) -> Result<(), Refusal> {
        let proofs = stream::try_unfold((reader, seat), async |(mut reader, seat)| {
            let response = Response::Proof(Proof::clone(&*reader.next().await?));
            Ok(Some((Item::Encoded(encode(&response)), (reader, seat))))
        });
        self.add(id, proofs.boxed())
    }

    pub(super) fn add_records(
        &mut self,
        id: u64,
        records: Records,
        seats: [OwnedSemaphorePermit; 2],
    ) -> Result<(), Refusal> {
        let records = stream::try_unfold((records, seats), async |(mut records, seats)| {
            let (_, bytes) = records.next_with_bytes().await.map_err(refusal_for)?;
            Ok(Some((Item::Encoded(encode(&Response::Record(bytes))), (records, seats))))
        });
        self.add(id, records.boxed())
    }
}
