//! Rotating keys, freezing a link, and repairing it.

use tidewater_ledger::testing::{key, key_set};

use super::*;

/// Gives a ledger's replicas the keys called `name`.
fn hold(solo: &mut Solo<Puppet>, name: &str) -> KeySet {
    let id = solo.id();
    solo.key_ring.extend((0..KEYS).map(|seat| key(name, id, seat)));
    key_set(name, id)
}

fn rotate(solo: &mut Solo<Puppet>, name: &str) {
    let keys = hold(solo, name);
    assert_eq!(solo.operate(Operation::RotateKeys { keys }), Ok(Done::Accepted));
}

fn is_frozen(solo: &Solo<Puppet>, peer: LedgerId) -> bool {
    solo.link(peer).view(solo.ledger.last()).frozen.is_some()
}

#[test]
fn two_rotations_on_an_idle_lane_land_in_order_when_relays_return() {
    let (mut venue, mut home) = pair();
    rotate(&mut home, "second");
    rotate(&mut home, "third");
    round_trip(&mut venue, &mut home);
    assert_eq!(venue.link(HOME).inbox().keys(), &key_set("third", HOME));
    assert!(bound(&venue).fresh);
}

#[test]
fn a_backlog_lands_under_the_new_keys_and_retired_keys_prove_nothing() {
    let (mut venue, mut home) = pair();
    home.say(VENUE, notes(0..3_000));
    let retired = home.proofs_for(&venue, 0).remove(0);
    rotate(&mut home, "second");
    home.say(VENUE, notes(3_000..3_001));
    let mut proofs = home.proofs_for(&venue, 0);

    venue.commit(vec![proofs.remove(0)], vec![]);
    assert_refused(&venue, HOME, &retired, ProofFault::WrongEpoch);
    let mut relabelled = retired;
    relabelled.certificate.checkpoint.epoch = 1;
    let unsigned = link::Unsigned {
        checkpoint: relabelled.certificate.checkpoint,
        keys: key_set("link", HOME),
    };
    relabelled.certificate = home.certify(&unsigned).unwrap();
    assert_refused(&venue, HOME, &relabelled, ProofFault::NoQuorum);

    venue.commit(proofs, vec![]);
    assert_eq!(venue.received(), notes(0..3_001));
}

#[test]
fn a_rotation_survives_crashes_before_its_signatures_commit() {
    let (mut venue, mut home) = pair();
    rotate(&mut home, "second");
    let old_keys: Vec<_> = home.key_ring.drain(..KEYS).collect();
    for _ in 0..3 {
        restart(&mut home);
        round_trip(&mut venue, &mut home);
        assert_eq!(home.link(VENUE).outbox().unsigned_handovers().len(), 1);
    }
    home.key_ring.extend(old_keys);
    round_trip(&mut venue, &mut home);
    assert_eq!(home.link(VENUE).outbox().unsigned_handovers(), []);
    assert!(bound(&venue).fresh);
}

#[test]
fn weak_or_repeated_keys_cannot_be_rotated_to() {
    let (_, mut home) = pair();
    let good = key_set("second", HOME);
    for bad in [good.0[1], Key([0; 32]), Key::FUND] {
        let mut keys = good;
        keys.0[0] = bad;
        assert_eq!(home.operate(Operation::RotateKeys { keys }).unwrap_err().code(), "invalid");
    }
    assert_eq!(home.link(VENUE).outbox().keys(), &key_set("link", HOME));
}

#[test]
fn a_ledger_restored_from_a_backup_freezes_and_is_never_fresh_again() {
    for sent_after_restore in [0..0, 50..52] {
        let (mut venue, mut home) = pair();
        round_trip(&mut venue, &mut home);
        let backup = home.clone();
        home.say(VENUE, notes(0..1));
        home.relay_to(&mut venue);

        let mut home = backup;
        home.say(VENUE, notes(sent_after_restore));
        (0..21).for_each(|_| round_trip(&mut venue, &mut home));
        assert!(is_frozen(&home, VENUE));
        assert!(!bound(&venue).fresh);
        assert_eq!(venue.received(), notes(0..1));
    }
}

/// Three stolen keys sign a false second message, under a block number that was never used.
fn after_a_theft() -> (Solo<Puppet>, Solo<Puppet>) {
    let (mut venue, mut home) = pair();
    home.say(VENUE, notes(0..1));
    venue.say(HOME, notes(100..102));
    (0..2).for_each(|_| round_trip(&mut venue, &mut home));
    let mut thief = home.clone();
    thief.now.number += 1_000;
    thief.say(VENUE, notes(666..667));
    thief.relay_to(&mut venue);
    home.say(VENUE, notes(1..3));
    round_trip(&mut venue, &mut home);
    (venue, home)
}

#[test]
fn a_false_message_freezes_the_true_sender_which_prunes_nothing_unapplied() {
    let (venue, home) = after_a_theft();
    assert!(is_frozen(&home, VENUE));
    assert_eq!(home.link(VENUE).outbox().backlog(), 2);
    assert_refused(&home, VENUE, &venue.proofs_for(&home, 0)[0], ProofFault::Frozen);
}

#[test]
fn a_contradiction_reaches_the_log_even_if_it_brings_nothing_else() {
    let (mut venue, mut home) = pair();
    let mut restored = home.clone();
    home.say(VENUE, notes(0..1));
    venue.say(HOME, notes(0..4));
    (0..2).for_each(|_| round_trip(&mut venue, &mut home));
    let proof = admit(&restored, VENUE, &venue.proofs_for(&restored, 0)[0]).unwrap().unwrap();
    assert_eq!(
        restored.commit(vec![proof], vec![]).events,
        [Event::Frozen { peer: VENUE, cause: FreezeCause::Contradiction }]
    );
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
    let (mut venue, mut home) = after_a_theft();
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
