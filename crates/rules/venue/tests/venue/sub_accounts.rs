//! Sub-accounts share a signer and nothing else, except cash that a payout could have taken in full.

use ledger::Rules;
use tidewater_venue::TRANSFERS_PER_HOUR;
use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::usual::*;

fn sub(number: u16) -> Key {
    SubAccount::numbered(number).key(&key('P'))
}

fn open(desk: &mut Desk, account: Key, dollars: &str) {
    desk.queue_lock(account, USD, n(dollars), DAY);
    desk.tick();
}

fn place_for(desk: &mut Desk, account: Key, order: NewOrder) -> Result<Placed, Refusal> {
    placed(desk.run('P', place(order).on_behalf_of(account)))
}

fn send(desk: &mut Desk, to: Key, dollars: &str) -> Outcome {
    desk.run('P', Action::TransferCash { from: key('P'), to, value: n(dollars) })
}

/// `P` has won 9,750, which is in the pool as 10,000 FERRO. Its sub-account 1 is open.
fn winner() -> Desk {
    let mut desk = usual();
    desk.join(&[('P', USD, "100000"), ('L', FERRO, "100000")]);
    open(&mut desk, sub(1), "1000");
    hand_over(&mut desk, 'L', 'P', 9_750);
    settle_up(&mut desk, 'L');
    desk
}

/// `W` seems to have won as much as `P`, at a dead mark, so each gives half of a loss of 2,750.
#[test]
fn a_transfer_leaves_behind_what_a_pending_correction_could_take() {
    let mut desk = winner();
    desk.join(&[('W', USD, "300000"), ('D', USD, "300000")]);
    desk.cross_in(SOL, 'W', 'D', "975");
    desk.report_marks(&["100", "110"]);
    desk.marks.truncate(1);
    desk.wait(Span::seconds(12));
    desk.report_price(FERRO, "0.7");
    let refusal = Refusal::CashShort { needed: n("8375"), available: n("7000") };
    assert_eq!(send(&mut desk, sub(1), "8375"), Err(refusal));
    send(&mut desk, sub(1), "7000").unwrap();
    desk.marks.push(n("100"));
    desk.wait(minutes(2));
    assert_eq!(['P', 'W'].map(|it| desk.account(it).written_down), ["2750", "0"].map(n));
}

#[test]
fn an_isolated_position_loses_only_its_own_collateral() {
    let (mut desk, isolated) = (usual(), SubAccount::isolated(BTC).key(&key('P')));
    desk.fund_pool(USD, "50000");
    desk.join(&[('P', USD, "5000"), ('S', USD, "100000")]);
    open(&mut desk, sub(1), "5000");
    open(&mut desk, isolated, "1500");
    let elsewhere = NewOrder { market: SOL, ..limit(Buy, "1", "100") };
    assert_eq!(code(place_for(&mut desk, isolated, elsewhere)), "invalid");
    desk.place('S', limit(Sell, "100", "100")).unwrap();
    assert_eq!(place_for(&mut desk, isolated, limit(Buy, "100", "100")).unwrap().1, n("100"));

    desk.mark("70");
    desk.finish_work();
    let failed = desk.account_of(isolated);
    assert_eq!((failed.positions.len(), failed.margin.credit), (0, Usd::ZERO));
    assert_eq!([key('P'), sub(1)].map(|it| desk.account_of(it).margin.equity), [n("4900"); 2]);
}

#[test]
fn an_agent_trades_only_for_the_account_that_approved_it() {
    let mut desk = winner();
    open(&mut desk, sub(2), "1000");
    let agent = SecretKey::from_phrase("agent").public();
    desk.run('P', Action::ApproveAgent { agent, life: Some(DAY) }.on_behalf_of(sub(1))).unwrap();
    let bid =
        |account| code(desk.run_as(agent, place(limit(Buy, "1", "99")).on_behalf_of(account)));
    assert_eq!([sub(2), key('P')].map(bid), ["not_allowed"; 2]);
    placed(desk.run_as(agent, place(limit(Buy, "1", "99")).on_behalf_of(sub(1)))).unwrap();

    let lien = desk.account_of(sub(1)).claims[0].lien;
    let release = Action::Release { lien, amount: None }.on_behalf_of(sub(1));
    let transfer = Action::TransferCash { from: key('P'), to: sub(1), value: n("5") };
    assert_eq!([release, transfer].map(|it| code(desk.run_as(agent, it))), ["not_allowed"; 2]);
}

#[test]
fn relatives_do_not_trade_with_each_other() {
    let mut desk = winner();
    desk.place('P', limit(Sell, "1", "100")).unwrap();
    assert_eq!(place_for(&mut desk, sub(1), limit(Buy, "1", "100")).unwrap().1, Size::ZERO);
    assert_eq!(desk.order_changes('P'), [OrderChange::SelfTrade]);
}

fn agent() -> Key {
    SecretKey::from_phrase("agent").public()
}

