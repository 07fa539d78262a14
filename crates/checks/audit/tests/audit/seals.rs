//! Honest lapses whose seizures the audit could take for too small, or for unreliable.

use tidewater_audit::Check;
use wire::*;

use crate::backing::{HOUR, buy_on, halt, move_to};
use crate::world::*;
use crate::wrong_venues::catches;

/// With a window of 40 s, a lien of this life lapses after 240 paces.
const LIFE: Span = Span::seconds(64);

fn with_a_long_window() -> World {
    let mut world = World::found_with(Version::CURRENT, |it| {
        it.protocol.seizure_window = Span::seconds(40);
    });
    world.lock(&trader("short"), COINS, 100_000, HOUR);
    world
}

fn long(world: &World) -> Box<Account> {
    match world.venue.ledger.query(&Query::Account { account: trader("long").public() }) {
        Ok(View::Account(account)) => account,
        other => panic!("{other:?}"),
    }
}

fn reopen(world: &mut World) {
    let (market, status) = (MARKET, MarketStatus::Open);
    world.operate(VENUE, Operation::SetMarketStatus { market, status }).unwrap();
}

#[track_caller]
fn keeps_its_position_on_unconfirmed_cash(mut world: World) {
    world.pass(30);
    let long = long(&world);
    assert_eq!(Vec::from_iter(long.positions.iter().map(|it| it.size)), [Size::whole(100)]);
    assert!(long.seizures.iter().map(|it| it.value).sum::<Usd>() > Usd::whole(300));
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn a_sealed_claim_pays_the_margin_of_a_halted_position_on_a_dark_link() {
    let mut world = with_a_long_window();
    world.lock(&trader("long"), DOLLARS, 2_000, LIFE);
    buy_on(&mut world, COINS, 150, HOUR);
    halt(&mut world, MARKET);
    world.pass(270);
    world.relayed[0] = (false, false);
    world.coin_price = Price::whole(1);
    world.pass(2);
    let (of, price) = (Priced::Asset { asset: COINS }, world.coin_price);
    world.operate(VENUE, Operation::ConfirmPrice { of, price }).unwrap();
    keeps_its_position_on_unconfirmed_cash(world);
}

#[test]
fn a_claim_is_not_sealed_while_its_close_waits_for_a_spared_maker() {
    let mut world = with_a_long_window();
    world.lock(&trader("maker"), DOLLARS, 10_000, HOUR);
    buy_on(&mut world, DOLLARS, 1_500, LIFE);
    let kind = OrderKind::Limit { price: Price::whole(100) };
    for (name, side) in [("short", Side::Sell), ("long", Side::Buy), ("maker", Side::Buy)] {
        let order = NewOrder::new(MarketId(1), side, Size::whole(30), kind);
        world.place(&trader(name), order).unwrap();
    }
    halt(&mut world, MARKET);
    world.pass(210);
    world.relayed[0] = (false, false);
    world.pass(52);
    let waiting = long(&world);
    assert_eq!((waiting.claims[0].stage, waiting.positions.len()), (Stage::Lapsed, 2));
    world.pass(15);
    reopen(&mut world);
    keeps_its_position_on_unconfirmed_cash(world);
}

#[test]
fn cash_from_a_sealed_claim_counts_once_its_lien_is_renewed() {
    let mut world = with_a_long_window();
    let lien = buy_on(&mut world, DOLLARS, 2_000, LIFE);
    halt(&mut world, MARKET);
    world.pass(270);
    world.relayed[0] = (false, true);
    move_to(&mut world, 90);
    world.run(FIRST, &trader("long"), Action::Extend { lien, life: HOUR }).unwrap();
    world.pass(70);
    reopen(&mut world);
    keeps_its_position_on_unconfirmed_cash(world);
}

#[test]
fn a_lapse_in_a_fall_pays_its_share_of_the_credit_that_a_later_lock_would_lose() {
    let mut world = with_a_long_window();
    buy_on(&mut world, COINS, 200, LIFE);
    halt(&mut world, MARKET);
    world.pass(225);
    world.coin_price = Price::whole(2);
    world.pass(2);
    world.lock(&trader("long"), COINS, 199, HOUR);
    world.pass(20);
    assert_eq!(Vec::from_iter(long(&world).claims.iter().map(|it| it.stage)), [Stage::Backing]);
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn a_little_sealed_cash_does_not_excuse_a_close_that_skips_the_book() {
    let mut world = World::found_with(Version::CURRENT, |it| {
        it.protocol.seizure_window = Span::seconds(40);
        it.markets[0].maintenance_margin = Rate(90_000);
    });
    world.lock(&trader("short"), COINS, 100_000, HOUR);
    buy_on(&mut world, COINS, 130, HOUR);
    world.lock(&trader("long"), DOLLARS, 20, LIFE);
    world.pass(235);
    world.relayed[0] = (false, true);
    world.pass(15);
    assert_eq!((long(&world).claims.len(), long(&world).seizures.len()), (2, 1));
    world.marks[0] = Price(92_600_000);
    world.pass(3);
    catches(&world, Check::FalseBreach, "was closed without waiting for the book", |tape| {
        tape.deployment.markets[0].maintenance_margin = Rate(50_000)
    });
}
