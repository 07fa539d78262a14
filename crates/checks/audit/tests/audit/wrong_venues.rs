//! Venues that keep their books straight and break a rule. Each is a real venue that runs under
//! other terms than the audit is told, or a true history with a few events changed.

use tidewater_audit::Check;
use wire::*;

use crate::tape::{Tape, change};
use crate::world::*;

const BOTH: [Version; 2] = [Version::V1, Version::CURRENT];

/// Requires that the history is clean as it is, and that `check` finds what `doctor` does to it.
#[track_caller]
pub fn catches(world: &World, check: Check, ending: &str, doctor: impl FnOnce(&mut Tape)) {
    let mut tape = world.tape.clone();
    assert_eq!(tape.audit().violations, []);
    doctor(&mut tape);
    let report = tape.audit();
    let found = report.violations.iter().any(|it| it.check == check && it.detail.ends_with(ending));
    assert!(found, "no {check:?} that ends in {ending:?}:\n{report}");
}

/// "long" has bought 100 contracts at 100 from "short", on 1,100 dollars. There are no fees.
pub fn long_and_short(version: Version, terms: impl FnOnce(&mut Deployment)) -> World {
    let mut world = World::found_with(version, |deployment| {
        let market = &mut deployment.markets[0];
        (market.taker_fee, market.maker_fee, market.lot) = (Rate::ZERO, Rate::ZERO, Size::whole(1));
        terms(deployment);
    });
    world.lock(&trader("long"), DOLLARS, 1_100, Span::hours(1));
    world.lock(&trader("short"), DOLLARS, 50_000, Span::hours(1));
    world.pass(2);
    world.trade(&trader("long"), &trader("short"), 100);
    world
}

fn fall_to(mut world: World, mark: u64) -> World {
    world.marks[0] = Price::whole(mark);
    world.pass(3);
    world
}

pub fn limit(side: Side, contracts: i64, price: u64) -> NewOrder {
    let kind = OrderKind::Limit { price: Price::whole(price) };
    NewOrder::new(MARKET, side, Size::whole(contracts), kind)
}

fn payout(dollars: i128) -> Action {
    Action::Payout { asset: DOLLARS, value: Usd::whole(dollars), cut_max: Rate::ZERO }
}

/// Puts `event` first in the last of the venue's blocks that has a `wanted` one.
fn insert(tape: &mut Tape, wanted: fn(&Event) -> bool, event: Event) {
    let record = tape.of(VENUE).rfind(|record| record.effects.events.iter().any(wanted));
    record.expect("such an event").effects.events.insert(0, event);
}

fn is_trade(event: &Event) -> bool {
    matches!(event, Event::Trade { .. })
}

#[test]
fn one_that_charges_ten_times_the_funding() {
    let settled = |version| {
        let mut world =
            long_and_short(version, |it| it.venue.settlement_interval = Span::seconds(9));
        world.pass(90);
        world
    };
    catches(
        &settled(Version::V1),
        Check::WrongFunding,
        "pays $0.00003, and at a rate of 0.0001 it owes $0.000003",
        |tape| change!(tape, VENUE, Event::Funding { per_lot, .. } => per_lot.0 *= 10),
    );
    let world = settled(Version::CURRENT);
    catches(
        &world,
        Check::WrongFunding,
        "at a rate of 0.0001 it owes $0.000003125",
        |tape| change!(tape, VENUE, Event::Funding { per_contract: Some(paid), .. } => paid.0 *= 10),
    );
    catches(
        &world,
        Check::WrongFunding,
        "rate is 0.001, and its book allows 0.0001 to 0.0001",
        |tape| change!(tape, VENUE, Event::Funding { rate, .. } => rate.0 *= 10),
    );
    catches(
        &world,
        Check::WrongFunding,
        "pays for 1m 30s, and was open for 9s",
        |tape| change!(tape, VENUE, Event::Funding { open: Some(open), .. } => open.0 *= 10),
    );
}

#[test]
fn one_that_pays_no_funding() {
    let mut world = long_and_short(Version::CURRENT, |_| {});
    world.pass(50);
    catches(&world, Check::WrongFunding, "has paid nothing for 4s 100ms", |tape| {
        tape.deployment.venue.settlement_interval = Span::seconds(1)
    });
}

