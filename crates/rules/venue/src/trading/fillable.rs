//! Telling resting orders that could fill from those that could not, without trading.
//!
//! A book may show orders that would be cancelled if they were met. Such an order must not turn a
//! post-only quote away or set the funding rate, so both look at makers as a taker would.

use wire::{FillKind, OrderChange, Size};

use super::incoming::Halt;
use super::matcher::Matcher;
use super::matching::{Offer, Taker};
use super::own_orders::OwnOrders;
use crate::budget::Budget;
use crate::state::account::AccountId;
use crate::state::depth::Maker;
use crate::state::listings::is_within;
use crate::state::orders::Order;

impl Matcher<'_> {
    /// What a resting `order` could do for `id`, or why it would be cancelled instead.
    pub(super) fn fillable(
        &mut self,
        id: AccountId,
        maker: &Maker,
        order: &Order,
        wanted: Size,
    ) -> Result<Offer, OrderChange> {
        let taker = Taker {
            id,
            order: None,
            kind: FillKind::Order,
            market: self.id(),
            side: maker.side.opposite(),
            size: wanted,
            limit: maker.price,
        };
        self.offer(&taker, wanted, maker, order)
    }

    /// Whether an order would meet one that can fill. Makers in its way that could not are cancelled.
    pub(super) fn would_fill(
        &mut self,
        taker: &Taker,
        own: &mut OwnOrders,
        budget: &mut Budget,
    ) -> Result<bool, Halt> {
        while let Some(maker) = own.next(self.book, taker.side.opposite())
            && is_within(taker.side, maker.price, taker.limit)
        {
            let order = self.order_of(&maker);
            let Err(change) = self.fillable(taker.id, &maker, &order, taker.size) else {
                return Ok(true);
            };
            if !budget.step() {
                return Err(self.out_of_steps(own.out_of_steps()));
            }
            if !self.pass_own(own, taker.id, maker, change) {
                self.remove_maker(&maker, &order, change)?;
            }
        }
        Ok(false)
    }
}
