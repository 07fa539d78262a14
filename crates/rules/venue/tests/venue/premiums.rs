//! An order moves the funding rate as far as others could trade with it, and for as long.

use ledger::Rules;
use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::orders::traders;

const INTEREST: Rate = Rate(100);

fn rate(desk: &Desk) -> Rate {
    desk.listings().markets[0].funding_rate
}

/// Goes on to a payment, which forgets the samples so far.
fn start_afresh(desk: &mut Desk) {
    while !desk.events.iter().any(|it| matches!(it, Event::Funding { .. })) {
        desk.wait(Span::seconds(2));
    }
}

fn steady_rate(desk: &mut Desk) -> Rate {
    start_afresh(desk);
    desk.wait(Span::seconds(10));
    rate(desk)
}

fn place_many(count: usize, order: NewOrder) -> Action {
    trade(vec![Instruction::Place { order }; count])
}

fn sell_into_the_bids(desk: &mut Desk) -> Size {
    desk.place('B', market_order(Sell, "100")).unwrap().1
}

#[test]
fn bids_behind_the_fill_that_would_trip_their_protection_set_no_premium() {
    for (gross_max, expected, filled) in [("1", INTEREST, "0.1"), ("11", n("0.0395"), "60.1")] {
        let (mut desk, group) = (traders(), GroupId(1));
        let limits =
            Protection { window: DAY, gross_max: n(gross_max), net_max: None, freeze: None };
        desk.instruct('A', Instruction::ProtectGroup { group, protection: Some(limits) }).unwrap();
        for size in ["0.1", "60"] {
            let options = OrderOptions { group: Some(group), ..OrderOptions::default() };
            desk.instruct('A', Instruction::place(limit(Buy, size, "104"), options)).unwrap();
        }
        assert_eq!(steady_rate(&mut desk), expected);
        assert_eq!(sell_into_the_bids(&mut desk), n(filled));
    }
}

#[test]
fn bids_that_share_one_margin_set_no_premium() {
    for (locked, expected, filled) in [("126", INTEREST, "2"), ("1000", n("0.0445"), "60")] {
        let mut desk = Desk::with(|it| {
            let market = &mut it.markets[0];
            (market.initial_margin, market.maintenance_margin) = (n("0.02"), n("0.01"));
            it.assets[0].haircut = Rate::ZERO;
        });
        desk.join(&[('A', USD, locked), ('B', USD, "100000")]);
        desk.cross('B', 'A', "60");
        let bid = NewOrder { reduce_only: true, ..limit(Buy, "1", "104.5") };
        desk.run('A', place_many(60, bid)).unwrap();
        assert_eq!(steady_rate(&mut desk), expected);
        assert_eq!((desk.account('A').orders.len(), desk.position('A')), (60, n("-60")));
        assert_eq!(sell_into_the_bids(&mut desk), n(filled));
    }
}

/// `A` is short one lot, and has just bid 103 for it 3,000 times. There has been no sample since the last payment.
fn dusty(others: impl FnOnce(&mut Desk)) -> Desk {
    let mut desk = traders();
    desk.cross('B', 'A', "0.101");
    desk.cross('A', 'B', "0.1");
    others(&mut desk);
    start_afresh(&mut desk);
    let bid = NewOrder { reduce_only: true, ..limit(Buy, "0.001", "103") };
    desk.block_after(Span(1), vec![(key('A'), place_many(100, bid)); 30]);
    assert!(desk.book(BTC).bids.contains(&Level { price: n("103"), size: n("3") }));
    desk
}

#[test]
fn dust_hides_no_premium_and_costs_a_bystander_no_order() {
    let mut desk = dusty(|desk| {
        desk.place('C', limit(Buy, "500", "102")).unwrap();
        desk.place('C', limit(Buy, "1.001", "103.01")).unwrap();
        desk.place('B', market_order(Sell, "1")).unwrap();
    });
    desk.wait(Span::seconds(1));
    while desk.venue.has_work() {
        assert!(desk.work.background < 1_600, "{} steps", desk.work.background);
        desk.block_after(Span::millis(1), vec![]);
    }
    assert_eq!((rate(&desk), desk.account('C').orders.len()), (n("0.0195"), 2));
}

