//! An amendment changes what it names, and never trades more than was asked.

use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::orders::{amend, traders};
use crate::stops::stop;

fn modify(
    order: OrderId,
    price: Option<&str>,
    total: Option<&str>,
    trigger: Option<&str>,
) -> Instruction {
    let (price, total, trigger) = (price.map(n), total.map(n), trigger.map(n));
    Instruction::Modify { order: OrderRef::Id(order), price, total, trigger }
}

/// What `A` buys in all when its bid for 10 has filled 4 before `change` arrives.
fn bought_after(change: impl Fn(OrderId) -> Instruction) -> Size {
    let mut desk = traders();
    let (id, ..) = desk.place('A', limit(Buy, "10", "99")).unwrap();
    desk.place('B', market_order(Sell, "4")).unwrap();
    desk.instruct('A', change(id)).unwrap();
    _ = desk.place('B', market_order(Sell, "50"));
    desk.position('A')
}

#[test]
fn an_amendment_that_races_a_fill_never_trades_more_than_was_asked() {
    let sizes = ["10", "6", "3", "20"].map(|size| bought_after(|id| amend(id, size, "99.01")));
    assert_eq!(sizes, ["10", "10", "7", "20"].map(n));
}

#[test]
fn a_total_counts_what_has_filled_and_cancels_an_order_that_has_reached_it() {
    let totals = [None, Some("20"), Some("5"), Some("4"), Some("3")];
    let bought = totals.map(|total| bought_after(|id| modify(id, Some("99.01"), total, None)));
    assert_eq!(bought, ["10", "20", "5", "4", "4"].map(n));
}

#[test]
fn a_total_counts_what_the_order_took_as_well_as_what_it_made() {
    let mut desk = traders();
    desk.place('B', limit(Sell, "2", "99")).unwrap();
    desk.place('B', limit(Sell, "3", "100")).unwrap();
    let (id, ..) = desk.place('A', limit(Buy, "10", "99")).unwrap();
    assert_eq!(desk.instruct('A', modify(id, Some("100"), None, None)), Ok((id, n("3"), n("5"))));
    assert_eq!(desk.instruct('A', modify(id, None, Some("6"), None)), Ok((id, n("0"), n("1"))));
}

#[test]
fn a_stop_moves_by_its_trigger_and_a_price_for_it_is_refused() {
    let mut desk = Desk::long(USD, "10000", "10");
    let (id, ..) = desk.place('A', stop("95", market_order(Sell, "10"))).unwrap();
    let before = desk.account('A');
    assert_eq!(code(desk.instruct('A', modify(id, Some("99"), None, None))), "invalid");
    assert_eq!(code(desk.instruct('A', modify(id, None, None, None))), "invalid");
    assert_eq!(desk.account('A'), before);

    assert_eq!(desk.instruct('A', amend(id, "8", "95")), Ok((id, n("0"), n("8"))));
    desk.instruct('A', modify(id, None, None, Some("99"))).unwrap();
    desk.place('B', limit(Buy, "5", "99")).unwrap();
    desk.mark("99");
    assert_eq!(desk.position('A'), n("5"));
    assert_eq!(code(desk.instruct('A', modify(id, None, None, Some("90")))), "invalid");
    assert_eq!(code(desk.instruct('A', amend(id, "3", "90"))), "invalid");
}

#[test]
fn an_amendment_that_would_leave_a_stop_limit_unable_to_fill_is_refused() {
    for (side, [price, trigger, past_price, past_trigger]) in
        [(Sell, ["96", "97", "95.99", "97.01"]), (Buy, ["104", "103", "104.01", "102.99"])]
    {
        let mut desk = traders();
        let (id, ..) = desk.place('A', stop(trigger, limit(side, "10", price))).unwrap();
        let before = desk.account('A');
        for change in [
            modify(id, None, None, Some(past_price)),
            modify(id, Some(past_trigger), None, None),
            amend(id, "10", past_trigger),
        ] {
            assert_eq!(code(desk.instruct('A', change)), "invalid");
        }
        assert_eq!(desk.account('A'), before);

        desk.instruct('A', modify(id, Some(past_price), None, Some(past_price))).unwrap();
        desk.place('B', limit(side.opposite(), "10", past_price)).unwrap();
        desk.mark(past_price);
        assert_eq!(desk.position('A'), side.signed(n("10")));
    }
}

#[test]
fn an_order_that_was_placed_to_rest_when_it_fires_can_move_but_no_further_from_its_trigger() {
    let mut desk = traders();
    let trigger = Some(Trigger::TakeProfit { mark: n("103") });
    let (id, ..) = desk.place('A', NewOrder { trigger, ..limit(Sell, "10", "104") }).unwrap();
    assert_eq!(code(desk.instruct('A', modify(id, Some("103"), Some("20"), Some("102")))), "ok");
    assert_eq!(code(desk.instruct('A', modify(id, None, None, Some("101")))), "invalid");
}

#[test]
fn an_order_can_shrink_after_the_tick_has_changed_under_it() {
    let mut desk = traders();
    let (id, ..) = desk.place('A', limit(Buy, "10", "99.01")).unwrap();
    let market = Market { tick: n("1"), ..desk.deployment.markets[0].clone() };
    desk.operate(Operation::SetMarket { market }).unwrap();
    assert_eq!(desk.instruct('A', amend(id, "5", "99.01")), Ok((id, n("0"), n("5"))));
    assert_eq!(code(desk.instruct('A', amend(id, "5", "99.02"))), "off_tick");
}

#[test]
fn an_amendment_that_the_open_interest_cap_stops_is_refused_and_leaves_its_order() {
    let mut desk = Desk::with(|it| it.markets[0].open_interest_cap = n("100"));
    ['A', 'B'].into_iter().for_each(|name| _ = desk.lock(name, USD, "10000"));
    desk.cross('A', 'B', "100");
    desk.place('B', limit(Side::Sell, "1", "101")).unwrap();
    let (order, ..) = desk.place('A', limit(Side::Buy, "1", "99")).unwrap();
    let before = desk.account('A');
    let answer = desk.instruct('A', crate::orders::amend(order, "1", "101"));
    assert_eq!((code(answer), desk.account('A')), ("open_interest_cap", before));
}

#[test]
fn an_amendment_that_crosses_may_use_the_margin_of_the_order_that_it_replaces() {
    let mut desk = Desk::new();
    desk.lock('A', USD, "520");
    desk.lock('B', USD, "10000");
    desk.place('B', limit(Side::Sell, "100", "100")).unwrap();
    let (order, ..) = desk.place('A', limit(Side::Buy, "100", "99")).unwrap();
    let answer = desk.instruct('A', crate::orders::amend(order, "100", "100"));
    assert_eq!(answer, Ok((order, n("100"), n("0"))));
}
