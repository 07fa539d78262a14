//! How a statement travels, and when the venue applies it.

use wire::FreezeCause::{PastLimit, Peer};
use wire::*;

use crate::world::*;

#[test]
fn a_result_that_had_not_arrived_survives_the_repair() {
    let mut world = World::new();
    world.ann_loses();
    world.seize();
    world.carry_to_home();
    world.repair(0);
    world.assert_sound();
    let (statement, differences) = world.statement();
    assert_eq!((statement.agreed, differences, world.risk().late_seizures), (true, vec![], 0));
    assert_eq!((world.locked(ANN), world.cash(ANN)), (salt(4_600), usd(0)));
}

#[test]
fn a_seizure_and_a_payout_in_flight_are_sent_again_and_no_cash_moves() {
    let mut world = World::new();
    world.ann_loses();
    world.seize();
    world.payout(BOB, 150).unwrap();
    world.events.clear();
    world.repair(0);
    world.assert_sound();
    assert!(!world.events.iter().any(|event| matches!(event, Event::Cash { .. })));
    assert_eq!(
        [world.locked(ANN), world.free(BOB), world.pool()],
        [4_600, 10_150, 2_250].map(salt)
    );
}

#[test]
fn nothing_is_released_between_the_venues_half_and_the_statements_end() {
    let mut world = World::new();
    world.begin_repair(0);
    assert_eq!(world.release(ANN, ANNS, 5_000), Err(Refusal::LinkFrozen { ledger: HOME }));
    assert_eq!(code(world.order(ANN, Side::Buy, 1, 99)), "link_stale");
    world.relay();
    world.assert_sound();
}

#[test]
fn a_release_in_flight_is_claimed_again() {
    let mut world = World::new();
    world.release(ANN, ANNS, 5_000).unwrap();
    world.repair(0);
    world.assert_sound();
    assert_eq!(world.claimed(ANN), salt(5_000));
}

/// Ann's position needs her last lien, which is not in the statement's first run.
fn with_a_long_statement() -> World {
    let mut world = World::new();
    let lock = Action::Lock { asset: SALT, amount: salt(1), life: DAY };
    let locks =
        (0..RUN_MESSAGES_MIN).map(|_| world.home.sign(&secret(BOB), lock.clone())).collect();
    world.home.commit(vec![], locks);
    world.lock(ANN, 10_000, DAY).unwrap();
    world.relay();
    world.release(ANN, ANNS, 4_999).unwrap();
    world.relay();
    world.ann_buys(400);
    world
}

#[test]
fn half_a_statement_changes_nothing() {
    let mut world = with_a_long_statement();
    world.begin_repair(0);
    world.carry_to_home();
    let first = world.home.proofs_for(&world.venue, 0).remove(0);
    let effects = world.block(vec![first], vec![]);
    assert_eq!(effects.deliveries.len(), 1);
    world.pass(Span::seconds(1));
    assert_eq!(world.claimed(ANN), salt(10_001));
    world.relay();
    world.assert_sound();
    assert_eq!((world.risk().breaches, world.risk().positions), (0, 2));
}

#[test]
fn a_later_repair_discards_an_unfinished_statement() {
    let mut world = with_a_long_statement();
    let backup = world.clone();
    world.top_up(BOB, BOBS, 1_000).unwrap();
    world.begin_repair(0);
    world.carry_to_home();
    let first = world.home.proofs_for(&world.venue, 0).remove(0);
    world.block(vec![first], vec![]);
    world.restore_home(&backup);
    world.repair_link(0);
    world.assert_sound();
    assert_eq!(world.claimed(BOB), salt(6_024));
}

#[test]
fn the_halves_run_in_either_order_and_a_lock_between_them_counts_once() {
    for venue_is_first in [true, false] {
        let mut world = World::new();
        world.epoch = 1;
        if venue_is_first {
            world.repair_venue(0);
        } else {
            world.repair_home();
        }
        world.lock(ANN, 10, DAY).unwrap();
        world.relay();
        if venue_is_first {
            world.repair_home();
        } else {
            world.repair_venue(0);
        }
        world.relay();
        world.assert_sound();
        assert_eq!(world.claimed(ANN), salt(5_010));
    }
}

