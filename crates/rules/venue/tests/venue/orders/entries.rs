//! An entry never fills without the stop that was placed for it.

use ledger::Rules;
use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::order_options::{bracketed, open};
use crate::orders::traders;
use crate::stops::{reducing, stop};

fn stop_loss(size: &str) -> NewOrder {
    stop("98", reducing(market_order(Sell, size)))
}

/// `A` bids for 10 and has bought 1. Its stop for `size` cannot reach that bid.
fn with_distant_entry(size: &str) -> Desk {
    let mut desk = traders();
    desk.place('A', limit(Buy, "10", "96")).unwrap();
    desk.place('B', market_order(Sell, "1")).unwrap();
    let kind = OrderKind::Market { slippage: n("0.01") };
    desk.place('A', NewOrder { kind, ..stop_loss(size) }).unwrap();
    desk
}

#[test]
fn a_stop_that_closes_the_position_cancels_the_rest_of_its_entry() {
    for size in ["1", "10"] {
        let mut desk = with_distant_entry(size);
        desk.place('B', limit(Buy, "1", "98")).unwrap();
        desk.mark("98");
        assert_eq!((desk.position('A'), open(&desk)), (n("0"), vec![]));
    }
}

#[test]
fn a_stop_that_is_cut_to_the_position_cancels_the_rest_of_its_entry() {
    let mut desk = with_distant_entry("10");
    desk.mark("98");
    assert_eq!(open(&desk), ["stop 1 at 98"]);
}

#[test]
fn stops_ahead_of_their_entry_wait_through_a_gap_and_then_go_by_the_mark() {
    for (mark, position) in [("97", "0"), ("99", "2")] {
        let mut desk = traders();
        desk.place('A', limit(Buy, "2", "99")).unwrap();
        let stops = [(); 3].map(|()| desk.place('A', stop_loss("1")).unwrap().0);
        desk.place('C', limit(Buy, "5", "96")).unwrap();
        desk.mark("97");
        assert_eq!((open(&desk).len(), desk.venue.has_work()), (4, false));
        desk.instruct('A', Instruction::Cancel { order: OrderRef::Id(stops[0]) }).unwrap();
        desk.venue = reload(&desk.venue);
        desk.mark(mark);
        desk.place('B', market_order(Sell, "2")).unwrap();
        desk.finish_work();
        assert_eq!(desk.position('A'), n(position));
        desk.mark("97");
        assert_eq!((desk.position('A'), open(&desk)), (n("0"), vec![]));
    }
}

#[test]
fn a_stop_loss_ignores_a_mark_from_before_its_position_opened() {
    for is_parked in [true, false] {
        let mut desk = traders();
        desk.place('B', limit(Sell, "1", "102")).unwrap();
        desk.place('B', limit(Buy, "41", "99")).unwrap();
        desk.place('A', stop("101.5", market_order(Buy, "1"))).unwrap();
        desk.place('A', stop("99.5", reducing(market_order(Sell, "1")))).unwrap();
        // These keep turns due as the mark moves.
        let order = stop(if is_parked { "99" } else { "99.6" }, market_order(Sell, "1"));
        let (owner, order) = if is_parked { ('C', order) } else { ('A', reducing(order)) };
        desk.run(owner, trade([Instruction::Place { order }; 40])).unwrap();
        if is_parked {
            desk.mark("99.5");
        }
        let stops = open(&desk).len() - 1;
        desk.allowance = 1;
        desk.mark("99");
        desk.mark("102");
        for _ in 0..4 {
            desk.venue = reload(&desk.venue);
            desk.mark("102");
        }
        desk.finish_work();
        assert_eq!((desk.position('A'), open(&desk).len()), (n("1"), stops));
        desk.mark("99.5");
        desk.finish_work();
        assert_eq!(desk.position('A'), n("0"));
    }
}

#[test]
fn every_parked_stop_fires_by_the_mark_at_which_its_position_opened() {
    let mut desk = traders();
    desk.place('A', limit(Buy, "40", "99")).unwrap();
    desk.run('A', trade([Instruction::Place { order: stop_loss("1") }; 40])).unwrap();
    desk.place('C', limit(Buy, "40", "97")).unwrap();
    desk.mark("97");
    desk.finish_work();
    desk.allowance = 1;
    desk.place('B', market_order(Sell, "40")).unwrap();
    desk.mark("99");
    desk.finish_work();
    assert_eq!((desk.position('A'), open(&desk).len()), (n("0"), 0));
}

