//! A repair moves what the venue was counting, and admits only the rest through the supply cap.

use wire::*;

use crate::world::*;

fn set_cap(world: &mut World, whole: u64) {
    world.operate_venue(Operation::SetSupplyCap { asset: SALT, cap: salt(whole) }).unwrap();
}

fn claimed_and_locked(world: &World, name: &str) -> [Amount; 2] {
    [world.claimed(name), world.locked(name)]
}

#[test]
fn a_claim_whose_renewal_was_lost_stays_under_any_cap() {
    for cap in [0, 12_000, 16_000] {
        let mut world = World::new();
        world.ann_buys(400);
        let backup = world.clone();
        for (name, lien) in [(ANN, ANNS), (BOB, BOBS)] {
            world.at_home(name, Action::Extend { lien, life: Span::hours(48) }).unwrap();
        }
        world.relay();
        set_cap(&mut world, cap);
        world.restore_home(&backup);
        world.repair_link(0);
        world.assert_sound();
        assert_eq!([ANN, BOB].map(|name| world.claimed(name)), [salt(5_000); 2]);
        assert_eq!((world.risk().positions, world.statement().1.len()), (2, 2));
    }
}

#[test]
fn a_seizure_that_is_reversed_or_forgotten_is_claimed_again_under_any_cap() {
    for has_run in [false, true] {
        let mut world = World::new();
        world.ann_loses();
        let backup = world.clone();
        world.at_home(BOB, Action::Extend { lien: BOBS, life: Span::hours(48) }).unwrap();
        set_cap(&mut world, 0);
        world.seize();
        if has_run {
            world.relay();
        }
        world.restore_home(&backup);
        world.repair_link(400);
        assert_eq!((world.free(ANN), world.risk().fund_balance), (salt(10_000), usd(2_000)));
        world.seize();
        world.relay();
        world.assert_sound();
        assert_eq!((world.locked(ANN), world.cash(ANN)), (salt(4_600), usd(0)));
        // Nothing was lost, so only the claims, their reserves and the pool take room.
        set_cap(&mut world, 100_000);
        assert!(world.risk().assets[0].room >= salt(100_000 - 2 * 9_600 - 2_400));
    }
}

#[test]
fn a_lien_that_was_rolled_over_backs_its_owner_whichever_ledger_forgot() {
    for restore in [World::restore_home, World::restore_venue] {
        let mut world = World::new();
        world.ann_buys(400);
        let mut backup = world.clone();
        set_cap(&mut backup, 0);
        world.lock(ANN, 5_000, DAY).unwrap();
        world.relay();
        world.release(ANN, ANNS, 5_000).unwrap();
        world.relay();
        set_cap(&mut world, 0);
        restore(&mut world, &backup);
        world.repair_link(0);
        world.assert_sound();
        assert_eq!(claimed_and_locked(&world, ANN), [salt(5_000); 2]);
    }
}

#[test]
fn a_lien_takes_the_room_of_its_owners_expired_one_and_no_more() {
    let mut world = World::new();
    world.lock(ANN, 1_000, Span::hours(2)).unwrap();
    world.relay();
    set_cap(&mut world, 0);
    let backup = world.clone();
    world.lock(ANN, 1_500, DAY).unwrap();
    world.lock(BOB, 700, DAY).unwrap();
    world.pass(Span::hours(3));
    world.restore_venue(&backup);
    world.repair(0);
    world.assert_sound();
    assert_eq!([ANN, BOB].map(|name| world.claimed(name)), [6_000, 5_000].map(salt));
}

#[test]
fn units_that_move_leave_no_room_for_another_owner() {
    let mut world = World::new();
    set_cap(&mut world, 22_000);
    let backup = world.clone();
    set_cap(&mut world, 100_000);
    world.lock("donor", 9_000, DAY).unwrap();
    world.lock(ANN, 5_000, DAY).unwrap();
    world.relay();
    world.release(ANN, ANNS, 5_000).unwrap();
    world.relay();
    world.restore_venue(&backup);
    world.repair(0);
    assert_eq!(claimed_and_locked(&world, ANN), [salt(5_000); 2]);
    let asset = world.risk().assets.remove(0);
    assert!(asset.claimed + asset.pool + salt(5_000) <= salt(22_000), "{asset:?}");
}

#[test]
fn a_refused_statement_writes_off_no_claim_whose_lien_it_shows_renewed() {
    let mut world = World::new();
    world.ann_loses();
    let backup = world.clone();
    for (name, lien) in [(ANN, ANNS), (BOB, BOBS)] {
        world.at_home(name, Action::Extend { lien, life: Span::hours(48) }).unwrap();
    }
    world.payout(BOB, 400).unwrap();
    world.relay();
    world.pass(Span::hours(25));
    world.restore_venue(&backup);

    world.repair(399);
    world.pass(Span::seconds(1));
    assert_eq!([ANN, BOB].map(|name| world.claimed(name)), [salt(5_000); 2]);
    world.repair(400);
    world.assert_sound();
    assert_eq!(world.cash(ANN), usd(-400));
}

#[test]
fn a_lien_that_was_replaced_before_it_ran_out_closes_nothing_at_a_repair() {
    // By the repair, the first lien has lapsed or has expired.
    for later in [Span::seconds(100 * 60), Span::hours(3)] {
        let mut world = World::new();
        let first = world.lock(ANN, 5_000, Span::hours(2)).unwrap();
        world.lock(BOB, 10_000, DAY).unwrap();
        world.relay();
        world.release(ANN, ANNS, 5_000).unwrap();
        world.ann_buys(480);
        world.mark = 110;
        world.relay();
        let backup = world.clone();
        world.lock(ANN, 5_000, DAY).unwrap();
        world.mark = 100;
        world.relay();
        world.release(ANN, first, 5_000).unwrap();
        world.relay();
        world.mark = 110;
        world.pass(later);
        world.restore_venue(&backup);
        world.repair(0);
        world.relay();
        assert_eq!(claimed_and_locked(&world, ANN), [salt(5_000); 2]);
        assert_eq!(world.account(ANN).positions[0].size, Size::whole(480));
    }
}

#[test]
fn units_that_are_back_in_the_pool_count_under_any_cap() {
    let mut world = World::new();
    world.ann_loses();
    set_cap(&mut world, 0);
    let backup = world.clone();
    world.payout(BOB, 400).unwrap();
    world.at_home(ANN, Action::Extend { lien: ANNS, life: Span::hours(48) }).unwrap();
    world.relay();
    world.restore_home(&backup);
    world.repair(NO_LIMIT);
    assert_eq!((world.cash(BOB), world.risk().fund_value), (usd(400), usd(2_000)));
    world.assert_sound();
}

#[test]
fn a_forgotten_seizure_from_an_expired_lien_counts_under_any_cap_and_a_deposit_waits() {
    let mut world = World::new();
    let lien = world.lock(ANN, 400, Span::hours(2)).unwrap();
    world.relay();
    world.ann_loses();
    set_cap(&mut world, 0);
    let backup = world.clone();
    world.at_venue(ANN, Action::PayDebt { lien, value: None }).unwrap();
    world.deposit(70).unwrap();
    world.relay();
    world.pass(Span::hours(3));
    world.restore_venue(&backup);
    world.repair(NO_LIMIT);
    let Risk { fund_value, assets, .. } = world.risk();
    assert_eq!(
        (fund_value, assets[0].pool, assets[0].deposits_waiting),
        (usd(2_000), salt(2_400), salt(70))
    );
}
