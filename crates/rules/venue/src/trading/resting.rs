//! A market opens, shrinks and cancels an order, which keeps its book, the owner and the feeds in step.

use wire::{Event, NewOrder, OpenOrder, OrderChange, Side, Size};

use super::matcher::Matcher;
use super::requests::Edit;
use crate::state::account::AccountId;
use crate::state::collections::push_with;
use crate::state::depth::Maker;
use crate::state::orders::{Order, Ticket};
use crate::state::stops::Held;

impl Matcher<'_> {
    /// Puts an order on the book, or holds it if it has a trigger. The caller announces it.
    pub(super) fn open_order(&mut self, id: AccountId, ticket: Ticket) {
        let NewOrder { trigger, reduce_only, .. } = ticket.order;
        let stays_fired = ticket.fired && (trigger.is_some() || reduce_only);
        let retry_at = stays_fired.then(|| self.book.stops.retry_time(id, self.shared.now));
        let order = Order::new(ticket, self.arrival, retry_at);
        self.put_order(id, None, order);
        self.list_order(id, &order);
    }

    /// The same for an order that its owner has recorded already.
    #[inline]
    pub(super) fn list_order(&mut self, id: AccountId, order: &Order) {
        match Maker::of(id, order) {
            Some(maker @ Maker { side, price, .. }) => {
                let size = self.book.depth.add(&maker);
                if !self.book.family_runs.is_empty() {
                    self.book.family_runs.add(
                        &self.traders.accounts[id].key,
                        &maker,
                        self.shared.now,
                    );
                }
                let market = self.id();
                push_with(&mut self.sheet.events, || Event::Level { market, side, price, size });
            }
            None => self.edit(&Edit::Hold(Held::key_of(id, order), Held::of(order))),
        }
    }

    /// Puts `new`, which is no larger, in place of `old`. The caller announces it.
    #[inline]
    pub(super) fn shrink_order(&mut self, id: AccountId, old: &Order, new: Order) {
        Edit::for_shrinking(id, old, new.terms.size).inspect(|edit| self.edit(edit));
        self.put_order(id, Some(old), new);
        // Only its turn can tell whether that was the account's last entry.
        if new.terms.size == Size::ZERO
            && !old.terms.reduce_only
            && self.traders.accounts[id].has_exits()
        {
            self.wake_exits(id, &[Side::Buy, Side::Sell]);
        }
    }

    /// Removes an order. The caller announces it.
    pub(super) fn close_order(&mut self, id: AccountId, order: &Order) {
        self.shrink_order(id, order, order.with_size(Size::ZERO));
    }

    #[inline]
    pub(super) fn announce_order(&mut self, id: AccountId, order: OpenOrder, change: OrderChange) {
        push_with(&mut self.sheet.events, || Event::Order {
            account: self.traders.accounts[id].key,
            order,
            change,
        });
    }

    pub(super) fn cancel_order(&mut self, id: AccountId, order: &Order, change: OrderChange) {
        self.close_order(id, order);
        self.announce_order(id, order.with_size(Size::ZERO).view(), change);
    }

    /// Cancels an order that is resting or held here, and returns whether there was any.
    pub(crate) fn cancel_any_order(&mut self, change: OrderChange) -> bool {
        let Some((account, id)) = self.book.any_order() else { return false };
        self.cancel_order(account, &self.order(account, id).expect("its owner has it"), change);
        true
    }

    /// All that is known of an order on the book.
    #[inline]
    pub(super) fn order_of(&self, maker: &Maker) -> Order {
        self.order(maker.order.account, maker.order.id).expect("its owner has it")
    }
}
