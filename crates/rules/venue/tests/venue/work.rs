//! No trader can make a block long, and work that goes on across blocks keeps its meaning.

use ledger::Rules;
use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::orders::traders;

const CANCEL_ALL: Instruction = Instruction::CancelAll { market: None };

/// Places so many hundred of `order`, with the client ids from 0.
fn place_hundreds(desk: &mut Desk, name: char, hundreds: u128, order: NewOrder) {
    let named = |number: u128| Instruction::Place {
        order: NewOrder { client_id: Some(ClientOrderId(number.to_le_bytes())), ..order },
    };
    let batch = |batch| (key(name), trade((100 * batch..100 * batch + 100).map(named)));
    desk.block_after(PACE, (0..hundreds).map(batch).collect());
}

fn results(outcome: Outcome) -> Vec<InstructionResult> {
    let Ok(Done::Traded { results }) = outcome else { panic!("{outcome:?}") };
    results
}

fn filled(result: InstructionResult) -> i64 {
    let InstructionResult::Placed { filled, .. } = result else { panic!("{result:?}") };
    filled.0 / Size::whole(1).0
}

#[test]
fn cancel_all_takes_effect_at_once_and_removes_only_so_many_orders_a_block() {
    let mut desk = traders();
    place_hundreds(&mut desk, 'A', 18, limit(Sell, "1", "100"));
    assert_eq!(desk.margin('A').free, n("800"));
    desk.allowance = 100;
    let last_name = Some(ClientOrderId(1_799_u128.to_le_bytes()));
    let order = NewOrder { client_id: last_name, ..limit(Sell, "1800", "101") };
    let done =
        results(desk.run('A', trade([CANCEL_ALL, Instruction::Place { order }, CANCEL_ALL])));
    assert_eq!(done[0], InstructionResult::Cancelled { orders: 1_800 });
    assert!(matches!(done[1], InstructionResult::Placed { .. }), "its margin and name are free");
    assert_eq!(done[2], InstructionResult::Cancelled { orders: 1 });
    assert_eq!((desk.work.matching, desk.work.background), (20, 100));
    assert_eq!((desk.account('A').orders, desk.margin('A').free), (vec![], n("9800")));

    desk.place('B', limit(Sell, "1", "102")).unwrap();
    desk.place('C', market_order(Buy, "1")).unwrap();
    assert_eq!(desk.work.matching, 3);
    assert_eq!((desk.position('A'), desk.position('B')), (n("0"), n("-1")));
}

#[test]
fn cancelling_one_market_leaves_the_others_and_later_orders_open() {
    let mut desk = traders();
    desk.allowance = 1;
    place_hundreds(&mut desk, 'B', 1, limit(Sell, "1", "100"));
    desk.place('B', NewOrder { market: SOL, ..limit(Sell, "1", "100") }).unwrap();
    desk.run('B', trade([Instruction::CancelAll { market: Some(BTC) }])).unwrap();
    desk.place('B', limit(Sell, "2", "100")).unwrap();
    desk.finish_work();
    let open = desk.account('B').orders.into_iter().map(|it| (it.order.market, it.order.size));
    assert_eq!(Vec::from_iter(open), [(BTC, n("2")), (SOL, n("1"))]);
}

#[test]
fn accounts_take_turns_at_having_their_orders_removed() {
    let mut desk = traders();
    desk.shadow = None;
    place_hundreds(&mut desk, 'B', 200, limit(Sell, "1", "101"));
    place_hundreds(&mut desk, 'C', 3, limit(Buy, "1", "99"));
    desk.block_after(PACE, ['B', 'C'].map(|name| (key(name), trade([CANCEL_ALL]))).to_vec());
    assert_eq!((desk.book(BTC).bids, desk.work.background), (vec![], 1_024));
    assert_eq!(desk.finish_work(), 19);
}

#[test]
fn placing_and_cancelling_faster_than_orders_are_removed_piles_none_up() {
    let mut desk = traders();
    desk.allowance = 1;
    for _ in 0..20 {
        desk.run('B', trade([Instruction::Place { order: limit(Buy, "1", "99") }; 100])).unwrap();
        assert!(desk.risk().open_orders <= 100);
        desk.run('B', trade([CANCEL_ALL])).unwrap();
    }
}

