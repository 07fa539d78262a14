//! Faults that real venues had, each as the test that it implies.

use fixtures::Solo;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use tidewater_venue::Venue;
use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;

/// `A` is short 1,000 at 100 against `B`, and the fund is worth 500,000.
fn squeezed_short() -> Desk {
    let mut desk = Desk::new();
    desk.fund_pool(USD, "500000");
    desk.lock('A', USD, "10000");
    desk.lock('B', USD, "10000");
    desk.cross('B', 'A', "1000");
    desk
}

#[test]
fn fault_1_the_fund_loses_no_more_than_its_cap_when_a_price_quadruples() {
    let mut at_once = squeezed_short();
    at_once.mark("400");
    assert_eq!(at_once.trades(), [(FillKind::Deleverage, n("1000"), n("110"))]);
    assert_eq!(at_once.risk().fund_value, n("500000"));

    let mut in_two_steps = squeezed_short();
    in_two_steps.mark("109");
    let expected = [
        (FillKind::Takeover, n("458.715"), n("109")),
        (FillKind::Deleverage, n("541.285"), n("109")),
    ];
    assert_eq!(in_two_steps.trades(), expected);
    in_two_steps.mark("400");
    assert_eq!(in_two_steps.trades(), [(FillKind::Deleverage, n("458.715"), n("218"))]);
    assert_eq!(
        (in_two_steps.risk().fund_value, in_two_steps.risk().positions),
        (n("450000.065"), 0)
    );
}

#[test]
fn fault_2_a_release_leaves_a_tenth_of_notional_without_the_paper_gain() {
    let mut desk = Desk::long(USD, "20000", "1000");
    desk.mark("105");
    let lien = desk.account('A').claims[0].lien;
    assert_eq!(desk.release('A', lien, None), Ok(n("9285.714285")));
    assert_eq!(desk.margin('A').credit, n("10500"));
    assert_eq!(code(desk.release('A', lien, Some("0.01"))), "margin_short");
}

#[test]
fn fault_3_a_pumped_price_adds_no_buying_power() {
    let mut desk = Desk::long(USD, "10000", "10");
    let lien = desk.account('A').claims[0].lien;
    let spare = |desk: &Desk| desk.clone().release('A', lien, None).unwrap();
    assert_eq!((desk.margin('A').free, spare(&desk)), (n("9750"), n("9897.959183")));
    desk.mark("1300");
    assert_eq!((desk.margin('A').free, spare(&desk)), (n("9150"), n("8673.469387")));
    desk.fund_pool(USD, "100000");
    assert_eq!(code(desk.payout('A', USD, "1", "1")), "cash_short");
}

#[test]
fn fault_4_a_payout_waits_for_the_losers_seizure() {
    let mut desk = Desk::long(ALT, "10000", "1000");
    desk.mark("92");
    assert_eq!(desk.payout('B', ALT, "8000", "0"), Err(Refusal::PoolShort { available: n("0") }));
    desk.confirm('A', true);
    assert_eq!(desk.payout('B', ALT, "8000", "0").unwrap().amount, n("8000"));
}

#[test]
fn fault_5_a_whole_market_closes_in_one_fill_below_bankruptcy() {
    let mut desk = Desk::long(USD, "6000", "1000");
    desk.fund_pool(USD, "1000000");
    desk.mark("50");
    assert_eq!(desk.trades(), [(FillKind::Takeover, n("1000"), n("94"))]);
    assert_eq!((desk.margin('A').equity, desk.risk().fund_value), (n("0"), n("956000")));
    desk.lock('C', USD, "10000");
    desk.cross('C', 'B', "1");
}