#[test]
fn dust_sets_no_premium_and_gives_no_warning_of_a_sample() {
    let mut desk = dusty(|_| {});
    desk.block_after(Span::seconds(1), vec![(key('C'), place(limit(Buy, "500", "102")))]);
    desk.venue = reload(&desk.venue);
    desk.finish_work();
    assert_eq!(rate(&desk), INTEREST);
}

/// The rate after 500 s in which `A` bids 104, with a new order each time, in the tenths of a second that it `rests`.
fn rate_of_a_bid_that(rests: impl Fn(u32) -> bool) -> Rate {
    let mut desk = traders();
    start_afresh(&mut desk);
    for tenth in 1..5_000 {
        let bid = rests(tenth).then_some(Instruction::Place { order: limit(Buy, "60", "104") });
        let cancel = Instruction::CancelAll { market: None };
        desk.run('A', trade([cancel].into_iter().chain(bid))).unwrap();
    }
    rate(&desk)
}

#[test]
fn a_bid_counts_for_as_long_as_it_rests() {
    // Each rests for a tenth of the time, which earns 0.35%.
    let flashes: [fn(u32) -> bool; 2] = [|it| (it + 3) % 50 < 5, |it| it % 10 == 9];
    for rate in flashes.map(rate_of_a_bid_that) {
        assert!((n::<Rate>("0.002")..n("0.005")).contains(&rate), "{rate}");
    }
    assert!(rate_of_a_bid_that(|_| true) > n("0.039"));
}

#[test]
fn funding_that_waited_for_a_price_is_paid_on_that_price() {
    // Half an hour at 0.01%. The last payment is limited to half the old mark.
    for (old, new, paid) in
        [("100", "50", "0.0003125"), ("100", "200", "0.00125"), ("1", "100000", "0.5")]
    {
        let mut desk = traders();
        desk.mark(old);
        start_afresh(&mut desk);
        desk.wait(Span(minutes(30).0 - 2 * PACE.0));
        desk.set_status(BTC, MarketStatus::Halted);
        desk.marks[0] = n(new);
        desk.wait(minutes(31));
        desk.set_status(BTC, MarketStatus::Open);
        let payment = |event: &Event| match event {
            Event::Funding { market: BTC, per_contract, .. } => *per_contract,
            _ => None,
        };
        desk.confirm_prices();
        assert_eq!(desk.events.iter().find_map(payment), Some(n(paid)));
    }
}

/// A command that cancels `A`'s bids in a block's first round, and places `bids` in a later one.
fn flicker(bids: NewOrder, count: usize) -> Action {
    let cancel = Instruction::CancelAll { market: None };
    let filler = Instruction::Place { order: limit(Buy, "1", "50") };
    trade(
        [cancel, filler, cancel].into_iter().chain(vec![Instruction::Place { order: bids }; count]),
    )
}

#[test]
fn a_bid_that_is_away_whenever_takers_run_sets_no_premium() {
    let mut desk = traders();
    start_afresh(&mut desk);
    let taker = NewOrder {
        kind: OrderKind::ImmediateOrCancel { price: n("101") },
        ..limit(Sell, "1", "101")
    };
    for _ in 0..200 {
        let commands =
            vec![(key('A'), flicker(limit(Buy, "60", "104"), 1)), (key('B'), place(taker))];
        assert_eq!(code(placed(desk.block_after(PACE, commands).remove(1))), "no_liquidity");
        assert_eq!(desk.book(BTC).bids[0].price, n("104"));
    }
    assert_eq!(rate(&desk), INTEREST);
    // It counts once it stays.
    assert_eq!(steady_rate(&mut desk), n("0.0395"));
}

#[test]
fn bids_that_are_away_whenever_takers_run_hide_no_premium() {
    let mut desk = traders();
    desk.shadow = None;
    desk.place('B', limit(Buy, "60", "104")).unwrap();
    start_afresh(&mut desk);
    let mut commands = vec![(key('A'), flicker(limit(Buy, "0.1", "104.5"), 1))];
    commands.extend(vec![(key('A'), place_many(100, limit(Buy, "0.1", "104.5"))); 12]);
    for _ in 0..50 {
        desk.block_after(PACE, commands.clone());
    }
    assert_eq!(desk.account('A').orders.len(), 1_201);
    assert_eq!(rate(&desk), n("0.0395"));
}
