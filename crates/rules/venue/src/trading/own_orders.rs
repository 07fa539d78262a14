//! An order cancels the orders of its own account that it meets. A refused order must change nothing
//! for that account, so it passes over them until it fills or rests.

use ledger::Context;
use wire::{OrderChange, Price, Refusal, Side};

use crate::MAKERS_MAX;
use crate::scopes::Exchange;
use crate::state::book::Book;
use crate::state::orders::{Orders, Slot};

/// The orders of its own account that an incoming order has met. By default they go at once.
#[derive(Default)]
pub(super) struct OwnOrders {
    are_spared: bool,
    passed: Vec<(Price, Slot)>,
}

impl OwnOrders {
    /// For an order that a trader has just sent, and so may be refused.
    pub fn spared() -> Self {
        Self { are_spared: true, passed: vec![] }
    }

    /// The best order on `side` that has not been passed over.
    #[inline]
    pub fn next(&self, book: &Book, orders: &Orders, side: Side) -> Option<(Price, Slot)> {
        match self.passed.last() {
            None => book.best(side),
            Some(&(price, slot)) => book.after(orders, slot, price),
        }
    }

    /// Passes over an order that would be cancelled for `change`, if it is one to spare.
    pub fn pass(&mut self, maker: (Price, Slot), change: OrderChange) -> bool {
        let is_spared = self.are_spared && change == OrderChange::SelfTrade;
        self.passed.extend(is_spared.then_some(maker));
        is_spared
    }

    /// Why the order stops when it has no steps left. A retry would pass over the same orders.
    pub fn out_of_steps(&self) -> Refusal {
        let most = MAKERS_MAX as usize - 1;
        let limit = Refusal::unless_within("own orders in an order's way", self.passed.len(), most);
        limit.err().unwrap_or(Refusal::MarketBusy)
    }
}

impl Exchange<'_> {
    /// Must be called before an order fills or rests.
    #[inline]
    pub(super) fn cancel_own_orders(&mut self, context: &mut Context, own: &mut OwnOrders) {
        for (_, slot) in std::mem::take(own).passed {
            self.cancel_order(context, slot, OrderChange::SelfTrade);
        }
    }
}
