//! Liquidation, the fund, deleveraging, settlement and the deficit.

use ledger::Rules;
use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;

#[test]
fn liquidation_cancels_orders_and_closes_a_fifth_at_a_time_for_a_fee() {
    let mut desk = Desk::long(USD, "11000", "2000");
    desk.place('A', limit(Sell, "1", "120")).unwrap();
    desk.place('B', limit(Buy, "2000", "97")).unwrap();
    desk.mark("97.3");
    assert_eq!(desk.order_changes('A'), [OrderChange::Liquidation]);
    assert_eq!(desk.trades(), [(FillKind::Liquidation, n("400"), n("97"))]);
    assert_eq!((desk.position('A'), desk.risk().fund_balance), (n("1600"), n("388")));
}

#[test]
fn the_book_is_used_no_further_than_the_bankruptcy_price_and_the_fee_takes_only_what_is_left() {
    let mut desk = Desk::long(USD, "5200", "1000");
    desk.place('B', limit(Buy, "1000", "94.79")).unwrap();
    desk.mark("97");
    assert_eq!((desk.trades(), desk.risk().in_breach), (vec![], 1));
    assert_eq!(desk.place('A', limit(Buy, "1", "90")), Err(Refusal::InLiquidation));
    assert!(!desk.venue.has_work(), "it waits for the book");

    desk.place('B', limit(Buy, "1000", "95")).unwrap();
    desk.tick();
    assert_eq!(desk.trades(), [(FillKind::Liquidation, n("1000"), n("95"))]);
    assert_eq!((desk.risk().fund_balance, desk.margin('A').equity), (n("156"), n("0")));
}

#[test]
fn a_top_up_in_the_same_block_comes_before_the_breach() {
    let mut desk = Desk::long(USD, "5200", "1000");
    desk.queue_top_up('A', desk.account('A').claims[0].lien, "20000", DAY);
    desk.mark("80");
    assert_eq!((desk.risk().breaches, desk.position('A')), (0, n("1000")));
}

#[test]
fn an_account_without_positions_is_seized_when_its_collateral_falls() {
    let mut desk = Desk::new();
    desk.lock('A', ETH, "2");
    desk.lose('A', 1_000);
    desk.price(ETH, "625");
    assert_eq!(desk.risk().breaches, 0);
    desk.price(ETH, "624");
    assert_eq!((desk.risk().breaches, desk.account('A').seizures[0].amount), (1, n("1.643656")));
}

#[test]
fn the_fund_takes_over_up_to_its_cap_and_unwinds_on_the_book() {
    let mut desk = Desk::long(USD, "6000", "1000");
    desk.fund_pool(USD, "380000");
    desk.mark("95");
    let expected =
        [(FillKind::Takeover, n("400"), n("95")), (FillKind::Deleverage, n("600"), n("95"))];
    assert_eq!(desk.trades(), expected);
    desk.place('B', limit(Buy, "300", "95")).unwrap();
    desk.place('B', limit(Buy, "100", "94.99")).unwrap();
    desk.tick();
    assert_eq!(desk.account_of(Key::FUND).positions[0].size, n("100"));
    assert_eq!(desk.risk().fund_value, n("380000"));
}

#[test]
fn deleveraging_ranks_by_profit_ratio_times_leverage() {
    let mut desk = Desk::new();
    desk.lock('A', USD, "600");
    desk.lock('Z', USD, "1000000");
    for (short, collateral, entry) in
        [('B', "100000", "104"), ('C', "1000", "101"), ('D', "1000", "90")]
    {
        desk.lock(short, USD, collateral);
        desk.mark(entry);
        desk.cross('Z', short, "60");
    }
    desk.mark("100");
    desk.cross('A', 'Z', "100");
    desk.mark("95");
    assert_eq!(['B', 'C', 'D'].map(|short| desk.position(short)), ["-20", "0", "-60"].map(n));
}

