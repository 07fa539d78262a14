//! Opening, shrinking and cancelling an open order, which keeps the book, the account's reserved
//! margin and the feeds in step.

use crate::Context;
use wire::v1::Event;
use wire::{MarketId, NewOrder, OpenOrder, OrderChange, Size};

use super::orders::{List, Slot};
use crate::Venue;
use crate::account::AccountId;
use crate::budget::Budget;

impl Venue {
    /// Puts an order on the book, or holds it for its trigger. The caller announces it.
    pub(super) fn open_order(&mut self, context: &mut Context, id: AccountId, open: OpenOrder) {
        let NewOrder { market, side, size, reduce_only, trigger, .. } = open.order;
        let arrival = self.orders.next_number();
        let slot = self.orders.insert(id, open, arrival);
        let mut quote = self.accounts[id].quote(market);
        self.orders.append(List::Account, &mut quote.orders, slot);
        let book = &mut self.listings[market].book;
        if let Some(trigger) = trigger {
            book.hold(&self.orders[slot], trigger, slot);
        } else if let Some(price) = self.orders[slot].resting_price() {
            let total = book.add(&mut self.orders, slot, price);
            context.emit(Event::Level { market, side, price, size: total });
            if !reduce_only {
                quote.reserve(side, size, price);
            }
        }
        let account = &mut self.accounts[id];
        account.open_orders += 1;
        account.set_quote(quote, &self.listings);
    }

    /// Takes `by` off an order, which is gone when nothing is left. The caller announces it.
    pub(super) fn shrink_order(
        &mut self,
        context: &mut Context,
        slot: Slot,
        by: Size,
    ) -> OpenOrder {
        self.orders[slot].terms.size -= by;
        let order = self.orders[slot];
        let NewOrder { market, side, size: left, reduce_only, trigger, .. } = order.terms;
        let account = &mut self.accounts[order.account];
        let mut quote = account.quote(market);
        if let Some(price) = order.resting_price() {
            let total = self.listings[market].book.shrink(&mut self.orders, slot, price, by);
            context.emit(Event::Level { market, side, price, size: total });
            if !reduce_only {
                quote.reserve(side, -by, price);
            }
        }
        if left == Size::ZERO {
            if let Some(trigger) = trigger {
                self.listings[market].book.let_go(&order, trigger);
            }
            self.orders.unlink(List::Account, &mut quote.orders, slot);
            self.orders.remove(slot);
            account.open_orders -= 1;
        }
        account.set_quote(quote, &self.listings);
        order.view()
    }

    /// Removes an order, and returns it with a size of zero. The caller announces it.
    pub(super) fn close_order(&mut self, context: &mut Context, slot: Slot) -> OpenOrder {
        self.shrink_order(context, slot, self.orders[slot].terms.size)
    }

    pub(super) fn announce_order(
        &self,
        context: &mut Context,
        id: AccountId,
        order: OpenOrder,
        change: OrderChange,
    ) {
        context.emit(Event::Order { account: self.accounts[id].key, order, change });
    }

    pub(super) fn cancel_order(&mut self, context: &mut Context, slot: Slot, change: OrderChange) {
        let id = self.orders[slot].account;
        let order = self.close_order(context, slot);
        self.announce_order(context, id, order, change);
    }

    /// Cancels an account's orders in one market or in all, and returns how many there were.
    pub(super) fn cancel_all(
        &mut self,
        context: &mut Context,
        id: AccountId,
        market: Option<MarketId>,
    ) -> u32 {
        let before = self.accounts[id].open_orders;
        let oldest = |account: &crate::account::Account| match market {
            Some(market) => account.quote(market).orders.first,
            None => account.quotes().first()?.orders.first,
        };
        while let Some(slot) = oldest(&self.accounts[id]) {
            self.cancel_order(context, slot, OrderChange::Cancelled);
        }
        before - self.accounts[id].open_orders
    }

    /// Cancels an account's voided orders, and returns whether the last of them is gone.
    pub(super) fn cancel_voided(
        &mut self,
        context: &mut Context,
        id: AccountId,
        budget: &mut Budget,
    ) -> bool {
        loop {
            let mut oldest = self.accounts[id].quotes().iter().filter_map(|it| it.orders.first);
            let voided = oldest.find_map(|slot| Some((slot, self.why_void(slot)?)));
            let Some((slot, change)) = voided else { return true };
            if !budget.step() {
                return false;
            }
            self.cancel_order(context, slot, change);
        }
    }
}
