//! Collateral that is locked while its price is in doubt.

use wire::*;

use crate::desk::*;
use crate::usual::*;

/// The reporters say that FERRO has fallen to 0.05, which waits for the operators.
fn collapse(desk: &mut Desk) {
    desk.report_price(FERRO, "0.05");
    desk.tick();
}

#[test]
fn it_shelters_no_position_beyond_its_reported_value() {
    let mut desk = usual().with_long(USD, "10300", "1000", DAY);
    collapse(&mut desk);
    desk.lock('A', FERRO, "100000");
    desk.venue = reload(&desk.venue);
    desk.report_marks(&["91"]);
    assert_eq!((desk.position('A'), desk.margin('A').credit), (n("1000"), n("14094")));
    desk.report_marks(&["88"]);
    desk.finish_work();
    assert_eq!(desk.position('A'), n("0"));
}

#[test]
fn a_further_fall_is_a_breach_though_no_price_is_accepted() {
    let mut desk = usual();
    collapse(&mut desk);
    let mut desk = desk.with_long(FERRO, "250000", "1000", DAY);
    desk.wait(Span::seconds(2));
    desk.report_price(FERRO, "0.01");
    desk.finish_work();
    assert_eq!(desk.position('A'), n("0"));
}

#[test]
fn it_pays_a_debt_at_its_reported_value() {
    let mut desk = usual();
    let before = desk.lock_for('A', FERRO, "100", minutes(50));
    collapse(&mut desk);
    let after = desk.lock_for('A', FERRO, "1000000", minutes(50));
    desk.lose('A', 1_000);
    desk.pass(minutes(21));
    assert_eq!(seized(&desk), [(before, n("100")), (after, n("18512.820513"))]);
    assert_eq!((desk.margin('A').balance, desk.claimed('A')), (n("0"), n("0")));
}

#[test]
fn a_lien_that_only_replaces_another_keeps_the_old_price() {
    let mut desk = usual().with_long(FERRO, "12500", "1000", minutes(50));
    collapse(&mut desk);
    desk.lock('A', FERRO, "12500");
    desk.pass(minutes(21));
    assert_eq!((desk.position('A'), desk.margin('A').credit), (n("1000"), n("10000")));
}

#[test]
fn it_counts_in_full_once_the_doubt_ends_and_in_the_next() {
    let mut desk = usual();
    collapse(&mut desk);
    desk.lock('A', FERRO, "1000");
    assert_eq!(desk.margin('A').credit, n("40"));
    desk.report_price(FERRO, "1");
    collapse(&mut desk);
    assert_eq!(desk.margin('A').credit, n("800"));
}

/// Nobody has reported ETH for a while.
fn without_eth(mut desk: Desk) -> Desk {
    desk.dead_feeds = true;
    desk.wait(Span::seconds(12));
    desk
}

#[test]
fn what_is_locked_while_there_is_no_price_counts_once_and_then_follows_a_fall() {
    let mut desk = without_eth(usual().with_long(USD, "10300", "1000", DAY));
    desk.lock('A', ETH, "5");
    let mut fallen = desk.clone();
    (fallen.dead_feeds, fallen.prices[ETH.index()]) = (false, n("100"));
    fallen.tick();
    assert_eq!(fallen.margin('A').credit, n("10494"));
    desk.report_marks(&["84"]);
    desk.finish_work();
    assert_eq!(desk.position('A'), n("0"));
}

#[test]
fn it_is_not_bought_at_the_old_price_as_margin_for_another_liens_lapse() {
    for is_reported in [true, false] {
        let mut desk = usual();
        desk.lock_for('A', USD, "10", minutes(55));
        let mut desk = desk.with_long(USD, "10300", "1000", DAY);
        desk.mark("130");
        match is_reported {
            true => desk.report_price(ETH, "100"),
            false => desk = without_eth(desk),
        }
        desk.lock('A', ETH, "1");
        let late = desk.lock_for('A', ETH, "5", minutes(50));
        desk.pass(minutes(36));
        let units = seized(&desk).into_iter().filter(|it| it.0 == late).map(|it| it.1.wide());
        assert!(desk.margin('A').cash.0 <= 100 * units.sum::<i128>() + Usd::whole(50).0);
    }
}

/// A known issue: bankruptcy goes by the last accepted price of all collateral.
#[test]
#[should_panic = "the jump left a debt"]
fn a_jump_closes_it_where_its_reported_value_runs_out() {
    let mut desk = usual();
    collapse(&mut desk);
    let mut desk = desk.with_long(FERRO, "250000", "1000", DAY);
    desk.mark("80");
    desk.finish_work();
    assert!(desk.margin('A').balance >= n("-12500"), "the jump left a debt");
}
