//! The money that a repair moves. Version 4 got each case wrong, and the audit says so of the same
//! blocks under version 5.

use tidewater_audit::Check;
use wire::*;

use crate::repairs::{NO_LIMIT, reports};
use crate::saved::resume_after;
use crate::tape::change;
use crate::world::*;
use crate::wrong_venues::{catches, long_and_short};

#[track_caller]
fn check(history: fn(Version) -> World, finding: &str) {
    check_under(Version::CURRENT, history, finding);
}

#[track_caller]
fn check_under(version: Version, history: fn(Version) -> World, finding: &str) {
    for report in reports(&history(version)) {
        assert_eq!(report.violations, []);
    }
    let mut tape = history(Version::V4).tape;
    tape.of(VENUE).for_each(|record| record.block.version = version);
    let report = tape.audit();
    let mut found = report.violations.iter().filter(|it| it.check == Check::WrongRepair);
    assert!(found.any(|it| it.detail.contains(finding)), "{report}");
}

/// The winner has 1,100 locked in its lien, and the fund has 2,000.
fn funded(version: Version) -> (World, LienId) {
    let mut world = World::found_with(version, |_| ());
    world.fund(DOLLARS, 2_000);
    world.lock(&trader("loser"), COINS, 1_000, Span::hours(1));
    let lien = world.lock(&trader("winner"), DOLLARS, 1_100, Span::hours(1));
    world.pass(2);
    (world, lien)
}

fn win(world: &mut World) {
    let [loser, winner] = ["loser", "winner"].map(trader);
    world.trade(&loser, &winner, 100);
    world.marks[0] = Price::whole(92);
    world.pass(2);
    world.trade(&winner, &loser, 100);
}

fn pay_out(world: &mut World, asset: AssetId) -> Outcome {
    let payout = Action::Payout { asset, value: Usd::whole(300), cut_max: Rate::ZERO };
    let outcome = world.run(VENUE, &trader("winner"), payout);
    world.pass(2);
    outcome
}

fn restore_and_repair(world: &mut World, backup: &Backup) {
    world.restore(backup);
    world.pass(2);
    [FIRST, SECOND].into_iter().for_each(|ledger| world.repair(ledger, NO_LIMIT));
}

#[test]
fn money_that_leaves_before_a_shortfall_is_decided_is_caught() {
    let history = |version| {
        let mut world = with_a_shortfall(version);
        let [payer, debtor] = ["loser", "winner"].map(|name| trader(name).public());
        let draw = Operation::DrawFund { asset: DOLLARS, value: Usd::whole(1), to: payer };
        if world.operate(VENUE, draw.clone()).is_err() {
            let charges = vec![Charge { debtor, payer, value: Usd::whole(200) }];
            world.operate(VENUE, Operation::ChargeShortfalls { charges }).unwrap();
            world
                .operate(VENUE, Operation::AcceptShortfalls { total_max: Usd::whole(100) })
                .unwrap();
            world.operate(VENUE, draw).unwrap();
        }
        world
    };
    check(history, "of bad debt that a repair left");
}

#[test]
fn a_correction_at_the_backups_price_is_caught() {
    let history = |version| {
        let (mut world, _) = funded(version);
        world.fund(COINS, 2_000);
        win(&mut world);
        let backup = world.back_up(VENUE);
        world.coin_price.0 = world.coin_price.0 * 3 / 2;
        world.pass(2);
        pay_out(&mut world, COINS).unwrap();
        restore_and_repair(&mut world, &backup);
        world
    };
    check(history, "moves by $-200 for its Paid in asset 1, and $-300 is due");
}

#[test]
fn a_charge_to_the_fund_for_units_that_are_in_the_pool_is_caught() {
    let history = |version| {
        let (mut world, lien) = funded(version);
        win(&mut world);
        world
            .operate(VENUE, Operation::SetSupplyCap { asset: DOLLARS, cap: Amount::ZERO })
            .unwrap();
        let backup = world.back_up(FIRST);
        world.run(FIRST, &trader("winner"), Action::Extend { lien, life: Span::hours(2) }).unwrap();
        pay_out(&mut world, DOLLARS).unwrap();
        restore_and_repair(&mut world, &backup);
        world
    };
    check(history, "is cut from 2000 to 1700, and holds 2000");
}

#[test]
fn a_payout_before_every_ledger_has_made_its_statement_is_caught() {
    let history = |version| {
        let (mut world, _) = funded(version);
        win(&mut world);
        world.restore(&world.back_up(VENUE));
        world.pass(2);
        world.repair(FIRST, NO_LIMIT);
        world.operate(VENUE, Operation::SuspendLink { peer: SECOND }).unwrap();
        world.pass(100);
        assert_eq!(pay_out(&mut world, DOLLARS).is_ok(), version == Version::V4);
        world.repair(SECOND, NO_LIMIT);
        world
    };
    check_under(Version::V5, history, "a payout went ahead, and ledger 2 has made no statement");
}

/// The winner has been paid $300 that the venue has forgotten it won, and has released its lien.
fn with_a_shortfall(version: Version) -> World {
    let (mut world, lien) = funded(version);
    let backup = world.back_up(VENUE);
    win(&mut world);
    world.run(VENUE, &trader("winner"), Action::Release { lien, amount: None }).unwrap();
    pay_out(&mut world, DOLLARS).unwrap();
    restore_and_repair(&mut world, &backup);
    world
}

