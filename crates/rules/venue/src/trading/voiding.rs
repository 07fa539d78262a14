//! Cancelling all of an account's orders, which may be too many to remove in one block.
//!
//! They are voided at once. A void order cannot fill, reserves no margin, holds no client id and does
//! not count as open. It only waits to be removed, and accounts take turns at that.
//!
//! Removing an order takes far longer than taking it out of its level. So an incoming order does only
//! that to most of the void ones in its way.

use ledger::Context;
use wire::{Event, MarketId, OrderChange, OrderRef};

use crate::budget::Budget;
use crate::scopes::{AccountMut, Exchange};
use crate::state::account::AccountId;
use crate::state::orders::{List, Slot};
use crate::state::stake::Quote;

/// How many orders an account has removed in one turn. Its pages are warm after the first.
const REMOVALS_PER_TURN: u32 = 16;
/// How many void orders leave the book with each maker that an incoming order removes.
const SET_ASIDE_MAX: usize = 127;

impl AccountMut<'_> {
    /// Voids the account's orders in one market or in all, and returns how many were open. The caller
    /// must have them removed. A dead-man's switch leaves the orders that protect a position.
    fn void(
        &mut self,
        context: &mut Context,
        market: Option<MarketId>,
        change: OrderChange,
    ) -> u32 {
        let covers = |quote: &Quote| {
            market.is_none_or(|market| market == quote.market)
                && !(change == OrderChange::DeadMansSwitch && quote.purpose.is_protective())
        };
        let voided =
            self.account.void_quotes(covers, self.orders.count + 1, change, &self.shared.listings);
        if voided > 0 {
            context.emit(Event::OrdersVoided { account: self.account.key, market, change });
        }
        voided
    }

    /// Voids its orders in every market, and queues them for removal.
    pub(super) fn void_all_orders(&mut self, context: &mut Context, change: OrderChange) {
        if self.void(context, None, change) > 0 {
            self.note(|queues, id| queues.voiding.add(id));
        }
    }
}

impl Exchange<'_> {
    /// Voids an account's orders, and returns how many were open. It removes as many as `budget` allows.
    pub(super) fn void_orders(
        &mut self,
        context: &mut Context,
        id: AccountId,
        market: Option<MarketId>,
        change: OrderChange,
        budget: &mut Budget,
    ) -> u32 {
        let voided = self.account_mut(id).void(context, market, change);
        if voided > 0 && !self.remove_void(context, id, budget) {
            self.traders.queues.voiding.add(id);
        }
        voided
    }

    /// Voids the orders of an account that is being closed, and removes the first few.
    pub(crate) fn clear_orders(
        &mut self,
        context: &mut Context,
        id: AccountId,
        budget: &mut Budget,
    ) {
        budget.lend(REMOVALS_PER_TURN, |turn| {
            self.void_orders(context, id, None, OrderChange::Liquidation, turn)
        });
    }

    pub(crate) fn remove_void_orders(&mut self, context: &mut Context, budget: &mut Budget) {
        while !budget.is_spent()
            && let Some(id) = self.traders.queues.voiding.pop()
        {
            let left = budget.left();
            if !budget.lend(REMOVALS_PER_TURN, |turn| self.remove_void(context, id, turn)) {
                self.traders.queues.voiding.add(id);
            }
            budget.spend(usize::from(budget.left() == left));
        }
    }

    /// Removes one void order of an account that is adding an order. So however fast it places and
    /// cancels, it never has more than its limit, open and void together.
    pub(super) fn make_room(&mut self, context: &mut Context, id: AccountId) {
        if self.traders.queues.voiding.contains(id) {
            self.remove_void(context, id, &mut Budget::new(1));
        }
    }

    /// Removes an account's void orders, and returns whether the last of them is gone.
    fn remove_void(&mut self, context: &mut Context, id: AccountId, budget: &mut Budget) -> bool {
        loop {
            let void = self.traders.accounts[id].quotes().find_map(|quote| {
                let oldest = quote.orders.first?;
                Some((oldest, quote.why_void(self.traders.orders[oldest].arrival)?))
            });
            let Some((slot, change)) = void else { return true };
            if !budget.step() {
                return false;
            }
            self.cancel_order(context, slot, change);
        }
    }

    /// Takes the void orders that follow the resting one in `slot` out of its level. The caller must then
    /// remove that one, which announces the level's size.
    pub(super) fn set_aside_void_after(&mut self, slot: Slot) {
        let is_voided = |slot: &Slot| {
            let order = &self.traders.orders[*slot];
            self.traders.accounts[order.account].why_void(order).is_some()
        };
        let after = |slot: &Slot| self.traders.orders.after(List::Level, *slot);
        let run =
            std::iter::successors(after(&slot), after).take(SET_ASIDE_MAX).take_while(is_voided);
        let (run, order) = (Vec::from_iter(run), self.traders.orders[slot]);
        if let Some(price) = order.resting_price().filter(|_| !run.is_empty()) {
            let book = &mut self.books[order.terms.market];
            book.set_aside(&mut self.traders.orders, &run, order.terms.side, price);
        }
    }

    /// Why an order must not fill, if it is only waiting to be removed.
    pub(crate) fn why_void(&self, slot: Slot) -> Option<OrderChange> {
        let order = &self.traders.orders[slot];
        let account = &self.traders.accounts[order.account];
        let is_due = account.cancel_at.is_some_and(|at| at <= self.shared.now)
            && !order.purpose().is_protective();
        account.why_void(order).or(is_due.then_some(OrderChange::DeadMansSwitch))
    }

    /// The account's open order of that name. A void one is removed, so that its client id is free.
    pub(super) fn find_open(
        &mut self,
        context: &mut Context,
        id: AccountId,
        order: OrderRef,
    ) -> Option<Slot> {
        let slot = self.traders.orders.find(id, order)?;
        let Some(change) = self.why_void(slot) else { return Some(slot) };
        self.cancel_order(context, slot, change);
        None
    }
}
