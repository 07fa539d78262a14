//! The grace after an outage.

use wire::Side::Buy;
use wire::*;

use crate::desk::*;
use crate::usual::*;

/// What is left of a long of 960 on 10,000, when the mark falls to `mark` and a top-up comes `late`.
fn left_after(outage: Span, mark: &str, late: u64) -> Size {
    let mut desk = usual().with_long(USD, "10000", "960", DAY);
    desk.place('B', limit(Buy, "960", "93.5")).unwrap();
    desk.set_link(USD, false);
    desk.marks[0] = n(mark);
    desk.block_after(outage, vec![]);
    desk.wait(Span::seconds(late));
    desk.set_link(USD, true);
    desk.lock('A', USD, "50000");
    desk.finish_work();
    desk.position('A')
}

#[test]
fn a_top_up_that_waited_through_an_outage_counts_before_a_liquidation() {
    assert_eq!(left_after(Span::seconds(5), "93.75", 2), n("960"));
    assert_eq!(left_after(Span::seconds(5), "93.75", 29), n("960"));
}

#[test]
fn liquidation_waits_no_longer_than_30_s_nor_near_bankruptcy_nor_for_a_lagging_relay() {
    assert_eq!(left_after(Span::seconds(5), "93.75", 30), n("0"));
    assert_eq!(left_after(Span::seconds(5), "92", 2), n("0"));
    assert_eq!(left_after(PACE, "93.75", 2), n("0"));
}

/// `A` owes 5,000 when every ledger stops, for so long that its lien seems to have lapsed.
fn long_night() -> Desk {
    let mut desk = usual().with_long(FERRO, "100000", "1000", minutes(50));
    desk.mark("95");
    (desk.fresh, desk.reporting) = (vec![false; 4], false);
    desk.block_after(minutes(25), vec![]);
    desk
}

#[test]
fn nothing_is_seized_at_last_nights_prices() {
    let mut desk = long_night();
    desk.wait(Span::seconds(29));
    (desk.marks[0], desk.prices[FERRO.index()], desk.reporting) = (n("105"), n("2"), true);
    desk.wait(Span::seconds(10));
    assert_eq!(seized(&desk), []);
}

#[test]
fn a_lapse_waits_only_30_s_for_prices() {
    let mut desk = usual();
    desk.lock_for('A', FERRO, "100000", minutes(50));
    desk.lose('A', 5_000);
    (desk.fresh, desk.reporting) = (vec![false; 4], false);
    desk.block_after(minutes(25), vec![]);
    desk.wait(Span::millis(29_900));
    assert_eq!(seized(&desk), []);
    desk.tick();
    assert_eq!(seized(&desk)[0].1, n("5128.205129"));
}

#[test]
fn a_loss_at_last_nights_mark_is_seized_half_way_through_the_window() {
    let mut desk = long_night();
    desk.wait(minutes(9));
    assert_eq!(seized(&desk), []);
    desk.wait(minutes(1));
    assert_eq!(seized(&desk)[0].1, n("5128.205129"));
}

/// `A`'s only lien seems to have lapsed in an outage, and its ledger is not back yet.
fn late_ledger() -> Desk {
    let mut desk = usual().with_long(FERRO, "12500", "40", minutes(60));
    desk.set_link(FERRO, false);
    desk.block_after(minutes(45), vec![]);
    desk
}

#[test]
fn a_ledger_that_returns_six_minutes_after_the_venue_finds_its_claims_whole() {
    let mut desk = late_ledger();
    assert!(desk.events.contains(&Event::Grace { ledger: ledger_of(FERRO), running: true }));
    desk.wait(minutes(6));
    desk.stalled = minutes(51);
    desk.set_link(FERRO, true);
    desk.tick();
    assert!(desk.events.contains(&Event::Grace { ledger: ledger_of(FERRO), running: false }));
    assert_eq!((desk.position('A'), desk.margin('A').credit), (n("40"), n("10000")));
}

#[test]
fn a_dead_link_puts_off_another_links_lapses_for_only_a_tenth_of_the_window() {
    let mut desk = usual().with_long(FERRO, "12500", "40", minutes(60));
    desk.set_link(QUILL, false);
    desk.block_after(minutes(35), vec![]);
    desk.wait(Span::millis(179_900));
    assert_eq!(desk.position('A'), n("40"));
    desk.tick();
    desk.finish_work();
    assert_eq!(desk.position('A'), n("0"));
}

