//! Bankruptcies, the fund's caps, and the pause while a sweep spans blocks.

use ledger::Rules;
use wire::FillKind::{Deleverage, Takeover};
use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::usual::*;

/// More bankrupt accounts than one block closes.
const CROWD: usize = 3_000;

#[test]
fn a_bankrupt_account_closes_where_its_solvency_ran_out() {
    let mut desk = usual().with_thin_long();
    desk.mark("60");
    let anchors = vec![Anchor { market: BTC, price: n("85") }];
    let figures = Figures {
        equity: n("-2530"),
        requirement: n("300"),
        debt: n("4000"),
        credit: n("1470"),
        cash: n("0"),
        cost: n("10000"),
        unrealised: n("-4000"),
        funding: n("0"),
        markets: vec![MarketFigures {
            market: BTC,
            price: n("60"),
            size: n("100"),
            maintenance_margin: n("0.05"),
        }],
        assets: vec![AssetFigures {
            asset: USD,
            price: n("1"),
            claimed: n("1500"),
            haircut: n("0.02"),
            conversion_fee: n("0"),
        }],
    };
    let (account, figures) = (key('X'), Some(Box::new(figures)));
    let told = [
        Event::Breach { account, figures },
        Event::Bankruptcy { account, shortfall: n("2500"), anchors },
    ];
    assert_eq!(desk.events[1..3], told);
    assert_eq!(desk.trades(), [(Deleverage, n("100"), n("85"))]);
    assert_eq!(
        (desk.solvency('X'), desk.risk().fund_value, desk.risk().pause),
        (n("0"), n("0"), None)
    );
}

#[test]
fn accounts_close_in_the_order_that_they_run_out() {
    let mut desk = usual();
    desk.join(&[('A', USD, "3000"), ('B', USD, "1200"), ('C', USD, "2000"), ('S', USD, "100000")]);
    "ABC".chars().for_each(|long| desk.cross(long, 'S', "100"));
    desk.mark("60");
    assert_eq!(desk.trades(), ["88", "80", "70"].map(|price| (Deleverage, n("100"), n(price))));
}

#[test]
fn a_ring_that_rolls_its_longs_at_the_top_takes_less_than_the_funds_cap() {
    let mut desk = usual();
    desk.fund_pool(USD, "1000000");
    desk.join(&[('F', USD, "1650000"), ('S', USD, "6600000"), ('L', USD, "1854000")]);
    desk.cross('F', 'S', "150000");
    desk.mark("120");
    desk.cross('L', 'F', "150000");
    desk.mark("100");
    let trades =
        [(Takeover, n("929.022"), n("107.64")), (Deleverage, n("149070.978"), n("107.64"))];
    assert_eq!(desk.trades(), trades);
    assert_eq!(desk.risk().fund_value, n::<Usd>("1000000") - n("7097.72808"));
}

#[test]
fn a_tiny_price_leaves_no_debt() {
    let mut desk = usual_with(1, |it| (it.markets[0].tick, it.markets[0].lot) = (Price(1), n("1")));
    desk.mark("0.0002");
    desk.join(&[('X', USD, "2060"), ('S', USD, "100000")]);
    desk.cross('X', 'S', "100000000");
    desk.mark("0.00015");
    assert_eq!((desk.solvency('X'), desk.margin('S').cash), (n("0"), n("2060")));
}

#[test]
fn an_unhedged_holder_pays_before_a_hedger() {
    let mut desk = usual();
    desk.join(&[('X', USD, "1500"), ('H', USD, "2500"), ('U', USD, "1500"), ('R', USD, "1000000")]);
    desk.cross('X', 'H', "100");
    desk.cross('R', 'U', "100");
    desk.cross_in(SOL, 'H', 'R', "100");
    desk.report_marks(&["60", "60"]);
    assert_eq!(['H', 'U'].map(|it| desk.solvency(it)), ["2500", "3000"].map(n));
}

