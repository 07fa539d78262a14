//! An owner pays its debt from a lien of its choice.

use wire::*;

use crate::desk::*;
use crate::usual::*;

/// `A` owes 1,000. Settlement would take its FERRO, which expires first and costs a fee.
fn debtor() -> (Desk, [LienId; 2]) {
    let mut desk = usual();
    let ferro = desk.lock_for('A', FERRO, "5000", Span::hours(5));
    let dollars = desk.lock_for('A', USD, "1200", Span::hours(48));
    desk.lose('A', 1_000);
    (desk, [ferro, dollars])
}

/// The units seized, and what is still owed.
fn pay(desk: &mut Desk, lien: LienId, value: Option<&str>) -> Result<(Amount, Usd), Refusal> {
    desk.run('A', Action::PayDebt { lien, value: value.map(n) }).map(|done| match done {
        Done::DebtPaid { seizure, owed } => (seizure.amount, owed),
        other => panic!("{other:?}"),
    })
}

#[test]
fn a_debt_that_was_paid_from_a_chosen_lien_leaves_settlement_nothing_to_take() {
    let (mut desk, [ferro, dollars]) = debtor();
    assert_eq!(pay(&mut desk, ferro, Some("97.5")), Ok((n("100"), n("902.5"))));
    assert_eq!(pay(&mut desk, dollars, Some("5000")), Ok((n("902.5"), n("0"))));
    assert_eq!(pay(&mut desk, dollars, None), Err(Refusal::NothingOwed));
    let due = desk.listings().next_settlement;
    desk.wait(Span::hours(1));
    assert!(desk.listings().next_settlement >= due.after(Span::hours(1)), "it has settled");
    assert_eq!((desk.claimed('A'), desk.margin('A').cash), (n("5197.5"), n("0")));
}

#[test]
fn a_payment_takes_a_small_lien_whole_and_leaves_no_dust() {
    let (mut desk, _) = debtor();
    let [small, near] = ["400", "600.005"].map(|amount| desk.lock('A', USD, amount));
    assert_eq!(pay(&mut desk, small, None), Ok((n("400"), n("600"))));
    assert_eq!(code(pay(&mut desk, near, Some("0.009"))), "below_minimum");
    assert_eq!(pay(&mut desk, near, None), Ok((n("599.995"), n("0.005"))));
}

#[test]
fn only_its_owner_pays_from_a_lien_and_only_over_a_fresh_link_at_a_good_price() {
    let (mut desk, [ferro, dollars]) = debtor();
    assert_eq!(code(desk.run('B', Action::PayDebt { lien: ferro, value: None })), "unknown_lien");
    assert_eq!(code(pay(&mut desk, dollars, Some("0"))), "out_of_range");
    let ether = desk.lock('A', ETH, "1");
    desk.dead_feeds = true;
    desk.wait(minutes(1));
    assert_eq!(code(pay(&mut desk, ether, None)), "price_in_doubt");
    desk.set_link(FERRO, false);
    assert_eq!(code(pay(&mut desk, ferro, None)), "link_stale");
    assert_eq!(desk.claimed('A'), n("6201"));
}

#[test]
fn an_owner_cannot_pile_up_seizures_for_each_extension_of_a_lien_to_move() {
    let (mut desk, [ferro, dollars]) = debtor();
    for _ in 0..16 {
        pay(&mut desk, ferro, Some("1")).unwrap();
    }
    assert_eq!(pay(&mut desk, ferro, Some("1")), Err(Refusal::Backlogged));
    let release = Action::Release { lien: dollars, amount: Some(n("1")) };
    assert_eq!(desk.run('A', release.clone()), Err(Refusal::Backlogged));
    pay(&mut desk, dollars, Some("1")).unwrap();
    assert_eq!(desk.account('A').seizures.len(), 17);
    desk.confirm('A', true);
    desk.run('A', release).unwrap();
}

#[test]
fn a_payment_never_passes_its_limit_to_reach_a_whole_unit() {
    let mut desk = Desk::new();
    let lien = desk.lock('A', ETH, "10");
    desk.lose('A', 100);
    desk.run('A', Action::PayDebt { lien, value: Some(n("10")) }).unwrap();
    assert_eq!(desk.margin('A').cash, n("-90.0004"));
}
