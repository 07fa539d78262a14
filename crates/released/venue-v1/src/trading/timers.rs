//! What happens to orders without a command: dead-man's switches, mass cancels and triggers.
//!
//! An account may have too many orders to cancel in one block. They are voided at once, so that
//! none can fill, and then removed a few hundred a block.

use crate::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Done, OrderChange, Outcome, Refusal, Span, Stamp};

use super::agents::no_account;
use super::orders::Slot;
use crate::account::AccountId;
use crate::budget::Budget;
use crate::collections::Sorted;
use crate::{SWITCH_DELAY_MIN, Venue};

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Timers {
    pub switches: Sorted<(Stamp, AccountId)>,
    /// Accounts whose voided orders are not all gone.
    pub voiding: Sorted<AccountId>,
}

/// An account's orders that arrived before a point are as good as cancelled.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Voided {
    pub before: u64,
    pub change: OrderChange,
}

impl Timers {
    fn due_switch(&self, now: Stamp) -> Option<(Stamp, AccountId)> {
        self.switches.first().filter(|(at, _)| *at <= now)
    }
}

impl Venue {
    pub(crate) fn set_switch(&mut self, id: Option<AccountId>, after: Option<Span>) -> Outcome {
        Refusal::unless(
            after.is_none_or(|after| after >= SWITCH_DELAY_MIN),
            format_args!("a dead-man's switch must be at least {SWITCH_DELAY_MIN} ahead"),
        )?;
        let id = id.ok_or_else(no_account)?;
        self.fire_switch_if_due(id);
        let at = after.map(|after| self.now.after(after));
        if let Some(old) = std::mem::replace(&mut self.accounts[id].cancel_at, at) {
            self.timers.switches.remove(&(old, id));
        }
        self.timers.switches.extend(at.map(|at| ((at, id), ())));
        Ok(Done::Accepted)
    }

    pub(crate) fn fire_switches(&mut self, context: &mut Context) {
        let mut budget = Budget::CANCELS;
        while let Some((_, id)) = self.timers.due_switch(self.now)
            && budget.step()
        {
            self.fire_switch_if_due(id);
        }
        let mut budget = Budget::CANCELS;
        while let Some(id) = self.timers.voiding.first()
            && budget.step()
        {
            self.continue_voiding(context, id, &mut budget);
        }
    }

    /// Called before an account acts too, as its switch may be behind many others.
    pub(super) fn fire_switch_if_due(&mut self, id: AccountId) {
        if let Some(at) = self.accounts[id].cancel_at.filter(|at| *at <= self.now) {
            self.timers.switches.remove(&(at, id));
            self.accounts[id].cancel_at = None;
            self.void_orders(id, OrderChange::DeadMansSwitch);
        }
    }

    fn void_orders(&mut self, id: AccountId, change: OrderChange) {
        if self.accounts[id].open_orders > 0 {
            self.accounts[id].voided = Some(Voided { before: self.orders.next_number(), change });
            self.timers.voiding.add(id);
        }
    }

    fn continue_voiding(&mut self, context: &mut Context, id: AccountId, budget: &mut Budget) {
        if self.cancel_voided(context, id, budget) {
            self.accounts[id].voided = None;
            self.timers.voiding.remove(&id);
            self.touch(id);
        }
    }

    /// Voids the orders of an account that is being closed, and removes as many as it can.
    pub(crate) fn clear_orders(
        &mut self,
        context: &mut Context,
        id: AccountId,
        budget: &mut Budget,
    ) {
        if self.accounts[id].open_orders > 0 && self.accounts[id].voided.is_none() {
            self.void_orders(id, OrderChange::Liquidation);
            self.continue_voiding(context, id, budget);
        }
    }

    /// Why an order must not fill, if it is only waiting to be removed.
    pub(super) fn why_void(&self, slot: Slot) -> Option<OrderChange> {
        let order = &self.orders[slot];
        let account = &self.accounts[order.account];
        if account.cancel_at.is_some_and(|at| at <= self.now) {
            return Some(OrderChange::DeadMansSwitch);
        }
        account.voided.filter(|voided| order.arrival < voided.before).map(|voided| voided.change)
    }

    pub(crate) fn next_trigger(&self) -> Option<Slot> {
        self.listings.markets.iter().filter(|market| market.feed.fresh).find_map(|market| {
            let slot = market.book.triggered(market.mark())?;
            (!self.is_busy(market.terms.id)).then_some(slot)
        })
    }

    pub(crate) fn fire_triggers(&mut self, context: &mut Context) {
        let mut budget = Budget::TRIGGERS;
        while let Some(slot) = self.next_trigger()
            && budget.step()
        {
            match self.why_void(slot) {
                Some(change) => self.cancel_order(context, slot, change),
                None => budget.spend(self.trigger(context, slot)),
            }
        }
    }
}
