//! Honest histories in which the audit must allow a lapse as much margin as the venue does.

use wire::*;

use crate::world::*;

/// "long" has bought 100 contracts at 100, on liens of these assets, units and seconds of life.
fn long_on<const N: usize>(liens: [(AssetId, u64, u64); N]) -> (World, [LienId; N]) {
    let mut world = World::found(Span::hours(1));
    world.lock(&trader("short"), DOLLARS, 50_000, Span::hours(1));
    let liens = liens
        .map(|(asset, units, life)| world.lock(&trader("long"), asset, units, Span::seconds(life)));
    world.pass(2);
    world.trade(&trader("long"), &trader("short"), 100);
    (world, liens)
}

fn position(world: &mut World) -> Size {
    let long = trader("long").public();
    let mut positions = world.tape.events(VENUE).filter_map(|event| match event {
        Event::Fill { account, fill } if *account == long => Some(fill.position),
        _ => None,
    });
    positions.next_back().unwrap()
}

/// A lapse has closed part of the position and left no gap. Its claim stays, as a seizure is unconfirmed.
fn covered_with_its_claim_kept() -> (World, LienId) {
    let (mut world, [lien, ..]) =
        long_on([(DOLLARS, 200, 9), (COINS, 20, 16), (DOLLARS, 680, 3_600)]);
    world.marks[0] = Price(99_900_000);
    world.pass(38);
    world.relayed[0] = (false, false);
    for _ in 0..90 {
        if position(&mut world) == Size::whole(100) {
            world.pass(1);
        }
    }
    world.pass(2);
    assert!((Size(1)..Size::whole(100)).contains(&position(&mut world)));
    (world, lien)
}

fn check_that_a_lapse_closes_more(mut world: World) {
    // This rise makes a gap but no breach, so each close needs lapsed credit.
    for mark in [104, 108, 112, 116] {
        world.marks[0] = Price::whole(mark);
        world.pass(1);
    }
    assert!(position(&mut world) > Size::ZERO);
    let before = position(&mut world);
    world.pass(150);
    assert!(position(&mut world) < before);
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn a_lapse_that_was_covered_and_then_renewed_takes_nothing_off_the_next() {
    let (mut world, lien) = covered_with_its_claim_kept();
    world.run(FIRST, &trader("long"), Action::Extend { lien, life: Span::hours(1) }).unwrap();
    world.relayed[0] = (true, true);
    world.pass(3);
    check_that_a_lapse_closes_more(world);
}

#[test]
fn a_lapse_that_was_covered_and_then_replaced_takes_nothing_off_the_next() {
    let (mut world, _) = covered_with_its_claim_kept();
    world.lock(&trader("long"), DOLLARS, 200, Span::hours(1));
    world.relayed[0] = (true, true);
    world.pass(3);
    check_that_a_lapse_closes_more(world);
}

#[test]
fn a_release_uses_a_spare_lock_although_a_debt_leaves_nothing_to_release() {
    let (mut world, [small, _]) = long_on([(DOLLARS, 10, 9), (DOLLARS, 1_100, 3_600)]);
    world.lock(&trader("long"), COINS, 200, Span::seconds(12));
    world.marks[0] = Price(99_800_000);
    world.pass(2);
    let done = world.run(VENUE, &trader("long"), Action::Release { lien: small, amount: None });
    assert!(matches!(done, Ok(Done::Released { amount: Amount::ZERO, .. })), "{done:?}");
    check_that_a_lapse_closes_more(world);
}
