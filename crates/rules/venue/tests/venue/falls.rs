//! Collateral that is locked while its price is in doubt.

use wire::*;

use crate::desk::*;
use crate::held::returned;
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
    let mut desk = usual().with_long(USD, "10300", "1000", DAY);
    collapse(&mut desk);
    desk.lock('A', FERRO, "100000");
    desk.report_marks(&["91"]);
    desk.wait(Span::seconds(2));
    assert_eq!(desk.position('A'), n("1000"));
    desk.report_price(FERRO, "0.01");
    desk.finish_work();
    assert_eq!(desk.position('A'), n("0"));
}

#[test]
fn it_backs_no_new_risk_and_no_release_until_the_doubt_ends() {
    let mut desk = usual();
    let dollars = desk.lock('A', USD, "1030");
    desk.lock('A', FERRO, "1000");
    desk.lock('B', USD, "100000");
    desk.cross('A', 'B', "100");
    collapse(&mut desk);
    let added = desk.lock('A', FERRO, "1000000");
    assert_eq!(desk.margin('A').free, n("49.4"), "40 of that is from the first 1,000");
    assert_eq!(code(desk.place('A', limit(Side::Buy, "100", "100"))), "price_in_doubt");
    assert_eq!(code(desk.release('A', dollars, Some("100"))), "price_in_doubt");
    assert_eq!(desk.clone().release('A', added, None), Ok(n("1000000")));
    desk.price(FERRO, "0.051");
    desk.release('A', dollars, Some("1030")).unwrap();
}

