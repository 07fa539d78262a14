//! A lock since its asset's last report backs orders at once, and pays no debt until the next.

use wire::*;

use crate::desk::*;
use crate::usual::*;

/// `A` owes 1,000 on these dollars. ETH's feed stops, and `A` locks some that would be seized first.
fn debtor(dollars: &str) -> (Desk, [LienId; 2]) {
    let mut desk = usual_with(2, |it| it.venue.settlement_interval = Span::seconds(6));
    let dollars = desk.lock('A', USD, dollars);
    desk.lose('A', 1_000);
    desk.dead_feeds = true;
    desk.wait(Span::seconds(1));
    let ether = desk.lock_for('A', ETH, "500", minutes(60));
    desk.venue = reload(&desk.venue);
    (desk, [dollars, ether])
}

fn report_again(desk: &mut Desk) {
    desk.dead_feeds = false;
    desk.tick();
}

#[test]
fn they_back_an_order_at_once_and_pay_when_asked_only_after_the_next_report() {
    let (mut desk, [_, lien]) = debtor("10000");
    assert_eq!(code(desk.clone().place('A', limit(Side::Buy, "5000", "100"))), "ok");
    let payment = Action::PayDebt { lien, value: None };
    assert_eq!(code(desk.run('A', payment.clone())), "prices_stale");
    report_again(&mut desk);
    assert_eq!(code(desk.run('A', payment)), "ok");
}

#[test]
fn it_takes_a_majority_of_reports_from_after_the_lock_and_later_locks_put_nothing_off() {
    let mut desk = usual();
    desk.lock('A', USD, "10000");
    desk.lose('A', 1_000);
    desk.reporting = false;
    let report = |desk: &mut Desk, seat: usize| {
        let reporter = desk.deployment.venue.reporters[seat];
        desk.block_after(Span::millis(200), vec![(reporter, desk.report())]);
        desk.block_after(Span::millis(200), vec![]);
    };
    (0..3).for_each(|seat| report(&mut desk, seat));
    let payment = Action::PayDebt { lien: desk.lock('A', ETH, "500"), value: None };
    for seat in 0..3 {
        assert_eq!(code(desk.run('A', payment.clone())), "prices_stale", "after {seat} reports");
        desk.lock('A', ETH, "10");
        report(&mut desk, seat);
    }
    assert_eq!(code(desk.run('A', payment)), "ok");
}

#[test]
fn neither_a_release_nor_a_settlement_nor_a_short_pool_takes_them() {
    let (desk, [dollars, _]) = debtor("10000");
    let [mut released, mut settled, mut called] = [(); 3].map(|()| desk.clone());
    assert_eq!(released.release('A', dollars, None), Ok(n("9000")));
    settled.wait(Span::seconds(6));
    assert_eq!([&released, &settled].map(seized), [[(dollars, n("1000"))]; 2]);
    assert_eq!(code(called.payout('B', ETH, "900", "1")), "pool_short");
    called.finish_work();
    assert_eq!(seized(&called), []);
}

#[test]
fn units_from_before_the_report_still_pay() {
    let (mut desk, [_, lien]) = debtor("10000");
    report_again(&mut desk);
    desk.dead_feeds = true;
    desk.lock('A', ETH, "500");
    assert_eq!(code(desk.run('A', Action::PayDebt { lien, value: None })), "ok");
}

/// `A` locks its only collateral after the last report, and loses 1,000 with it.
fn newcomer_in_debt() -> (Desk, LienId) {
    let mut desk = usual();
    desk.dead_feeds = true;
    let lien = desk.lock('A', ETH, "500");
    desk.lose('A', 1_000);
    (desk, lien)
}

#[test]
fn a_release_that_would_need_them_is_refused_until_the_report() {
    let (mut desk, lien) = newcomer_in_debt();
    assert_eq!(code(desk.release('A', lien, None)), "prices_stale");
    report_again(&mut desk);
    assert!(desk.release('A', lien, None).unwrap() > n("499"));
}

#[test]
fn a_home_release_waits_for_the_report() {
    let (mut desk, lien) = newcomer_in_debt();
    desk.inbox.push((lien.ledger, Message::ReleaseAsked { lien, owner: key('A'), amount: None }));
    desk.tick();
    assert_eq!(desk.sent, []);
    report_again(&mut desk);
    assert!(desk.dropped(lien) > n("499"));
}

#[test]
fn a_liquidation_waits_for_the_report_only_if_their_payment_could_cure_the_breach() {
    for (mark, kept) in [("92.5", true), ("90.5", false)] {
        let mut desk = usual();
        desk.join(&[('S', USD, "1000000"), ('M', USD, "1000000")]);
        desk.dead_feeds = true;
        desk.lock('A', ETH, "7");
        desk.cross('A', 'S', "1000");
        desk.place('M', limit(Side::Buy, "1000", mark)).unwrap();
        desk.report_marks(&[mark]);
        desk.wait(Span::seconds(2));
        assert_eq!((desk.position('A') == n("1000"), seized(&desk)), (kept, vec![]), "{mark}");
        report_again(&mut desk);
        assert_eq!(
            (desk.position('A') == n("1000"), !seized(&desk).is_empty()),
            (kept, kept),
            "{mark}"
        );
    }
}
