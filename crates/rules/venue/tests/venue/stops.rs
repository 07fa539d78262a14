//! A stop that has fired keeps working, and nobody's stops hold up another's.

use ledger::Rules;
use wire::OrderChange::*;
use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;

pub fn stop(mark: &str, order: NewOrder) -> NewOrder {
    NewOrder { trigger: Some(Trigger::Stop { mark: n(mark) }), ..order }
}

pub fn reducing(order: NewOrder) -> NewOrder {
    NewOrder { reduce_only: true, ..order }
}

fn sell(size: &str, kind: OrderKind) -> NewOrder {
    NewOrder::new(BTC, Sell, n(size), kind)
}

/// `A` is long 10, and the mark has jumped through its `order` to 90, where there is no bid.
fn after_a_gap(order: NewOrder) -> (Desk, OrderId) {
    let mut desk = Desk::long(USD, "10000", "10");
    let (id, ..) = desk.place('A', stop("99", order)).unwrap();
    desk.mark("90");
    assert_eq!((desk.order_changes('A'), desk.account('A').fired), (vec![Triggered], vec![id]));
    (desk, id)
}

#[test]
fn a_stop_that_fires_into_an_empty_book_fills_as_bids_come_back() {
    let kinds = [
        OrderKind::Market { slippage: n("0.01") },
        OrderKind::ImmediateOrCancel { price: n("89.5") },
        OrderKind::Limit { price: n("80") },
    ];
    for kind in kinds {
        let (mut desk, _) = after_a_gap(reducing(sell("10", kind)));
        desk.wait(minutes(1));
        assert!(!desk.venue.has_work() && desk.order_changes('A').is_empty());
        desk.place('B', limit(Buy, "4", "89.5")).unwrap();
        desk.tick();
        assert_eq!((desk.order_changes('A'), desk.position('A')), (vec![PartlyFilled], n("6")));
        desk.mark("100");
        desk.place('B', limit(Buy, "20", "99")).unwrap();
        desk.tick();
        assert_eq!((desk.order_changes('A'), desk.position('A')), (vec![Filled], n("0")));
        assert_eq!((desk.margin('A').cash, desk.account('A').orders), (n("-48"), vec![]));
    }
}

#[test]
fn a_fired_stop_keeps_to_its_slippage_from_the_mark_of_the_moment() {
    let (mut desk, _) = after_a_gap(sell("10", OrderKind::Market { slippage: n("0.01") }));
    desk.place('B', limit(Buy, "10", "88")).unwrap();
    desk.mark("88.89");
    assert_eq!(desk.position('A'), n("10"));
    desk.mark("88.88");
    assert_eq!(desk.trades(), [(FillKind::Order, n("10"), n("88"))]);
}

#[test]
fn a_fired_stop_ends_when_it_is_cancelled_or_its_position_is_gone() {
    let (mut desk, id) = after_a_gap(market_order(Sell, "10"));
    let mut cancelled = desk.clone();
    cancelled.instruct('A', Instruction::Cancel { order: OrderRef::Id(id) }).unwrap();
    assert_eq!(cancelled.risk().open_orders, 0);

    desk.cross('B', 'A', "10");
    assert_eq!(desk.order_changes('A').last(), Some(&NothingToReduce));
    desk.place('B', limit(Buy, "10", "90")).unwrap();
    desk.tick();
    assert_eq!((desk.position('A'), desk.account('A').orders), (n("0"), vec![]));
}

#[test]
fn a_stop_is_not_lost_to_the_minimum_value_or_to_a_stale_link() {
    let mut desk = Desk::long(USD2, "10000", "10");
    desk.place('A', stop("100", reducing(market_order(Sell, "0.1")))).unwrap();
    desk.place('A', stop("101", market_order(Buy, "1"))).unwrap();
    desk.mark("95");
    desk.place('B', limit(Buy, "1", "95")).unwrap();
    desk.tick();
    assert_eq!(desk.position('A'), n("9.9"), "it is worth 9.50 by now");

    desk.place('B', limit(Sell, "1", "101")).unwrap();
    desk.set_link(USD2, false);
    desk.mark("101");
    assert_eq!((desk.position('A'), desk.account('A').fired.len()), (n("9.9"), 1));
    desk.set_link(USD2, true);
    desk.tick();
    assert_eq!(desk.position('A'), n("10.9"));
}

#[test]
fn a_fired_take_profit_fills_only_while_the_mark_is_at_its_level() {
    let mut desk = Desk::long(USD, "10000", "10");
    let trigger = Some(Trigger::TakeProfit { mark: n("103") });
    desk.place('A', NewOrder { trigger, ..market_order(Sell, "10") }).unwrap();
    desk.mark("103");
    desk.mark("102");
    desk.place('B', limit(Buy, "10", "102")).unwrap();
    desk.tick();
    assert_eq!(desk.position('A'), n("10"));
    desk.mark("103");
    assert_eq!(desk.position('A'), n("0"));
}

#[test]
fn a_post_only_entry_that_would_fill_when_it_fires_says_so() {
    let mut desk = Desk::long(USD, "10000", "10");
    desk.place('B', limit(Sell, "1", "101")).unwrap();
    let order = NewOrder::new(BTC, Buy, n("1"), OrderKind::PostOnly { price: n("101") });
    desk.place('A', stop("101", order)).unwrap();
    desk.mark("101");
    assert_eq!((desk.order_changes('A'), desk.account('A').orders), (vec![WouldCross], vec![]));
}

