//! Each kind of order, and each reason to refuse one.

mod authorisation;
mod entries;
mod fired_switches;
mod group_endings;
mod mixed;
mod revoked_agents;
mod traffic;

use tidewater_venue::{ACCOUNT_ORDERS_MAX, AGENTS_MAX};
use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;

/// `A` has 9,800 of credit, and `B` and `C` are rich.
pub fn traders() -> Desk {
    let mut desk = Desk::new();
    desk.lock('A', USD, "10000");
    desk.lock('B', USD, "10000000");
    desk.lock('C', USD, "10000000");
    desk
}

fn of_kind(side: Side, size: &str, kind: OrderKind) -> NewOrder {
    NewOrder::new(BTC, side, n(size), kind)
}

pub fn amend(order: OrderId, size: &str, price: &str) -> Instruction {
    Instruction::Amend { order: OrderRef::Id(order), price: n(price), size: n(size) }
}

#[test]
fn each_kind_meets_the_book_in_its_own_way() {
    let mut desk = traders();
    for price in ["101", "102", "104"] {
        desk.place('B', limit(Sell, "1", price)).unwrap();
    }
    let sizes = |placed: Result<Placed, Refusal>| placed.map(|(_, filled, open)| (filled, open));
    let attempt = |kind| sizes(desk.clone().place('A', of_kind(Buy, "3", kind)));
    assert_eq!(attempt(OrderKind::Limit { price: n("102") }), Ok((n("2"), n("1"))));
    assert_eq!(attempt(OrderKind::ImmediateOrCancel { price: n("102") }), Ok((n("2"), n("0"))));
    assert_eq!(
        attempt(OrderKind::ImmediateOrCancel { price: n("100") }),
        Err(Refusal::NoLiquidity)
    );
    assert_eq!(attempt(OrderKind::PostOnly { price: n("101") }), Err(Refusal::WouldCross));
    assert_eq!(attempt(OrderKind::PostOnly { price: n("100.99") }), Ok((n("0"), n("3"))));
    assert_eq!(attempt(OrderKind::Market { slippage: n("0.01") }), Ok((n("1"), n("0"))));
    assert_eq!(attempt(OrderKind::Market { slippage: n("1") }), Ok((n("3"), n("0"))));
}

#[test]
fn an_order_that_is_refused_leaves_its_accounts_resting_order_open() {
    let mut desk = traders();
    desk.place('A', limit(Sell, "1", "101")).unwrap();
    desk.place('B', limit(Sell, "1", "102")).unwrap();
    let before = desk.account('A').orders;
    let immediate = |price| of_kind(Buy, "1", OrderKind::ImmediateOrCancel { price: n(price) });
    let quote = of_kind(Buy, "1", OrderKind::PostOnly { price: n("102") });
    for (order, refusal) in [(immediate("101"), "no_liquidity"), (quote, "would_cross")] {
        assert_eq!(code(desk.place('A', order)), refusal);
        assert_eq!(desk.account('A').orders, before);
    }
    assert_eq!(desk.place('A', immediate("102")).unwrap().1, n("1"));
    assert_eq!(desk.order_changes('A'), [OrderChange::SelfTrade]);
}

#[test]
fn more_own_orders_in_the_way_than_one_order_can_cancel_are_no_reason_to_retry() {
    let mut desk = traders();
    let asks = trade([Instruction::Place { order: limit(Sell, "1", "101") }; 100]);
    desk.block_after(PACE, vec![(key('B'), asks); 10]);
    desk.place('A', limit(Sell, "1", "102")).unwrap();
    assert_eq!(code(desk.place('B', limit(Buy, "1", "102"))), "past_limit");
    assert_eq!(desk.account('B').orders.len(), 1_000);
    desk.place('B', limit(Buy, "1", "101")).unwrap();
    assert_eq!(desk.account('B').orders.len(), 1);
}

