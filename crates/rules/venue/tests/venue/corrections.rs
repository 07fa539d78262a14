//! A write-down waits for no mark in doubt, and its shares are corrected when that mark returns.

use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::stops::{reducing, stop};
use crate::usual::*;

/// What each has given, in whole dollars.
fn given<const N: usize>(desk: &Desk, names: [char; N]) -> [i128; N] {
    names.map(|it| (desk.account(it).written_down.0 + MICRO / 2) / MICRO)
}

fn restart_and_wait(desk: &mut Desk) {
    desk.venue = reload(&desk.venue);
    desk.wait(minutes(4));
}

/// The only winner `W` is long in a market that is halted and has no feed. FERRO falls, and `N` comes and wins.
fn beside_a_halted_winner() -> Desk {
    let mut desk = usual();
    desk.join(&[('W', USD, "100000"), ('L', FERRO, "100000"), ('K', USD, "100000")]);
    hand_over(&mut desk, 'L', 'W', 9_750);
    settle_up(&mut desk, 'L');
    desk.cross_in(SOL, 'W', 'K', "1000");
    desk.set_status(SOL, MarketStatus::Halted);
    desk.marks.truncate(1);
    desk.wait(Span::seconds(12));
    desk.report_price(FERRO, "0.7");
    desk.join(&[('N', USD, "100000"), ('M', USD, "100000")]);
    hand_over(&mut desk, 'M', 'N', 5_000);
    settle_up(&mut desk, 'M');
    restart_and_wait(&mut desk);
    desk
}

#[test]
fn a_halted_winner_leaves_no_loss_to_a_newcomer() {
    let mut desk = beside_a_halted_winner();
    desk.marks.push(n("100"));
    desk.set_status(SOL, MarketStatus::Open);
    restart_and_wait(&mut desk);
    assert_eq!(given(&desk, ['W', 'N']), [2_750, 0]);
}

#[test]
fn nor_is_that_newcomers_payout_cut_meanwhile() {
    let mut desk = beside_a_halted_winner();
    let cash = desk.margin('N').cash.to_string();
    let payout = desk.payout('N', USD, &cash, "1").map(|it| (it.value, it.cut));
    assert_eq!(payout.map(|it| it.0), Ok(n("5000")));
}

/// `W` is long 1,000 from 100 at 110, with `locked`. `S` is short from 110. Their feed dies, and FERRO falls.
fn with_a_gain_at_a_dead_mark(locked: &str) -> Desk {
    let mut desk = usual().with_overtime();
    desk.join(&[('W', USD, locked), ('L', FERRO, "500000"), ('S', USD, "300000")]);
    desk.cross_in(SOL, 'W', 'L', "1000");
    desk.report_marks(&["100", "110"]);
    desk.cross_in(SOL, 'L', 'S', "1000");
    settle_up(&mut desk, 'L');
    desk.marks.truncate(1);
    desk.wait(Span::seconds(12));
    desk.report_price(FERRO, "0.7");
    desk
}

fn return_at(desk: &mut Desk, mark: &str) {
    desk.marks.push(n(mark));
    restart_and_wait(desk);
}

#[test]
fn a_loser_at_a_dead_mark_is_not_liquidated_for_a_share_that_is_not_its_own() {
    let mut desk = with_a_gain_at_a_dead_mark("10500");
    restart_and_wait(&mut desk);
    return_at(&mut desk, "95");
    assert_eq!((given(&desk, ['W', 'S'])[0], desk.position_in_sol('W')), (0, n("1000")));
}

#[test]
fn nor_does_it_lose_more_at_a_mark_that_nearly_bankrupts_it() {
    let mut desk = with_a_gain_at_a_dead_mark("10500");
    restart_and_wait(&mut desk);
    return_at(&mut desk, "91");
    assert!(desk.solvency('W') > n("1400"));
}

#[test]
fn a_bankrupt_loser_keeps_nothing_and_its_winner_loses_no_collateral() {
    let mut desk = with_a_gain_at_a_dead_mark("10500");
    restart_and_wait(&mut desk);
    return_at(&mut desk, "60");
    assert!(desk.solvency('W') < n("1") && desk.margin('S').balance > n("17600"));
}

