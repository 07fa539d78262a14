//! What freezes a link, and what may happen while it is frozen.

use fixtures::{key, key_set};
use wire::FreezeCause::{Contradiction, Peer, Suspended};
use wire::*;

use crate::world::*;

/// Whoever has three of the collateral ledger's link keys proves a lock that it never made.
fn forge_a_lock(world: &mut World, thief: &mut World) -> LienId {
    thief.home.now.number += 1_000;
    let lien = thief.lock(ANN, 9_000, DAY).unwrap();
    world.block(thief.home.proofs_for(&world.venue, 0), vec![]);
    assert_eq!(world.claimed(ANN), salt(14_000));
    lien
}

fn rotate(world: &mut World, name: &str) {
    world.home.key_ring.extend((0..KEYS).map(|seat| key(name, HOME, seat)));
    world.home.operate(Operation::RotateKeys { keys: key_set(name, HOME) }).unwrap();
    world.home.commit(vec![], vec![]);
}

#[test]
fn a_forged_lock_freezes_both_ends_backs_no_risk_and_is_gone_after_the_repair() {
    let mut world = World::new();
    let mut thief = world.clone();
    let lien = forge_a_lock(&mut world, &mut thief);
    world.relay();
    // The true ledger's checkpoint conflicts with the thief's, so the venue need not be told.
    assert_eq!(world.freezes(), [Some(Contradiction); 2]);

    // The thief goes on echoing the venue's checkpoints.
    thief.home.wait(Span::seconds(1));
    thief.home.commit(vec![], vec![]);
    world.block(thief.home.proofs_for(&world.venue, 0), vec![]);
    assert_eq!(code(world.order(ANN, Side::Buy, 1, 99)), "link_stale");

    world.repair(0);
    world.assert_sound();
    let lost = difference(public(ANN), Subject::Claim { lien }, [9_000, 0], 0);
    assert_eq!(world.statement().1, [lost]);
    assert_eq!(world.account(ANN).margin.credit, usd(4_900));
}

#[test]
fn keys_that_a_forged_handover_retired_can_still_freeze_the_link() {
    let mut world = World::new();
    let mut thief = world.clone();
    rotate(&mut thief, "thief");
    forge_a_lock(&mut world, &mut thief);
    world.relay();
    assert_eq!(world.freezes(), [Some(Peer), Some(Contradiction)]);
    world.repair(0);
    world.assert_sound();
}

#[test]
fn a_true_handover_that_conflicts_with_a_forged_one_freezes_the_link() {
    let mut world = World::new();
    let mut thief = world.clone();
    rotate(&mut thief, "thief");
    forge_a_lock(&mut world, &mut thief);
    rotate(&mut world, "second");
    world.relay();
    assert_eq!(world.freezes(), [None, Some(Contradiction)]);

    let certificate = world.home.link(VENUE).outbox().handovers()[0].clone();
    let run = Run { lane: 0, start: 0, messages: vec![], boundary: vec![] };
    world.block(vec![Proof { certificate, run }], vec![]);
    assert_eq!(world.freezes(), [Some(Contradiction); 2]);
}

#[test]
fn a_freeze_from_before_a_repair_does_nothing_after_it() {
    let mut world = World::new();
    world.suspend_at_home();
    world.pass(Span::seconds(1));
    let freeze = world.home.proofs_for(&world.venue, 0);
    world.repair(0);
    world.block(freeze, vec![]);
    world.assert_sound();
}

#[test]
fn a_suspension_frees_nothing_and_refuses_all_but_top_ups_and_extensions() {
    let mut world = World::new();
    world.ann_loses();
    world.suspend_at_home();
    world.relay();
    assert_eq!(world.freezes(), [Some(Peer), Some(Suspended)]);
    assert_eq!([world.locked(ANN), world.claimed(ANN)], [salt(5_000); 2]);

    let ask = Action::Release { lien: BOBS, amount: None };
    let refused = [
        code(world.lock(ANN, 10, DAY)),
        code(world.deposit(10)),
        code(world.at_home(BOB, ask)),
        code(world.release(BOB, BOBS, 10)),
        code(world.payout(BOB, 10)),
    ];
    assert_eq!(refused, ["link_frozen"; 5]);
    world.top_up(ANN, ANNS, 700).unwrap();
    world.at_home(BOB, Action::Extend { lien: BOBS, life: Span::hours(48) }).unwrap();
    assert_eq!(world.home.link(VENUE).outbox().backlog(), 0);

    world.repair(0);
    world.assert_sound();
    assert_eq!(world.claimed(ANN), salt(5_700));
    assert!(world.statement().0.agreed);
}

