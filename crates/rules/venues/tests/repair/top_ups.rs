//! A lost top-up that later ones hide is listed by the first statement that is applied, and by no other.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::*;

use crate::world::*;

/// The collateral ledger is restored, after a top-up of 500 that may be lost.
fn restored(mut world: World, is_lost: bool) -> World {
    let earlier = world.clone();
    world.top_up(ANN, ANNS, 500).unwrap();
    world.relay();
    let backup = if is_lost { earlier } else { world.clone() };
    world.restore_home(&backup);
    world
}

fn top_up(world: &mut World) {
    // A closed ledger takes none in its first minute. No relay runs meanwhile.
    if let Some(wait) = world.home.wait_to_reopen() {
        world.pass(wait);
    }
    world.top_up(ANN, ANNS, 500).unwrap();
}

/// The units that a whole repair lists as lost.
fn lost(world: &mut World) -> Vec<Amount> {
    world.repair(0);
    world.assert_sound();
    world.statement().1.iter().map(|it| it.booked - it.stated).collect()
}

/// The venue applies a statement, and the collateral ledger does not hear of that.
fn repair_unacknowledged(world: &mut World) {
    world.begin_repair(0);
    world.carry_to_home();
    world.carry_to_venue();
    assert!(world.statement().0.applied);
}

/// Whether the collateral ledger's lane has a message that version 3 cannot read.
fn states_sums_again(world: &World) -> bool {
    let mut sent = world.home.link(VENUE).outbox().lanes()[0].messages();
    sent.any(|it| matches!(it.message(), Ok(Message::StatedTopUps { .. })))
}

#[test]
fn a_hidden_top_up_is_listed_by_a_repair_that_was_started_again() {
    let begin: fn(&mut World) = |world| world.begin_repair(0);
    let restore_again = |world: &mut World| world.restore_home(&world.clone());
    let restart = |world: &mut World| {
        let saved = fixtures::saved(&world.home.ledger);
        world.home.ledger = ledger::Ledger::load(&mut &saved[..]).unwrap();
    };
    for (number, steps) in [
        &[top_up, begin][..],
        &[begin, top_up],
        &[begin, begin, top_up, begin, top_up],
        &[top_up, restart, begin, restart],
        &[World::suspend_at_home, top_up],
        &[top_up, restore_again],
        &[top_up, begin, restore_again, top_up],
    ]
    .into_iter()
    .enumerate()
    {
        for is_lost in [true, false] {
            let mut world = restored(World::new(), is_lost);
            steps.iter().for_each(|step| step(&mut world));
            assert_eq!(lost(&mut world), is_lost.then_some(salt(500)).as_slice(), "case {number}");
            assert_eq!(lost(&mut world), [], "case {number}");
        }
    }
}

#[test]
fn a_second_repair_takes_no_top_up_for_lost_that_the_first_has_booked() {
    for restores_again in [false, true] {
        let mut world = restored(World::new(), false);
        top_up(&mut world);
        let backup = world.clone();
        repair_unacknowledged(&mut world);
        if restores_again {
            world.restore_home(&backup);
        }
        assert_eq!(lost(&mut world), []);
    }
}

#[test]
fn a_hidden_top_up_is_listed_again_after_a_refused_statement() {
    let mut world = World::new();
    let backup = world.clone();
    top_up(&mut world);
    world.deposit(100).unwrap();
    world.relay();
    world.restore_home(&backup);
    top_up(&mut world);
    for (cash_max, applied) in [(0, false), (100, true)] {
        world.repair(cash_max);
        let (statement, differences) = world.statement();
        let lost = difference(public(ANN), Subject::Claim { lien: ANNS }, [5_500, 5_000], 0);
        assert_eq!((statement.applied, differences[0]), (applied, lost));
    }
}

#[test]
fn sums_are_stated_again_only_until_an_acknowledgement_and_only_to_version_4() {
    for version in [Version::V3, Version::V4] {
        let mut world = restored(World::of_versions(version, Version::V4), true);
        top_up(&mut world);
        (0..2).for_each(|_| world.begin_repair(0));
        assert_eq!(states_sums_again(&world), version == Version::V4);
        world.relay();
        world.begin_repair(0);
        assert!(!states_sums_again(&world));
    }
}

#[test]
fn a_venue_that_was_restored_to_version_3_lists_no_false_loss_whenever_it_activates() {
    let activate: fn(&mut World) = |world| world.venue.version = Version::V4;
    let begin: fn(&mut World) = |world| world.begin_repair(0);
    let pass: fn(&mut World) = |world| world.pass(Span::seconds(1));
    for steps in [&[begin][..], &[activate, pass, begin], &[activate, begin], &[begin, activate]] {
        let mut world = World::of_versions(Version::V3, Version::V4);
        let backup = world.clone();
        activate(&mut world);
        world.relay();
        world.venue.version = Version::V3;
        world.restore_venue(&backup);
        world.restore_home(&world.clone());
        top_up(&mut world);
        repair_unacknowledged(&mut world);
        steps.iter().for_each(|step| step(&mut world));
        assert!(states_sums_again(&world));
        world.relay();
        world.assert_sound();
        assert_eq!(world.statement().1, []);
    }
}

#[test]
fn a_loss_is_listed_exactly_once_in_any_order_of_top_ups_restores_and_repairs() {
    for is_lost in [false, true] {
        let start = restored(World::new(), is_lost);
        for seed in 0..60 {
            let (mut world, mut random) = (start.clone(), ChaCha8Rng::seed_from_u64(seed));
            for _ in 0..random.random_range(2..12) {
                match random.random_range(0..11) {
                    0 | 1 => top_up(&mut world),
                    2 | 3 => world.begin_repair(0),
                    4 | 5 => world.carry_to_home(),
                    6 | 7 => world.carry_to_venue(),
                    8 => world.restore_home(&world.clone()),
                    9 => world.restore_venue(&world.clone()),
                    _ => _ = world.home.operate(Operation::SuspendLink { peer: VENUE }),
                }
            }
            world.repair(0);
            world.assert_sound();
            let listed = world.events.iter().filter_map(|it| match it {
                Event::Difference { difference, .. } => Some(difference.booked - difference.stated),
                _ => None,
            });
            assert!(listed.eq(is_lost.then(|| salt(500))), "seed {seed}, lost: {is_lost}");
        }
    }
}

#[test]
fn a_hidden_top_up_is_listed_although_the_backup_took_the_venue_for_version_3() {
    let mut world = restored(World::of_versions(Version::V3, Version::CURRENT), true);
    world.venue.version = Version::V4;
    world.pass(Span::seconds(1));
    top_up(&mut world);
    world.begin_repair(0);
    assert_eq!(lost(&mut world), [salt(500)]);
}