#[test]
fn a_batch_gives_each_item_its_own_result() {
    let mut desk = traders();
    let named = NewOrder { client_id: Some(ClientOrderId([7; 16])), ..limit(Buy, "1", "99") };
    let cancel = Instruction::Cancel { order: OrderRef::ClientId(ClientOrderId([7; 16])) };
    let orders = [
        named,
        named,
        limit(Buy, "1", "99.001"),
        limit(Buy, "1.0001", "99"),
        limit(Buy, "0.1", "99"),
        limit(Buy, "0", "99"),
        limit(Buy, "1", "105.01"),
        limit(Sell, "1", "94.99"),
        limit(Buy, "2000", "100"),
        NewOrder { market: MarketId(9), ..limit(Buy, "1", "99") },
        NewOrder { reduce_only: true, ..limit(Buy, "1", "99") },
        of_kind(Buy, "1", OrderKind::Market { slippage: n("-0.1") }),
    ];
    let batch =
        trade(orders.map(|order| Instruction::Place { order }).into_iter().chain([cancel, cancel]));
    let Ok(Done::Traded { results }) = desk.run('A', batch) else { panic!() };
    let code = |result: &InstructionResult| match result {
        InstructionResult::Refused { refusal } => refusal.code(),
        _ => "ok",
    };
    assert_eq!(
        results.iter().map(code).collect::<Vec<_>>().join(" "),
        "ok client_id_in_use off_tick off_lot order_too_small out_of_range outside_band outside_band \
         margin_short unknown_market nothing_to_reduce out_of_range ok unknown_order"
    );
}

#[test]
fn resting_orders_reserve_margin_for_the_worse_side_with_fees_and_loss() {
    let mut desk = Desk::with(|it| it.markets[0].taker_fee = n("0.001"));
    desk.lock('A', USD, "10000");
    desk.place('A', limit(Buy, "100", "102")).unwrap();
    assert_eq!(desk.margin('A').initial, n("710.2"), "500 + a loss of 200 + 10.2 in fees");
    desk.place('A', limit(Sell, "100", "103")).unwrap();
    assert_eq!(desk.margin('A').initial, n("710.2"));
    desk.place('A', limit(Sell, "100", "103")).unwrap();
    assert_eq!(desk.margin('A').initial, n("1020.6"));
    let refusal = Refusal::MarginShort { needed: n("10206"), available: n("9800") };
    assert_eq!(desk.place('A', limit(Sell, "1800", "103")), Err(refusal));
    desk.run('A', trade([Instruction::CancelAll { market: None }])).unwrap();
    assert_eq!(desk.margin('A').free, n("9800"));
}

#[test]
fn only_a_smaller_size_keeps_its_place_in_the_queue() {
    for (size, price, first) in [("5", "100", 'A'), ("11", "100", 'B'), ("10", "99.99", 'A')] {
        let mut desk = traders();
        let (id, ..) = desk.place('A', limit(Sell, "10", "100")).unwrap();
        desk.place('B', limit(Sell, "10", "100")).unwrap();
        assert_eq!(desk.instruct('A', amend(id, size, price)), Ok((id, n("0"), n(size))));
        desk.place('C', market_order(Buy, "1")).unwrap();
        assert_eq!(desk.position(first), n("-1"));
    }
}

#[test]
fn an_amendment_may_cross_and_a_refused_one_changes_nothing() {
    let mut desk = traders();
    let (id, ..) = desk.place('A', limit(Buy, "1900", "99")).unwrap();
    desk.place('B', limit(Sell, "4", "100")).unwrap();
    let before = desk.account('A');
    assert_eq!(code(desk.instruct('A', amend(id, "2000", "99"))), "margin_short");
    assert_eq!(desk.instruct('B', amend(id, "1", "99")), Err(Refusal::UnknownOrder));
    assert_eq!(desk.account('A'), before);
    assert_eq!(desk.instruct('A', amend(id, "1950", "100")), Ok((id, n("4"), n("1946"))));
}

