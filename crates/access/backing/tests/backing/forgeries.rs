//! What someone without three current keys can make of a statement.

use certified::{CertifiedState, Fault, Totals};
use fixtures::key;
use tidewater_backing::{Doubt, Statement, Verdict};
use wire::stream::Selection;
use wire::*;

use crate::world::{LIFE, VENUE, World, attest, deployment, forms, trader};

fn busy(records: Selection) -> Statement {
    <World>::busy(records)
}

#[test]
fn a_changed_byte_is_refused_or_changes_nothing_that_is_reported() {
    let deployment = deployment();
    for (records, first) in forms().into_iter().zip(0..) {
        let bytes = busy(records).to_bytes();
        let verify = |bytes: &[u8]| Statement::from_bytes(bytes)?.verify(&deployment);
        let honest = verify(&bytes).unwrap();
        assert_eq!(honest.verdict, Verdict::Backed);
        // The forms share their layout, so together they try every place.
        for place in (first..bytes.len()).step_by(3) {
            let mut changed = bytes.clone();
            changed[place] ^= 1 << (place % 8);
            // A small tree is one leaf, which proves another owner's absence just as well.
            let is_of_another = |it: &tidewater_backing::Report| {
                it.account.as_ref().is_some_and(|it| it.key != trader(0).public())
            };
            assert!(
                verify(&changed).map_or(true, |it| it == honest || is_of_another(&it)),
                "byte {place}"
            );
            assert!(verify(&bytes[..place]).is_err());
        }
    }
}

#[test]
fn two_true_keys_sign_nothing() {
    let mut statement = busy(Selection::None);
    let certified = &mut statement.venue.certified;
    let Totals::Venue(totals) = &mut certified.state.totals else { panic!("not the venue") };
    totals.fund_value = Usd::whole(1_000_000);
    for third in [key("link", VENUE, 0), key("link", LedgerId(1), 2), key("operator", VENUE, 2)] {
        let certified = &mut statement.venue.certified;
        let keys = |seat| if seat < 2 { key("link", VENUE, seat) } else { third.clone() };
        certified.attestations = attest(&certified.state, keys);
        assert_eq!(statement.verify(&deployment()), Err(Fault::NoQuorum(VENUE)));
    }
}

#[test]
fn retired_keys_are_exposed_by_any_linked_ledger_and_prove_nothing_without_one() {
    let mut world: World = World::traded();
    world.venue.rotate("second");
    world.settle();
    let mut statement = world.statement_now(Selection::All);
    let certified = &mut statement.venue.certified;
    certified.lineage.handovers.clear();
    certified.attestations = attest(&certified.state, |seat| key("link", VENUE, seat));
    for witness in [1, 2].map(LedgerId) {
        assert_eq!(
            statement.verify(&deployment()),
            Err(Fault::RetiredKeys { ledger: VENUE, witness })
        );
        statement.homes[witness.index() - 1] = None;
    }
    let report = statement.verify(&deployment()).unwrap();
    assert_eq!(
        (report.verdict, report.ledgers[0].doubt),
        (Verdict::Unproven, Some(Doubt::KeysUnconfirmed))
    );
}

#[test]
fn nothing_can_be_left_out_or_swapped() {
    let fault = |records, spoil: &dyn Fn(&mut Statement)| {
        let mut statement = busy(records);
        spoil(&mut statement);
        statement.verify(&deployment()).unwrap_err()
    };
    let (all, wrong_messages) = (Selection::All, Fault::WrongMessages(LedgerId(1)));
    for lane in 0..3 {
        assert_eq!(
            fault(all, &|it| drop(it.homes[0].as_mut().unwrap().messages[lane].pop())),
            wrong_messages
        );
    }
    assert_eq!(fault(all, &|it| it.homes.swap(0, 1)), Fault::Misaddressed);
    assert_eq!(fault(all, &|it| it.venue.trees.swap(1, 2)), Fault::WrongRoot);
    assert_eq!(fault(all, &|it| drop(it.venue.trees.pop())), Fault::Incomplete);
    assert_eq!(fault(Selection::None, &|it| it.records = all), Fault::Incomplete);
    assert!(matches!(fault(all, &|it| drop(it.homes.pop())), Fault::Malformed(_)));
}

#[test]
fn no_number_that_the_venues_keys_sign_makes_the_verifier_panic() {
    let honest = busy(Selection::All);
    let encoded = encode(&honest.venue.certified.state);
    for (place, byte) in (0..encoded.len() - 16).step_by(3).zip([0xff, 0x7f].into_iter().cycle()) {
        let (mut statement, mut encoded) = (honest.clone(), encoded.clone());
        encoded[place..place + 8].fill(byte);
        let Ok(state) = decode(&encoded) else { continue };
        statement.venue.certified.attestations = attest(&state, |seat| key("link", VENUE, seat));
        statement.venue.certified.state = state;
        if let Ok(report) = statement.verify(&deployment()) {
            assert!(report.assets.iter().all(|it| it.backed <= Amount::whole(2_500)), "{report:?}");
        }
    }
}

#[test]
fn more_parts_than_there_can_be_ledgers_are_not_read() {
    // Each takes one byte in a file, and hundreds in memory.
    let mut statement = busy(Selection::None);
    statement.homes = vec![None; COLLATERAL_LEDGERS_MAX];
    assert_eq!(Statement::from_bytes(&statement.to_bytes()).as_ref(), Ok(&statement));
    statement.homes.push(None);
    assert!(Statement::from_bytes(&statement.to_bytes()).is_err());
}

