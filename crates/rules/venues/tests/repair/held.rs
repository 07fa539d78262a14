//! Restores and repairs in random order, while a wrong report of a fall has Ann's units held.

use fixtures::{Outside, Solo, gate_terms, key};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::*;

use crate::world::*;

const SEEDS: u64 = 60;

/// Ann owes $400 on a lien of 9,000. SALT is reported at 0.05, and the last seizure is about to be made.
fn before_the_last_seizure(version: Version) -> World {
    let mut deployment = terms(1);
    deployment.venue.settlement_interval = Span::hours(1);
    let (mut venue, mut home) = (Solo::found(&deployment, VENUE), Solo::found(&deployment, HOME));
    (venue.version, home.version) = (version, version);
    let mut world = World::funded(venue, home);
    world.lock(ANN, 9_000, Span::seconds(50 * 60)).unwrap();
    world.relay();
    world.release(ANN, ANNS, 5_000).unwrap();
    world.ann_loses();
    world.salt_price = Price(50_000);
    loop {
        world.events.clear();
        let before = world.clone();
        world.pass(Span::seconds(1));
        world.carry_to_home();
        world.carry_to_venue();
        if world.events.iter().any(|it| matches!(it, Event::Seizure { .. })) {
            return before;
        }
    }
}

#[test]
fn no_restore_gives_or_costs_the_owner_of_held_units_anything() {
    let (start, mut returns) = (before_the_last_seizure(Version::CURRENT), 0);
    for seed in 0..SEEDS {
        let (mut world, mut backup) = (start.clone(), start.clone());
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        for _ in 0..random.random_range(3..16) {
            world.pass(Span::millis(500));
            match random.random_range(0..10) {
                0 => world.carry_to_home(),
                1 => world.carry_to_venue(),
                2 => world.relay(),
                3 => backup = world.clone(),
                4 => world.restore_venue(&backup),
                5 => world.restore_home(&backup),
                6 => world.begin_repair(NO_LIMIT),
                7 => world.repair(NO_LIMIT),
                8 => _ = world.operate_venue(Operation::SuspendLink { peer: HOME }),
                _ => world.salt_price = Price::whole(1),
            }
        }
        world.salt_price = Price::whole(1);
        world.relay();
        world.repair(NO_LIMIT);
        world.relay();
        world.relay();
        let units = world.free(ANN) + world.locked(ANN);
        assert_eq!(Usd(units.wide()) + world.cash(ANN), usd(15_000 - 400), "seed {seed}");
        world.assert_sound();
        returns += u64::from(world.events.iter().any(|it| matches!(it, Event::HeldSettled { .. })));
    }
    assert!(returns > SEEDS / 4, "held units went back in only {returns} histories");
}

/// The last seizure holds 7,600 of Ann's units, and no relay has carried it.
fn with_held_units(version: Version) -> World {
    let mut world = before_the_last_seizure(version);
    while world.account(ANN).held.is_empty() {
        world.pass(Span::millis(100));
    }
    assert_eq!(world.account(ANN).held[0].amount, salt(7_600));
    world
}

#[track_caller]
fn assert_ann_has_her_units(world: &mut World) {
    world.relay();
    assert!(!world.statement().0.agreed);
    assert_eq!((world.free(ANN) + world.locked(ANN), world.cash(ANN)), (salt(14_600), usd(0)));
    world.assert_sound();
}

#[test]
fn a_return_that_its_ledger_never_got_is_sent_again_whatever_else_differs() {
    let mut world = with_held_units(Version::CURRENT);
    world.relay();
    let backup = world.clone();
    world.at_home(BOB, Action::Extend { lien: BOBS, life: Span::hours(48) }).unwrap();
    world.relay();
    world.restore_home(&backup);
    world.salt_price = Price::whole(1);
    world.relay();
    world.reload_venue();
    world.repair(NO_LIMIT);
    assert_ann_has_her_units(&mut world);
}

#[test]
fn held_units_that_were_in_flight_in_the_backup_are_not_bought() {
    let mut world = with_held_units(Version::CURRENT);
    let backup = world.clone();
    world.relay();
    world.salt_price = Price::whole(1);
    world.relay();
    world.release(BOB, BOBS, 1).unwrap();
    world.relay();
    world.restore_venue(&backup);
    world.repair(0);
    assert_ann_has_her_units(&mut world);
}

#[test]
fn a_refused_statement_settles_no_held_units() {
    let mut world = with_held_units(Version::CURRENT);
    world.relay();
    let backup = world.clone();
    world.release(BOB, BOBS, 1).unwrap();
    world.deposit(5).unwrap();
    world.relay();
    world.restore_venue(&backup);
    world.salt_price = Price::whole(1);
    world.repair(4);
    assert_eq!(
        (world.statement().0.applied, world.account(ANN).held),
        (false, backup.account(ANN).held)
    );
    world.repair(5);
    assert_ann_has_her_units(&mut world);
}

