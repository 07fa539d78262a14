//! A due stop gets its try before a liquidation, which spares the stops on whatever it leaves open.

use ledger::Rules;
use wire::FillKind::{Liquidation, Order};
use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::stops::{reducing, stop};
use crate::usual::*;

fn sell_stop(mark: &str, size: &str) -> NewOrder {
    let kind = OrderKind::Market { slippage: STOP_SLIPPAGE };
    stop(mark, reducing(NewOrder::new(BTC, Sell, n(size), kind)))
}

fn in_sol(order: NewOrder) -> NewOrder {
    NewOrder { market: SOL, ..order }
}

/// `A` is long 1,000 on 5,200, so it is in breach at 97, deep in it at 96, and bankrupt under 94.8.
fn long() -> Desk {
    usual_at_high_leverage().with_long(USD, "5200", "1000", DAY)
}

/// `A` is also long 10 of SOL, with a stop at 99.
fn long_in_two_markets() -> Desk {
    let mut desk = usual_at_high_leverage().with_long(USD, "11000", "2000", DAY);
    desk.cross_in(SOL, 'A', 'B', "10");
    desk.place('A', in_sol(sell_stop("99", "10"))).unwrap();
    desk
}

#[test]
fn one_jump_past_a_stop_and_a_breach_fills_the_stop() {
    let unflagged = NewOrder { reduce_only: false, ..sell_stop("99", "1000") };
    for order in [sell_stop("99", "1000"), unflagged] {
        for (mark, bid) in [("97", "95.5"), ("96", "95.5")] {
            let mut desk = long();
            desk.place('A', order).unwrap();
            desk.place('B', limit(Buy, "1000", bid)).unwrap();
            desk.report_marks(&[mark]);
            assert_eq!(desk.trades(), [(Order, n("1000"), n(bid))]);
        }
    }
}

#[test]
fn a_jump_to_bankruptcy_is_swept_before_any_stop() {
    let mut desk = long();
    desk.place('A', sell_stop("99", "1000")).unwrap();
    desk.place('B', limit(Buy, "1000", "94")).unwrap();
    desk.mark("94");
    assert_eq!((desk.position('A'), desk.account('A').orders), (n("0"), vec![]));
    assert_eq!(desk.account('B').orders.len(), 1, "the bid was not met");
}

#[test]
fn a_stop_that_was_tried_a_moment_ago_is_tried_again_before_a_liquidation() {
    let mut desk = long();
    let soon = Span::millis(25);
    desk.mark("98");
    desk.block_after(soon, vec![(key('A'), place(sell_stop("99", "1000")))]);
    desk.block_after(soon, vec![(key('B'), place(limit(Buy, "1000", "96")))]);
    assert_eq!(desk.order_changes('A'), [OrderChange::Triggered]);
    desk.marks[0] = n("97");
    desk.block_after(Span::millis(50), vec![]);
    assert_eq!(desk.trades(), [(Order, n("1000"), n("96"))]);
}

#[test]
fn a_stop_that_was_ahead_of_its_entry_is_tried_before_a_liquidation() {
    let mut desk = usual_at_high_leverage();
    desk.join(&[('A', USD, "5200"), ('B', USD, "1000000"), ('C', USD, "1000000")]);
    desk.place('A', limit(Buy, "1000", "100")).unwrap();
    desk.place('C', limit(Buy, "1000", "96")).unwrap();
    desk.place('A', sell_stop("100", "1000")).unwrap();
    desk.tick();
    desk.place('B', limit(Sell, "1000", "100")).unwrap();
    desk.report_marks(&["97"]);
    assert_eq!(desk.trades(), [(Order, n("1000"), n("96"))]);
}

#[test]
fn a_stop_that_cannot_fill_does_not_put_off_a_liquidation() {
    let mut desk = long();
    let kind = OrderKind::Market { slippage: n("0.001") };
    desk.place('A', NewOrder { kind, ..sell_stop("99", "1000") }).unwrap();
    desk.place('B', limit(Buy, "1000", "96")).unwrap();
    desk.report_marks(&["97"]);
    assert_eq!(desk.trades(), [(Liquidation, n("1000"), n("96"))]);
    desk.finish_work();
    assert_eq!(desk.risk().open_orders, 0);
}

