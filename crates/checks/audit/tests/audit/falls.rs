//! Collateral whose price is old or has fallen: each version is audited by its own rules, and held
//! units survive exports, restores and repairs.

use tidewater_audit::Check;
use wire::*;

use crate::saved::resume_after;
use crate::tape::change;
use crate::world::*;
use crate::wrong_venues::catches;

const LEDGERS: [LedgerId; 3] = [VENUE, FIRST, SECOND];
const NO_LIMIT: Usd = Usd::whole(1_000_000);

/// "long" has bought 100 contracts at 100, on 1,100 dollars.
fn long(version: Version) -> World {
    let mut world = World::found_with(version, |_| {});
    world.lock(&trader("short"), DOLLARS, 1_000_000, Span::hours(1));
    world.lock(&trader("long"), DOLLARS, 1_100, Span::hours(1));
    world.pass(2);
    world.trade(&trader("long"), &trader("short"), 100);
    world
}

/// It adds coins, which cost 10 at the last accepted price, and the mark jumps to 85.
fn top_up_and_jump(world: &mut World, life: Span) {
    world.lock(&trader("long"), COINS, 3_000, life);
    world.pass(2);
    world.marks[0] = Price::whole(85);
    world.pass(2);
}

fn on_a_dead_feed(version: Version) -> World {
    let mut world = long(version);
    world.unreported = vec![COINS];
    world.pass(22);
    top_up_and_jump(&mut world, Span::hours(1));
    world
}

/// Coins are reported at 0.5, and their lien has yet to lapse.
fn in_a_fall(version: Version) -> World {
    let mut world = long(version);
    world.coin_price = Price(500_000);
    world.pass(2);
    top_up_and_jump(&mut world, Span::seconds(7));
    world
}

fn with_held_units() -> World {
    let mut world = in_a_fall(Version::CURRENT);
    world.pass(55);
    assert_eq!(account(&world).held.len(), 1);
    world
}

fn end_doubt(world: &mut World, price: Price) {
    world.coin_price = price;
    world.pass(1);
    _ = world.operate(VENUE, Operation::ConfirmPrice { of: Priced::Asset { asset: COINS }, price });
    world.pass(30);
}

fn account(world: &World) -> Account {
    let view = world.venue.query(&Query::Account { account: trader("long").public() });
    let Ok(View::Account(account)) = view else { panic!("{view:?}") };
    *account
}

fn free_coins(world: &World) -> u64 {
    let query = Query::Holdings { owner: trader("long").public() };
    let Ok(View::Holdings(it)) = world.collateral[1].ledger.query(&query) else { panic!() };
    it.balances.iter().map(|it| it.free.0 / 1_000_000).sum()
}

#[test]
fn a_position_that_version_3_left_on_a_dead_feed_is_closed_at_the_activation() {
    let mut world = on_a_dead_feed(Version::V3);
    world.pass(100);
    assert_eq!(account(&world).positions.len(), 1);
    let states = LEDGERS.map(|ledger| world.export(ledger)).concat();
    world.upgrade(VENUE);
    world.pass(2);
    assert_eq!(account(&world).positions, []);
    assert_eq!(world.tape.audit().violations, []);
    assert_eq!(world.tape.audit_from(&states).violations, []);
}

#[test]
fn units_are_held_and_returned_on_a_ledger_that_still_runs_version_3() {
    let mut world = in_a_fall(Version::V3);
    world.upgrade(VENUE);
    world.pass(55);
    assert_eq!(account(&world).held.len(), 1);
    let states = LEDGERS.map(|ledger| world.export(ledger)).concat();
    let records = world.tape.records.len();
    end_doubt(&mut world, Price::whole(10));
    assert_eq!((free_coins(&world), account(&world).held), (2_958, vec![]));
    assert_eq!(world.tape.audit().violations, []);
    assert_eq!(world.tape.audit_from(&states).violations, []);
    assert_eq!(resume_after(&world.tape, records).violations, []);
}

#[test]
fn a_venue_that_keeps_the_rules_of_version_3_is_caught() {
    for (mut world, check, ending) in [
        (on_a_dead_feed(Version::V3), Check::MissedLiquidation, ""),
        (in_a_fall(Version::V3), Check::MissedSeizure, "which is reported at 0.5"),
    ] {
        let first = world.venue.now.number;
        world.pass(200);
        catches(&world, check, ending, |tape| {
            let later = tape.of(VENUE).filter(|it| it.number > first);
            later.for_each(|it| it.block.version = Version::V4);
        });
    }
}

#[test]
fn a_venue_that_keeps_too_many_held_units_or_too_few_is_caught() {
    let mut world = with_held_units();
    end_doubt(&mut world, Price::whole(2));
    for (check, more) in [(Check::SeizedTooMuch, 1), (Check::UnbackedPayout, -1)] {
        catches(&world, check, "and the price requires 165.94872", |tape| {
            change!(tape, VENUE, Event::HeldSettled { kept, returned, .. } => {
                kept.0 = kept.0.wrapping_add_signed(more);
                returned.0 = returned.0.wrapping_add_signed(-more);
            })
        });
    }
}