#[test]
fn the_true_winner_cannot_give_its_gain_away_first() {
    let mut desk = with_a_gain_at_a_dead_mark("300000");
    desk.lock('K', USD, "300000");
    hand_over(&mut desk, 'S', 'K', 15_000);
    restart_and_wait(&mut desk);
    return_at(&mut desk, "95");
    assert_eq!(given(&desk, ['W', 'S', 'K'])[0], 0);
}

#[test]
fn a_write_down_that_was_repaid_is_not_corrected() {
    let mut desk = with_a_gain_at_a_dead_mark("300000");
    restart_and_wait(&mut desk);
    desk.report_price(FERRO, "1");
    desk.pass(minutes(61));
    return_at(&mut desk, "95");
    assert_eq!(given(&desk, ['W', 'S']), [0, 0]);
}

#[test]
fn each_write_down_of_a_long_slide_is_corrected() {
    let mut desk = with_a_gain_at_a_dead_mark("300000");
    for price in ["0.66", "0.62", "0.58", "0.54", "0.5", "0.46", "0.42", "0.38", "0.34", "0.3"] {
        desk.wait(Span::seconds(150));
        desk.report_price(FERRO, price);
    }
    return_at(&mut desk, "95");
    assert_eq!((given(&desk, ['W'])[0], desk.risk().deficit.0 / MICRO), (0, 0));
}

/// The gain of `W` at the dead mark is only the debt of `D`, and the mark's return cancels both.
#[test]
fn a_winner_who_has_been_paid_out_leaves_nothing_to_a_newcomer() {
    let mut desk = usual().with_overtime();
    desk.join(&[('P', USD, "100000"), ('L', FERRO, "100000")]);
    desk.join(&[('W', USD, "300000"), ('D', USD, "300000")]);
    hand_over(&mut desk, 'L', 'P', 9_750);
    settle_up(&mut desk, 'L');
    desk.cross_in(SOL, 'W', 'D', "1000");
    desk.report_marks(&["100", "110"]);
    desk.marks.truncate(1);
    desk.wait(Span::seconds(12));
    desk.report_price(FERRO, "0.7");
    desk.join(&[('N', USD, "100000"), ('M', USD, "100000")]);
    hand_over(&mut desk, 'M', 'N', 5_000);
    settle_up(&mut desk, 'M');
    desk.payout('P', USD, "5000", "1").unwrap();
    desk.payout('P', FERRO, "3390", "1").unwrap();
    restart_and_wait(&mut desk);
    return_at(&mut desk, "100");
    assert_eq!(given(&desk, ['W', 'N']), [1_390, 0]);
}

impl Desk {
    fn position_in_sol(&self, name: char) -> Size {
        self.account(name).positions.iter().filter(|it| it.market == SOL).map(|it| it.size).sum()
    }
}

/// What eight traders and two newcomers give of one loss. If `is_dead`, a move of SOL just before it
/// is seen only later.
fn seeded_history(seed: u64, is_dead: bool) -> [i128; 10] {
    use rand::{RngExt, SeedableRng};
    let names = ['A', 'B', 'C', 'D', 'E', 'F', 'G', 'H', 'N', 'M'];
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
    let mut pick = |count: usize| rng.random_range(0..count);
    let mut desk = usual().with_overtime();
    names[..8].iter().for_each(|it| _ = desk.lock(*it, USD, "1000000"));
    desk.lock('L', FERRO, "1000000");
    (0..3).for_each(|_| hand_over(&mut desk, 'L', names[pick(8)], 1_000 * (1 + pick(20) as i64)));
    settle_up(&mut desk, 'L');
    for _ in 0..1 + pick(5) {
        let buyer = pick(8);
        let size = (100 * (1 + pick(10))).to_string();
        desk.cross_in(SOL, names[buyer], names[(buyer + 1 + pick(7)) % 8], &size);
        desk.report_marks(&["100", &(95 + pick(11)).to_string()]);
    }
    let mark = n::<Price>(&(85 + pick(31)).to_string());
    desk.marks[SOL.index()] = mark;
    desk.marks.truncate(if is_dead { 1 } else { 2 });
    desk.wait(Span::seconds(12));
    desk.report_price(FERRO, "0.6");
    names[8..].iter().for_each(|it| _ = desk.lock(*it, USD, "1000000"));
    for _ in 0..1 + pick(6) {
        let loser = pick(10);
        let (winner, dollars) = ((loser + 1 + pick(9)) % 10, 1_000 * (1 + pick(15) as i64));
        hand_over(&mut desk, names[loser], names[winner], dollars);
        desk.wait(Span::seconds(pick(90) as u64));
        desk.venue = reload(&desk.venue);
    }
    desk.marks.resize(2, mark);
    desk.wait(minutes(3));
    names.map(|it| desk.account(it).written_down.0 / MICRO)
}

