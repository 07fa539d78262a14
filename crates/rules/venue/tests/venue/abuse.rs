//! What a minority of reporters, colluding traders or one sick ledger must not be able to do.

use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;

/// One block in which the reporters in these seats give these marks for `BTC`, and no others speak.
fn quote(desk: &mut Desk, after: Span, marks: &[(usize, &str)]) {
    desk.reporting = false;
    let report = |(seat, mark): &(usize, &str)| {
        let mut their = desk.clone();
        their.marks[BTC.index()] = n(mark);
        (desk.deployment.venue.reporters[*seat], their.report())
    };
    let reports = marks.iter().map(report).collect();
    desk.block_after(after, reports);
}

/// `BTC` goes to `mark` while the prices of `SOL` and `ETH` are too old.
fn mark_with_dead_feeds(desk: &mut Desk, mark: &str) {
    desk.dead_feeds = true;
    desk.wait(Span::seconds(11));
    desk.mark(mark);
}

#[test]
fn two_reporters_cannot_set_a_price_by_being_first_after_a_restart() {
    for lie in ["1", "1000"] {
        let mut desk = Desk::long(USD, "10000", "1000");
        let btc = |desk: &Desk| (desk.listings().markets[0].mark, desk.listings().markets[0].fresh);
        quote(&mut desk, minutes(1), &[(3, lie), (4, lie), (0, "101")]);
        assert_eq!(btc(&desk), (Some(n("100")), false));
        quote(&mut desk, PACE, &[(1, "101")]);
        assert_eq!(btc(&desk), (Some(n("100")), false));
        quote(&mut desk, PACE, &[(2, "101")]);
        assert_eq!((btc(&desk), desk.position('A')), ((Some(n("101")), true), n("1000")));
    }
}

#[test]
fn a_reporter_is_listed_as_silent_once_its_last_report_is_too_old() {
    let mut desk = Desk::new();
    let silent = |desk: &Desk| {
        let Ok(View::Reporters(all)) = desk.query(Query::Reporters) else { panic!() };
        Vec::from_iter(all.iter().map(|it| it.silent))
    };
    let age_max = desk.deployment.venue.price_age_max;
    quote(&mut desk, PACE, &[(0, "100"), (1, "100"), (2, "100"), (3, "100")]);
    quote(&mut desk, Span(age_max.0 / 2), &[(0, "100"), (1, "100"), (2, "100")]);
    assert_eq!(silent(&desk), [false, false, false, false, true]);
    quote(&mut desk, age_max, &[(0, "100"), (1, "100"), (4, "100")]);
    quote(&mut desk, PACE, &[]);
    assert_eq!(silent(&desk), [false, false, true, true, false]);
}

#[test]
fn three_reporters_within_one_percent_are_enough() {
    let mut desk = Desk::new();
    quote(&mut desk, minutes(1), &[(0, "100"), (1, "100.5"), (2, "101")]);
    assert_eq!(desk.listings().markets[0].mark, Some(n("100.5")));
    quote(&mut desk, PACE, &[(1, "101"), (2, "101.000001")]);
    assert_eq!(desk.listings().markets[0].mark, Some(n("100.5")));
}

#[test]
fn dust_with_a_dead_price_does_not_hold_off_liquidation() {
    let mut desk = Desk::long(USD, "6000", "1000");
    desk.lock('A', ETH, "0.000001");
    desk.cross_in(SOL, 'A', 'B', "0.1");
    mark_with_dead_feeds(&mut desk, "95");
    assert_eq!(desk.trades(), [(FillKind::Deleverage, n("1000"), n("95"))]);
}

#[test]
fn a_hedged_trader_is_not_liquidated_on_half_its_prices() {
    let mut desk = Desk::long(USD, "11000", "1000");
    desk.cross_in(SOL, 'B', 'A', "1000");
    desk.marks[SOL.index()] = n("90");
    mark_with_dead_feeds(&mut desk, "90");
    assert_eq!((desk.trades(), desk.claimed('A')), (vec![], n("11000")));
    desk.dead_feeds = false;
    desk.tick();
    assert_eq!((desk.position('A'), desk.margin('A').equity), (n("1000"), n("10780")));
}

#[test]
fn dust_in_the_pool_with_a_dead_price_does_not_stop_payouts() {
    let mut desk = Desk::new();
    desk.fund_pool(USD, "5000");
    desk.fund_pool(ETH, "0.000001");
    desk.lock('A', USD, "5000");
    desk.lose('A', 1_000);
    mark_with_dead_feeds(&mut desk, "100");
    let pay = |desk: &Desk| code(desk.clone().payout('B', USD, "1000", "0"));
    assert_eq!(pay(&desk), "ok");

    // Once that asset is all that keeps the fund above zero, its price matters.
    desk.dead_feeds = false;
    desk.fund_pool(ETH, "10");
    let to = SecretKey::from_phrase("operator").public();
    // The debtor's lien expires unseized, which costs the fund 1,000.
    desk.block_after(Span::hours(25), vec![]);
    desk.operate(Operation::DrawFund { asset: USD, value: n("4000.01"), to }).unwrap();
    mark_with_dead_feeds(&mut desk, "100");
    let refusal =
        Refusal::PriceInDoubt { name: desk.deployment.assets[1].name.clone(), doubt: Doubt::Old };
    assert_eq!(desk.payout('B', USD, "1000", "0"), Err(refusal));
}

