//! Blocks whose markets match side by side. A wrong venue is made of two true histories: each market
//! does what it would have done by itself, and their events are joined in one block.

use tidewater_audit::Check;
use wire::*;

use crate::tape::Tape;
use crate::world::*;
use crate::wrong_venues::catches;

const OTHER: MarketId = MarketId(1);

/// Both markets have 2% margin, a 5% band and no fees. "thin" has about this much credit.
fn thin_and_rich(version: Version, credit: u64) -> World {
    let mut world = World::found_with(version, |deployment| {
        for market in &mut deployment.markets {
            (market.initial_margin, market.maintenance_margin) = (Rate(20_000), Rate(10_000));
            (market.taker_fee, market.maker_fee) = (Rate::ZERO, Rate::ZERO);
        }
    });
    world.lock(&trader("thin"), DOLLARS, credit * 50 / 49, Span::hours(1));
    for name in ["rich", "second", "third"] {
        world.lock(&trader(name), DOLLARS, 1_000_000, Span::hours(1));
    }
    world.pass(2);
    world
}

/// A negative number of contracts is a sale.
fn order(market: MarketId, contracts: i64, price: u64) -> NewOrder {
    let side = if contracts > 0 { Side::Buy } else { Side::Sell };
    let kind = OrderKind::Limit { price: Price::whole(price) };
    NewOrder::new(market, side, Size::whole(contracts.abs()), kind)
}

fn sign(world: &mut World, name: &str, instruction: Instruction) -> Signed {
    let action = Action::Trade { account: None, instructions: vec![instruction] };
    world.sign(VENUE, &trader(name), action)
}

fn in_one_block<const N: usize>(world: &mut World, orders: [(&str, NewOrder); N]) {
    let commands = orders.map(|(name, order)| sign(world, name, Instruction::Place { order }));
    world.submit(commands.into()).unwrap();
}

fn last_record(tape: &mut Tape) -> &mut Record {
    tape.of(VENUE).next_back().unwrap()
}

fn fills_of(tape: &mut Tape, name: &str) -> usize {
    let events = last_record(tape).effects.events.iter();
    let key = trader(name).public();
    events.filter(|it| matches!(it, Event::Fill { account, .. } if *account == key)).count()
}

/// Adds the last block of `other` to that of `tape`, as if neither had seen the other's fills.
fn join(tape: &mut Tape, mut other: Tape) {
    let (record, added) = (last_record(tape), last_record(&mut other));
    for event in &mut added.effects.events {
        let Event::Fill { account, fill } = event else { continue };
        for earlier in &record.effects.events {
            if let Event::Fill { account: of, fill: earlier } = earlier
                && of == account
            {
                fill.cash += earlier.realised - earlier.fee;
            }
        }
    }
    record.block.commands.append(&mut added.block.commands);
    record.effects.receipts.append(&mut added.effects.receipts);
    record.effects.events.append(&mut added.effects.events);
}

/// Two histories in which `taker` takes one of `maker`'s `quotes`. Given both, the real venue fills one.
fn each_by_itself(
    world: impl Fn() -> World,
    [maker, taker]: [&str; 2],
    quotes: [NewOrder; 2],
) -> [World; 2] {
    let quoted = || {
        let mut world = world();
        in_one_block(&mut world, quotes.map(|it| (maker, it)));
        world
    };
    let takers = quotes.map(|it| NewOrder { side: it.side.opposite(), reduce_only: false, ..it });
    let mut both = quoted();
    in_one_block(&mut both, takers.map(|it| (taker, it)));
    assert_eq!((fills_of(&mut both.tape, "thin"), both.tape.audit().violations), (1, vec![]));
    takers.map(|order| {
        let mut world = quoted();
        in_one_block(&mut world, [(taker, order)]);
        assert_eq!(fills_of(&mut world.tape, "thin"), 1);
        world
    })
}

#[test]
fn one_that_lets_each_market_spend_all_the_spare_margin() {
    for version in [Version::V3, Version::CURRENT] {
        let asks = [MARKET, OTHER].map(|market| order(market, -1_000, 105));
        let [first, second] =
            each_by_itself(|| thin_and_rich(version, 9_800), ["rich", "thin"], asks);
        catches(&first, Check::UncoveredRisk, "needing $4000, with $-200", |tape| {
            join(tape, second.tape)
        });
    }
}

#[test]
fn one_that_lets_a_close_spend_what_another_market_needs() {
    let long = || {
        let mut world = thin_and_rich(Version::CURRENT, 10_290);
        world.trade(&trader("thin"), &trader("rich"), 2_000);
        world
    };
    let exit = NewOrder { reduce_only: true, ..order(MARKET, -2_000, 95) };
    let [closes, opens] = each_by_itself(long, ["thin", "rich"], [exit, order(OTHER, 860, 105)]);
    catches(&closes, Check::UncoveredRisk, "needing $1720, with $-4010", |tape| {
        join(tape, opens.tape.clone())
    });
    let ending = "lost $10000 against the mark, and at the worse values its equity is $5990";
    catches(&opens, Check::UncoveredRisk, ending, |tape| join(tape, closes.tape));
}

