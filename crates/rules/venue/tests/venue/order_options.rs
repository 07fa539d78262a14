//! Brackets, trailing stops and expiry times, and random traffic that has every option.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use runner::Runner;
use wire::OrderChange::*;
use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::histories::History;
use crate::orders::traders;
use crate::stops::{reducing, stop};

pub fn bracketed(order: NewOrder, take_profit: &str, stop_loss: &str) -> Instruction {
    let (take_profit, stop_loss) = (take_profit.parse().ok(), stop_loss.parse().ok());
    let bracket = Some(Bracket { take_profit, stop_loss, slippage: n("0.05") });
    Instruction::place(order, OrderOptions { bracket, ..Default::default() })
}

fn trailing(order: NewOrder, trail: &str) -> Instruction {
    Instruction::place(order, OrderOptions { trail: Some(n(trail)), ..Default::default() })
}

fn expiring(order: NewOrder, at: Stamp) -> Instruction {
    Instruction::place(order, OrderOptions { expires_at: Some(at), ..Default::default() })
}

/// A's open orders.
pub fn open(desk: &Desk) -> Vec<String> {
    let tell = |OpenOrder { order: NewOrder { size, trigger, .. }, .. }| match trigger {
        Some(Trigger::TakeProfit { mark }) => format!("profit {size} at {mark}"),
        Some(Trigger::Stop { mark }) => format!("stop {size} at {mark}"),
        None => format!("rest {size}"),
    };
    desk.account('A').orders.into_iter().map(tell).collect()
}

/// A bids for 10 with a bracket, and has bought 4.
fn partly_filled(mut desk: Desk) -> (Desk, OrderId) {
    let (entry, ..) = desk.instruct('A', bracketed(limit(Buy, "10", "100"), "103", "98")).unwrap();
    assert_eq!(open(&desk), ["rest 10"]);
    desk.place('B', market_order(Sell, "4")).unwrap();
    (desk, entry)
}

#[test]
fn legs_grow_with_each_fill_and_outlive_their_entry() {
    let (mut desk, entry) = partly_filled(traders());
    assert_eq!(open(&desk), ["rest 6", "profit 4 at 103", "stop 4 at 98"]);
    desk.place('B', market_order(Sell, "3")).unwrap();
    desk.instruct('A', Instruction::Cancel { order: OrderRef::Id(entry) }).unwrap();
    assert_eq!(open(&desk), ["profit 7 at 103", "stop 7 at 98"]);
    let entries = desk.account('A').order_options.into_iter().map(|it| it.entry);
    assert_eq!(Vec::from_iter(entries), [Some(entry); 2]);
}

#[test]
fn a_leg_shrinks_as_the_other_fills_and_the_last_fill_ends_the_entry_too() {
    let (mut desk, _) = partly_filled(traders());
    desk.mark("98");
    assert_eq!(
        open(&desk),
        ["rest 6", "profit 4 at 103", "stop 4 at 98"],
        "firing alone shrinks nothing"
    );

    let (mut desk, _) = partly_filled(traders());
    desk.place('B', limit(Buy, "4", "103")).unwrap();
    desk.mark("103");
    assert_eq!((desk.position('A'), open(&desk)), (n("0"), vec![]));

    desk.place('B', limit(Sell, "10", "103")).unwrap();
    desk.instruct('A', bracketed(market_order(Buy, "10"), "105", "101")).unwrap();
    desk.place('B', limit(Buy, "3", "101")).unwrap();
    desk.mark("101");
    assert_eq!(open(&desk), ["profit 7 at 105", "stop 7 at 101"]);
}

#[test]
fn a_lone_leg_that_closes_the_position_cancels_the_rest_of_its_entry() {
    let mut desk = traders();
    desk.instruct('A', bracketed(limit(Buy, "10", "100"), "103", "")).unwrap();
    desk.place('B', market_order(Sell, "4")).unwrap();
    desk.place('B', limit(Buy, "4", "103")).unwrap();
    desk.mark("103");
    assert_eq!((desk.order_changes('A'), open(&desk)), (vec![Cancelled, Triggered], vec![]));
}

