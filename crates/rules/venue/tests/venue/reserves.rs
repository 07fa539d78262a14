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
    back(&mut desk, "0.99");
    desk.tick();
    desk.venue = reload(&desk.venue);
    desk.wait(minutes(2));
    assert_eq!(doubt(&desk), Some(Doubt::ReserveShort { backed: n("0.99") }));
    assert_eq!(desk.margin('A').free, Usd(whole.0 / 100 * 99));
    assert_eq!(code(desk.place('A', limit(Side::Buy, "98", "100"))), "price_in_doubt");
    desk.clone().place('A', limit(Side::Buy, "97", "100")).unwrap();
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
fn a_position_that_is_opened_in_the_doubt_is_closed_within_the_backed_share() {
    for percent in [10, 50, 97, 98] {
        let mut desk = usual();
        desk.join(&[('A', USD, "10300"), ('B', FERRO, "10000000"), ('C', FERRO, "10000000")]);
        back(&mut desk, &format!("0.{percent}"));
        desk.tick();
        desk.place('B', limit(Side::Sell, "980", "100")).unwrap();
        let opened = desk.place('A', limit(Side::Buy, &(10 * percent).to_string(), "100"));
        if percent < 98 {
            assert_eq!((code(opened), desk.margin('A').free), ("price_in_doubt", n("0")));
            continue;
        }
        assert_eq!(desk.position('A'), n("980"));
        let backed = Usd::whole(103 * percent);
        for mark in (84..100).rev() {
            desk.report_marks(&[&mark.to_string()]);
            desk.finish_work();
            assert!(-desk.margin('A').balance <= backed, "its loss rests on the missing share");
        }
        assert_eq!(desk.position('A'), n("0"));
    }
}

#[test]
fn sound_collateral_beside_it_adds_no_risk_until_it_is_released() {
    let mut desk = usual();
    let lien = desk.lock('A', USD, "10300");
    desk.join(&[('A', FERRO, "5000"), ('B', FERRO, "10000000")]);
    desk.place('A', limit(Side::Buy, "10", "100")).unwrap();
    back(&mut desk, "0.1");
    desk.tick();
    assert_eq!(code(desk.place('B', market_order(Side::Sell, "10"))), "no_liquidity");
    assert_eq!(desk.order_changes('A'), [OrderChange::PricesStale]);
    assert_eq!(code(desk.place('A', limit(Side::Buy, "1", "100"))), "price_in_doubt");

    desk.lock('A', USD, "1");
    desk.release('A', lien, None).unwrap();
    desk.cross('A', 'B', "100");
    let credit = desk.margin('A').credit;
    desk.lock('A', USD, "10300");
    assert_eq!(desk.margin('A').credit - credit, n("1009.4"), "they come back at the backed share");
}

#[test]
fn an_earlier_position_can_be_closed_but_no_gain_lets_it_change_sides() {
    let mut desk = usual();
    desk.join(&[('A', USD, "10300"), ('B', FERRO, "10000000")]);
    desk.cross('A', 'B', "100");
    desk.place('A', limit(Side::Sell, "101", "150")).unwrap();
    back(&mut desk, "0.5");
    desk.report_marks(&["150"]);
    assert_eq!(code(desk.place('B', market_order(Side::Buy, "101"))), "no_liquidity");
    desk.place('B', limit(Side::Buy, "100", "149")).unwrap();
    desk.place('A', limit(Side::Sell, "100", "149")).unwrap();
    assert_eq!(desk.position('A'), n("0"));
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
    back(&mut desk, "0.99");
    desk.tick();
    assert_eq!(doubt(&desk), Some(Doubt::Suspect { reported: n("0.4") }));
    assert_eq!(desk.margin('A').free, Usd(whole.0 / 1_000 * 396));
}

#[test]
fn a_ledger_is_believed_only_about_its_own_assets() {
    let mut desk = usual();
    desk.inbox.push((ledger_of(FERRO), Message::Reserve { asset: USD, backed: n("0") }));
    desk.tick();
    assert_eq!(doubt(&desk), None);
}
