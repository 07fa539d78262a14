//! Cancelling all of an account's orders, which may be too many to remove in one block.
//!
//! They are voided at once. A void order cannot fill, reserves no margin, holds no client id and does
//! not count as open. It only waits to be removed, and accounts take turns at that.
//!
//! Removing an order takes far longer than taking it out of its level. So an incoming order does only
//! that to most of the void ones in its way.

use ledger::Context;
use wire::{Event, MarketId, OrderChange};

use super::matcher::Matcher;
use super::requests::Requests;
use crate::budget::Budget;
use crate::scopes::{AccountMut, Exchange};
use crate::state::account::AccountId;
use crate::state::depth::Maker;
use crate::state::level::Resting;
use crate::state::orders::Order;
use crate::state::set_aside::word_of;
use crate::state::stake::Quote;

/// How many orders an account has removed in one turn. Its pages are warm after the first.
pub(super) const REMOVALS_PER_TURN: u32 = 16;
/// The work that goes into setting void orders aside, with each maker that an incoming order removes.
/// The unit is an order that follows one of the same command, and so is not looked up.
const SET_ASIDE_WORK: usize = 2_048;
/// The work for any other order, and for each price, whose size is announced.
const LOOKUP_WORK: usize = 16;
const LEVEL_WORK: usize = 96;

impl AccountMut<'_> {
    /// Voids the account's orders in one market or in all, and returns how many were open. The caller
    /// must have them removed. A dead-man's switch and a liquidation leave the orders that protect a position.
    fn void(
        &mut self,
        context: &mut Context,
        market: Option<MarketId>,
        change: OrderChange,
    ) -> u32 {
        let spares_stops = matches!(change, OrderChange::DeadMansSwitch | OrderChange::Liquidation);
        let covers = |quote: &Quote| {
            market.is_none_or(|market| market == quote.market)
                && !(spares_stops && quote.purpose.is_protective())
        };
        let voided = self.account.void_quotes(covers, change, &self.shared.listings);
        if voided > 0 {
            context.emit(Event::OrdersVoided { account: self.account.key, market, change });
        }
        voided
    }

    /// Voids its orders in every market, and queues them for removal.
    pub(crate) fn void_all_orders(&mut self, context: &mut Context, change: OrderChange) {
        if self.void(context, None, change) > 0 {
            self.note(|queues, id| queues.voiding.add(id));
        }
    }

    /// Voids its orders, and returns how many were open. It removes as many as `budget` allows.
    pub(super) fn void_orders(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        market: Option<MarketId>,
        change: OrderChange,
        budget: &mut Budget,
    ) -> u32 {
        let voided = self.void(context, market, change);
        if voided > 0 && !self.remove_void(context, requests, budget) {
            self.note(|queues, id| queues.voiding.add(id));
        }
        voided
    }

    /// Removes one void order of an account that is adding an order. So however fast it places and
    /// cancels, it never has more than its limit, open and void together.
    #[inline]
    pub(super) fn make_room(&mut self, context: &mut Context, requests: &mut Requests) {
        if self.account.has_void_orders() {
            self.remove_void(context, requests, &mut Budget::new(1));
        }
    }

    /// Removes its void orders, and returns whether the last of them is gone.
    fn remove_void(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        budget: &mut Budget,
    ) -> bool {
        while self.account.has_void_orders() {
            if !budget.step() {
                return false;
            }
            let void = self.account.quotes().find_map(|quote| {
                let oldest = quote.orders.first?;
                Some((oldest, quote.why_void(self.account.orders()[oldest].arrival)?))
            });
            let (slot, change) = void.expect("an order that is not open is void");
            self.cancel_order(context, requests, slot, change);
        }
        true
    }
}