#[test]
fn an_unhedged_holder_is_found_behind_many_hedgers() {
    let mut desk = usual();
    desk.join(&[('X', USD, "1500"), ('R', USD, "1000000")]);
    for hedger in ('a'..).take(40) {
        desk.lock(hedger, USD, "250");
        desk.cross('R', hedger, "10");
        desk.cross_in(SOL, hedger, 'R', "10");
    }
    desk.lock('U', USD, "1500");
    desk.cross('X', 'U', "100");
    desk.report_marks(&["60", "60"]);
    assert_eq!(
        (desk.trades(), desk.position('U')),
        (vec![(Deleverage, n("100"), n("85"))], n("0"))
    );
}

#[test]
fn a_hedge_with_one_leg_held_loses_the_other() {
    let mut desk = usual();
    desk.join(&[('H', USD, "2500"), ('S', USD, "10000"), ('R', USD, "1000000")]);
    desk.cross('H', 'S', "100");
    desk.cross_in(SOL, 'R', 'H', "100");
    desk.report_marks(&["55", "45"]);
    assert_eq!(desk.trades(), [(Deleverage, n("100"), n("75"))]);
    desk.wait(Span::seconds(62));
    assert_eq!(['H', 'S'].map(|it| desk.solvency(it)), ["5500", "12500"].map(n));
}

#[test]
fn only_a_fall_in_collateral_leaves_a_payer_in_debt() {
    let mut desk = usual();
    desk.join(&[('H', FERRO, "10000"), ('R', USD, "1000000"), ('X', USD, "1200")]);
    (0..7).for_each(|_| hand_over(&mut desk, 'H', 'R', 1_000));
    desk.cross('X', 'H', "100");
    desk.prices[FERRO.index()] = n("0.55");
    desk.mark("60");
    assert_eq!(['H', 'X'].map(|it| desk.solvency(it)), ["-437.5", "0"].map(n));
}

#[test]
fn a_debtor_without_positions_holds_nothing_up() {
    let mut desk = usual();
    desk.fund_pool(USD, "10000");
    desk.join(&[('X', FERRO, "10000"), ('S', USD, "100000")]);
    desk.cross('X', 'S', "200");
    desk.mark("65");
    desk.cross('S', 'X', "200");
    desk.price(FERRO, "0.55");
    desk.mark("66");
    assert_eq!((desk.solvency('X'), desk.risk().pause), (n("-1637.5"), None));
    assert!(!desk.venue.has_work());
}

fn slide_in_24_markets(total_cap: Option<&str>) -> Desk {
    let mut desk = usual_with(24, |_| {});
    desk.fund_pool(USD, "100000");
    total_cap.map(|total| desk.operate(Operation::SetFundCap { total: n(total) }).unwrap());
    desk.lock('S', USD, "1000000");
    for (market, long) in (0..24).map(MarketId).zip('a'..) {
        desk.lock(long, USD, "2600");
        desk.cross_in(market, long, 'S', "200");
    }
    desk.report_marks(&["88"; 24]);
    desk.finish_work();
    desk
}

fn held_by_fund(desk: &Desk) -> Usd {
    desk.account_of(Key::FUND).positions.iter().map(|it| it.cost).sum()
}

#[test]
fn takeovers_in_all_markets_together_risk_half_of_the_fund() {
    let mut desk = slide_in_24_markets(None);
    assert_eq!(held_by_fund(&desk), n("49999.928"));
    desk.wait(minutes(2));
    desk.report_marks(&["45"; 24]);
    assert_eq!(desk.risk().fund_value, n("75568.217"));

    let mut desk = slide_in_24_markets(Some("0.15"));
    assert_eq!((held_by_fund(&desk), desk.listings().fund_total_cap), (n("14999.952"), n("0.15")));
    assert_eq!(code(desk.operate(Operation::SetFundCap { total: n("1.01") })), "invalid");
}

#[test]
fn what_the_fund_still_holds_counts_against_the_next_hours_caps() {
    let mut desk = usual().with_thin_long();
    desk.fund_pool(USD, "43000");
    desk.mark("86");
    assert_eq!(desk.trades()[0], (Takeover, n("50"), n("86")));
    desk.wait(Span::hours(1));
    desk.lock('Y', USD, "1000");
    desk.cross('Y', 'S', "100");
    desk.mark("77");
    assert_eq!(desk.trades(), [(Deleverage, n("100"), n("77"))]);
}

