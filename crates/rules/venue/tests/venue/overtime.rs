//! Lapsed claims wait in their liens' overtime, so no doubt and no outage forces a sale or frees a debtor.

use wire::*;

use crate::desk::*;
use crate::usual::*;

fn halted_long(locked: &str, size: &str) -> (Desk, LienId) {
    let mut desk = usual().with_overtime().with_long(USD, locked, size, minutes(50));
    desk.set_status(BTC, MarketStatus::Halted);
    let lien = desk.account('A').claims[0].lien;
    (desk, lien)
}

/// `A` owes `debt` on 400 ETH at 100, whose feed dies before that claim lapses.
fn debtor_on_a_dead_feed(debt: i64) -> (Desk, LienId) {
    let mut desk = usual().with_overtime();
    desk.price(ETH, "100");
    let lien = desk.lock_for('A', ETH, "400", minutes(50));
    desk.lose('A', debt);
    desk.dead_feeds = true;
    (desk, lien)
}

/// The venue and every ledger stop until `A`'s first lien is `span` from its end.
fn skip_to_before_the_end(desk: &mut Desk, span: Span) {
    let left = desk.height_in(span).until(desk.account('A').claims[0].expiry.plus(DAY.0 / PACE.0));
    desk.block_after(Span(left * PACE.0), vec![]);
}

#[test]
fn credit_stops_and_a_healthy_venue_frees_the_lien_as_it_does_without_overtime() {
    let [with, without] = [usual().with_overtime(), usual()].map(|desk| {
        let mut desk = desk.with_long(USD, "20000", "800", minutes(50));
        desk.mark("99");
        let stages = [4, 15, 2].map(|span| {
            desk.pass(minutes(span));
            (desk.account('A').claims.first().map(|it| it.stage), desk.margin('A').credit)
        });
        (stages, desk.position('A'), desk.sent)
    });
    assert_eq!(with.0.map(|it| it.0), [Some(Stage::Backing), Some(Stage::Expiring), None]);
    assert_eq!(with, without);
}

#[test]
fn a_halted_position_pays_for_a_fall_that_follows_its_liens_expiry() {
    let (mut desk, lien) = halted_long("20000", "800");
    desk.pass(minutes(51));
    assert_eq!((seized(&desk), desk.margin('A').credit), (vec![], n("0")));
    desk.set_status(BTC, MarketStatus::Open);
    desk.mark("80");
    desk.pass(minutes(1));
    assert!(desk.margin('B').balance >= n("16000"), "the winner was short-paid");
    assert_eq!((desk.margin('A').balance, desk.claimed('A')), (n("0"), n("0")));
    assert!(desk.dropped(lien) > n("3000"));
}

#[test]
fn a_lapse_during_an_absurd_mark_costs_its_owner_no_more_than_its_margins_fee() {
    let mut desk = usual().with_overtime().with_long(FERRO, "40000", "800", minutes(50));
    desk.report_marks(&["0.1"]);
    desk.pass(minutes(21));
    desk.report_marks(&["100"]);
    desk.pass(minutes(1));
    // Raising the initial margin of 8,000 would cost 205.13.
    assert!(desk.risk().fund_value < n("206"), "a wrong mark cost its owner a fee");
    // The close for the lapse costs 1% of 80,000.
    assert!(seized(&desk).iter().map(|it| it.1).sum::<Amount>() < n("821"));
}

#[test]
fn a_dead_feed_frees_no_debtor_and_costs_the_fund_nothing() {
    for price in ["60", "25", "100", "180"] {
        let (mut desk, lien) = debtor_on_a_dead_feed(8_000);
        desk.pass(minutes(55));
        assert_eq!((seized(&desk), desk.dropped(lien)), (vec![], n("0")));
        desk.dead_feeds = false;
        desk.price(ETH, price);
        desk.pass(minutes(1));
        assert!(desk.margin('A').balance >= n("0") && desk.claimed('A') == n("0"), "at {price}");
        assert!(desk.risk().fund_value >= n("0"), "the fund lost at {price}");
        assert_eq!((desk.margin('B').balance, desk.risk().written_down), (n("8000"), n("0")));
    }
}