#[test]
fn a_repair_settles_held_units_only_at_a_sure_price_and_also_after_a_rise() {
    for (reported, held, cash) in [(Price(1_500_000), 0, 200), (Price::whole(3), 1, 0)] {
        let mut world = with_held_units(Version::CURRENT);
        world.relay();
        world.restore_venue(&world.clone());
        world.outlast_old_commands();
        world.salt_price = reported;
        world.repair(0);
        assert_eq!((world.account(ANN).held.len(), world.cash(ANN)), (held, usd(cash)));
    }
}

/// A deeper fall was reported, and the hold of Ann's last 1,000 units has missed her lien's expiry.
/// The accepted price needs all that the first hold took, but for `spare` units.
fn with_a_late_further_hold(spare: u64) -> World {
    let mut world = with_held_units(Version::CURRENT);
    world.salt_price = Price(40_000);
    world.pass(Span::seconds(1));
    world.carry_to_home();
    world.carry_to_venue();
    world.pass(Span::seconds(1));
    assert_eq!(world.account(ANN).held[0].amount, salt(8_600));
    (0..40).for_each(|_| world.pass(Span::seconds(60)));
    world.salt_price = Price(400_000_000 / (8_000 - spare));
    let (of, price) = (Priced::Asset { asset: SALT }, world.salt_price);
    world.operate_venue(Operation::ConfirmPrice { of, price }).unwrap();
    world.pass(Span::seconds(2));
    world
}

#[test]
fn a_repair_keeps_held_units_until_a_further_hold_has_its_result() {
    for (spare, is_restored) in [(0, false), (3_000, false), (0, true), (3_000, true)] {
        let mut world = with_a_late_further_hold(spare);
        let (backup, mut undisturbed) = (world.clone(), world.clone());
        (0..3).for_each(|_| undisturbed.relay());
        if is_restored {
            world = undisturbed.clone();
            world.restore_venue(&backup);
        } else {
            world.operate_venue(Operation::SuspendLink { peer: HOME }).unwrap();
        }
        world.repair(NO_LIMIT);
        (0..3).for_each(|_| world.relay());
        let owned = |it: &World| (it.free(ANN), it.cash(ANN));
        assert_eq!(owned(&world), owned(&undisturbed), "{spare} spare, restored: {is_restored}");
        assert_eq!((world.freezes(), world.pool()), ([None, None], undisturbed.pool()));
    }
}

#[test]
#[should_panic = "the held units were bought"]
fn a_return_from_before_version_5_that_its_ledger_never_got_is_sent_again() {
    let mut world = with_held_units(Version::V4);
    world.relay();
    let backup = world.clone();
    world.at_home(BOB, Action::Extend { lien: BOBS, life: Span::hours(48) }).unwrap();
    world.relay();
    world.restore_home(&backup);
    world.salt_price = Price::whole(1);
    world.relay();
    assert_eq!(world.account(ANN).held, []);
    (world.venue.version, world.home.version) = (Version::CURRENT, Version::CURRENT);
    world.relay();
    world.repair(NO_LIMIT);
    assert_eq!(world.cash(ANN), usd(0), "the held units were bought");
    assert_ann_has_her_units(&mut world);
}

/// A limit, for doubts that outlast the overtime: a statement gives the units that were seized, but not
/// which of them were only held.
#[test]
#[should_panic = "the held units were bought"]
fn units_that_are_held_at_a_liens_end_are_not_bought_if_the_venue_forgets_their_seizure() {
    let mut world = with_held_units(Version::CURRENT);
    world.relay();
    world.restore_venue(&before_the_last_seizure(Version::CURRENT));
    world.salt_price = Price::whole(1);
    world.repair(NO_LIMIT);
    assert!(world.statement().0.applied);
    assert_eq!(world.cash(ANN), usd(0), "the held units were bought");
}

/// The versions that a ledger may run, and so may have stopped on.
const RUNNING: [Version; 3] = [Version::V5, Version::V6, Version::CURRENT];

/// She is worth her 15,000 units less her debt, whatever has been seized for it since.
#[track_caller]
fn assert_ann_is_whole(world: &mut World) {
    (0..3).for_each(|_| world.relay());
    assert!(world.statement().0.applied && world.is_fresh());
    let held: Amount = world.account(ANN).held.iter().map(|it| it.amount).sum();
    let missing = salt(15_000) - world.free(ANN) - world.locked(ANN) - held;
    let paid = Usd(missing.wide() * world.salt_price.wide() / MICRO);
    let loss = paid - world.cash(ANN) - usd(400);
    assert!(loss.0.abs() < 10, "Ann is ${loss} worse off");
    assert_eq!(world.risk().assets[0].pool, world.pool());
}