#[test]
fn a_fired_stop_that_fills_nothing_leaves_its_owners_orders() {
    let mut desk = Desk::long(USD, "10000", "1");
    desk.place('A', limit(Buy, "1", "97")).unwrap();
    desk.place('A', stop_loss("1")).unwrap();
    desk.mark("98");
    assert_eq!(open(&desk), ["rest 1", "stop 1 at 98"]);
}

#[test]
fn its_owners_orders_never_keep_a_stop_from_the_makers_behind_them() {
    let mut desk = Desk::long(USD, "100000", "1");
    let bid = Instruction::Place { order: limit(Buy, "1", "97") };
    (0..11).for_each(|_| _ = desk.run('A', trade([bid; 100])).unwrap());
    desk.place('B', limit(Buy, "1", "96")).unwrap();
    desk.place('A', stop_loss("1")).unwrap();
    desk.mark("98");
    (0..3).for_each(|_| desk.tick());
    assert_eq!(desk.position('A'), n("0"));
}

#[test]
fn amend_moves_the_trigger_of_a_held_market_order() {
    let mut desk = traders();
    let order = OrderRef::Id(desk.place('A', stop_loss("1")).unwrap().0);
    desk.instruct('A', Instruction::Amend { order, price: n("97"), size: n("1") }).unwrap();
    assert_eq!(open(&desk), ["stop 1 at 97"]);
}

#[test]
fn an_entry_cannot_be_amended_past_its_stop_loss() {
    let mut desk = traders();
    let entry = desk.instruct('A', bracketed(limit(Buy, "1", "99"), "", "97")).unwrap().0;
    let to =
        |price| Instruction::Amend { order: OrderRef::Id(entry), price: n(price), size: n("1") };
    assert_eq!(["96", "98"].map(|price| code(desk.instruct('A', to(price)))), ["invalid", "ok"]);
}

#[test]
fn a_brackets_entry_ends_with_its_position_behind_any_number_of_newer_orders() {
    let mut desk = traders();
    desk.instruct('A', bracketed(limit(Buy, "10", "99"), "", "97")).unwrap();
    desk.place('B', market_order(Sell, "1")).unwrap();
    desk.run('A', trade([Instruction::Place { order: limit(Buy, "1", "90") }; 16])).unwrap();
    desk.cross('B', 'A', "1");
    assert_eq!(open(&desk), ["rest 1"; 16]);
}

#[test]
fn a_brackets_entry_ends_with_a_position_that_closes_before_it_has_legs() {
    let mut desk = traders();
    desk.instruct('A', bracketed(limit(Buy, "10", "99"), "", "97")).unwrap();
    desk.place('A', limit(Sell, "1", "101")).unwrap();
    let there_and_back = [Sell, Buy].map(|it| Instruction::Place { order: market_order(it, "1") });
    desk.run('B', trade(there_and_back)).unwrap();
    assert_eq!((desk.trades().len(), open(&desk)), (2, vec![]));
}

#[test]
fn resting_entries_need_a_deposit_for_their_legs() {
    let mut desk = Desk::with(|it| it.venue.order_value_min = n("0.1"));
    desk.lock('A', USD, "1.5");
    let entry = bracketed(limit(Buy, "0.01", "100"), "103", "98");
    let fill_up = |desk: &mut Desk| (0..20).map_while(|_| desk.instruct('A', entry).ok()).count();
    assert_eq!(fill_up(&mut desk), 3);
    desk.venue = reload(&desk.venue);
    assert_eq!(fill_up(&mut desk), 0);
    desk.instruct('A', Instruction::CancelAll { market: None }).unwrap();
    assert_eq!(fill_up(&mut desk), 3);
}

