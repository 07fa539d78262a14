//! A bankrupt's claim to repayment passes to those who bear its loss.

use wire::*;

use crate::desk::*;
use crate::usual::*;

fn dollars(value: Usd) -> i128 {
    (value.0 + MICRO / 2).div_euclid(MICRO)
}

fn owed_to<const N: usize>(desk: &Desk, names: [char; N]) -> [i128; N] {
    names.map(|it| dollars(desk.account(it).written_down))
}

/// `W` has 10,500, and is long 1,000 from 100 at 110. `S` and `T` are short 750 and 250 from 110.
/// The pool holds 10,256 FERRO.
fn with_an_open_gain() -> Desk {
    let mut desk = usual().with_overtime();
    desk.join(&[('W', USD, "10500"), ('L', FERRO, "500000")]);
    desk.join(&[('S', USD, "300000"), ('T', USD, "300000")]);
    desk.cross_in(SOL, 'W', 'L', "1000");
    desk.report_marks(&["100", "110"]);
    desk.cross_in(SOL, 'L', 'S', "750");
    desk.cross_in(SOL, 'L', 'T', "250");
    settle_up(&mut desk, 'L');
    desk
}

fn written_down() -> Desk {
    let mut desk = with_an_open_gain();
    desk.report_price(FERRO, "0.7");
    assert_eq!(owed_to(&desk, ['W']), [2_821]);
    desk
}

fn recover_and_repay(desk: &mut Desk) {
    desk.venue = reload(&desk.venue);
    desk.report_price(FERRO, "1");
    desk.pass(minutes(61));
    assert_eq!(desk.risk().written_down, Usd::ZERO);
}

/// What `W` is left with, and what `S` and `T` have won.
fn results(desk: &Desk) -> [i128; 3] {
    [desk.solvency('W'), desk.margin('S').balance, desk.margin('T').balance].map(dollars)
}

#[test]
fn a_loser_whom_a_write_down_bankrupts_pays_its_whole_loss_once_that_is_repaid() {
    for feed_dies in [false, true] {
        let mut desk = with_an_open_gain();
        if feed_dies {
            desk.marks.truncate(1);
            desk.wait(Span::seconds(12));
        }
        desk.report_price(FERRO, "0.7");
        desk.marks = ["100", "90"].map(n).to_vec();
        desk.wait(minutes(2));
        assert_eq!(desk.account('W').positions, []);
        recover_and_repay(&mut desk);
        assert_eq!(results(&desk), [500, 15_000, 5_000]);
    }
}

#[test]
fn a_claim_that_covers_only_part_of_the_shortfall_is_divided_by_what_each_bore() {
    let mut desk = written_down();
    desk.report_marks(&["100", "80"]);
    assert_eq!(owed_to(&desk, ['W', 'S', 'T']), [0, 2_115, 705]);
    recover_and_repay(&mut desk);
    assert_eq!(results(&desk), [0, 15_375, 5_125]);
}

#[test]
fn a_bankrupt_passes_on_nothing_for_the_gain_that_it_gives_up_on_another_leg() {
    let mut desk = with_an_open_gain();
    desk.lock('W', USD, "1500");
    desk.cross('W', 'S', "40");
    desk.report_price(FERRO, "0.7");
    desk.report_marks(&["120", "89"]);
    assert_eq!(desk.account('W').positions, []);
    recover_and_repay(&mut desk);
    assert_eq!(results(&desk)[0], 1_800);
}

#[test]
fn the_fund_repays_nothing_of_what_its_own_takeover_cost_it() {
    let mut desk = written_down();
    desk.fund_pool(USD, "5000000");
    desk.report_marks(&["100", "90"]);
    assert_eq!(desk.trades()[0].0, FillKind::Takeover);
    assert_eq!((owed_to(&desk, ['W']), dollars(desk.risk().written_down)), ([500], 500));
}

/// A crowd of longs is written down, and `R` is short against it.
fn with_a_written_down_crowd() -> Desk {
    let mut desk = usual().with_crowd(3_000, "110");
    desk.join(&[('E', USD, "500000"), ('D', FERRO, "500000")]);
    hand_over(&mut desk, 'D', 'E', 195_000);
    settle_up(&mut desk, 'D');
    desk.mark("104");
    desk.price(FERRO, "0.6");
    desk.finish_work();
    desk
}

#[test]
fn claims_pass_whole_in_a_sweep_that_spans_blocks_and_restarts() {
    let mut desk = with_a_written_down_crowd();
    let total = desk.risk().written_down;
    desk.allowance = 64;
    desk.report_marks(&["80"]);
    let mut blocks = 0;
    while desk.risk().pause.is_some() {
        desk.venue = reload(&desk.venue);
        desk.tick();
        blocks += 1;
    }
    assert!(blocks > 2);
    assert_eq!(desk.risk().written_down, total);
    assert_eq!(owed_to(&desk, ['E', 'R']).iter().sum::<i128>(), dollars(total));
}

#[test]
fn a_bankruptcy_first_finishes_a_repayment_that_has_begun() {
    let owed = [true, false].map(|overlaps| {
        let mut desk = with_a_written_down_crowd();
        desk.price(FERRO, "0.8");
        desk.allowance = 64;
        while !desk.events.iter().any(|it| matches!(it, Event::Repayment { .. })) {
            desk.block_after(Span::seconds(2), vec![]);
        }
        let [first, last] = owed_to(&desk, ['\u{10000}', '\u{10bb7}']);
        assert!(first < last);
        if !overlaps {
            desk.finish_work();
        }
        desk.report_marks(&["80"]);
        desk.finish_work();
        (owed_to(&desk, ['E', 'R']), dollars(desk.solvency('R')))
    });
    assert_eq!(owed[0], owed[1]);
}
