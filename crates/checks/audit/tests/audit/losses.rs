//! Version 4 shared losses that did not exist, and let unsure collateral pay a second key. The audit
//! must catch each such history once its blocks claim to be of version 5.

use tidewater_audit::Check;
use wire::*;

use crate::backing::{BRIEF, HOUR, buy_on, halt, is_caught, move_to};
use crate::saved::resume_after;
use crate::tape::change;
use crate::world::*;

/// "long" loses 1,000 to "short", on coins that have this `life`.
fn lose_on_coins(world: &mut World, life: Span) -> LienId {
    let lien = buy_on(world, COINS, 2_000, life);
    move_to(world, 90);
    world.trade(&trader("short"), &trader("long"), 100);
    lien
}

fn fill_the_pool(world: &mut World) {
    let lien = lose_on_coins(world, HOUR);
    world.run(VENUE, &trader("long"), Action::PayDebt { lien, value: None }).unwrap();
    world.pass(3);
}

fn lock_unreported(world: &mut World) {
    world.unreported.push(COINS);
    world.pass(7);
    world.lock(&trader("long"), COINS, 500, HOUR);
    world.pass(2);
}

#[test]
fn winners_are_written_down_for_what_held_units_pay() {
    is_caught(Version::V4, Check::WrongWriteDown, "is taken from gains", |world| {
        lose_on_coins(world, BRIEF);
        world.coin_price = Price::whole(1);
        world.pass(10);
        world.relayed[1] = (false, true);
        world.pass(38);
        let (of, price) = (Priced::Asset { asset: COINS }, world.coin_price);
        world.operate(VENUE, Operation::ConfirmPrice { of, price }).unwrap();
        world.pass(3);
        world.relayed[1] = (true, true);
        world.pass(5);
    });
}

#[test]
fn one_price_comes_back_without_the_others() {
    is_caught(Version::V4, Check::BadPrice, "without waiting for asset 1", |world| {
        world.unreported.push(COINS);
        world.marks[0] = Price::whole(80);
        world.stop_for(Span::seconds(60));
        world.pass(30);
    });
}

#[test]
fn nor_does_a_halt_in_an_earlier_silence_excuse_that() {
    let mut world = World::found_with(Version::V4, |_| ());
    world.pass(2);
    world.reporting = false;
    world.pass(30);
    let state = world.export(VENUE);
    let halt = Operation::SetMarketStatus { market: MARKET, status: MarketStatus::Halted };
    world.operate(VENUE, halt).unwrap();
    world.reporting = true;
    world.pass(60);
    (world.unreported, world.coin_price) = (vec![DOLLARS], Price::whole(8));
    world.stop_for(Span::seconds(60));
    world.pass(30);
    world.tape.of(VENUE).for_each(|record| record.block.version = Version::V5);
    let report = world.tape.audit_from(&state);
    let found =
        report.violations.iter().any(|it| it.detail.contains("without waiting for asset 0"));
    assert!(found, "{report}");
}

#[test]
fn a_write_down_goes_by_a_suspect_mark() {
    is_caught(Version::V4, Check::WrongWriteDown, "of a balance of", |world| {
        let holder = trader("holder");
        world.lock(&holder, DOLLARS, 500, HOUR);
        world.pass(2);
        world.trade(&trader("short"), &holder, 2);
        fill_the_pool(world);
        world.coin_price = Price::whole(7);
        move_to(world, 300);
    });
}

#[test]
fn a_repayment_leaves_out_the_last_accounts() {
    is_caught(Version::V4, Check::WrongWriteDown, "repayment left out", |world| {
        let winners = Vec::from_iter((0..40).map(|it| trader(&format!("winner {it}"))));
        winners.iter().for_each(|it| _ = world.lock(it, DOLLARS, 500, HOUR));
        world.pass(2);
        winners.iter().for_each(|it| world.trade(&trader("short"), it, 2));
        fill_the_pool(world);
        for cents in [600, 800] {
            world.coin_price = Price(cents * 10_000);
            world.pass(2);
        }
        let terms = world.tape.deployment.venue.clone();
        let terms = VenueTerms { settlement_interval: Span::seconds(2), ..terms };
        world.operate(VENUE, Operation::SetTerms { terms }).unwrap();
        world.allowance = 1;
        for cents in (750..800).rev().chain([900; 60]) {
            world.coin_price = Price(cents * 10_000);
            world.pass(1);
        }
    });
}

#[test]
fn a_lapses_fee_comes_out_of_suspect_collateral() {
    is_caught(Version::V4, Check::Overcharged, "with its fee", |world| {
        buy_on(world, COINS, 200, BRIEF);
        world.coin_price = Price(10_000);
        world.pass(35);
    });
}

#[test]
fn unreported_units_free_a_lapsed_lien() {
    is_caught(Version::V4, Check::UncoveredRelease, "at the worse values", |world| {
        buy_on(world, DOLLARS, 1_200, BRIEF);
        world.pass(14);
        lock_unreported(world);
        world.pass(25);
    });
}