#[test]
fn a_sweep_that_spans_blocks_pauses_fills_releases_and_payouts_but_not_cancels() {
    let mut desk = usual().with_crowd(CROWD * 3, "150");
    desk.fund_pool(USD, "1000");
    desk.join(&[('W', USD, "10000"), ('L', USD, "10000")]);
    hand_over(&mut desk, 'L', 'W', 1_000);
    let quote = |side, price| NewOrder { market: SOL, ..limit(side, "1", price) };
    desk.place('L', quote(Sell, "100")).unwrap();
    let (order, ..) = desk.place('W', quote(Buy, "90")).unwrap();
    let lien = desk.account('W').claims[0].lien;

    desk.marks[0] = n("60");
    let actions = [
        place(quote(Buy, "100")),
        Action::Release { lien, amount: Some(n("1")) },
        Action::Payout { asset: USD, value: n("1000"), cut_max: Rate::ONE },
        trade([Instruction::Cancel { order: OrderRef::Id(order) }]),
    ];
    let codes = |desk: &mut Desk| {
        let outcomes = desk.block_after(PACE, actions.clone().map(|it| (key('W'), it)).to_vec());
        let traded = |it: &Outcome| matches!(it, Ok(Done::Traded { .. }));
        Vec::from_iter(
            outcomes.into_iter().map(|it| if traded(&it) { code(placed(it)) } else { code(it) }),
        )
    };
    assert_eq!(codes(&mut desk), ["market_busy", "market_busy", "market_busy", "ok"]);
    assert!(desk.events.contains(&Event::Paused { pause: Some(Pause::Sweep) }));
    assert_eq!(desk.risk().breaches as usize, CROWD * 3, "all are found in the price's block");
    assert_eq!(desk.risk().deficit, n("0"));

    desk.finish_work();
    assert_eq!(codes(&mut desk), ["ok", "ok", "ok", "unknown_order"]);
    // `R` gains 15 on each contract, but 40 on the 1.176 that the fund took over.
    assert_eq!(desk.margin('R').balance, n("1350029.4"));
}

/// `A` has 5,000 FERRO, owes 3,000 and is long 25, so the jump that bankrupts the crowd only puts it in breach.
fn before_a_long_sweep() -> Desk {
    let mut desk = usual().with_crowd(CROWD * 3, "150");
    desk.lock('A', FERRO, "5000");
    (0..3).for_each(|_| hand_over(&mut desk, 'A', 'R', 1_000));
    desk.cross('A', 'R', "25");
    desk
}

/// Runs blocks until the crowd has paid, which is well before the sweep ends.
fn seize_the_crowd(desk: &mut Desk) {
    desk.allowance = 1_024;
    while desk.risk().seizures < 3 * CROWD as u64 {
        desk.block_after(Span::millis(1), vec![]);
    }
    desk.block_after(Span::millis(1), vec![]);
    assert_eq!(desk.risk().pause, Some(Pause::Sweep));
}

#[test]
fn debts_are_seized_during_a_sweep_which_still_closes_each_account_where_it_ran_out() {
    let mut desk = before_a_long_sweep();
    desk.mark("60");
    seize_the_crowd(&mut desk);
    assert_eq!((desk.margin('A').balance, desk.position('A')), (n("-1000"), n("25")));

    desk.venue = reload(&desk.venue);
    desk.finish_work();
    assert_eq!(desk.risk().seizures, 3 * CROWD as u64 + 1);
    assert_eq!((desk.solvency('\u{10000}'), desk.risk().deficit), (n("0"), n("0")));
}

#[test]
fn what_is_locked_during_a_sweep_does_not_pay_at_a_price_that_has_fallen_since() {
    for (price, owed, left) in [("1", "1000", "6923.076923"), ("0.7", "4000", "4139.194139")] {
        let mut desk = before_a_long_sweep();
        let asset = Asset { haircut: n("0.7"), ..desk.deployment.assets[FERRO.index()].clone() };
        desk.operate(Operation::SetAsset { asset }).unwrap();
        desk.allowance = 1;
        desk.mark("60");
        desk.report_price(FERRO, price);
        desk.lock('A', FERRO, "5000");
        seize_the_crowd(&mut desk);
        assert_eq!(-desk.margin('A').balance, n(owed));
        desk.finish_work();
        assert_eq!(desk.claimed('A'), n(left));
    }
}

