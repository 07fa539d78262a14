//! A second key takes at most 0.25% of a close out of collateral whose price is unsure.

use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::usual::*;

fn lock_unreported(desk: &mut Desk) {
    desk.dead_feeds = true;
    desk.wait(Span::seconds(11));
    desk.lock('A', ETH, "500");
}

#[test]
fn a_lapses_fee_takes_no_more_from_suspect_collateral() {
    let mut desk = usual().with_long(ETH, "10", "1000", minutes(46));
    desk.report_price(ETH, "20");
    desk.wait(minutes(17));
    assert_eq!((desk.position('A'), desk.margin('B').balance), (n("0"), n("250")));
}

#[test]
fn a_liquidations_fee_and_loss_together_stay_within_what_is_sure() {
    let mut desk = usual();
    desk.lock('A', ETH, "0.5");
    let mut desk = desk.with_long(USD, "10000", "1000", DAY);
    desk.report_price(ETH, "0.000001");
    desk.place('B', limit(Buy, "1000", "90.1")).unwrap();
    desk.report_marks(&["92"]);
    assert_eq!((desk.position('A'), desk.solvency('A')), (n("0"), n("975")));
}

#[test]
fn a_lock_on_a_dead_feed_frees_no_lapsed_lien_of_its_margin() {
    let mut desk = usual().with_long(USD, "11000", "1000", minutes(46));
    let sound = desk.account('A').claims[0].lien;
    desk.wait(Span::seconds(16 * 60 - 13));
    lock_unreported(&mut desk);
    desk.pass(Span::seconds(34));
    assert_eq!((desk.position('A'), desk.margin('A').cash), (n("1000"), n("10000")));
    assert_eq!(desk.dropped(sound), n("1000"));
}

#[test]
fn unreported_units_pay_for_no_close_far_from_the_mark() {
    for (price, left) in [("95.1", "1000"), ("99.8", "0")] {
        let desk = usual_with(1, |it| {
            (it.markets[0].initial_margin, it.markets[0].maintenance_margin) =
                (n("0.02"), n("0.01"))
        });
        let mut desk = desk.with_long(USD, "2100", "1000", DAY);
        desk.place('B', limit(Buy, "1000", price)).unwrap();
        lock_unreported(&mut desk);
        _ = desk.place('A', NewOrder { reduce_only: true, ..market_order(Sell, "1000") });
        assert_eq!(desk.position('A'), n(left));
    }
}

#[test]
fn nor_for_a_forced_one() {
    let mut desk = usual().with_long(USD, "10300", "1000", DAY);
    desk.place('B', limit(Buy, "1000", "88")).unwrap();
    desk.dead_feeds = true;
    desk.wait(Span::seconds(11));
    desk.lock('A', ETH, "1");
    desk.report_marks(&["90"]);
    assert_eq!((desk.position('A'), desk.margin('B').balance), (n("0"), n("10000")));
}

#[test]
fn a_lock_in_a_pause_counts_at_the_price_that_was_accepted_meanwhile() {
    let mut desk = usual().with_crowd(6_000, "110").with_thin_long();
    desk.allowance = 16;
    desk.report_marks(&["70"]);
    desk.report_price(FERRO, "0.6");
    desk.lock('X', FERRO, "1600");
    desk.tick();
    assert_eq!((desk.risk().pause, desk.position('X')), (Some(Pause::Sweep), n("100")));
    desk.finish_work();
    desk.tick();
    assert_eq!((desk.position('X'), desk.solvency('X').0 / MICRO), (n("0"), 0));
}
