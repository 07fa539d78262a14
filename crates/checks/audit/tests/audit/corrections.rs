//! The audit works out for itself how a returning mark changes the shares of a write-down.

use tidewater_audit::Check;
use wire::*;

use crate::backing::{HOUR, buy_on, halt, move_to};
use crate::saved::resume_after;
use crate::tape::{Tape, change};
use crate::world::*;

/// "short" has won 1,000, and has been written down by 300. "holder" is long 100 against it, in a halt.
fn written_down() -> World {
    written_down_in(Version::CURRENT, |_| {})
}

fn written_down_in(version: Version, before_the_halt: impl FnOnce(&mut World)) -> World {
    let mut world = World::found_with(version, |deployment| {
        for market in &mut deployment.markets {
            (market.taker_fee, market.maker_fee) = (Rate::ZERO, Rate::ZERO);
        }
    });
    world.lock(&trader("short"), DOLLARS, 100_000, HOUR);
    world.lock(&trader("holder"), DOLLARS, 100_000, HOUR);
    let lien = buy_on(&mut world, COINS, 2_000, HOUR);
    move_to(&mut world, 90);
    world.trade(&trader("holder"), &trader("long"), 100);
    world.run(VENUE, &trader("long"), Action::PayDebt { lien, value: None }).unwrap();
    world.pass(3);
    before_the_halt(&mut world);
    halt(&mut world, MARKET);
    world.coin_price = Price::whole(7);
    move_to(&mut world, 95);
    world
}

/// At 95 each has won 500.
fn reopened(mut world: World) -> Tape {
    let status = MarketStatus::Open;
    world.operate(VENUE, Operation::SetMarketStatus { market: MARKET, status }).unwrap();
    world.pass(3);
    world.tape
}

fn is_correction(event: &Event) -> bool {
    matches!(event, Event::Correction { value, .. } if *value > Usd::whole(100))
}

#[track_caller]
fn is_caught(words: &str, tamper: impl FnOnce(&mut Tape)) {
    let mut tape = reopened(written_down());
    tamper(&mut tape);
    let report = tape.audit();
    let mut found = report.violations.iter().filter(|it| it.check == Check::WrongWriteDown);
    assert!(found.any(|it| it.detail.contains(words)), "nothing says {words:?}:\n{report}");
}

#[test]
fn a_correction_is_clean_from_the_start_from_an_export_and_from_a_saved_state() {
    let world = written_down();
    let (state, saved) = (world.export(VENUE), world.tape.records.len());
    let mut tape = reopened(world);
    tape.record_with(VENUE, is_correction);
    assert_eq!(tape.audit().violations, []);
    assert_eq!(tape.audit_from(&state).violations, []);
    assert_eq!(resume_after(&tape, saved).violations, []);
    change!(tape, VENUE, Event::Correction { value, .. } => *value = Usd::whole(1));
    assert!(resume_after(&tape, saved).violations.iter().any(|it| it.detail.contains("is due")));
}

#[test]
fn one_that_is_left_out_is_caught() {
    is_caught("returned with no correction", |tape| {
        let events = &mut tape.record_with(VENUE, is_correction).effects.events;
        events.retain(|it| !matches!(it, Event::Correction { .. } | Event::Cash { .. }));
    });
}

#[test]
fn so_is_one_that_returns_less_than_it_takes() {
    is_caught(
        "a correction left $0 to take, and $1 to return",
        |tape| change!(tape, VENUE, Event::Cash { reason: CashReason::Repayment, change, .. } => *change -= Usd::whole(1)),
    );
}

#[test]
fn so_is_one_that_takes_too_much_or_from_a_newcomer() {
    let holder = trader("holder").public();
    is_caught(
        "whose share changed by $1",
        |tape| change!(tape, VENUE, Event::Cash { account, change, .. } if *account == holder => *change -= Usd::whole(1)),
    );
    is_caught(
        "whose share changed by $0",
        |tape| change!(tape, VENUE, Event::Cash { account, .. } if *account == holder => *account = trader("new").public()),
    );
}

#[test]
fn a_transfer_of_what_a_correction_could_take_is_caught() {
    let (winner, sub) = (trader("short"), SubAccount::numbered(1).key(&trader("short").public()));
    let mut world = written_down_in(Version::V6, |world| {
        world.mint(DOLLARS, &winner, 1_000);
        let upkeep = Upkeep::Lock { asset: DOLLARS, amount: Amount::whole(1_000), life: HOUR };
        world.run(FIRST, &winner, Action::FundSubAccount { account: sub, upkeep }).unwrap();
        world.lock(&trader("other"), DOLLARS, 100_000, HOUR);
        world.pass(2);
        world.trade(&winner, &trader("other"), 100);
        move_to(world, 85);
    });
    let value = Usd::whole(750);
    world
        .run(VENUE, &winner, Action::TransferCash { from: winner.public(), to: sub, value })
        .unwrap();
    let mut tape = Tape { told: vec![], told_last: vec![], ..world.tape };
    assert_eq!(tape.audit().violations, []);
    tape.of(VENUE).next_back().unwrap().block.version = Version::V7;
    assert!(tape.audit().to_string().contains("a correction could take"));
}
