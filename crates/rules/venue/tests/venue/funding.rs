//! Funding is paid in full for the time that a market was open.

use wire::*;

use crate::desk::*;
use crate::usual::*;

/// `X` is long 1,000 against `S`, whose bid at 110 holds funding at its most, 1% an hour.
fn rich_market(interval: Span) -> Desk {
    let mut desk = usual_with(1, |it| {
        (it.markets[0].band, it.venue.settlement_interval) = (n("0.1"), interval);
    });
    desk.join(&[('X', USD, "1000000"), ('S', USD, "1000000")]);
    desk.cross('X', 'S', "1000");
    desk.place('S', limit(Side::Buy, "100", "110")).unwrap();
    // The clock is now on a whole second, and the interval began one second ago.
    desk.block_after(Span::millis(500), vec![]);
    desk
}

fn paid(desk: &Desk) -> Usd {
    n::<Usd>("1000000") - desk.solvency('X')
}

/// Halts the market in the next block but one, for `span`.
fn halt_for(desk: &mut Desk, span: Span) {
    desk.set_status(BTC, MarketStatus::Halted);
    desk.wait(Span(span.0 - PACE.0));
    desk.set_status(BTC, MarketStatus::Open);
}

#[test]
fn a_price_that_is_missing_as_the_hour_ends_only_delays_the_payment() {
    let mut desk = rich_market(Span::hours(1));
    desk.wait(Span::millis(3_562_800));
    halt_for(&mut desk, Span::seconds(42));
    assert_eq!(paid(&desk), n("0"));
    desk.tick();
    assert_eq!(paid(&desk), n("990"), "for 3,564 s");
}

#[test]
fn funding_is_charged_only_for_the_time_that_the_market_was_open() {
    let mut desk = rich_market(Span::hours(1));
    halt_for(&mut desk, Span::seconds(3_240));
    desk.wait(Span::millis(358_900));
    assert_eq!(paid(&desk), n("100"), "for 360 s");
}

#[test]
fn an_outage_costs_no_funding() {
    let mut desk = rich_market(Span::hours(1));
    desk.block_after(minutes(10), vec![]);
    desk.wait(Span::seconds(3_599));
    assert_eq!(paid(&desk), n("1000"));
}

#[test]
fn a_long_settlement_interval_pays_in_full() {
    let mut desk = rich_market(Span::hours(20));
    desk.shadow = None;
    desk.wait(Span::seconds(20 * 3_600 - 1));
    assert_eq!(paid(&desk), n("20000"));
}

#[test]
fn a_million_dollars_pays_the_same_in_every_market() {
    let marks = ["4000", "200", "20", "0.2", "0.0625"];
    let mut desk = usual_with(5, |it| {
        it.markets[3..].iter_mut().for_each(|it| (it.tick, it.lot) = (n("0.00001"), n("1")));
    });
    desk.marks = marks.map(n).to_vec();
    desk.confirm_prices();
    desk.join(&[('X', USD, "5000000"), ('S', USD, "5000000")]);
    desk.wait(Span::hours(1));
    for (market, size) in (0..).map(MarketId).zip(["250", "5000", "50000", "5000000", "16000000"]) {
        desk.cross_in(market, 'X', 'S', size);
    }
    while desk.account('X').positions[0].funding == Usd::ZERO {
        desk.block_after(Span::seconds(1), vec![]);
    }
    let owed = Vec::from_iter(desk.account('X').positions.iter().map(|it| it.funding));
    assert_eq!(owed, [n("-12.5"); 5]);
}

#[test]
fn what_rounding_keeps_from_traders_goes_to_the_fund() {
    let mut desk = usual_with(1, |it| it.venue.settlement_interval = Span::seconds(2));
    desk.join(&[('X', USD, "1000"), ('S', USD, "1000")]);
    desk.cross('X', 'S', "1");
    desk.wait(Span::seconds(2));
    desk.cross('S', 'X', "1");
    desk.wait(Span::seconds(2));
    assert_eq!(['X', 'S'].map(|it| desk.solvency(it)), ["999.999999", "1000"].map(n));
    assert_eq!(desk.risk().fund_balance, n("0.000001"));
}

#[test]
fn funding_that_an_account_cannot_pay_leaves_no_debt() {
    let mut desk = usual_with(1, |it| it.markets[0].band = n("0.1"));
    desk.join(&[('X', ETH, "0.8"), ('S', USD, "100000")]);
    desk.cross('X', 'S', "100");
    // With no price for its collateral `X` is not liquidated, and at 84.5 it has 10 left.
    desk.dead_feeds = true;
    desk.wait(Span::seconds(11));
    desk.mark("84.5");
    desk.place('S', limit(Side::Buy, "100", "92.95")).unwrap();
    desk.wait(minutes(59));
    assert_eq!((desk.solvency('X'), desk.position('X')), (n("10"), n("100")));
    desk.wait(minutes(1));
    assert_eq!((desk.solvency('X'), desk.position('X')), (n("0.000001"), n("0")));
}

#[test]
fn in_a_sweep_for_funding_a_winner_pays_before_a_hedger() {
    let (mut desk, hedge) =
        (usual_with(3, |it| it.markets.iter_mut().for_each(|it| it.band = n("0.1"))), MarketId(2));
    desk.join(&[('X', ETH, "0.8"), ('H', USD, "2500"), ('U', USD, "9000"), ('R', USD, "1000000")]);
    desk.cross('X', 'H', "100");
    desk.cross('R', 'U', "100");
    desk.cross_in(hedge, 'H', 'R', "100");
    desk.dead_feeds = true;
    desk.wait(Span::seconds(11));
    desk.report_marks(&["84.5", "100", "84.5"]);
    for market in [BTC, hedge] {
        desk.place('R', NewOrder { market, ..limit(Side::Buy, "100", "92.95") }).unwrap();
    }
    desk.wait(minutes(60));
    assert_eq!(['X', 'H', 'U'].map(|name| desk.position(name)), ["0", "-100", "0"].map(n));
}
