//! How old a link's backlog is, and how large the peer can make it.

use super::*;

fn ages(solo: &Solo<Puppet>, peer: LedgerId) -> Vec<Option<Span>> {
    solo.link(peer).view(solo.ledger.last()).outbound.iter().map(|it| it.oldest_age).collect()
}

#[test]
fn each_lane_knows_the_age_of_its_oldest_undelivered_message() {
    let (mut venue, mut home) = pair();
    (0..3).for_each(|_| round_trip(&mut venue, &mut home));
    let drop = || Message::Drop { lien: LienId { ledger: HOME, serial: 1 }, amount: Amount(1) };
    venue.say(HOME, [drop()]);
    let first = venue.proofs_for(&home, ORDINARY_LANE);
    venue.wait(Span::seconds(10));
    venue.say(HOME, [drop()]);
    venue.wait(Span::seconds(20));
    venue.say(HOME, notes(0..1));
    restart(&mut venue);
    assert_eq!(ages(&venue, HOME), [0, 30].map(|it| Some(Span::seconds(it))));

    home.wait(Span::seconds(30));
    home.commit([first, venue.proofs_for(&home, URGENT_LANE)].concat(), vec![]);
    home.relay_to(&mut venue);
    assert_eq!(ages(&venue, HOME), [None, Some(Span::seconds(20))]);

    home.say(VENUE, notes(0..1));
    home.wait(Span::seconds(7));
    home.commit(vec![], vec![]);
    assert_eq!(ages(&home, VENUE), [Some(Span::seconds(7))]);
    (0..2).for_each(|_| round_trip(&mut venue, &mut home));
    assert_eq!((ages(&venue, HOME), ages(&home, VENUE)), (vec![None; 2], vec![None]));
}

#[test]
fn seizures_wait_while_too_many_results_are_unacknowledged() {
    let mut deployment = deployment(1);
    deployment.protocol.backlog_max = 10;
    let [mut venue, mut home] = [VENUE, HOME].map(|id| Solo::<Puppet>::found(&deployment, id));
    let lien = LienId { ledger: HOME, serial: 1 };
    venue.say(HOME, [Message::Seize { seizure: SeizureId(10), lien, amount: Amount(1) }]);
    let seizure = |venue: &Solo<Puppet>, home: &Solo<Puppet>| {
        admit(home, VENUE, &venue.proofs_for(home, URGENT_LANE)[0]).map(|it| it.is_some())
    };

    // Other messages never hold a seizure up.
    home.say(VENUE, vec![Message::PoolFunded { asset: AssetId(0), amount: Amount(1) }; 50]);
    home.say(VENUE, notes(0..9));
    assert_eq!(seizure(&venue, &home), Ok(true));
    home.say(VENUE, notes(9..10));
    restart(&mut home);
    assert_eq!(seizure(&venue, &home), Err(ProofFault::Backlogged));

    venue.wait(Span::seconds(1));
    home.relay_to(&mut venue);
    assert_eq!(seizure(&venue, &home), Ok(true));
}

fn lock(owner: u64) -> Message {
    let (lien, owner) = (LienId { ledger: HOME, serial: owner }, Key([owner as u8; 32]));
    Message::Locked { lien, owner, asset: AssetId(0), added: Amount(1), expiry: Height(9) }
}

/// The positions of the locks of owner 7 that wait for the venue.
fn waiting(home: &Solo<Puppet>) -> Vec<u64> {
    let query = Query::Unacknowledged { peer: VENUE, owner: Key([7; 32]) };
    let Ok(View::Unacknowledged(queued)) = home.ledger.query(&query) else { panic!() };
    queued.iter().map(|it| it.position).collect()
}

#[test]
fn an_owners_locks_are_found_as_a_backlog_grows_differs_between_copies_and_drains() {
    let (mut venue, mut home) = pair();
    // Position 0 has the ledger's version.
    home.say(VENUE, (1..5_000).map(lock));
    let mut expected = Vec::from_iter((7..5_000).step_by(256));
    assert_eq!(waiting(&home), expected);
    let mut copy = home.clone();
    copy.say(VENUE, [7, 8].map(lock));
    home.say(VENUE, [8, 7].map(lock));
    assert_eq!(waiting(&copy), [&expected[..], &[5_000]].concat());
    expected.push(5_001);
    assert_eq!(waiting(&home), expected);
    (0..3).for_each(|_| round_trip(&mut venue, &mut home));
    assert_eq!(waiting(&home), [0; 0]);
}

#[test]
fn a_backlog_is_read_through_once_however_many_ask_about_it() {
    let (_, mut home) = pair();
    home.say(VENUE, (0..200_000).map(|it| lock(8 + it % 200)));
    let time = || {
        let began = std::time::Instant::now();
        assert_eq!(waiting(&home), [0; 0]);
        began.elapsed()
    };
    // The quickest of many is hardly moved by other work on the machine.
    let (first, quickest) = (time(), (0..50).map(|_| time()).min().unwrap());
    assert!(20 * quickest < first, "{quickest:?} after {first:?}");
}
