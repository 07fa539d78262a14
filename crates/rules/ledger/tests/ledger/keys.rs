//! Rotating keys, and freezing a link.

use fixtures::{key, key_set};

use super::*;

/// Gives a ledger's replicas the keys called `name`.
pub fn hold(solo: &mut Solo<Puppet>, name: &str) -> KeySet {
    let id = solo.id();
    solo.key_ring.extend((0..KEYS).map(|seat| key(name, id, seat)));
    key_set(name, id)
}

fn rotate(solo: &mut Solo<Puppet>, name: &str) {
    let keys = hold(solo, name);
    assert_eq!(solo.operate(Operation::RotateKeys { keys }), Ok(Done::Accepted));
}

pub fn is_frozen(solo: &Solo<Puppet>, peer: LedgerId) -> bool {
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
fn a_ledger_that_goes_back_unawares_freezes_and_is_never_fresh_again() {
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
pub fn after_a_theft(
    (mut venue, mut home): (Solo<Puppet>, Solo<Puppet>),
) -> (Solo<Puppet>, Solo<Puppet>) {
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
    let (venue, home) = after_a_theft(pair());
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

#[test]
fn retired_keys_cannot_return_even_one_at_a_time() {
    let (_, mut home) = pair();
    rotate(&mut home, "second");
    rotate(&mut home, "third");
    for retired in ["link", "second"] {
        let mut keys = key_set("third", HOME);
        keys.0[3] = key_set(retired, HOME).0[3];
        let refusal = home.operate(Operation::RotateKeys { keys }).unwrap_err().to_string();
        assert!(
            refusal.starts_with(&format!("the link key {} is retired", keys.0[3])),
            "{refusal}"
        );
    }
    let mut keys = key_set("third", HOME);
    keys.0[3] = key_set("fourth", HOME).0[3];
    assert_eq!(home.operate(Operation::RotateKeys { keys }), Ok(Done::Accepted));
}

#[test]
fn a_repair_takes_no_key_that_either_end_has_used() {
    let (mut venue, mut home) = pair();
    rotate(&mut home, "second");
    round_trip(&mut venue, &mut home);
    for used in ["link", "second"] {
        let (mut keys, others) = (key_set("new", HOME), key_set("new", VENUE));
        keys.0[0] = key_set(used, HOME).0[0];
        let half = |peer, own_keys, peer_keys| Operation::RepairLink {
            repair: Box::new(Repair { peer, epoch: 5, own_keys, peer_keys, cash_max: Usd::ZERO }),
        };
        assert_eq!(home.operate(half(VENUE, keys, others)).unwrap_err().code(), "invalid");
        assert_eq!(venue.operate(half(HOME, others, keys)).unwrap_err().code(), "invalid");
    }
}

#[test]
fn a_freeze_needs_three_of_the_peers_signatures() {
    let (venue, mut home) = pair();
    home.operate(Operation::SuspendLink { peer: VENUE }).unwrap();
    let mut freeze = home.proofs_for(&venue, 0).remove(0);
    assert_eq!(admit(&venue, HOME, &freeze), Ok(Some(freeze.clone())));
    freeze.certificate.attestations[2].signature = freeze.certificate.attestations[1].signature;
    assert_refused(&venue, HOME, &freeze, ProofFault::NoQuorum);
}
