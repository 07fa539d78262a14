//! An order's turn at its market: the checks that need the book, its fills, and what is left after.

use std::mem::ManuallyDrop;

use wire::{
    Event, FillKind, InstructionResult, NewOrder, OrderChange, OrderKind, Price, Refusal, Size, Usd,
};

use super::form::{RESTING_MAX, can_rest, check_value};
use super::matcher::{Contested, Matcher};
use super::matching::{Taken, Taker, change_for};
use super::own_orders::OwnOrders;
use super::requests::{Incoming, Reply};
use crate::budget::Budget;
use crate::state::account::AccountId;
use crate::state::collections::push_with;
use crate::state::listings::is_within;
use crate::state::orders::{Order, Ticket};

/// An order that may meet the book, cut to its position if it is reduce-only.
pub(super) struct Running {
    account: AccountId,
    ticket: Ticket,
    limit: Price,
    pub own: OwnOrders,
    pub taken: Taken,
}

/// How far an order had got when it was contested.
pub(super) struct Progress {
    steps: u32,
    running: Option<Running>,
}

/// Why an order does not go on.
pub(super) enum Halt {
    Refused(Refusal),
    Contested,
}

impl From<Refusal> for Halt {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<Contested> for Halt {
    fn from(_: Contested) -> Self {
        Self::Contested
    }
}

impl Matcher<'_> {
    /// Runs an order ahead of its turn unless it would trade, and returns whether it did.
    #[inline]
    pub(super) fn receive_early(&mut self, incoming: &mut Incoming) -> bool {
        let rests = !self.crosses(&incoming.ticket.order, incoming.limit);
        if rests {
            incoming.arrival -= u64::from(std::mem::take(&mut incoming.head_start));
            self.receive(incoming).expect("only a fill can be contested");
        }
        rests
    }

    #[inline]
    pub(super) fn receive(&mut self, incoming: &mut Incoming) -> Result<(), Contested> {
        let Incoming { account, ticket, limit, arrival, amends, .. } = *incoming;
        self.arrival = arrival;
        let is_plain = can_rest(&ticket.order) && !ticket.order.reduce_only && amends.is_none();
        if ticket.order.trigger.is_some()
            || is_plain
                && incoming.head_start == 0
                && incoming.progress.is_none()
                && !self.crosses(&ticket.order, limit)
                && self.check_level(&ticket.order, limit).is_ok()
                && self.require_unfrozen(account, ticket.tags.group).is_ok()
        {
            // Its account has recorded it, and given its result.
            self.list_order(account, &Order::new(ticket, arrival, None));
            let (order, change) = (ticket.view(), OrderChange::Opened);
            push_with(&mut self.sheet.events, || Event::Order {
                account: incoming.key,
                order,
                change,
            });
            return Ok(());
        }
        self.receive_slowly(incoming)
    }

    fn receive_slowly(&mut self, incoming: &mut Incoming) -> Result<(), Contested> {
        let Incoming { account, grant, source, .. } = *incoming;
        let Progress { steps, mut running } = incoming
            .progress
            .take()
            .map_or(Progress { steps: 0, running: None }, |it| *ManuallyDrop::into_inner(it));
        let mut budget = self.budget_for(account);
        budget.spend(steps as usize);
        if grant != Usd::ZERO {
            self.participant_mut(account).granted += grant;
        }
        let result = match self.answer(incoming, &mut running, &mut budget) {
            Ok(result) => result,
            Err(Halt::Refused(refusal)) => InstructionResult::Refused { refusal },
            Err(Halt::Contested) => {
                incoming.progress =
                    Some(ManuallyDrop::new(Box::new(Progress { steps: budget.spent(), running })));
                return Err(Contested);
            }
        };
        self.sheet.replies.push(Reply { source, result, steps: budget.spent() });
        self.charge(account, budget);
        Ok(())
    }

    fn answer(
        &mut self,
        incoming: &Incoming,
        running: &mut Option<Running>,
        budget: &mut Budget,
    ) -> Result<InstructionResult, Halt> {
        let Incoming { account, ticket, limit, amends, sender, .. } = *incoming;
        let own = OwnOrders::spared(sender);
        let is_amendment = amends.is_some();
        let running = match running {
            Some(running) => running,
            None if let Some(resize) = amends => {
                match self.replace(account, ticket, resize, limit, own, budget)? {
                    Some(it) => running.insert(it),
                    None => return Ok(placed(&ticket.with_size(Size::ZERO), &Taken::default())),
                }
            }
            None => {
                // It reserves no margin while it is the taker.
                let recorded = can_rest(&ticket.order).then(|| self.order(account, ticket.id));
                if let Some(order) = recorded.flatten() {
                    self.put_order(account, Some(&order), order.with_size(Size::ZERO));
                }
                running.insert(self.prepare(account, ticket, limit, None, own, budget)?)
            }
        };
        let after = self.run(running, budget)?;
        let Taken { filled, stopped, .. } = &running.taken;
        let is_open = after.order.size > Size::ZERO;
        let change = match stopped {
            _ if !is_amendment && !is_open && *filled == Size::ZERO => {
                return Err(stopped.clone().unwrap_or(Refusal::NoLiquidity).into());
            }
            Some(refusal) => Some(change_for(refusal)),
            None if is_amendment && is_open => Some(OrderChange::Amended),
            None if is_amendment => Some(OrderChange::Filled),
            None => is_open.then_some(OrderChange::Opened),
        };
        change.inspect(|change| self.announce_order(account, after.view(), *change));
        Ok(placed(&after, &running.taken))
    }

