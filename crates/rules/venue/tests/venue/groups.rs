//! Groups of orders: cancelling one, its own switch, and market maker protection.

use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::orders::traders;
use crate::stops::{reducing, stop};

pub const GROUP: GroupId = GroupId(1);

pub fn in_group(group: u8, order: NewOrder) -> Instruction {
    Instruction::place(order, OrderOptions { group: Some(GroupId(group)), ..Default::default() })
}

pub fn quote(market: MarketId, side: Side, price: &str) -> Instruction {
    in_group(GROUP.0, NewOrder { market, ..limit(side, "1", price) })
}

pub fn taker(market: MarketId, side: Side, size: &str) -> Instruction {
    Instruction::Place { order: NewOrder { market, ..market_order(side, size) } }
}

pub fn protect(gross_max: &str, net_max: Option<&str>, freeze: Option<Span>) -> Instruction {
    let (window, gross_max, net_max) = (Span::seconds(1), n(gross_max), net_max.map(n));
    let protection = Some(Protection { window, gross_max, net_max, freeze });
    Instruction::ProtectGroup { group: GROUP, protection }
}

/// The group of each of A's open orders.
pub fn groups(desk: &Desk) -> Vec<Option<u8>> {
    let Account { orders, order_options, .. } = desk.account('A');
    let group = |id| order_options.iter().find(|it| it.order == id)?.options.group;
    orders.iter().map(|it| group(it.id).map(|group| group.0)).collect()
}

fn with_three_orders() -> Desk {
    let (mut desk, order) = (traders(), limit(Buy, "1", "98"));
    let orders = [quote(BTC, Buy, "100"), in_group(2, order), Instruction::Place { order }];
    desk.run('A', trade(orders)).unwrap();
    desk
}

#[test]
fn replacing_a_groups_quotes_leaves_other_orders_and_no_gap() {
    let mut desk = with_three_orders();
    let replace = trade([Instruction::CancelGroup { group: GROUP }, quote(BTC, Buy, "99.5")]);
    desk.block_after(PACE, vec![(key('B'), trade([taker(BTC, Sell, "1")])), (key('A'), replace)]);
    assert_eq!(desk.trades(), [(FillKind::Order, n("1"), n("99.5"))]);
    assert_eq!(groups(&desk), [Some(2), None]);
}

#[test]
fn revoking_an_agent_cancels_the_groups_that_it_is_using() {
    let (mut desk, order) = (with_three_orders(), limit(Buy, "1", "98"));
    let agent = SecretKey::from_phrase("agent").public();
    let approve = |life| Action::ApproveAgent { agent, life };
    desk.run('A', approve(Some(Span::hours(1)))).unwrap();
    let instructions = [1, 2, 3].map(|group| in_group(group, order)).to_vec();
    desk.run_as(agent, Action::Trade { account: Some(key('A')), instructions }).unwrap();
    let replace = [Instruction::CancelGroup { group: GroupId(2) }, in_group(2, order)];
    desk.run('A', trade(replace)).unwrap();
    desk.run('A', approve(Some(Span::hours(2)))).unwrap();
    assert_eq!(groups(&desk), [Some(1), None, Some(1), Some(3), Some(2)]);

    desk.venue = reload(&desk.venue);
    desk.run('A', approve(None)).unwrap();
    desk.finish_work();
    assert_eq!(groups(&desk), [None, Some(2)]);
}

#[test]
fn a_groups_switch_is_not_kept_alive_by_anothers() {
    let mut desk = with_three_orders();
    let arm =
        |group| Instruction::GroupSwitch { group: GroupId(group), after: Some(Span::seconds(5)) };
    desk.run('A', trade([arm(1), arm(2)])).unwrap();
    desk.wait(Span::seconds(3));
    desk.run('A', trade([arm(2)])).unwrap();
    desk.wait(Span::seconds(3));
    assert_eq!(groups(&desk), [Some(2), None]);
    desk.downtime = Downtime::Unknown;
    desk.tick();
    assert_eq!((groups(&desk), desk.account('A').groups), (vec![None], vec![]));
}

#[test]
fn a_large_group_stops_filling_at_once_and_is_removed_within_the_allowance() {
    let mut desk = traders();
    (0..5).for_each(|_| _ = desk.run('A', trade([quote(BTC, Buy, "100"); 100])).unwrap());
    desk.allowance = 20;
    let results = vec![InstructionResult::Cancelled { orders: 500 }];
    let outcome = desk.run('A', trade([Instruction::CancelGroup { group: GROUP }]));
    assert_eq!(outcome, Ok(Done::Traded { results }));
    assert!((380..=400).contains(&groups(&desk).len()));
    desk.instruct('A', quote(BTC, Buy, "99.5")).unwrap();
    desk.instruct('B', taker(BTC, Sell, "2")).unwrap();
    assert_eq!(desk.trades(), [(FillKind::Order, n("1"), n("99.5"))]);
    assert_eq!(desk.book(BTC).bids, []);
    desk.finish_work();
    assert_eq!(groups(&desk), []);
}