#[test]
fn a_counterparty_gives_up_no_more_than_the_move_gave_it() {
    let mut desk = Desk::long(USD, "6000", "1000");
    desk.lock('C', USD, "100000");
    desk.mark("98");
    desk.cross('B', 'C', "1000");
    desk.cross_in(SOL, 'B', 'C', "1");
    desk.mark("80");
    assert_eq!(desk.margin('C').cash, n("4000"), "a gain of 18,000 bears a shortfall of 14,000");

    // What a fall in collateral leaves unpaid is no market's loss, so the fund bears it.
    let mut desk = Desk::long(USD, "6000", "1000");
    desk.fund_pool(USD, "9000");
    desk.lock('C', USD, "100000");
    desk.lock('A', ETH, "10");
    desk.mark("85");
    desk.cross('B', 'C', "1000");
    desk.prices[1] = n("1");
    desk.confirm_prices();
    assert_eq!(desk.position('A'), n("0"));
    assert_eq!((desk.margin('A').cash, desk.margin('C').cash), (n("-8990.25"), n("0")));
    assert_eq!(desk.risk().fund_value, n("10"));
}

#[test]
fn a_hedged_counterparty_that_pays_last_is_closed_where_it_runs_out_in_turn() {
    let mut desk = Desk::new();
    desk.lock('A', USD, "6000");
    desk.lock('C', USD, "11000");
    desk.lock('B', USD, "1000000");
    desk.cross('A', 'C', "1000");
    desk.cross_in(SOL, 'C', 'B', "1000");
    desk.marks = vec![n("80"), n("80")];
    desk.tick();
    let closed = |price| (FillKind::Deleverage, n("1000"), n(price));
    assert_eq!(desk.trades(), [closed("94"), closed("83")]);
    assert_eq!((desk.claimed('C'), desk.risk().fund_value), (n("0"), n("0")));
}

/// A thousand traders are each long 10 at 100 against `B`, with 100 locked.
fn crowd(asset: AssetId) -> Desk {
    crowd_of(1_000, asset)
}

fn crowd_of(traders: usize, asset: AssetId) -> Desk {
    let mut desk = Desk::new();
    desk.shadow = None;
    let crowd = ('\u{1000}'..).take(traders).map(key);
    for trader in crowd.clone() {
        desk.queue_lock(trader, asset, n("100"), DAY);
    }
    desk.lock('B', USD, "10000000");
    desk.lock('C', USD, "10000000");
    desk.place('B', limit(Sell, &(10 * traders).to_string(), "100")).unwrap();
    desk.block_after(PACE, crowd.map(|trader| (trader, place(market_order(Buy, "10")))).collect());
    desk
}

#[test]
fn a_thousand_accounts_may_wait_for_the_book_and_no_more() {
    for (locked, breaches, positions) in [("1000", 1_000, 1_003), ("100", 1_001, 1_002)] {
        let mut desk = crowd(USD);
        desk.lock('A', USD, locked);
        desk.cross('A', 'C', "10");
        desk.mark("92.75");
        desk.finish_work();
        let risk = desk.risk();
        assert_eq!((risk.breaches, risk.in_breach, risk.positions), (breaches, 1_000, positions));
        desk.mark("92.7");
        desk.finish_work();
        desk.block_after(Span::millis(500), vec![]);
        desk.finish_work();
        assert_eq!(desk.risk().seizures, breaches + 1_000, "what they owe since is seized too");
    }
}

#[test]
fn accounts_that_a_grace_excuses_take_nobodys_wait_for_the_book() {
    let mut desk = crowd(ALT);
    desk.lock_for('A', USD, "100", Span(2 * DAY.0));
    ['B', 'C']
        .into_iter()
        .for_each(|name| _ = desk.lock_for(name, USD, "1000000", Span(2 * DAY.0)));
    desk.cross_in(SOL, 'A', 'C', "10");
    desk.set_link(ALT, false);
    desk.block_after(Span(DAY.0 - minutes(25).0), vec![]);
    desk.wait(Span::seconds(32));
    desk.marks[SOL.index()] = n("92.75");
    desk.tick();
    desk.finish_work();
    assert_eq!((desk.account('A').positions.len(), desk.risk().breaches), (1, 1_001));
    assert_eq!(desk.risk().in_breach, 1);
    desk.wait(minutes(15));
    desk.finish_work();
    assert_eq!(desk.account('\u{1000}').positions, [], "the excuse ends with the grace");
}

