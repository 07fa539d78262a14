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

/// `A` is long $10,000 on two large liens of a dollar that is then a tenth backed, and on `sound` FERRO.
fn long_in_a_shortage(sound: &str) -> (Desk, [LienId; 3]) {
    let mut desk = usual();
    desk.lock('B', FERRO, "10000000");
    let liens =
        [(USD, "200000"), (USD, "10300"), (FERRO, sound)].map(|it| desk.lock('A', it.0, it.1));
    desk.cross('A', 'B', "100");
    back(&mut desk, "0.1");
    desk.tick();
    (desk, liens)
}

/// Lets the mark slide until `A` is closed, and requires that it never owes more than is backed.
fn assert_closed_within_backing(mut desk: Desk) {
    for mark in (60..100).rev() {
        desk.report_marks(&[&mark.to_string()]);
        desk.finish_work();
        let short = desk.account('A').claims.into_iter().filter(|it| it.asset == USD);
        let missing = Usd(short.map(|it| it.amount.wide()).sum::<i128>() / 10 * 9);
        assert!(desk.solvency('A') >= missing, "at {mark}, its loss rests on the missing share");
    }
    assert_eq!(desk.position('A'), n("0"));
}

#[test]
fn no_release_leaves_a_position_on_the_missing_share() {
    let (mut desk, [large, small, sound]) = long_in_a_shortage("1");
    for lien in [large, small, sound] {
        for amount in [None, Some("0.5")] {
            assert_eq!(code(desk.release('A', lien, amount)), "price_in_doubt");
        }
    }
    cross_at(&mut desk, 'B', 'A', "100", "100");
    assert_eq!(desk.release('A', large, None), Ok(n("200000")));
    assert_eq!(
        desk.margin('A').credit,
        n("10094.8"),
        "with no position, the rest keep their price"
    );
}

#[test]
fn a_position_on_sound_collateral_lets_only_the_release_go_that_ends_the_bar() {
    let (mut desk, [large, small, sound]) = long_in_a_shortage("5000");
    assert_eq!([large, sound].map(|it| code(desk.release('A', it, None))), ["price_in_doubt"; 2]);
    back(&mut desk, "1");
    desk.release('A', small, None).unwrap();
    back(&mut desk, "0.1");
    assert_eq!(desk.release('A', large, None), Ok(n("200000")));
    assert_eq!(desk.release('A', sound, None), Ok(n("3750")));
}

#[test]
fn a_false_report_liquidates_nobody_who_has_tried_to_withdraw() {
    for share in ["0.1", "0.99"] {
        let (mut desk, [_, _, sound]) = long_in_a_shortage("5000");
        back(&mut desk, share);
        _ = desk.release('A', sound, None);
        desk.report_marks(&["91"]);
        back(&mut desk, "0");
        desk.wait(minutes(5));
        assert_eq!(desk.position('A'), n("100"), "liquidated on the signers' word");
    }
}

/// A limit: the venue's blocks are those of a false report, which must liquidate nobody.
#[test]
#[should_panic = "its loss rests on the missing share"]
fn a_position_from_before_a_shortage_is_closed_within_the_backed_share() {
    let mut desk = usual().with_long(USD, "10300", "1000", DAY);
    back(&mut desk, "0.1");
    assert_closed_within_backing(desk);
}

#[test]
fn operators_who_raise_the_haircut_close_a_position_from_before_within_the_backed_share() {
    let mut desk = usual().with_long(USD, "103000", "1000", DAY);
    back(&mut desk, "0.1");
    let (haircut, conversion_fee) = (n("0.902"), n("0.9"));
    let asset = Asset { haircut, conversion_fee, ..desk.deployment.assets[USD.index()].clone() };
    desk.operate(Operation::SetAsset { asset }).unwrap();
    for mark in (60..100).rev() {
        desk.report_marks(&[&mark.to_string()]);
        desk.finish_work();
    }
    assert_eq!(desk.position('A'), n("0"));
    assert!(-desk.margin('A').balance <= n("10300"));
}

#[test]
fn funding_is_paid_while_every_asset_is_short() {
    let mut desk = usual_with(1, |it| it.venue.settlement_interval = Span::seconds(10));
    for asset in [USD, ETH, FERRO, QUILL] {
        desk.inbox.push((ledger_of(asset), Message::Reserve { asset, backed: n("0.9999") }));
    }
    let is_funding = |it: &Event| matches!(it, Event::Funding { .. });
    let paid = (0..35).filter(|_| {
        desk.wait(Span::seconds(1));
        desk.events.iter().any(is_funding)
    });
    assert_eq!(paid.count(), 3);
}