#[test]
fn a_short_reserve_frees_no_debtor_at_its_lapse_or_at_its_liens_end() {
    for backed in ["0", "0.5", "0.9999"] {
        let mut desk = usual().with_overtime();
        let lien = desk.lock_for('A', USD, "1000", minutes(50));
        desk.lose('A', 200);
        desk.inbox.push((lien.ledger, Message::Reserve { asset: USD, backed: n(backed) }));
        desk.pass(minutes(55));
        assert_eq!(seized(&desk), [], "{backed}");
        assert!(desk.claimed('A') >= n("200"), "{backed}");
        skip_to_before_the_end(&mut desk, minutes(33));
        desk.pass(minutes(34));
        assert_eq!((desk.margin('A').balance, desk.claimed('A')), (n("0"), n("0")), "{backed}");
    }
}

#[test]
fn a_wrong_report_holds_no_units() {
    let (mut desk, lien) = debtor_on_a_dead_feed(8_000);
    desk.dead_feeds = false;
    desk.report_price(ETH, "5");
    desk.pass(minutes(55));
    assert_eq!(seized(&desk), []);
    desk.report_price(ETH, "100");
    desk.pass(minutes(1));
    assert_eq!(crate::held::returned(&desk), n("0"), "a wrong report held units");
    assert_eq!(seized(&desk), [(lien, n("82.051283"))]);
}

#[test]
fn a_wrong_report_holds_no_units_of_a_top_up_that_was_locked_during_it() {
    let mut desk = usual().with_overtime().with_long(USD, "10300", "1000", DAY);
    desk.report_price(ETH, "100");
    let added = desk.lock_for('A', ETH, "500", minutes(31));
    desk.report_marks(&["80"]);
    desk.pass(Span::seconds(150));
    assert!(seized(&desk).iter().all(|it| it.0 != added));
    desk.report_price(ETH, "2000");
    assert_eq!(crate::held::returned(&desk), n("0"), "a wrong report held units");
    desk.pass(minutes(1));
    assert_eq!(seized(&desk).last(), Some(&(added, n("4.974359"))));
}

#[test]
fn a_collapse_that_is_confirmed_in_overtime_is_paid_for_with_the_whole_claim() {
    let mut desk = usual().with_overtime().with_long(FERRO, "40000", "800", minutes(50));
    desk.report_marks(&["0.1"]);
    desk.pass(minutes(51));
    assert_eq!(seized(&desk), []);
    let (of, price) = (Priced::Market { market: BTC }, n("0.1"));
    desk.operate(Operation::ConfirmPrice { of, price }).unwrap();
    desk.pass(minutes(1));
    assert!(desk.margin('B').balance >= n("39000"), "{:?}", desk.margin('B'));
}

#[test]
fn a_lapsed_lien_goes_home_only_once_what_replaced_it_has_a_price() {
    let mut desk = usual().with_overtime().with_long(USD, "11000", "1000", minutes(46));
    let sound = desk.account('A').claims[0].lien;
    desk.wait(Span::seconds(16 * 60 - 13));
    desk.dead_feeds = true;
    desk.wait(Span::seconds(11));
    desk.lock('A', ETH, "500");
    desk.pass(minutes(1));
    assert_eq!((desk.dropped(sound), seized(&desk)), (n("0"), vec![]));
    desk.dead_feeds = false;
    desk.pass(Span::seconds(30));
    assert_eq!((desk.position('A'), desk.margin('A').cash), (n("1000"), n("0")));
    assert_eq!(desk.dropped(sound), n("11000"));
}

#[test]
fn a_long_outage_of_the_venue_and_then_of_a_link_free_no_debtor() {
    for outage in [minutes(16), Span::hours(23)] {
        let mut desk = Desk::new().with_overtime();
        desk.lock_for('A', USD, "10000", minutes(50));
        let end = desk.account('A').claims[0].expiry.plus(DAY.0 / PACE.0);
        desk.lose('A', 1_000);
        desk.wait(minutes(19));
        desk.set_link(USD, false);
        desk.block_after(outage, vec![]);
        desk.wait(minutes(16));
        desk.set_link(USD, true);
        desk.confirm('A', desk.height_in(PACE) < end);
        assert_eq!(desk.margin('A').balance, n("0"), "two outages left bad debt");
        assert_eq!(seized(&desk).len(), 1);
    }
}

