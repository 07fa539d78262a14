//! Random [traffic](super::traffic) does what its results say.
//!
//! `VENUE_SEEDS=5000 cargo test -p tidewater-venue mixed` runs more of it.

use std::collections::BTreeSet;

use wire::*;

use super::traffic::{CAREFUL, POOR, RICH, Traffic, assert_covered};
use crate::desk::*;
use crate::histories::seeds;

const BLOCKS: usize = 100;

/// Checks that each instruction has one result, and returns the orders that those name.
fn orders_in_results(commands: &[(Key, Action)], outcomes: &[Outcome]) -> Vec<OrderId> {
    let mut orders = vec![];
    for ((_, action), outcome) in commands.iter().zip(outcomes) {
        if let (Action::Trade { instructions, .. }, Ok(Done::Traded { results })) =
            (action, outcome)
        {
            assert_eq!(results.len(), instructions.len());
            orders.extend(results.iter().filter_map(|it| match it {
                InstructionResult::Placed { order, .. } => Some(*order),
                _ => None,
            }));
        }
    }
    orders
}

#[test]
fn mixed_commands_do_what_their_results_say_with_or_without_a_restart() {
    for seed in seeds() {
        let (mut traffic, mut accepted) = (Traffic::new(seed), BTreeSet::new());
        for _ in 0..BLOCKS {
            let (after, commands) = traffic.draw();
            let desk = &mut traffic.desk;
            let mut twin = desk.clone();
            (twin.venue, twin.shadow) = (reload(&desk.venue), None);
            let outcomes = desk.block_after(after, commands.clone());
            accepted.extend(orders_in_results(&commands, &outcomes));
            for event in &desk.events {
                if let Event::BracketLeg { order, .. } = event {
                    accepted.insert(*order);
                }
                if let Event::Fill { fill: Fill { order: Some(id), .. }, .. } = event {
                    assert!(accepted.contains(id), "order {id} was refused, and has traded");
                }
            }
            assert_covered(&desk.account(CAREFUL));
            assert_eq!(twin.block_after(after, commands), outcomes);
            assert!(twin.events == desk.events && encode(&twin.venue) == encode(&desk.venue));
        }
    }
}

/// Whether the mark is at the level of a held order.
fn is_reached(order: &NewOrder, mark: Price) -> bool {
    match (order.trigger, order.side) {
        (Some(Trigger::Stop { mark: level }), Side::Sell)
        | (Some(Trigger::TakeProfit { mark: level }), Side::Buy) => mark <= level,
        (Some(Trigger::Stop { mark: level } | Trigger::TakeProfit { mark: level }), _) => {
            mark >= level
        }
        (None, _) => false,
    }
}

#[test]
fn every_trigger_that_the_mark_reaches_fires_unless_it_awaits_an_entry() {
    let mut awaiting = 0;
    for seed in seeds() {
        let mut traffic = Traffic::new(seed);
        traffic.desk.shadow = None;
        for block in 0..BLOCKS {
            let (after, commands) = traffic.draw();
            traffic.desk.block_after(after, commands);
            if block % 4 > 0 {
                continue;
            }
            let mut desk = traffic.desk.clone();
            desk.allowance = 1_024;
            (0..2).for_each(|_| desk.tick());
            desk.finish_work();
            for account in POOR.iter().chain(&RICH).map(|name| desk.account(*name)) {
                for OpenOrder { id, order } in &account.orders {
                    let NewOrder { market, side, reduce_only, .. } = *order;
                    if !is_reached(order, desk.marks[market.index()]) || account.fired.contains(id)
                    {
                        continue;
                    }
                    let closes =
                        |it: &Position| it.market == market && side.signed(it.size) < Size::ZERO;
                    let is_entry =
                        |it: &OpenOrder| it.order.market == market && !it.order.reduce_only;
                    let awaits = reduce_only
                        && !account.positions.iter().any(closes)
                        && account.orders.iter().any(is_entry);
                    assert!(
                        awaits,
                        "seed {seed}, block {block}: order {id} has not fired: {account:?}"
                    );
                    awaiting += 1;
                }
            }
        }
    }
    assert!(awaiting > 0, "no trigger awaited its entry");
}
