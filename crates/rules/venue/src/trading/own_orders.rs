//! An order cancels the orders of its own account that it meets. A refused order must change nothing
//! for that account, so it passes over them until it fills or rests.

use wire::{OrderChange, Refusal, Side};

use super::matcher::Matcher;
use crate::MAKERS_MAX;
use crate::state::depth::{Depth, Maker};

/// The orders of its own account that an incoming order has met. By default they go at once.
#[derive(Default)]
pub(super) struct OwnOrders {
    are_spared: bool,
    passed: Vec<Maker>,
}

impl OwnOrders {
    /// For an order that a trader has just sent, and so may be refused.
    pub fn spared() -> Self {
        Self { are_spared: true, passed: vec![] }
    }

    /// The best order on `side` that has not been passed over.
    #[inline]
    pub fn next(&self, depth: &Depth, side: Side) -> Option<Maker> {
        match self.passed.last() {
            None => depth.best(side),
            Some(passed) => depth.after(passed),
        }
    }

    /// Passes over an order that would be cancelled for `change`, if it is one to spare.
    pub fn pass(&mut self, maker: Maker, change: OrderChange) -> bool {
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

impl Matcher<'_> {
    /// Must be called before an order fills or rests.
    #[inline]
    pub(super) fn cancel_own_orders(&mut self, own: &mut OwnOrders) {
        for maker in std::mem::take(own).passed {
            self.cancel_order(maker.order.account, &self.order_of(&maker), OrderChange::SelfTrade);
        }
    }
}