#[test]
fn a_ledger_that_has_been_cut_off_since_a_rotation_does_not_confirm_the_retired_keys() {
    let mut world: World = World::traded();
    world.venue.rotate("second");
    world.relay_to(0, URGENT_LANE);
    world.pass(Span::seconds(5));
    let mut statement = world.statement_now(Selection::Owner(trader(9).public()));
    let certified = &mut statement.venue.certified;
    certified.lineage.handovers.clear();
    certified.attestations = attest(&certified.state, |seat| key("link", VENUE, seat));
    assert!(statement.verify(&deployment()).is_err());
    statement.homes[0] = None;
    let verdict = statement.verify(&deployment()).map(|it| it.verdict);
    assert_ne!(verdict, Ok(Verdict::Backed), "a forgery was accepted");
}

/// A known limit: the file is the same, byte for byte, as an honest one from a ledger that never rotated.
#[test]
#[should_panic = "a forgery was accepted"]
fn retired_keys_prove_nothing_although_their_thief_feeds_the_linked_ledger() {
    let mut world: World = World::traded();
    let thiefs_copy = world.homes[0].solo.clone();
    world.homes[0].rotate("second");
    world.homes[0].solo = thiefs_copy;
    world.pass(Span::seconds(5));
    world.settle();
    let verdict = world.statement_now(Selection::All).verify(&deployment()).map(|it| it.verdict);
    assert_ne!(verdict, Ok(Verdict::Backed), "a forgery was accepted");
}

fn sign_with_founding_keys(certified: &mut CertifiedState) {
    let ledger = certified.state.ledger;
    certified.lineage.handovers.clear();
    certified.attestations = attest(&certified.state, |seat| key("link", ledger, seat));
}

/// The ledger rotates its keys, no link carries anything for the time `dark`, and a thief then signs its
/// state with the old keys. This also returns the time of the rotation.
pub fn forged_in_the_dark(ledger: LedgerId, dark: Span, records: Selection) -> (Statement, Stamp) {
    let mut world: World = World::traded();
    let home = ledger.index().checked_sub(1);
    match home {
        None => world.venue.rotate("second"),
        Some(home) => world.homes[home].rotate("second"),
    }
    let rotated = world.venue.solo.now.stamp;
    world.pass(dark);
    let mut statement = world.statement_now(records);
    sign_with_founding_keys(match home {
        None => &mut statement.venue.certified,
        Some(home) => &mut statement.homes[home].as_mut().unwrap().before.certified,
    });
    (statement, rotated)
}

#[test]
fn retired_keys_of_either_end_prove_nothing_about_any_time_after_their_rotation() {
    for (ledger, records) in
        [VENUE, LedgerId(1)].into_iter().flat_map(|id| forms().map(|it| (id, it)))
    {
        let (statement, rotated) = forged_in_the_dark(ledger, Span::seconds(1), records);
        assert!(statement.verify(&deployment()).unwrap().as_of <= rotated);

        let (statement, _) = forged_in_the_dark(ledger, Span::seconds(3), records);
        let report = statement.verify(&deployment()).unwrap();
        assert_eq!(
            (report.verdict, report.ledgers[ledger.index()].doubt),
            (Verdict::Unproven, Some(Doubt::KeysUnconfirmed))
        );
    }
}

#[test]
fn retired_keys_cannot_vouch_for_their_own_links_or_accuse_the_venue() {
    let (mut statement, _) = forged_in_the_dark(VENUE, Span::seconds(3), Selection::None);
    let state = &mut statement.venue.certified.state;
    state.links.iter_mut().for_each(|link| link.lag = Some(Span(0)));
    let Totals::Venue(totals) = &mut state.totals else { panic!("not the venue") };
    totals.assets[0].pool = Amount::whole(1_000_000);
    sign_with_founding_keys(&mut statement.venue.certified);
    let verdict = |known| statement.verify_knowing(&deployment(), known).unwrap().verdict;
    assert_eq!([verdict(&[]), verdict(&[VENUE])], [Verdict::Unproven, Verdict::Unbacked]);
}

#[test]
fn a_changed_message_is_found_among_enough_to_be_checked_on_several_threads() {
    let mut world: World = World::traded();
    let before = world.certify_homes();
    for home in 0..2 {
        let lien = world.lock(home, &trader(1), 500, LIFE);
        (0..2_000).for_each(|_| _ = world.lock(home, &trader(2), 100, LIFE));
        world.relay_from(home);
        let release = Action::Release { lien, amount: Some(Amount::whole(50)) };
        world.venue.run(&trader(1), release).unwrap();
    }
    let (venue, after) = (world.venue.certify(), world.certify_homes());
    let honest = world.statement(Selection::Owner(trader(1).public()), &before, &venue, &after);
    let report = honest.verify(&deployment()).unwrap();
    assert_eq!(report.verdict, Verdict::Backed);
    assert!(report.assets.iter().all(|it| it.backed == Amount::whole(1_450)), "{report:?}");
    for (home, lane) in [(0, 0), (0, 2), (1, 0), (1, 2)] {
        let mut statement = honest.clone();
        let messages = &mut statement.homes[home].as_mut().unwrap().messages;
        assert!(messages[0].len() > 2_000);
        messages[lane][0] = Payload::of(&Message::CountPayouts);
        let fault = Fault::WrongMessages(LedgerId(home as u16 + 1));
        assert_eq!(statement.verify(&deployment()), Err(fault));
    }
}