#[test]
fn a_restore_neither_loses_held_units_nor_buys_them_at_the_old_price() {
    for (price, free) in [(Price::whole(10), 2_958), (Price(500_000), 2_170)] {
        for (ledger, early) in [(VENUE, true), (VENUE, false), (SECOND, false)] {
            let mut world = in_a_fall(Version::CURRENT);
            let before = world.back_up(ledger);
            world.pass(55);
            let backup = if early { before } else { world.back_up(ledger) };
            end_doubt(&mut world, price);
            world.restore(&backup);
            end_doubt(&mut world, price);
            [FIRST, SECOND].into_iter().for_each(|link| world.repair(link, NO_LIMIT));
            world.pass(80);
            let (case, balance) = ((price, ledger, early), account(&world).margin.balance);
            assert_eq!(free_coins(&world), free, "{case:?}");
            // A forgotten seizure is credited with no conversion fee.
            assert!((Usd::ZERO..Usd::whole(11)).contains(&balance), "{case:?} leaves {balance}");
            assert_eq!(world.tape.audit().violations, [], "{case:?}");
        }
    }
}

#[test]
fn a_repair_that_finds_a_forgotten_seizure_waits_for_its_fall_to_be_confirmed() {
    let mut world = in_a_fall(Version::CURRENT);
    let backup = world.back_up(VENUE);
    world.pass(55);
    world.restore(&backup);
    world.repair(SECOND, NO_LIMIT);
    end_doubt(&mut world, Price(500_000));
    world.repair(SECOND, NO_LIMIT);
    let applied = world.tape.events(VENUE).filter_map(|event| match event {
        Event::Restated { statement, .. } => Some(statement.applied),
        _ => None,
    });
    assert_eq!(Vec::from_iter(applied), [false, true]);
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn units_that_are_returned_over_a_frozen_link_arrive_with_its_repair() {
    let mut world = with_held_units();
    world.operate(VENUE, Operation::SuspendLink { peer: SECOND }).unwrap();
    end_doubt(&mut world, Price::whole(10));
    world.repair(SECOND, Usd::ZERO);
    world.pass(80);
    assert_eq!((free_coins(&world), world.tape.audit().violations), (2_958, vec![]));
}

#[test]
fn a_venue_that_counts_added_units_at_an_old_price_while_a_lower_one_waits_is_caught() {
    let mut world =
        World::found_with(Version::CURRENT, |it| it.venue.price_age_max = Span::seconds(6));
    world.lock(&trader("short"), DOLLARS, 1_000_000, Span::hours(1));
    world.lock(&trader("long"), DOLLARS, 1_100, Span::hours(1));
    world.pass(2);
    world.trade(&trader("long"), &trader("short"), 100);
    world.unreported = vec![DOLLARS, COINS];
    world.pass(65);
    world.lock(&trader("long"), COINS, 100, Span::hours(1));
    world.pass(2);
    (world.unreported, world.coin_price) = (vec![DOLLARS], Price::whole(6));
    world.pass(3);
    world.marks[0] = Price::whole(84);
    world.pass(30);
    // With this fee it is solvent at the old price of 10, and bankrupt at 6.
    catches(&world, Check::MissedLiquidation, "and could be closed", |tape| {
        tape.deployment.assets[1].conversion_fee = Rate(200_000)
    });
}

#[test]
fn a_venue_that_seizes_units_before_their_next_report_is_caught() {
    let mut world = long(Version::V6);
    world.unreported = vec![COINS];
    world.pass(3);
    let (first, lien) =
        (world.venue.now.number, world.lock(&trader("long"), COINS, 9, Span::hours(1)));
    world.pass(2);
    world.run(VENUE, &trader("long"), Action::PayDebt { lien, value: None }).unwrap();
    catches(&world, Check::SeizedTooMuch, "that no report has vouched for", |tape| {
        let later = tape.of(VENUE).filter(|it| it.number > first);
        later.for_each(|it| it.block.version = Version::V7);
    });
}

#[test]
fn a_repair_that_has_lost_held_units_settles_them_behind_a_hold_in_flight() {
    for version in [Version::V5, Version::V6, Version::CURRENT] {
        let mut world = in_a_fall(version);
        let backup = world.back_up(SECOND);
        world.pass(35);
        world.relayed[1] = (false, false);
        world.coin_price = Price(300_000);
        world.pass(2);
        assert_eq!(
            Vec::from_iter(account(&world).seizures.iter().map(|it| it.reason)),
            [SeizureReason::Held]
        );
        end_doubt(&mut world, Price(300_000));
        world.relayed[1] = (true, true);
        world.restore(&backup);
        world.repair(SECOND, NO_LIMIT);
        assert_eq!((account(&world).held, world.tape.audit().violations), (vec![], vec![]));
    }
}
