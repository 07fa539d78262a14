//! The orders that a block's commands bring, and the order in which they reach their markets.
//!
//! Up to version 3 that is the order of the commands. From version 4 markets match side by side, so
//! it holds only within a market. There an order may also wait for an earlier instruction of its account,
//! and a quote that replaces another may rest early, so that no taker finds both gone.

use std::collections::VecDeque;

use wire::*;

use super::margin::slot;
use crate::Map;
use crate::report::{Findings, require};
use crate::wide::Wide;

#[derive(Default)]
pub struct Arrivals {
    /// The place of each account's first instruction.
    accounts: Map<Key, u32>,
    instructions: u32,
    /// The new orders that stayed open.
    opened: Map<OrderId, Arrival>,
    /// One order may fill for several instructions.
    takers: Map<OrderId, VecDeque<Taking>>,
    /// The places of the takers that have yet to fill, if they must do so in order.
    turns: VecDeque<u32>,
    /// The latest instruction to have reached each market, and the latest of each account's.
    latest: Vec<Option<(u32, OrderId)>>,
    latest_own: Map<(u32, MarketId), u32>,
}

/// An instruction's place in its block, and that of its account's first.
#[derive(Clone, Copy)]
pub struct Arrival {
    place: u32,
    first: u32,
    /// Whether it only rests, and its command also asks to remove an order.
    pub may_be_early: bool,
}

/// An order whose receipt says that it filled at once, and whose fills have not all come yet.
pub struct Taking {
    pub arrival: Arrival,
    pub account: Key,
    pub instruction: Instruction,
    /// What the receipt told its owner, less the fills so far.
    pub size: Wide,
    pub notional: Wide,
}

impl Arrivals {
    /// Gives places to the next command's instructions.
    pub fn number(&mut self, account: Key, count: usize) -> impl Iterator<Item = Arrival> + use<> {
        let from = self.instructions;
        self.instructions = from.saturating_add(count as u32);
        let first = *self.accounts.entry(account).or_insert(from);
        (from..self.instructions).map(move |place| Arrival { place, first, may_be_early: false })
    }

    pub fn expect_open(&mut self, id: OrderId, arrival: Arrival) {
        self.opened.insert(id, arrival);
    }

    pub fn expect_taker(&mut self, id: OrderId, taking: Taking, is_in_turn: bool) {
        self.turns.extend(is_in_turn.then_some(taking.arrival.place));
        self.takers.entry(id).or_default().push_back(taking);
    }

    /// What the receipts say of this order, if it may be filling now.
    pub fn taker(&mut self, id: OrderId) -> Option<&mut Taking> {
        let taking = self.takers.get_mut(&id)?.front_mut()?;
        self.turns.front().is_none_or(|next| *next == taking.arrival.place).then_some(taking)
    }

    pub fn finish_taker(&mut self, id: OrderId) {
        self.turns.pop_front();
        self.takers.get_mut(&id).and_then(VecDeque::pop_front);
    }

    /// The first order whose fills are missing, and by how much.
    pub fn unfilled(&self) -> Option<(OrderId, Wide)> {
        let waiting = self.takers.iter().filter_map(|(id, all)| Some((*id, all.front()?)));
        waiting.min_by_key(|(_, it)| it.arrival.place).map(|(id, it)| (id, it.size))
    }

    pub fn rest(&mut self, id: OrderId, market: MarketId, out: &mut Findings) {
        if let Some(&arrival) = self.opened.get(&id) {
            self.reach(id, arrival, market, out);
        }
    }

    /// Checks that no later order has reached the market first, unless this one may have waited.
    pub fn reach(&mut self, id: OrderId, arrival: Arrival, market: MarketId, out: &mut Findings) {
        let Arrival { place, first, may_be_early } = arrival;
        let own = self.latest_own.entry((first, market)).or_default();
        require!(out, *own <= place, WrongMatch, "order {id} ran after a later one of its account");
        if !may_be_early {
            *own = place.max(*own);
        }
        match slot(&mut self.latest, market.index()) {
            Some((later, other)) if *later > place => {
                require!(out, first < place, WrongMatch, "order {other} ran ahead of order {id}");
            }
            _ if may_be_early => {}
            latest => *latest = Some((place, id)),
        }
    }
}