#[test]
fn units_that_were_locked_after_a_fall_pay_nothing_until_the_sweep_has_cut_the_debt() {
    let mut desk = usual().with_crowd(CROWD * 3, "120").with_thin_long();
    desk.report_price(FERRO, "0.05");
    desk.lock('X', FERRO, "10000");
    desk.report_marks(&["60"]);
    seize_the_crowd(&mut desk);
    assert_eq!(desk.account('X').seizures, []);
}

#[test]
fn a_hedger_whose_collateral_is_seized_during_a_sweep_is_still_a_hedger() {
    // The move gives `H` 4,000 on its short, and takes 4,387.50 off its collateral.
    let mut desk = usual().with_crowd(CROWD * 3, "120");
    desk.join(&[
        ('H', FERRO, "10000"),
        ('X', USD, "1500"),
        ('U', USD, "100000"),
        ('W', USD, "100000"),
    ]);
    (0..6).for_each(|_| hand_over(&mut desk, 'H', 'W', 1_000));
    desk.cross_in(SOL, 'X', 'H', "100");
    desk.cross_in(SOL, 'W', 'U', "100");
    let asset = Asset { haircut: n("0.7"), ..desk.deployment.assets[FERRO.index()].clone() };
    desk.prices[FERRO.index()] = n("0.55");
    desk.report_marks(&["60", "60"]);
    desk.operate(Operation::SetAsset { asset }).unwrap();
    desk.lock('H', USD, "1");
    seize_the_crowd(&mut desk);
    assert_eq!(desk.margin('H').balance, n("0"));
    desk.finish_work();
    assert_eq!(desk.account('H').positions[0].size, n("-100"));
}

#[test]
fn marks_stand_still_until_a_sweep_ends() {
    let mut desk = usual().with_crowd(CROWD, "150");
    desk.mark("60");
    let mut paused = 0;
    while desk.risk().pause.is_some() {
        assert_eq!(desk.btc(), (n("60"), None));
        paused += 1;
        desk.report_marks(&[["62", "61"][paused % 2]]);
    }
    assert_eq!(desk.events[0], Event::Paused { pause: None });
    assert_eq!((desk.btc().0, paused > 1), (desk.marks[0], true));
    assert_eq!((desk.risk().positions, desk.margin('R').cash), (0, n("450000")));
}

#[test]
fn a_halt_in_the_middle_of_a_sweep_does_not_stop_it() {
    let mut desk = usual().with_crowd(CROWD, "150");
    desk.mark("60");
    desk.set_status(BTC, MarketStatus::Halted);
    assert!(desk.risk().positions > 0);
    desk.finish_work();
    assert_eq!((desk.risk().positions, desk.risk().fund_value), (0, n("0")));
}

#[test]
fn a_top_up_that_arrives_during_a_sweep_saves_its_owner() {
    let mut desk = usual().with_crowd(CROWD, "120").with_thin_long();
    desk.mark("60");
    desk.lock('X', USD, "5000");
    desk.finish_work();
    assert_eq!((desk.position('X'), desk.risk().positions), (n("100"), 2));
}

#[test]
fn only_a_jump_in_what_very_many_hold_is_searched_across_blocks() {
    let mut desk = usual().with_crowd(90_000, "140");
    desk.join(&[('X', USD, "1500"), ('S', USD, "100000")]);
    desk.cross_in(SOL, 'X', 'S', "100");
    desk.report_marks(&["96", "60"]);
    assert_eq!((desk.trades(), desk.risk().pause), (vec![(Deleverage, n("100"), n("85"))], None));

    desk.finish_work();
    desk.lock('Y', USD, "1100");
    desk.cross('S', 'Y', "100");
    desk.report_marks(&["110"]);
    assert_eq!((desk.trades(), desk.risk().pause), (vec![], Some(Pause::Sweep)));
    let mut restarted = desk.clone();
    restarted.venue = reload(&desk.venue);
    for desk in [&mut desk, &mut restarted] {
        let mut trades = vec![];
        while desk.risk().pause.is_some() {
            assert!(desk.work.background <= desk.allowance + 16, "{}", desk.work.background);
            trades.extend(desk.trades());
            desk.block_after(Span::millis(1), vec![]);
        }
        assert_eq!(trades, [(Deleverage, n("10"), n("107")); 10]);
    }
    assert!(encode(&desk.venue) == encode(&restarted.venue));
}

