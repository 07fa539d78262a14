//! Accounts that are closed by force in the same round.

use std::sync::Arc;

use ledger::{Arrears, Rules};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use runner::{Runner, Threads};
use wire::FillKind::{Deleverage, Liquidation, Takeover};
use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::usual::*;

/// How many bankruptcies were announced before the block's first trade.
fn first_round(desk: &Desk) -> usize {
    let before = desk.events.iter().take_while(|it| !matches!(it, Event::Trade { .. }));
    before.filter(|it| matches!(it, Event::Bankruptcy { .. })).count()
}

#[test]
fn accounts_that_run_out_almost_together_share_a_round_and_each_closes_at_its_own_price() {
    let mut desk = usual();
    desk.join(&[('A', USD, "1500"), ('B', USD, "1505"), ('C', USD, "1510"), ('S', USD, "100000")]);
    "ABC".chars().for_each(|long| desk.cross(long, 'S', "100"));
    desk.mark("60");
    assert_eq!(first_round(&desk), 2);
    assert_eq!(desk.trades(), ["85", "84.95", "84.9"].map(|it| (Deleverage, n("100"), n(it))));
    assert_eq!(['A', 'B', 'C'].map(|it| desk.solvency(it)), [Usd::ZERO; 3]);
}

#[test]
fn a_later_account_of_a_round_closes_its_winning_leg_at_the_anchor() {
    // Alone, `B` would close both legs at 84.95.
    let mut desk = usual();
    desk.join(&[('A', USD, "1500"), ('B', USD, "4515"), ('R', USD, "1000000")]);
    desk.lock('L', USD, "100000");
    desk.cross('A', 'R', "100");
    desk.cross('B', 'R', "350");
    desk.cross_in(SOL, 'L', 'B', "50");
    desk.report_marks(&["60", "60"]);
    assert_eq!(first_round(&desk), 2);
    assert_eq!(desk.trades()[2], (Deleverage, n("50"), n("85")));
    assert!((Usd::ZERO..Usd(3)).contains(&desk.solvency('B')));
}

#[test]
fn two_markets_do_not_both_take_the_gain_of_one_partly_hedged_holder() {
    // The move gives `H` 3,000, and each of `X`'s positions would cost it 2,500.
    let mut desk = usual_with(3, |_| {});
    desk.join(&[('X', USD, "3000"), ('H', USD, "4000"), ('U', USD, "100000")]);
    desk.lock('R', USD, "1000000");
    for market in [BTC, SOL] {
        desk.cross_in(market, 'X', 'H', "100");
        desk.cross_in(market, 'R', 'U', "100");
    }
    desk.cross_in(MarketId(2), 'H', 'R', "125");
    desk.report_marks(&["60"; 3]);
    let sizes = Vec::from_iter(desk.trades().iter().map(|it| it.1));
    assert_eq!(sizes, ["100", "20", "80"].map(n));
    assert_eq!(['X', 'H'].map(|it| desk.solvency(it)), ["0", "4000"].map(n));
}

#[test]
fn bankrupt_accounts_that_hold_only_against_each_other_are_closed_and_leave_no_debt() {
    let mut desk = usual_with(3, |_| {});
    desk.join(&[('A', USD, "4500"), ('B', USD, "7500"), ('R', USD, "1000000")]);
    desk.cross('A', 'B', "100");
    desk.cross_in(SOL, 'A', 'R', "200");
    desk.cross_in(MarketId(2), 'B', 'R', "600");
    desk.report_marks(&["60"; 3]);
    assert_eq!((first_round(&desk), desk.risk().positions, desk.risk().pause), (2, 0, None));
    assert_eq!(['A', 'B'].map(|it| desk.solvency(it)), [Usd::ZERO; 2]);
}

#[test]
fn the_accounts_of_a_round_share_the_funds_cap_in_their_order() {
    let mut desk = usual();
    desk.fund_pool(USD, "127500");
    desk.join(&[('A', USD, "1500"), ('B', USD, "1500"), ('S', USD, "100000")]);
    "AB".chars().for_each(|long| desk.cross(long, 'S', "100"));
    desk.mark("60");
    let trades = [(Takeover, "100"), (Takeover, "50"), (Deleverage, "50")];
    assert_eq!(desk.trades(), trades.map(|(kind, size)| (kind, n(size), n("85"))));
}

#[test]
fn an_account_that_is_beaten_to_a_bid_tries_its_other_markets_and_then_leaves_the_book() {
    let mut desk = usual();
    desk.lock('R', USD, "1000000");
    for long in "ABC".chars() {
        desk.lock(long, USD, "1200");
        desk.cross(long, 'R', "100");
        desk.cross_in(SOL, long, 'R', "1");
    }
    desk.lock('M', USD, "1000000");
    desk.place('M', limit(Buy, "100", "90")).unwrap();
    desk.place('M', NewOrder { market: SOL, ..limit(Buy, "1", "100") }).unwrap();
    desk.mark("90");
    let trades = desk.trades();
    assert_eq!(trades[..2], [(Liquidation, n("100"), n("90")), (Liquidation, n("1"), n("100"))]);
    assert_eq!((trades[2], desk.position('C')), ((Deleverage, n("100"), n("90")), n("0")));
}