#[test]
fn one_that_liquidates_nobody_until_they_are_bankrupt() {
    for version in BOTH {
        let mut world = World::found_with(version, |deployment| {
            let market = &mut deployment.markets[0];
            (market.maintenance_margin, market.taker_fee) = (Rate(1), Rate::ZERO);
        });
        world.lock(&trader("long"), COINS, 130, Span::hours(1));
        world.lock(&trader("short"), DOLLARS, 50_000, Span::hours(1));
        world.pass(2);
        world.trade(&trader("long"), &trader("short"), 100);
        // $468 of credit is a mild breach, which needs a bid to close against.
        for cents in [600, 450] {
            world.coin_price = Price(cents * 10_000);
            world.pass(1);
            world.venue.now.stamp.0 += Span::seconds(120).0;
            world.pass(20);
        }
        let true_terms =
            |tape: &mut Tape| tape.deployment.markets[0].maintenance_margin = Rate(50_000);
        let mut waiting = world.tape.clone();
        true_terms(&mut waiting);
        assert_eq!(waiting.audit().violations, []);
        world.place(&trader("short"), limit(Side::Buy, 100, 99)).unwrap();
        world.pass(15);
        catches(&world, Check::MissedLiquidation, "and could be closed", true_terms);
    }
}

#[test]
fn one_that_ignores_the_funds_cap() {
    for version in BOTH {
        let mut world = long_and_short(version, |it| it.venue.fund_risk_cap = Rate(500_000));
        world.fund(DOLLARS, 20_000);
        world.pass(2);
        catches(
            &fall_to(world, 92),
            Check::FundCapPassed,
            "taken over $9200 in market 0, and its cap is at most $2000",
            |tape| tape.deployment.venue.fund_risk_cap = Rate(100_000),
        );
    }
}

#[test]
fn one_that_makes_a_deleveraged_trader_bear_any_loss() {
    let world = fall_to(long_and_short(Version::V1, |_| {}), 80);
    catches(
        &world,
        Check::WrongLoss,
        "gave up $2900 in a deleveraging, and could be asked for $2000",
        |tape| change!(tape, VENUE, Event::Fill { fill, .. } if fill.kind == FillKind::Deleverage && fill.maker => fill.notional += Usd::whole(2_000)),
    );
    let world = fall_to(long_and_short(Version::CURRENT, |_| {}), 80);
    for (anchor, ending) in [
        (109, "closes at 109 in market 0, which went from 100 to 80"),
        (90, "is bankrupt, and its anchors leave it $100"),
        (88, "is closed $100 after its solvency ran out"),
    ] {
        catches(
            &world,
            Check::WrongLoss,
            ending,
            |tape| change!(tape, VENUE, Event::Bankruptcy { anchors, .. } => anchors[0].price = Price::whole(anchor).into()),
        );
    }
}

#[test]
fn one_that_gives_away_the_fund_at_a_deleveraging() {
    for version in BOTH {
        let world = fall_to(long_and_short(version, |_| {}), 92);
        catches(&world, Check::WrongLoss, "which was short of $0", |tape| {
            let deleverages =
                |it: &Event| matches!(it, Event::Trade { kind: FillKind::Deleverage, .. });
            let events = &mut tape.record_with(VENUE, deleverages).effects.events;
            for (account, dollars) in [(Key::FUND, -1_000), (trader("long").public(), 1_000)] {
                let (reason, change) = (CashReason::BadDebt, Usd::whole(dollars));
                events.push(Event::Cash { account, reason, change, cash: change });
            }
        });
    }
}

#[test]
fn one_that_closes_a_solvent_account_better_than_the_mark() {
    for version in BOTH {
        let world = fall_to(long_and_short(version, |_| {}), 92);
        catches(
            &world,
            Check::WrongLoss,
            "$920 better than the mark, and was short of $0",
            |tape| change!(tape, VENUE, Event::Fill { fill, .. } if fill.kind == FillKind::Deleverage => fill.notional -= Usd::whole(920)),
        );
    }
}

#[test]
fn one_that_seizes_nothing_at_settlement_or_for_a_short_pool() {
    for version in BOTH {
        let mut world = fall_to(long_and_short(version, |_| {}), 98);
        world.run(VENUE, &trader("short"), payout(0)).unwrap_err();
        let asked = world.venue.now.number;
        world.pass(15);
        let block = |doctor: &dyn Fn(&mut Record), cause| {
            catches(
                &world,
                Check::MissedSeizure,
                &format!("owes $200, and {cause} since block {asked}"),
                |tape| {
                    tape.told.clear();
                    doctor(tape.of(VENUE).find(|record| record.number == asked).unwrap())
                },
            )
        };
        block(
            &|it| it.effects.events.push(Event::Settlement { finished: false }),
            "has not been settled",
        );
        block(
            &|it| {
                it.effects.receipts[0].outcome = Err(Refusal::PoolShort { available: Amount::ZERO })
            },
            "a pool has been short",
        );
    }
}