#[test]
fn a_liquidation_fee_never_leaves_a_debt() {
    let mut desk = Desk::long(USD, "5200", "1000");
    desk.lock('C', USD, "100000");
    for bidder in ['B', 'C'] {
        desk.place(bidder, limit(Buy, "500", "94.8")).unwrap();
    }
    desk.mark("97");
    assert_eq!(desk.trades(), [(FillKind::Liquidation, n("500"), n("94.8")); 2]);
    desk.finish_work();
    assert_eq!((desk.margin('A').equity, desk.risk().fund_balance), (n("0"), n("0")));
}

#[test]
fn a_position_that_lost_nothing_cannot_pass_a_shortfall_to_the_fund() {
    let mut desk = Desk::long(USD, "11000", "1000");
    desk.lock('C', USD, "100000");
    desk.cross_in(SOL, 'A', 'C', "1000");
    desk.mark("80");
    assert_eq!((desk.margin('B').cash, desk.risk().fund_value), (n("11000"), n("0")));
}

#[test]
fn colluders_gain_nothing_by_passing_a_position_through_the_fund() {
    let fees = |it: &mut Deployment| {
        (it.markets[0].taker_fee, it.markets[0].maker_fee) = (n("0.00045"), n("0.00015"));
    };
    for bid in ["99", "99.92", "99.93"] {
        let mut desk = Desk::with(fees);
        desk.fund_pool(USD, "2000000");
        let mut desk = desk.with_long(USD, "10000", "1000", minutes(46));
        desk.wait(minutes(16));
        assert_eq!(desk.account_of(Key::FUND).positions[0].size, n("1000"));
        desk.place('B', limit(Buy, "1000", bid)).unwrap();
        desk.tick();
        assert!(desk.risk().fund_value >= n("2000000"), "{bid}: {}", desk.risk().fund_value);
        assert_eq!(desk.position('B') == Size::ZERO, bid == "99.93");
    }
}

#[test]
fn a_small_dead_ledger_costs_no_more_than_it_holds_however_prices_move() {
    let mut desk = Desk::long(USD, "5000000", "100000");
    desk.shadow = None;
    desk.fund_pool(USD, "5000");
    desk.lock('C', USD, "5000");
    desk.lose('C', 1_000);
    for trader in ('\u{1000}'..).take(1_000) {
        desk.queue_lock(key(trader), USD2, n("1"), DAY);
    }
    desk.tick();
    desk.set_link(USD2, false);
    let payout = Action::Payout { asset: USD, value: n("100"), cut_max: Rate::ZERO };
    assert_eq!(code(desk.block_after(Span(1), vec![(key('B'), payout)]).remove(0)), "ok");
    desk.finish_work();
    desk.block_after(Span::millis(99), vec![]);
    desk.marks[0] = n("99");
    desk.block_after(Span::millis(1), vec![]);
    assert_eq!((desk.listings().markets[0].mark, desk.risk().deficit), (Some(n("99")), n("0")));
}

#[test]
fn orders_that_reserve_no_margin_cannot_fill_the_venue_for_nothing() {
    let mut desk = Desk::new();
    let lien = desk.lock('A', USD, "30");
    let stop =
        NewOrder { trigger: Some(Trigger::Stop { mark: n("50") }), ..market_order(Sell, "1") };
    let outcomes = desk.block_after(PACE, vec![(key('A'), place(stop)); 300]);
    assert_eq!(code(placed(outcomes[200].clone())), "margin_short");
    assert_eq!(desk.risk().open_orders, 200);
    assert_eq!(code(desk.release('A', lien, Some("0.01"))), "margin_short");
}

#[test]
fn a_ledger_that_proves_the_last_height_stops_nobody_else() {
    let mut desk = Desk::new();
    desk.shadow = None;
    let lien = desk.lock_for('A', USD, "100", minutes(46));
    desk.wait(Span::seconds(16 * 60 - 1));
    for _ in 0..2_000 {
        desk.queue_lock(key('A'), USD2, n("1"), DAY);
    }
    desk.set_link(USD2, false);
    desk.peers[3].bound.proven = Height(u64::MAX);
    desk.wait(Span::seconds(2));
    desk.finish_work();
    assert_eq!((desk.claimed('A'), desk.dropped(lien)), (n("0"), n("100")));
}

#[test]
fn nobody_is_paid_in_full_against_liens_that_are_about_to_be_written_off() {
    let mut desk = Desk::new();
    desk.shadow = None;
    desk.fund_pool(USD, "1000");
    for _ in 0..2_000 {
        desk.queue_lock(key('C'), USD2, n("1"), Span::hours(1));
    }
    desk.lock_for('A', USD2, "20000", Span::hours(1));
    desk.lose('A', 4_000);
    let payout = Action::Payout { asset: USD, value: n("1000"), cut_max: Rate::ZERO };
    let raced = desk.block_after(Span::hours(2), vec![(key('B'), payout)]).remove(0);
    assert_eq!(code(raced), "backlogged");
    desk.finish_work();
    let winner = desk.account('B');
    assert_eq!((winner.margin.cash, winner.written_down), (n("1000"), n("3000")));
}