#[test]
fn fault_6_one_reporter_cannot_move_credit() {
    let mut desk = Desk::long(USD, "10000", "1000");
    for liar in [0, 4] {
        let mut desk = desk.clone();
        desk.reporting = false;
        let assets = vec![AssetPrice { asset: USD, price: n("0.65") }];
        let liar = desk.deployment.venue.reporters[liar];
        desk.run_as(liar, Action::Report { markets: vec![], assets }).unwrap();
        assert_eq!(desk.margin('A').credit, n("9800"));
    }
    assert_eq!(desk.run('A', desk.report()), Err(Refusal::NotAllowed));
}

#[test]
fn fault_7_splitting_an_order_never_lowers_its_fees() {
    let fees = |parts: usize, size: &str| {
        let mut desk = Desk::with(|it| {
            it.venue.order_value_min = Usd::ZERO;
            (it.markets[0].taker_fee, it.markets[0].maker_fee) = (n("0.00045"), n("0.00015"));
        });
        desk.lock('A', USD, "1000");
        desk.lock('B', USD, "1000");
        desk.place('B', limit(Sell, "1", "100.01")).unwrap();
        desk.block_after(PACE, vec![(key('A'), place(limit(Buy, size, "100.01"))); parts]);
        assert_eq!(desk.position('A'), n("1"));
        (-desk.margin('A').cash, -desk.margin('B').cash, desk.risk().fund_balance)
    };
    assert_eq!(fees(1, "1"), (n("0.045005"), n("0.015002"), n("0.060007")));
    assert_eq!(fees(1_000, "0.001"), (n("0.046"), n("0.016"), n("0.062")));
}

#[test]
fn fault_8_closing_an_odd_size_in_three_parts_leaves_no_debt() {
    let mut desk = Desk::new();
    desk.lock('A', USD, "100.000007");
    for (winner, size) in [('B', "3.331"), ('C', "4.007"), ('D', "5.779")] {
        desk.lock(winner, USD, "1000");
        desk.cross('A', winner, size);
    }
    desk.mark("71.234567");
    let prices: Vec<_> = desk.trades().iter().map(|(_, _, price)| *price).collect();
    assert_eq!(prices, [n("92.376305"); 3]);
    assert_eq!((desk.margin('A').equity, desk.risk().fund_value), (n("0.000001"), n("0")));
}

#[test]
fn fault_9_an_account_that_another_has_closed_is_left_alone() {
    let mut desk = Desk::new();
    desk.lock('A', ALT, "10000");
    desk.lock('B', ALT, "10000");
    desk.cross('A', 'B', "1000");
    desk.price(ALT, "0.2");
    assert_eq!(desk.risk().breaches, 2);
    assert_eq!(desk.trades(), [(FillKind::Deleverage, n("1000"), n("100"))]);
    assert_eq!(
        (desk.claimed('A'), desk.claimed('B'), desk.risk().in_breach),
        (n("10000"), n("10000"), 0)
    );
}

#[test]
fn fault_10_the_largest_numbers_are_handled_or_refused() {
    let mut desk = Desk::with(|it| it.markets[0].open_interest_cap = Size::MAX);
    (desk.marks[0], desk.prices[0]) = (Price::MAX, Price::MAX);
    desk.confirm_prices();
    desk.set_cap(USD, "4000000000000");
    for name in ['A', 'B'] {
        desk.queue_lock(key(name), USD, Amount::MAX, DAY);
    }
    let too_much = desk.queue_lock(key('C'), USD, Amount(u64::MAX), DAY);
    desk.cross('A', 'B', &Size::MAX.to_string());
    assert_eq!(desk.dropped(too_much), Amount(u64::MAX));

    let order = |size, price| NewOrder::new(BTC, Buy, size, OrderKind::Limit { price });
    assert_eq!(code(desk.place('A', order(Size(i64::MAX), Price::MAX))), "out_of_range");
    assert_eq!(code(desk.place('A', order(Size(i64::MIN), Price::MAX))), "out_of_range");
    assert_eq!(code(desk.place('A', order(n("1"), Price(u64::MAX)))), "out_of_range");
    let greedy = Action::Payout { asset: USD, value: Usd(i128::MAX), cut_max: Rate::ONE };
    assert_eq!(code(desk.run('B', greedy)), "cash_short");

    desk.wait(Span::hours(1));
    (desk.marks[0], desk.prices[0]) = (Price(1), Price(1));
    desk.confirm_prices();
    assert_eq!((desk.risk().positions, desk.margin('A').equity), (0, n("0")));
}

