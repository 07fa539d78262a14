//! The audit follows a bankrupt's claim to repayment to those who bear its loss.

use tidewater_audit::Check;
use wire::*;

use crate::backing::{HOUR, buy_on, move_to};
use crate::tape::{Tape, change};
use crate::world::*;

/// "short" has won 1,000 and been written down by 300. A jump then bankrupts it against "holder".
fn bankrupted() -> Tape {
    let mut world = World::found_with(Version::CURRENT, |deployment| {
        for market in &mut deployment.markets {
            (market.taker_fee, market.maker_fee) = (Rate::ZERO, Rate::ZERO);
        }
    });
    world.lock(&trader("short"), DOLLARS, 1_500, HOUR);
    world.lock(&trader("holder"), DOLLARS, 100_000, HOUR);
    let lien = buy_on(&mut world, COINS, 2_000, HOUR);
    move_to(&mut world, 90);
    world.trade(&trader("holder"), &trader("long"), 100);
    world.run(VENUE, &trader("long"), Action::PayDebt { lien, value: None }).unwrap();
    world.pass(3);
    world.coin_price = Price::whole(7);
    move_to(&mut world, 90);
    move_to(&mut world, 114);
    world.pass(3);
    world.tape
}

fn is_passing(event: &Event) -> bool {
    matches!(event, Event::WriteDownPassed { .. })
}

#[track_caller]
fn is_caught(words: &str, tamper: impl FnOnce(&mut Tape)) {
    let mut tape = bankrupted();
    tamper(&mut tape);
    let report = tape.audit();
    let mut found = report.violations.iter().filter(|it| it.check == Check::WrongWriteDown);
    assert!(found.any(|it| it.detail.contains(words)), "nothing says {words:?}:\n{report}");
}

#[test]
fn a_claim_that_passes_to_the_counterparty_is_clean() {
    let mut tape = bankrupted();
    tape.record_with(VENUE, is_passing);
    assert_eq!(tape.audit().violations, []);
}

#[test]
fn one_that_the_bankrupt_keeps_is_caught() {
    is_caught("that others have gone without", |tape| {
        tape.record_with(VENUE, is_passing).effects.events.retain(|it| !is_passing(it));
    });
}

#[test]
fn so_is_one_that_is_too_large_or_goes_to_a_bystander() {
    is_caught(
        "more than it cost them",
        |tape| change!(tape, VENUE, Event::WriteDownPassed { value, .. } => *value += Usd::whole(1)),
    );
    is_caught(
        "more than it cost them",
        |tape| change!(tape, VENUE, Event::WriteDownPassed { to, .. } => *to = trader("long").public()),
    );
}