#[test]
fn cancel_all_takes_one_market_or_every_one() {
    let mut desk = traders();
    for market in [BTC, SOL, SOL] {
        desk.place('A', NewOrder { market, ..limit(Buy, "1", "99") }).unwrap();
    }
    let mut cancel = |market| desk.run('A', trade([Instruction::CancelAll { market }]));
    let cancelled =
        |orders| Ok(Done::Traded { results: vec![InstructionResult::Cancelled { orders }] });
    assert_eq!(cancel(Some(SOL)), cancelled(2));
    assert_eq!(cancel(None), cancelled(1));
    assert_eq!(code(placed(cancel(Some(MarketId(9))))), "unknown_market");
}

#[test]
fn stops_and_take_profits_fire_on_the_mark() {
    let (stop, profit) = (|mark| Trigger::Stop { mark }, |mark| Trigger::TakeProfit { mark });
    let cases = [
        (Sell, stop(n("98")), "98.01", "98"),
        (Buy, stop(n("102")), "101.99", "102"),
        (Sell, profit(n("102")), "101.99", "102"),
        (Buy, profit(n("98")), "98.01", "98"),
    ];
    for (side, trigger, short_of_it, reached) in cases {
        let mut desk = traders();
        desk.place('B', limit(side.opposite(), "5", reached)).unwrap();
        desk.place('A', NewOrder { trigger: Some(trigger), ..market_order(side, "5") }).unwrap();
        desk.mark(short_of_it);
        assert_eq!((desk.position('A'), desk.margin('A').initial), (n("0"), n("0")));
        desk.mark(reached);
        assert_eq!(desk.order_changes('A'), [OrderChange::Triggered]);
        assert_eq!(desk.position('A'), side.signed(n("5")));
    }
}

#[test]
fn a_triggered_order_that_has_no_margin_says_so() {
    let mut desk = traders();
    let trigger = Some(Trigger::Stop { mark: n("101") });
    desk.place('A', NewOrder { trigger, ..limit(Buy, "5000", "101") }).unwrap();
    desk.mark("101");
    assert_eq!(desk.order_changes('A'), [OrderChange::MarginShort]);
}

#[test]
fn makers_that_fail_at_the_fill_are_cancelled_and_matching_goes_on() {
    let mut desk = traders();
    desk.lock('D', ALT, "1000");
    desk.lock('E', USD2, "1000");
    for (maker, price) in [('A', "95"), ('D', "100"), ('E', "100"), ('B', "101")] {
        desk.place(maker, limit(Sell, "100", price)).unwrap();
    }
    desk.set_link(USD2, false);
    desk.wait(Span::seconds(4));
    (desk.marks[0], desk.prices[2]) = (n("101"), n("0.5"));
    desk.place('C', market_order(Buy, "100")).unwrap();
    let changes = ['A', 'D', 'E', 'B'].map(|maker| desk.order_changes(maker)[0]);
    use OrderChange::*;
    assert_eq!(changes, [OutsideBand, MarginShort, LinkStale, Filled]);
}

#[test]
fn a_stale_link_bars_new_risk_but_not_cancels_or_reducing() {
    let mut desk = Desk::long(USD2, "10000", "100");
    let (resting, ..) = desk.place('A', limit(Buy, "1", "90")).unwrap();
    desk.set_link(USD2, false);
    assert_eq!(
        desk.place('A', limit(Buy, "1", "90")),
        Err(Refusal::LinkStale { ledger: LedgerId(4) })
    );
    desk.instruct('A', Instruction::Cancel { order: OrderRef::Id(resting) }).unwrap();
    desk.place('B', limit(Buy, "200", "99")).unwrap();
    assert_eq!(code(desk.place('A', market_order(Sell, "201"))), "link_stale");
    assert_eq!(desk.place('A', market_order(Sell, "100")).unwrap().1, n("100"));
}

#[test]
fn below_initial_margin_a_fill_may_not_worsen_the_ratio_to_maintenance() {
    let mut desk = Desk::long(USD, "5200", "1000");
    desk.mark("98");
    desk.place('B', limit(Buy, "10", "94")).unwrap();
    assert_eq!(code(desk.place('A', market_order(Sell, "10"))), "margin_short");
    desk.place('B', limit(Buy, "10", "95")).unwrap();
    assert_eq!(desk.place('A', market_order(Sell, "10")).unwrap().1, n("10"));
}