#[test]
fn matching_is_bounded_for_an_order_an_account_and_a_block_and_every_order_meets_ten() {
    let mut desk = traders();
    desk.shadow = None;
    place_hundreds(&mut desk, 'B', 100, limit(Sell, "1", "100"));
    let takers = ['C', 'D', 'E', 'F', 'G', 'H'];
    takers.into_iter().for_each(|name| _ = desk.lock(name, USD, "100000"));
    let sweeps = trade([Instruction::Place { order: limit(Buy, "5000", "100") }; 3]);
    let outcomes = desk.block_after(PACE, takers.map(|name| (key(name), sweeps.clone())).to_vec());
    let fills = outcomes.into_iter().map(|it| Vec::from_iter(results(it).into_iter().map(filled)));
    let (first, last) = ([1_000, 20, 10], [10, 10, 10]);
    assert_eq!(Vec::from_iter(fills), [first, first, first, first, last, last]);
    assert_eq!(desk.work.matching, 4_180);
    let charges = Vec::from_iter(desk.work.matching_by.iter().map(|(_, _, steps)| *steps));
    assert_eq!(charges, [1_030, 1_030, 1_030, 1_030, 30, 30]);
    assert_eq!(desk.order_changes('H'), [OrderChange::MatchLimit; 3]);
    assert_eq!(desk.place('H', market_order(Buy, "5000")).unwrap().1, n("1000"));
}

/// The claims that were told of their stage, and the steps, in the block in which three accounts'
/// 12,800 claims each begin to expire, at `expiries` heights in a row.
fn restaging(expiries: u64) -> (usize, u32) {
    let mut desk = Desk::new();
    desk.shadow = None;
    for (name, number) in "ABC".chars().cycle().zip(0..3 * 12_800) {
        let later = Span(number / 3 % expiries * PACE.0);
        desk.queue_lock(key(name), USD, n("1"), Span(Span::seconds(45 * 60 + 1).0 + later.0));
    }
    desk.tick();
    desk.allowance = 100;
    desk.block_after(Span(Span::seconds(1).0 + expiries * PACE.0), vec![]);
    let told = desk.events.iter().filter(|it| matches!(it, Event::Claim { .. }));
    (told.count(), desk.work.background)
}

#[test]
fn one_accounts_restaging_stays_within_the_allowance_however_many_expiries_it_has() {
    for (told, steps) in [6_400, 12_800].map(restaging) {
        assert!(told >= 45 && steps <= 100, "{told} claims were told in {steps} steps");
    }
    assert_eq!(restaging(1), (60, 60));
}

#[test]
fn restaging_reads_an_accounts_expiries_in_spans() {
    let mut desk = Desk::new();
    desk.shadow = None;
    for number in 0..640 {
        desk.queue_lock(key('A'), USD, n("1"), Span(minutes(46).0 + number * PACE.0));
    }
    desk.tick();
    desk.allowance = 1;
    desk.block_after(minutes(3), vec![]);
    assert!(desk.work.background < 10, "adding them up one by one takes ten steps");
}

/// The steps, and the void orders removed, in a block in which BTC falls to `mark`. Twenty accounts
/// are long with little margin, and there are more void orders than the block can remove.
fn fall_to(mark: &str, allowance: u32) -> (u32, u64) {
    let mut desk = traders();
    desk.shadow = None;
    for name in ('\u{100}'..).take(20) {
        desk.lock(name, USD, "6");
        desk.cross(name, 'B', "1");
    }
    place_hundreds(&mut desk, 'A', 10, limit(Sell, "1", "101"));
    desk.allowance = 0;
    desk.run('A', trade([CANCEL_ALL])).unwrap();
    let before = desk.risk().open_orders;
    (desk.allowance, desk.marks[BTC.index()]) = (allowance, n(mark));
    desk.tick();
    (desk.work.background, before - desk.risk().open_orders)
}

#[test]
fn a_prices_own_search_is_charged_to_the_allowance() {
    assert_eq!(fall_to("100", 100), (100, 100), "no move, and so no search");
    assert_eq!(fall_to("99.9", 100), (100, 99), "one step passes over every account");
    assert_eq!(
        fall_to("97", 100),
        (100, 74),
        "four breaches take a step to find, and each one to seize"
    );
    assert_eq!(fall_to("97", 0), (8, 1), "all are found anyway, and each task still gets a step");
    assert_eq!(fall_to("93", 0), (70, 1), "a bankrupt account is charged in both searches");
}

