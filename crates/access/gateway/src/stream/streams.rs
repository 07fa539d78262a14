//! The binary forms of a connection's feeds, proofs and records.

use std::sync::Arc;
use std::time::Duration;

use admission::turns::{Caller, Turn};
use bytes::Bytes;
use futures::{Stream, TryFutureExt, stream};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;
use wire::stream::Response;
use wire::{Proof, Refusal};

use crate::proofs::ProofReader;
use crate::subscriptions::Priority;
use crate::{Step, Subscriptions, Upstream};

/// How often a reader of records that has none asks whether the ledger is silent.
const SILENCE_POLL: Duration = Duration::from_secs(1);

/// One answer of a subscription.
pub(super) enum Item {
    Own(Box<Response>),
    /// A step that all the readers of a topic share, and this reader's number for it.
    Step(u64, Arc<Step>),
}

pub(super) type Streams = Subscriptions<Item>;

impl Subscriptions<Item> {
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
        self.add(id, Priority::Prompt, proofs)
    }

    pub(super) fn add_records(
        &mut self,
        id: u64,
        upstream: Arc<Upstream>,
        after: u64,
        permit: OwnedSemaphorePermit,
        caller: Caller,
    ) -> Result<(), Refusal> {
        let opening = async move {
            let turn = upstream.record_connection(&caller).await?;
            Ok(records(upstream, after, (permit, turn)))
        };
        self.add(id, Priority::Prompt, opening.try_flatten_stream())
    }
}

fn records(
    upstream: Arc<Upstream>,
    after: u64,
    permits: (OwnedSemaphorePermit, Turn),
) -> impl Stream<Item = Result<Item, Refusal>> {
    let start = (upstream.follower.records(after), Bytes::new(), (upstream, permits));
    stream::try_unfold(start, async |(mut records, mut rest, held)| {
        while rest.is_empty() {
            match timeout(SILENCE_POLL, records.next_with_bytes()).await {
                Ok(record) => (_, rest) = record.map_err(client::Error::into_refusal)?,
                Err(_) => held.0.require_heard()?,
            }
        }
        let response = Response::next_part(&mut rest);
        Ok(Some((Item::Own(response.into()), (records, rest, held))))
    })
}
