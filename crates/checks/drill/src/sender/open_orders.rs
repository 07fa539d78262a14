//! One sender's limit orders, from when they are sent until they are gone.

use std::collections::VecDeque;

use slab::Slab;
use wire::{ClientOrderId, MarketId, Side, Size};

/// Where an order is kept, and which of the orders kept there it is. It serves as the order's
/// client id, so an answer or an event leads to its order with no search.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Handle {
    slot: u32,
    serial: u64,
}

pub struct Order {
    pub trader: usize,
    pub market: MarketId,
    pub side: Side,
    pub left: Size,
    serial: u64,
    /// False while it, or its cancel, is on the way.
    rests: bool,
}

#[derive(Default)]
pub struct OpenOrders {
    orders: Slab<Order>,
    added: u64,
    /// The orders that were seen to rest, oldest first. Some may be gone.
    by_age: VecDeque<Handle>,
    resting: usize,
    /// How many rest in each market, by [`Side`].
    depths: Vec<[usize; 2]>,
}

impl OpenOrders {
    pub fn add(&mut self, trader: usize, market: MarketId, side: Side, left: Size) -> Handle {
        self.added += 1;
        self.depths.resize(self.depths.len().max(market.index() + 1), [0; 2]);
        let serial = self.added;
        let slot = self.orders.insert(Order { trader, market, side, left, serial, rests: false });
        Handle { slot: slot as u32, serial }
    }

    pub fn get_mut(&mut self, handle: Handle) -> Option<&mut Order> {
        self.orders.get_mut(handle.slot as usize).filter(|it| it.serial == handle.serial)
    }

    /// Whether an order rests, or `None` if it is gone.
    pub fn rests(&self, handle: Handle) -> Option<bool> {
        let order = self.orders.get(handle.slot as usize)?;
        (order.serial == handle.serial).then_some(order.rests)
    }

    pub fn set_rests(&mut self, handle: Handle, rests: bool) {
        let Some(order) = self.get_mut(handle) else { return };
        let (rested, market, side) =
            (std::mem::replace(&mut order.rests, rests), order.market, order.side);
        for count in [&mut self.resting, &mut self.depths[market.index()][side as usize]] {
            *count = *count + usize::from(rests) - usize::from(rested);
        }
        self.by_age.extend(rests.then_some(handle));
    }

    pub fn remove(&mut self, handle: Handle) {
        if self.rests(handle).is_some() {
            self.set_rests(handle, false);
            self.orders.remove(handle.slot as usize);
        }
    }

    pub fn resting(&self) -> usize {
        self.resting
    }

    pub fn any_rests(&self, market: MarketId, side: Side) -> bool {
        self.depths.get(market.index()).is_some_and(|depth| depth[side as usize] > 0)
    }

    /// The owner of the order that has rested longest.
    pub fn eldest_owner(&mut self) -> Option<usize> {
        while self.rests(*self.by_age.front()?) != Some(true) {
            self.by_age.pop_front();
        }
        self.get_mut(self.by_age[0]).map(|order| order.trader)
    }
}

impl From<Handle> for ClientOrderId {
    fn from(Handle { slot, serial }: Handle) -> Self {
        Self((u128::from(slot) << 64 | u128::from(serial)).to_le_bytes())
    }
}

impl From<&ClientOrderId> for Handle {
    fn from(id: &ClientOrderId) -> Self {
        let number = u128::from_le_bytes(id.0);
        Self { slot: (number >> 64) as u32, serial: number as u64 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_news_of_an_order_does_not_reach_the_one_that_took_its_slot() {
        let mut open = OpenOrders::default();
        let first = open.add(1, MarketId(0), Side::Buy, Size(1));
        open.set_rests(first, true);
        open.remove(first);
        let second = open.add(2, MarketId(3), Side::Sell, Size(1));
        open.set_rests((&ClientOrderId::from(second)).into(), true);
        open.remove(first);
        assert_eq!((second.slot, open.rests(first)), (first.slot, None));
        assert_eq!((open.resting(), open.eldest_owner()), (1, Some(2)));
        assert!(open.any_rests(MarketId(3), Side::Sell) && !open.any_rests(MarketId(0), Side::Buy));
    }
}
