//! Units that a last seizure takes during an unconfirmed fall, and holds for their owner.

use wire::*;

use crate::desk::*;
use crate::falls::debt_on_a_lapsing_top_up;
use crate::usual::*;

/// All that the venue has sent `A` from the pools.
pub fn returned(desk: &Desk) -> Amount {
    let amount = |message: &Message| match *message {
        Message::Payout { to, amount, .. } if to == key('A') => Some(amount),
        _ => None,
    };
    desk.sent.iter().filter_map(amount).sum()
}

fn held(desk: &Desk) -> Vec<Amount> {
    let Ok(View::HeldSeizures(page)) = desk.query(Query::HeldSeizures { after: None }) else {
        panic!("the wrong view")
    };
    page.iter().map(|it| it.amount).collect()
}

/// ETH is reported at 100 for 2,000, and the last seizure has paid a debt of 9,700 with it.
fn after_the_last_seizure() -> Desk {
    let (mut desk, added) = debt_on_a_lapsing_top_up();
    desk.pass(minutes(2));
    assert!(seized(&desk).ends_with(&[(added, n("4.974359")), (added, n("94.512821"))]));
    desk.venue = reload(&desk.venue);
    assert_eq!(held(&desk), [n("94.512821")]);
    desk
}

#[test]
fn the_venue_keeps_what_the_accepted_price_requires_and_returns_the_rest() {
    for (price, back) in [("100.000001", "0"), ("400", "74.615384"), ("2000", "94.512821")] {
        let mut desk = after_the_last_seizure();
        desk.price(ETH, price);
        assert_eq!((returned(&desk).0 / 10, held(&desk)), (n::<Amount>(back).0 / 10, vec![]));
        let risk = desk.risk();
        assert_eq!((risk.fund_value.0 / MICRO, risk.written_down), (248, n("0")), "only the fee");
    }
}

#[test]
fn a_true_fall_that_is_confirmed_too_late_costs_the_fund_nothing() {
    let mut desk = after_the_last_seizure();
    desk.pass(minutes(30));
    desk.price(ETH, "100.000001");
    let risk = desk.risk();
    assert!(risk.fund_value >= risk.written_down, "the fund bought it at the old price");
}

#[test]
fn they_add_nothing_to_the_fund() {
    assert_eq!(after_the_last_seizure().risk().fund_value.0 / MICRO, 248);
}

#[test]
fn they_stay_held_while_the_feed_is_dead() {
    let mut desk = after_the_last_seizure();
    desk.dead_feeds = true;
    desk.pass(minutes(30));
    assert_eq!((held(&desk).len(), returned(&desk)), (1, n("0")));
}

#[test]
fn their_return_uses_none_of_the_outflow_limit() {
    let mut desk = after_the_last_seizure();
    let before = risk_of(&desk, ETH).outflow_available;
    desk.report_price(ETH, "2000");
    assert!(returned(&desk) > before && risk_of(&desk, ETH).outflow_available == before);
}

#[test]
fn none_is_returned_until_its_seizure_has_landed_or_if_that_was_late() {
    for (executed, back) in [(true, "94.512821"), (false, "0")] {
        let (mut desk, _) = debt_on_a_lapsing_top_up();
        desk.wait(minutes(2));
        desk.report_price(ETH, "2000");
        assert_eq!((held(&desk).len(), returned(&desk)), (1, n("0")));
        desk.confirm('A', executed);
        assert_eq!((held(&desk), returned(&desk)), (vec![], n(back)));
    }
}

#[test]
fn a_small_lien_does_not_pay_the_whole_debt_and_set_a_large_one_free() {
    let mut desk = usual().with_long(USD, "10300", "1000", DAY);
    desk.report_price(ETH, "100");
    desk.lock_for('A', ETH, "5", minutes(31));
    let large = desk.lock('A', ETH, "495");
    desk.report_marks(&["80"]);
    desk.pass(minutes(32));
    _ = desk.release('A', large, None);
    desk.price(ETH, "100.000001");
    assert!(desk.solvency('A') >= n("0") && desk.risk().fund_value >= desk.risk().written_down);
}

#[test]
fn units_with_no_price_pay_no_debt_that_rests_on_units_with_one() {
    for stays_reported in [true, false] {
        let mut desk = usual().with_long(USD, "10300", "1000", DAY);
        desk.dead_feeds = true;
        desk.wait(Span::seconds(12));
        desk.report_price(FERRO, "0.05");
        desk.lock('A', FERRO, "1000000");
        let unpriced = desk.lock_for('A', ETH, "500", minutes(31));
        desk.report_marks(&["80"]);
        desk.reporting = stays_reported;
        desk.pass(minutes(32));
        assert!(seized(&desk).iter().all(|it| it.0 != unpriced));
        assert!(desk.margin('A').balance <= n("-9700"), "the debt still rests on FERRO");
    }
}

#[test]
fn held_units_wait_for_their_owners_later_hold() {
    let mut desk = Desk::new().with_long(USD, "10300", "1000", DAY);
    desk.report_price(ETH, "100");
    desk.lock_for('A', ETH, "5", minutes(31));
    desk.lock_for('A', ETH, "495", minutes(33));
    desk.report_marks(&["80"]);
    desk.pass(minutes(2));
    desk.wait(minutes(2));
    assert_eq!(held(&desk).len(), 2);
    desk.report_price(ETH, "2000");
    assert_eq!(returned(&desk), n("0"));
    desk.confirm('A', true);
    assert_eq!(held(&desk), []);
}