#[test]
fn fault_11_reduce_only_orders_cannot_flip_a_position() {
    let mut desk = Desk::long(USD, "1000", "10");
    for _ in 0..2 {
        desk.place('A', NewOrder { reduce_only: true, ..limit(Sell, "10", "100") }).unwrap();
    }
    assert_eq!(desk.place('B', market_order(Buy, "20")).unwrap().1, n("10"));
    assert_eq!(desk.order_changes('A'), [OrderChange::Filled, OrderChange::NothingToReduce]);
    assert_eq!(desk.position('A'), n("0"));
}

#[test]
fn fault_12_a_self_trade_cancels_the_resting_order_and_changes_nothing_else() {
    let mut desk = Desk::with(|it| it.markets[0].taker_fee = n("0.00045"));
    desk.lock('A', USD, "1000");
    desk.place('A', limit(Sell, "10", "100")).unwrap();
    desk.place('A', limit(Buy, "10", "101")).unwrap();
    assert_eq!(desk.order_changes('A'), [OrderChange::SelfTrade, OrderChange::Opened]);
    assert_eq!((desk.trades(), desk.margin('A').equity), (vec![], n("980")));
}

#[test]
fn fault_13_shuffled_orders_all_land_and_none_lands_twice() {
    let (mut desk, trader) = (Desk::new(), SecretKey::from_phrase("trader"));
    let mut venue = Solo::<Venue>::found(&desk.deployment, LedgerId::VENUE);
    let mut home = Solo::<fixtures::Puppet>::found(&desk.deployment, ledger_of(USD));
    desk.queue_lock(trader.public(), USD, n("100000"), DAY);
    let reporters = (0..3).map(|seat| fixtures::key("reporter", LedgerId::VENUE, seat));
    let reports = reporters.map(|reporter| venue.sign(&reporter, desk.report())).collect();
    venue.commit(vec![], reports);
    venue.relay_to(&mut home);
    home.say(LedgerId::VENUE, desk.inbox.drain(..).map(|(_, locked)| locked));
    home.relay_to(&mut venue);

    let mut orders: Vec<_> =
        (0..100).map(|_| venue.sign(&trader, place(limit(Buy, "1", "99")))).collect();
    orders.shuffle(&mut rand_chacha::ChaCha8Rng::seed_from_u64(13));
    let first = venue.commit(vec![], orders.clone()).receipts;
    venue.now.term += 1;
    assert_eq!(venue.commit(vec![], orders).receipts, first);
    let book = Book { bids: vec![Level { price: n("99"), size: n("100") }], asks: vec![] };
    assert_eq!(venue.ledger.query(&Query::Book { market: BTC, depth: 9 }), Ok(View::Book(book)));
}

#[test]
fn fault_14_a_seizure_that_fails_mid_batch_leaves_nothing_behind() {
    let mut desk = Desk::new();
    desk.lock('A', USD, "2000");
    desk.lock('A', USD, "1000");
    let mut desk = desk.with_long(USD, "3000", "1000", DAY);
    desk.mark("94");
    for (seizure, executed) in desk.account('A').seizures.iter().zip([true, false, true]) {
        let result = Message::SeizureResult { seizure: seizure.id, executed };
        desk.inbox.extend([(ledger_of(USD), result.clone()), (ledger_of(USD), result)]);
    }
    desk.tick();
    let risk = desk.risk();
    assert_eq!((risk.assets[0].pool, risk.assets[0].seizures_in_flight), (n("5000"), n("0")));
    assert_eq!((desk.margin('A').cash, risk.written_down), (n("-1000"), n("1000")));
}