#[test]
fn one_that_fills_away_from_the_resting_price_or_past_the_takers_limit() {
    for version in BOTH {
        let world = long_and_short(version, |_| {});
        catches(
            &world,
            Check::WrongMatch,
            "as Limit { price: 91 }, and filled -100 at 100",
            |tape| change!(tape, VENUE, Event::Order { order, .. } => order.order = limit(Side::Sell, 100, 91)),
        );
        catches(
            &world,
            Check::WrongMatch,
            "filled 100 at 100 for an order to Buy 100 as Limit { price: 99 }",
            |tape| {
                let action =
                    &mut tape.record_with(VENUE, is_trade).block.commands[0].command.action;
                let instructions = vec![Instruction::Place { order: limit(Side::Buy, 100, 99) }];
                *action = Action::Trade { account: None, instructions };
            },
        );
    }
}

#[test]
fn one_that_ignores_a_tier_or_rebates_more_than_the_taker_paid() {
    let tier = |text: &str| Operation::SetFeeTiers { tiers: vec![text.parse().unwrap()] };
    let mut world = long_and_short(Version::CURRENT, |it| it.markets[0].taker_fee = Rate(900));
    world.operate(VENUE, tier("10000:0.0001:-0.0003")).unwrap();
    world.trade(&trader("short"), &trader("long"), 10);
    let retold = |tape: &mut Tape, text| {
        change!(tape, VENUE, Event::Operated { operation } => **operation = tier(text));
    };
    catches(&world, Check::Overcharged, "paid a fee of $0.1, and the most is $0.050001", |tape| {
        retold(tape, "10000:0.00005:-0.0003")
    });
    catches(&world, Check::WrongMatch, "paid a fee of $0.1, and its rate gives $0.9", |tape| {
        retold(tape, "10001:0.0001:-0.0003")
    });
    catches(
        &world,
        Check::Overcharged,
        "got a rebate of $0.3, and the most is $0.1",
        |tape| change!(tape, VENUE, Event::Fill { fill: Fill { fee: fee @ Usd(..0), .. }, .. } => fee.0 *= 3),
    );
}

#[test]
fn one_that_doubles_a_fee_or_seizes_a_dollar_too_much() {
    for version in BOTH {
        let world = fall_to(long_and_short(version, |it| it.markets[0].taker_fee = Rate(900)), 92);
        catches(
            &world,
            Check::Overcharged,
            "paid a fee of $9, and the most is $4.500001",
            |tape| tape.deployment.markets[0].taker_fee = Rate(450),
        );
        catches(
            &world,
            Check::SeizedTooMuch,
            "owes $809",
            |tape| change!(tape, VENUE, Event::Seizure { seizure, .. } => seizure.amount += Amount::whole(1)),
        );
    }
}

#[test]
fn one_that_lets_an_order_jump_the_queue() {
    let mut world = long_and_short(Version::CURRENT, |_| {});
    for _ in 0..2 {
        world.place(&trader("short"), limit(Side::Buy, 10, 100)).unwrap();
    }
    world.place(&trader("long"), limit(Side::Sell, 10, 100)).unwrap();
    catches(&world, Check::WrongMatch, "order 3 filled ahead of order 4", |tape| {
        let mut records: Vec<_> = tape.of(VENUE).rev().skip(1).take(2).collect();
        let [later, earlier] = &mut records[..] else { unreachable!() };
        std::mem::swap(&mut later.effects.events, &mut earlier.effects.events);
    });
}

#[test]
fn one_that_fills_a_cancelled_order_or_while_it_should_wait() {
    let world = long_and_short(Version::CURRENT, |_| {});
    let (account, of) = (trader("short").public(), Priced::Market { market: MARKET });
    for (event, check, ending) in [
        (
            Event::OrdersVoided { account, market: None, change: OrderChange::Cancelled },
            Check::WrongMatch,
            "filled after it was cancelled",
        ),
        (
            Event::Doubt { of, doubt: Some(Doubt::Halted) },
            Check::BadPrice,
            "the price of market 0 was halted",
        ),
        (
            Event::Paused { pause: Some(Pause::Sweep) },
            Check::NotPaused,
            "a trade went ahead in a pause for Sweep",
        ),
    ] {
        catches(&world, check, ending, |tape| insert(tape, is_trade, event));
    }
}

