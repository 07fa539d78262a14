//! A command is authorised once, as it starts, and gets one result for each instruction.

use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::orders::traders;
use crate::stops::{reducing, stop};

const CANCEL_ALL: Instruction = Instruction::CancelAll { market: None };

pub fn agent(number: usize) -> Key {
    SecretKey::from_phrase(&format!("agent {number}")).public()
}

pub fn approve(number: usize, life: Option<Span>) -> Action {
    Action::ApproveAgent { agent: agent(number), life }
}

fn plain(order: NewOrder) -> Instruction {
    Instruction::Place { order }
}

/// In one block, an agent's close costs `A` its agents while the agent's third instruction waits,
/// and `A` then sends `next`. Returns how many results each of the two commands got.
fn lose_agents_midway(next: &[Instruction]) -> (Desk, Vec<Option<usize>>) {
    let mut desk = Desk::new();
    desk.join(&[('A', USD, "5"), ('B', USD, "1000")]);
    desk.block_after(PACE, (0..32).map(|it| (key('A'), approve(it, Some(DAY)))).collect());
    desk.cross('A', 'B', "0.8");
    desk.place('B', limit(Buy, "0.8", "96")).unwrap();
    let held = NewOrder { market: SOL, ..stop("120", market_order(Buy, "1")) };
    let order = OrderRef::Id(desk.place('A', held).unwrap().0);
    let close = plain(reducing(market_order(Sell, "0.8")));
    let first = trade([Instruction::Cancel { order }, close, CANCEL_ALL]).on_behalf_of(key('A'));
    let outcomes =
        desk.block_after(PACE, vec![(agent(0), first), (key('A'), trade(next.to_vec()))]);
    assert_eq!((desk.position('A'), desk.account('A').agents), (n("0"), vec![]));
    let count = |outcome| match outcome {
        Ok(Done::Traded { results }) => Some(results.len()),
        _ => None,
    };
    (desk, outcomes.into_iter().map(count).collect())
}

#[test]
fn a_command_that_has_started_finishes_and_the_next_runs_whole() {
    for count in 1..=4 {
        let stops = vec![plain(stop("120", market_order(Buy, "1"))); count];
        let (desk, results) = lose_agents_midway(&stops);
        assert_eq!((results, desk.account('A').orders.len()), (vec![Some(3), Some(count)], count));
    }
}

#[test]
fn a_key_whose_approval_is_refused_holds_up_no_cancel() {
    let heartbeat = Action::DeadMansSwitch { account: None, after: Some(DAY) };
    let bid = place(limit(Buy, "1", "90"));
    let stale = NewOrder { market: SOL, ..limit(Sell, "1", "100") };
    let by_agent = |action: &Action| (agent(0), action.clone().on_behalf_of(key('A')));
    let traded = [
        [by_agent(&bid), (key('A'), heartbeat.clone())],
        [(key('A'), bid.clone()), by_agent(&heartbeat)],
    ]
    .map(|[first, second]| {
        let mut desk = traders();
        desk.place('A', stale).unwrap();
        let refused = (key('A'), approve(0, Some(Span(0))));
        let cancel = (key('A'), trade([Instruction::CancelAll { market: Some(SOL) }]));
        let taker = (key('B'), place(NewOrder { side: Buy, ..stale }));
        let outcomes = desk.block_after(PACE, vec![refused, first, second, cancel, taker]);
        assert!(outcomes.contains(&Err(Refusal::NotAllowed)));
        desk.trades().len()
    });
    assert_eq!(traded, [0, 0]);
}

#[test]
fn a_revocation_that_is_refused_stops_no_agent() {
    let mut desk = traders();
    desk.run('A', approve(0, Some(DAY))).unwrap();
    let elsewhere = Action::ActFor { account: key('B'), action: Box::new(approve(0, None)) };
    let bid = place(limit(Buy, "1", "90")).on_behalf_of(key('A'));
    let outcomes = desk.block_after(PACE, vec![(key('A'), elsewhere), (agent(0), bid)]);
    assert_eq!(Vec::from_iter(outcomes.into_iter().map(code)), ["not_allowed", "ok"]);
}