#[test]
fn a_stop_fills_in_the_block_of_its_price_however_many_another_account_has_ahead_of_it() {
    for (market, reached_already) in [(BTC, false), (SOL, false), (BTC, true), (SOL, true)] {
        let mut desk = Desk::new();
        desk.shadow = None;
        desk.lock('C', USD, "10000");
        let mut desk = desk.with_long(USD, "10000", "10", DAY);
        desk.place('B', limit(Buy, "10", "97")).unwrap();
        desk.place('A', stop("98", market_order(Sell, "10"))).unwrap();
        let level = if reached_already { "900" } else { "99" };
        let order = NewOrder { market, ..stop(level, reducing(market_order(Sell, "1"))) };
        desk.block_after(PACE, vec![(key('C'), trade([Instruction::Place { order }; 100])); 200]);
        desk.marks.fill(n("98"));
        desk.tick();
        assert_eq!(desk.position('A'), n("0"));
        assert!(desk.risk().open_orders > 19_000 && desk.work.background <= 1_024 + 16);
        desk.finish_work();
        assert_eq!(desk.risk().open_orders, 0);
    }
}

#[test]
fn stops_that_can_never_fill_are_tried_a_hundred_times_a_second_in_all() {
    let mut desk = Desk::long(USD, "10000", "10");
    desk.shadow = None;
    let order = stop("100", reducing(market_order(Sell, "1")));
    desk.block_after(PACE, vec![(key('A'), trade([Instruction::Place { order }; 100])); 20]);
    desk.finish_work();
    desk.tick();
    let steps = (0..10).map(|_| {
        desk.tick();
        desk.work.background
    });
    let steps: u32 = steps.sum();
    assert!((200..250).contains(&steps), "{steps} steps, at two a try");
    assert_eq!(desk.account('A').fired.len(), 2_000);
}

#[test]
fn every_stop_that_a_short_dip_reached_fires_and_no_other() {
    let mut desk = Desk::new();
    "ABCM".chars().for_each(|name| _ = desk.lock(name, USD, "1000000"));
    desk.place('M', limit(Buy, "1000", "98")).unwrap();
    let sell = |mark| NewOrder {
        trigger: Some(Trigger::Stop { mark: n(mark) }),
        ..market_order(Sell, "1")
    };
    for (name, mark, count) in
        [('A', "99", 40), ('A', "98", 1), ('B', "98.6", 40), ('C', "98.5", 1)]
    {
        desk.run(name, trade(vec![Instruction::Place { order: sell(mark) }; count])).unwrap();
    }
    desk.allowance = 1;
    desk.mark("98.5");
    desk.mark("100");
    for name in ['A', 'C'] {
        desk.place(name, sell("99.5")).unwrap();
    }
    desk.venue = reload(&desk.venue);
    desk.finish_work();
    assert_eq!(['A', 'B', 'C'].map(|name| desk.position(name)), ["-40", "-40", "-1"].map(n));
    assert_eq!(['A', 'B', 'C'].map(|name| desk.account(name).orders.len()), [2, 0, 1]);
}

#[test]
fn a_stop_whose_turn_comes_after_the_dip_may_slip_from_its_level() {
    let mut desk = Desk::new();
    "AM".chars().for_each(|name| _ = desk.lock(name, USD, "1000000"));
    desk.place('M', limit(Buy, "30", "98.5")).unwrap();
    desk.place('M', limit(Buy, "30", "97.5")).unwrap();
    let (kind, trigger) =
        (OrderKind::Market { slippage: n("0.01") }, Some(Trigger::Stop { mark: n("99") }));
    let order = NewOrder { kind, trigger, ..market_order(Sell, "1") };
    desk.run('A', trade([Instruction::Place { order }; 40])).unwrap();
    desk.allowance = 1;
    desk.mark("98.5");
    desk.allowance = 1_024;
    desk.mark("100");
    assert_eq!((desk.position('A'), desk.account('A').orders.len()), (n("-30"), 10));
}

#[test]
fn the_usual_slippage_of_a_stop_ends_at_the_band_even_if_its_turn_comes_after_the_move() {
    for (side, level, dip, near, far) in
        [(Sell, "99", "98.5", "96", "0.5"), (Buy, "101", "101.5", "104", "190")]
    {
        let mut desk = crate::usual::usual();
        "AM".chars().for_each(|name| _ = desk.lock(name, USD, "1000000"));
        for price in [near, far] {
            desk.place('M', limit(side.opposite(), "30", price)).unwrap();
        }
        let kind = OrderKind::Market { slippage: STOP_SLIPPAGE };
        let order = stop(level, NewOrder::new(BTC, side, n("1"), kind));
        desk.run('A', trade([Instruction::Place { order }; 40])).unwrap();
        assert_eq!(desk.margin('A').free, desk.margin('A').equity);
        desk.allowance = 1;
        desk.mark(dip);
        desk.allowance = 1_024;
        desk.mark("100");
        assert_eq!(desk.position('A').0.abs(), Size::whole(30).0);
        assert_eq!(desk.account('A').orders.len(), 10);
    }
}

#[test]
fn a_stop_that_opens_needs_no_margin_for_slippage_that_it_does_not_use() {
    let filled = [n("0"), STOP_SLIPPAGE].map(|slippage| {
        ["1020", "1040"].map(|locked| {
            let mut desk = crate::usual::usual();
            desk.join(&[('A', USD, locked), ('M', USD, "1000000")]);
            let order = NewOrder::new(BTC, Buy, n("100"), OrderKind::Market { slippage });
            desk.place('A', stop("101", order)).unwrap();
            desk.place('M', limit(Sell, "100", "101")).unwrap();
            desk.mark("101");
            desk.position('A')
        })
    });
    assert_eq!(filled, [[n("0"), n("100")]; 2]);
}