#[test]
fn operators_can_end_a_grace() {
    let mut desk = late_ledger();
    desk.wait(minutes(1));
    desk.operate(Operation::EndGrace).unwrap();
    desk.tick();
    assert_eq!(desk.position('A'), n("0"));
    assert_eq!(code(desk.operate(Operation::EndGrace)), "invalid");
}

#[test]
fn a_short_outage_at_the_end_of_the_wait_gives_no_last_seizure_at_missing_prices() {
    let mut desk = usual();
    desk.lock_for('A', FERRO, "100000", minutes(55));
    let mut desk = desk.with_long(ETH, "10", "1000", DAY);
    desk.set_link(QUILL, false);
    desk.block_after(minutes(45), vec![]);
    desk.wait(Span::seconds(29));
    desk.dead_feeds = true;
    desk.block_after(Span::seconds(3), vec![]);
    desk.wait(Span::seconds(4));
    let mut unreported = desk.clone();
    desk.dead_feeds = false;
    desk.pass(minutes(4));
    assert_eq!((seized(&desk), desk.claimed('A')), (vec![], n("10")));
    unreported.wait(Span::seconds(8));
    assert_eq!(
        unreported.margin('A').cash,
        n("10000"),
        "it waits only as long as a report may last"
    );
}

#[test]
fn a_short_outage_at_the_end_of_the_wait_has_no_debt_seized_at_an_old_price() {
    let mut desk = usual();
    desk.lock_for('A', FERRO, "100000", minutes(50));
    desk.lose('A', 3_900);
    desk.block_after(Span::seconds(19 * 60 + 28), vec![]);
    desk.wait(Span::seconds(29));
    desk.reporting = false;
    desk.block_after(Span::seconds(3), vec![]);
    desk.wait(Span::seconds(4));
    (desk.reporting, desk.prices[FERRO.index()]) = (true, n("2"));
    desk.wait(Span::seconds(2));
    assert_eq!(seized(&desk)[0].1, n("2000"));
}

/// The stamps show just over 2 s for it.
fn lose_time(desk: &mut Desk, downtime: Downtime) {
    desk.downtime = downtime;
    desk.block_after(Span::millis(2_001), vec![]);
    desk.downtime = Downtime::Measured;
    desk.venue = reload(&desk.venue);
}

#[test]
fn an_unmeasured_outage_fires_the_dead_mans_switches_that_may_have_run_out() {
    let mut desk = usual();
    for (name, after) in [('A', Some(minutes(1))), ('B', Some(DAY)), ('C', None)] {
        desk.lock(name, USD, "1000");
        desk.place(name, limit(Side::Buy, "1", "99")).unwrap();
        desk.run(name, Action::DeadMansSwitch { account: None, after }).unwrap();
    }
    for (downtime, open) in [
        (Downtime::Measured, [1, 1, 1]),
        (Downtime::Estimated, [0, 1, 1]),
        (Downtime::Unknown, [0, 0, 1]),
    ] {
        lose_time(&mut desk, downtime);
        assert_eq!(['A', 'B', 'C'].map(|name| desk.account(name).orders.len()), open);
    }
}

#[test]
fn a_top_up_has_its_30_s_after_a_short_second_outage_too() {
    let mut desk = usual().with_long(USD, "10300", "1000", DAY);
    desk.place('B', limit(Side::Buy, "1000", "94")).unwrap();
    desk.set_link(FERRO, false);
    desk.block_after(Span::seconds(5), vec![]);
    desk.wait(Span::seconds(28));
    desk.marks[0] = n("94");
    desk.block_after(Span::seconds(5), vec![]);
    desk.venue = reload(&desk.venue);
    desk.wait(Span::seconds(29));
    assert_eq!(desk.position('A'), n("1000"));
    desk.wait(Span::seconds(1));
    assert_eq!(desk.position('A'), n("0"));
}

#[test]
fn a_top_up_has_its_30_s_although_an_earlier_grace_ends_meanwhile() {
    for outage in [5, 40].map(Span::seconds) {
        let mut desk = usual().with_long(USD, "10300", "1000", DAY);
        desk.place('B', limit(Side::Buy, "1000", "94")).unwrap();
        desk.fresh = vec![false; 4];
        desk.block_after(Span::seconds(5), vec![]);
        desk.wait(Span::seconds(895));
        desk.fresh = vec![true, true, true, false];
        desk.marks[0] = n("94");
        desk.block_after(outage, vec![]);
        desk.wait(Span::seconds(29));
        assert_eq!(desk.position('A'), n("1000"));
        desk.wait(Span::seconds(1));
        assert_eq!(desk.position('A'), n("0"));
    }
}

