//! A trader's instructions: what is checked before an order meets the book, and what is left after.

use ledger::Context;
use wire::{
    Change, FillKind, Instruction, InstructionResult, MarketId, NewOrder, OrderChange, OrderId,
    OrderKind, OrderRef, Price, Rate, Refusal, Side, Size, Usd,
};

use super::amendment::Changes;
use super::form::{check_form, trigger_mark};
use super::matching::{Taken, Taker, change_for};
use super::own_orders::OwnOrders;
use crate::budget::Budget;
use crate::margin::Staged;
use crate::math::{share_ceil, value_ceil, value_floor};
use crate::state::account::AccountId;
use crate::state::listings::is_within;
use crate::state::orders::{Slot, Ticket, limit_of};
use crate::state::stake::Exposure;
use crate::{MAKERS_ASSURED, Venue};

/// The most that may rest at one price, or on one side for one account.
const RESTING_MAX: Size = Size(10 * Size::MAX.0);

pub type Answer = Result<InstructionResult, Refusal>;

/// An order that may meet the book, cut to its position if it is reduce-only.
pub struct Admitted {
    pub ticket: Ticket,
    pub limit: Price,
    pub own: OwnOrders,
}

impl Venue {
    /// Runs one instruction for an account, or for a key that has none.
    pub(crate) fn instruct(
        &mut self,
        context: &mut Context,
        id: Option<AccountId>,
        instruction: &Instruction,
    ) -> InstructionResult {
        if let Some(id) = id {
            self.fire_switch_if_due(context, id);
        }
        let answer = match (*instruction, id) {
            (Instruction::CancelAll { market }, _) => self.cancel_all(context, id, market),
            (Instruction::Place { order }, Some(id)) => self.place(context, id, order),
            (Instruction::Place { order }, None) => self.refuse_stranger(&order),
            (Instruction::Amend { order, price, size }, Some(id)) => {
                self.amend(context, id, order, (price, size))
            }
            (Instruction::Modify { order, price, total, trigger }, Some(id)) => {
                self.modify(context, id, order, Changes { price, total, trigger })
            }
            (Instruction::Cancel { order }, Some(id)) => self.cancel(context, id, order),
            (_, None) => Err(Refusal::UnknownOrder),
            _ => Err(Refusal::NotAllowed),
        };
        answer.unwrap_or_else(|refusal| InstructionResult::Refused { refusal })
    }

    fn refuse_stranger(&self, order: &NewOrder) -> Answer {
        let market = self.listings.market(order.market)?;
        check_form(order, market)?;
        let notional = value_ceil(order.size, limit_of(order.kind).unwrap_or(market.mark()));
        let needed = share_ceil(notional, market.terms.initial_margin);
        Err(Refusal::MarginShort { needed, available: Usd::ZERO })
    }

    fn cancel(&mut self, context: &mut Context, id: AccountId, order: OrderRef) -> Answer {
        let slot = self.find_open(context, id, order).ok_or(Refusal::UnknownOrder)?;
        self.cancel_order(context, slot, OrderChange::Cancelled);
        Ok(InstructionResult::Cancelled { orders: 1 })
    }

    fn cancel_all(
        &mut self,
        context: &mut Context,
        id: Option<AccountId>,
        market: Option<MarketId>,
    ) -> Answer {
        market.map(|market| self.listings.market(market)).transpose()?;
        let budget = &mut Budget::new(MAKERS_ASSURED);
        let voided =
            id.map(|id| self.void_orders(context, id, market, OrderChange::Cancelled, budget));
        self.allowance.count_matching(budget);
        Ok(InstructionResult::Cancelled { orders: voided.unwrap_or(0) })
    }

