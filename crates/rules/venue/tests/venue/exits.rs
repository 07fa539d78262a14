//! A reduce-only order ends with its position, and a stop that protects one outlives a dead-man's switch.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::OrderChange::*;
use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::stops::{reducing, stop};

fn stop_loss() -> NewOrder {
    stop("98", reducing(market_order(Sell, "10")))
}

fn take_profit() -> NewOrder {
    NewOrder { trigger: Some(Trigger::TakeProfit { mark: n("102") }), ..stop_loss() }
}

fn open_orders(desk: &Desk) -> Vec<NewOrder> {
    desk.account('A').orders.iter().map(|it| it.order).collect()
}

fn place_all(orders: impl IntoIterator<Item = NewOrder>) -> Action {
    trade(orders.into_iter().map(|order| Instruction::Place { order }))
}

fn let_the_switch_run_out(desk: &mut Desk) {
    desk.run('A', Action::DeadMansSwitch { account: None, after: Some(Span::seconds(5)) }).unwrap();
    desk.wait(Span::seconds(6));
}

#[test]
fn a_take_profit_ends_the_other_exits_of_its_position_and_no_other_order() {
    let mut desk = Desk::long(USD, "10000", "10");
    let exits = [stop_loss(), take_profit(), reducing(limit(Sell, "10", "104"))];
    let others = [
        stop("110", reducing(market_order(Buy, "1"))),
        limit(Buy, "1", "90"),
        stop("80", market_order(Sell, "1")),
        NewOrder { market: SOL, ..stop_loss() },
    ];
    desk.run('A', place_all(exits.into_iter().chain(others))).unwrap();
    desk.place('B', limit(Buy, "10", "102")).unwrap();
    desk.mark("102");
    assert_eq!(desk.order_changes('A'), [Triggered, NothingToReduce, NothingToReduce]);
    assert_eq!(open_orders(&desk), others);
}

#[test]
fn a_stop_waits_for_its_entry_outlives_a_partial_close_and_ends_at_a_flip() {
    let mut desk = crate::orders::traders();
    desk.place('A', stop_loss()).unwrap();
    for (buyer, seller, size) in [('B', 'A', "3"), ('A', 'B', "13"), ('B', 'A', "9")] {
        desk.cross(buyer, seller, size);
        assert_eq!(open_orders(&desk), [stop_loss()]);
    }
    desk.cross('B', 'A', "2");
    assert_eq!((desk.position('A'), open_orders(&desk)), (n("-1"), vec![]));
}

#[test]
fn a_fired_stop_does_not_sell_a_position_that_was_opened_again_in_the_same_block() {
    let mut desk = Desk::long(USD, "10000", "10");
    desk.place('A', stop_loss()).unwrap();
    desk.mark("98");
    let quotes = place_all([limit(Buy, "20", "97"), limit(Sell, "10", "99")]);
    let next_stop = stop("90", stop_loss());
    let again = place_all([market_order(Sell, "10"), market_order(Buy, "10"), next_stop]);
    desk.block_after(PACE, vec![(key('B'), quotes), (key('A'), again)]);
    desk.wait(Span::seconds(1));
    assert_eq!((desk.position('A'), open_orders(&desk)), (n("10"), vec![next_stop]));
}

#[test]
fn a_stop_ends_when_its_position_is_deleveraged() {
    let mut desk = Desk::long(USD, "60", "10");
    desk.place('B', stop("110", reducing(market_order(Buy, "10")))).unwrap();
    desk.mark("92");
    assert_eq!(desk.trades()[0].0, FillKind::Deleverage);
    assert_eq!((desk.position('B'), desk.order_changes('B')), (n("0"), vec![NothingToReduce]));
}

#[test]
fn the_rest_of_an_entry_ends_with_the_stop_that_would_have_protected_it() {
    for exits in [vec![take_profit(), stop_loss()], vec![take_profit()]] {
        let mut desk = crate::orders::traders();
        desk.run('A', place_all([limit(Buy, "10", "100"), limit(Buy, "1", "90")])).unwrap();
        desk.run('A', place_all(exits.clone())).unwrap();
        desk.place('B', market_order(Sell, "4")).unwrap();
        desk.place('B', limit(Buy, "4", "102")).unwrap();
        desk.mark("102");
        let left = vec![limit(Buy, "1", "90")];
        assert_eq!((desk.position('A'), open_orders(&desk)), (n("0"), left));
    }
}

#[test]
fn thousands_of_stops_end_at_once_and_are_removed_over_several_blocks() {
    let mut desk = Desk::long(USD, "10000", "10");
    desk.block_after(PACE, vec![(key('A'), place_all([stop_loss(); 100])); 20]);
    desk.allowance = 64;
    desk.cross('B', 'A', "10");
    desk.cross('A', 'B', "10");
    desk.place('B', limit(Buy, "10", "98")).unwrap();
    assert!(open_orders(&desk).is_empty() && desk.risk().open_orders > 1_000);
    desk.venue = reload(&desk.venue);
    desk.mark("98");
    desk.finish_work();
    assert_eq!((desk.position('A'), desk.risk().open_orders), (n("10"), 1));
}