/// Each of `count` traders has locked what `locked` says, and trades its `sizes` with the rich `R`.
fn crowd(markets: u16, count: usize, mut trader: impl FnMut() -> (u64, Vec<i64>)) -> Desk {
    let mut desk = usual_with(markets, |_| {});
    desk.shadow = None;
    desk.lock('R', USD, "10000000");
    let mut actions = vec![];
    for owner in ('\u{10000}'..).take(count).map(key) {
        let (locked, sizes) = trader();
        desk.queue_lock(owner, USD, Amount::whole(locked), DAY);
        for (market, size) in (0..).map(MarketId).zip(sizes).filter(|(_, size)| *size != 0) {
            let (side, kind) =
                (if size > 0 { Buy } else { Sell }, OrderKind::Limit { price: n("100") });
            let order = |side| place(NewOrder::new(market, side, Size::whole(size.abs()), kind));
            actions.extend([(key('R'), order(side.opposite())), (owner, order(side))]);
        }
    }
    for actions in actions.chunks(500) {
        desk.block_after(Span::millis(1), actions.to_vec());
    }
    desk
}

#[test]
fn a_turn_in_a_crowd_closes_as_many_positions_as_end_the_breach_and_no_more() {
    // At 93 each has 340 left, which covers maintenance margin on 73 contracts.
    let mut desk = crowd(10, 1_100, || (1_040, vec![10; 10]));
    assert_eq!(desk.risk().positions, 10 * 1_101);
    desk.allowance = 100_000;
    desk.report_marks(&["93"; 10]);
    assert_eq!(desk.account('\u{10000}').positions.len(), 7);
    assert_eq!((desk.risk().positions, desk.risk().in_breach), (10 * 1_101 - 300, 1_000));
}

#[test]
fn a_new_debt_is_seized_in_the_turn_that_closes_or_else_after_a_second() {
    let mut desk = usual().with_crowd(5_000, "200");
    desk.allowance = 256;
    desk.mark("82");
    while desk.risk().seizures < 5_000 {
        desk.block_after(Span::millis(1), vec![]);
    }
    // Each price adds to every debt.
    desk.allowance = 100;
    let mut closes_and_seizures = |moves| {
        let before = desk.risk();
        for _ in 0..moves {
            desk.marks[0].0 -= 10_000;
            desk.tick();
        }
        (before.positions - desk.risk().positions, desk.risk().seizures - before.seizures)
    };
    let (closes, seizures) = closes_and_seizures(8);
    assert!(closes > 40 && closes == seizures, "{closes} {seizures}");
    let (closes, seizures) = closes_and_seizures(12);
    assert!(seizures > closes + 20, "{closes} {seizures}");
}

#[test]
fn the_leader_is_told_of_a_long_queue_and_of_a_pause() {
    let mut desk = usual().with_crowd(9_000, "200");
    desk.finish_work();
    desk.allowance = 1_024;
    let mut seen = vec![desk.work.arrears];
    for marks in ["84", "60"] {
        let mut desk = desk.clone();
        desk.report_marks(&[marks]);
        while desk.venue.has_work() {
            desk.block_after(Span::millis(1), vec![]);
            seen.push(desk.work.arrears);
        }
    }
    seen.dedup();
    assert!(
        seen.starts_with(&[Arrears::None, Arrears::Liquidation, Arrears::None, Arrears::Pause]),
        "{seen:?}"
    );
    assert_eq!(seen.last(), Some(&Arrears::None));
}

#[test]
fn a_crowds_crash_leaves_no_debt_and_is_the_same_on_any_threads_and_after_a_restart() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut start = crowd(5, 2_000, || {
        let lean = if random.random_ratio(2, 3) { 1 } else { -1 };
        let sizes = Vec::from_iter((0..5).map(|_| lean * random.random_range(-5..20_i64)));
        let gross = sizes.iter().map(|it| it.unsigned_abs()).sum::<u64>();
        (gross * random.random_range(11..16) + 1, sizes)
    });
    start.fund_pool(USD, "100000");
    for market in (0..5).map(MarketId) {
        start.place('R', NewOrder { market, ..limit(Buy, "300", "89") }).unwrap();
    }
    start.allowance = 700;
    let crash = |runner: Runner, restarts: bool| {
        let (mut desk, mut events) = (start.clone(), vec![]);
        desk.runner = runner;
        for marks in [["90", "91", "89", "90", "92"], ["60", "65", "55", "80", "100"]] {
            desk.report_marks(&marks);
            while desk.venue.has_work() {
                events.append(&mut desk.events);
                if restarts && desk.risk().pause.is_some() {
                    desk.venue = reload(&desk.venue);
                }
                desk.block_after(Span::millis(1), vec![]);
            }
        }
        let least = ('\u{10000}'..).take(2_000).map(|it| desk.solvency(it)).min().unwrap();
        assert!(least >= Usd(-8), "{least}");
        (events, encode(&desk.venue))
    };
    let expected = crash(Runner::default(), false);
    for wanted in [Liquidation, Takeover, Deleverage] {
        assert!(
            expected.0.iter().any(|it| matches!(it, Event::Trade { kind, .. } if *kind == wanted))
        );
    }
    assert!(expected.0.contains(&Event::Paused { pause: Some(Pause::Sweep) }));
    assert!(crash(Runner::default().with_shards(3), true) == expected);
    let threads = Runner::on(Arc::new(Threads::start(3).unwrap()));
    assert!(crash(threads.with_shards(16), false) == expected);
}
