//! Stops and take-profits. One that has fired is tried again and again, until it is filled, rests on
//! the book or is cancelled, or its position is gone.

use std::collections::{BTreeSet, VecDeque};

use ledger::Context;
use wire::{
    MarketId, NewOrder, OrderChange, OrderId, OrderKind, Price, Rate, Refusal, Side, Size, Stamp,
    Trigger, Usd,
};

use super::form::limit_for;
use super::incoming::Halt;
use super::matcher::Matcher;
use super::matching::{Taken, change_for};
use super::options::Sequel;
use super::own_orders::OwnOrders;
use crate::budget::Budget;
use crate::math::{clamp_unsigned, magnitude, share_floor};
use crate::parts::Shared;
use crate::scopes::Exchange;
use crate::state::account::AccountId;
use crate::state::books::Books;
use crate::state::listings::MarketState;
use crate::state::orders::{Order, Ticket};
use crate::state::stops::{Due, Held};
use crate::{MAKERS_ASSURED, MAKERS_MAX};

/// A turn moves an order between several indexes, apart from the makers that it meets.
const TURN_STEPS: usize = 2;
/// The accounts that wait to be closed share this many tries in vain, so that stops which cannot fill
/// do not hold up the queue. One try costs about as much as a close.
const VAIN_TRIES_SHARED: u64 = 256;
/// The least and the most that one of them gets. It also gets one in each market.
const VAIN_TRIES_MIN: u64 = 2;
const VAIN_TRIES_MAX: u64 = 64;

impl Books {
    pub(crate) fn has_triggers_due(&self, shared: &Shared) -> bool {
        shared.listings.markets.iter().any(|market| self.has_turns(market, shared.now))
    }

    fn has_turns(&self, market: &MarketState, now: Stamp) -> bool {
        let (id, due) = (market.terms.id, Due::at(market.mark(), now));
        self.may_have_turns(id, due) && market.is_open() && self[id].stops.has_turns(due)
    }
}

impl Exchange<'_> {
    /// Markets take turns, and so do the accounts in each.
    pub(crate) fn fire_triggers(&mut self, context: &mut Context, budget: &mut Budget) {
        self.follow_up(context);
        let mut markets = VecDeque::new();
        for market in &self.shared.listings.markets {
            if self.books.may_have_turns(market.terms.id, Due::at(market.mark(), self.shared.now)) {
                self.books.note_stops(market.terms.id);
                markets.extend(
                    self.books.has_turns(market, self.shared.now).then_some(market.terms.id),
                );
            }
        }
        markets.rotate_left(markets.partition_point(|id| id.0 < self.books.next_to_fire));
        while !budget.is_spent()
            && let Some(market) = markets.pop_front()
        {
            self.books.next_to_fire = market.0 + 1;
            self.in_market(context, market, |matcher| matcher.serve_turn(budget));
            self.follow_up(context);
            self.books.note_stops(market);
            if self.books.has_turns(&self.shared.listings[market], self.shared.now) {
                markets.push_back(market);
            }
        }
    }

    /// The open markets where an account has a position, and a held order that this block has yet to try.
    pub(crate) fn markets_with_due_orders(&self, id: AccountId) -> BTreeSet<MarketId> {
        let account = &self.traders.accounts[id];
        let is_due = |market: &MarketId| {
            let listed = &self.shared.listings[*market];
            listed.is_open()
                && account.net(*market).size != Size::ZERO
                && self.has_due_order(
                    id,
                    *market,
                    Due::with_retries(listed.mark(), self.shared.now),
                )
        };
        account.quotes().filter(|it| it.open > 0).map(|it| it.market).filter(is_due).collect()
    }

    fn has_due_order(&self, id: AccountId, market: MarketId, due: Due) -> bool {
        let (stops, position) = (&self.books[market].stops, self.traders.accounts[id].net(market));
        // A stop that was ahead of its entry stays parked until its next turn.
        stops.due_order(id, due, |_| true).is_some()
            || position.size != Size::ZERO && stops.has_parked(id, position.closing_side())
    }

    /// Tries an account's due orders out of turn, with its `markets` taking turns. There may be no later
    /// try, so together they may meet as many makers as any order, however little is left of `budget`.
    /// So many other accounts are `waiting` to be closed.
    pub(crate) fn fire_triggers_of(
        &mut self,
        context: &mut Context,
        id: AccountId,
        markets: BTreeSet<MarketId>,
        waiting: u64,
        budget: &mut Budget,
    ) {
        self.follow_up(context);
        let mut markets = VecDeque::from_iter(markets.into_iter().map(|it| (it, false)));
        let share = (VAIN_TRIES_SHARED / (waiting + 1)).clamp(VAIN_TRIES_MIN, VAIN_TRIES_MAX);
        let mut tries = Budget::new((share as u32).max(markets.len() as u32));
        let mut own = Budget::new(MAKERS_MAX);
        while let Some((market, has_reduced)) = markets.pop_front() {
            // A try that reduces the position earns another, even for an order whose retry is far off.
            let (mark, is_earned) =
                (self.shared.listings[market].mark(), has_reduced && !own.is_spent());
            let due = match is_earned {
                true => Due::with_all_retries(mark),
                false => Due::with_retries(mark, self.shared.now),
            };
            if self.has_due_order(id, market, due) && (is_earned || tries.step()) {
                let before = self.traders.accounts[id].net(market).size;
                self.books[market].stops.enqueue(id);
                self.in_market(context, market, |matcher| matcher.serve(id, due, &mut own));
                self.follow_up(context);
                self.books.note_stops(market);
                let after = self.traders.accounts[id].net(market).size;
                markets.push_back((market, magnitude(after) < magnitude(before)));
            }
        }
        budget.spend(own.spent() as usize);
    }
}