    fn place(&mut self, context: &mut Context, id: AccountId, order: NewOrder) -> Answer {
        check_form(&order, self.listings.market(order.market)?)?;
        let name = order.client_id.map(OrderRef::ClientId);
        if name.and_then(|name| self.find_open(context, id, name)).is_some() {
            return Err(Refusal::ClientIdInUse);
        }
        self.make_room(context, id);
        let unnumbered = Ticket { id: OrderId(0), order, filled: Size::ZERO, fired: false };
        let (after, taken) = if order.trigger.is_some() {
            self.check_value(id, &unnumbered)?;
            self.check_room(id)?;
            let held = Ticket { id: OrderId(self.orders.next_number()), ..unnumbered };
            self.open_order(context, id, held);
            (held, Taken::default())
        } else {
            self.on_demand(id, |venue, budget| {
                let own = venue.spare_own_orders();
                let mut admitted = venue.admit(context, id, unnumbered, None, own, budget)?;
                if can_rest(&order) {
                    venue.check_room(id)?;
                }
                admitted.ticket.id = OrderId(venue.orders.next_number());
                Ok::<_, Refusal>(venue.run(context, id, admitted, budget))
            })?
        };
        if after.order.size > Size::ZERO {
            self.announce_order(context, id, after.view(), OrderChange::Opened);
        } else if taken.filled == Size::ZERO {
            return Err(taken.stopped.unwrap_or(Refusal::NoLiquidity));
        } else if let Some(refusal) = &taken.stopped {
            self.announce_order(context, id, after.view(), change_for(refusal));
        }
        Ok(placed(&after, &taken))
    }

    /// Checks a well-formed order against the market and the account, as if `replaced` were gone.
    pub(super) fn admit(
        &mut self,
        context: &mut Context,
        id: AccountId,
        mut ticket: Ticket,
        replaced: Option<Slot>,
        mut own: OwnOrders,
        budget: &mut Budget,
    ) -> Result<Admitted, Refusal> {
        let order = &mut ticket.order;
        let limit = self.limit_for(order)?;
        if order.reduce_only {
            order.size = order.size.min(self.accounts[id].net(order.market).reducible(order.side));
            if order.size == Size::ZERO {
                return Err(Refusal::NothingToReduce);
            }
        }
        let order = ticket.order;
        self.check_value(id, &ticket)?;
        if !order.reduce_only {
            self.check_margin(id, &order, limit, replaced)?;
        }
        let is_post_only = matches!(order.kind, OrderKind::PostOnly { .. });
        // An amendment that would stop before its first fill is refused while its order is still there.
        let is_amended = replaced.is_some() && self.version.has(Change::RefusalsCancelNothing);
        if (is_post_only || is_amended)
            && self.would_fill(context, id, &order, limit, &mut own, budget)?
        {
            if is_post_only {
                return Err(Refusal::WouldCross);
            } else if budget.is_spent() {
                return Err(own.out_of_steps());
            }
        }
        if let Some(old) = replaced
            && self.version.has(Change::AmendmentsLookAhead)
        {
            self.look_ahead(old, &taker_for(id, &ticket, limit), &own, budget)?;
        }
        Ok(Admitted { ticket, limit, own })
    }

    /// The worst price that `order` may fill at, if the market can take it now.
    fn limit_for(&self, order: &NewOrder) -> Result<Price, Refusal> {
        let (market, side) = (&self.listings[order.market], order.side);
        market.require_open()?;
        let limit = match order.kind {
            OrderKind::Market { slippage } => market.worst_price(side, slippage),
            priced => limit_of(priced).expect("every other kind has a price"),
        };
        if market.is_past_band(side, limit) {
            let [low, high] = [Side::Sell, Side::Buy].map(|it| market.worst_price(it, Rate::ONE));
            return Err(Refusal::OutsideBand { low, high });
        }
        if can_rest(order) && market.book.has_more_than(side, limit, RESTING_MAX - order.size) {
            return Err(Refusal::out_of_range("size at this price"));
        }
        let best = market.book.best(side.opposite());
        let crosses = best.is_some_and(|(price, _)| is_within(side, price, limit));
        if crosses && !matches!(order.kind, OrderKind::PostOnly { .. }) {
            self.require_running()?;
        }
        Ok(limit)
    }