#[test]
fn a_parked_exit_waits_no_longer_than_its_last_entry() {
    let endings: [fn(&mut Desk, OrderId); 4] = [
        |desk, id| _ = desk.instruct('A', Instruction::Cancel { order: OrderRef::Id(id) }).unwrap(),
        |desk, _| desk.wait(minutes(1)),
        |desk, _| {
            let after = Some(Span::seconds(5));
            desk.run('A', Action::DeadMansSwitch { account: None, after }).unwrap();
            desk.wait(Span::seconds(5));
        },
        // A funding sample finds it outside the band.
        |desk, _| {
            desk.mark("94");
            desk.wait(Span::seconds(6));
        },
    ];
    for (end, mark) in endings.into_iter().flat_map(|it| [(it, "102"), (it, "100")]) {
        let mut desk = traders();
        let options =
            OrderOptions { expires_at: Some(desk.now.after(minutes(1))), ..Default::default() };
        let entry =
            desk.instruct('A', Instruction::place(limit(Buy, "2", "99"), options)).unwrap().0;
        let trigger = Some(Trigger::TakeProfit { mark: n("101") });
        let order = NewOrder { trigger, ..reducing(market_order(Sell, "1")) };
        desk.run('A', trade([Instruction::Place { order }; 2])).unwrap();
        desk.mark("102");
        desk.mark(mark);
        assert_eq!(open(&desk).len(), 3);
        end(&mut desk, entry);
        desk.finish_work();
        assert_eq!(open(&desk).len(), if desk.marks[0] == n("102") { 0 } else { 2 });
        desk.mark("103");
        assert_eq!(open(&desk).len(), 0);
    }
}

#[test]
fn a_trailing_entry_ends_before_it_passes_its_stop_loss() {
    for (side, stop_loss, marks) in [(Buy, "98", ["98", "97"]), (Sell, "102", ["103", "104"])] {
        let mut desk = traders();
        let bracket =
            Bracket { take_profit: None, stop_loss: Some(n(stop_loss)), slippage: n("0.05") };
        let options =
            OrderOptions { bracket: Some(bracket), trail: Some(n("0.01")), ..Default::default() };
        desk.instruct('A', Instruction::place(market_order(side, "1"), options)).unwrap();
        let left = marks.map(|mark| {
            desk.mark(mark);
            open(&desk).len()
        });
        assert_eq!(left, [1, 0]);
    }
}

/// Ten million orders take too long to place, so this raises their count in a snapshot with no trades.
fn leave_room_for(desk: &mut Desk, orders: u64) {
    let (mut state, open) = (encode(&desk.venue), desk.risk().open_orders);
    let is_counts = |it: &[u8]| {
        decode(it).is_ok_and(|[ids, arrivals, trades, kept]: [u64; 4]| {
            (ids, trades, kept) == (open, 0, open) && (ids + 1..1_000).contains(&arrivals)
        })
    };
    let start = state.windows(32).position(is_counts).unwrap() + 24;
    state[start..][..8]
        .copy_from_slice(&encode(&(tidewater_venue::VENUE_ORDERS_MAX as u64 - orders)));
    desk.venue = decode(&state).unwrap();
    desk.venue.reindex().unwrap();
    desk.shadow = None;
}

#[test]
fn the_legs_of_open_entries_count_toward_the_venues_limit_on_orders() {
    let (mut desk, entry) = (traders(), bracketed(limit(Buy, "1", "99"), "103", "98"));
    desk.run('A', trade([entry; 7])).unwrap();
    leave_room_for(&mut desk, 7 * 2 + 3);
    desk.instruct('B', entry).unwrap();
    assert_eq!(code(desk.place('C', limit(Buy, "1", "99"))), "past_limit");
    desk.instruct('B', Instruction::CancelAll { market: None }).unwrap();
    desk.instruct('C', entry).unwrap();
}

#[test]
fn a_parked_exit_ends_with_a_stop_entry_that_is_refused() {
    let mut desk = traders();
    desk.place('A', stop("103", market_order(Buy, "5000"))).unwrap();
    desk.place('A', stop("101", reducing(market_order(Sell, "5000")))).unwrap();
    desk.finish_work();
    assert_eq!(open(&desk).len(), 2);
    desk.mark("103");
    desk.mark("100");
    assert_eq!(open(&desk), [""; 0]);
}