#[test]
fn no_payout_or_transfer_leaves_a_position_on_the_missing_share() {
    let mut desk = usual();
    let sub = SubAccount::numbered(1).key(&key('A'));
    desk.queue_lock(sub, FERRO, n("10"), DAY);
    desk.fund_pool(FERRO, "1000000");
    desk.join(&[('A', USD, "10300"), ('B', FERRO, "10000000"), ('L', FERRO, "100000")]);
    hand_over(&mut desk, 'L', 'A', 9_750);
    settle_up(&mut desk, 'L');
    desk.cross('A', 'B', "100");
    back(&mut desk, "0.1");
    desk.wait(minutes(1));
    let payout = Action::Payout { asset: FERRO, value: n("1"), cut_max: Rate::ZERO };
    for withdrawal in [payout, Action::TransferCash { from: key('A'), to: sub, value: n("1") }] {
        let mut desk = desk.clone();
        assert_eq!(code(desk.run('A', withdrawal.clone())), "price_in_doubt");
        cross_at(&mut desk, 'B', 'A', "100", "100");
        desk.run('A', withdrawal).unwrap();
    }
}

/// `A` was long 1,000 in a halt, and its lien of a dollar that is a tenth backed has made its last seizure.
fn after_a_last_seizure() -> Desk {
    let mut desk = usual();
    desk.join(&[('A', USD, "1"), ('B', FERRO, "10000000")]);
    desk.lock_for('A', USD, "10300", minutes(70));
    desk.cross('A', 'B', "1000");
    back(&mut desk, "0.1");
    desk.set_status(BTC, MarketStatus::Halted);
    desk.pass(minutes(72));
    desk.set_status(BTC, MarketStatus::Open);
    desk.wait(Span::seconds(2));
    desk
}

#[test]
fn cash_that_was_seized_at_the_whole_price_bars_withdrawals_too() {
    let mut desk = after_a_last_seizure();
    assert!(desk.position('A') > n("0"));
    let sound = desk.lock('A', FERRO, "100000");
    assert_eq!(code(desk.release('A', sound, Some("1"))), "price_in_doubt");
}

#[test]
fn cash_that_was_seized_at_the_whole_price_bars_new_risk_too() {
    let mut desk = after_a_last_seizure();
    let held = desk.position('A').to_string();
    cross_at(&mut desk, 'B', 'A', &held, "100");
    assert!(desk.margin('A').cash > n("9000"), "{:?}", desk.margin('A'));
    desk.lock('A', FERRO, "2000");
    assert_eq!(code(desk.place('A', limit(Side::Buy, "100", "100"))), "price_in_doubt");
    back(&mut desk, "1");
    desk.wait(Span::seconds(2));
    desk.cross('A', 'B', "100");
}

#[test]
fn no_stop_or_amendment_adds_risk_and_each_kind_of_close_works() {
    let mut desk = usual();
    desk.join(&[('A', USD, "10300"), ('B', FERRO, "10000000")]);
    desk.cross('A', 'B', "100");
    let stop = |side, size, mark| NewOrder {
        trigger: Some(Trigger::Stop { mark: n(mark) }),
        ..market_order(side, size)
    };
    let amend = |id, price, size| Instruction::Amend {
        order: OrderRef::Id(id),
        price: n(price),
        size: n(size),
    };
    let (bid, ..) = desk.place('A', limit(Side::Buy, "10", "96")).unwrap();
    let (ask, ..) = desk.place('A', limit(Side::Sell, "10", "104")).unwrap();
    desk.place('A', stop(Side::Buy, "10", "101")).unwrap();
    desk.place('A', stop(Side::Sell, "20", "99")).unwrap();
    back(&mut desk, "0.1");
    desk.place('B', limit(Side::Sell, "1000", "103")).unwrap();

    desk.report_marks(&["102"]);
    desk.wait(Span::seconds(5));
    assert_eq!(code(desk.instruct('A', amend(bid, "103", "10"))), "price_in_doubt");
    assert_eq!(code(desk.instruct('A', amend(ask, "104", "101"))), "price_in_doubt");
    let order = NewOrder { market: SOL, ..limit(Side::Sell, "1", "100") };
    assert_eq!(code(desk.place('A', order)), "price_in_doubt");
    assert_eq!(desk.position('A'), n("100"));

    desk.place('B', limit(Side::Buy, "1000", "98.9")).unwrap();
    desk.report_marks(&["99"]);
    assert_eq!(desk.position('A'), n("80"), "its stop");
    desk.instruct('A', amend(ask, "98.9", "10")).unwrap();
    assert_eq!(desk.position('A'), n("70"), "an amendment");
    let exit = NewOrder { reduce_only: true, ..market_order(Side::Sell, "1000") };
    let closes = [market_order(Side::Sell, "10"), limit(Side::Sell, "10", "98.9"), exit];
    desk.run('A', trade(closes.map(|order| Instruction::Place { order }))).unwrap();
    assert_eq!(desk.position('A'), n("0"), "three closes in one command");
}

#[test]
fn an_owner_cannot_choose_to_pay_with_it() {
    let mut desk = usual();
    let lien = desk.lock('A', USD, "1000");
    let sound = desk.lock('A', FERRO, "1000");
    desk.lose('A', 200);
    let preference = Preference::SeizeFirst { asset: Some(USD) };
    desk.run('A', Action::Prefer { account: None, preference }).unwrap();
    back(&mut desk, "0.5");
    assert_eq!(code(desk.run('A', Action::PayDebt { lien, value: None })), "price_in_doubt");
    desk.release('A', sound, None).unwrap();
    assert_eq!(Vec::from_iter(seized(&desk).iter().map(|it| it.0)), [sound]);
}
