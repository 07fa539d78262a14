//! What the end of a group or an agent takes with it.

use wire::Side::{Buy, Sell};
use wire::*;

use super::authorisation::{agent, approve};
use crate::desk::*;
use crate::groups::{GROUP, groups, in_group, protect, quote, taker};
use crate::orders::traders;
use crate::stops::stop;

const CANCEL_GROUP: Instruction = Instruction::CancelGroup { group: GROUP };

#[test]
fn a_groups_taker_does_not_fill_once_another_market_has_tripped_it() {
    let mut desk = traders();
    desk.run('A', trade([protect("50", None, None), quote(BTC, Buy, "100")])).unwrap();
    desk.place('C', NewOrder { market: SOL, ..limit(Sell, "1", "100") }).unwrap();
    let own = trade([in_group(GROUP.0, NewOrder { market: SOL, ..market_order(Buy, "1") })]);
    let block = vec![(key('B'), trade([taker(BTC, Sell, "1")])), (key('A'), own)];
    let outcome = desk.block_after(PACE, block).remove(1);
    assert_eq!((code(placed(outcome)), desk.trades().len()), ("group_frozen", 1));
}

#[test]
fn revoking_an_agent_that_has_expired_cancels_its_groups() {
    let left = [false, true].map(|has_successor| {
        let mut desk = traders();
        let bid = trade([quote(BTC, Buy, "99")]).on_behalf_of(key('A'));
        desk.run('A', approve(0, Some(Span::seconds(1)))).unwrap();
        desk.run_as(agent(0), bid.clone()).unwrap();
        desk.wait(Span::seconds(2));
        if has_successor {
            desk.run('A', approve(1, Some(DAY))).unwrap();
            desk.run_as(agent(1), bid).unwrap();
        }
        desk.run('A', approve(0, None)).unwrap();
        groups(&desk).len()
    });
    assert_eq!(left, [0, 0]);
}

#[test]
fn a_stop_that_becomes_reduce_only_leaves_its_group() {
    let mut desk = Desk::long(USD, "10000", "1");
    desk.instruct('A', in_group(GROUP.0, stop("98", market_order(Sell, "1")))).unwrap();
    desk.mark("98");
    desk.instruct('A', CANCEL_GROUP).unwrap();
    assert_eq!((groups(&desk), desk.account('A').groups), (vec![None], vec![]));
}

#[test]
fn cancelling_a_group_counts_no_void_order() {
    for (market, orders) in [(None, 0), (Some(BTC), 2)] {
        let mut desk = traders();
        desk.run('A', trade([quote(BTC, Buy, "99"); 30])).unwrap();
        desk.run('A', trade([quote(SOL, Buy, "99"); 2])).unwrap();
        let outcome = desk.run('A', trade([Instruction::CancelAll { market }, CANCEL_GROUP]));
        let results = [32 - orders, orders].map(|orders| InstructionResult::Cancelled { orders });
        assert_eq!(outcome, Ok(Done::Traded { results: results.into() }));
    }
}