#[test]
fn a_dust_position_can_be_closed_below_the_minimum() {
    let mut desk = Desk::long(USD, "1000", "0.1");
    desk.mark("50");
    desk.place('B', limit(Buy, "1", "50")).unwrap();
    assert_eq!(code(desk.place('A', market_order(Sell, "0.05"))), "order_too_small");
    assert_eq!(desk.place('A', market_order(Sell, "0.1")).unwrap().1, n("0.1"));
}

#[test]
fn open_interest_stops_at_its_cap_but_can_change_hands() {
    let mut desk = Desk::with(|it| it.markets[0].open_interest_cap = n("100"))
        .with_long(USD, "1000", "100", DAY);
    desk.lock('C', USD, "1000");
    desk.place('C', limit(Buy, "1", "100")).unwrap();
    assert_eq!(desk.place('B', limit(Sell, "1", "100")), Err(Refusal::OpenInterestCap));
    assert_eq!(desk.place('A', limit(Sell, "1", "100")).unwrap().1, n("1"));
}

#[test]
fn old_prices_stop_orders_and_liquidations_until_new_ones_come() {
    let mut desk = Desk::long(USD, "10000", "100");
    let (resting, ..) = desk.place('A', limit(Buy, "1", "90")).unwrap();
    let (lien, idle) = (desk.account('A').claims[0].lien, desk.lock('C', USD, "100"));
    desk.reporting = false;
    desk.wait(Span::millis(9_900));
    desk.place('A', limit(Buy, "1", "90")).unwrap();
    assert_eq!(desk.place('A', limit(Buy, "1", "90")), Err(Refusal::PricesStale));
    assert_eq!(desk.release('A', lien, Some("1")), Err(Refusal::PricesStale));
    assert_eq!(desk.payout('A', USD, "1", "0"), Err(Refusal::PricesStale));
    assert_eq!(desk.release('C', idle, None), Ok(n("100")));
    desk.instruct('A', Instruction::Cancel { order: OrderRef::Id(resting) }).unwrap();
    desk.reporting = true;
    desk.place('A', limit(Buy, "1", "90")).unwrap();
}

#[test]
fn prices_move_at_most_once_a_pace_and_do_not_outlive_a_restart() {
    let mut desk = Desk::new();
    desk.mark("101");
    desk.marks[0] = n("102");
    desk.block_after(Span::millis(99), vec![]);
    assert_eq!(desk.listings().markets[0].mark, Some(n("101")));
    desk.reporting = false;
    desk.block_after(Span::millis(1), vec![]);
    assert_eq!(desk.listings().markets[0].mark, Some(n("102")));
    desk.block_after(Span::seconds(3), vec![]);
    assert!(!desk.listings().markets[0].fresh);
}

#[test]
fn a_dead_mans_switch_voids_every_order_at_once_however_many() {
    let mut desk = traders();
    let batch = trade([Instruction::Place { order: limit(Sell, "1", "100") }; 100]);
    desk.block_after(PACE, vec![(key('B'), batch); 20]);
    let switch = |after| Action::DeadMansSwitch { account: None, after };
    assert_eq!(code(desk.run('B', switch(Some(Span::seconds(4))))), "invalid");
    desk.run('B', switch(Some(Span::seconds(5)))).unwrap();
    desk.wait(Span::seconds(4));
    desk.run('B', switch(Some(Span::seconds(5)))).unwrap();
    desk.wait(Span::millis(4_900));
    assert_eq!(desk.account('B').orders.len(), 2_000);

    let block = vec![(key('B'), switch(None)), (key('B'), place(limit(Sell, "1", "101")))];
    let (newer, ..) = placed(desk.block_after(PACE, block).remove(1)).unwrap();
    assert!(desk.risk().open_orders > 900, "one block removes only so many");
    assert_eq!(code(desk.place('A', limit(Buy, "1", "100"))), "ok");
    assert_eq!(desk.trades(), []);
    desk.finish_work();
    assert_eq!(desk.account('B').orders.iter().map(|it| it.id).collect::<Vec<_>>(), [newer]);
}