#[test]
fn a_statement_past_the_limit_is_published_and_moves_nothing() {
    let mut world = World::new();
    world.ann_loses();
    // To this venue, the ledger states a payout that was never issued.
    let before = world.venue.clone();
    world.payout(BOB, 400).unwrap();
    world.relay();
    world.venue = before;

    world.repair(399);
    assert_eq!(world.freezes(), [Some(PastLimit), Some(Peer)]);
    let (statement, differences) = world.statement();
    assert_eq!((statement.applied, statement.cash_moved), (false, usd(400)));
    assert_eq!(differences, [difference(public(BOB), Subject::Paid, [0, 400], -400)]);
    assert_eq!((world.cash(BOB), world.risk().assets[0].pool), (usd(400), salt(2_000)));

    world.repair(400);
    world.assert_sound();
    assert_eq!(world.cash(BOB), usd(0));
}

#[test]
fn a_statement_cannot_pass_the_supply_cap_and_existing_claims_go_first() {
    let mut world = World::new();
    // The claims, their reserves and the pool take 22,000.
    world.operate_venue(Operation::SetSupplyCap { asset: SALT, cap: salt(22_500) }).unwrap();
    world.deposit(800).unwrap();
    world.relay();
    let backup = world.clone();
    world.lock("donor", 9_000, DAY).unwrap();
    world.top_up(BOB, BOBS, 4_000).unwrap();
    world.restore_venue(&backup);
    world.repair(0);
    assert_eq!(world.statement().1, []);
    assert_eq!(
        [world.claimed(BOB), world.claimed("donor"), world.locked("donor")],
        [9_000, 0, 0].map(salt)
    );
    assert_eq!([world.risk().assets[0].pool, world.pool()], [2_500, 2_800].map(salt));
}

#[test]
fn a_statement_waits_for_an_echo_so_that_lost_heights_lapse_nothing() {
    let mut world = World::new();
    world.ann_buys(400);
    let backup = world.clone();
    for (name, lien) in [(ANN, ANNS), (BOB, BOBS)] {
        world.at_home(name, Action::Extend { lien, life: Span::hours(72) }).unwrap();
    }
    world.relay();
    // The bound runs on by the clock, to well past the expiries in the backup.
    world.pass(Span::hours(25));
    (0..10).for_each(|_| world.relay());
    world.restore_home(&backup);
    world.begin_repair(0);
    world.carry_to_venue();
    assert!(world.venue.link(HOME).is_restating());

    // Even an echo that has gone stale on the way gives a bound on the restored heights.
    world.carry_to_home();
    (0..5).for_each(|_| world.pass(Span::seconds(1)));
    world.carry_to_venue();
    assert!(world.statement().0.applied && !world.is_fresh());
    assert_eq!(world.account(ANN).claims[0].stage, Stage::Backing);
    world.relay();
    world.assert_sound();
    assert_eq!((world.risk().positions, world.cash(ANN)), (2, usd(0)));
}

const GOLD: AssetId = AssetId(1);

fn gold() -> Operation {
    Operation::SetAsset { asset: Asset::volatile(GOLD, "GOLD", HOME, public("donor")) }
}

fn price_gold(world: &mut World) {
    let assets = vec![AssetPrice { asset: GOLD, price: Price::whole(2) }];
    let report = Action::Report { markets: vec![], assets };
    world.venue.run(&fixtures::key("reporter", VENUE, 0), report).unwrap();
    world.relay();
}

/// GOLD was listed after the venue's backup, and 500 of it given to the pool.
fn with_gold() -> (World, World) {
    let mut world = World::new();
    let backup = world.clone();
    world.operate_venue(gold()).unwrap();
    world.home.operate(gold()).unwrap();
    price_gold(&mut world);
    let grants = vec![Grant { to: public("donor"), amount: salt(500) }];
    world.at_home("donor", Action::Mint { asset: GOLD, grants }).unwrap();
    world.at_home("donor", Action::FundPool { asset: GOLD, amount: salt(500) }).unwrap();
    world.relay();
    (world, backup)
}