impl Exchange<'_> {
    /// Voids the orders of an account that is being closed, but for its stops, and removes the first few.
    pub(crate) fn clear_orders(
        &mut self,
        context: &mut Context,
        id: AccountId,
        budget: &mut Budget,
    ) {
        if !self.traders.accounts[id].has_unprotective_orders() {
            return;
        }
        self.edit_orders(context, id, |owner, context, requests| {
            budget.lend(REMOVALS_PER_TURN, |turn| {
                owner.void_orders(context, requests, None, OrderChange::Liquidation, turn)
            })
        });
    }

    pub(crate) fn remove_void_orders(&mut self, context: &mut Context, budget: &mut Budget) {
        while !budget.is_spent()
            && let Some(id) = self.traders.queues.voiding.pop()
        {
            let left = budget.left();
            let is_done = self.edit_orders(context, id, |owner, context, requests| {
                budget.lend(REMOVALS_PER_TURN, |turn| {
                    owner.remove_void(context, requests, turn)
                        && owner.remove_cancelled_groups(context, requests, turn)
                        && owner.remove_revoked_orders(context, requests, turn)
                })
            });
            if !is_done {
                self.traders.queues.voiding.add(id);
            }
            budget.spend(usize::from(budget.left() == left));
        }
    }
}

impl Matcher<'_> {
    /// Takes the void orders that followed `maker` out of the book.
    pub(super) fn set_aside_void_after(&mut self, maker: &Maker) {
        let mut work = 0;
        while work < SET_ASIDE_WORK
            && let Some(first @ Maker { side, price, .. }) = self.book.depth.after(maker)
            && let Some(last) = self.last_void_from(&first, &mut work)
        {
            let size = self.book.depth.set_aside(&first, |it| it.arrival <= last.arrival);
            self.sheet.events.push(Event::Level { market: self.id(), side, price, size });
            work += LEVEL_WORK;
        }
    }

    /// The last of the orders that are void from `first` on at its price, as far as `work` goes.
    fn last_void_from(&self, first: &Maker, work: &mut usize) -> Option<Resting> {
        let (mut last, mut quote) = (None::<Resting>, Quote::default());
        for order in self.book.depth.queue_from(first) {
            let run = |it: &Resting| (it.account, word_of(it.id));
            if last.is_some_and(|last| run(&last) == run(order)) {
                *work += 1;
            } else {
                quote = self.traders.accounts[order.account].quote(self.id());
                *work += LOOKUP_WORK;
            }
            if order.reduce_only || quote.why_void(order.arrival).is_none() {
                *work += LOOKUP_WORK;
                if !self.can_never_fill(order) {
                    break;
                }
            }
            last = Some(*order);
            if *work >= SET_ASIDE_WORK {
                break;
            }
        }
        last
    }

    /// A switch that is due does not count until it has fired.
    fn can_never_fill(&self, &Resting { account, id, .. }: &Resting) -> bool {
        let order = self.order(account, id).expect("its owner has it");
        let options = self.traders.accounts[account].options.as_ref();
        self.why_voided(account, &order).is_some()
            || options.is_some_and(|it| it.is_cancelled_or_expired(&order, self.shared.now))
            || self.has_tripped(account, order.tags.group)
    }

    /// Why an account's order must not fill, if it is only waiting to be removed.
    #[inline(always)]
    pub(super) fn why_void(&self, id: AccountId, order: &Order) -> Option<OrderChange> {
        let is_due = self.traders.accounts[id].cancel_at.is_some_and(|at| at <= self.shared.now)
            && !order.purpose().is_protective();
        let why = self.why_voided(id, order).or(is_due.then_some(OrderChange::DeadMansSwitch));
        why.or_else(|| self.traders.accounts[id].why_ended(order, self.shared.now))
            .or_else(|| self.has_tripped(id, order.tags.group).then_some(OrderChange::Protection))
    }

    /// The same, but for a switch that has yet to fire, and for the order's options.
    #[inline(always)]
    fn why_voided(&self, id: AccountId, order: &Order) -> Option<OrderChange> {
        let has_ended = || {
            let ended = self.participant(id).map(|it| it.exits_ended[order.terms.side as usize]);
            ended.is_some_and(|before| order.arrival < before)
        };
        let account = &self.traders.accounts[id];
        let may_be_void = account.has_void_orders() || order.terms.reduce_only;
        let why = if may_be_void { account.why_void(order) } else { None };
        debug_assert!(why == account.why_void(order));
        why.or((order.terms.reduce_only && has_ended()).then_some(OrderChange::NothingToReduce))
    }
}