#[test]
fn an_agent_trades_until_it_expires_and_moves_no_collateral() {
    let mut desk = traders();
    let agent = SecretKey::from_phrase("agent").public();
    let approve = |agent, life| Action::ApproveAgent { agent, life };
    let instructions = vec![Instruction::Place { order: limit(Buy, "1", "99") }];
    let order = Action::Trade { account: Some(key('A')), instructions };
    assert_eq!(desk.run_as(agent, order.clone()), Err(Refusal::NotAllowed));
    desk.run('A', approve(agent, Some(minutes(1)))).unwrap();
    placed(desk.run_as(agent, order.clone())).unwrap();
    assert_eq!(desk.account('A').orders.len(), 1);

    let lien = desk.account('A').claims[0].lien;
    assert_eq!(code(desk.run_as(agent, Action::Release { lien, amount: None })), "unknown_lien");
    let mut revoked = desk.clone();
    revoked.run('A', approve(agent, None)).unwrap();
    assert_eq!(revoked.run_as(agent, order.clone()), Err(Refusal::NotAllowed));
    desk.wait(minutes(1));
    assert_eq!(desk.run_as(agent, order), Err(Refusal::NotAllowed));

    let mut another = |number: usize| {
        code(
            desk.run('A', approve(SecretKey::from_phrase(&number.to_string()).public(), Some(DAY))),
        )
    };
    assert!((0..AGENTS_MAX).all(|number| another(number) == "ok"));
    assert_eq!(another(AGENTS_MAX), "past_limit");
}

#[test]
fn an_account_may_have_a_hundred_thousand_orders_and_no_more() {
    let mut desk = traders();
    desk.shadow = None;
    let batch = trade([Instruction::Place { order: limit(Buy, "1", "90") }; 100]);
    desk.block_after(PACE, vec![(key('B'), batch); ACCOUNT_ORDERS_MAX / 100]);
    assert_eq!(desk.risk().open_orders, 100_000);
    assert_eq!(code(desk.place('B', limit(Buy, "1", "90"))), "past_limit");
    desk.mark("90");
    assert_eq!(desk.place('C', market_order(Sell, "20000")).unwrap().1, n("1000"));
    assert_eq!(desk.order_changes('C'), [OrderChange::MatchLimit]);
}

#[test]
fn a_preview_shows_margin_and_liquidation_price_and_changes_nothing() {
    let mut desk = traders();
    desk.place('B', limit(Sell, "1000", "100")).unwrap();
    let state = encode(&desk.venue);
    let preview = |action| match desk.query(Query::Preview { account: key('A'), action })? {
        View::Preview(preview) => Ok::<_, Refusal>(preview),
        other => panic!("{other:?}"),
    };
    let bought = preview(place(market_order(Buy, "1000"))).unwrap();
    assert_eq!((bought.before.margin.free, bought.after.margin.free), (n("9800"), n("4800")));
    assert_eq!(bought.after.positions[0].liquidation_price, Some(n("92.989691")));
    let payout = preview(Action::Payout { asset: USD, value: n("1"), cut_max: n("0") }).unwrap();
    assert_eq!(payout.refusal.map(|it| it.code()), Some("cash_short"));
    assert_eq!(code(preview(desk.report())), "invalid");
    assert_eq!(encode(&desk.venue), state);

    desk.place('A', market_order(Buy, "1000")).unwrap();
    assert_eq!(desk.account('A'), bought.after);
}

#[test]
fn a_switch_is_at_most_366_days_ahead() {
    let mut desk = traders();
    let mut set = |after| code(desk.run('A', Action::DeadMansSwitch { account: None, after }));
    let year = Span::hours(366 * 24);
    assert_eq!(
        [year, Span(year.0 + 1), Span(u64::MAX)].map(|it| set(Some(it))),
        ["ok", "invalid", "invalid"]
    );
    assert_eq!(desk.account('A').cancel_at, Some(Stamp(desk.now.0 + year.0 - 2 * PACE.0)));
}