/// `P` asks 100 and `S` 101, for one each. The agent trades for `accounts`.
fn asks_and_an_agent(accounts: &[Key]) -> Desk {
    let mut desk = usual();
    desk.join(&[('P', USD, "100000"), ('S', USD, "100000")]);
    open(&mut desk, sub(1), "1000");
    for account in accounts {
        let approval = Action::ApproveAgent { agent: agent(), life: Some(DAY) };
        let is_parent = *account == key('P');
        desk.run('P', if is_parent { approval } else { approval.on_behalf_of(*account) }).unwrap();
    }
    desk.place('P', limit(Sell, "1", "100")).unwrap();
    desk.place('S', limit(Sell, "1", "101")).unwrap();
    desk
}

fn by_agent(desk: &mut Desk, instruction: Instruction) -> Result<Placed, Refusal> {
    let instructions = vec![instruction];
    placed(desk.run_as(agent(), Action::Trade { account: Some(sub(1)), instructions }))
}

#[test]
fn an_agent_fills_past_a_relatives_order_and_never_cancels_it() {
    let mut desk = asks_and_an_agent(&[sub(1)]);
    let bid = |size, price| Instruction::Place { order: limit(Buy, size, price) };
    let resting = by_agent(&mut desk, bid("1", "99")).unwrap().0;
    let quote =
        NewOrder { kind: OrderKind::PostOnly { price: n("100") }, ..limit(Buy, "1", "100") };
    let raise = Instruction::Amend { order: OrderRef::Id(resting), price: n("100"), size: n("1") };
    for crossing in [bid("1", "100"), Instruction::Place { order: quote }, raise] {
        assert_eq!(code(by_agent(&mut desk, crossing)), "would_cross");
    }
    assert_eq!(by_agent(&mut desk, bid("2", "101")).unwrap().1, n("1"));
    assert_eq!([key('P'), sub(1)].map(|it| desk.account_of(it).orders.len()), [1, 1]);
}

#[test]
fn neither_an_agents_stop_nor_a_leg_cancels_a_relatives_order() {
    let stop =
        NewOrder { trigger: Some(Trigger::Stop { mark: n("100.5") }), ..limit(Buy, "1", "101") };
    let bracket = Bracket { stop_loss: Some(n("100.5")), take_profit: None, slippage: n("0.02") };
    let options = OrderOptions { bracket: Some(bracket), ..OrderOptions::default() };
    let entry = Instruction::PlaceWith { order: limit(Sell, "1", "99"), options };
    for instruction in [Instruction::Place { order: stop }, entry] {
        let mut desk = asks_and_an_agent(&[sub(1)]);
        desk.place('S', limit(Buy, "1", "99")).unwrap();
        by_agent(&mut desk, instruction).unwrap();
        desk.mark("100.6");
        desk.finish_work();
        assert!(desk.account_of(key('S')).orders.iter().all(|it| it.order.side == Buy));
        assert_eq!(desk.account_of(key('P')).orders.len(), 1);
    }
}

#[test]
fn an_agent_of_both_relatives_cancels_as_their_owner_would() {
    let mut desk = asks_and_an_agent(&[sub(1), key('P')]);
    by_agent(&mut desk, Instruction::Place { order: limit(Buy, "1", "100") }).unwrap();
    assert_eq!(desk.order_changes('P'), [OrderChange::SelfTrade]);
}

#[test]
fn cash_moves_only_between_open_relatives() {
    let mut desk = winner();
    send(&mut desk, sub(1), "750").unwrap();
    assert_eq!((desk.margin('P').cash, desk.account_of(sub(1)).margin.cash), (n("9000"), n("750")));
    assert_eq!(code(send(&mut desk, sub(1), "9001")), "cash_short");
    assert_eq!(code(send(&mut desk, sub(2), "10")), "invalid");
    assert_eq!(code(send(&mut desk, Key::FUND, "10")), "not_allowed");
    assert!(send(&mut desk, sub(1), "-10").is_err());
    (1..TRANSFERS_PER_HOUR).for_each(|_| _ = send(&mut desk, sub(1), "10").unwrap());
    assert_eq!(code(send(&mut desk, sub(1), "10")), "past_limit");
}

#[test]
fn cash_is_not_spent_twice_in_one_block() {
    let mut desk = winner();
    send(&mut desk, sub(1), "9000").unwrap();
    let bid = place(limit(Buy, "900", "100")).on_behalf_of(sub(1));
    let back = Action::TransferCash { from: sub(1), to: key('P'), value: n("9000") };
    for actions in [[bid.clone(), back.clone()], [back, bid]] {
        let mut desk = desk.clone();
        desk.block_after(PACE, actions.map(|it| (key('P'), it)).into());
        let Account { margin, orders, .. } = desk.account_of(sub(1));
        assert_eq!(orders.is_empty(), margin.cash == Usd::ZERO);
    }
}

