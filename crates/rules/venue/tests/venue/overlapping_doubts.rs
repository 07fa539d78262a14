//! Two doubts at once cost no more than each does, and neither hides the other.

use wire::*;

use crate::desk::*;
use crate::usual::*;

/// `A` has paid 10,000 provisionally, on a dark link, from a lien that may have expired since. Its dollars give 24,500 of credit.
fn with_overdue_provisional_cash() -> Desk {
    let mut desk = usual();
    desk.fund_pool(USD, "400000");
    desk.lock_for('A', ETH, "20", minutes(46));
    desk.lose('A', 10_000);
    desk.dead_feeds = true;
    desk.set_link(ETH, false);
    desk.wait(minutes(47));
    assert_eq!((desk.account('A').seizures.len(), desk.margin('A').balance.0 / MICRO), (1, 0));
    desk.lock('A', USD, "25000");
    desk
}

#[test]
fn overdue_provisional_cash_comes_off_free_margin_once() {
    assert_eq!(with_overdue_provisional_cash().margin('A').free, n("14500"));
}

#[test]
fn overdue_provisional_cash_comes_off_solvency_once() {
    let mut desk = with_overdue_provisional_cash();
    desk.cross('A', 'B', "400");
    desk.mark("72.5");
    desk.dead_feeds = false;
    desk.report_price(ETH, "1020");
    desk.wait(Span::seconds(2));
    assert_eq!(desk.position('A'), n("400"));
}

#[test]
fn a_last_seizure_pays_for_a_mark_that_waits_for_another() {
    let mut desk = usual().with_long(USD, "40000", "1000", minutes(46));
    desk.wait(minutes(15));
    desk.reporting = false;
    desk.wait(Span::seconds(54));
    (desk.reporting, desk.dead_feeds) = (true, true);
    desk.report_marks(&["75"]);
    assert_eq!(seized(&desk), []);
    desk.wait(Span::seconds(8));
    assert_eq!((desk.btc(), seized(&desk).len()), ((n("100"), Some(Doubt::Old)), 1));
    desk.pass(Span::seconds(20));
    assert_eq!(desk.margin('B').balance, n("25000"));
}

/// What a winner has given two minutes after the pool's FERRO fell, while `SOL` is quoted in the wrong unit.
fn written_down_beside_a_wrong_mark(is_held: bool) -> Usd {
    let mut desk = usual();
    desk.join(&[('E', USD, "500000"), ('D', FERRO, "500000"), ('S', USD, "1000")]);
    hand_over(&mut desk, 'D', 'E', 195_000);
    settle_up(&mut desk, 'D');
    if is_held {
        desk.cross_in(SOL, 'S', 'E', "1");
    }
    desk.report_marks(&["100", "10000"]);
    desk.report_price(FERRO, "0.6");
    desk.wait(minutes(2));
    desk.account('E').written_down
}

#[test]
fn a_suspect_mark_that_nobody_holds_delays_no_write_down() {
    assert!(written_down_beside_a_wrong_mark(false) > n("70000"));
}

#[test]
#[should_panic = "the deficit is left for newcomers"]
fn a_suspect_mark_that_could_change_little_delays_no_write_down() {
    let given = written_down_beside_a_wrong_mark(true);
    assert!(given > n("70000"), "the deficit is left for newcomers");
}

#[test]
#[should_panic = "the units went home"]
fn a_fall_that_is_reported_after_a_provisional_seizure_holds_units() {
    let mut desk = usual();
    desk.fund_pool(USD, "400000");
    desk.lock_for('A', ETH, "50", minutes(46));
    desk.lose('A', 4_000);
    desk.dead_feeds = true;
    desk.pass(minutes(17));
    desk.dead_feeds = false;
    desk.report_price(ETH, "100");
    desk.pass(minutes(31));
    desk.price(ETH, "100.000001");
    desk.pass(Span::seconds(10));
    assert!(desk.risk().fund_value >= n("400000"), "the units went home");
}

#[test]
#[should_panic = "a leg was closed"]
fn a_price_that_returns_suspect_closes_no_leg_of_a_hedge() {
    let mut desk = usual().with_long(USD, "3300", "100", DAY);
    desk.cross_in(SOL, 'B', 'A', "100");
    desk.marks = vec![n("55"), n("48")];
    desk.block_after(minutes(1), vec![]);
    desk.wait(Span::seconds(15));
    assert_eq!(desk.account('A').positions.len(), 2, "a leg was closed");
}