#[test]
fn a_restored_venue_moves_no_mark_and_no_money_while_it_is_held() {
    let mut desk = usual().with_thin_long();
    desk.closed = true;
    desk.mark("60");
    let old = Event::Doubt { of: Priced::Market { market: BTC }, doubt: Some(Doubt::Old) };
    assert_eq!(desk.events, [Event::Paused { pause: Some(Pause::Restored) }, old]);
    let (lien, refusal) =
        (desk.account('S').claims[0].lien, Refusal::Paused { pause: Pause::Restored });
    assert_eq!(desk.release('S', lien, Some("1")), Err(refusal));
    assert!(!desk.venue.has_work());
    desk.closed = false;
    desk.tick();
    assert_eq!(desk.trades(), [(Deleverage, n("100"), n("85"))]);
}

#[test]
fn liquidations_are_free_for_an_hour_after_stricter_terms() {
    let mut desk = usual();
    desk.join(&[('X', USD, "10500"), ('M', USD, "1000000")]);
    desk.cross('X', 'M', "1000");
    desk.mark("99");
    desk.place('M', limit(Buy, "1000", "99")).unwrap();
    let Deployment { markets, assets, .. } = desk.deployment.clone();
    let market =
        Market { initial_margin: n("0.2"), maintenance_margin: n("0.1"), ..markets[0].clone() };
    let asset = Asset { haircut: Rate::ONE, ..assets[0].clone() };
    for stricter in [Operation::SetMarket { market }, Operation::SetAsset { asset }] {
        let mut desk = desk.clone();
        desk.operate(stricter).unwrap();
        desk.tick();
        assert_eq!((desk.position('X'), desk.risk().fund_balance), (n("0"), n("0")));
    }

    let asset = Asset { haircut: n("0.21"), ..assets[FERRO.index()].clone() };
    desk.operate(Operation::SetAsset { asset }).unwrap();
    desk.place('M', limit(Buy, "1000", "94")).unwrap();
    desk.instruct('M', Instruction::CancelAll { market: None }).unwrap();
    desk.wait(Span::hours(1));
    desk.place('M', limit(Buy, "1000", "94")).unwrap();
    desk.mark("94");
    assert_eq!(desk.risk().fund_balance, n("940"));
}

#[test]
fn a_debt_that_only_the_rest_of_the_move_would_clear_still_lowers_the_funds_cap() {
    let mut desk = usual();
    desk.fund_pool(USD, "10000");
    desk.join(&[('H', FERRO, "10000"), ('S', USD, "1100"), ('W', USD, "100000")]);
    (0..5).for_each(|_| hand_over(&mut desk, 'H', 'W', 1_000));
    desk.cross('H', 'S', "100");
    desk.set_status(BTC, MarketStatus::Halted);
    desk.price(FERRO, "0.1");
    assert_eq!(desk.risk().fund_value, n("5975"));

    // `H` would be solvent at 150, but `S` runs out at 111, give or take its funding.
    desk.operate(Operation::Delist { market: BTC, price: n("150") }).unwrap();
    desk.tick();
    assert_eq!(desk.trades()[0], (Takeover, n("5.382"), n("110.999655")));
}

#[test]
fn a_debt_that_a_move_clears_is_gone_when_its_sweep_ends() {
    let mut desk = usual();
    desk.fund_pool(USD, "10000");
    desk.join(&[('H', FERRO, "10000"), ('W', USD, "100000")]);
    (0..5).for_each(|_| hand_over(&mut desk, 'H', 'W', 1_000));
    desk.cross('H', 'W', "100");
    desk.report_marks(&["1000"]);
    desk.price(FERRO, "0.1");
    let before = desk.risk().fund_value;
    desk.allowance = 1;
    desk.report_marks(&["199"]);
    assert_eq!(desk.risk().fund_value - before, n("4025"));
}