    #[inline]
    fn crosses(&self, order: &NewOrder, limit: Price) -> bool {
        let best = self.book.depth.best_price(order.side.opposite());
        best.is_some_and(|price| is_within(order.side, price, limit))
    }

    #[inline]
    fn check_level(&self, order: &NewOrder, limit: Price) -> Result<(), Refusal> {
        let is_full = self.book.depth.has_more_than(order.side, limit, RESTING_MAX - order.size);
        if can_rest(order) && is_full {
            Err(Refusal::out_of_range("size at this price"))
        } else {
            Ok(())
        }
    }

    /// Checks an order against the book and the position, as if `replaced` were gone.
    pub(super) fn prepare(
        &mut self,
        account: AccountId,
        mut ticket: Ticket,
        limit: Price,
        replaced: Option<&Order>,
        mut own: OwnOrders,
        budget: &mut Budget,
    ) -> Result<Running, Halt> {
        let is_post_only = matches!(ticket.order.kind, OrderKind::PostOnly { .. });
        self.require_unfrozen(account, ticket.tags.group)?;
        self.check_level(&ticket.order, limit)?;
        if !is_post_only && self.crosses(&ticket.order, limit) {
            self.shared.require_running()?;
            self.shared.permits().require_agreed_clocks()?;
        }
        if ticket.order.reduce_only {
            let position = self.net(account);
            ticket.order.size = ticket.order.size.min(position.reducible(ticket.order.side));
            if ticket.order.size == Size::ZERO {
                return Err(Refusal::NothingToReduce.into());
            }
            check_value(self.shared, &ticket, || position)?;
        }
        let taker = taker_for(account, &ticket, limit);
        // An amendment that would stop before its first fill is refused while its order is still there.
        if is_post_only || replaced.is_some() {
            if !self.would_fill(&taker, &mut own, budget)? {
                own.require_none_stays()?;
            } else if is_post_only {
                return Err(Refusal::WouldCross.into());
            } else if budget.is_spent() {
                return Err(self.out_of_steps(own.out_of_steps()));
            }
        }
        if let Some(old) = replaced {
            self.look_ahead(old, &taker, &own, budget)?;
        }
        Ok(Running { account, ticket, limit, own, taken: Taken::default() })
    }

    /// An order has more steps once its market is alone, and is refused only then.
    pub(super) fn out_of_steps(&self, refusal: Refusal) -> Halt {
        if self.is_alone() { refusal.into() } else { Halt::Contested }
    }

    /// Fills what it can and rests what it may. Returns the order as it then is on the book.
    pub(super) fn run(
        &mut self,
        running: &mut Running,
        budget: &mut Budget,
    ) -> Result<Ticket, Contested> {
        let Running { account, ticket, limit, own, taken } = running;
        let NewOrder { size, reduce_only, .. } = ticket.order;
        self.take_past(&taker_for(*account, ticket, *limit), own, taken, budget)?;
        let filled = ticket.filled + taken.filled;
        let rest = Ticket { filled, ..ticket.with_size(size - taken.filled) };
        let waits = can_rest(&rest.order) && rest.order.size > Size::ZERO;
        if waits && taken.stopped.is_none() {
            taken.stopped = self.check_way_to_rest(own, *limit).err();
        }
        if waits && taken.filled > Size::ZERO && taken.stopped.is_none() && !reduce_only {
            taken.stopped = self.check_margin(*account, &rest.order, *limit).err();
        }
        if !waits || taken.stopped.is_some() {
            return Ok(rest.with_size(Size::ZERO));
        }
        self.cancel_own_orders(own, *limit);
        self.open_order(*account, rest);
        Ok(rest)
    }
}

fn taker_for(id: AccountId, ticket: &Ticket, limit: Price) -> Taker {
    let NewOrder { market, side, size, client_id, .. } = ticket.order;
    let order = Some((ticket.id, client_id));
    Taker { id, order, kind: FillKind::Order, market, side, size, limit }
}

#[inline]
pub(super) fn placed(after: &Ticket, taken: &Taken) -> InstructionResult {
    let Taken { filled, notional, .. } = *taken;
    InstructionResult::Placed { order: after.id, filled, notional, open: after.order.size }
}