#[test]
fn a_dead_feed_moves_little_of_a_loss_and_none_to_a_newcomer() {
    let seeds = std::env::var("HISTORIES").map_or(20, |it| it.parse().unwrap());
    let (mut loss, mut misplaced) = (0, 0);
    for seed in 0..seeds {
        let [fair, given] = [false, true].map(|is_dead| seeded_history(seed, is_dead));
        let excess: i128 = given.iter().zip(fair).map(|(given, fair)| (given - fair).max(0)).sum();
        let own: i128 = fair.iter().sum();
        assert!(excess * 50 < own && given[8..] == [0, 0], "seed {seed}: {given:?} for {fair:?}");
        (loss, misplaced) = (loss + own, misplaced + excess);
    }
    println!("${misplaced} of ${loss} fell on the wrong account");
}

#[test]
fn a_suspect_mark_that_proves_wrong_moves_nothing() {
    let mut desk = with_a_gain_at_a_dead_mark("300000");
    desk.marks.push(n("9"));
    restart_and_wait(&mut desk);
    desk.report_marks(&["100", "110"]);
    restart_and_wait(&mut desk);
    assert_eq!(given(&desk, ['W', 'S'])[1], 0);
}

/// `W` has only its gain at the dead mark and $11,000, and a long in BTC with a stop.
#[test]
fn a_share_at_a_dead_mark_blocks_no_stop_elsewhere() {
    let mut desk = usual().with_overtime();
    desk.join(&[('W', USD, "21000"), ('L', FERRO, "500000"), ('S', USD, "300000")]);
    desk.cross('W', 'S', "1000");
    desk.cross_in(SOL, 'W', 'L', "1000");
    desk.report_marks(&["100", "110"]);
    desk.cross_in(SOL, 'L', 'S', "1000");
    settle_up(&mut desk, 'L');
    desk.place('W', stop("98", reducing(market_order(Sell, "1000")))).unwrap();
    desk.marks.truncate(1);
    desk.wait(Span::seconds(12));
    desk.report_price(FERRO, "0.51");
    desk.report_marks(&["98"]);
    desk.place('S', limit(Buy, "1000", "97.9")).unwrap();
    desk.wait(Span::seconds(5));
    assert_eq!(desk.account('W').positions.len(), 1);
}

#[test]
fn a_correction_of_many_write_downs_puts_none_of_the_first_on_a_newcomer() {
    let mut desk = with_a_gain_at_a_dead_mark("300000");
    desk.join(&[('N', USD, "100000"), ('M', USD, "100000")]);
    hand_over(&mut desk, 'M', 'N', 5_000);
    for price in ["0.66", "0.62", "0.58", "0.54", "0.5", "0.46", "0.42", "0.38", "0.34", "0.3"] {
        desk.wait(Span::seconds(150));
        desk.report_price(FERRO, price);
    }
    let before = given(&desk, ['W', 'N']);
    return_at(&mut desk, "110");
    assert_eq!(given(&desk, ['W', 'N']), before);
}

#[test]
fn marks_that_return_one_by_one_are_each_corrected() {
    let shares = [0, 1, 2].map(|dead| {
        let mut desk = usual().with_overtime();
        desk.join(&[('P', USD, "100000"), ('L', FERRO, "100000")]);
        desk.join(&[('A', USD, "300000"), ('B', USD, "300000"), ('C', USD, "300000")]);
        hand_over(&mut desk, 'L', 'P', 9_750);
        settle_up(&mut desk, 'L');
        desk.cross('A', 'B', "1000");
        desk.cross_in(SOL, 'C', 'A', "500");
        desk.marks = [n("108"), n("106")][..2 - dead].to_vec();
        desk.wait(Span::seconds(12));
        desk.report_price(FERRO, "0.7");
        for back in 2 - dead..2 {
            desk.marks.push([n("108"), n("106")][back]);
            restart_and_wait(&mut desk);
        }
        given(&desk, ['P', 'A', 'B', 'C'])
    });
    assert_eq!(shares, [[1_511, 775, 0, 465]; 3]);
}