#[test]
fn a_ledger_that_stopped_for_longer_than_a_lien_may_return_at_any_time_in_the_grace() {
    let mut desk = usual().with_overtime().with_long(USD, "12000", "1000", minutes(50));
    desk.set_link(USD, false);
    desk.block_after(minutes(60), vec![]);
    desk.wait(minutes(14));
    desk.stalled = minutes(74);
    desk.set_link(USD, true);
    desk.tick();
    assert_eq!(desk.position('A'), n("1000"), "a solvent trader was closed out");
}

#[test]
fn a_small_doubt_keeps_only_what_it_could_cost_past_the_expiry() {
    let (mut desk, lien) = halted_long("1000000", "1");
    desk.pass(minutes(34));
    assert_eq!(desk.dropped(lien), n("0"));
    desk.pass(minutes(2));
    // The long may lose all of its 100, and needs 10 of initial margin. The haircut is 2%.
    assert_eq!(desk.claimed('A'), n("112.244898"));
    for step in 1..20 {
        desk.report_price(USD, &format!("1.00{step:02}"));
    }
    desk.pass(minutes(20));
    assert_eq!(desk.sent.iter().filter(|it| matches!(it, Message::Drop { .. })).count(), 1);
    desk.set_status(BTC, MarketStatus::Open);
    desk.pass(minutes(1));
    assert_eq!((desk.position('A'), desk.claimed('A')), (n("0"), n("0")));
}

#[test]
fn a_reported_fall_lets_nothing_go_that_a_further_one_could_need() {
    let (mut desk, lien) = debtor_on_a_dead_feed(400);
    desk.dead_feeds = false;
    desk.report_price(ETH, "9");
    desk.pass(minutes(55));
    assert_eq!(desk.dropped(lien), n("0"));
    desk.price(ETH, "1.1");
    desk.pass(minutes(1));
    assert!(desk.margin('A').balance >= n("0") && desk.risk().fund_value >= n("0"));
}

#[test]
fn a_sound_lien_stands_behind_a_seizure_on_a_dark_link_and_is_not_sold_for_it() {
    let mut desk = usual().with_overtime();
    let dark = desk.lock_for('A', USD, "10000", minutes(47));
    let sound = desk.lock_for('A', FERRO, "50000", minutes(50));
    desk.lose('A', 400);
    desk.wait(minutes(16));
    while seized(&desk).is_empty() {
        desk.wait(Span::seconds(1));
    }
    desk.set_link(USD, false);
    desk.pass(minutes(40));
    assert_eq!((seized(&desk), desk.dropped(sound)), (vec![(dark, n("400"))], n("49499.9875")));
    desk.set_link(USD, true);
    desk.pass(minutes(1));
    assert_eq!((desk.dropped(dark), desk.dropped(sound)), (n("9600"), n("50000")));
}

#[test]
fn a_lien_that_is_extended_in_overtime_gives_credit_again() {
    let (mut desk, lien) = halted_long("20000", "800");
    desk.pass(minutes(51));
    desk.queue_top_up('A', lien, "0", DAY);
    desk.set_status(BTC, MarketStatus::Open);
    desk.pass(minutes(1));
    assert_eq!((desk.position('A'), desk.margin('A').credit), (n("800"), n("19600")));
}

#[test]
fn a_doubt_that_outlasts_the_overtime_ends_in_a_last_seizure_and_a_write_off() {
    let (mut desk, lien) = halted_long("20000", "800");
    skip_to_before_the_end(&mut desk, minutes(33));
    desk.venue = reload(&desk.venue);
    desk.pass(minutes(2));
    assert_eq!(seized(&desk), []);
    desk.pass(minutes(2));
    assert_eq!((seized(&desk), desk.claimed('A')), (vec![(lien, n("8000"))], n("12000")));
    desk.pass(minutes(30));
    assert_eq!((desk.claimed('A'), desk.dropped(lien)), (n("0"), n("0")));
}

