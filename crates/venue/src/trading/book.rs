//! One market's order book in price-time order, and the orders that it holds for a trigger.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Price, Side, Size};

use super::orders::{Chain, List, Orders, Slot};
use super::stops::Stops;
use crate::collections::Sorted;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Book {
    /// The bids and the asks, by [`rank`].
    sides: [Sorted<u64, Level>; 2],
    pub(super) stops: Stops,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Level {
    size: Size,
    orders: Chain,
}

/// Puts the best price first on either side. It is its own inverse.
pub(super) fn rank(side: Side, price: u64) -> u64 {
    match side {
        Side::Buy => !price,
        Side::Sell => price,
    }
}

impl Book {
    pub fn is_empty(&self) -> bool {
        self.any_order().is_none()
    }

    /// The best price on `side`, and the oldest order there.
    pub fn best(&self, side: Side) -> Option<(Price, Slot)> {
        let (key, level) = self.sides[side as usize].get_min()?;
        Some((Price(rank(side, *key)), level.orders.first?))
    }

    /// Any order that is resting or held here.
    pub fn any_order(&self) -> Option<Slot> {
        let resting = [Side::Buy, Side::Sell].into_iter().find_map(|side| self.best(side));
        resting.map(|(_, slot)| slot).or_else(|| self.stops.any_order())
    }

    /// The order that would be met after the one in `slot`, which rests at `price`.
    pub fn after(&self, orders: &Orders, slot: Slot, price: Price) -> Option<(Price, Slot)> {
        if let Some(next) = orders.after(List::Level, slot) {
            return Some((price, next));
        }
        let side = orders[slot].terms.side;
        let (key, level) = self.sides[side as usize].get_next(&(rank(side, price.0) + 1))?;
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
}
