//! Version 2 let positions outlive their collateral, and closed or seized others for nothing. Each
//! history here is run under both versions. The audit must accept both, and must catch version 2
//! once its blocks claim to be of version 3.

use tidewater_audit::Check;
use wire::*;

use crate::world::*;

pub const HOUR: Span = Span::hours(1);
/// A lien of this life backs new risk for a second, lapses after three, and has expired after seven.
pub const BRIEF: Span = Span::seconds(7);
const OTHER: MarketId = MarketId(1);

#[track_caller]
fn version_2_is_caught(check: Check, words: &str, history: impl Fn(&mut World)) {
    is_caught(Version::V2, check, words, history);
}

/// Requires that `history` is clean under `old` and the current rules, and fails `check` if the
/// blocks of `old` claim to be of the next version.
#[track_caller]
pub fn is_caught(old: Version, check: Check, words: &str, history: impl Fn(&mut World)) {
    let run = |version| {
        let mut world = World::found_with(version, |deployment| {
            for market in &mut deployment.markets {
                (market.taker_fee, market.maker_fee) = (Rate::ZERO, Rate::ZERO);
            }
        });
        world.lock(&trader("short"), DOLLARS, 1_000_000, HOUR);
        history(&mut world);
        assert_eq!(world.tape.audit().violations, [], "under {version:?}");
        world.tape
    };
    run(Version::CURRENT);
    let mut tape = run(old);
    let next = if old == Version::V2 { Version::V3 } else { Version::V5 };
    tape.of(VENUE).for_each(|record| record.block.version = next);
    let report = tape.audit();
    let found = report.violations.iter().any(|it| it.check == check && it.detail.contains(words));
    assert!(found, "no {check:?} that says {words:?}:\n{report}");
}

/// "long" locks, and buys 100 contracts at 100.
pub fn buy_on(world: &mut World, asset: AssetId, units: u64, life: Span) -> LienId {
    let lien = world.lock(&trader("long"), asset, units, life);
    world.pass(2);
    world.trade(&trader("long"), &trader("short"), 100);
    lien
}

fn limit(market: MarketId, side: Side, contracts: i64, price: u64) -> NewOrder {
    let kind = OrderKind::Limit { price: Price::whole(price) };
    NewOrder::new(market, side, Size::whole(contracts), kind)
}

pub fn halt(world: &mut World, market: MarketId) {
    let status = MarketStatus::Halted;
    world.operate(VENUE, Operation::SetMarketStatus { market, status }).unwrap();
}

pub fn move_to(world: &mut World, mark: u64) {
    world.marks[0] = Price::whole(mark);
    world.pass(2);
}

#[test]
fn a_position_outlives_a_lien_whose_asset_has_no_price() {
    version_2_is_caught(Check::UnbackedPosition, "without collateral", |world| {
        buy_on(world, COINS, 200, BRIEF);
        world.unreported.push(COINS);
        world.relayed[1] = (false, false);
        world.pass(100);
    });
}

#[test]
fn a_halt_outlasts_a_lien() {
    version_2_is_caught(Check::UnbackedPosition, "without collateral", |world| {
        buy_on(world, DOLLARS, 2_000, BRIEF);
        halt(world, MARKET);
        world.pass(80);
    });
}

#[test]
fn a_halt_in_one_market_keeps_a_position_in_another_unbacked() {
    version_2_is_caught(Check::UnbackedPosition, "without collateral", |world| {
        buy_on(world, DOLLARS, 2_000, BRIEF);
        world.place(&trader("short"), limit(OTHER, Side::Sell, 20, 100)).unwrap();
        world.place(&trader("long"), limit(OTHER, Side::Buy, 20, 100)).unwrap();
        halt(world, OTHER);
        world.pass(80);
    });
}

#[test]
fn a_grace_outlives_a_lien() {
    version_2_is_caught(Check::UnbackedPosition, "without collateral", |world| {
        buy_on(world, COINS, 200, BRIEF);
        world.relayed[1] = (false, false);
        // The link is dark already, so it is not awaited after the outage.
        world.pass(22);
        world.venue.now.stamp = world.venue.now.stamp.after(Span::seconds(60));
        world.pass(40);
    });
}

#[test]
fn a_lien_expires_while_a_seizure_on_a_dark_link_may_be_late() {
    version_2_is_caught(Check::MissedSeizure, "a lien has been about to expire", |world| {
        let long = trader("long");
        world.lock(&long, DOLLARS, 2_000, Span::seconds(10));
        let coins = buy_on(world, COINS, 200, HOUR);
        move_to(world, 95);
        world.trade(&trader("short"), &long, 100);
        world.relayed[1] = (false, false);
        world.run(VENUE, &long, Action::PayDebt { lien: coins, value: None }).unwrap();
        world.pass(110);
    });
}