impl Matcher<'_> {
    /// The market must be alone.
    fn serve_turn(&mut self, budget: &mut Budget) {
        let due = Due::at(self.market.mark(), self.shared.now);
        if let Some(id) = self.book.stops.begin_turn(due) {
            self.serve(id, due, budget);
        }
    }

    /// The account must be in the queue.
    fn serve(&mut self, id: AccountId, due: Due, budget: &mut Budget) {
        budget.spend(TURN_STEPS);
        self.book.stops.unpark_one(id, self.sides_to_unpark(id));
        let order = self.due_order(id, due).map(|it| self.order(id, it).expect("its owner has it"));
        if let Some(order) = order {
            match self.why_void(id, &order) {
                Some(change) => self.cancel_order(id, &order, change),
                None if self.awaits_position(id, &order) => {
                    self.book.stops.park(Held::key_of(id, &order), order.terms.side)
                }
                None => self.try_held(id, &order, due, budget),
            }
        }
        // Only its next turn shows whether an entry that has ended was its last.
        let has_ended_entry = order.is_some_and(|it| {
            !it.terms.reduce_only && self.order(id, it.id).is_none_or(|now| now.terms.reduce_only)
        });
        let sides =
            if has_ended_entry { &[Side::Buy, Side::Sell] } else { self.sides_to_unpark(id) };
        // An empty queue would forget the levels that its parked stops have yet to fire by.
        if !self.wake_exits(id, sides) && self.due_order(id, due).is_none() {
            self.book.stops.dequeue(id);
        }
    }

    fn due_order(&self, id: AccountId, due: Due) -> Option<OrderId> {
        let is_exit = |order| self.order(id, order).is_some_and(|it| it.terms.reduce_only);
        self.book.stops.due_order(id, due, is_exit)
    }

    /// An exit whose position has closed is void, so an open one with none is ahead of its entry.
    /// It waits if the account has an order here that could be that entry.
    fn awaits_position(&self, id: AccountId, order: &Order) -> bool {
        order.terms.reduce_only
            && order.retry_at.is_none()
            && self.traders.accounts[id].quote(self.id()).open > 0
            && self.net(id).reducible(order.terms.side) == Size::ZERO
    }

    /// Follows a fill that has opened a position, which orders on `side` would reduce.
    #[inline]
    pub(super) fn begin_exits(&mut self, id: AccountId, side: Side) {
        if self.traders.accounts[id].has_exits() {
            self.book.stops.note_opening(id, side);
            self.wake_exits(id, &[side]);
        }
    }

    /// Gives an account a turn if it has parked orders on `sides`, and says so.
    #[inline]
    pub(super) fn wake_exits(&mut self, id: AccountId, sides: &[Side]) -> bool {
        let is_woken = self.traders.accounts[id].has_exits() && self.book.stops.wake(id, sides);
        if is_woken {
            self.sheet.holding.push(self.id());
        }
        is_woken
    }

    /// The sides on which an account's exits do not [wait for a position](Self::awaits_position).
    fn sides_to_unpark(&self, id: AccountId) -> &'static [Side] {
        match self.net(id).size.0 {
            _ if self.traders.accounts[id].quote(self.id()).open == 0 => &[Side::Buy, Side::Sell],
            ..0 => &[Side::Buy],
            0 => &[],
            1.. => &[Side::Sell],
        }
    }

    fn try_held(&mut self, id: AccountId, order: &Order, due: Due, budget: &mut Budget) {
        let held = order.ticket();
        let NewOrder { side, reduce_only, trigger, .. } = held.order;
        self.close_order(id, order);
        let position = self.net(id).reducible(side);
        let size = if reduce_only { held.order.size.min(position) } else { held.order.size };
        let mut rest = Ticket { fired: true, ..held.with_size(size) };
        if size == Size::ZERO {
            return self.announce_order(id, rest.view(), OrderChange::NothingToReduce);
        }
        // What its entries fill from now on would be more than it closes.
        if size < held.order.size {
            budget.spend(self.cancel_entries(id, side.opposite()));
        }
        // A take-profit that the mark has left would no longer take one.
        let (rested, refusal) = match trigger {
            Some(it @ Trigger::TakeProfit { .. }) if !due.reaches(side, it) => (None, None),
            Some(it @ Trigger::Stop { mark }) if !held.fired && !due.reaches(side, it) => {
                self.send_to_book(id, &mut rest, Some(mark), budget)
            }
            _ => self.send_to_book(id, &mut rest, None, budget),
        };
        let only_closes = size <= position;
        let (after, change) = match (rested, refusal) {
            (Some(rested), _) => (rested, Some(OrderChange::Triggered)),
            (None, Some(refusal)) if !only_closes && !refusal.is_retryable() => {
                (rest.with_size(Size::ZERO), Some(change_for(&refusal)))
            }
            (None, _) => {
                if rest.order.size > Size::ZERO {
                    // What was meant to close a position must not open another once that is gone.
                    rest.order.reduce_only |= only_closes && !held.fired;
                    if let Some(group) = rest.tags.group.filter(|_| rest.order.reduce_only) {
                        rest.tags.group = None;
                        self.sheet.sequels.push((id, Sequel::LeftGroup(rest.id, group)));
                    }
                    self.open_order(id, rest);
                }
                (rest, progress(&held, &rest))
            }
        };
        change.into_iter().for_each(|it| self.announce_order(id, after.view(), it));
    }

    /// Sends a fired order to the book, and takes what fills off `rest`. Returns the order if it now
    /// rests there, and whatever stopped it. If the mark has `left` its level while it waited for its
    /// turn, its slippage counts from that level, as it would have without the wait.
    fn send_to_book(
        &mut self,
        id: AccountId,
        rest: &mut Ticket,
        left: Option<Price>,
        budget: &mut Budget,
    ) -> (Option<Ticket>, Option<Refusal>) {
        let mut order = NewOrder { trigger: None, ..rest.order };
        if let (OrderKind::Market { slippage }, Some(level)) = (order.kind, left) {
            order.kind =
                OrderKind::ImmediateOrCancel { price: slipped(level, order.side, slippage) };
        }
        // A stop is most needed when the mark has jumped, so the band trims it and never refuses it.
        let market = self.market;
        if let OrderKind::Limit { price } | OrderKind::ImmediateOrCancel { price } = order.kind
            && market.is_past_band(order.side, price)
        {
            order.kind = OrderKind::Market { slippage: market.terms.band };
        }
        let steps = (budget.left() as u32).clamp(MAKERS_ASSURED, MAKERS_MAX);
        let (own, mut makers) =
            (self.own_orders_of_fired(id, rest.id, order.side, steps), Budget::new(steps));
        let ran = self.run_fired(id, Ticket { order, ..*rest }, own, &mut makers);
        budget.spend(makers.spent() as usize);
        match ran {
            Err(Halt::Contested) => unreachable!("stops fire while their market is alone"),
            Err(Halt::Refused(refusal)) => (None, Some(refusal)),
            Ok((after, taken)) => {
                rest.order.size -= taken.filled;
                rest.filled += taken.filled;
                ((after.order.size > Size::ZERO).then_some(after), taken.stopped)
            }
        }
    }

    fn run_fired(
        &mut self,
        id: AccountId,
        ticket: Ticket,
        own: OwnOrders,
        makers: &mut Budget,
    ) -> Result<(Ticket, Taken), Halt> {
        let limit = limit_for(&ticket.order, self.market)?;
        if !ticket.order.reduce_only {
            self.check_margin(id, &ticket.order, limit)?;
        }
        let mut running = self.prepare(id, ticket, limit, None, own, makers)?;
        let after = self.run(&mut running, makers)?;
        makers.spend(running.own.extra_steps() as usize);
        Ok((after, running.taken))
    }
}

/// The worst price for `side` within `slippage` of `level`.
pub(super) fn slipped(level: Price, side: Side, slippage: Rate) -> Price {
    let room = share_floor(Usd(level.wide()), slippage).0;
    let price = if side == Side::Buy { level.wide() + room } else { level.wide() - room };
    Price(clamp_unsigned(price)).clamp(Price(1), Price::MAX)
}

/// What its owner is told of a try that did not cancel a held order, if it changed anything.
fn progress(before: &Ticket, after: &Ticket) -> Option<OrderChange> {
    if !before.fired {
        Some(OrderChange::Triggered)
    } else if after.order.size == Size::ZERO {
        Some(OrderChange::Filled)
    } else if after.filled > before.filled {
        Some(OrderChange::PartlyFilled)
    } else {
        (after.order.size < before.order.size).then_some(OrderChange::Amended)
    }
}