#[test]
fn a_partly_hedged_winner_gives_all_that_it_can_before_a_hedger_pays() {
    let mut desk = usual();
    desk.join(&[('X', USD, "6000"), ('Y', USD, "6300"), ('R', USD, "10000000")]);
    desk.join(&[('P', USD, "100000"), ('H', USD, "22000")]);
    desk.cross('X', 'P', "400");
    desk.cross('Y', 'P', "350");
    desk.cross('R', 'P', "250");
    desk.cross('R', 'H', "1000");
    desk.cross_in(SOL, 'P', 'R', "650");
    desk.cross_in(SOL, 'H', 'R', "1000");
    // The move gives `P` 10,500. The positions of `X` and `Y` cost it 6,000 and 4,200.
    desk.report_marks(&["70", "70"]);
    assert_eq!((desk.position('P'), desk.margin('P').balance), (n("-250"), n("300")));
    assert_eq!((desk.position('H'), desk.margin('H').balance), (n("-1000"), n("0")));
}

#[test]
fn a_sweep_that_begins_with_funding_and_spans_blocks_leaves_no_debt() {
    let desk = usual_with(2, |it| it.venue.settlement_interval = minutes(1));
    let mut desk = desk.with_crowd(CROWD, "150");
    desk.wait(desk.listings().next_settlement.since(desk.now.after(PACE)));
    desk.allowance = 1;
    desk.report_marks(&["80"]);
    assert!(desk.events.iter().any(|it| matches!(it, Event::Funding { .. })));
    assert_eq!(desk.risk().pause, Some(Pause::Sweep));
    (desk.venue, desk.allowance) = (reload(&desk.venue), 1_024);
    desk.finish_work();
    assert_eq!((desk.position('R'), desk.risk().deficit), (n("0"), n("0")));
}

/// What `A` has in cash after a long sweep, in which its long is closed at 77.5 against a bankrupt's winning short.
fn cash_after_a_loss_is_cut(locked: &str) -> Usd {
    let mut desk = usual().with_crowd(CROWD * 3, "120");
    desk.join(&[('A', FERRO, locked), ('X', USD, "4500"), ('S', USD, "100000")]);
    desk.cross('X', 'S', "300");
    desk.cross_in(SOL, 'A', 'X', "100");
    desk.report_marks(&["60", "60"]);
    assert_eq!(desk.risk().pause, Some(Pause::Sweep));
    desk.finish_work();
    assert!(desk.account('A').positions.iter().all(|it| it.size < n("1")));
    desk.margin('A').cash
}

#[test]
fn a_long_sweep_seizes_no_loss_that_it_then_cancels() {
    assert_eq!(cash_after_a_loss_is_cut("5000"), n("-2250"));
}

#[test]
fn a_long_sweep_seizes_no_more_than_the_loss_of_a_bankrupt_that_it_saves() {
    assert!(cash_after_a_loss_is_cut("4000") <= Usd::ZERO, "more was seized than was lost");
}

#[test]
fn a_long_sweep_seizes_no_loss_that_it_then_cancels_from_an_account_with_a_lapse() {
    let mut desk = usual().with_overtime().with_crowd(CROWD * 3, "120");
    let lien = desk.lock_for('A', FERRO, "5000", minutes(46));
    desk.join(&[('X', USD, "4500"), ('S', USD, "100000")]);
    desk.cross('X', 'S', "300");
    desk.cross_in(SOL, 'A', 'X', "100");
    desk.wait(Span::seconds(16 * 60 - 2));
    desk.allowance = 1;
    desk.report_marks(&["60", "60"]);
    (0..20).for_each(|_| desk.tick());
    assert_eq!(desk.risk().pause, Some(Pause::Sweep));
    desk.allowance = 64;
    desk.finish_work();
    let taken: Amount = seized(&desk).iter().filter(|it| it.0 == lien).map(|it| it.1).sum();
    // These units pay its loss of 2,250.
    assert!(taken <= n("2308"), "more was seized than was lost");
}
