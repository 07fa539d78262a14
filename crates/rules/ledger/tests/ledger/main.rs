//! Two ledgers and the link between them, with real keys and proofs on a fake clock.

mod attestations;
mod backlogs;
mod bound;
mod conflicts;
mod cuts;
mod formats;
mod heights;
mod keys;
mod proofs;
mod proposals;
mod refreshing;
mod reopening;
mod repairs;
mod resends;
mod revocations;
mod rewinds;
mod sessions;
mod versions;

use fixtures::{Puppet, Solo, deployment};
use link::CheckedProof;
use wire::*;

const VENUE: LedgerId = LedgerId::VENUE;
const HOME: LedgerId = LedgerId(1);

/// The venue and one collateral ledger.
fn pair() -> (Solo<Puppet>, Solo<Puppet>) {
    let deployment = deployment(2);
    (Solo::found(&deployment, VENUE), Solo::found(&deployment, HOME))
}

/// Messages that can be told apart and are never joined, for the lane to the venue or the urgent lane from it.
fn notes(numbers: std::ops::Range<u64>) -> Vec<Message> {
    numbers
        .map(|number| Message::SeizureResult { seizure: SeizureId(number), executed: false })
        .collect()
}

/// Lets one pace pass, and carries a checkpoint to `home` and its echo back.
fn round_trip(venue: &mut Solo<Puppet>, home: &mut Solo<Puppet>) {
    venue.wait(Span::millis(100));
    home.wait(Span::millis(100));
    venue.commit(vec![], vec![]);
    venue.relay_to(home);
    home.relay_to(venue);
}

fn bound(venue: &Solo<Puppet>) -> Bound {
    venue.link(HOME).bound(venue.ledger.last())
}

/// What a leader would say to `proof`, with nothing else proposed.
fn admit(
    receiver: &Solo<Puppet>,
    source: LedgerId,
    proof: &Proof,
) -> Result<Option<Proof>, ProofFault> {
    let link = receiver.link(source);
    let admitted = link.admit(&mut link.inbox().clone(), CheckedProof::unchecked(proof.clone()))?;
    Ok(admitted.map(|it| it.proof().clone()))
}

/// Requires that a leader refuses `proof`, and that it does nothing even if it reaches the log.
#[track_caller]
fn assert_refused(receiver: &Solo<Puppet>, source: LedgerId, proof: &Proof, fault: ProofFault) {
    assert_eq!(admit(receiver, source, proof), Err(fault));
    let mut after = receiver.clone();
    after.commit(vec![proof.clone()], vec![]);
    assert_eq!(after.received(), receiver.received());
    assert_eq!(after.link(source).inbox(), receiver.link(source).inbox());
}

fn saved(solo: &Solo<Puppet>) -> Vec<u8> {
    let mut bytes = vec![];
    solo.ledger.save(&mut bytes).unwrap();
    bytes
}

/// Replaces the state with what a snapshot of it reads back as.
fn restart(solo: &mut Solo<Puppet>) {
    let bytes = saved(solo);
    solo.ledger = tidewater_ledger::Ledger::load(&mut &bytes[..]).unwrap();
    assert_eq!(saved(solo), bytes);
}
