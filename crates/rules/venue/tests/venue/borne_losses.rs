//! The bounds of the losses that no rule can prevent. `docs/guarantees.md` states each.

use wire::*;

use crate::desk::*;
use crate::usual::*;

/// ETH costs 2,000 and is reported at 10, so the top-up of 500 seems to fetch only 4,875.
#[test]
fn a_top_up_that_is_too_small_at_a_wrong_report_costs_only_the_position() {
    let mut desk = usual().with_long(USD, "10300", "1000", DAY);
    desk.report_price(ETH, "10");
    desk.lock('A', ETH, "500");
    desk.report_marks(&["80"]);
    assert_eq!((desk.position('A'), desk.margin('A').balance), (n("0"), n("-4875")));
    desk.report_price(ETH, "2000");
    let at_the_mark = Usd::whole(10_300 + 975_000 - 20_000);
    assert!(desk.claimed('A') == n("500") && desk.solvency('A') >= at_the_mark);
}

/// The lien has just over a seizure window left when the outage begins.
#[test]
fn only_an_outage_longer_than_the_seizure_window_frees_a_debtor() {
    for (outage, balance) in [(30, "0"), (31, "-1000")] {
        let mut desk = Desk::new();
        desk.lock_for('A', USD, "10000", minutes(50));
        desk.lose('A', 1_000);
        desk.wait(Span::seconds(20 * 60 - 5));
        assert_eq!(seized(&desk), []);
        desk.block_after(minutes(outage), vec![]);
        desk.finish_work();
        assert_eq!(desk.margin('A').balance, n(balance));
    }
}

#[test]
fn an_issuer_takes_at_most_its_supply_cap_and_a_quarter_of_a_pool_in_an_hour() {
    let mut desk = usual();
    desk.fund_pool(USD, "1000000");
    desk.set_cap(FERRO, "1000000");
    desk.lock('W', USD, "3000000");
    for mule in 'a'..='t' {
        desk.lock(mule, FERRO, "100000000");
        while let loss @ 100.. = desk.margin(mule).free.0 / MICRO / 2 {
            hand_over(&mut desk, mule, 'W', loss as i64);
        }
        settle_up(&mut desk, mule);
    }
    assert!((n("900000")..=n("1000000")).contains(&desk.margin('W').cash));
    for _ in 0..6 {
        while desk.payout('W', USD, "10000", "0").is_ok() {}
        desk.wait(minutes(10));
    }
    assert_eq!(risk_of(&desk, USD).pool, n("750000"));
}

#[test]
fn a_lock_on_a_dead_feed_backs_new_risk_only_until_the_price_is_old() {
    for (seconds, outcome) in [(2, "ok"), (8, "ok"), (10, "price_in_doubt")] {
        let mut desk = usual();
        desk.dead_feeds = true;
        desk.wait(Span::seconds(seconds));
        desk.lock('A', ETH, "500");
        assert_eq!(code(desk.place('A', limit(Side::Buy, "100", "100"))), outcome);
    }
}

/// Until the order, its blocks are those of a feed that has died.
#[test]
fn a_lock_between_two_slow_reports_backs_new_risk() {
    let mut desk = usual();
    desk.reporting = false;
    desk.wait(Span::seconds(3));
    desk.lock('A', ETH, "500");
    let outcome = code(desk.place('A', limit(Side::Buy, "100", "100")));
    assert_eq!(outcome, "ok", "a lock on a live feed backed nothing");
}

#[test]
#[should_panic = "a lock that no report followed backed an order"]
fn a_lock_just_after_a_feed_dies_backs_no_new_risk() {
    let mut desk = usual();
    desk.dead_feeds = true;
    desk.lock('A', ETH, "500");
    let outcome = desk.place('A', limit(Side::Buy, "100", "100"));
    assert!(outcome.is_err(), "a lock that no report followed backed an order");
}

#[test]
#[should_panic = "the top-up saved nothing"]
fn a_top_up_on_a_dead_feed_prevents_a_bankruptcy() {
    let mut desk = usual().with_long(USD, "10300", "1000", DAY);
    desk.dead_feeds = true;
    desk.wait(Span::seconds(12));
    desk.lock('A', ETH, "500");
    desk.report_marks(&["80"]);
    assert_eq!(desk.position('A'), n("1000"), "the top-up saved nothing");
}

#[test]
#[should_panic = "the newcomer was shut out"]
fn idle_locks_shut_no_newcomer_out() {
    let mut desk = Desk::new();
    desk.set_cap(USD, "1000000");
    desk.join(&[('X', USD, "500000"), ('N', USD, "1000")]);
    assert_eq!(desk.claimed('N'), n("1000"), "the newcomer was shut out");
}

