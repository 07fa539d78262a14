//! Two doubts at once cost no more than each does, and neither hides the other.

use ledger::Rules;
use wire::*;

use crate::desk::*;
use crate::held::returned;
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

#[test]
fn it_holds_units_for_a_fall_that_waits_too() {
    let mut desk = usual().with_long(FERRO, "150000", "1000", minutes(46));
    desk.wait(minutes(15));
    desk.reporting = false;
    desk.wait(Span::seconds(54));
    (desk.reporting, desk.dead_feeds, desk.prices[FERRO.index()]) = (true, true, n("0.55"));
    desk.report_marks(&["65"]);
    desk.pass(Span::seconds(30));
    assert_eq!(desk.margin('B').balance, n("35000"));
}

#[test]
fn it_pays_for_the_least_fall_that_a_majority_of_differing_reporters_shows() {
    for (prices, kept) in [(["75", "75", "76"], "34000"), (["75", "75", "100"], "10000")] {
        let mut desk = usual().with_long(USD, "40000", "1000", minutes(46));
        desk.wait(minutes(15));
        desk.marks.clear();
        let report = |price| {
            let markets = vec![MarketPrice { market: BTC, price: n(price) }];
            Action::Report { markets, assets: vec![] }
        };
        for _ in 0..40 {
            let reporters = desk.deployment.venue.reporters.iter().copied();
            desk.block_after(Span::seconds(2), reporters.zip(prices.map(report)).collect());
        }
        assert_eq!(desk.margin('A').cash, n(kept));
    }
}