#[test]
fn an_election_closes_a_position_off_the_book() {
    version_2_is_caught(Check::StaleLink, "while a link was awaited", |world| {
        buy_on(world, DOLLARS, 1_100, HOUR);
        world.place(&trader("short"), limit(MARKET, Side::Buy, 300, 92)).unwrap();
        world.venue.now.term += 1;
        move_to(world, 92);
        world.pass(3);
    });
}

#[test]
fn a_claim_that_lapses_twice_frees_its_credit_twice() {
    version_2_is_caught(Check::FalseBreach, "for $0 of lapsed credit", |world| {
        world.lock(&trader("long"), DOLLARS, 1_000, HOUR);
        let lien = buy_on(world, COINS, 10, Span::seconds(10));
        // A seizure that the lien's ledger has yet to hear of keeps the claim from being dropped.
        move_to(world, 99);
        world.relayed[1] = (false, true);
        let payment = Action::PayDebt { lien, value: Some(Usd::whole(1)) };
        world.run(VENUE, &trader("long"), payment).unwrap();
        move_to(world, 130);
        world.pass(60);
        let extension = Action::Extend { lien, life: Span::seconds(8) };
        world.run(SECOND, &trader("long"), extension).unwrap();
        world.relayed[1] = (true, true);
        world.pass(50);
    });
}

#[test]
fn a_lock_that_arrives_lapsed_closes_a_position() {
    version_2_is_caught(Check::FalseBreach, "for $0 of lapsed credit", |world| {
        buy_on(world, DOLLARS, 1_100, HOUR);
        move_to(world, 130);
        world.relayed[1] = (true, false);
        world.lock(&trader("long"), COINS, 10, BRIEF);
        world.pass(35);
        world.relayed[1] = (true, true);
        world.pass(5);
    });
}

#[test]
fn a_release_seizes_for_a_loss_at_a_halted_price() {
    version_2_is_caught(Check::SeizedTooMuch, "owes $0", |world| {
        let lien = buy_on(world, DOLLARS, 50_000, HOUR);
        move_to(world, 90);
        halt(world, MARKET);
        let release = Action::Release { lien, amount: Some(Amount::whole(100)) };
        world.run(VENUE, &trader("long"), release).unwrap();
    });
}

#[test]
fn a_close_spends_collateral_that_has_collapsed() {
    version_2_is_caught(Check::UncoveredRisk, "lost $400 against the mark", |world| {
        buy_on(world, COINS, 200, HOUR);
        world.coin_price = Price(100_000);
        world.pass(2);
        world.place(&trader("short"), limit(MARKET, Side::Buy, 100, 96)).unwrap();
        world.place(&trader("long"), limit(MARKET, Side::Sell, 100, 96)).unwrap();
    });
}

#[test]
fn a_lapse_on_a_dark_link_pays_the_fee() {
    version_2_is_caught(Check::Overcharged, "for a lapse on a dark link", |world| {
        buy_on(world, COINS, 200, BRIEF);
        world.relayed[1] = (false, false);
        world.pass(40);
    });
}

#[test]
fn a_pool_that_has_shrunk_keeps_its_old_limit_on_outflow() {
    version_2_is_caught(Check::LimitPassed, "may leave now", |world| {
        let (asset, to) = (DOLLARS, trader("donor").public());
        let draw = |dollars| Operation::DrawFund { asset, value: Usd::whole(dollars), to };
        world.fund(DOLLARS, 1_000_000);
        world.pass(3);
        world.operate(VENUE, draw(249_000)).unwrap();
        world.venue.now.stamp = world.venue.now.stamp.after(Span::seconds(1_800));
        world.pass(30);
        _ = world.operate(VENUE, draw(120_000));
    });
}

#[test]
fn a_liquidation_far_from_the_mark_spends_collateral_that_has_collapsed() {
    version_2_is_caught(Check::Overcharged, "at the worse values", |world| {
        world.lock(&trader("long"), DOLLARS, 800, HOUR);
        buy_on(world, COINS, 30, HOUR);
        world.place(&trader("short"), limit(MARKET, Side::Buy, 100, 90)).unwrap();
        world.coin_price = Price(100_000);
        world.pass(2);
        move_to(world, 91);
    });
}

/// No version pays in full out of a pool whose price is suspect, so the doubt is planted.
#[test]
fn a_payout_ignores_what_a_price_in_doubt_may_cost_the_pool() {
    let mut world = World::found(HOUR);
    world.lock(&trader("short"), DOLLARS, 1_000_000, HOUR);
    world.fund(DOLLARS, 100);
    buy_on(&mut world, COINS, 130, HOUR);
    move_to(&mut world, 90);
    world.pass(3);
    let payout = Action::Payout { asset: DOLLARS, value: Usd::whole(50), cut_max: Rate::ZERO };
    world.run(VENUE, &trader("short"), payout).unwrap();
    assert_eq!(world.tape.audit().violations, []);
    let doubt = Event::Doubt { of: Priced::Asset { asset: COINS }, doubt: Some(Doubt::Old) };
    world.tape.of(VENUE).next_back().unwrap().effects.events.insert(0, doubt);
    let report = world.tape.audit();
    assert_eq!(Vec::from_iter(report.counts.keys()), [&Check::UnbackedPayout], "{report}");
}

