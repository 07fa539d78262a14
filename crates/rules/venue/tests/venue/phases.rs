//! What holds when several markets fill one account in a block, and when its instructions depend on each other.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::orders::traders;
use crate::stops::{reducing, stop};

const NAME: ClientOrderId = ClientOrderId([7; 16]);

fn sol(order: NewOrder) -> NewOrder {
    NewOrder { market: SOL, ..order }
}

fn named(order: NewOrder) -> Instruction {
    Instruction::Place { order: NewOrder { client_id: Some(NAME), ..order } }
}

fn place_all(orders: impl IntoIterator<Item = NewOrder>) -> Action {
    trade(orders.into_iter().map(|order| Instruction::Place { order }))
}

/// Each result without its order's id.
fn told(outcomes: Vec<Outcome>) -> Vec<String> {
    let results = outcomes.into_iter().flat_map(|outcome| match outcome {
        Ok(Done::Traded { results }) => results,
        other => panic!("{other:?}"),
    });
    let tell = |result| match result {
        InstructionResult::Placed { filled, open, .. } => format!("{filled} filled, {open} open"),
        InstructionResult::Cancelled { orders } => format!("{orders} cancelled"),
        InstructionResult::Refused { refusal } => refusal.code().to_owned(),
    };
    results.map(tell).collect()
}

fn batch(desk: &mut Desk, name: char, instructions: &[Instruction]) -> Vec<String> {
    told(vec![desk.run(name, trade(instructions.iter().copied()))])
}

#[test]
fn two_markets_cannot_spend_the_same_margin() {
    for is_bid_hit_first in [false, true] {
        let mut desk = Desk::with(|deployment| {
            for market in &mut deployment.markets {
                (market.initial_margin, market.maintenance_margin) = (n("0.02"), n("0.01"));
            }
        })
        .with_long(USD, "10600", "2000", DAY);
        desk.place('A', sol(limit(Buy, "860", "105"))).unwrap();
        desk.place('B', limit(Buy, "2000", "95")).unwrap();
        let mut block = vec![
            (key('A'), place(market_order(Sell, "2000"))),
            (key('B'), place(sol(market_order(Sell, "860")))),
        ];
        block.rotate_left(usize::from(is_bid_hit_first));
        desk.block_after(PACE, block);
        // Either fill is allowed alone, and both would cost more than the account has.
        assert_eq!(desk.trades(), [(FillKind::Order, n("860"), n("105"))]);
        assert!(desk.margin('A').free >= Usd::ZERO);
    }
}

