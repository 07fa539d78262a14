//! While a restored venue is closed, its marks stand still and nothing can fill.

use wire::Side::Sell;
use wire::*;

use crate::desk::*;
use crate::usual::*;

/// `A` is long 100 at a mark of 100, and the venue is closed.
fn held_long() -> Desk {
    let mut desk = usual().with_long(USD, "10000", "100", DAY);
    desk.closed = true;
    desk.block_after(minutes(1), vec![]);
    desk
}

#[test]
fn a_mark_that_the_reporters_have_left_is_old_and_fires_no_stop() {
    let mut desk = held_long();
    desk.report_marks(&["120"]);
    desk.wait(Span::seconds(2));
    assert_eq!(desk.btc(), (n("100"), Some(Doubt::Old)));
    let trigger = Some(Trigger::Stop { mark: n("110") });
    let placed = desk.place('A', NewOrder { trigger, ..market_order(Sell, "100") });
    assert_eq!(placed.unwrap_err(), Refusal::CLOSED);
    desk.closed = false;
    desk.tick();
    assert_eq!(desk.btc(), (n("120"), None));
    desk.place('B', limit(Side::Buy, "100", "120")).unwrap();
    desk.wait(Span::seconds(2));
    assert_eq!(desk.position('A'), n("100"));
}

#[test]
fn an_offer_that_nobody_could_take_sets_no_funding() {
    let mut desk = usual().with_long(USD, "10000", "100", DAY);
    desk.place('B', limit(Sell, "100", "97")).unwrap();
    desk.closed = true;
    desk.wait(minutes(10));
    desk.run('B', trade([Instruction::CancelAll { market: None }])).unwrap();
    assert_eq!(desk.account('B').orders, []);
    desk.closed = false;
    desk.wait(minutes(70));
    assert_eq!(desk.margin('A').balance, n("0"));
}

#[test]
fn a_restart_changes_nothing_while_the_reports_run_away_from_a_held_mark() {
    let mut desk = held_long();
    for mark in ["120", "500", "900"] {
        desk.report_marks(&[mark]);
        let mut restarted = desk.clone();
        restarted.venue = reload(&desk.venue);
        assert_eq!(restarted.margin('B'), desk.margin('B'));
        desk.lock('B', USD, "1");
    }
}
