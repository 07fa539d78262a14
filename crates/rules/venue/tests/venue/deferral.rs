//! Which debts wait in a run of breaches.

use wire::Side::Buy;
use wire::*;

use crate::desk::*;
use crate::usual::*;

/// `A` was long 10,000 at 100, and has paid for its first breach at 94. `M` bids for the rest.
fn after_a_first_breach(asset: AssetId, amount: &str) -> Desk {
    let mut desk = usual_with(1, |it| it.venue.liquidation_fee = Rate::ZERO);
    desk.join(&[('A', asset, amount), ('S', USD, "1000000"), ('M', USD, "1000000")]);
    desk.cross('A', 'S', "10000");
    desk.mark("96");
    desk.place('M', limit(Buy, "10000", "93.7")).unwrap();
    assert_eq!(fall(&mut desk, "94").0, 1);
    desk
}

/// Returns how many seizures the new mark brings, and whether it closes anything.
fn fall(desk: &mut Desk, mark: &str) -> (u64, bool) {
    let (seizures, position) = (desk.risk().seizures, desk.position('A'));
    desk.mark(mark);
    desk.finish_work();
    (desk.risk().seizures - seizures, desk.position('A') < position)
}

fn seizes_first(desk: &Desk) -> bool {
    let first =
        desk.events.iter().find(|it| matches!(it, Event::Seizure { .. } | Event::Trade { .. }));
    matches!(first, Some(Event::Seizure { .. }))
}

#[test]
fn a_small_debt_waits_when_a_close_ends_its_breach() {
    let mut desk = after_a_first_breach(USD, "108000");
    assert_eq!(fall(&mut desk, "93.7"), (0, true));
    desk.wait(minutes(5));
    assert_eq!((desk.risk().seizures, desk.margin('A').balance < n("0")), (1, true));
}

#[test]
fn a_debt_that_has_waited_is_seized_by_a_release_and_by_settlement() {
    let mut desk = after_a_first_breach(USD, "108000");
    fall(&mut desk, "93.7");
    let mut settled = desk.clone();
    let lien = desk.lock('A', USD, "100000");
    desk.release('A', lien, Some("1")).unwrap();
    settled.wait(Span::hours(1));
    assert_eq!([desk, settled].map(|it| it.margin('A').balance), [n("0"); 2]);
}

#[test]
fn a_debt_waits_until_it_is_a_quarter_of_the_collateral() {
    for (mark, is_seized) in [("92.82", false), ("92.8", true)] {
        let mut desk = after_a_first_breach(USD, "108000");
        desk.mark(mark);
        assert_eq!(seizes_first(&desk), is_seized, "{mark}");
    }
}

#[test]
fn a_breach_after_a_quiet_minute_is_a_first_breach() {
    let mut desk = after_a_first_breach(USD, "108000");
    desk.wait(minutes(1));
    assert_eq!(fall(&mut desk, "93.7"), (1, true));
}

#[test]
fn a_small_debt_is_seized_in_any_breach_that_this_cures() {
    let mut desk = after_a_first_breach(FERRO, "126000");
    let mut later = desk.clone();
    later.wait(minutes(1));
    assert_eq!([fall(&mut desk, "93.5"), fall(&mut later, "93.5")], [(1, false); 2]);
}

#[test]
fn a_small_debt_waits_unless_the_claims_that_would_pay_it_cure_the_breach() {
    for (first, expected) in [(USD, (0, true)), (FERRO, (1, false))] {
        let mut desk = after_a_first_breach(FERRO, "126000");
        desk.lock('A', USD, "3000");
        let preference = Preference::SeizeFirst { asset: Some(first) };
        desk.run('A', Action::Prefer { account: None, preference }).unwrap();
        assert_eq!(fall(&mut desk, "93.07"), expected);
    }
}

#[test]
fn a_small_debt_is_seized_in_a_deep_breach() {
    let mut desk = after_a_first_breach(FERRO, "126000");
    desk.mark("93.99");
    desk.price(FERRO, "0.55");
    assert!(seizes_first(&desk));
}

#[test]
fn a_debt_waits_for_an_empty_book_for_300_milliseconds() {
    let mut desk = after_a_first_breach(USD, "108000");
    desk.instruct('M', Instruction::CancelAll { market: None }).unwrap();
    assert_eq!(fall(&mut desk, "93.7"), (0, false));
    desk.venue = reload(&desk.venue);
    desk.block_after(Span::millis(300), vec![]);
    assert_eq!(desk.margin('A').balance, n("0"));
}