#[test]
fn hourly_settlement_seizes_every_debt_over_several_blocks() {
    let mut desk = crowd(USD);
    desk.allowance = 256;
    desk.mark("99");
    desk.wait(minutes(59));
    assert_eq!(desk.risk().seizures, 0);
    desk.wait(minutes(1));
    assert!(desk.finish_work() > 1);
    // Each owes 10, and an eighth of 0.01% of 990 in funding.
    assert_eq!(
        (desk.risk().seizures, desk.risk().assets[0].seizures_in_flight),
        (1_000, n("10012.377"))
    );
}

#[test]
fn gains_that_rest_on_a_stale_link_are_not_paid_in_full_from_the_others() {
    let mut desk = crowd(USD2);
    desk.fund_pool(USD, "5000");
    desk.mark("99");
    desk.cross('B', 'C', "10000");
    desk.set_link(USD2, false);
    assert_eq!(
        code(desk.block_after(Span(1), vec![(key('B'), payout("1000"))]).remove(0)),
        "link_stale"
    );
    desk.finish_work();
    assert_eq!((desk.risk().fund_value, desk.risk().deficit), (n("5000"), n("5000")));
    assert_eq!(desk.payout('B', USD, "1000", "0"), Err(Refusal::CutTooLarge { cut: n("0.5") }));
    assert_eq!(desk.margin('B').free, n("9805000"), "a gain of 10,000 counts at a half");

    // Until the survey has been round again, a move counts at its worst.
    desk.marks[0] = n("99.5");
    desk.block_after(PACE, vec![]);
    assert_eq!(desk.risk().deficit, n("0"));
    desk.block_after(Span::millis(99), vec![]);
    desk.marks[0] = n("98");
    desk.block_after(Span::millis(1), vec![]);
    assert!(desk.risk().deficit >= n("15000"));
    desk.wait(Span::seconds(4));
    assert_eq!(desk.risk().deficit, n("15000"));

    desk.set_link(USD2, true);
    assert_eq!(desk.payout('B', USD, "1000", "0").unwrap().amount, n("1000"));
}

fn payout(value: &str) -> Action {
    Action::Payout { asset: USD, value: n(value), cut_max: Rate::ONE }
}

#[test]
fn one_small_dead_ledger_does_not_freeze_payouts() {
    let mut desk = Desk::long(USD2, "1000", "100");
    desk.fund_pool(USD, "5000");
    desk.lock('C', USD, "100000");
    desk.mark("99");
    desk.cross('B', 'C', "100");
    desk.set_link(USD2, false);
    assert_eq!(desk.payout('B', USD, "100", "0").unwrap().cut, n("0"));
    assert_eq!(code(desk.payout('B', USD2, "1", "0")), "link_stale");
}

#[test]
fn a_payout_must_leave_a_tenth_of_notional() {
    let mut desk = Desk::long(USD, "1000", "100");
    desk.fund_pool(USD, "5000");
    desk.mark("120");
    desk.cross('B', 'A', "100");
    desk.cross('A', 'B', "200");
    let refusal = Refusal::MarginShort { needed: n("2400"), available: n("2399") };
    assert_eq!(desk.payout('A', USD, "581", "0"), Err(refusal));
    assert_eq!(desk.payout('A', USD, "580", "0").unwrap().amount, n("580"));
}

#[test]
fn a_crowd_in_breach_is_found_over_several_blocks_and_can_add_no_risk_meanwhile() {
    let mut desk = crowd(USD);
    (desk.marks[0], desk.allowance) = (n("92.75"), 1);
    let last = key(char::from_u32(0x1000 + 999).unwrap());
    assert_eq!(code(placed(desk.run_as(last, place(limit(Buy, "1", "90"))))), "margin_short");
    assert_eq!(desk.risk().breaches, 572);
    desk.allowance = Block::ALLOWANCE_USUAL;
    desk.finish_work();
    assert_eq!(desk.risk().breaches, 1_000);
}
