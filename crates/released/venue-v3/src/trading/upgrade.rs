//! Carries the open orders and switches of version 1 over, in their places in every queue.

use venue_v1::trading::orders::Cell;
use wire::Size;

use crate::state::account::AccountId;
use crate::state::orders::{Order, Ticket};
use crate::{SWITCH_DELAY_MAX, Venue};

impl Venue {
    /// `self` has its accounts and markets, with no orders. Version 1 did not record what an order
    /// had filled, so each starts from nothing.
    pub(crate) fn upgrade_orders(&mut self, old: &venue_v1::Venue) {
        let mut orders: Vec<_> = (old.orders.cells.iter())
            .filter_map(|cell| if let Cell::Taken(order) = cell { Some(order) } else { None })
            .collect();
        orders.sort_unstable_by_key(|order| order.arrival);
        self.orders.count = old.orders.count;
        for order in orders {
            let id = AccountId(order.account.0);
            let voided = old.accounts.list[id.0].voided.filter(|it| order.arrival < it.before);
            let ticket =
                Ticket { id: order.id, order: order.terms, filled: Size::ZERO, fired: false };
            self.insert_order(Order::new(id, ticket, order.arrival, None));
            if let Some(voided) = voided {
                let account = &mut self.accounts[id];
                let mut quote = account.quote(order.terms.market);
                quote.void(order.arrival + 1, voided.change);
                account.set_quote(quote, &self.listings);
                account.open_orders -= 1;
                self.timers.voiding.add(id);
            }
        }
        let latest = self.now.after(SWITCH_DELAY_MAX);
        for (id, account) in (0..).map(AccountId).zip(old.accounts.list.iter()) {
            self.move_switch(id, account.cancel_at.map(|at| at.min(latest)));
        }
    }
}