#[test]
fn repeated_power_cuts_do_not_keep_an_expired_lien_excused() {
    for downtime in [Downtime::Estimated, Downtime::Unknown] {
        let mut desk = usual().with_long(USD, "12000", "1000", minutes(50));
        desk.set_link(USD, false);
        desk.block_after(minutes(60), vec![]);
        for _ in 0..2 {
            lose_time(&mut desk, downtime);
            desk.wait(Span::seconds(20));
        }
        assert_eq!(desk.position('A'), n("0"));
    }
}

#[test]
fn a_link_that_has_answered_since_the_last_outage_has_its_whole_30_s_again() {
    for is_other_link_back in [true, false] {
        let mut desk = usual().with_long(USD, "12000", "1000", minutes(50));
        desk.fresh = vec![false; 4];
        desk.block_after(Span::seconds(3), vec![]);
        desk.fresh = vec![true, true, is_other_link_back, true];
        desk.wait(Span::seconds(25));
        // Clocks that are behind make every lien look expired.
        (desk.fresh, desk.uncounted) = (vec![false; 4], DAY);
        lose_time(&mut desk, Downtime::Unknown);
        desk.wait(Span::seconds(29));
        assert_eq!(desk.position('A'), n("1000"));
        desk.wait(Span::seconds(1));
        assert_eq!(desk.position('A'), n("0"));
    }
}

/// Every link is silent after an outage that only wall clocks have timed.
fn power_cut(desk: &mut Desk) {
    (desk.fresh, desk.unmeasured) = (vec![false; 4], true);
    lose_time(desk, Downtime::Estimated);
}

#[test]
fn a_power_cut_brings_no_last_seizure_from_a_lien_with_days_left() {
    let mut desk = usual().with_long(USD, "20000", "800", DAY);
    desk.report_marks(&["0.1"]);
    power_cut(&mut desk);
    desk.wait(minutes(1));
    assert_eq!(seized(&desk), []);
}

#[test]
fn a_power_cut_has_no_long_lien_seized_at_a_price_in_doubt() {
    let mut desk = usual();
    desk.lock('A', FERRO, "20000");
    desk.lose('A', 1_000);
    desk.report_price(FERRO, "0.01");
    power_cut(&mut desk);
    desk.wait(minutes(1));
    assert_eq!(seized(&desk), []);
}

#[test]
fn after_a_power_cut_a_lien_that_may_have_expired_still_pays_last() {
    let mut desk = usual();
    desk.lock_for('A', USD, "20000", minutes(50));
    let lasting = desk.lock('A', FERRO, "20000");
    desk.lose('A', 1_000);
    desk.now = desk.now.after(minutes(60));
    power_cut(&mut desk);
    desk.wait(Span::seconds(2));
    assert_eq!(seized(&desk)[0].0, lasting);
}

#[test]
fn a_reporter_that_backs_off_after_a_refusal_is_heard_at_its_next_try() {
    let mut desk = usual();
    lose_time(&mut desk, Downtime::Estimated);
    desk.reporting = false;
    desk.wait(minutes(1));
    desk.reporting = true;
    desk.tick();
    assert_eq!(desk.btc(), (n("100"), None));
}

#[test]
fn the_risk_view_shows_no_long_lien_as_expiring_after_a_power_cut() {
    let mut desk = usual();
    desk.lock('A', USD, "100");
    power_cut(&mut desk);
    assert_eq!(risk_of(&desk, USD).expiries[0].amount, n("0"));
}

#[test]
fn after_a_power_cut_a_position_closes_only_near_the_mark_until_its_link_answers() {
    for (bid, is_back, left) in [("99.8", false, "0"), ("99", false, "1000"), ("99", true, "0")] {
        let mut desk = usual().with_long(FERRO, "20000", "1000", DAY);
        desk.place('B', limit(Side::Buy, "1000", bid)).unwrap();
        power_cut(&mut desk);
        desk.set_link(FERRO, is_back);
        desk.wait(minutes(1));
        _ = desk.place('A', limit(Side::Sell, "1000", bid));
        assert_eq!(desk.position('A'), n(left));
    }
}
