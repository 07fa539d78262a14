//! An asset whose gate holds less than it owes.

use wire::*;

use crate::desk::*;
use crate::usual::*;

fn back(desk: &mut Desk, share: &str) {
    desk.inbox.push((ledger_of(USD), Message::Reserve { asset: USD, backed: n(share) }));
}

fn doubt(desk: &Desk) -> Option<Doubt> {
    desk.listings().assets[USD.index()].doubt
}

#[test]
fn only_its_backed_share_backs_new_risk_until_the_reserve_is_whole() {
    let mut desk = usual();
    desk.lock('A', USD, "1000");
    let whole = desk.margin('A').free;
    back(&mut desk, "0.25");
    desk.tick();
    desk.venue = reload(&desk.venue);
    desk.wait(minutes(2));
    assert_eq!(doubt(&desk), Some(Doubt::ReserveShort { backed: n("0.25") }));
    assert_eq!(desk.margin('A').free, Usd(whole.0 / 4));
    assert_eq!(code(desk.place('A', limit(Side::Buy, "30", "100"))), "price_in_doubt");
    desk.clone().place('A', limit(Side::Buy, "20", "100")).unwrap();
    back(&mut desk, "1");
    desk.tick();
    assert_eq!((doubt(&desk), desk.margin('A').free), (None, whole));
}

#[test]
fn a_lock_in_the_block_that_brings_the_news_already_backs_nothing() {
    let mut desk = usual();
    desk.queue_lock(key('A'), USD, n("1000"), DAY);
    back(&mut desk, "0.9999");
    desk.tick();
    assert_eq!(desk.margin('A').free, n("0"));
}

#[test]
fn it_liquidates_nobody_and_shelters_nobody() {
    let mut desk = usual().with_long(USD, "10300", "1000", DAY);
    back(&mut desk, "0");
    desk.wait(Span::seconds(2));
    assert_eq!(desk.position('A'), n("1000"));
    for mut desk in [desk.clone(), usual().with_long(USD, "10300", "1000", DAY)] {
        desk.report_marks(&["91"]);
        desk.finish_work();
        assert!(desk.position('A') < n("1000"), "a fall in the mark");
    }
    desk.report_price(USD, "0.55");
    desk.report_marks(&["97"]);
    desk.finish_work();
    assert!(desk.position('A') < n("1000"), "a fall in the asset's price");
    assert_eq!(seized(&desk), []);
}

#[test]
#[should_panic = "its loss rests on the missing share"]
fn a_position_that_is_opened_in_the_doubt_is_closed_within_the_backed_share() {
    let mut desk = usual();
    desk.lock('A', USD, "10300");
    desk.lock('B', FERRO, "10000000");
    back(&mut desk, "0.1");
    desk.tick();
    desk.cross('A', 'B', "100");
    for mark in ["96", "92", "88", "84"] {
        desk.report_marks(&[mark]);
        desk.finish_work();
    }
    assert_eq!(desk.listings().markets[0].mark, Some(n("84")));
    assert!(desk.position('A') < n("100"), "its loss rests on the missing share");
}

#[test]
fn a_debtor_gets_home_nothing_that_its_debt_needs_at_the_backed_share() {
    let mut desk = usual();
    let lien = desk.lock('A', USD, "1000");
    desk.lose('A', 200);
    back(&mut desk, "0.5");
    desk.tick();
    assert!(desk.release('A', lien, Some("601")).is_err());
    assert!(desk.release('A', lien, None).is_ok_and(|it| it <= n("600")));
}

#[test]
fn a_suspect_price_hides_no_short_reserve() {
    let mut desk = usual();
    desk.lock('A', USD, "1000");
    let whole = desk.margin('A').free;
    desk.report_price(USD, "0.4");
    back(&mut desk, "0.5");
    desk.tick();
    assert_eq!(doubt(&desk), Some(Doubt::Suspect { reported: n("0.4") }));
    assert_eq!(desk.margin('A').free, Usd(whole.0 / 5));
}

#[test]
fn a_ledger_is_believed_only_about_its_own_assets() {
    let mut desk = usual();
    desk.inbox.push((ledger_of(FERRO), Message::Reserve { asset: USD, backed: n("0") }));
    desk.tick();
    assert_eq!(doubt(&desk), None);
}