    /// An order is judged with what it has filled, and not again once it has fired.
    pub(super) fn check_value(&self, id: AccountId, ticket: &Ticket) -> Result<(), Refusal> {
        let Ticket { order, filled, fired, .. } = ticket;
        let price = limit_of(order.kind).or(order.trigger.map(trigger_mark));
        let price = price.unwrap_or(self.listings[order.market].mark());
        let minimum = self.terms.order_value_min;
        let closes = || order.size == self.accounts[id].net(order.market).reducible(order.side);
        if !fired && value_floor(order.size + *filled, price) < minimum && !closes() {
            return Err(Refusal::OrderTooSmall { minimum });
        }
        Ok(())
    }

    /// An order needs initial margin unless, with the others on its side, it only reduces.
    fn check_margin(
        &mut self,
        id: AccountId,
        order: &NewOrder,
        limit: Price,
        replaced: Option<Slot>,
    ) -> Result<(), Refusal> {
        let staged @ Staged { exposure, .. } = self.staged(id);
        let (account, market, side) =
            (&self.accounts[id], &self.listings[order.market], order.side);
        let mut quote = account.quote(order.market);
        if let Some(old) = replaced.map(|slot| &self.orders[slot])
            && let Some(price) = old.resting_price()
        {
            quote.reserve(side, -old.terms.size, price);
        }
        // What cannot rest is judged at the mark here, and at its real prices as it fills.
        quote.reserve(side, order.size, if can_rest(order) { limit } else { market.mark() });
        if quote.size(side) > RESTING_MAX {
            return Err(Refusal::out_of_range("size of the account's orders"));
        }
        let reducing = if can_rest(order) { quote.size(side) } else { order.size };
        if reducing <= account.net(order.market).reducible(side) {
            return Ok(());
        }
        if market.status == wire::MarketStatus::ReduceOnly {
            return Err(Refusal::MarketReduceOnly);
        }
        let reserved = exposure.reserved + account.extra_reserve(&quote, &self.listings);
        self.check_new_risk(&staged, account.cash, &Exposure { reserved, ..exposure })
    }

    /// Fills what it can and rests what it may. Returns the order as it then is on the book.
    pub(super) fn run(
        &mut self,
        context: &mut Context,
        id: AccountId,
        Admitted { ticket, limit, mut own }: Admitted,
        budget: &mut Budget,
    ) -> (Ticket, Taken) {
        let NewOrder { size, reduce_only, .. } = ticket.order;
        let mut taken = self.take_past(context, &taker_for(id, &ticket, limit), &mut own, budget);
        let filled = ticket.filled + taken.filled;
        let rest = Ticket { filled, ..ticket.with_size(size - taken.filled) };
        let waits = can_rest(&rest.order) && rest.order.size > Size::ZERO;
        if waits && taken.filled > Size::ZERO && taken.stopped.is_none() && !reduce_only {
            taken.stopped = self.check_margin(id, &rest.order, limit, None).err();
        }
        if !waits || taken.stopped.is_some() {
            return (rest.with_size(Size::ZERO), taken);
        }
        self.cancel_own_orders(context, &mut own);
        self.open_order(context, id, rest);
        (rest, taken)
    }
}

fn taker_for(id: AccountId, ticket: &Ticket, limit: Price) -> Taker {
    let NewOrder { market, side, size, client_id, .. } = ticket.order;
    let order = Some((ticket.id, client_id));
    Taker { id, order, kind: FillKind::Order, market, side, size, limit }
}

pub(super) fn placed(after: &Ticket, taken: &Taken) -> InstructionResult {
    let Taken { filled, notional, .. } = *taken;
    InstructionResult::Placed { order: after.id, filled, notional, open: after.order.size }
}

fn can_rest(order: &NewOrder) -> bool {
    matches!(order.kind, OrderKind::Limit { .. } | OrderKind::PostOnly { .. })
}