#[test]
fn many_due_stops_in_one_market_leave_a_try_for_another() {
    let mut desk = long_in_two_markets();
    let order = stop("99", reducing(limit(Sell, "1", "99")));
    let order = NewOrder { kind: OrderKind::ImmediateOrCancel { price: n("99") }, ..order };
    desk.run('A', trade([Instruction::Place { order }; 100])).unwrap();
    desk.place('B', in_sol(limit(Buy, "10", "98"))).unwrap();
    desk.place('B', limit(Buy, "2000", "96.5")).unwrap();
    desk.report_marks(&["96.8", "98"]);
    assert_eq!(desk.trades(), [(Order, n("10"), n("98")), (Liquidation, n("400"), n("96.5"))]);
}

/// `A`'s stop has fired, and the only bid in BTC rests on a link that has just gone stale.
fn behind_a_spared_maker(mark: &str) -> Desk {
    let mut desk = long_in_two_markets();
    desk.lock('M', FERRO, "1000000");
    desk.place('M', limit(Buy, "2000", "96")).unwrap();
    desk.place('B', in_sol(limit(Buy, "10", "100"))).unwrap();
    desk.place('A', sell_stop("99", "2000")).unwrap();
    desk.set_link(FERRO, false);
    desk.report_marks(&["98"]);
    desk.report_marks(&[mark]);
    desk
}

#[test]
fn a_liquidation_waits_with_a_stop_for_a_spared_maker() {
    let mut desk = behind_a_spared_maker("96.8");
    desk.finish_work();
    desk.wait(Span::seconds(1));
    assert_eq!((desk.account('A').positions.len(), desk.risk().in_breach), (2, 1));
    desk.set_link(FERRO, true);
    desk.tick();
    assert_eq!(desk.trades(), [(Order, n("2000"), n("96"))]);
}

#[test]
fn the_wait_for_a_spared_maker_ends_when_its_link_stays_stale() {
    let mut desk = behind_a_spared_maker("96.8");
    desk.wait(Span::seconds(8));
    assert_eq!(desk.account('A').positions.len(), 1, "SOL has been sold");
}

#[test]
fn a_partial_liquidation_spares_stops_and_legs_and_cancels_other_orders() {
    let mut desk = long_in_two_markets();
    let bracket =
        Bracket { stop_loss: Some(n("96")), take_profit: Some(n("110")), slippage: STOP_SLIPPAGE };
    let options = OrderOptions { bracket: Some(bracket), ..OrderOptions::default() };
    desk.place('B', limit(Sell, "1", "100")).unwrap();
    desk.instruct('A', Instruction::place(limit(Buy, "2", "100"), options)).unwrap();
    desk.place('A', sell_stop("96", "2000")).unwrap();
    desk.place('A', reducing(limit(Sell, "1", "120"))).unwrap();
    desk.place('B', limit(Buy, "2000", "96.5")).unwrap();
    desk.report_marks(&["96.8"]);
    assert!(matches!(desk.trades()[..], [(Liquidation, ..)]));
    assert_eq!(desk.order_changes('A'), [OrderChange::Liquidation; 2]);
    let orders = desk.account('A').orders;
    assert!(orders.len() == 4 && orders.iter().all(|it| it.order.trigger.is_some()));

    desk.place('B', in_sol(limit(Buy, "10", "98"))).unwrap();
    desk.report_marks(&["96.8", "98"]);
    assert_eq!(desk.trades(), [(Order, n("10"), n("98"))]);
}

#[test]
fn a_spared_stop_that_rests_is_not_sold_twice_in_one_round() {
    // `A` and the short `S` are both in breach. `S`'s forced buy can meet `A`'s fired stop.
    let mut desk = usual_at_high_leverage();
    desk.join(&[('S', FERRO, "10000"), ('A', USD, "5200"), ('B', USD, "1000000")]);
    desk.cross('A', 'S', "1000");
    desk.place('A', stop("99", reducing(limit(Sell, "1000", "98.5")))).unwrap();
    desk.report_marks(&["98.4"]);
    desk.place('B', limit(Buy, "1000", "96")).unwrap();
    desk.cross_in(SOL, 'S', 'B', "500");
    desk.report_marks(&["97", "85"]);
    desk.finish_work();
    assert_eq!(desk.position('A'), n("0"));
}

#[test]
fn an_account_with_nothing_left_keeps_no_stops() {
    let mut desk = long();
    desk.place('A', in_sol(sell_stop("50", "1"))).unwrap();
    desk.mark("90");
    desk.finish_work();
    assert_eq!((desk.position('A'), desk.risk().open_orders), (n("0"), 0));
    assert!(!desk.venue.has_work());
}