/// The reporters say that coins have fallen from 10 to 0.50, and "long" then locks 5,000.
fn lock_after_a_fall(world: &mut World, life: Span) {
    world.coin_price = Price(500_000);
    world.pass(2);
    world.lock(&trader("long"), COINS, 5_000, life);
    world.pass(2);
}

#[test]
fn new_risk_rests_on_what_was_locked_after_a_fall() {
    version_2_is_caught(Check::UncoveredRisk, "a fill left", |world| {
        lock_after_a_fall(world, HOUR);
        world.place(&trader("short"), limit(MARKET, Side::Sell, 100, 100)).unwrap();
        _ = world.place(&trader("long"), limit(MARKET, Side::Buy, 100, 100));
    });
}

#[test]
fn a_debt_is_paid_at_the_old_price_with_what_was_locked_after_a_fall() {
    version_2_is_caught(Check::SeizedTooMuch, "locked after a fall", |world| {
        buy_on(world, DOLLARS, 2_000, HOUR);
        move_to(world, 95);
        world.trade(&trader("short"), &trader("long"), 100);
        world.unreported.push(DOLLARS);
        lock_after_a_fall(world, Span::seconds(20));
        world.pass(200);
    });
}

#[test]
fn a_bankruptcy_counts_what_was_locked_after_a_fall() {
    version_2_is_caught(Check::WrongLoss, "after its solvency ran out", |world| {
        buy_on(world, DOLLARS, 1_100, HOUR);
        world.coin_price = Price(500_000);
        world.pass(2);
        world.lock(&trader("long"), COINS, 50, HOUR);
        world.pass(2);
        move_to(world, 70);
    });
}

/// Plants events before the first seizure, which is a last one that pays margin.
#[track_caller]
fn last_seizure_is_caught(mut world: World, planted: impl Fn(Seizure) -> Vec<Event>) {
    assert_eq!(world.tape.audit().violations, []);
    let events =
        &mut world.tape.record_with(VENUE, |it| matches!(it, Event::Seizure { .. })).effects.events;
    let seizure = events.iter().find_map(|event| match event {
        Event::Seizure { seizure, .. } => Some(*seizure),
        _ => None,
    });
    events.splice(..0, planted(seizure.unwrap()));
    let report = world.tape.audit();
    assert!(report.violations.iter().any(|it| it.check == Check::SeizedTooMuch), "{report}");
}

fn suspect_its_asset(seizure: Seizure) -> Vec<Event> {
    let doubt = Some(Doubt::Suspect { reported: Price::whole(100) });
    vec![Event::Doubt { of: Priced::Asset { asset: seizure.asset }, doubt }]
}

#[test]
fn a_claim_in_doubt_pays_margin_though_no_used_credit_has_lapsed() {
    let mut world = World::found(HOUR);
    world.lock(&trader("short"), DOLLARS, 1_000_000, HOUR);
    buy_on(&mut world, DOLLARS, 1_100, HOUR);
    halt(&mut world, MARKET);
    world.marks[0] = Price::whole(90);
    world.lock(&trader("long"), COINS, 500, BRIEF);
    world.pass(60);
    last_seizure_is_caught(world, suspect_its_asset);
}

#[test]
fn another_links_grace_lets_a_last_seizure_pay_margin() {
    let mut world = World::found(HOUR);
    world.lock(&trader("short"), DOLLARS, 1_000_000, HOUR);
    buy_on(&mut world, DOLLARS, 2_000, BRIEF);
    halt(&mut world, MARKET);
    world.pass(60);
    let reopened = Event::Doubt { of: Priced::Market { market: MARKET }, doubt: None };
    last_seizure_is_caught(world, |_| {
        vec![reopened.clone(), Event::Grace { ledger: SECOND, running: true }]
    });
}

#[test]
fn a_repair_closes_a_position_for_a_lien_that_was_replaced() {
    version_2_is_caught(Check::FalseBreach, "lapsed credit", |world| {
        buy_on(world, DOLLARS, 1_050, BRIEF);
        move_to(world, 130);
        let backup = world.back_up(VENUE);
        world.lock(&trader("long"), DOLLARS, 1_050, HOUR);
        world.pass(80);
        world.restore(&backup);
        [FIRST, SECOND].into_iter().for_each(|ledger| world.repair(ledger, Usd::ZERO));
        world.pass(30);
    });
}

#[test]
fn a_claim_in_doubt_pays_margin_that_a_sure_one_could() {
    let mut world = World::found(HOUR);
    world.lock(&trader("short"), DOLLARS, 1_000_000, HOUR);
    world.lock(&trader("long"), COINS, 500, BRIEF);
    buy_on(&mut world, DOLLARS, 2_000, BRIEF);
    halt(&mut world, MARKET);
    world.pass(60);
    last_seizure_is_caught(world, suspect_its_asset);
}
