//! One market's order book in price-time order, and the orders that it holds for a trigger.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Price, Side, Size, Trigger};

use super::orders::{Chain, List, Order, Orders, Slot};
use crate::collections::Sorted;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Book {
    /// The bids and the asks, by [`rank`].
    pub sides: [Sorted<u64, Level>; 2],
    /// Held orders by the rank of their trigger, then by arrival. Those that wait for a fall are
    /// ranked as bids, and those that wait for a rise as asks, so the next to fire comes first.
    pub held: [Sorted<(u64, u64), Slot>; 2],
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Level {
    pub size: Size,
    pub orders: Chain,
}

/// Puts the best price first on either side. It is its own inverse.
fn rank(side: Side, price: u64) -> u64 {
    match side {
        Side::Buy => !price,
        Side::Sell => price,
    }
}

fn held_place(order: &Order, trigger: Trigger) -> (usize, (u64, u64)) {
    let (side, mark) = match trigger {
        Trigger::Stop { mark } => (order.terms.side.opposite(), mark),
        Trigger::TakeProfit { mark } => (order.terms.side, mark),
    };
    (side as usize, (rank(side, mark.0), order.arrival))
}

impl Book {
    pub fn is_empty(&self) -> bool {
        self.sides.iter().all(|side| side.is_empty()) && self.held.iter().all(|it| it.is_empty())
    }

    /// The best price on `side`, and the oldest order there.
    pub fn best(&self, side: Side) -> Option<(Price, Slot)> {
        let (key, level) = self.sides[side as usize].get_min()?;
        Some((Price(rank(side, *key)), level.orders.first?))
    }

    pub fn levels(&self, side: Side) -> impl Iterator<Item = wire::Level> {
        let levels = self.sides[side as usize].iter();
        levels.map(move |(key, it)| wire::Level { price: Price(rank(side, *key)), size: it.size })
    }

    pub fn size_at(&self, side: Side, price: Price) -> Size {
        self.sides[side as usize].get(&rank(side, price.0)).map_or(Size::ZERO, |it| it.size)
    }

    /// Puts an order last at its price, and returns the size there.
    pub fn add(&mut self, orders: &mut Orders, slot: Slot, price: Price) -> Size {
        let terms = orders[slot].terms;
        let (levels, key) = (&mut self.sides[terms.side as usize], rank(terms.side, price.0));
        let level = match levels.get_mut(&key) {
            Some(level) => level,
            None => levels.entry(key).or_default(),
        };
        orders.append(List::Level, &mut level.orders, slot);
        level.size += terms.size;
        level.size
    }

    /// Accounts for an order that has become smaller `by` so much, and returns the size at its price.
    pub fn shrink(&mut self, orders: &mut Orders, slot: Slot, price: Price, by: Size) -> Size {
        let terms = orders[slot].terms;
        let (levels, key) = (&mut self.sides[terms.side as usize], rank(terms.side, price.0));
        let level = levels.get_mut(&key).expect("a resting order has a level");
        if terms.size == Size::ZERO {
            orders.unlink(List::Level, &mut level.orders, slot);
        }
        level.size -= by;
        let left = level.size;
        if left == Size::ZERO {
            levels.remove(&key);
        }
        left
    }

    pub fn hold(&mut self, order: &Order, trigger: Trigger, slot: Slot) {
        let (side, key) = held_place(order, trigger);
        self.held[side].insert(key, slot);
    }

    pub fn let_go(&mut self, order: &Order, trigger: Trigger) {
        let (side, key) = held_place(order, trigger);
        self.held[side].remove(&key);
    }

    /// A held order whose trigger `mark` has reached.
    pub fn triggered(&self, mark: Price) -> Option<Slot> {
        [Side::Buy, Side::Sell].into_iter().find_map(|side| {
            let ((key, _), slot) = self.held[side as usize].get_min()?;
            (*key <= rank(side, mark.0)).then_some(*slot)
        })
    }
}
