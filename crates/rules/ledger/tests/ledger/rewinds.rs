//! The repair of version 1, which its blocks still run.

use fixtures::key_set;

use super::keys::{after_a_theft, hold, is_frozen};
use super::*;

fn pair() -> (Solo<Puppet>, Solo<Puppet>) {
    let found = |id| Solo::found_v1(&deployment(2), id, &encode(&Puppet::default()));
    (found(VENUE), found(HOME))
}

fn frontier_of(messages: &[Message]) -> Frontier {
    let lane = link::Lane::resume(link::Tree::default(), messages.iter().map(Payload::of));
    lane.tree_at(lane.size()).unwrap().frontier().clone()
}

fn repair(
    solo: &mut Solo<Puppet>,
    peer: LedgerId,
    inbound: Vec<Frontier>,
    outbound: Vec<LaneRewind>,
) -> Outcome {
    let (inbound, outbound) = (inbound.into_iter().map(Some), outbound.into_iter().map(Some));
    repair_some(solo, peer, inbound.collect(), outbound.collect())
}

fn repair_some(
    solo: &mut Solo<Puppet>,
    peer: LedgerId,
    inbound: Vec<Option<Frontier>>,
    outbound: Vec<Option<LaneRewind>>,
) -> Outcome {
    let (own_keys, peer_keys) = (hold(solo, "repaired"), key_set("repaired", peer));
    let repair = Box::new(Rewind { peer, epoch: 5, own_keys, peer_keys, inbound, outbound });
    solo.operate(Operation::RewindLink { rewind: repair })
}

fn from(agreed: &[Message], pruned: &[Message]) -> LaneRewind {
    LaneRewind { agreed: frontier_of(agreed), pruned: pruned.iter().map(Payload::of).collect() }
}

#[test]
fn after_a_repair_replaying_everything_signed_before_does_nothing() {
    let (mut venue, mut home) = after_a_theft(pair());
    let empty = Run { lane: 0, start: 0, messages: vec![], boundary: vec![] };
    let replay = |solo: &Solo<Puppet>| -> Vec<Proof> {
        let proof = |it: &Certificate| Proof { certificate: it.clone(), run: empty.clone() };
        solo.certificates.iter().map(proof).collect()
    };
    let (to_home, mut to_venue) = (replay(&venue), replay(&home));
    to_venue.extend(home.proofs_for(&pair().0, 0));

    let (up, down) = (notes(0..1), notes(100..102));
    repair(&mut home, VENUE, vec![frontier_of(&down), frontier_of(&[])], vec![from(&up, &[])])
        .unwrap();
    repair(&mut venue, HOME, vec![frontier_of(&up)], vec![from(&down, &[]), from(&[], &[])])
        .unwrap();
    home.commit(to_home, vec![]);
    venue.commit(to_venue, vec![]);
    round_trip(&mut venue, &mut home);

    assert!(bound(&venue).fresh && !is_frozen(&home, VENUE));
    assert_eq!(venue.received(), [notes(0..1), notes(666..667), notes(1..3)].concat());
    assert_eq!(home.received(), down);
}

#[test]
fn a_repair_puts_back_the_pruned_messages_that_a_restored_ledger_lost() {
    let (mut venue, mut home) = pair();
    let mut restored = home.clone();
    venue.say(HOME, notes(0..3));
    round_trip(&mut venue, &mut home);
    assert_eq!(venue.link(HOME).outbox().backlog(), 0);

    let nothing = || frontier_of(&[]);
    for wrong in [notes(0..2), notes(1..4)] {
        let refused =
            repair(&mut venue, HOME, vec![nothing()], vec![from(&[], &wrong), from(&[], &[])]);
        assert_eq!(refused.unwrap_err().code(), "invalid");
    }
    repair(&mut venue, HOME, vec![nothing()], vec![from(&[], &notes(0..3)), from(&[], &[])])
        .unwrap();
    repair(&mut restored, VENUE, vec![nothing(), nothing()], vec![from(&[], &[])]).unwrap();
    round_trip(&mut venue, &mut restored);
    assert_eq!(restored.received(), notes(0..3));
    assert!(bound(&venue).fresh);
}

#[test]
fn a_lane_that_moves_while_its_repair_is_signed_applies_nothing_twice() {
    let (mut venue, mut home) = pair();
    home.say(VENUE, notes(0..2));
    round_trip(&mut venue, &mut home);
    // The repair is drawn up here, and more is delivered before it runs.
    home.say(VENUE, notes(2..4));
    home.relay_to(&mut venue);
    repair_some(&mut venue, HOME, vec![None], vec![None, None]).unwrap();
    repair_some(&mut home, VENUE, vec![None, None], vec![None]).unwrap();
    round_trip(&mut venue, &mut home);
    assert_eq!(venue.received(), notes(0..4));
    assert!(bound(&venue).fresh);
}

#[test]
fn version_2_refuses_a_rewind() {
    let (_, mut home) = super::pair();
    let refused = repair_some(&mut home, VENUE, vec![None, None], vec![None]);
    assert_eq!(refused, Err(Refusal::ProposalOutdated));
}
