//! Fee tiers: who earns one, for how long, and what a rebate may cost.

use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;

fn tiers(tiers: &[&str]) -> Operation {
    Operation::SetFeeTiers { tiers: tiers.iter().map(|tier| n(tier)).collect() }
}

/// The market asks 0.05% of takers and 0.02% of makers.
fn desk_with(schedule: &[&str]) -> Desk {
    let mut desk = Desk::with(|it| {
        (it.markets[0].taker_fee, it.markets[0].maker_fee) = (n("0.0005"), n("0.0002"));
    });
    for name in ['A', 'B', 'C'] {
        desk.lock_for(name, USD, "1000000", Span(100 * DAY.0));
    }
    desk.operate(tiers(schedule)).unwrap();
    desk
}

/// What the taker and the maker pay for `size` at 100.
fn fees(desk: &mut Desk, taker: char, maker: char, size: &str) -> [Usd; 2] {
    let before = [taker, maker].map(|name| desk.margin(name).cash);
    desk.place(maker, limit(Sell, size, "100")).unwrap();
    desk.place(taker, limit(Buy, size, "100")).unwrap();
    [before[0] - desk.margin(taker).cash, before[1] - desk.margin(maker).cash]
}

#[test]
fn volume_earns_a_tier_from_the_next_fill_on() {
    let mut desk = desk_with(&["10000:0.0004:0.0003", "20000:0.0003:-0.0001"]);
    assert_eq!(fees(&mut desk, 'A', 'B', "100"), [n("5"), n("2")]);
    assert_eq!(fees(&mut desk, 'A', 'B', "100"), [n("4"), n("2")], "the market's is lower");
    assert_eq!(fees(&mut desk, 'A', 'B', "100"), [n("3"), n("-1")]);
    assert_eq!(fees(&mut desk, 'C', 'B', "100"), [n("5"), n("-1")]);
    let account = desk.account('B');
    assert_eq!(account.volume, Volume { this_period: n("40000"), last_period: Usd::ZERO });
    assert_eq!(account.fee_tier, Some(n("20000:0.0003:-0.0001")));
    assert_eq!(desk.risk().fund_balance, n("19"));
}

#[test]
fn a_rebate_is_at_most_the_takers_fee() {
    let mut desk = desk_with(&["10000:0.0001:-0.0003"]);
    fees(&mut desk, 'A', 'B', "100");
    assert_eq!(fees(&mut desk, 'A', 'B', "100"), [n("1"), n("-1")]);
    assert_eq!(fees(&mut desk, 'C', 'B', "100"), [n("5"), n("-3")]);
}

#[test]
fn two_accounts_cannot_keep_a_tier_for_nothing_by_trading_with_each_other() {
    let mut desk = desk_with(&["10000:0.0001:-0.0001"]);
    fees(&mut desk, 'A', 'B', "50");
    fees(&mut desk, 'B', 'A', "50");
    let mut paid = Usd::ZERO;
    for _ in 0..3 {
        desk.block_after(VOLUME_PERIOD, vec![]);
        for (taker, maker) in [('A', 'B'), ('B', 'A')] {
            paid += fees(&mut desk, taker, maker, "50").into_iter().sum::<Usd>();
        }
    }
    assert_eq!([desk.position('A'), desk.position('B')], [Size::ZERO; 2]);
    let is_kept = desk.account('A').fee_tier.is_some();
    assert!(!is_kept || paid > Usd::ZERO, "they kept the tier for nothing");
}

#[test]
fn a_fee_that_is_only_rounding_earns_no_volume() {
    let mut desk = desk_with(&["0:0.000001:-0.000001"]);
    assert_eq!(fees(&mut desk, 'A', 'B', "100.005"), [n("0.010001"), n("-0.01")]);
    assert_eq!(['A', 'B'].map(|name| desk.account(name).volume), [Volume::default(); 2]);
}

#[test]
fn a_tier_lasts_through_the_next_period() {
    let mut desk = desk_with(&["10000:0.0001:0"]);
    fees(&mut desk, 'A', 'B', "100");
    desk.block_after(VOLUME_PERIOD, vec![]);
    let account = desk.account('A');
    assert_eq!(account.volume, Volume { this_period: Usd::ZERO, last_period: n("10000") });
    assert_eq!(account.fee_tier, Some(n("10000:0.0001:0")));
    desk.block_after(VOLUME_PERIOD, vec![]);
    let account = desk.account('A');
    assert_eq!((account.volume, account.fee_tier), (Volume::default(), None));
}

#[test]
fn an_unsound_or_overtaken_schedule_is_refused() {
    let mut desk = desk_with(&[]);
    for unsound in [
        &["-1:0:0"][..],
        &["0:-0.0001:0"],
        &["0:0:-1"],
        &["5:0:0", "5:0:0"],
        &["5:0:0", "6:0.0001:0"],
        &["5:0:-0.0001", "6:0:0"],
    ] {
        assert_eq!(code(desk.operate(tiers(unsound))), "invalid", "{unsound:?}");
    }
    let overtaken = desk.propose(tiers(&["1:0:0"]));
    desk.operate(tiers(&["2:0:0"])).unwrap();
    assert_eq!(code(desk.run('o', overtaken)), "proposal_outdated");
    assert_eq!(desk.listings().fee_tiers, [n("2:0:0")]);
}

#[test]
fn a_rebate_is_at_most_what_the_taker_can_pay() {
    let mut desk = desk_with(&["10000:0.0005:-0.0003"]);
    desk.lock('X', ETH, "0.8");
    desk.cross('X', 'B', "100");
    // With no price for its collateral `X` is not liquidated, and at 84.46 it has 1 left.
    desk.dead_feeds = true;
    desk.wait(Span::seconds(11));
    desk.mark("84.46");
    let before = desk.risk().fund_value;
    desk.place('B', limit(Buy, "100", "84.46")).unwrap();
    desk.place('X', market_order(Sell, "100")).unwrap();
    assert_eq!((desk.position('X'), desk.risk().fund_value), (n("0"), before));
}

#[test]
fn closes_in_several_markets_do_not_count_the_same_solvency_toward_their_rebates() {
    let third = MarketId(2);
    let mut desk = Desk::with(|it| {
        (it.markets[0].taker_fee, it.markets[0].maker_fee) = (n("0.0005"), n("0.0002"));
        it.markets.push(Market { id: third, name: "THIRD".into(), ..it.markets[0].clone() });
    });
    desk.join(&[('B', USD, "1000000"), ('X', ETH, "0.8")]);
    desk.operate(tiers(&["0:0.0005:-0.0003"])).unwrap();
    [BTC, third].into_iter().for_each(|market| desk.cross_in(market, 'X', 'B', "50"));
    // With no price for its collateral `X` is not liquidated, and at 84.46 it has 1 left.
    desk.dead_feeds = true;
    desk.wait(Span::seconds(11));
    desk.marks[third.index()] = n("84.46");
    desk.mark("84.46");
    let in_both = |order| {
        trade([BTC, third].map(|market| Instruction::Place { order: NewOrder { market, ..order } }))
    };
    desk.run('B', in_both(limit(Buy, "50", "84.46"))).unwrap();
    let before = desk.risk().fund_value;
    desk.run('X', in_both(market_order(Sell, "50"))).unwrap();
    assert_eq!((desk.account('X').positions, desk.risk().fund_value), (vec![], before));
}
