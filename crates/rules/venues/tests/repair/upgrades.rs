//! Totals across an upgrade, which the two ends make at different times.

use fixtures::Solo;
use wire::*;

use crate::world::*;

fn of_version_1() -> World {
    let deployment = terms(1);
    let venue = venue_v1::Venue::found(&decode(&encode(&deployment)).unwrap());
    let [minted, free, locked, pool] = [Amount::ZERO; 4];
    let supply = Supply { asset: deployment.assets[0].clone(), minted, free, locked, pool };
    let (balances, last_serial, liens) = (0_u32, 0_u64, 0_u32);
    let home = (HOME, deployment.protocol, vec![(SALT, supply)], balances, last_serial, liens);
    World::funded(
        Solo::found_v1(&deployment, VENUE, &encode(&venue)),
        Solo::found_v1(&deployment, HOME, &encode(&home)),
    )
}

fn totals(world: &World) -> [Vec<Totals>; 2] {
    let ask = |peer| Query::Totals { peer, after: None };
    [world.venue.ledger.query(&ask(HOME)), world.home.ledger.query(&ask(VENUE))].map(|view| {
        let Ok(View::Totals(totals)) = view else { panic!("{view:?}") };
        totals
    })
}

#[test]
fn what_is_in_flight_at_the_upgrade_counts_at_both_ends_or_at_neither() {
    let mut world = of_version_1();
    // A result, a seizure and a payout of version 1 are in flight.
    world.ann_loses();
    world.release(ANN, ANNS, 1).unwrap();
    world.carry_to_home();
    world.ann_loses();
    world.release(ANN, ANNS, 1).unwrap();
    world.payout(BOB, 100).unwrap();

    (world.venue.version, world.home.version) = (Version::CURRENT, Version::CURRENT);
    world.relay();
    world.payout(BOB, 30).unwrap();
    world.relay();
    let of = |name, seized, paid| Totals {
        owner: public(name),
        asset: SALT,
        seized: salt(seized),
        paid: salt(paid),
    };
    let mut expected = vec![of(ANN, 400, 0), of(BOB, 0, 30)];
    expected.sort_by_key(|it| it.owner);
    assert_eq!(totals(&world), [expected.clone(), expected]);

    world.repair(0);
    world.assert_sound();
    assert!(world.statement().0.agreed);
}

#[test]
fn backups_of_version_1_are_restored_and_repaired() {
    let mut world = of_version_1();
    world.ann_loses();
    let backup = world.clone();
    (world.venue.version, world.home.version) = (Version::CURRENT, Version::CURRENT);
    world.relay();
    world.payout(BOB, 30).unwrap();
    world.relay();

    world.restore_venue(&backup);
    world.repair(30);
    world.assert_sound();
    assert_eq!(world.cash(BOB), usd(370));

    world.restore_home(&backup);
    world.repair(0);
    world.assert_sound();
    assert_eq!((world.cash(BOB), world.free(BOB)), (usd(370), salt(10_030)));
}

#[test]
fn a_state_of_version_1_names_its_reporters() {
    assert_eq!(
        ledger::Rules::reporters(of_version_1().venue.ledger.rules()),
        terms(1).venue.reporters
    );
}

#[test]
fn a_late_seizure_is_reversed_once_whichever_end_has_activated_version_4() {
    for (at_venue, at_home) in [(Version::V3, Version::V4), (Version::V4, Version::V3)] {
        for repairs in 0..3 {
            let mut world = World::of_versions(at_venue, at_home);
            world.ann_loses();
            world.seize();
            world.pass(Span::hours(25));
            world.carry_to_home();
            (0..repairs).for_each(|_| world.begin_repair(0));
            world.relay();
            world.assert_sound();
            assert_eq!(
                (world.risk().late_seizures, world.free(ANN), world.pool()),
                (1, salt(15_000), salt(2_000))
            );
        }
    }
}

#[test]
fn cuts_from_both_sides_of_a_prepared_conversion_load_as_the_unprepared_state() {
    check_cuts_across(Version::V3, Version::V4);
    check_cuts_across(Version::V5, Version::V6);
}

fn check_cuts_across(from: Version, to: Version) {
    let mut world = World::of_versions(from, from);
    let (mut recorder, mut cuts) = (ledger::Recorder::default(), vec![]);
    let mut converting = ledger::Converting::of(&world.venue.ledger, to).unwrap();
    assert!(!converting.is_ready());
    for change in [World::ann_loses, World::seize, World::relay] {
        while converting.step(&mut world.venue.ledger) {}
        change(&mut world);
        cuts.push(world.venue.ledger.cut(&mut recorder));
    }
    assert!(converting.is_ready());

    let mut unprepared = world.clone();
    converting.finish(&mut world.venue.ledger);
    for world in [&mut world, &mut unprepared] {
        world.venue.version = to;
        world.relay();
    }
    cuts.push(world.venue.ledger.cut(&mut recorder));
    let mut whole = ledger::Recorder::default();
    unprepared.venue.ledger.cut(&mut whole);
    assert_eq!(recorder.hash(), whole.hash(), "what is certified depends on the earlier cuts");
    let cuts = cuts.iter().map(Vec::as_slice).collect();
    let (loaded, _) = ledger::Ledger::<tidewater_venues::Versioned>::load_parts(cuts).unwrap();
    assert!(fixtures::saved(&loaded) == fixtures::saved(&unprepared.venue.ledger));
}
