//! An order that could not fill neither turns quotes away nor sets the funding rate.

use wire::OrderChange::*;
use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::orders::traders;

fn post_ask(price: &str) -> NewOrder {
    NewOrder::new(BTC, Sell, n("1"), OrderKind::PostOnly { price: n(price) })
}

/// `A` is short `held`, and has ten reduce-only bids for 100 each at 104. A block removes one void order.
fn reduce_only_bids(held: i64) -> Desk {
    let mut desk = traders();
    desk.cross('B', 'A', "100");
    desk.place('A', limit(Buy, &(100 - held).to_string(), "104")).unwrap();
    let order = NewOrder { reduce_only: true, ..limit(Buy, "100", "104") };
    desk.run('A', trade([Instruction::Place { order }; 10])).unwrap();
    desk.allowance = 1;
    desk.place('B', market_order(Sell, &(100 - held).to_string())).unwrap();
    desk
}

fn left_behind_by_the_mark() -> Desk {
    let mut desk = traders();
    desk.place('A', limit(Buy, "100", "104")).unwrap();
    desk.mark("99");
    desk
}

fn without_margin() -> Desk {
    let mut desk = Desk::new();
    desk.lock('A', ALT, "1500");
    desk.lock('C', USD, "10000");
    desk.place('A', limit(Buy, "100", "104")).unwrap();
    desk.price(ALT, "0.85");
    desk
}

fn funding_rate(mut desk: Desk) -> Rate {
    desk.allowance = 1_024;
    desk.wait(Span::seconds(6));
    desk.listings().markets[0].funding_rate
}

#[test]
fn a_post_only_order_cancels_makers_that_could_not_fill_and_rests() {
    let cases = [
        // These are void, so all leave the book with the first, and are announced in later blocks.
        (reduce_only_bids(0), vec![NothingToReduce; 2]),
        (left_behind_by_the_mark(), vec![OutsideBand]),
        (without_margin(), vec![MarginShort]),
    ];
    for (mut desk, changes) in cases {
        assert_ne!(desk.book(BTC).bids, []);
        assert_eq!(desk.place('C', post_ask("100.5")).unwrap().2, n("1"));
        assert_eq!((desk.order_changes('A'), desk.book(BTC).bids), (changes, vec![]));
    }
    assert_eq!(reduce_only_bids(1).place('C', post_ask("100.5")), Err(Refusal::WouldCross));
}

#[test]
fn funding_goes_by_what_could_fill() {
    let (interest, four_percent_premium) = (n::<Rate>("0.0001"), n::<Rate>("0.0395"));
    for desk in [reduce_only_bids(0), left_behind_by_the_mark(), without_margin()] {
        assert_eq!(funding_rate(desk), interest);
    }
    assert_eq!(funding_rate(reduce_only_bids(57)), interest, "$5,928 of the $104,000 is real");
    assert_eq!(funding_rate(reduce_only_bids(58)), four_percent_premium);
}

#[test]
fn bids_that_could_only_reduce_one_small_short_set_no_premium() {
    let mut desk = Desk::new();
    desk.lock('A', USD, "10000");
    desk.lock('B', USD, "10000");
    desk.cross('B', 'A', "1");
    (0..100).for_each(|_| _ = desk.place('A', limit(Buy, "1", "100.1")).unwrap());
    desk.set_status(BTC, MarketStatus::ReduceOnly);
    desk.wait(minutes(61));
    desk.wait(minutes(1));
    assert_eq!(desk.listings().markets[0].funding_rate, n("0.0001"));
}

#[test]
fn a_post_only_order_cancels_its_owners_order_and_rests() {
    let mut desk = Desk::new();
    desk.lock('A', USD, "10000");
    let post_only =
        |side| NewOrder::new(BTC, side, n("1"), OrderKind::PostOnly { price: n("101") });
    desk.place('A', post_only(Sell)).unwrap();
    desk.place('A', post_only(Buy)).unwrap();
    assert_eq!(desk.order_changes('A'), [OrderChange::SelfTrade, OrderChange::Opened]);
}

#[test]
fn a_funding_sample_cancels_no_maker_whose_top_up_is_in_its_block() {
    let mut desk = Desk::new();
    let lien = desk.lock('A', ALT, "1500");
    desk.place('A', limit(Buy, "100", "104")).unwrap();
    // One of these blocks takes a sample.
    for _ in 0..50 {
        let mut fallen = desk.clone();
        fallen.queue_top_up('A', lien, "1500", DAY);
        fallen.price(ALT, "0.85");
        assert_eq!(fallen.account('A').orders.len(), 1);
        desk.tick();
    }
}