#[test]
fn a_bracket_closes_only_what_its_entry_opened() {
    let mut desk = traders();
    desk.cross('A', 'B', "5");
    desk.place('B', limit(Sell, "10", "100")).unwrap();
    desk.instruct('A', bracketed(market_order(Buy, "10"), "103", "98")).unwrap();
    desk.place('B', limit(Buy, "50", "103")).unwrap();
    desk.mark("103");
    assert_eq!(desk.order_changes('A'), [Triggered, OtherLegFilled]);
    assert_eq!((desk.position('A'), open(&desk)), (n("5"), vec![]));

    desk.instruct('A', bracketed(market_order(Sell, "8"), "", "105")).unwrap();
    assert_eq!(open(&desk), ["stop 3 at 105"]);
}

#[test]
fn a_position_that_closes_in_the_round_that_opened_it_leaves_no_leg_for_the_next() {
    let mut desk = traders();
    let plain = |order| Instruction::Place { order };
    desk.run('B', trade([limit(Sell, "20", "100"), limit(Buy, "20", "99")].map(plain))).unwrap();
    let entry = bracketed(market_order(Buy, "5"), "103", "98");
    desk.run('A', trade([entry, plain(market_order(Sell, "5")), plain(market_order(Buy, "2"))]))
        .unwrap();
    assert_eq!((desk.position('A'), open(&desk)), (n("2"), vec![]));
}

#[test]
fn a_moved_leg_goes_on_growing_and_a_cancelled_one_comes_back_for_later_fills() {
    let (mut desk, _) = partly_filled(traders());
    let [profit, order] = [1, 2].map(|place| OrderRef::Id(desk.account('A').orders[place].id));
    let moved = Instruction::Modify { order, price: None, total: None, trigger: Some(n("99")) };
    desk.run('A', trade([moved, Instruction::Cancel { order: profit }])).unwrap();
    desk.venue = reload(&desk.venue);
    desk.place('B', market_order(Sell, "6")).unwrap();
    assert_eq!(open(&desk), ["stop 10 at 99", "profit 6 at 103"]);
}

#[test]
fn an_entry_that_cannot_rest_still_needs_room_for_its_legs() {
    let mut desk = Desk::long(USD, "3", "0.1");
    desk.place('B', limit(Sell, "10", "100")).unwrap();
    desk.place('B', limit(Buy, "10", "99.99")).unwrap();
    let entry = bracketed(market_order(Buy, "0.1"), "103", "98");
    let entries = (0..30).map_while(|_| {
        desk.instruct('A', entry).ok().map(|_| desk.place('A', market_order(Sell, "0.1")).unwrap())
    });
    assert_eq!((entries.count(), open(&desk).len()), (9, 18));
    assert_eq!(code(desk.instruct('A', entry)), "margin_short");
}

#[test]
fn a_held_entry_gets_its_legs_when_it_fires() {
    let mut desk = traders();
    desk.instruct('A', bracketed(stop("102", market_order(Buy, "5")), "106", "101")).unwrap();
    desk.place('B', limit(Sell, "5", "102")).unwrap();
    desk.mark("102");
    assert_eq!(open(&desk), ["profit 5 at 106", "stop 5 at 101"]);
}

#[test]
fn options_that_make_no_sense_refuse_the_whole_order() {
    let (mut desk, buy) = (traders(), market_order(Buy, "1"));
    desk.place('B', limit(Sell, "5", "100")).unwrap();
    for (instruction, refusal) in [
        (bracketed(buy, "100", "98"), "invalid"),
        (bracketed(limit(Buy, "1", "95"), "103", "96"), "invalid"),
        (bracketed(limit(Sell, "1", "101"), "103", ""), "invalid"),
        (bracketed(buy, "", ""), "invalid"),
        (bracketed(buy, "103", "0"), "out_of_range"),
        (bracketed(reducing(buy), "103", "98"), "invalid"),
        (bracketed(limit(Buy, "100000", "99"), "103", "98"), "margin_short"),
        (trailing(buy, "0"), "out_of_range"),
        (trailing(buy, "1"), "out_of_range"),
        (trailing(limit(Buy, "1", "100"), "0.01"), "invalid"),
        (trailing(stop("99", buy), "0.01"), "invalid"),
        (expiring(buy, desk.now), "invalid"),
    ] {
        assert_eq!(code(desk.instruct('A', instruction)), refusal, "{instruction:?}");
    }
    assert_eq!((desk.position('A'), open(&desk)), (n("0"), vec![]));
}