#[test]
fn unreported_units_pay_for_a_close() {
    is_caught(Version::V4, Check::UncoveredRisk, "against the mark", |world| {
        let (initial_margin, maintenance_margin) = (Rate(20_000), Rate(10_000));
        let market = world.tape.deployment.markets[0].clone();
        let market = Market { initial_margin, maintenance_margin, ..market };
        world.operate(VENUE, Operation::SetMarket { market }).unwrap();
        buy_on(world, DOLLARS, 210, HOUR);
        lock_unreported(world);
        let kind = OrderKind::Limit { price: Price::whole(96) };
        for (name, side) in [("short", Side::Buy), ("long", Side::Sell)] {
            let order = NewOrder::new(MARKET, side, Size::whole(100), kind);
            _ = world.place(&trader(name), NewOrder { reduce_only: true, ..order });
        }
    });
}

/// A last seizure keeps the margin of a bystander's halted position.
fn keep_margin(world: &mut World, asset: AssetId, contracts: i64) {
    fill_the_pool(world);
    world.lock(&trader("bystander"), asset, 2_000, BRIEF);
    world.pass(2);
    world.trade(&trader("bystander"), &trader("short"), contracts);
    halt(world, MARKET);
    world.pass(60);
}

#[test]
fn an_audit_may_start_while_margin_is_kept_and_a_price_waits() {
    for (asset, contracts) in [(DOLLARS, 50), (COINS, 900)] {
        let mut world = World::found(HOUR);
        world.lock(&trader("short"), DOLLARS, 1_000_000, HOUR);
        keep_margin(&mut world, asset, contracts);
        (world.unreported, world.coin_price) = (vec![DOLLARS], Price::whole(6));
        world.stop_for(Span::seconds(60));
        let states = [VENUE, FIRST, SECOND].map(|ledger| world.export(ledger)).concat();
        let records = world.tape.records.len();
        world.pass(30);
        assert!(world.tape.events(VENUE).any(|it| matches!(it, Event::WriteDown { .. })));
        assert_eq!(world.tape.audit_from(&states).violations, []);
        assert_eq!(resume_after(&world.tape, records).violations, []);
    }
}

#[test]
fn a_resumed_audit_notices_gains_that_are_understated() {
    let mut world = World::found(HOUR);
    world.lock(&trader("short"), DOLLARS, 1_000_000, HOUR);
    keep_margin(&mut world, DOLLARS, 50);
    let records = world.tape.records.len();
    world.coin_price = Price::whole(6);
    world.pass(5);
    change!(world.tape, VENUE, Event::WriteDown { gains, .. } => *gains -= Usd::whole(100));
    let violations = resume_after(&world.tape, records).violations;
    assert!(format!("{violations:?}").contains("is taken from gains"), "{violations:?}");
}

#[test]
fn a_write_down_takes_the_margin_that_a_last_seizure_kept() {
    // The second loss is more than all gains.
    for (asset, contracts) in [(DOLLARS, 50), (COINS, 900)] {
        is_caught(Version::V4, Check::WrongWriteDown, "is taken from gains", |world| {
            keep_margin(world, asset, contracts);
            world.coin_price = Price::whole(6);
            world.pass(5);
        });
    }
}