/// A sample of the book judges its makers just before the search, and may find that a claim has lapsed.
#[test]
fn a_restart_changes_no_count_of_steps_when_a_sample_finds_a_lapse_in_a_prices_block() {
    let mut desk = Desk::new().with_long(USD, "1000", "100", Span::seconds(45 * 60 + 6));
    desk.shadow = None;
    desk.place('A', limit(Buy, "1", "99.9")).unwrap();
    desk.wait(Span::seconds(15 * 60 + 4));
    desk.marks[BTC.index()] = n("99.8");
    let mut restarted = desk.clone();
    restarted.venue = reload(&desk.venue);
    desk.block_after(Span::seconds(2), vec![]);
    restarted.block_after(Span::seconds(2), vec![]);
    assert_eq!(desk.order_changes('A'), [OrderChange::MarginShort], "the sample came first");
    assert!(desk.events.iter().any(|it| matches!(it, Event::Breach { .. })));
    assert_eq!((desk.work, desk.events), (restarted.work, restarted.events));
}

#[test]
fn one_account_cannot_make_each_order_of_a_block_meet_ten_makers() {
    let mut desk = traders();
    desk.shadow = None;
    desk.lock('C', USD, "1000000");
    place_hundreds(&mut desk, 'B', 100, limit(Sell, "1", "100"));
    let batch = trade([Instruction::Place { order: market_order(Buy, "10") }; 100]);
    desk.block_after(PACE, vec![(key('C'), batch); 10]);
    // One for each order, nine more for the first 112, and the account's 1,000 beyond those.
    assert_eq!(desk.work.matching, 1_000 + 112 * 9 + 1_000);
}

#[test]
fn nor_can_many_accounts() {
    let mut desk = traders();
    desk.shadow = None;
    let crowd = || ('\u{10000}'..).take(2_000).map(key);
    crowd().for_each(|it| _ = desk.queue_lock(it, USD, n("10"), DAY));
    desk.lock('C', USD, "1000000");
    place_hundreds(&mut desk, 'C', 400, limit(Sell, "0.1", "100"));
    let batch = trade([Instruction::Place { order: market_order(Buy, "0.8") }; 2]);
    desk.block_after(PACE, crowd().map(|it| (it, batch.clone())).collect());
    // One for each order, about 8,000 more that are assured, and the block's 4,000 beyond those.
    assert!((16_000..16_010).contains(&desk.work.matching), "{}", desk.work.matching);
}

#[test]
fn restaging_an_account_with_many_unconfirmed_seizures_takes_few_steps_too() {
    let mut desk = Desk::with(|it| it.venue.settlement_interval = minutes(1));
    desk.shadow = None;
    for number in 0..6_400 {
        desk.queue_lock(key('A'), USD, n("0.01"), Span(minutes(60).0 + number * PACE.0));
    }
    desk.lock('A', USD, "1000");
    desk.lose('A', 64);
    desk.wait(minutes(1));
    desk.finish_work();
    let account = desk.account('A');
    assert_eq!((account.claims.len(), account.seizures.len()), (1, 6_400));
    desk.allowance = 1;
    desk.block_after(minutes(26), vec![]);
    assert!(desk.work.background <= 2, "adding them up one by one takes 100 steps");
}

/// Each of `owners` has offered so many hundred at 100 and cancelled them. `B` offers one at 101.
fn behind_void_orders(owners: &[char], hundreds: u128) -> Desk {
    let mut desk = traders();
    desk.shadow = None;
    for owner in owners {
        desk.lock(*owner, USD, "1000000");
        place_hundreds(&mut desk, *owner, hundreds, limit(Sell, "1", "100"));
    }
    desk.place('B', limit(Sell, "1", "101")).unwrap();
    desk.block_after(PACE, owners.iter().map(|it| (key(*it), trade([CANCEL_ALL]))).collect());
    desk
}

#[test]
fn void_orders_do_not_keep_a_taker_from_the_makers_behind_them() {
    let mut desk = behind_void_orders(&['C'], 1_000);
    let post_only = NewOrder::new(BTC, Buy, n("1"), OrderKind::PostOnly { price: n("100") });
    let mut quoting = desk.clone();
    quoting.place('A', post_only).unwrap();
    assert_eq!(quoting.book(BTC).asks, [Level { price: n("101"), size: n("1") }]);
    assert_eq!(code(desk.place('A', market_order(Buy, "1"))), "ok", "the taker was shut out");
}