#[test]
fn a_hopeless_stop_and_a_stale_link_that_no_bid_rests_on_put_off_no_liquidation() {
    let mut desk = long();
    let kind = OrderKind::ImmediateOrCancel { price: n("99") };
    desk.place('A', NewOrder { kind, ..sell_stop("99", "1") }).unwrap();
    desk.place('B', limit(Buy, "1000", "96")).unwrap();
    desk.set_link(FERRO, false);
    desk.report_marks(&["98"]);
    desk.report_marks(&["97"]);
    assert_eq!(desk.trades(), [(Liquidation, n("1000"), n("96"))]);
}

/// `A`'s position has 200 stops at 99, as it would after as many entries with brackets.
fn long_with_many_stops() -> Desk {
    let mut desk = long();
    let stops = trade([Instruction::Place { order: sell_stop("99", "5") }; 100]);
    (0..2).for_each(|_| _ = desk.run('A', stops.clone()).unwrap());
    desk
}

#[test]
fn all_of_many_stops_fill_before_a_liquidation() {
    let mut desk = long_with_many_stops();
    desk.place('B', limit(Buy, "1000", "95")).unwrap();
    desk.report_marks(&["96"]);
    assert_eq!(desk.trades(), [(Order, n("5"), n("95")); 200]);
}

#[test]
fn all_of_many_stops_that_found_no_bid_fill_before_a_liquidation() {
    let mut desk = long_with_many_stops();
    desk.report_marks(&["98"]);
    desk.finish_work();
    desk.block_after(Span::millis(50), vec![(key('B'), place(limit(Buy, "1000", "95")))]);
    desk.marks[0] = n("96");
    desk.block_after(Span::millis(50), vec![]);
    assert_eq!(desk.trades(), [(Order, n("5"), n("95")); 200]);
}

/// Returns the most steps in a block, and how many blocks it takes to close 2,000 accounts that each have
/// so many `stops` at this limit.
fn crash(stops: usize, price: &str) -> (u32, usize) {
    let mut desk = usual_at_high_leverage().with_crowd(2_000, "52");
    let kind = OrderKind::ImmediateOrCancel { price: n(price) };
    let order = NewOrder { kind, ..sell_stop("99", "10") };
    let action = trade(vec![Instruction::Place { order }; stops]);
    let crowd = ('\u{10000}'..).take(if stops > 0 { 2_000 } else { 0 });
    desk.block_after(PACE, crowd.map(|it| (key(it), action.clone())).collect());
    assert_eq!(desk.risk().open_orders as usize, 2_000 * stops);
    desk.place('R', limit(Buy, "20000", "96")).unwrap();
    desk.report_marks(&["97"]);
    let (mut most, mut blocks) = (desk.work.background, 1);
    while desk.position('R') != Size::ZERO && blocks < 5_000 {
        desk.block_after(Span::millis(1), vec![]);
        (most, blocks) = (most.max(desk.work.background), blocks + 1);
    }
    (most, blocks)
}

#[test]
fn stops_that_cannot_fill_do_not_hold_up_a_crashs_liquidations() {
    let (_, plain) = crash(0, "95");
    for (stops, price) in [(1, "95"), (1, "99"), (64, "99")] {
        let (steps, blocks) = crash(stops, price);
        println!("{stops} at {price}: {blocks} blocks for {plain}, of up to {steps} steps");
        assert!(steps < 1_200 && blocks <= 6 * plain);
    }
}

#[test]
fn a_stop_with_the_default_slippage_beats_a_liquidation_in_a_wide_band() {
    let mut desk = usual_with(2, |deployment| {
        let market = &mut deployment.markets[0];
        (market.band, market.maintenance_margin) = (n("0.1"), n("0.1"));
        market.initial_margin = n("0.2");
    })
    .with_long(USD, "2100", "100", DAY);
    desk.place('A', sell_stop("89", "100")).unwrap();
    desk.mark("94");
    desk.mark("90");
    desk.place('B', limit(Buy, "100", "83")).unwrap();
    desk.report_marks(&["87.5"]);
    let [(kind, ..)] = desk.trades()[..] else { panic!("nothing was closed") };
    assert!(kind == Order, "the stop lost to a liquidation");
}
