//! The best that a relay without a ledger's keys can do: a proof that is right in all but its signers.

use client::Client;
use link::Lane;
use wire::stream::{Request, Response};
use wire::*;

use crate::failure::{Failure, Outcome};

/// Offers the venue a proof that `message` comes next from `source`, and returns its answer.
pub async fn offer(
    client: &Client,
    source: LedgerId,
    message: &Message,
) -> Outcome<client::Result<Response>> {
    let links = client.venue().overview().await?.value.links;
    let applied =
        links.into_iter().find(|link| link.peer == source).and_then(|mut link| link.inbound.pop());
    let applied = applied.ok_or(Refusal::UnknownLedger { ledger: source })?;
    let cursor = Cursor { epoch: 0, applied: applied.size };
    let genuine =
        client.ledger(source)?.proofs(LedgerId::VENUE, URGENT_LANE, cursor).next().await?;

    let tree = applied
        .try_into()
        .map_err(|_| Failure::new("protocol", "the venue's cursor is misshapen"))?;
    let lane = Lane::resume(tree, vec![Payload::of(message)]);
    let checkpoint = Checkpoint { lanes: vec![lane.head()], ..genuine.certificate.checkpoint };
    let attest = |seat| {
        let key = SecretKey::from_phrase(&format!("forger {seat}"));
        link::attest(&checkpoint, ReplicaId(seat), &key)
    };
    let attestations = (0..QUORUM as u8).map(attest).collect();
    let run = lane.run(URGENT_LANE, cursor.applied, lane.size(), 1);
    let proof = Proof { certificate: Certificate { checkpoint, attestations }, run };
    Ok(client.venue().ask(&Request::Deliver(proof)).await)
}