#[test]
fn one_that_holds_back_a_price_which_nobody_reported() {
    let (world, of) = (long_and_short(Version::CURRENT, |_| {}), Priced::Asset { asset: DOLLARS });
    let held_back = || Event::PriceHeldBack { of, reported: Some(Price(100_000)) };
    catches(&world, Check::BadPrice, "neither old nor halted", |tape| {
        insert(tape, is_trade, held_back())
    });
    catches(&world, Check::BadPrice, "its reports are from 1 to 1", |tape| {
        insert(tape, is_trade, held_back());
        insert(tape, is_trade, Event::Doubt { of, doubt: Some(Doubt::Old) });
    });
}

#[test]
fn one_that_backs_new_risk_with_a_suspect_assets_old_price() {
    let (of, reported) = (Priced::Asset { asset: DOLLARS }, Price(100_000));
    catches(
        &long_and_short(Version::CURRENT, |_| {}),
        Check::UncoveredRisk,
        "needing $1000, with $107.8",
        |tape| {
            insert(tape, is_trade, Event::Doubt { of, doubt: Some(Doubt::Suspect { reported }) })
        },
    );
}

#[test]
fn one_that_takes_a_suspect_price_at_once() {
    let mut world = fall_to(long_and_short(Version::CURRENT, |_| {}), 10_000);
    world.pass(1);
    catches(
        &world,
        Check::BadPrice,
        "market 0 went from 100 to 10000, which was suspect",
        |tape| {
            let markets = vec![MarketPrice { market: MARKET, price: Price::whole(10_000) }];
            tape.of(VENUE)
                .next_back()
                .unwrap()
                .effects
                .events
                .push(Event::Prices { markets, assets: vec![] });
        },
    );
}

#[test]
fn one_that_passes_a_supply_cap_or_the_limit_on_outflow() {
    let mut world = fall_to(long_and_short(Version::CURRENT, |_| {}), 92);
    world.run(VENUE, &trader("short"), payout(300)).unwrap();
    catches(
        &world,
        Check::LimitPassed,
        "51100 of asset 0 is counted, and its cap is 50000",
        |tape| change!(tape, VENUE, Event::SupplyCap { cap, .. } => *cap = Amount::whole(50_000)),
    );
    catches(
        &world,
        Check::LimitPassed,
        "nobody set the cap on asset 0 to 500000000",
        |tape| change!(tape, VENUE, Event::SupplyCap { cap, .. } => cap.0 *= 10),
    );
    catches(
        &world,
        Check::LimitPassed,
        "takes 300 of asset 0, and only 100 may leave now",
        |tape| {
            let size = Amount::whole(100);
            insert(
                tape,
                |it| matches!(it, Event::Payout { .. }),
                Event::OutflowLimit { asset: DOLLARS, size },
            )
        },
    );
}

#[test]
fn one_that_calls_in_more_than_a_payout_wanted() {
    let mut world = long_and_short(Version::CURRENT, |_| {});
    world.lock(&trader("third"), DOLLARS, 5_000, Span::hours(1));
    let mut world = fall_to(world, 98);
    world.trade(&trader("short"), &trader("third"), 100);
    world.run(VENUE, &trader("short"), payout(150)).unwrap_err();
    world.pass(3);
    catches(&world, Check::SeizedTooMuch, "to 150, and 10.000001 was wanted", |tape| {
        let mut commands = tape.of(VENUE).flat_map(|record| &mut record.block.commands);
        commands.find(|it| it.command.action == payout(150)).unwrap().command.action = payout(10);
    });
}

#[test]
fn one_that_runs_a_home_release_after_its_deadline() {
    let mut world = World::found(Span::hours(1));
    let lien = world.lock(&trader("owner"), DOLLARS, 100, Span::hours(1));
    world.pass(2);
    world.run(FIRST, &trader("owner"), Action::Release { lien, amount: None }).unwrap();
    world.pass(1);
    catches(&world, Check::UncoveredRelease, "was released, and 0 was asked for", |tape| {
        let events = &mut tape.of(VENUE).next_back().unwrap().effects.events;
        let Event::Bound { bound, .. } = &mut events[0] else { unreachable!() };
        bound.upper = bound.upper.map(|upper| upper.plus(100));
    });
}