/// The report may be a wrong unit, and then the owner would have paid twenty times its debt.
#[test]
fn it_is_never_bought_at_a_wrong_report() {
    let mut desk = usual();
    desk.lock('A', FERRO, "3600");
    desk.lose('A', 1_000);
    collapse(&mut desk);
    let added = desk.lock_for('A', FERRO, "1000000", minutes(50));
    let terms = desk.deployment.assets[FERRO.index()].clone();
    let asset = Asset { haircut: n("0.75"), conversion_fee: n("0.75"), ..terms };
    desk.operate(Operation::SetAsset { asset }).unwrap();
    desk.pass(minutes(51));
    assert_eq!(seized(&desk), ["3600", "68400", "400", "7600"].map(|it| (added, n(it))));
    desk.report_price(FERRO, "1");
    assert_eq!((returned(&desk), desk.margin('A').balance), (n("76000"), n("0")));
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

/// `A` is long 1,000 on 10,300, and adds 500 ETH once there is some `doubt`. The mark then jumps to 80.
fn jump_after_a_top_up(doubt: impl FnOnce(Desk) -> Desk) -> Desk {
    let mut desk = doubt(usual().with_long(USD, "10300", "1000", DAY));
    desk.lock('A', ETH, "500");
    desk.venue = reload(&desk.venue);
    desk.report_marks(&["91"]);
    assert_eq!(desk.position('A'), n("1000"), "it puts off the liquidation");
    desk.report_marks(&["80"]);
    desk
}

fn eth_at(price: &str) -> impl FnOnce(Desk) -> Desk {
    move |mut desk| {
        desk.report_price(ETH, price);
        desk
    }
}

#[test]
fn a_jump_closes_its_account_where_its_reported_value_runs_out() {
    let mut desk = jump_after_a_top_up(eth_at("10"));
    assert_eq!((desk.position('A'), desk.margin('A').balance), (n("0"), n("-4875")));
    desk.price(ETH, "10.000001");
    assert!(desk.solvency('A') >= n("0"), "the jump left a debt");
}

#[test]
fn it_saves_its_owner_from_a_bankruptcy_as_far_as_the_reports_allow() {
    assert_eq!(jump_after_a_top_up(eth_at("200000")).position('A'), n("1000"));
    let mut desk = jump_after_a_top_up(eth_at("900"));
    assert_eq!(desk.position('A'), n("1000"));
    desk.report_price(ETH, "10");
    assert!(desk.events.iter().any(|it| matches!(it, Event::Bankruptcy { .. })));
}

#[test]
fn a_wrong_report_of_a_fall_does_not_bankrupt_a_trader_who_has_topped_up() {
    let mut desk = jump_after_a_top_up(eth_at("100"));
    assert_eq!(desk.position('A'), n("1000"), "the solvent trader was closed");
    desk.report_price(ETH, "2000");
    assert_eq!((desk.position('A'), desk.solvency('A')), (n("1000"), n("965300")));
}

/// ETH is reported at 100. `A` owes 9,700 beyond its dollars, on 500 ETH that are about to lapse.
pub fn debt_on_a_lapsing_top_up() -> (Desk, LienId) {
    let mut desk = eth_at("100")(usual().with_long(USD, "10300", "1000", DAY));
    let added = desk.lock_for('A', ETH, "500", minutes(31));
    desk.report_marks(&["80"]);
    desk.pass(Span::seconds(30));
    (desk, added)
}

#[test]
fn a_debt_that_rests_on_it_waits_for_the_operators_and_costs_the_fund_nothing() {
    let (mut desk, added) = debt_on_a_lapsing_top_up();
    assert!(seized(&desk).iter().all(|it| it.0 != added) && desk.dropped(added) == n("0"));
    desk.price(ETH, "100.000001");
    desk.pass(minutes(1));
    assert!(desk.margin('A').balance >= n("0") && desk.risk().fund_value >= n("0"));
    assert_eq!(desk.risk().written_down, n("0"));
}

#[test]
fn an_asset_that_collapsed_while_nobody_reported_it_leaves_the_fund_no_debt() {
    let mut desk = jump_after_a_top_up(without_eth);
    assert_eq!((desk.position('A'), desk.margin('B').balance), (n("0"), n("10300")));
    desk.dead_feeds = false;
    desk.price(ETH, "1");
    assert!(desk.solvency('A') >= n("0"), "the jump left a debt");
}

/// ETH is locked `silence` after its last report, and BTC jumps once its price is old.
fn lock_as_the_feed_dies(silence: Span, then: impl FnOnce(&mut Desk)) -> Desk {
    let mut desk = usual().with_long(USD, "10300", "1000", DAY);
    desk.dead_feeds = true;
    desk.wait(silence);
    desk.lock('A', ETH, "500");
    then(&mut desk);
    let mut desk = without_eth(desk);
    desk.report_marks(&["80"]);
    desk
}

#[test]
fn a_lock_keeps_the_old_price_only_if_that_was_not_in_doubt() {
    assert_eq!(lock_as_the_feed_dies(Span::seconds(8), |_| {}).position('A'), n("1000"));
    let desk = lock_as_the_feed_dies(Span::seconds(11), |_| {});
    assert_eq!((desk.position('A'), desk.margin('B').balance), (n("0"), n("10300")));
}

#[test]
fn a_lock_in_a_doubt_that_has_ended_keeps_the_old_price_in_the_next() {
    let desk = lock_as_the_feed_dies(Span::seconds(11), |desk| {
        desk.dead_feeds = false;
        desk.tick();
    });
    assert_eq!(desk.position('A'), n("1000"));
}

#[test]
fn a_position_that_rests_on_it_is_closed_when_the_reports_of_its_fall_stop() {
    let desk = without_eth(jump_after_a_top_up(eth_at("100")));
    assert_eq!(desk.position('A'), n("0"));
}

/// `A` tops up with ETH during an outage, after which BTC is reported at 85 and ETH is not.
fn top_up_in_an_outage() -> Desk {
    let mut desk = usual().with_long(USD, "10300", "1000", DAY);
    desk.queue_lock(key('A'), ETH, n("50"), DAY);
    (desk.dead_feeds, desk.marks[0]) = (true, n("85"));
    desk.block_after(Span::seconds(5), vec![]);
    desk.wait(Span::seconds(9));
    desk.venue = reload(&desk.venue);
    assert_eq!((desk.position('A'), desk.btc()), (n("1000"), (n("100"), Some(Doubt::Old))));
    desk
}

#[test]
fn a_top_up_that_waited_out_an_outage_counts_while_its_price_is_on_its_way() {
    for price in ["2000", "1900"] {
        let mut desk = top_up_in_an_outage();
        desk.dead_feeds = false;
        desk.report_price(ETH, price);
        desk.wait(Span::seconds(40));
        assert_eq!((desk.position('A'), desk.risk().pause), (n("1000"), None));
    }
}

#[test]
fn the_wait_for_a_price_that_is_low_or_never_comes_leaves_no_debt() {
    for is_reported in [true, false] {
        let mut desk = top_up_in_an_outage();
        desk.dead_feeds = !is_reported;
        desk.report_price(ETH, "0.000001");
        desk.wait(Span::seconds(1));
        desk.finish_work();
        assert_eq!((desk.position('A'), desk.risk().pause), (n("0"), None));
        assert!(desk.margin('B').balance < n("10300.01"));
    }
}

#[test]
fn a_sound_lien_that_it_replaces_pays_the_margin_before_it_expires() {
    let mut desk = usual().with_long(USD, "10300", "1000", minutes(50));
    collapse(&mut desk);
    desk.lock('A', FERRO, "1000000");
    desk.pass(minutes(51));
    assert_eq!((desk.position('A'), desk.margin('A').cash), (n("1000"), n("10000")));
}

#[test]
fn it_pays_no_debt_that_other_collateral_could_pay_once_there_are_prices() {
    let mut desk = usual();
    let sound = desk.lock('A', USD, "10000");
    desk.lose('A', 1_000);
    desk.reporting = false;
    desk.wait(Span::seconds(12));
    desk.lock_for('A', FERRO, "1000000", minutes(46));
    desk.allowance = 1;
    desk.pass(minutes(47));
    assert_eq!(seized(&desk), []);
    (desk.reporting, desk.prices[FERRO.index()]) = (true, n("0.05"));
    desk.pass(minutes(15));
    assert_eq!((seized(&desk)[0].0, desk.margin('A').balance), (sound, n("0")));
}

#[test]
fn it_pays_what_no_other_collateral_could_before_it_expires() {
    let mut desk = usual();
    desk.lock('A', FERRO, "10000");
    desk.lose('A', 1_000);
    desk.reporting = false;
    desk.wait(Span::seconds(12));
    let asset = Asset {
        haircut: n("1"),
        conversion_fee: n("0.92"),
        ..desk.deployment.assets[FERRO.index()].clone()
    };
    desk.operate(Operation::SetAsset { asset }).unwrap();
    let late = desk.lock_for('A', QUILL, "1000000", minutes(46));
    desk.pass(minutes(47));
    assert_eq!(
        (seized(&desk), desk.margin('A').balance),
        (vec![(late, n("205.128206"))], n("-800"))
    );
}
