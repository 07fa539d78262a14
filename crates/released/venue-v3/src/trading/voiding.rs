//! Cancelling all of an account's orders, which may be too many to remove in one block.
//!
//! They are voided at once. A void order cannot fill, reserves no margin, holds no client id and does
//! not count as open. It only waits to be removed, and accounts take turns at that.
//!
//! Removing an order takes far longer than taking it out of its level. So an incoming order does only
//! that to most of the void ones in its way.

use ledger::Context;
use wire::{Change, Event, MarketId, OrderChange, OrderRef};

use crate::Venue;
use crate::budget::Budget;
use crate::state::account::AccountId;
use crate::state::orders::{List, Slot};

/// How many orders an account has removed in one turn. Its pages are warm after the first.
const REMOVALS_PER_TURN: u32 = 16;
/// How many void orders leave the book with each maker that an incoming order removes.
const SET_ASIDE_MAX: usize = 127;

impl Venue {
    /// Voids an account's orders in one market or in all, and returns how many were open. It removes
    /// as many as `budget` allows.
    pub(super) fn void_orders(
        &mut self,
        context: &mut Context,
        id: AccountId,
        market: Option<MarketId>,
        change: OrderChange,
        budget: &mut Budget,
    ) -> u32 {
        let account = &mut self.accounts[id];
        let mut voided = 0;
        for place in 0..account.quotes().len() {
            let mut quote = account.quotes()[place];
            if quote.open > 0 && market.is_none_or(|market| market == quote.market) {
                voided += quote.open;
                quote.void(self.orders.count + 1, change);
                account.set_quote(quote, &self.listings);
            }
        }
        if voided > 0 {
            account.open_orders -= voided;
            context.emit(Event::OrdersVoided { account: account.key, market, change });
            if !self.remove_void(context, id, budget) {
                self.timers.voiding.add(id);
            }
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
            && let Some(id) = self.timers.voiding.pop()
        {
            let left = budget.left();
            if !budget.lend(REMOVALS_PER_TURN, |turn| self.remove_void(context, id, turn)) {
                self.timers.voiding.add(id);
            }
            budget.spend(usize::from(budget.left() == left));
        }
    }

    /// Removes one void order of an account that is adding an order. So however fast it places and
    /// cancels, it never has more than its limit, open and void together.
    pub(super) fn make_room(&mut self, context: &mut Context, id: AccountId) {
        if self.timers.voiding.contains(id) {
            self.remove_void(context, id, &mut Budget::new(1));
        }
    }

    /// Removes an account's void orders, and returns whether the last of them is gone.
    fn remove_void(&mut self, context: &mut Context, id: AccountId, budget: &mut Budget) -> bool {
        loop {
            let void = self.accounts[id].quotes().iter().find_map(|quote| {
                let oldest = quote.orders.first?;
                Some((oldest, quote.why_void(self.orders[oldest].arrival)?))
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
            let order = &self.orders[*slot];
            self.accounts[order.account].quote(order.terms.market).why_void(order.arrival).is_some()
        };
        let after = |slot: &Slot| self.orders.after(List::Level, *slot);
        let run =
            std::iter::successors(after(&slot), after).take(SET_ASIDE_MAX).take_while(is_voided);
        let (run, order) = (Vec::from_iter(run), self.orders[slot]);
        if let Some(price) = order.resting_price().filter(|_| !run.is_empty())
            && self.version.has(Change::VoidRuns)
        {
            let book = &mut self.listings[order.terms.market].book;
            book.set_aside(&mut self.orders, &run, order.terms.side, price);
        }
    }

    /// Why an order must not fill, if it is only waiting to be removed.
    pub(crate) fn why_void(&self, slot: Slot) -> Option<OrderChange> {
        let order = &self.orders[slot];
        let account = &self.accounts[order.account];
        let is_due = account.cancel_at.is_some_and(|at| at <= self.now);
        let voided = account.quote(order.terms.market).why_void(order.arrival);
        voided.or(is_due.then_some(OrderChange::DeadMansSwitch))
    }

    /// The account's open order of that name. A void one is removed, so that its client id is free.
    pub(super) fn find_open(
        &mut self,
        context: &mut Context,
        id: AccountId,
        order: OrderRef,
    ) -> Option<Slot> {
        let slot = self.orders.find(id, order)?;
        let Some(change) = self.why_void(slot) else { return Some(slot) };
        self.cancel_order(context, slot, change);
        None
    }
}