#[test]
fn a_taker_gets_past_the_void_orders_of_several_full_accounts() {
    let mut desk = behind_void_orders(&['C', 'D'], 700);
    assert_eq!(code(desk.place('A', market_order(Buy, "1"))), "ok", "the taker was shut out");
    assert_eq!(['B', 'C', 'D'].map(|name| desk.position(name)), ["-1", "0", "0"].map(n));
    assert!(desk.work.matching < 140, "it would get past a million");
}

fn take_past_void_prices(hundreds: u64) {
    let mut desk = Desk::with(|it| it.markets[BTC.index()].tick = n("0.0001"));
    ['A', 'B', 'C'].into_iter().for_each(|name| _ = desk.lock(name, USD, "1000000"));
    let ask = |ticks: u64| {
        let kind = OrderKind::Limit { price: Price(100_000_000 + 100 * ticks) };
        Instruction::Place { order: NewOrder::new(BTC, Sell, n("1"), kind) }
    };
    for hundred in 0..hundreds {
        desk.run('C', trade((100 * hundred..100 * (hundred + 1)).map(ask))).unwrap();
    }
    desk.place('B', limit(Sell, "2", "103")).unwrap();
    assert_eq!(desk.risk().open_orders, 100 * hundreds + 1);
    desk.allowance = 1;
    desk.run('C', trade([CANCEL_ALL])).unwrap();
    assert_eq!(code(desk.place('A', market_order(Buy, "1"))), "ok", "the taker was shut out");
    assert_eq!(desk.book(BTC).asks, [Level { price: n("103"), size: n("1") }]);
}

#[test]
fn a_taker_gets_past_void_orders_at_thousands_of_prices() {
    take_past_void_prices(30);
}

/// A limit: `journal/bugs/void-orders-block-takers.md`.
#[test]
#[should_panic = "the taker was shut out"]
fn a_taker_gets_past_void_orders_at_any_number_of_prices() {
    take_past_void_prices(250);
}

#[test]
fn void_orders_that_have_left_the_book_are_still_removed_and_disturb_no_open_one() {
    let mut desk = traders();
    desk.allowance = 1;
    for _ in 0..2 {
        desk.run('A', trade([Instruction::Place { order: limit(Sell, "1", "100") }; 100])).unwrap();
        desk.place('B', limit(Sell, "2", "100")).unwrap();
    }
    desk.run('A', trade([CANCEL_ALL])).unwrap();
    desk.place('C', market_order(Buy, "3")).unwrap();
    assert_eq!((desk.position('A'), desk.position('B')), (n("0"), n("-3")));
    desk.venue = reload(&desk.venue);
    desk.place('A', limit(Sell, "5", "100")).unwrap();
    let asks = [Level { price: n("100"), size: n("6") }];
    assert_eq!((desk.book(BTC).asks, desk.venue.has_work()), (asks.to_vec(), true));
    desk.finish_work();
    assert_eq!((desk.book(BTC).asks, desk.risk().open_orders), (asks.to_vec(), 2));
    desk.place('C', market_order(Buy, "2")).unwrap();
    assert_eq!((desk.position('A'), desk.position('B')), (n("-1"), n("-4")));
}

#[test]
fn an_account_that_waits_for_the_book_calls_for_no_more_blocks_at_any_allowance() {
    let mut desk = Desk::long(ALT, "10000", "1000");
    desk.allowance = 1;
    desk.price(ALT, "0.6");
    desk.price(ALT, "0.4");
    assert!(desk.finish_work() < 10);
    assert_eq!((desk.risk().in_breach, desk.position('A')), (1, n("1000")));
}

/// The leader learns one cost for all steps. If cheap work counted in full, it would then allow too many closes.
#[test]
fn accounts_that_only_wait_for_the_book_take_less_than_a_step_each() {
    let mut desk = traders();
    desk.shadow = None;
    for name in ('\u{100}'..).take(40) {
        desk.lock(name, USD, "6");
        desk.cross(name, 'B', "1");
    }
    desk.mark("96.5");
    desk.tick();
    assert_eq!((desk.risk().in_breach, desk.trades()), (40, vec![]));
    assert_eq!(desk.work.background, 20, "four are reviewed in a step, and four plan in another");
}
