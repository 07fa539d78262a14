//! The default minimum balance follows an asset's price down, between the real ledgers.

use wire::*;

use crate::world::*;

fn minimum(world: &World, asset: AssetId) -> u64 {
    let ledger = &world.collateral[home(asset).index() - 1].ledger;
    match ledger.query(&Query::MinimumBalance { asset }) {
        Ok(View::MinimumBalance(amount)) => amount.0,
        other => panic!("{other:?}"),
    }
}

fn set_price(world: &mut World, price: &str) {
    world.coin_price = price.parse().unwrap();
    world.pass(2);
    let (of, price) = (Priced::Asset { asset: COINS }, world.coin_price);
    // Only a jump waits to be confirmed.
    _ = world.operate(VENUE, Operation::ConfirmPrice { of, price });
    world.pass(4);
}

fn messages_sent(world: &mut World) -> usize {
    let sent = world.tape.of(VENUE).flat_map(|record| &record.effects.sent);
    sent.filter(|it| matches!(it.message, Message::LowerMinimum { .. })).count()
}

#[test]
fn the_default_minimum_balance_is_never_worth_over_a_dollar() {
    let mut world = World::found(Span::hours(1));
    for (price, expected) in [
        ("1000", 1_000),
        ("1000.000001", 100),
        ("10000", 100),
        ("60000", 10),
        ("900", 10),
        ("100001", 1),
        ("2000000", 1),
    ] {
        set_price(&mut world, price);
        assert_eq!([COINS, DOLLARS].map(|it| minimum(&world, it)), [expected, 1_000], "{price}");
    }
    assert_eq!(messages_sent(&mut world), 3);
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn a_lower_minimum_that_a_restore_lost_is_sent_again_after_the_repair() {
    let mut world = World::found(Span::hours(1));
    let backup = world.back_up(SECOND);
    set_price(&mut world, "60000");
    world.restore(&backup);
    world.pass(4);
    assert_eq!(minimum(&world, COINS), 1_000);
    world.repair(SECOND, Usd::ZERO);
    world.pass(2);
    assert_eq!((minimum(&world, COINS), messages_sent(&mut world)), (10, 2));
    assert_eq!(world.tape.audit().violations, []);
}
