//! What each version from 4 allows in a crash, and the one before does not.

use tidewater_audit::Check;
use wire::*;

use crate::saved::resume_after;
use crate::tape::change;
use crate::world::*;
use crate::wrong_venues::catches;

/// "long" has bought 10,000 contracts at 100. There are no fees.
fn long_on(version: Version, units: u64) -> World {
    let mut world = World::found_with(version, |it| {
        let market = &mut it.markets[0];
        (market.taker_fee, market.maker_fee, it.venue.liquidation_fee) = Default::default();
    });
    world.lock(&trader("long"), DOLLARS, units, Span::hours(1));
    world.lock(&trader("short"), DOLLARS, 1_000_000, Span::hours(1));
    world.pass(2);
    world.trade(&trader("long"), &trader("short"), 10_000);
    world
}

fn fall(world: &mut World, marks: &[&str]) {
    for mark in marks {
        world.marks[0] = mark.parse().unwrap();
        world.pass(2);
    }
}

/// Requires clean audits from the founding, and from a saved and an exported state before `rest`.
fn is_clean_from_the_middle(world: &mut World, rest: impl FnOnce(&mut World)) {
    let states = [VENUE, FIRST, SECOND].map(|ledger| world.export(ledger)).concat();
    let records = world.tape.records.len();
    rest(world);
    assert_eq!(world.tape.audit().violations, []);
    assert_eq!(world.tape.audit_from(&states).violations, []);
    assert_eq!(resume_after(&world.tape, records).violations, []);
}

/// "long" has paid for a first breach, and has been closed in a second without paying.
fn closed_with_a_small_debt(version: Version) -> World {
    let mut world = long_on(version, 108_000);
    fall(&mut world, &["94"]);
    let kind = OrderKind::Limit { price: "93.7".parse().unwrap() };
    world
        .place(&trader("short"), NewOrder::new(MARKET, Side::Buy, Size::whole(10_000), kind))
        .unwrap();
    is_clean_from_the_middle(&mut world, |world| fall(world, &["93.7"]));
    world
}

#[test]
fn from_version_6_a_debt_may_wait_up_to_a_quarter_and_even_if_paying_would_cure() {
    let mut world = closed_with_a_small_debt(Version::V6);
    catches(&world, Check::MissedSeizure, "over a quarter of its collateral", |tape| {
        tape.deployment.assets[0].conversion_fee = Rate(800_000);
    });
    catches(
        &world,
        Check::MissedSeizure,
        "in its first breach",
        |tape| change!(tape, VENUE, Event::Seizure { seizure, .. } => seizure.reason = SeizureReason::Settlement),
    );
    world.tape.deployment.markets[0].maintenance_margin = Rate(47_030);
    assert!(world.tape.audit().violations.iter().all(|it| it.check != Check::MissedSeizure));
}

#[test]
fn a_close_that_leaves_the_wrong_debt_unseized_is_caught() {
    let world = closed_with_a_small_debt(Version::V4);
    catches(
        &world,
        Check::MissedSeizure,
        "in its first breach",
        |tape| change!(tape, VENUE, Event::Seizure { seizure, .. } => seizure.reason = SeizureReason::Settlement),
    );
    catches(&world, Check::MissedSeizure, "in a deep breach", |tape| {
        tape.deployment.markets[0].maintenance_margin = Rate(90_000);
    });
    catches(&world, Check::MissedSeizure, "over a tenth of its collateral", |tape| {
        tape.deployment.assets[0].conversion_fee = Rate(500_000);
    });
    catches(&world, Check::MissedSeizure, "would have cured its breach", |tape| {
        tape.deployment.markets[0].maintenance_margin = Rate(47_030);
    });
}

#[test]
fn a_seizure_may_pass_only_a_sweep_and_only_under_version_4() {
    for (version, pause, is_allowed) in [
        (Version::V4, Pause::Sweep, true),
        (Version::V4, Pause::WriteDown, false),
        (Version::V3, Pause::Sweep, false),
    ] {
        let mut world = long_on(version, 108_000);
        fall(&mut world, &["94"]);
        let is_seizure = |it: &Event| matches!(it, Event::Seizure { .. });
        let events = &mut world.tape.record_with(VENUE, is_seizure).effects.events;
        let place = events.iter().position(is_seizure).unwrap();
        events.insert(place, Event::Paused { pause: Some(pause) });
        let violations = world.tape.audit().violations;
        let is_caught = violations.iter().any(|it| it.detail.starts_with("a seizure went ahead"));
        assert_eq!(is_caught, !is_allowed, "{version:?} {pause:?}");
    }
}