#[test]
fn a_lock_in_a_pause_may_count_at_a_lower_price() {
    let mut world = World::found(HOUR);
    world.lock(&trader("short"), DOLLARS, 1_000_000, HOUR);
    let crowd = Vec::from_iter((0..3_000).map(|it| trader(&format!("bankrupt {it}"))));
    let all_run = |world: &mut World, ledger, action: Action| {
        for part in crowd.chunks(500) {
            let commands = part.iter().map(|it| world.sign(ledger, it, action.clone())).collect();
            world.submit(commands).unwrap();
            world.pass(2);
        }
    };
    let (asset, amount) = (DOLLARS, Amount::whole(110));
    crowd.iter().for_each(|it| world.mint(asset, it, 110));
    all_run(&mut world, FIRST, Action::Lock { asset, amount, life: HOUR });
    buy_on(&mut world, DOLLARS, 1_500, HOUR);
    let kind = OrderKind::Limit { price: Price::whole(100) };
    let order = |side, contracts| NewOrder::new(MARKET, side, Size::whole(contracts), kind);
    world.place(&trader("short"), order(Side::Sell, 30_000)).unwrap();
    let instructions = vec![Instruction::Place { order: order(Side::Buy, 10) }];
    all_run(&mut world, VENUE, Action::Trade { account: None, instructions });
    world.allowance = 1;
    move_to(&mut world, 70);
    world.coin_price = Price::whole(6);
    world.pass(1);
    world.lock(&trader("long"), COINS, 160, HOUR);
    world.pass(3);
    world.allowance = Block::ALLOWANCE_USUAL;
    world.pass(30);
    let long = trader("long").public();
    let is_closed = |it: &Event| {
        matches!(it, Event::Bankruptcy { account, shortfall, .. }
        if *account == long && *shortfall < Usd::whole(600))
    };
    assert!(world.tape.events(VENUE).any(|it| is_closed(it)));
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn an_account_that_lost_its_kept_margin_and_left_returns_as_any_winner() {
    let mut world = World::found_with(Version::CURRENT, |deployment| {
        for market in &mut deployment.markets {
            (market.taker_fee, market.maker_fee) = (Rate::ZERO, Rate::ZERO);
        }
    });
    let (owner, short) = (trader("bystander"), trader("short"));
    world.lock(&short, DOLLARS, 1_000_000, HOUR);
    keep_margin(&mut world, DOLLARS, 50);
    let lien = world.lock(&owner, DOLLARS, 2_000, HOUR);
    world.pass(2);
    let status = MarketStatus::Open;
    world.operate(VENUE, Operation::SetMarketStatus { market: MARKET, status }).unwrap();
    move_to(&mut world, 80);
    world.trade(&short, &owner, 50);
    world.run(VENUE, &owner, Action::Release { lien, amount: None }).unwrap();
    world.pass(5);
    world.lock(&owner, DOLLARS, 2_000, HOUR);
    world.pass(2);
    world.trade(&owner, &short, 50);
    move_to(&mut world, 85);
    world.coin_price = Price::whole(6);
    world.pass(5);
    let gave = |it: &Event| {
        matches!(it, Event::Cash { account, reason: CashReason::WriteDown, .. }
        if *account == owner.public())
    };
    assert!(world.tape.events(VENUE).any(|it| gave(it)));
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn a_write_down_does_not_wait_for_a_suspect_mark() {
    is_caught(Version::V4, Check::WrongWriteDown, "at stake", |world| {
        fill_the_pool(world);
        ["one", "other"].iter().for_each(|it| _ = world.lock(&trader(it), DOLLARS, 50_000, HOUR));
        world.pass(650);
        world.trade(&trader("one"), &trader("other"), 10);
        world.marks[0] = Price::whole(300);
        world.pass(2);
        world.coin_price = Price::whole(6);
        world.pass(5);
    });
}

#[test]
fn a_rebate_may_be_cut_to_what_its_taker_can_pay() {
    let mut world = World::found(HOUR);
    world.lock(&trader("short"), DOLLARS, 1_000_000, HOUR);
    buy_on(&mut world, COINS, 200, HOUR);
    let tiers = vec!["0:0.0005:-0.0003".parse().unwrap()];
    world.operate(VENUE, Operation::SetFeeTiers { tiers }).unwrap();
    // With no price for its coins "long" is not liquidated, and at this mark it has under $2 left.
    world.unreported = vec![COINS];
    world.pass(120);
    let fees = world.tape.events(VENUE).find_map(|it| match it {
        Event::Fill { account, fill } if *account == trader("long").public() => Some(fill.fee),
        _ => None,
    });
    let fetched =
        2_000 * (MICRO - world.tape.deployment.assets[COINS.index()].conversion_fee.wide());
    let cents = (fetched - fees.unwrap().0) / MICRO - 1;
    let price = Price(Price::whole(100).0 - cents as u64 * 10_000);
    world.marks[0] = price;
    world.pass(2);
    for (name, side) in [("short", Side::Buy), ("long", Side::Sell)] {
        let order = NewOrder::new(MARKET, side, Size::whole(100), OrderKind::Limit { price });
        world.place(&trader(name), order).unwrap();
    }
    let rebate = world.tape.events(VENUE).rev().find_map(|it| match it {
        Event::Fill { fill, .. } => Some(-fill.fee),
        _ => None,
    });
    assert_eq!(rebate.unwrap().0 / MICRO, 1);
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn a_close_during_a_dip_turns_no_kept_margin_into_a_gain() {
    for (contracts, dip) in [(10, 82), (25, 81), (40, 78)] {
        let mut world = World::found(HOUR);
        let (owner, short) = (trader("bystander"), trader("short"));
        world.lock(&short, DOLLARS, 1_000_000, HOUR);
        fill_the_pool(&mut world);
        world.lock(&owner, DOLLARS, 2_000, BRIEF);
        world.pass(2);
        world.trade(&owner, &short, 50);
        move_to(&mut world, 85);
        halt(&mut world, MARKET);
        world.pass(60);
        world.lock(&owner, DOLLARS, 2_000, HOUR);
        world.pass(2);
        let status = MarketStatus::Open;
        world.operate(VENUE, Operation::SetMarketStatus { market: MARKET, status }).unwrap();
        move_to(&mut world, dip);
        world.trade(&short, &owner, contracts);
        move_to(&mut world, 85);
        world.coin_price = Price::whole(6);
        world.pass(5);
        let gave = |key: &SecretKey| {
            world.tape.events(VENUE).any(|it| {
                matches!(it, Event::Cash { account, reason: CashReason::WriteDown, .. }
                if *account == key.public())
            })
        };
        assert_eq!([&short, &owner].map(gave), [true, false], "{contracts} at {dip}");
        assert_eq!(world.tape.audit().violations, []);
    }
}