#[test]
fn one_command_that_sweeps_every_market_stops_at_the_limit() {
    let mut desk = traders();
    let quotes = [BTC, SOL].into_iter().flat_map(|market| [quote(market, Buy, "100"); 4]);
    desk.run('A', trade([protect("500", None, None)].into_iter().chain(quotes))).unwrap();
    let sweep = trade([taker(BTC, Sell, "4"), taker(SOL, Sell, "4")]);
    let in_flight = trade([quote(SOL, Buy, "100")]);
    let outcomes = desk.block_after(PACE, vec![(key('B'), sweep), (key('A'), in_flight)]);
    assert_eq!((desk.trades().len(), groups(&desk)), (5, vec![]));
    assert_eq!(code(placed(outcomes[1].clone())), "group_frozen");

    desk.wait(Span::seconds(10));
    assert!(desk.account('A').groups[0].frozen);
    assert_eq!(code(desk.instruct('A', quote(BTC, Buy, "100"))), "group_frozen");
    desk.run('A', trade([protect("500", None, None), quote(BTC, Buy, "100")])).unwrap();
    assert_eq!(groups(&desk), [Some(1)]);
}

#[test]
fn the_net_limit_lets_sides_offset_within_a_window_and_a_freeze_ends_by_itself() {
    let mut desk = traders();
    let quotes = [[quote(BTC, Buy, "99.5"); 9], [quote(BTC, Sell, "100.5"); 9]].concat();
    desk.run('A', trade([protect("10000", Some("250"), Some(Span::seconds(2)))])).unwrap();
    desk.run('A', trade(quotes)).unwrap();
    desk.run('B', trade([Sell, Buy, Sell].map(|side| taker(BTC, side, "2")))).unwrap();
    desk.wait(Span::seconds(1));
    assert_eq!(groups(&desk).len(), 12);
    desk.instruct('B', taker(BTC, Sell, "5")).unwrap();
    assert_eq!((desk.trades().len(), groups(&desk)), (3, vec![]));
    assert_eq!(code(desk.instruct('A', quote(BTC, Buy, "99"))), "group_frozen");
    desk.wait(Span::seconds(2));
    desk.instruct('A', quote(BTC, Buy, "99")).unwrap();
}

#[test]
fn a_group_takes_no_stop_loss_and_an_account_has_only_so_many() {
    let (mut desk, bid) = (traders(), limit(Buy, "1", "99"));
    let stop_loss = stop("90", reducing(market_order(Sell, "1")));
    let too_soon = Instruction::GroupSwitch { group: GROUP, after: Some(Span::seconds(1)) };
    let no_freeze = protect("1", None, Some(Span(0)));
    for instruction in [in_group(1, stop_loss), too_soon, protect("0", None, None), no_freeze] {
        assert_eq!(code(desk.instruct('A', instruction)), "invalid");
    }
    desk.run('A', trade((0..32).map(|group| in_group(group, bid)))).unwrap();
    assert_eq!(code(desk.instruct('A', in_group(255, bid))), "past_limit");
    desk.run('A', trade([Instruction::CancelGroup { group: GROUP }])).unwrap();
    desk.instruct('A', in_group(255, bid)).unwrap();
}

#[test]
fn groups_need_a_deposit_and_do_not_outlast_it() {
    let mut desk = Desk::new();
    let lien = desk.lock('A', USD, "1");
    let arm = |group| Instruction::GroupSwitch { group: GroupId(group), after: Some(DAY) };
    desk.run('A', trade((0..32).map(arm).chain([protect("500", None, None)]))).unwrap();
    assert_eq!(desk.account('A').groups.len(), 6);
    assert_eq!(code(desk.instruct('A', arm(6))), "margin_short");

    desk.release('A', lien, Some("0.5")).unwrap();
    desk.instruct('A', arm(5)).unwrap();
    desk.instruct('A', Instruction::GroupSwitch { group: GroupId(6), after: None }).unwrap();
    desk.release('A', lien, Some("0.4")).unwrap();
    assert_eq!(desk.account('A').groups.len(), 1);
}

#[test]
fn a_large_cancelled_group_keeps_no_taker_from_the_makers_behind_it() {
    let mut desk = traders();
    for _ in 0..15 {
        desk.run('A', trade([in_group(GROUP.0, limit(Buy, "0.1", "100")); 100])).unwrap();
    }
    desk.place('B', limit(Buy, "1", "100")).unwrap();
    desk.allowance = 1;
    desk.run('A', trade([Instruction::CancelGroup { group: GROUP }])).unwrap();
    assert_eq!(code(desk.place('C', market_order(Sell, "1"))), "ok", "the taker was shut out");
}

#[test]
fn nor_do_thousands_of_orders_that_expire_together() {
    let mut desk = traders();
    let expires_at = Some(desk.now.after(Span::seconds(10)));
    let options = OrderOptions { expires_at, ..OrderOptions::default() };
    for _ in 0..15 {
        desk.run('A', trade([Instruction::place(limit(Buy, "0.1", "100"), options); 100])).unwrap();
    }
    desk.place('B', limit(Buy, "1", "100")).unwrap();
    desk.allowance = 1;
    desk.wait(Span::seconds(10));
    assert!(desk.risk().open_orders > 1_100);
    assert_eq!(code(desk.place('C', market_order(Sell, "1"))), "ok", "the taker was shut out");
    (desk.venue, desk.allowance) = (reload(&desk.venue), 1_000);
    desk.finish_work();
    assert_eq!((desk.book(BTC).bids, desk.risk().open_orders), (vec![], 0));
}