#[test]
fn one_that_closes_a_position_for_a_dollars_lapse() {
    let mut world = long_and_short(Version::CURRENT, |_| {});
    world.lock(&trader("long"), DOLLARS, 20, Span::seconds(7));
    world.pass(2);
    world.trade(&trader("long"), &trader("short"), 1);
    world.marks[0] = Price::whole(110);
    world.pass(33);
    catches(
        &world,
        Check::FalseBreach,
        "a close freed $1100 of margin for $19.6 of lapsed credit",
        |tape| change!(tape, VENUE, Event::Fill { fill, .. } if fill.kind == FillKind::Deleverage => fill.size = Size::whole(-100)),
    );
}

#[test]
fn one_that_charges_a_liquidation_fee_after_stricter_terms() {
    let mut world = long_and_short(Version::CURRENT, |_| {});
    world.place(&trader("short"), limit(Side::Buy, 100, 98)).unwrap();
    let market =
        Market { maintenance_margin: Rate(95_000), ..world.tape.deployment.markets[0].clone() };
    world.operate(VENUE, Operation::SetMarket { market }).unwrap();
    catches(
        &fall_to(world, 98),
        Check::Overcharged,
        "paid a fee of $98, and the most is $0",
        |tape| change!(tape, VENUE, Event::Fill { fill, .. } if fill.kind == FillKind::Liquidation => fill.fee = Usd::whole(98)),
    );
}

/// "short" has gained $800 against a pool of coins, which then lose two fifths of their price.
fn written_down() -> World {
    let mut world = World::found_with(Version::CURRENT, |deployment| {
        (deployment.markets[0].taker_fee, deployment.markets[0].maker_fee) = Default::default();
        deployment.assets[1].conversion_fee = Rate::ZERO;
        deployment.venue.settlement_interval = Span::seconds(5);
    });
    world.lock(&trader("long"), COINS, 130, Span::hours(1));
    world.lock(&trader("short"), DOLLARS, 50_000, Span::hours(1));
    world.pass(2);
    world.trade(&trader("long"), &trader("short"), 100);
    let mut world = fall_to(world, 92);
    world.trade(&trader("short"), &trader("long"), 100);
    world.coin_price = Price::whole(6);
    world.pass(3);
    world
}

#[test]
fn one_that_writes_down_too_much_or_repays_too_little() {
    let mut world = written_down();
    world.coin_price = Price::whole(10);
    world.pass(50);
    catches(
        &world,
        Check::WrongWriteDown,
        "the fund is worth $-320, holds $480, and gains are $800",
        |tape| change!(tape, VENUE, Event::WriteDown { loss, .. } => *loss += Usd::whole(1)),
    );
    catches(
        &world,
        Check::WrongWriteDown,
        "gave $321 of a balance of $800, and its share is $320",
        |tape| change!(tape, VENUE, Event::Cash { reason: CashReason::WriteDown, change, .. } => *change -= Usd::whole(1)),
    );
    catches(
        &world,
        Check::WrongWriteDown,
        "was repaid $319 of $320, and its share is $320",
        |tape| change!(tape, VENUE, Event::Cash { reason: CashReason::Repayment, change, .. } => *change -= Usd::whole(1)),
    );
}

#[test]
fn one_that_leaves_a_deficit_for_later_traders() {
    catches_a_deficit_that_is_left(written_down());
}

#[test]
fn one_that_leaves_a_deficit_while_a_market_is_halted() {
    let mut world = written_down();
    crate::backing::halt(&mut world, MARKET);
    catches_a_deficit_that_is_left(world);
}

fn catches_a_deficit_that_is_left(mut world: World) {
    world.pass(1_250);
    catches(&world, Check::WrongWriteDown, "a deficit of $320 is not written down", |tape| {
        let is_part = |it: &Event| {
            matches!(
                it,
                Event::WriteDown { .. } | Event::Cash { reason: CashReason::WriteDown, .. }
            )
        };
        tape.of(VENUE).for_each(|record| record.effects.events.retain(|it| !is_part(it)));
    });
}

#[test]
fn one_that_fires_a_stop_early() {
    let mut world = long_and_short(Version::CURRENT, |_| {});
    let stop = |mark| Some(Trigger::Stop { mark: Price::whole(mark) });
    world.place(&trader("short"), limit(Side::Buy, 100, 98)).unwrap();
    world
        .place(&trader("long"), NewOrder { trigger: stop(99), ..limit(Side::Sell, 100, 97) })
        .unwrap();
    catches(
        &fall_to(world, 99),
        Check::WrongMatch,
        "fired at a mark of 99",
        |tape| change!(tape, VENUE, Event::Order { order, .. } if order.order.trigger.is_some() => order.order.trigger = stop(98)),
    );
}
