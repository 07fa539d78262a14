//! What a lapse still gets wrong. Each test is expected to fail, and has a file in `journal/bugs`.

use wire::*;

use crate::desk::*;
use crate::usual::*;

#[test]
#[should_panic = "the winner was short-paid"]
fn a_halted_position_pays_for_a_fall_that_follows_its_liens_expiry() {
    let mut desk = usual().with_long(USD, "20000", "800", minutes(50));
    desk.set_status(BTC, MarketStatus::Halted);
    desk.pass(minutes(51));
    desk.set_status(BTC, MarketStatus::Open);
    desk.mark("80");
    desk.pass(minutes(1));
    assert!(desk.margin('B').balance >= n("16000"), "the winner was short-paid");
}

#[test]
#[should_panic = "a wrong mark cost its owner a fee"]
fn a_lapse_during_an_absurd_mark_costs_its_owner_no_more_than_its_margins_fee() {
    let mut desk = usual().with_long(FERRO, "40000", "800", minutes(50));
    desk.report_marks(&["0.1"]);
    desk.pass(minutes(21));
    desk.report_marks(&["100"]);
    desk.pass(minutes(1));
    // Raising the initial margin of 8,000 costs 205.13.
    assert!(desk.risk().fund_value < n("206"), "a wrong mark cost its owner a fee");
}

/// A limit: until the link answers, the venue's blocks are those of
/// `a_grace_excuses_a_lien_that_may_have_expired_for_30_s_and_the_close_is_free`.
#[test]
#[should_panic = "a solvent trader was closed out"]
fn a_ledger_that_stopped_for_longer_than_a_lien_may_return_at_any_time_in_the_grace() {
    let mut desk = usual().with_long(USD, "12000", "1000", minutes(50));
    desk.set_link(USD, false);
    desk.block_after(minutes(60), vec![]);
    desk.wait(minutes(1));
    desk.stalled = minutes(61);
    desk.set_link(USD, true);
    desk.tick();
    assert_eq!(desk.position('A'), n("1000"), "a solvent trader was closed out");
}