/// Closing the loser realises a loss that the winner's gain had offset, and that gain backs nothing.
#[test]
fn risk_may_be_added_beside_a_close_and_not_after_it() {
    let mut world = thin_and_rich(Version::CURRENT, 4_900);
    for market in [MARKET, OTHER] {
        let orders = [("rich", order(market, -1_000, 100)), ("thin", order(market, 1_000, 100))];
        in_one_block(&mut world, orders);
    }
    world.marks = [97, 103].map(Price::whole);
    world.pass(1);
    in_one_block(
        &mut world,
        [("thin", order(MARKET, -1_000, 97)), ("thin", order(OTHER, 10, 103))],
    );
    in_one_block(
        &mut world,
        [("rich", order(MARKET, 1_000, 97)), ("rich", order(OTHER, -10, 103))],
    );
    assert_eq!(fills_of(&mut world.tape, "thin"), 2);
    catches(&world, Check::UncoveredRisk, "needing $2080.6, with $1900", |tape| {
        let events = &mut last_record(tape).effects.events;
        let place = events.iter().rposition(|it| matches!(it, Event::Trade { .. })).unwrap();
        events.insert(place, Event::Prices { markets: vec![], assets: vec![] });
    });
}

fn swap_commands(tape: &mut Tape) {
    let record = last_record(tape);
    record.block.commands.swap(0, 1);
    record.effects.receipts.swap(0, 1);
}

#[test]
fn one_that_takes_a_markets_orders_out_of_turn() {
    for (second, price, ending) in [
        ("third", 100, "order 2 ran ahead of order 3"),
        ("third", 99, "order 2 ran ahead of order 3"),
        ("second", 100, "order 3 ran after a later one of its account"),
        ("second", 99, "order 3 ran after a later one of its account"),
    ] {
        let mut world = thin_and_rich(Version::CURRENT, 1_000);
        in_one_block(&mut world, [("rich", order(MARKET, -20, 100))]);
        let bid = order(MARKET, 10, price);
        in_one_block(&mut world, [("second", bid), (second, bid)]);
        catches(&world, Check::WrongMatch, ending, swap_commands);
    }
}

#[test]
fn only_a_quote_that_replaces_another_may_rest_before_an_earlier_taker() {
    let mut world = thin_and_rich(Version::CURRENT, 1_000);
    in_one_block(&mut world, [("rich", order(MARKET, -10, 101))]);
    let taker = sign(&mut world, "second", Instruction::Place { order: order(MARKET, 10, 102) });
    let quote = Instruction::Place { order: order(MARKET, -10, 102) };
    let instructions = vec![Instruction::CancelAll { market: Some(MARKET) }, quote];
    let batch = world.sign(VENUE, &trader("rich"), Action::Trade { account: None, instructions });
    world.submit(vec![taker, batch]).unwrap();
    assert_eq!(fills_of(&mut world.tape, "second"), 1);
    catches(&world, Check::WrongMatch, "order 4 ran ahead of order 2", |tape| {
        let action = &mut last_record(tape).block.commands[1].command.action;
        let Action::Trade { instructions, .. } = action else { panic!() };
        instructions[0] = Instruction::CancelAll { market: Some(OTHER) };
    });
}

#[test]
fn only_version_4_may_take_the_markets_in_any_order() {
    let found = [Version::V3, Version::CURRENT].map(|version| {
        let mut world = thin_and_rich(version, 1_000);
        in_one_block(&mut world, [MARKET, OTHER].map(|it| ("rich", order(it, -10, 100))));
        let orders = [("second", order(MARKET, 10, 100)), ("third", order(OTHER, 10, 100))];
        in_one_block(&mut world, orders);
        swap_commands(&mut world.tape);
        world.tape.audit().violations.first().map(|it| it.check)
    });
    assert_eq!(found, [Some(Check::WrongMatch), None]);
}

#[test]
fn one_whose_sweep_forgets_an_account_or_closes_it_at_anothers_price() {
    let mut world = thin_and_rich(Version::CURRENT, 4_900);
    world.lock(&trader("twin"), DOLLARS, 5_010, Span::hours(1));
    world.pass(2);
    for name in ["thin", "twin"] {
        world.trade(&trader(name), &trader("rich"), 1_000);
    }
    world.marks[0] = Price::whole(80);
    world.pass(1);
    let twins = |it: &Event| matches!(it, Event::Fill { account, fill } if fill.order.is_none() && *account == trader("twin").public());
    catches(&world, Check::MissedLiquidation, "its position in market 0", |tape| {
        let events = &mut tape.record_with(VENUE, twins).effects.events;
        let place = events.iter().position(twins).unwrap();
        events.drain(place - 1..place + 2);
    });
    catches(&world, Check::WrongLoss, "and its anchor is 94.99", |tape| {
        let events = &mut tape.record_with(VENUE, twins).effects.events;
        let Some(Event::Fill { fill, .. }) = events.iter_mut().find(|it| twins(it)) else {
            panic!()
        };
        fill.notional = Usd::whole(-95_100);
    });
}

#[test]
fn an_exit_that_asks_for_more_than_its_position_goes_to_the_back() {
    for version in [Version::V3, Version::CURRENT] {
        let mut world = thin_and_rich(version, 1_000);
        world.trade(&trader("second"), &trader("rich"), 10);
        let client_id = ClientOrderId([1; 16]);
        let ask = order(MARKET, -10, 101);
        let exit = NewOrder { reduce_only: true, client_id: Some(client_id), ..ask };
        in_one_block(&mut world, [("second", exit), ("third", ask)]);
        let (price, size) = (Price::whole(101), Size::whole(20));
        let amend = Instruction::Amend { order: OrderRef::ClientId(client_id), price, size };
        let amend = sign(&mut world, "second", amend);
        world.submit(vec![amend]).unwrap();
        in_one_block(&mut world, [("rich", order(MARKET, 15, 101))]);
        assert_eq!((fills_of(&mut world.tape, "rich"), world.tape.audit().violations), (2, vec![]));
    }
}
