//! One market's order book in price-time order, and the orders that it holds for a trigger.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{NewOrder, Price, Side, Size};

use super::ladder::Ladder;
use super::orders::{Chain, List, Orders, Slot};
use super::stops::Stops;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Book {
    /// The bids and the asks, by [`rank`].
    pub sides: [Ladder<Level>; 2],
    /// The size of all levels together, on each side.
    pub totals: [i128; 2],
    pub stops: Stops,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Level {
    pub size: Size,
    pub orders: Chain,
}

/// Puts the best price first on either side. It is its own inverse.
pub(crate) fn rank(side: Side, price: u64) -> u64 {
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
    #[inline]
    pub fn best(&self, side: Side) -> Option<(Price, Slot)> {
        let (key, level) = self.sides[side as usize].first()?;
        Some((Price(rank(side, key)), level.orders.first?))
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
        let (key, level) = self.sides[side as usize].first_from(rank(side, price.0) + 1)?;
        Some((Price(rank(side, key)), level.orders.first?))
    }

    pub fn levels(&self, side: Side) -> impl Iterator<Item = wire::Level> {
        let levels = self.sides[side as usize].iter();
        levels.map(move |(key, it)| wire::Level { price: Price(rank(side, key)), size: it.size })
    }

    /// Whether more than `most` rests at `price`.
    pub fn has_more_than(&self, side: Side, price: Price, most: Size) -> bool {
        let key = rank(side, price.0);
        self.totals[side as usize] > most.wide()
            && (self.sides[side as usize].first_from(key))
                .is_some_and(|(found, level)| found == key && level.size > most)
    }

    /// Puts an order last at its price, and returns the size there.
    pub fn add(&mut self, orders: &mut Orders, slot: Slot, price: Price) -> Size {
        let NewOrder { side, size, .. } = orders[slot].terms;
        self.resize(side, price, size, |ends| orders.append(List::Level, ends, slot))
    }

    /// Accounts for an order that has become smaller `by` so much, and returns the size at its price.
    pub fn shrink(&mut self, orders: &mut Orders, slot: Slot, price: Price, by: Size) -> Size {
        let NewOrder { side, size: left, .. } = orders[slot].terms;
        self.resize(side, price, -by, |ends| {
            if left == Size::ZERO {
                orders.unlink(List::Level, ends, slot);
            }
        })
    }

    /// Takes orders out of their level, without removing them. The level must keep at least one.
    pub fn set_aside(&mut self, orders: &mut Orders, slots: &[Slot], side: Side, price: Price) {
        let size: Size = slots.iter().map(|slot| orders[*slot].terms.size).sum();
        self.resize(side, price, -size, |ends| {
            slots.iter().for_each(|slot| orders.set_aside(ends, *slot));
        });
    }

    fn resize(
        &mut self,
        side: Side,
        price: Price,
        by: Size,
        relink: impl FnOnce(&mut Chain),
    ) -> Size {
        let mut size = Size::ZERO;
        self.totals[side as usize] += by.wide();
        self.sides[side as usize].update(rank(side, price.0), |level| {
            relink(&mut level.orders);
            level.size += by;
            size = level.size;
            size > Size::ZERO
        });
        size
    }
}