#[test]
fn an_ordinary_seizure_that_is_overdue_hides_no_provisional_cash() {
    let mut desk = usual();
    desk.lock_for('A', ETH, "3.2", minutes(46));
    let mut desk = desk.with_long(ETH, "3.2", "1000", minutes(80));
    desk.place('B', limit(Side::Buy, "1000", "97")).unwrap();
    desk.set_status(BTC, MarketStatus::Halted);
    desk.set_link(ETH, false);
    desk.wait(minutes(47));
    desk.dead_feeds = true;
    desk.wait(minutes(4));
    assert_eq!(desk.account('A').seizures.len(), 2);
    desk.set_status(BTC, MarketStatus::Open);
    desk.wait(Span::seconds(2));
    assert!(desk.position('A') < n("1000"));
    assert!(desk.margin('B').balance <= n("250"), "a second key was paid with unsure cash");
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
fn a_suspect_mark_that_could_change_little_delays_no_write_down() {
    let given = written_down_beside_a_wrong_mark(true);
    assert!(given > n("70000"), "the deficit is left for newcomers");
}

/// `A` has paid 4,000 from `units` of ETH, whose feed was dead as they lapsed.
fn after_a_provisional_seizure(units: &str) -> Desk {
    let mut desk = usual();
    desk.fund_pool(USD, "400000");
    desk.lock_for('A', ETH, units, minutes(46));
    desk.lose('A', 4_000);
    desk.dead_feeds = true;
    desk.pass(minutes(17));
    desk.dead_feeds = false;
    desk
}

#[test]
fn a_fall_that_is_reported_after_a_provisional_seizure_holds_units() {
    for reports in [&["100"][..], &["190", "150", "100"]] {
        let mut held = after_a_provisional_seizure("50");
        for price in reports {
            held.report_price(ETH, price);
            held.pass(Span::seconds(2));
            held.venue = reload(&held.venue);
        }
        held.pass(minutes(31));
        for (price, kept) in [("100.000001", "41.025"), ("500", "8.205"), ("2000", "2.051")] {
            let mut desk = held.clone();
            desk.price(ETH, price);
            desk.pass(Span::seconds(10));
            assert!(desk.risk().fund_value >= n("400000"), "the units went home");
            let taken = seized(&desk).iter().map(|it| it.1).sum::<Amount>() - returned(&desk);
            assert_eq!(Amount(taken.0 / 1_000 * 1_000), n(kept));
            assert!(desk.margin('A').balance.0.abs() < MICRO / 100);
        }
    }
}

#[test]
fn a_slide_takes_a_further_seizure_only_for_each_halving() {
    let mut desk = after_a_provisional_seizure("5000");
    for price in (10..=150).rev() {
        desk.report_price(ETH, &price.to_string());
        desk.confirm('A', true);
    }
    assert_eq!(seized(&desk).len(), 6);
}

#[test]
fn further_units_pay_if_they_land_and_leave_the_debt_if_they_are_late() {
    for (executed, balance) in [(true, 0), (false, -3_499)] {
        let mut desk = after_a_provisional_seizure("50");
        desk.report_price(ETH, "799.9");
        desk.confirm('A', true);
        desk.report_price(ETH, "100");
        desk.price(ETH, "100.000001");
        desk.wait(minutes(31));
        desk.confirm('A', executed);
        desk.tick();
        assert_eq!(desk.margin('A').balance.0 / MICRO, balance);
    }
}

/// The pool holds enough of `A`'s units to pay at 190, and a further hold is in flight.
fn with_a_second_further_hold() -> Desk {
    let mut desk = after_a_provisional_seizure("50");
    desk.report_price(ETH, "190");
    desk.confirm('A', true);
    desk.report_price(ETH, "100");
    assert_eq!(desk.account('A').seizures.len(), 1);
    desk
}

#[test]
fn a_late_further_hold_leaves_its_share_to_the_units_in_the_pool() {
    let mut desk = with_a_second_further_hold();
    desk.wait(minutes(31));
    desk.confirm('A', false);
    desk.venue = reload(&desk.venue);
    desk.price(ETH, "195");
    assert_eq!(desk.margin('A').balance.0 / MICRO, 0);
    assert_eq!(returned(&desk).0 / 1_000, 553);
}

#[test]
fn held_units_stay_until_a_further_hold_has_its_result() {
    for executed in [false, true] {
        let mut desk = with_a_second_further_hold();
        desk.price(ETH, "195");
        desk.venue = reload(&desk.venue);
        desk.wait(minutes(if executed { 1 } else { 31 }));
        assert_eq!((returned(&desk), desk.venue.has_work()), (n("0"), false));
        desk.confirm('A', executed);
        assert!(returned(&desk) > n("0"));
        assert_eq!(desk.margin('A').balance.0 / MICRO, 0, "the units went home");
    }
}

/// `A` is long `BTC` and short `SOL`, which return from an outage at 55 and `sol`.
fn hedge_after_an_outage(sol: &str) -> Desk {
    let mut desk = usual().with_long(USD, "3300", "100", DAY);
    desk.cross_in(SOL, 'B', 'A', "100");
    desk.marks = vec![n("55"), n(sol)];
    desk.block_after(minutes(1), vec![]);
    desk.wait(Span::seconds(15));
    desk.venue = reload(&desk.venue);
    desk
}

/// A known issue: only the operators can accept so far a jump, and the other price waits just 80 s.
#[test]
#[should_panic = "a leg was closed"]
fn a_price_that_stays_suspect_closes_no_leg_of_a_hedge() {
    let mut desk = hedge_after_an_outage("9");
    assert_eq!(desk.account('A').positions.len(), 2);
    desk.wait(minutes(2));
    assert_eq!(desk.account('A').positions.len(), 2, "a leg was closed");
}

#[test]
fn a_price_that_returns_suspect_closes_no_leg_of_a_hedge() {
    for second_outage in [PACE, Span::seconds(5)] {
        let mut desk = hedge_after_an_outage("48");
        desk.block_after(second_outage, vec![]);
        desk.wait(Span::seconds(62));
        assert_eq!(desk.account('A').positions.len(), 2, "a leg was closed");
        assert_eq!((desk.btc(), desk.margin('A').balance), ((n("55"), None), n("700")));
    }
}

#[test]
fn markets_that_reopen_together_close_no_leg_of_a_hedge() {
    let mut desk = usual().with_long(USD, "3300", "100", DAY);
    desk.cross_in(SOL, 'B', 'A', "100");
    desk.operate(Operation::HaltAll).unwrap();
    desk.report_marks(&["55", "45"]);
    desk.wait(Span::seconds(12));
    let open = |market| MarketChange::Status { market, status: MarketStatus::Open };
    desk.operate(Operation::SetMarkets { changes: [BTC, SOL].map(open).into() }).unwrap();
    desk.wait(Span::seconds(64));
    assert_eq!(desk.account('A').positions.len(), 2, "a leg was closed");
    assert_eq!((desk.btc(), desk.margin('A').balance), ((n("55"), None), n("1000")));
}

#[test]
fn two_legs_that_return_suspect_apart_come_into_force_together() {
    let mut desk = usual().with_long(USD, "3300", "100", DAY);
    desk.cross_in(SOL, 'B', 'A', "100");
    desk.marks = vec![n("48")];
    desk.block_after(minutes(1), vec![]);
    desk.wait(Span::seconds(2));
    desk.marks.push(n("48"));
    desk.wait(Span::seconds(62));
    assert_eq!(desk.account('A').positions.len(), 2, "a leg was closed");
    assert_eq!((desk.btc(), desk.margin('A').balance), ((n("48"), None), n("0")));
}

#[test]
fn a_wrong_unit_holds_the_others_up_once_and_for_80_seconds_at_most() {
    let mut desk = hedge_after_an_outage("1");
    let mut halted = desk.clone();
    halted.set_status(SOL, MarketStatus::Halted);
    halted.tick();
    assert_eq!(halted.btc(), (n("55"), None));
    desk.wait(Span::seconds(64));
    assert_eq!(desk.btc(), (n("100"), Some(Doubt::Old)));
    desk.wait(Span::seconds(1));
    assert_eq!(desk.btc(), (n("55"), None));
    desk.marks[BTC.index()] = n("56");
    desk.block_after(minutes(1), vec![]);
    assert_eq!(desk.btc(), (n("56"), None));
}

#[test]
fn the_wait_for_a_suspect_leg_outlasts_a_second_outage() {
    for (before, silence) in [(0, 1), (40, 1), (40, 12)] {
        let mut desk = hedge_after_an_outage("48");
        desk.wait(Span::seconds(before));
        desk.reporting = false;
        desk.block_after(Span::seconds(5), vec![]);
        desk.wait(Span::seconds(silence));
        desk.reporting = true;
        desk.wait(Span::seconds(62));
        assert_eq!(desk.account('A').positions.len(), 2, "a leg was closed");
        assert_eq!((desk.btc(), desk.margin('A').balance), ((n("55"), None), n("700")));
    }
}

#[test]
fn no_price_waits_for_a_jump_that_nobody_holds_or_that_came_before_the_outage() {
    for is_held in [false, true] {
        let mut desk = usual().with_long(USD, "3300", "100", DAY);
        if is_held {
            desk.cross_in(SOL, 'B', 'A', "1");
            desk.marks[SOL.index()] = n("48");
            desk.block_after(minutes(1), vec![]);
        }
        desk.marks = vec![n("99"), n("48")];
        desk.block_after(Span::seconds(3), vec![]);
        assert_eq!(desk.btc(), (n("99"), None));
    }
}
