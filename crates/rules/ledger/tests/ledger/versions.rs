//! Activating a version, and what each end of a link knows of the other's.

use super::*;

const ACTIVATE: Operation = Operation::Activate { version: Version::V4 };

fn pair_of_version_3() -> (Solo<Puppet>, Solo<Puppet>) {
    let (mut venue, mut home) = pair();
    (venue.version, home.version) = (Version::V3, Version::V3);
    round_trip(&mut venue, &mut home);
    (venue, home)
}

fn activate(solo: &mut Solo<Puppet>) {
    solo.version = Version::V4;
    assert_eq!(solo.operate(ACTIVATE), Ok(Done::Accepted));
}

/// The version that each end's rules may use on the link, once all messages have been carried.
fn shared(venue: &mut Solo<Puppet>, home: &mut Solo<Puppet>) -> [Version; 2] {
    (0..2).for_each(|_| round_trip(venue, home));
    [&mut *venue, &mut *home].into_iter().for_each(restart);
    [(venue, HOME), (home, VENUE)]
        .map(|(solo, peer)| solo.ledger.clone().into_rules().0.peer(peer).unwrap().version)
}

#[test]
fn a_link_has_version_4_only_once_both_ends_have_activated_it_in_either_order() {
    for is_venue_first in [true, false] {
        let (mut venue, mut home) = pair_of_version_3();
        activate(if is_venue_first { &mut venue } else { &mut home });
        assert_eq!(shared(&mut venue, &mut home), [Version::V3; 2]);
        assert!(bound(&venue).fresh);

        activate(if is_venue_first { &mut home } else { &mut venue });
        assert_eq!(shared(&mut venue, &mut home), [Version::V4; 2]);
        assert_eq!((venue.received(), home.received()), (&[][..], &[][..]));
        assert_eq!([venue, home].map(|mut it| it.commit(vec![], vec![]).sent), [[], []]);
    }
}

#[test]
fn a_peer_that_is_restored_to_before_its_activation_must_prove_its_version_again() {
    let (mut venue, mut home) = pair_of_version_3();
    let backup = home.clone();
    [&mut venue, &mut home].into_iter().for_each(activate);
    assert_eq!(shared(&mut venue, &mut home), [Version::V4; 2]);

    home.restore(&backup);
    home.version = Version::V3;
    round_trip(&mut venue, &mut home);
    for (solo, peer) in [(&mut venue, HOME), (&mut home, VENUE)] {
        let repair = solo.plan_repair(peer, 1, Usd::ZERO);
        assert_eq!(solo.operate(repair), Ok(Done::Accepted));
    }
    assert_eq!(shared(&mut venue, &mut home), [Version::V3; 2]);
    activate(&mut home);
    assert_eq!(shared(&mut venue, &mut home), [Version::V4; 2]);
}

#[test]
fn an_activation_runs_only_in_the_first_block_of_its_version() {
    let (mut venue, _) = pair_of_version_3();
    assert_eq!(venue.operate(ACTIVATE), Err(Refusal::NotActivated { needed: 4, active: 3 }));
    activate(&mut venue);
    assert_eq!(
        venue.operate(ACTIVATE),
        Err(Refusal::invalid("this ledger already runs version 4"))
    );
}

#[test]
fn a_retired_ledger_that_never_heard_the_venues_version_leaves_nothing_waiting() {
    let (mut venue, _) = pair_of_version_3();
    let view = |venue: &Solo<Puppet>| venue.link(HOME).view(venue.ledger.last());
    activate(&mut venue);
    assert_eq!(view(&venue).backlog(), 1);

    venue.wait(Span::seconds(60));
    assert_eq!(venue.operate(Operation::RetireLedger { ledger: HOME }), Ok(Done::Accepted));
    assert_eq!((view(&venue).backlog(), view(&venue).oldest_age()), (0, Span(0)));

    venue.say(HOME, notes(0..1));
    assert_ne!(view(&venue).backlog(), 0);
}