#[test]
fn a_lapsed_claim_that_goes_home_during_a_shortfall_is_caught() {
    let history = |version| {
        let mut world = with_a_shortfall(version);
        world.lock(&trader("other"), DOLLARS, 100, Span::seconds(20));
        world.pass(250);
        world
    };
    check(history, "the drop of a lapsed claim went ahead");
}

#[test]
fn a_price_in_doubt_excuses_no_charge_beyond_the_debt() {
    let mut world = with_a_shortfall(Version::CURRENT);
    world.unreported.push(COINS);
    world.pass(200);
    world.lock(&trader("winner"), COINS, 100, Span::hours(1));
    world.lock(&trader("payer"), DOLLARS, 1_000, Span::hours(1));
    world.pass(2);
    let [payer, debtor] = ["payer", "winner"].map(|name| trader(name).public());
    let charge = |whole| Operation::ChargeShortfalls {
        charges: vec![Charge { debtor, payer, value: Usd::whole(whole) }],
    };
    let too_much = world.venue.sign_operation(charge(400));
    world.operate(VENUE, charge(200)).unwrap();
    assert_eq!(world.tape.audit().violations, []);
    let is_charge = |it: &Event| *it == Event::Operated { operation: charge(200).into() };
    let record = world.tape.record_with(VENUE, is_charge);
    let proposal =
        record.block.commands.iter_mut().find(|it| it.command.action.operation().is_some());
    *proposal.unwrap() = too_much;
    for event in &mut record.effects.events {
        match event {
            Event::Operated { operation } => **operation = charge(400),
            Event::Cash { change, cash, reason: CashReason::Transfer { .. }, .. } => {
                *cash += *change;
                change.0 *= 2;
            }
            _ => {}
        }
    }
    let report = world.tape.audit();
    assert!(report.violations.iter().any(|it| it.detail.contains("is charged $400")), "{report}");
}

#[test]
fn a_repair_or_a_resumed_audit_excuses_no_late_close_of_another_bankrupt() {
    let mut world = long_and_short(Version::CURRENT, |_| {});
    let backup = world.back_up(FIRST);
    world.lock(&trader("other"), DOLLARS, 100, Span::hours(1));
    world.pass(2);
    restore_and_repair(&mut world, &backup);
    world.pass(100);
    let repaired = world.tape.records.len();
    world.marks[0] = Price::whole(80);
    world.pass(3);
    let close_at_the_mark = |tape: &mut crate::tape::Tape| change!(tape, VENUE, Event::Bankruptcy { anchors, .. } => anchors[0].price = Price::whole(80).into());
    let finding = "after its solvency ran out";
    catches(&world, Check::WrongLoss, finding, close_at_the_mark);
    close_at_the_mark(&mut world.tape);
    let report = resume_after(&world.tape, repaired);
    assert!(report.violations.iter().any(|it| it.detail.ends_with(finding)), "{report}");
}

#[test]
fn a_claim_that_stays_during_a_shortfall_is_due_no_seizure_until_a_breach() {
    for (live, is_seized) in [(5_000, false), (1_100, true)] {
        let (mut world, [long, short]) =
            (with_a_shortfall(Version::CURRENT), ["long", "short"].map(trader));
        world.lock(&long, DOLLARS, live, Span::hours(1));
        world.lock(&short, DOLLARS, 5_000, Span::hours(1));
        world.pass(250);
        world.trade(&long, &short, 100);
        // It bought at 92. This gain covers its fee, so it owes nothing at the lapse.
        world.marks[0] = Price::whole(93);
        world.lock(&long, DOLLARS, 100, Span::seconds(20));
        world.pass(163);
        world.marks[0] = Price::whole(84);
        world.pass(30);
        let seized = world
            .tape
            .events(VENUE)
            .any(|it| matches!(it, Event::Seizure { account, .. } if *account == long.public()));
        assert_eq!(seized, is_seized);
        for report in reports(&world) {
            assert_eq!(report.violations, []);
        }
    }
}

#[test]
fn a_debt_whose_lien_ended_before_the_repair_is_no_shortfall() {
    let mut world = World::found_with(Version::CURRENT, |_| ());
    world.fund(DOLLARS, 2_000);
    let [loser, winner] = ["loser", "winner"].map(trader);
    let ending = world.lock(&loser, COINS, 1_000, Span::seconds(20));
    let lasting = world.lock(&winner, DOLLARS, 5_000, Span::hours(1));
    world.pass(2);
    win(&mut world);
    let backup = world.back_up(VENUE);
    // It wins most of the debt back and pays the rest, so the repair only gives it cash.
    world.trade(&loser, &winner, 100);
    world.marks[0] = Price::whole(98);
    world.pass(2);
    world.trade(&winner, &loser, 100);
    world.run(VENUE, &loser, Action::Release { lien: ending, amount: None }).unwrap();
    world.pass(5);
    world.restore(&backup);
    world.pass(250);
    [FIRST, SECOND].into_iter().for_each(|ledger| world.repair(ledger, NO_LIMIT));
    world.run(VENUE, &winner, Action::Release { lien: lasting, amount: None }).unwrap();
    world.pass(5);
    for report in reports(&world) {
        assert_eq!(report.violations, []);
    }
}