#[test]
fn a_seizure_on_a_suspended_link_is_held_and_runs_once_after_the_repair() {
    let mut world = World::new();
    world.ann_loses();
    world.operate_venue(Operation::SuspendLink { peer: HOME }).unwrap();
    world.seize();
    world.relay();
    assert_eq!(world.freezes(), [Some(Suspended), Some(Peer)]);
    assert_eq!([world.locked(ANN), world.claimed(ANN)], [5_000, 4_600].map(salt));

    world.repair(0);
    world.assert_sound();
    assert_eq!((world.locked(ANN), world.cash(ANN)), (salt(4_600), usd(0)));
}

#[test]
fn a_delisting_that_was_left_over_does_not_run_once_the_market_has_reopened() {
    let mut world = World::new();
    let market = MarketId(0);
    let status = |status| Operation::SetMarketStatus { market, status };
    world.operate_venue(status(MarketStatus::Halted)).unwrap();
    let spare = [Operation::Delist { market, price: Price::whole(1) }, status(MarketStatus::Open)]
        .map(|operation| world.venue.sign_operation(operation));
    world.operate_venue(status(MarketStatus::Open)).unwrap();
    world.operate_venue(status(MarketStatus::Halted)).unwrap();
    for proposal in spare {
        assert_eq!(world.venue.submit(proposal), Err(Refusal::ProposalOutdated));
    }
}

#[test]
fn a_link_is_repaired_with_the_keys_that_anothers_repair_handed_it_over_to() {
    let mut world = World::of(&terms(2));
    let other = world.venue.plan_repair(LedgerId(2), 10, Usd::ZERO);
    world.operate_venue(other).unwrap();
    // Version 2 left the handover to the operators.
    let keys = key_set("repair 10", VENUE);
    if world.venue.link(HOME).outbox().keys() != &keys {
        world.operate_venue(Operation::RotateKeys { keys }).unwrap();
    }
    (0..2).for_each(|_| world.relay());
    assert_eq!(world.home.link(VENUE).inbox().keys(), &keys);
    world.repair(0);
    world.assert_sound();
    assert_eq!((world.freezes(), world.is_fresh()), ([None, None], true));
}

/// A known limit: the venue sees just what it sees if a thief made the handover.
#[test]
fn retired_keys_force_one_repair_that_moves_no_money_and_no_second() {
    let mut world = World::new();
    let mut thief = world.clone();
    rotate(&mut world, "second");
    world.relay();
    assert_eq!(world.freezes(), [None, None]);
    thief.suspend_at_home();
    thief.pass(Span::seconds(1));
    world.block(thief.home.proofs_for(&thief.venue, 0), vec![]);
    assert!(world.freezes()[0].is_some());

    world.relay();
    world.repair(0);
    assert_eq!(world.statement().1, []);
    assert_eq!([world.locked(ANN), world.claimed(ANN)], [5_000; 2].map(salt));
    world.block(thief.home.proofs_for(&thief.venue, 0), vec![]);
    world.relay();
    assert_eq!(world.freezes(), [None, None]);
    world.assert_sound();
}

#[test]
#[should_panic = "retired keys froze the link"]
fn retired_keys_force_no_repair() {
    let mut world = World::new();
    let mut thief = world.clone();
    rotate(&mut world, "second");
    world.relay();
    thief.suspend_at_home();
    thief.pass(Span::seconds(1));
    world.block(thief.home.proofs_for(&thief.venue, 0), vec![]);
    assert_eq!(world.freezes(), [None, None], "retired keys froze the link");
}

#[test]
fn units_that_a_frozen_link_keeps_are_counted_until_its_repair_or_the_end_of_their_liens() {
    let unreturned = |world: &World| world.venue.ledger.query(&Query::Unreturned).unwrap();
    let mut world = World::new();
    world.operate_venue(Operation::SuspendLink { peer: HOME }).unwrap();
    world.operate_venue(Operation::RetireLedger { ledger: HOME }).unwrap();
    (0..10).for_each(|_| world.relay());
    world.reload_venue();
    assert_eq!((world.claimed(ANN), world.locked(ANN)), (salt(0), salt(5_000)));
    let kept = Unreturned { ledger: HOME, asset: SALT, amount: salt(10_000) };
    assert_eq!(unreturned(&world), View::Unreturned(vec![kept]));

    let mut unrepaired = world.clone();
    unrepaired.pass(Span(LIEN_LIFE_MAX.0 + OVERTIME_MAX.0));
    world.repair(0);
    for world in [world, unrepaired] {
        assert_eq!((unreturned(&world), world.locked(ANN)), (View::Unreturned(vec![]), salt(0)));
    }
}