#[test]
fn a_maker_whose_fill_needs_more_than_one_markets_share_is_filled_and_not_cancelled() {
    let mut desk = traders();
    // The two bids' losses cancel in what they reserve, so the first needs most of what is spare.
    let bids = [limit(Buy, "500", "104"), limit(Buy, "500", "96"), sol(limit(Buy, "10", "99"))];
    desk.run('A', place_all(bids)).unwrap();
    desk.place('A', sol(limit(Buy, "400", "90"))).unwrap();
    let sells = [market_order(Sell, "500"), sol(market_order(Sell, "10"))];
    let outcome = desk.run('B', place_all(sells));
    assert_eq!(told(vec![outcome]), ["500 filled, 0 open", "10 filled, 0 open"]);
    let markets = desk.events.iter().filter_map(|event| match event {
        Event::Trade { id, market, .. } => Some((id.unwrap().0, *market)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(markets), [(1, SOL), (2, BTC)], "the contested market goes on last");
}

#[test]
fn an_order_meets_as_many_makers_as_it_would_alone() {
    let mut desk = traders();
    (0..6).for_each(|_| _ = desk.run('B', place_all([limit(Buy, "1", "99"); 100])).unwrap());
    let orders = [market_order(Sell, "600"), sol(limit(Buy, "1", "99"))];
    let outcome = desk.run('C', place_all(orders));
    assert_eq!(told(vec![outcome]), ["600 filled, 0 open", "0 filled, 1 open"]);
    assert_eq!(desk.work.matching, 600);
}

#[test]
fn a_batch_can_name_the_orders_that_it_has_just_placed_or_cancelled() {
    let mut desk = traders();
    let (bid, cancel) =
        (limit(Buy, "1", "99"), Instruction::Cancel { order: OrderRef::ClientId(NAME) });
    let amend =
        Instruction::Amend { order: OrderRef::ClientId(NAME), price: n("98"), size: n("2") };
    let all = Instruction::CancelAll { market: None };
    let (rests, cancelled) = ("0 filled, 1 open", "1 cancelled");
    assert_eq!(
        batch(
            &mut desk,
            'A',
            &[named(bid), named(bid), cancel, cancel, named(sol(bid)), amend, all, named(bid)]
        ),
        [
            rests,
            "client_id_in_use",
            cancelled,
            "unknown_order",
            rests,
            "0 filled, 2 open",
            cancelled,
            rests
        ]
    );
    assert_eq!(batch(&mut desk, 'A', &[cancel, named(sol(bid))]), [cancelled, rests]);
    assert_eq!(Vec::from_iter(desk.account('A').orders.iter().map(|it| it.order.market)), [SOL]);
}

#[test]
fn margin_that_a_close_frees_is_there_for_the_next_instruction_and_the_next_command() {
    let mut desk = traders();
    let lien = desk.account('A').claims[0].lien;
    desk.cross('A', 'B', "1800");
    desk.run('B', place_all([limit(Buy, "1800", "100"), sol(limit(Sell, "1800", "100"))])).unwrap();
    let switch = [reducing(market_order(Sell, "1800")), sol(market_order(Buy, "1800"))];
    assert_eq!(told(vec![desk.run('A', place_all(switch))]), ["1800 filled, 0 open"; 2]);

    desk.place('B', sol(limit(Buy, "1800", "100"))).unwrap();
    let leave = [place(sol(market_order(Sell, "1800"))), Action::Release { lien, amount: None }];
    let outcomes = desk.block_after(PACE, leave.map(|it| (key('A'), it)).to_vec());
    assert_eq!((code(outcomes[1].clone()), desk.claimed('A')), ("ok", Amount::ZERO));
}

#[test]
fn a_cancel_beats_an_earlier_taker_of_its_round() {
    let mut desk = traders();
    batch(&mut desk, 'A', &[named(limit(Buy, "1", "99"))]);
    let cancel = trade([Instruction::Cancel { order: OrderRef::ClientId(NAME) }]);
    let block = vec![(key('B'), place(market_order(Sell, "1"))), (key('A'), cancel)];
    assert_eq!(told(desk.block_after(PACE, block)), ["no_liquidity", "1 cancelled"]);
}

#[test]
fn a_taker_meets_the_new_quotes_of_a_batch_that_replaces_them_later_in_its_block() {
    let cancel = Instruction::Cancel { order: OrderRef::ClientId(NAME) };
    let all = Instruction::CancelAll { market: None };
    // The new bid is above the old ask.
    let [bid, ask] = [limit(Buy, "1", "101.5"), limit(Sell, "1", "102")]
        .map(|order| Instruction::Place { order });
    let far = OrderRef::ClientId(ClientOrderId([8; 16]));
    let nearer =
        Instruction::Modify { order: far, price: Some(n("102")), total: None, trigger: None };
    for batch in
        [vec![all, bid, ask], vec![cancel, bid, ask], vec![ask, cancel], vec![cancel, nearer]]
    {
        for earlier in [vec![], vec![sol(limit(Buy, "1", "90"))], vec![market_order(Sell, "1")]] {
            let mut desk = traders();
            let client_id = Some(ClientOrderId([8; 16]));
            let order = NewOrder { client_id, ..limit(Sell, "1", "104") };
            desk.run('A', trade([named(limit(Sell, "1", "101")), Instruction::Place { order }]))
                .unwrap();
            let waits = earlier.iter().any(|it| it.market == BTC || batch.contains(&all));
            let block = [
                ('B', place(market_order(Buy, "1"))),
                ('A', place_all(earlier)),
                ('A', trade(batch.clone())),
            ];
            desk.block_after(PACE, block.map(|(name, action)| (key(name), action)).to_vec());
            // A batch that waits for its account's earlier order leaves the old quotes for that round.
            assert_eq!(
                desk.trades(),
                [(FillKind::Order, n("1"), n(if waits { "101" } else { "102" }))]
            );
        }
    }
}

#[test]
fn a_batch_that_replaces_quotes_takes_nothing_out_of_turn() {
    let mut desk = traders();
    desk.place('C', limit(Sell, "1", "101")).unwrap();
    batch(&mut desk, 'A', &[named(limit(Buy, "1", "99"))]);
    let replace = trade([Instruction::CancelAll { market: None }, named(limit(Buy, "1", "101"))]);
    let block = vec![(key('B'), place(market_order(Buy, "1"))), (key('A'), replace)];
    assert_eq!(
        told(desk.block_after(PACE, block)),
        ["1 filled, 0 open", "1 cancelled", "0 filled, 1 open"]
    );
    assert_eq!(batch(&mut desk, 'A', &[Instruction::CancelAll { market: None }]), ["1 cancelled"]);
    assert_eq!(desk.book(BTC).bids, []);
}

#[test]
fn a_stop_that_follows_a_close_in_its_batch_is_for_the_next_position() {
    let mut desk = Desk::long(USD, "10000", "10");
    let stop_at = |mark| stop(mark, reducing(market_order(Sell, "10")));
    desk.place('A', stop_at("90")).unwrap();
    desk.run('B', place_all([limit(Buy, "10", "99"), limit(Sell, "10", "101")])).unwrap();
    let orders = [market_order(Sell, "10"), market_order(Buy, "10"), stop_at("95")];
    desk.run('A', place_all(orders)).unwrap();
    assert_eq!(Vec::from_iter(desk.account('A').orders.iter().map(|it| it.order)), [stop_at("95")]);
}

/// An instruction that needs a good part of A's margin. Its limit orders never cross each other.
fn large_instruction(random: &mut ChaCha8Rng) -> Instruction {
    let (market, side) =
        (*[BTC, SOL].choose(random).unwrap(), *[Buy, Sell].choose(random).unwrap());
    let (name, size) =
        (ClientOrderId([random.random_range(0..6); 16]), Size::whole(random.random_range(1..900)));
    let away = side.signed(Size(random.random_range(2..4))).0;
    let kind = match random.random_range(0..10) {
        0..2 => return Instruction::Cancel { order: OrderRef::ClientId(name) },
        2 => {
            let order = OrderRef::ClientId(name);
            return Instruction::Modify { order, price: None, total: Some(size), trigger: None };
        }
        3..6 => OrderKind::Limit { price: Price::whole((100 - away) as u64) },
        _ => OrderKind::Market { slippage: n("0.01") },
    };
    let (client_id, reduce_only) = (Some(name), random.random_ratio(1, 5));
    Instruction::Place {
        order: NewOrder { client_id, reduce_only, ..NewOrder::new(market, side, size, kind) },
    }
}

#[test]
fn near_its_limit_a_batch_is_told_what_its_instructions_would_be_one_by_one() {
    let (mut all, mut short) = (0, 0);
    for seed in 0..200 {
        let (mut desk, mut random) = (traders(), ChaCha8Rng::seed_from_u64(seed));
        let quotes = [limit(Buy, "20000", "99.9"), limit(Sell, "20000", "100.1")];
        desk.run('B', place_all(quotes.into_iter().chain(quotes.map(sol)))).unwrap();
        for _ in 0..4 {
            let instructions = [(); 8].map(|()| large_instruction(&mut random));
            let mut singly = desk.clone();
            let one = |it| told(singly.block_after(Span(0), vec![(key('A'), trade([it]))]));
            let expected = instructions.map(one).concat();
            let results = told(desk.block_after(Span(0), vec![(key('A'), trade(instructions))]));
            assert_eq!(results, expected, "seed {seed}: {instructions:?}");
            all += results.len();
            short += results.iter().filter(|it| *it == "margin_short").count();
        }
    }
    assert!(short > all / 20, "{short} of {all}");
}