#[test]
fn each_fill_names_its_trade_and_its_owners_id_for_the_order() {
    let mut desk = traders();
    let named = |id, order| NewOrder { client_id: Some(ClientOrderId([id; 16])), ..order };
    desk.place('B', named(1, limit(Sell, "1", "100"))).unwrap();
    desk.place('C', limit(Sell, "1", "100")).unwrap();
    desk.place('A', named(2, market_order(Buy, "2"))).unwrap();
    let ids = desk.events.iter().filter_map(|event| match event {
        Event::Fill { fill, .. } => Some((fill.trade?.0, fill.client_id.map(|it| it.0[0]))),
        _ => None,
    });
    assert_eq!(Vec::from_iter(ids), [(1, Some(2)), (1, Some(1)), (2, Some(2)), (2, None)]);
    let Ok(View::Trades(trades)) = desk.query(Query::Trades { market: BTC }) else { panic!() };
    assert_eq!(Vec::from_iter(trades.iter().map(|it| it.id)), [Some(TradeId(1)), Some(TradeId(2))]);
}

#[test]
fn a_tick_wider_than_the_band_is_waived_so_that_holders_can_close() {
    let mut desk = Desk::with(|it| it.markets[0].tick = n("5")).with_long(USD, "1000", "3", DAY);
    assert_eq!(desk.place('A', limit(Sell, "3", "101")), Err(Refusal::OffTick { tick: n("5") }));
    for mark in [
        "81", "66", "54", "44", "36", "29", "24", "20", "17", "14", "12", "10", "8.5", "7", "6",
        "5", "4.2",
    ] {
        desk.mark(mark);
    }
    desk.place('A', limit(Sell, "3", "4.200001")).unwrap();
    assert_eq!(desk.place('B', market_order(Buy, "3")).unwrap().1, n("3"));
    assert_eq!((desk.position('A'), desk.margin('A').cash), (n("0"), n("-287.399997")));
}

#[test]
fn every_order_and_agent_needs_a_deposit_and_goes_when_that_does() {
    let mut desk = Desk::new();
    let lien = desk.lock('A', USD, "1");
    let held =
        NewOrder { trigger: Some(Trigger::Stop { mark: n("50") }), ..market_order(Sell, "1") };
    let short = Refusal::MarginShort { needed: n("1.05"), available: n("1") };
    assert!((0..6).all(|_| desk.place('A', held).is_ok()));
    assert_eq!(desk.place('A', held), Err(short.clone()));
    let mut approve = |number: u8| {
        let agent = SecretKey::from_phrase(&number.to_string()).public();
        desk.run('A', Action::ApproveAgent { agent, life: Some(DAY) })
    };
    assert!((0..6).all(|number| approve(number).is_ok()));
    assert_eq!(approve(6), Err(short));

    let held = |desk: &Desk| (desk.account('A').orders.len(), desk.account('A').agents.len());
    desk.release('A', lien, Some("0.55")).unwrap();
    assert_eq!(held(&desk), (6, 6));
    desk.release('A', lien, Some("0.01")).unwrap();
    assert_eq!(held(&desk), (0, 0));
    desk.finish_work();
    assert_eq!(desk.order_changes('A'), [OrderChange::MarginShort; 6]);
    assert_eq!(desk.risk().open_orders, 0);
}

#[test]
fn orders_go_when_the_lien_behind_them_lapses() {
    let mut desk = Desk::new();
    desk.lock_for('A', USD, "100", Span::hours(2));
    let held =
        NewOrder { trigger: Some(Trigger::Stop { mark: n("50") }), ..market_order(Sell, "1") };
    desk.run('A', trade([Instruction::Place { order: held }; 100])).unwrap();
    assert_eq!(desk.risk().open_orders, 100);
    desk.wait(Span::hours(2));
    assert_eq!((desk.risk().open_orders, desk.risk().accounts), (0, 0));
}