/// Her seizure has run, a further hold is in flight, and the fall is confirmed. The ledger then forgets it all.
fn forget_a_seizure_behind_a_hold(version: Version, fund: u64) -> World {
    let mut world = with_held_units(version);
    if fund > 0 {
        world.deposit(fund).unwrap();
    }
    let backup = world.clone();
    world.relay();
    world.salt_price = Price(40_000);
    world.pass(Span::seconds(1));
    assert_eq!(
        (world.account(ANN).held[0].amount, world.account(ANN).seizures.len()),
        (salt(8_600), 1)
    );
    let (of, price) = (Priced::Asset { asset: SALT }, world.salt_price);
    world.operate_venue(Operation::ConfirmPrice { of, price }).unwrap();
    world.restore_home(&backup);
    world
}

#[test]
fn a_repair_that_leaves_a_pool_under_its_held_units_settles_them_despite_a_hold_in_flight() {
    for version in RUNNING {
        let mut world = forget_a_seizure_behind_a_hold(version, 0);
        world.repair(NO_LIMIT);
        assert_ann_is_whole(&mut world);
    }
}

#[test]
fn a_repair_charges_nobody_for_held_units_that_a_large_pool_has_forgotten() {
    let mut world = forget_a_seizure_behind_a_hold(Version::CURRENT, 50_000);
    world.repair(NO_LIMIT);
    assert_ann_is_whole(&mut world);
}

/// That block had a result in version 6, which must stay.
#[test]
fn version_6_keeps_held_units_that_a_deposit_behind_the_statement_covers() {
    for (deposit, is_settled) in [(50_000, false), (1, true)] {
        let mut world = forget_a_seizure_behind_a_hold(Version::V6, 0);
        world.begin_repair(NO_LIMIT);
        world.pass(Span::seconds(61));
        world.home.operate(world.home.plan_reopening(&[])).unwrap();
        world.deposit(deposit).unwrap();
        world.events.clear();
        world.carry_to_home();
        world.carry_to_venue();
        let is_either =
            |it: &&Event| matches!(it, Event::HeldSettled { .. } | Event::Restated { .. });
        let first = world.events.iter().find(is_either).unwrap();
        assert_eq!(matches!(first, Event::HeldSettled { .. }), is_settled);
    }
}

impl World {
    fn confirm_gate(&mut self) {
        let terms = gate_terms(&terms(1).assets[0], 1, Amount::MAX).into();
        self.home.operate(Operation::SetGate { terms, cursor: None }).unwrap();
    }

    fn gate(&self) -> Box<GateView> {
        let Ok(View::Gate(Some(gate))) = self.home.ledger.query(&Query::Gate) else { panic!() };
        gate
    }

    fn attest(&mut self, report: GateReport) {
        self.home.run(&key("signer", HOME, 0), Action::Attest { report: report.into() }).unwrap();
    }

    fn recover_gate(&mut self) {
        self.confirm_gate();
        let mut outside = Outside::default();
        while let Some(report) = outside.report(&self.gate(), GATE_ITEMS_MAX) {
            self.attest(report);
            self.gate().slots.iter().for_each(|slot| outside.approve(slot));
            while outside.use_slot(0, true) {}
        }
    }

    /// Its signer says that the outside holds a tenth of what is owed.
    fn report_a_short_reserve(&mut self) {
        let reserves = vec![GateReserve { asset: SALT, held: salt(13_000), payable: None }];
        self.attest(GateReport { reserves, ..self.gate().next_report() });
    }
}

#[test]
fn a_repair_that_leaves_a_pool_under_its_held_units_settles_them_despite_a_short_reserve() {
    for version in [Version::V6, Version::CURRENT] {
        let mut deployment = terms(1);
        deployment.venue.settlement_interval = Span::hours(1);
        let (mut venue, mut home) =
            (Solo::found(&deployment, VENUE), Solo::found(&deployment, HOME));
        (venue.version, home.version) = (version, version);
        let mut world = World::funded(venue, home);
        world.lock(ANN, 9_000, Span::seconds(50 * 60)).unwrap();
        world.relay();
        world.release(ANN, ANNS, 5_000).unwrap();
        world.ann_loses();
        world.confirm_gate();
        world.report_a_short_reserve();
        let backup = world.clone();
        while world.account(ANN).held.is_empty() {
            world.pass(Span::seconds(1));
            world.relay();
        }
        world.relay();
        world.restore_home(&backup);
        world.recover_gate();
        world.repair(NO_LIMIT);
        assert_ann_is_whole(&mut world);
    }
}