/// The venue has forgotten GOLD, and a draw of 50 of it.
fn restored_without_gold() -> World {
    let (mut world, backup) = with_gold();
    let draw = Operation::DrawFund { asset: GOLD, value: usd(100), to: public(BOB) };
    world.operate_venue(draw).unwrap();
    world.relay();
    world.restore_venue(&backup);
    world
}

#[test]
fn a_statement_is_refused_if_it_differs_in_a_listed_asset_with_no_price() {
    let mut world = restored_without_gold();
    world.operate_venue(gold()).unwrap();
    world.repair(NO_LIMIT);
    assert!(!world.statement().0.applied);
}

#[test]
fn the_row_of_a_pool_adds_up_though_more_was_paid_than_the_venue_booked() {
    let mut world = restored_without_gold();
    world.operate_venue(gold()).unwrap();
    world.operate_venue(Operation::SuspendLink { peer: HOME }).unwrap();
    price_gold(&mut world);
    world.repair(NO_LIMIT);
    let pool = world.statement().1[1];
    assert_eq!((pool.booked, pool.stated, pool.cash), (salt(0), salt(500), usd(1_000)));
}

#[test]
fn a_statement_that_the_venue_cannot_value_is_refused() {
    let mut world = restored_without_gold();
    for _ in ["not listed", "listed with no price"] {
        world.repair(NO_LIMIT);
        let (statement, differences) = world.statement();
        assert_eq!((statement.applied, world.freezes()[0]), (false, Some(PastLimit)));
        let paid = difference(public(BOB), Subject::Paid, [0, 50], 0);
        assert_eq!(differences[0], Difference { asset: GOLD, ..paid });
        world.operate_venue(gold()).unwrap();
    }
    world.operate_venue(Operation::SuspendLink { peer: HOME }).unwrap();
    price_gold(&mut world);
    world.repair(NO_LIMIT);
    let (statement, differences) = world.statement();
    assert_eq!((statement.applied, world.cash(BOB)), (true, usd(-100)));
    let pool = differences[1];
    assert_eq!((pool.stated - pool.booked, pool.cash), (salt(500), usd(1_000)));
}

#[test]
fn the_pool_of_an_asset_that_is_listed_after_the_repair_is_counted_then() {
    let (mut world, backup) = with_gold();
    world.restore_venue(&backup);
    world.repair(0);
    world.operate_venue(gold()).unwrap();
    price_gold(&mut world);
    assert_eq!(world.risk().assets[1].pool, salt(500));
}

#[test]
fn a_statement_that_ends_as_its_link_freezes_writes_off_no_live_claim() {
    for home_version in [Version::V3, Version::V4] {
        let mut world = World::of_versions(Version::V4, home_version);
        let backup = world.clone();
        for (name, lien) in [(ANN, ANNS), (BOB, BOBS)] {
            world.at_home(name, Action::Extend { lien, life: Span::hours(48) }).unwrap();
        }
        world.relay();
        // The venue loses both renewals, and the expiries that it remembers have passed.
        world.pass(Span::hours(25));
        world.restore_venue(&backup);
        world.begin_repair(0);
        world.carry_to_home();
        world.pass(Span::seconds(1));
        let statement = world.home.proofs_for(&world.venue, 0);
        world.suspend_at_home();
        world.pass(Span::seconds(1));
        let freeze = world.home.proofs_for(&world.venue, 0);
        let effects = world.block([statement, freeze].concat(), vec![]);
        assert_eq!((effects.deliveries.len(), world.freezes()[0]), (1, Some(Peer)));

        world.pass(Span::seconds(1));
        assert_eq!([ANN, BOB].map(|name| world.claimed(name)), [salt(5_000); 2]);
        world.repair(0);
        world.assert_sound();
        assert!(world.statement().0.agreed);
    }
}
