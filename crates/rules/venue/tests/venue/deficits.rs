//! What positive cash counts for while the collateral behind it is stale or in doubt.

use wire::Side::Buy;
use wire::*;

use crate::desk::*;
use crate::usual::*;

/// `W` has won 9,750 from `L`, which is in the pool as 10,000 FERRO.
fn winner_of_ferro() -> Desk {
    let mut desk = usual();
    desk.join(&[('W', USD, "100000"), ('L', FERRO, "100000")]);
    hand_over(&mut desk, 'L', 'W', 9_750);
    settle_up(&mut desk, 'L');
    desk
}

#[test]
fn cash_that_rests_on_a_collapsed_price_backs_no_new_risk() {
    let mut desk = winner_of_ferro();
    let lien = desk.account('W').claims[0].lien;
    desk.release('W', lien, None).unwrap();
    desk.report_price(FERRO, "0.01");
    assert_eq!(desk.margin('W').free, n("100"));
    let refusal = desk.place('W', limit(Buy, "900", "100")).unwrap_err();
    assert!(matches!(refusal, Refusal::PriceInDoubt { .. }), "{refusal:?}");
    assert_eq!(code(desk.place('W', limit(Buy, "9000", "100"))), "margin_short");
}

#[test]
fn a_dark_pool_without_a_price_is_lost_only_once() {
    let mut desk = usual();
    desk.fund_pool(USD, "20000");
    desk.fund_pool(ETH, "15");
    desk.join(&[('W', USD, "10000"), ('L', USD, "10000")]);
    hand_over(&mut desk, 'L', 'W', 500);
    desk.set_link(ETH, false);
    desk.dead_feeds = true;
    desk.wait(minutes(1));
    assert_eq!(desk.payout('W', USD, "500", "0").unwrap().value, n("500"));
}

#[test]
fn a_payout_waits_while_a_debt_rests_on_a_stale_link_and_a_collapsed_price_together() {
    let mut desk = usual();
    desk.fund_pool(USD, "5000");
    desk.join(&[('W', USD, "100000"), ('L', FERRO, "50000"), ('L', QUILL, "50000")]);
    hand_over(&mut desk, 'L', 'W', 20_000);
    desk.set_link(QUILL, false);
    desk.report_price(FERRO, "0.01");
    desk.finish_work();
    assert_eq!(code(desk.payout('W', USD, "1000", "1")), "price_in_doubt");
}

#[test]
fn dust_without_a_price_stops_no_payout_that_accepts_a_cut() {
    let mut desk = winner_of_ferro();
    desk.fund_pool(ETH, "0.00001");
    desk.price(FERRO, "0.97");
    desk.dead_feeds = true;
    desk.wait(minutes(1));
    assert_eq!(code(desk.payout('W', FERRO, "1000", "0")), "cut_too_large");
    assert_eq!(desk.payout('W', FERRO, "1000", "0.5").unwrap().cut, n("5.128206"));
}

#[test]
fn a_stale_link_with_nothing_on_it_is_not_blamed_for_a_deficit() {
    let mut desk = winner_of_ferro();
    let lien = desk.account('W').claims[0].lien;
    desk.release('W', lien, None).unwrap();
    desk.price(FERRO, "0.97");
    desk.set_link(QUILL, false);
    assert_eq!(code(desk.place('W', limit(Buy, "974", "100"))), "margin_short");
}

#[test]
fn what_a_payout_loses_to_rounding_stays_in_the_account() {
    let mut desk = winner_of_ferro();
    desk.fund_pool(ETH, "1");
    let payout = desk.payout('W', ETH, "100.001", "0").unwrap();
    assert_eq!((payout.value, payout.cut, desk.margin('W').cash), (n("100"), n("0"), n("9650")));
}

#[test]
fn a_sample_in_the_block_of_a_links_return_cancels_no_order_that_rests_on_cash() {
    let mut desk = winner_of_ferro();
    let lien = desk.account('W').claims[0].lien;
    desk.release('W', lien, None).unwrap();
    desk.place('W', limit(Buy, "80", "101")).unwrap();
    for blocks in 0..60 {
        let mut desk = desk.clone();
        desk.set_link(FERRO, false);
        (0..=blocks).for_each(|_| desk.tick());
        desk.set_link(FERRO, true);
        desk.tick();
        assert_eq!(desk.account('W').orders.len(), 1, "after {blocks} blocks");
    }
}

/// Whether `W` is ever paid while `X`, the only holder of ETH, locks and releases in every block.
fn is_paid_beside_a_sole_holder(fault: impl FnOnce(&mut Desk)) -> bool {
    let mut desk = usual().with_crowd(1_000, "1000");
    desk.join(&[('L', USD, "100000"), ('W', USD, "100000")]);
    hand_over(&mut desk, 'L', 'W', 5_000);
    settle_up(&mut desk, 'L');
    fault(&mut desk);
    desk.wait(Span::seconds(12));
    let payout = Action::Payout { asset: USD, value: n("100"), cut_max: Rate::ZERO };
    (0..50).any(|_| {
        let lien = desk.queue_lock(key('X'), ETH, n("1000"), DAY);
        desk.block_after(Span(1), vec![]);
        let release = Action::Release { lien, amount: None };
        let outcomes =
            desk.block_after(Span(1), vec![(key('W'), payout.clone()), (key('X'), release)]);
        assert!(outcomes[1].is_ok(), "{outcomes:?}");
        outcomes[0].is_ok()
    })
}

#[test]
fn a_sole_holder_cannot_keep_the_survey_from_ending() {
    assert!(is_paid_beside_a_sole_holder(|desk| desk.dead_feeds = true), "with no price");
    assert!(is_paid_beside_a_sole_holder(|desk| desk.set_link(ETH, false)), "on a stale link");
}
