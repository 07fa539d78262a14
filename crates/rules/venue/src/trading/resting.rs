//! Opening, shrinking and cancelling an open order, which keeps the book, the account's reserved
//! margin and the feeds in step.

use ledger::Context;
use wire::{Event, Level, NewOrder, OpenOrder, OrderChange, Size};

use crate::parts::Traders;
use crate::scopes::Exchange;
use crate::state::account::AccountId;
use crate::state::orders::{List, Order, Slot, Ticket};
use crate::state::stops::Due;

impl Exchange<'_> {
    /// Puts an order on the book, or holds it if it has a trigger. The caller announces it.
    pub(super) fn open_order(&mut self, context: &mut Context, id: AccountId, ticket: Ticket) {
        let NewOrder { market, side, trigger, reduce_only, .. } = ticket.order;
        let stays_fired = ticket.fired && (trigger.is_some() || reduce_only);
        let retry_at = stays_fired.then(|| self.retry_time(id, market));
        let order = Order::new(id, ticket, self.traders.orders.next_number(), retry_at);
        if let Some(Level { price, size }) = self.insert_order(order) {
            context.emit(Event::Level { market, side, price, size });
        }
    }

    /// Returns the order's level of the book, if it is on the book.
    pub(super) fn insert_order(&mut self, order: Order) -> Option<Level> {
        let NewOrder { market, side, size, reduce_only, .. } = order.terms;
        let Traders { accounts, orders, .. } = self.traders;
        let slot = orders.insert(order);
        let (account, book) = (&mut accounts[order.account], &mut self.books[market]);
        let mut quote = account.quote_of(&order);
        orders.append(List::Account, &mut quote.orders, slot);
        let level = order.resting_price().map(|price| {
            if !reduce_only {
                quote.reserve(side, size, price);
            }
            Level { price, size: book.add(orders, slot, price) }
        });
        if level.is_none() {
            let due = Due::at(self.shared.listings[market].mark(), self.shared.now);
            book.stops.hold(&order, slot, due);
        }
        quote.open += 1;
        account.open_orders += 1;
        account.set_quote(quote, &self.shared.listings);
        level
    }

    /// Takes `by` off an order, which is gone when nothing is left. The caller announces it.
    pub(super) fn shrink_order(
        &mut self,
        context: &mut Context,
        slot: Slot,
        by: Size,
    ) -> OpenOrder {
        let Traders { accounts, orders, .. } = self.traders;
        orders[slot].terms.size -= by;
        let order = orders[slot];
        let NewOrder { market, side, size: left, reduce_only, trigger, .. } = order.terms;
        let account = &mut accounts[order.account];
        let mut quote = account.quote_of(&order);
        let is_open = quote.why_void(order.arrival).is_none();
        if let Some(price) = order.resting_price().filter(|_| !orders.is_set_aside(slot)) {
            let total = self.books[market].shrink(orders, slot, price, by);
            context.emit(Event::Level { market, side, price, size: total });
            if is_open && !reduce_only {
                // In two parts, so that rounding at a price off the tick leaves nothing behind.
                quote.reserve(side, -(left + by), price);
                quote.reserve(side, left, price);
            }
        }
        if left == Size::ZERO {
            if trigger.is_some() {
                self.books[market].stops.let_go(&order);
            }
            orders.unlink(List::Account, &mut quote.orders, slot);
            orders.remove(slot);
            quote.open -= u32::from(is_open);
            account.open_orders -= u32::from(is_open);
        }
        account.set_quote(quote, &self.shared.listings);
        if account.claims == 0 && !account.has_orders() {
            self.account_mut(order.account).touch();
        }
        order.view()
    }

    /// Removes an order, and returns it with a size of zero. The caller announces it.
    pub(super) fn close_order(&mut self, context: &mut Context, slot: Slot) -> OpenOrder {
        self.shrink_order(context, slot, self.traders.orders[slot].terms.size)
    }

    pub(super) fn announce_order(
        &self,
        context: &mut Context,
        id: AccountId,
        order: OpenOrder,
        change: OrderChange,
    ) {
        context.emit(Event::Order { account: self.traders.accounts[id].key, order, change });
    }

    pub(crate) fn cancel_order(&mut self, context: &mut Context, slot: Slot, change: OrderChange) {
        let id = self.traders.orders[slot].account;
        let order = self.close_order(context, slot);
        self.announce_order(context, id, order, change);
    }
}