#[test]
fn a_dead_mans_switch_leaves_only_the_stops_that_protect_a_position() {
    let mut desk = Desk::long(USD, "10000", "10");
    let entry = stop("103", market_order(Buy, "1"));
    let quotes = [limit(Buy, "1", "99"), reducing(limit(Sell, "1", "101"))];
    desk.run('A', place_all([stop_loss(), entry, take_profit()].into_iter().chain(quotes)))
        .unwrap();
    let_the_switch_run_out(&mut desk);
    assert_eq!(
        (open_orders(&desk), desk.risk().open_orders),
        (vec![stop_loss(), take_profit()], 2)
    );

    let mut cancelled = desk.clone();
    cancelled.run('A', trade([Instruction::CancelAll { market: None }])).unwrap();
    assert_eq!(cancelled.risk().open_orders, 0);

    desk.place('B', limit(Buy, "10", "98")).unwrap();
    desk.mark("98");
    assert_eq!((desk.position('A'), desk.risk().open_orders), (n("0"), 0));
}

#[test]
fn a_dead_mans_switch_leaves_a_stop_limit_that_has_fired_and_rests() {
    let mut desk = Desk::long(USD, "10000", "10");
    let (id, ..) = desk.place('A', stop("98", reducing(limit(Sell, "10", "97")))).unwrap();
    desk.mark("98");
    desk.instruct('A', crate::orders::amend(id, "10", "96")).unwrap();
    let_the_switch_run_out(&mut desk);
    assert_eq!(desk.account('A').fired, [id]);
    desk.place('B', limit(Buy, "10", "96")).unwrap();
    assert_eq!(desk.position('A'), n("0"));
}

/// One of the orders that three traders send at random, around a mark of 100.
fn random_instruction(random: &mut ChaCha8Rng) -> Instruction {
    let client_id = ClientOrderId([random.random_range(0..12); 16]);
    let [price, mark] = [(); 2].map(|()| Price::whole(random.random_range(98..=102)));
    let (side, size) = (*[Buy, Sell].choose(random).unwrap(), random.random_range(1..4));
    if random.random_ratio(1, 6) {
        let order = OrderRef::ClientId(client_id);
        return Instruction::Amend { order, price, size: Size::whole(size) };
    }
    let kinds = [OrderKind::Limit { price }, OrderKind::Market { slippage: n("0.05") }];
    let triggers = [None, None, Some(Trigger::Stop { mark }), Some(Trigger::TakeProfit { mark })];
    let order = NewOrder {
        reduce_only: random.random(),
        trigger: *triggers.choose(random).unwrap(),
        client_id: Some(client_id),
        ..NewOrder::new(BTC, side, Size::whole(size), *kinds.choose(random).unwrap())
    };
    Instruction::Place { order }
}

#[test]
fn no_exit_fills_after_its_position_has_ended_however_busy_the_block() {
    let mut ended_in_all = 0;
    for seed in 0..30 {
        let (mut desk, mut random) = (crate::orders::traders(), ChaCha8Rng::seed_from_u64(seed));
        let (mut exits, mut ended) = (BTreeMap::new(), BTreeSet::new());
        for _ in 0..200 {
            desk.allowance = *[1, 4, 1_024].choose(&mut random).unwrap();
            desk.marks[0] = Price::whole(random.random_range(99..=101));
            let send = |name| (key(name), trade([(); 2].map(|()| random_instruction(&mut random))));
            desk.block_after(PACE, "ABCABC".chars().map(send).collect());
            for event in &desk.events {
                match *event {
                    Event::Order { account, order, .. }
                        if order.order.reduce_only && order.order.size > Size::ZERO =>
                    {
                        exits.insert(order.id, (account, order.order.side));
                    }
                    Event::Order { order, .. } => _ = exits.remove(&order.id),
                    Event::Fill { account, fill } => {
                        assert!(fill.order.is_none_or(|it| !ended.contains(&it)), "seed {seed}");
                        let side = if fill.size > Size::ZERO { Buy } else { Sell };
                        if (Size::ZERO..side.signed(fill.size))
                            .contains(&side.signed(fill.position))
                        {
                            let own = exits.extract_if(.., |_, it| *it == (account, side));
                            ended.extend(own.map(|it| it.0));
                        }
                    }
                    _ => {}
                }
            }
        }
        ended_in_all += ended.len();
    }
    assert!(ended_in_all > 500, "{ended_in_all}");
}