#[test]
fn no_cash_moves_while_it_may_be_worth_less_than_its_face() {
    let faults: [(fn(&mut Desk), _); 3] = [
        (|desk| desk.report_price(FERRO, "0.4"), "price_in_doubt"),
        (|desk| desk.price(FERRO, "0.97"), "invalid"),
        (|desk| desk.set_link(FERRO, false), "link_stale"),
    ];
    for (fault, refusal) in faults {
        let mut desk = winner();
        fault(&mut desk);
        assert_eq!(code(send(&mut desk, sub(1), "100")), refusal);
    }
}

#[test]
fn cash_from_a_seizure_moves_only_once_that_is_confirmed() {
    let mut desk = usual();
    desk.join(&[('P', USD, "100000"), ('L', USD, "100000")]);
    open(&mut desk, sub(1), "1000");
    hand_over(&mut desk, 'P', 'L', 500);
    let lien = desk.account('P').claims[0].lien;
    desk.run('P', Action::PayDebt { lien, value: None }).unwrap();
    hand_over(&mut desk, 'L', 'P', 700);
    let short = Refusal::CashShort { needed: n("700"), available: n("200") };
    assert_eq!(send(&mut desk, sub(1), "700"), Err(short));
    desk.confirm('P', true);
    send(&mut desk, sub(1), "700").unwrap();
}

#[test]
fn a_parent_has_one_share_of_the_leaders_turns() {
    let mut desk = winner();
    open(&mut desk, sub(2), "250");
    let venue = reload(&desk.venue);
    let share = venue.trader(&key('P'), None).unwrap();
    assert_eq!(share.credit, n("108975"));
    assert_eq!([1, 2].map(|it| venue.trader(&key('P'), Some(&sub(it)))), [Some(share); 2]);
    assert_eq!([key('P'), sub(1)].map(|it| venue.trader(&key('L'), Some(&it))), [None; 2]);
}

#[test]
fn a_stranger_that_names_an_account_holds_up_none_of_its_commands() {
    let heartbeat = Action::DeadMansSwitch { account: None, after: Some(DAY) };
    let (bid, cancel) =
        (place(limit(Buy, "1", "90")), trade([Instruction::CancelAll { market: Some(SOL) }]));
    let stale = NewOrder { market: SOL, ..limit(Sell, "1", "100") };
    let by_stranger = |action: &Action| (key('L'), action.clone().on_behalf_of(key('P')));
    for [first, second] in [
        [by_stranger(&bid), (key('P'), heartbeat.clone())],
        [(key('P'), bid.clone()), by_stranger(&heartbeat)],
    ] {
        let mut desk = winner();
        desk.lock('L', USD, "1000");
        desk.place('P', stale).unwrap();
        let taker = (key('L'), place(NewOrder { side: Buy, ..stale }));
        let outcomes =
            desk.block_after(PACE, vec![first, second, (key('P'), cancel.clone()), taker]);
        assert!(outcomes.contains(&Err(Refusal::NotAllowed)));
        assert_eq!((desk.trades(), desk.account('L').orders.len()), (vec![], 1));
    }
}

#[test]
fn an_agent_may_trade_from_its_approval_to_its_removal_within_one_block() {
    let (mut desk, agent) = (winner(), SecretKey::from_phrase("agent").public());
    let approve = |life| (key('P'), Action::ApproveAgent { agent, life }.on_behalf_of(sub(1)));
    let bid = || (agent, place(limit(Buy, "1", "99")).on_behalf_of(sub(1)));
    let outcomes =
        desk.block_after(PACE, vec![bid(), approve(Some(DAY)), bid(), approve(None), bid()]);
    let codes = Vec::from_iter(outcomes.into_iter().map(code));
    assert_eq!(codes, ["not_allowed", "ok", "ok", "ok", "not_allowed"]);
}

#[test]
fn cash_comes_back_to_a_parent_that_has_no_account() {
    let mut desk = winner();
    send(&mut desk, sub(1), "9750").unwrap();
    settle_up(&mut desk, 'P');
    let accounts = desk.venue.holders().len();
    let back = |value| Action::TransferCash { from: sub(1), to: key('P'), value: n(value) };
    assert_eq!(
        (code(desk.run('P', back("9751"))), desk.venue.holders().len()),
        ("cash_short", accounts)
    );
    desk.run('P', back("9750")).unwrap();
    assert_eq!((desk.margin('P').cash, desk.venue.holders().len()), (n("9750"), accounts + 1));
}

#[test]
#[should_panic = "equal winners gave unequal shares"]
fn a_trade_with_a_second_key_avoids_no_write_down() {
    let mut desk = winner();
    desk.join(&[('W', USD, "100000"), ('K', USD, "100000")]);
    hand_over(&mut desk, 'K', 'W', 9_750);
    desk.report_price(FERRO, "0.4");
    hand_over(&mut desk, 'W', 'K', 9_000);
    desk.operate(Operation::ConfirmPrice { of: Priced::Asset { asset: FERRO }, price: n("0.4") })
        .unwrap();
    desk.wait(minutes(2));
    let [honest, other] = ['P', 'W'].map(|name| desk.account(name).written_down);
    assert!(honest > Usd::ZERO);
    assert_eq!(honest, other, "equal winners gave unequal shares");
}
