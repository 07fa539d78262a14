//! Changing the venue while it runs.

use wire::*;

use crate::desk::*;

#[test]
fn a_market_can_be_added_and_traded() {
    let mut desk = Desk::long(USD, "10000", "1");
    let set = |id, name| Operation::SetMarket { market: Market::standard(MarketId(id), name) };
    assert_eq!(code(desk.operate(set(3, "DOGE"))), "invalid");
    assert_eq!(code(desk.operate(set(2, "btc"))), "invalid");
    assert_eq!(desk.operate(set(1, "DOGE")), Err(Refusal::invalid("SOL cannot change its name")));
    desk.operate(set(2, "DOGE")).unwrap();
    assert!(matches!(desk.events[..], [Event::Operated { .. }]));
    desk.marks.push(n("0.25"));
    desk.cross_in(MarketId(2), 'A', 'B', "1000");
    assert_eq!(desk.margin('A').initial, n("30"));
}

#[test]
fn tighter_terms_find_their_breaches_in_the_same_block() {
    let desk = Desk::long(ALT, "10000", "1000");
    let market = Market {
        initial_margin: n("0.2"),
        maintenance_margin: n("0.1"),
        ..desk.deployment.markets[0].clone()
    };
    let asset = Asset { haircut: n("0.75"), ..desk.deployment.assets[2].clone() };
    for operation in [Operation::SetMarket { market }, Operation::SetAsset { asset }] {
        let mut desk = desk.clone();
        desk.tick();
        desk.operate(operation).unwrap();
        assert!(
            desk.events
                .iter()
                .any(|it| matches!(it, Event::Breach { account, .. } if *account == key('A')))
        );
    }
}

#[test]
fn what_positions_and_claims_depend_on_cannot_change() {
    let mut desk = Desk::long(USD, "10000", "1");
    let coarser = |index: usize| Market { lot: n("1"), ..desk.deployment.markets[index].clone() };
    let (used, unused) = (coarser(0), coarser(1));
    let moved = Asset { ledger: LedgerId(2), ..desk.deployment.assets[0].clone() };
    assert_eq!(code(desk.operate(Operation::SetMarket { market: used })), "invalid");
    assert_eq!(code(desk.operate(Operation::SetMarket { market: unused })), "ok");
    assert_eq!(code(desk.operate(Operation::SetAsset { asset: moved })), "invalid");
}

#[test]
fn nothing_is_lost_when_a_ledger_lists_an_asset_before_the_venue_does() {
    let mut desk = Desk::new();
    let asset = Asset { id: AssetId(4), name: "NEW".into(), ..desk.deployment.assets[0].clone() };
    let (ledger, expiry) = (asset.ledger, desk.height_in(DAY));
    let lien = |serial| LienId { ledger, serial };
    let lock = |serial| Message::Locked {
        lien: lien(serial),
        owner: key('A'),
        asset: AssetId(4),
        added: n("100"),
        expiry,
    };
    desk.inbox =
        vec![(ledger, lock(1)), (ledger, Message::PoolFunded { asset: asset.id, amount: n("50") })];
    desk.tick();
    assert_eq!(desk.dropped(lien(1)), n("100"));

    desk.operate(Operation::SetAsset { asset }).unwrap();
    desk.prices.push(n("2"));
    desk.inbox.push((ledger, lock(2)));
    desk.tick();
    assert_eq!((desk.margin('A').credit, desk.risk().fund_value), (n("196"), n("100")));
}

#[test]
fn replaced_reporters_count_for_nothing() {
    let mut desk = Desk::new();
    let (old, new) = (desk.deployment.venue.reporters[0], SecretKey::from_phrase("new").public());
    let terms = VenueTerms { reporters: vec![new], ..VenueTerms::default() };
    desk.operate(Operation::SetTerms { terms }).unwrap();
    assert_eq!(desk.run_as(old, desk.report()), Err(Refusal::NotAllowed));
    assert!(!desk.listings().markets[0].fresh);
    desk.run_as(new, desk.report()).unwrap();
    assert!(desk.listings().markets[0].fresh);
}

#[test]
fn a_draw_rebalances_the_pool_and_cannot_make_the_funds_value_negative() {
    let mut desk = Desk::long(ALT, "10000", "1000");
    desk.mark("92");
    desk.confirm('A', true);
    desk.fund_pool(USD, "8000");
    let to = SecretKey::from_phrase("treasury").public();
    let draw = |value| Operation::DrawFund { asset: ALT, value: n(value), to };
    let short = Refusal::CashShort { needed: n("8205.128207"), available: n("8205.128206") };
    assert_eq!(desk.operate(draw("8205.128207")), Err(short));
    desk.operate(draw("8205.128206")).unwrap();
    let paid = Message::Payout { payout: PayoutId(1), to, asset: ALT, amount: n("8205.128206") };
    assert_eq!((desk.sent.last(), desk.risk().fund_value), (Some(&paid), n("0")));
    assert_eq!(desk.payout('B', USD, "8000", "0").unwrap().amount, n("8000"));
}

#[test]
fn a_proposal_may_name_the_block_that_it_was_drawn_up_at() {
    let mut desk = Desk::new();
    let halt = Operation::SetMarketStatus { market: BTC, status: MarketStatus::Halted };
    let proposal = halt.into_action(Some(&View::Listings(desk.listings())), &[], Some(7));
    desk.run('o', proposal).unwrap();
}