#[test]
fn a_lien_from_before_overtime_began_still_pays_at_its_lapse() {
    let mut desk = usual().with_long(USD, "20000", "800", minutes(50));
    let Claim { lien, expiry, .. } = desk.account('A').claims[0];
    let overtime = Overtime { from: expiry.plus(1), heights: DAY.0 / PACE.0 };
    desk.inbox.push((lien.ledger, Message::Overtime { overtime }));
    desk.set_status(BTC, MarketStatus::Halted);
    desk.pass(minutes(21));
    assert_eq!(seized(&desk), [(lien, n("8000"))]);
}

#[test]
fn a_claim_that_may_have_ended_waits_again_once_its_overtime_is_announced() {
    let mut desk = usual().with_long(USD, "20000", "800", minutes(50));
    let lien = desk.account('A').claims[0].lien;
    desk.set_status(BTC, MarketStatus::Halted);
    desk.set_link(USD, false);
    desk.pass(minutes(55));
    let overtime = Overtime { from: Height(1), heights: DAY.0 / PACE.0 };
    desk.inbox.push((lien.ledger, Message::Overtime { overtime }));
    desk.set_link(USD, true);
    desk.pass(minutes(1));
    desk.set_status(BTC, MarketStatus::Open);
    desk.mark("80");
    desk.pass(minutes(1));
    assert!(desk.margin('B').balance >= n("16000") && desk.margin('A').balance >= n("0"));
}

#[test]
fn a_lapse_frees_no_sound_lien_on_the_strength_of_a_claim_on_a_dark_link() {
    let mut desk = usual().with_overtime().with_long(USD, "20000", "800", minutes(50));
    let sound = desk.account('A').claims[0].lien;
    let dark = desk.lock('A', FERRO, "20000");
    desk.set_link(FERRO, false);
    desk.pass(minutes(51));
    assert_eq!(desk.position('A'), n("800"));
    let kept = n::<Amount>("20000") - desk.dropped(sound);
    assert!((n("8000")..n("9100")).contains(&kept), "it keeps {kept} for a margin of 8,000");

    let mut back = desk.clone();
    back.set_link(FERRO, true);
    back.pass(Span::seconds(2));
    assert_eq!(back.dropped(sound), n("20000"));
    desk.mark("95");
    desk.pass(Span::seconds(2));
    assert_eq!((seized(&desk), desk.position('A')), (vec![], n("800")), "a dip sells nothing");
    desk.set_link(FERRO, true);
    desk.pass(Span::seconds(2));
    assert_eq!((seized(&desk), desk.dropped(sound)), (vec![(dark, n("4102.564103"))], n("20000")));
}

#[test]
fn a_lien_that_expired_in_an_outage_goes_home_whole_if_another_can_pay() {
    let mut desk = usual().with_overtime();
    let expired = desk.lock_for('A', USD, "10000", minutes(50));
    let live = desk.lock('A', FERRO, "20000");
    desk.lose('A', 780);
    desk.block_after(minutes(51), vec![]);
    desk.pass(minutes(20));
    assert_eq!((seized(&desk), desk.dropped(expired)), (vec![(live, n("800"))], n("10000")));
}

#[test]
fn a_lien_that_stayed_for_a_dark_link_pays_in_its_overtime_if_its_account_needs_it() {
    let mut desk = usual().with_overtime().with_long(USD, "20000", "800", minutes(50));
    let sound = desk.account('A').claims[0].lien;
    desk.lock('A', FERRO, "12000");
    desk.set_link(FERRO, false);
    desk.pass(minutes(51));
    desk.mark("95");
    desk.pass(Span::seconds(2));
    desk.set_link(FERRO, true);
    desk.pass(Span::seconds(2));
    assert_eq!((seized(&desk), desk.position('A')), (vec![(sound, n("4000"))], n("800")));
}
