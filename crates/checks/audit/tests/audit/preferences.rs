//! The audit follows owners' choices, and catches a venue that invents or ignores one.

use tidewater_audit::Check;
use wire::*;

use crate::tape::change;
use crate::world::*;
use crate::wrong_venues::{catches, long_and_short};

const HALF: Preference = Preference::InitialMargin { market: MARKET, rate: Some(Rate(500_000)) };
const CALL: Preference = Preference::MarginCall { level: Some(Rate::whole(11)) };

/// "long" has made both choices, and holds 10 contracts from 100 on $600.
fn chosen() -> World {
    let mut world = World::found_with(Version::V4, |_| {});
    world.lock(&trader("long"), DOLLARS, 600, Span::hours(1));
    world.lock(&trader("short"), DOLLARS, 50_000, Span::hours(1));
    world.pass(2);
    for preference in [HALF, CALL] {
        world.run(VENUE, &trader("long"), Action::Prefer { account: None, preference }).unwrap();
    }
    world.trade(&trader("long"), &trader("short"), 10);
    world
}

/// What the audit finds if the venue says that it took `new` in place of `old`.
fn found_with(old: Preference, new: Preference) -> Vec<Check> {
    let mut world = chosen();
    world.marks[0] = Price::whole(80);
    world.pass(3);
    assert_eq!(world.tape.audit().violations, []);
    for event in world.tape.of(VENUE).flat_map(|it| &mut it.effects.events) {
        if let Event::Preferred { preference, .. } = event
            && *preference == old
        {
            *preference = new;
        }
    }
    world.tape.audit().violations.iter().map(|it| it.check).collect()
}

#[test]
fn a_fill_past_the_chosen_leverage_is_caught() {
    let whole = Preference::InitialMargin { market: MARKET, rate: Some(Rate::ONE) };
    let found = found_with(HALF, whole);
    assert!(found.contains(&Check::Unauthorised), "{found:?}");
    assert!(found.contains(&Check::UncoveredRisk), "{found:?}");
}

#[test]
fn a_margin_call_that_nobody_asked_for_is_caught() {
    let found = found_with(CALL, Preference::MarginCall { level: None });
    assert!(found.contains(&Check::FalseBreach), "{found:?}");
}

#[test]
fn a_margin_call_that_never_comes_is_caught() {
    let mut world = chosen();
    world.marks[0] = Price::whole(80);
    world.pass(700);
    catches(&world, Check::MissedLiquidation, "has had no margin call", |tape| {
        let is_call = |it: &Event| matches!(it, Event::MarginCall { .. });
        tape.of(VENUE).for_each(|record| record.effects.events.retain(|it| !is_call(it)));
    });
}

#[test]
fn an_audit_that_starts_from_an_export_knows_the_choices() {
    let mut world = chosen();
    let state = world.export(VENUE);
    world.marks[0] = Price::whole(80);
    world.pass(3);
    let mut events = world.tape.of(VENUE).flat_map(|it| &it.effects.events);
    assert!(events.any(|it| matches!(it, Event::MarginCall { .. })));
    drop(events);
    assert_eq!(world.tape.audit_from(&state).violations, []);
}

#[test]
fn a_seizure_that_passes_over_the_chosen_asset_is_caught() {
    let mut world = long_and_short(Version::V4, |_| {});
    let first = |asset| Preference::SeizeFirst { asset: Some(asset) };
    world.lock(&trader("long"), COINS, 10, Span::hours(2));
    let choice = Action::Prefer { account: None, preference: first(DOLLARS) };
    world.run(VENUE, &trader("long"), choice).unwrap();
    world.pass(2);
    world.marks[0] = Price::whole(92);
    world.pass(3);
    catches(
        &world,
        Check::SeizedTooMuch,
        "whose turn comes first",
        |tape| change!(tape, VENUE, Event::Preferred { preference, .. } => *preference = first(COINS)),
    );
}