#[test]
fn a_bankruptcy_beyond_the_fund_costs_a_winner_only_the_gain_that_nothing_backs() {
    let mut desk = Desk::long(USD, "6000", "1000");
    desk.mark("80");
    assert_eq!((desk.position('B'), desk.margin('B').balance), (n("0"), n("6000")));
    assert_eq!(desk.claimed('B'), n("10000000"));
}

#[test]
fn a_write_down_takes_gains_and_never_locked_collateral() {
    let mut desk = usual();
    desk.join(&[('A', FERRO, "100000"), ('W', USD, "100000")]);
    hand_over(&mut desk, 'A', 'W', 9_750);
    settle_up(&mut desk, 'A');
    desk.price(FERRO, "0.000001");
    desk.finish_work();
    assert_eq!((desk.margin('W').balance, desk.claimed('W')), (n("0.01"), n("100000")));
}

#[test]
fn an_agent_can_lose_only_locked_margin_and_at_most_the_band_on_each_trade() {
    let mut desk = usual();
    let lien = desk.lock('A', USD, "10000");
    desk.lock('W', USD, "100000");
    let agent = SecretKey::from_phrase("the other key of W").public();
    desk.run('A', Action::ApproveAgent { agent, life: Some(DAY) }).unwrap();
    let mut lose_at = |side: Side, price| {
        _ = desk.place('W', limit(side.opposite(), "10", price));
        let instructions = vec![Instruction::Place { order: limit(side, "10", price) }];
        let action = Action::Trade { account: Some(key('A')), instructions };
        placed(desk.run_as(agent, action)).is_ok_and(|(_, filled, _)| filled > Size::ZERO)
    };
    assert!(!lose_at(Side::Buy, "105.01"));
    while lose_at(Side::Buy, "105") && lose_at(Side::Sell, "95") {}
    assert!((n("0")..n("500")).contains(&desk.solvency('A')));
    assert_eq!(code(desk.run_as(agent, Action::Release { lien, amount: None })), "unknown_lien");
}

#[test]
fn shutting_newcomers_out_ties_up_half_a_cap_until_operators_raise_it() {
    let mut desk = Desk::new();
    desk.set_cap(USD, "1000000");
    desk.join(&[('X', USD, "499000"), ('H', USD, "1000"), ('N', USD, "1000"), ('H', USD, "1000")]);
    assert_eq!((desk.claimed('H'), desk.claimed('N')), (n("2000"), n("0")));
    desk.set_cap(USD, "2000000");
    desk.lock('N', USD, "1000");
    assert_eq!(desk.claimed('N'), n("1000"));
}

#[test]
fn a_moment_between_those_two_outages_collects_the_debt() {
    let mut desk = Desk::new();
    desk.lock_for('A', USD, "10000", minutes(50));
    desk.lose('A', 1_000);
    desk.wait(minutes(19));
    // Another link keeps the grace running.
    desk.set_link(ETH, false);
    desk.block_after(minutes(29), vec![]);
    desk.confirm('A', true);
    desk.set_link(USD, false);
    desk.wait(minutes(29));
    assert_eq!((desk.margin('A').balance, desk.account('A').seizures), (n("0"), vec![]));
}

#[test]
#[should_panic = "a trader who had renewed was closed out"]
fn a_renewal_that_a_dark_link_hides_keeps_its_position() {
    let mut desk = usual().with_long(USD, "20000", "1000", minutes(46));
    let lien = desk.account('A').claims[0].lien;
    desk.set_link(USD, false);
    desk.queue_top_up('A', lien, "0", DAY);
    let undelivered = std::mem::take(&mut desk.inbox);
    desk.wait(minutes(17));
    desk.set_link(USD, true);
    desk.inbox = undelivered;
    desk.tick();
    assert_eq!(desk.margin('A').balance, n("0"));
    assert_eq!(desk.position('A'), n("1000"), "a trader who had renewed was closed out");
}

#[test]
fn a_gain_that_changes_hands_while_a_write_down_waits_still_gives_its_share() {
    let mut desk = usual();
    desk.join(&[('E', USD, "500000"), ('D', FERRO, "500000"), ('K', USD, "500000")]);
    desk.join(&[('A', USD, "10000"), ('B', USD, "10000")]);
    hand_over(&mut desk, 'D', 'E', 9_750);
    settle_up(&mut desk, 'D');
    desk.cross_in(SOL, 'B', 'A', "100");
    desk.marks.truncate(1);
    desk.wait(Span::seconds(12));
    desk.report_price(FERRO, "0.7");
    hand_over(&mut desk, 'E', 'K', 9_750);
    desk.wait(minutes(2));
    assert_eq!(desk.account('E').written_down + desk.account('K').written_down, n("2750"));
}
