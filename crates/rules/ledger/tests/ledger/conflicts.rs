//! A peer that signs two histories.

use super::keys::is_frozen;
use super::*;

fn conflict(venue: &Solo<Puppet>) -> Option<Conflict> {
    let view = venue.ledger.query(&Query::Conflict { peer: HOME });
    let Ok(View::Conflict(conflict)) = view else { panic!("{view:?}") };
    conflict.map(|it| *it)
}

/// The venue follows one branch for a second, and is then shown the last checkpoint of the other.
fn is_noticed(fork: impl FnOnce(&mut Solo<Puppet>)) -> bool {
    let (mut venue, mut home) = pair();
    round_trip(&mut venue, &mut home);
    let mut other = home.clone();
    home.wait(Span::seconds(1));
    home.say(VENUE, notes(0..2));
    home.relay_to(&mut venue);
    restart(&mut venue);
    fork(&mut other);
    let [accepted, refused] = [&home, &other].map(|it| it.certificates.last().unwrap().clone());
    let run = Run { lane: 0, start: 0, messages: vec![], boundary: vec![] };
    let Ok(Some(proof)) = admit(&venue, HOME, &Proof { certificate: refused.clone(), run }) else {
        return false;
    };
    venue.commit(vec![proof], vec![]);
    restart(&mut venue);
    let is_noticed = is_frozen(&venue, HOME);
    assert_eq!(conflict(&venue), is_noticed.then_some(Conflict { accepted, refused }));
    is_noticed
}

/// The same branch again, and then what `next` does to its later block.
fn goes_on(messages: Vec<Message>, next: impl FnOnce(&mut BlockInfo)) -> bool {
    is_noticed(|other| {
        other.wait(Span::seconds(1));
        other.say(VENUE, messages);
        other.wait(Span::seconds(1));
        next(&mut other.now);
        other.commit(vec![], vec![]);
    })
}

#[test]
fn two_histories_freeze_the_link_and_both_certificates_are_kept() {
    let at_the_same_block = |other: &mut Solo<Puppet>| {
        other.wait(Span::seconds(2));
        other.say(VENUE, notes(0..2));
    };
    assert!(is_noticed(at_the_same_block));
    assert!(goes_on(notes(5..7), |_| ()), "another root");
    assert!(goes_on(notes(0..1), |_| ()), "a shorter lane");
    assert!(goes_on(notes(0..2), |it| it.height = it.height.plus(2)), "heights that outrun stamps");
    assert!(
        is_noticed(|other| {
            other.say(VENUE, notes(0..2));
            other.wait(Span::millis(500));
            other.commit(vec![], vec![]);
        }),
        "a later block with an earlier stamp"
    );
}

#[test]
fn checkpoints_of_one_history_freeze_nothing_in_either_order() {
    assert!(!goes_on(notes(0..2), |_| ()));
    assert!(!is_noticed(|_| ()));
}

#[test]
fn a_conflict_that_three_did_not_sign_is_only_refused() {
    let (mut venue, mut home) = pair();
    round_trip(&mut venue, &mut home);
    let mut proof = home.proofs_for(&venue, 0).remove(0);
    proof.certificate.checkpoint.height = Height(99);
    assert_refused(&venue, HOME, &proof, ProofFault::NoQuorum);
}
