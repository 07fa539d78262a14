//! Version 4 let debts rest on liens that were about to expire, and paid them with units whose price
//! was unsure. The audit must catch each such history once its blocks claim to be of version 5.

use tidewater_audit::Check;
use wire::*;

use crate::backing::{BRIEF, HOUR, buy_on, halt, is_caught, move_to};
use crate::world::*;

/// "long" has 1,200 dollars that last, and a spare lien that has half a second left. Its link has
/// carried no seizure since just before that lapsed.
fn keep_a_spare_lien(world: &mut World) {
    buy_on(world, DOLLARS, 1_200, HOUR);
    world.lock(&trader("long"), DOLLARS, 5_000, BRIEF);
    move_to(world, 99);
    world.pass(20);
    world.relayed[0] = (true, false);
    world.pass(42);
    world.relayed[0] = (false, false);
}

#[test]
fn a_lien_that_is_about_to_expire_holds_off_a_bankruptcy() {
    is_caught(Version::V4, Check::BadDebt, "less than a window left", |world| {
        keep_a_spare_lien(world);
        move_to(world, 70);
        world.pass(10);
        world.relayed[0] = (true, true);
        world.pass(5);
    });
}

#[test]
fn a_slow_link_does_not_pay_for_a_dead_one() {
    is_caught(Version::V4, Check::MissedSeizure, "a lien has been about to expire", |world| {
        world.lock(&trader("long"), DOLLARS, 2_000, Span::seconds(10));
        let coins = buy_on(world, COINS, 200, HOUR);
        move_to(world, 95);
        world.trade(&trader("short"), &trader("long"), 100);
        world.relayed = [(true, false), (false, false)];
        world.run(VENUE, &trader("long"), Action::PayDebt { lien: coins, value: None }).unwrap();
        world.pass(110);
    });
}

#[test]
fn a_short_pool_calls_in_unreported_units() {
    is_caught(Version::V4, Check::SeizedTooMuch, "no report has vouched for", |world| {
        buy_on(world, DOLLARS, 5_000, HOUR);
        move_to(world, 90);
        world.trade(&trader("short"), &trader("long"), 100);
        world.unreported.push(COINS);
        world.pass(7);
        world.lock(&trader("long"), COINS, 500, HOUR);
        world.pass(2);
        let payout = Action::Payout { asset: COINS, value: Usd::whole(900), cut_max: Rate::ONE };
        assert!(world.run(VENUE, &trader("short"), payout).is_err());
        world.pass(2);
    });
}

/// The coins of a halted "long" lapse while they are reported at a hundredth, which is then confirmed.
fn lapse_in_a_fall(world: &mut World, dollars: u64, mark: u64) {
    world.lock(&trader("long"), DOLLARS, dollars, HOUR);
    buy_on(world, COINS, 200, BRIEF);
    move_to(world, mark);
    halt(world, MARKET);
    world.coin_price = Price(100_000);
    world.pass(75);
    let (of, price) = (Priced::Asset { asset: COINS }, world.coin_price);
    world.operate(VENUE, Operation::ConfirmPrice { of, price }).unwrap();
    world.pass(15);
}

#[test]
fn fallen_units_pay_a_debt_that_sound_ones_cover() {
    is_caught(Version::V4, Check::SeizedTooMuch, "owes", |world| lapse_in_a_fall(world, 5_000, 90));
}

#[test]
fn fallen_units_are_bought_at_their_old_price() {
    is_caught(Version::V4, Check::WrongLoss, "whose price is 0.1", |world| {
        lapse_in_a_fall(world, 300, 100)
    });
}

#[test]
fn a_rise_after_a_wrong_report_returns_the_held_units_and_adds_cash() {
    is_caught(Version::V4, Check::SeizedTooMuch, "gets only", |world| {
        buy_on(world, COINS, 200, BRIEF);
        move_to(world, 95);
        world.trade(&trader("short"), &trader("long"), 100);
        world.coin_price = Price(100_000);
        world.pass(75);
        world.coin_price = Price::whole(12);
        world.pass(3);
    });
}

#[test]
fn a_seizure_is_repriced_wrongly() {
    for (error, check) in [(2, Check::WrongLoss), (-2, Check::SeizedTooMuch)] {
        let mut world = World::found(HOUR);
        world.lock(&trader("short"), DOLLARS, 1_000_000, HOUR);
        lapse_in_a_fall(&mut world, 300, 100);
        for event in world.tape.of(VENUE).flat_map(|it| &mut it.effects.events) {
            if let Event::Cash { reason: CashReason::Restated { .. }, change, cash, .. } = event {
                (*change, *cash) = (*change + Usd(error), *cash + Usd(error));
            }
        }
        assert_eq!(world.tape.audit().violations.first().map(|it| it.check), Some(check));
    }
}