#[test]
fn a_trailing_stop_follows_the_best_mark_and_never_moves_back() {
    let mut desk = Desk::long(USD, "10000", "10");
    desk.instruct('A', trailing(reducing(market_order(Sell, "10")), "0.02")).unwrap();
    desk.instruct('A', trailing(stop("108", market_order(Buy, "1")), "0.09")).unwrap();
    for (mark, stops) in [
        ("99.5", ["stop 10 at 98", "stop 1 at 108"]),
        ("99", ["stop 10 at 98", "stop 1 at 107.91"]),
        ("105", ["stop 1 at 107.91", "stop 10 at 102.9"]),
        ("103", ["stop 1 at 107.91", "stop 10 at 102.9"]),
    ] {
        desk.mark(mark);
        assert_eq!(open(&desk), stops);
    }
    desk.place('B', limit(Buy, "10", "102.5")).unwrap();
    desk.mark("102.9");
    assert_eq!(desk.position('A'), n("0"));
}

#[test]
fn many_trailing_stops_move_within_each_blocks_allowance() {
    let mut desk = traders();
    let stop = trailing(market_order(Sell, "1"), "0.1");
    (0..10).for_each(|_| _ = desk.run('A', trade([stop; 100])).unwrap());
    assert_eq!(code(desk.instruct('A', stop)), "past_limit");
    desk.allowance = 100;
    desk.mark("110");
    assert!((1..=50).contains(&desk.order_changes('A').len()));
    desk.finish_work();
    assert_eq!(open(&desk), ["stop 1 at 99"; 1_000]);
}

#[test]
fn an_expired_order_cannot_fill_even_before_its_turn_to_be_removed() {
    let mut desk = traders();
    let at = desk.now.after(Span::seconds(1));
    desk.run('A', trade([expiring(limit(Buy, "1", "100"), at); 100])).unwrap();
    desk.instruct('A', expiring(limit(Buy, "2", "99.5"), at.after(PACE))).unwrap();
    desk.allowance = 0;
    desk.block_after(at.since(desk.now), vec![(key('B'), place(market_order(Sell, "1")))]);
    assert_eq!(desk.trades(), [(FillKind::Order, n("1"), n("99.5"))]);
    let removed = desk.order_changes('A').iter().filter(|it| **it == Expired).count();
    desk.allowance = 1_024;
    desk.tick();
    assert_eq!((desk.order_changes('A'), open(&desk)), (vec![Expired; 101 - removed], vec![]));
}

type Told = (Vec<Outcome>, Vec<Event>);

/// Each block's outcomes and events, and the last state. The desk checks them against the venue's views.
fn random_blocks(seed: u64, shards: usize) -> (Vec<Told>, Vec<u8>) {
    let (mut history, mut random) = (History::new(seed, false), ChaCha8Rng::seed_from_u64(seed));
    history.desk.runner = Runner::default().with_shards(shards);
    let blocks = Vec::from_iter((0..150).map(|_| {
        let (after, mut actions) = history.draw();
        actions.extend((0..12).filter_map(|_| history.act()));
        let desk = &mut history.desk;
        for (_, action) in &mut actions {
            let Action::Trade { instructions, .. } = action else { continue };
            for it in instructions {
                let mark = |market: MarketId| desk.marks[market.index()];
                *it =
                    fixtures::with_options(*it, mark, desk.now, |end| random.random_range(0..end));
            }
        }
        if shards > 1 {
            desk.venue = reload(&desk.venue);
        }
        (desk.block_after(after, actions), desk.events.clone())
    }));
    (blocks, encode(&history.desk.venue))
}

#[test]
fn shards_and_reloads_change_nothing_in_random_traffic_with_options() {
    let mut changes = vec![];
    for seed in 0..12 {
        let whole = random_blocks(seed, 1);
        assert!(whole == random_blocks(seed, 5), "seed {seed}");
        changes.extend(whole.0.iter().flat_map(|it| &it.1).filter_map(|event| match event {
            Event::Order { change, .. } => Some(*change),
            _ => None,
        }));
    }
    for change in [Expired, OrderChange::Protection, OtherLegFilled] {
        assert!(changes.contains(&change), "no order was {change:?}");
    }
}