/// `A` has a gain of 500 and the cash of a last seizure. The gains are too small for the loss, until the mark returns.
#[test]
fn proceeds_are_returned_once_the_mark_shows_gains_to_take() {
    let mut desk = usual();
    desk.join(&[('W', USD, "300000"), ('S', USD, "300000"), ('B', USD, "300000")]);
    desk.lock_for('A', FERRO, "20000", minutes(46));
    desk.cross_in(SOL, 'A', 'B', "500");
    desk.cross_in(SOL, 'W', 'S', "1000");
    desk.report_marks(&["100", "101"]);
    desk.marks.truncate(1);
    desk.pass(minutes(40));
    desk.report_price(FERRO, "0.55");
    desk.finish_work();
    assert_eq!(given(&desk, ['A', 'W', 'B', 'S']), [1_201, 1_000, 0, 0]);
    return_at(&mut desk, "98");
    assert_eq!(given(&desk, ['A', 'W', 'B', 'S']), [0, 0, 734, 1_468]);
}

/// 10,500 accounts have been written down for gains in a halted market, which is about to show a loss.
fn with_a_crowd_in_a_halt(shards: usize) -> Desk {
    let mut desk = usual();
    desk.join(&[('E', USD, "500000"), ('D', FERRO, "500000")]);
    hand_over(&mut desk, 'D', 'E', 19_500);
    settle_up(&mut desk, 'D');
    let mut desk = desk.with_crowd(10_500, "200");
    (desk.runner, desk.allowance) = (runner::Runner::default().with_shards(shards), 256);
    desk.report_marks(&["101"]);
    desk.set_status(BTC, MarketStatus::Halted);
    desk.report_price(FERRO, "0.6");
    desk.finish_work();
    desk.report_marks(&["75"]);
    assert!(desk.account('\u{10000}').written_down > n("0"));
    desk
}

/// Reopens the market, and returns how many blocks the correction took after the first.
fn reopen(desk: &mut Desk, restarts: bool) -> usize {
    desk.set_status(BTC, MarketStatus::Open);
    let mut blocks = 0;
    while desk.btc().0 != n("75") || desk.risk().pause.is_some() {
        let is_correcting = desk.risk().pause == Some(Pause::WriteDown);
        desk.block_after(Span::millis(10), vec![]);
        assert!(!is_correcting || desk.risk().pause.is_none() || desk.work.background < 600);
        blocks += usize::from(is_correcting);
        if restarts && blocks % 16 == 1 {
            desk.venue = reload(&desk.venue);
        }
    }
    blocks
}

#[test]
fn a_large_correction_spans_blocks_and_neither_shards_nor_restarts_change_it() {
    let states = [(1, false), (7, true)].map(|(shards, restarts)| {
        let mut desk = with_a_crowd_in_a_halt(shards);
        let total = desk.risk().written_down;
        assert!(reopen(&mut desk, restarts) > 10);
        assert_eq!((desk.risk().written_down, desk.risk().deficit), (total, n("0")));
        assert!(desk.account('R').written_down > n("1000"));
        encode(&desk.venue)
    });
    assert!(states[0] == states[1]);
}

#[test]
fn a_correction_first_finishes_a_repayment_that_has_begun() {
    let shares = [true, false].map(|overlaps| {
        let mut desk = with_a_crowd_in_a_halt(1);
        desk.price(FERRO, "0.8");
        while !desk.events.iter().any(|it| matches!(it, Event::Repayment { .. })) {
            desk.block_after(Span::seconds(2), vec![]);
        }
        let ends = ['\u{10000}', '\u{12903}'];
        assert_ne!(desk.account(ends[0]).written_down, desk.account(ends[1]).written_down);
        if !overlaps {
            desk.finish_work();
        }
        reopen(&mut desk, false);
        desk.finish_work();
        ['E', 'R', ends[0], ends[1]].map(|it| desk.account(it).written_down)
    });
    assert_eq!(shares[0], shares[1]);
}
