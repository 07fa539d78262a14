//! Changing an open order. Every part that is named changes, or the whole is refused.

use std::collections::BTreeSet;

use wire::{NewOrder, OrderChange, OrderKind, OrderRef, Price, Refusal, Size, Trigger};

use super::admission::{Admission, Answer};
use super::brackets::check_bracket;
use super::form::{check_limit, check_size, trigger_mark};
use super::incoming::{Halt, Running, placed};
use super::matcher::Matcher;
use super::matching::{Offer, Taken, Taker, change_for};
use super::own_orders::OwnOrders;
use crate::budget::Budget;
use crate::oracle::check_price;
use crate::state::account::AccountId;
use crate::state::listings::{MarketState, is_within};
use crate::state::open_orders::Slot;
use crate::state::orders::{Order, Ticket, limit_of};

/// What is to change. `total` counts what has filled.
#[derive(Clone, Copy)]
pub(super) struct Changes {
    pub price: Option<Price>,
    pub total: Option<Size>,
    pub trigger: Option<Price>,
}

/// How an amendment sizes an order, which may fill while it is on its way.
#[derive(Clone, Copy)]
pub(super) enum Resize {
    /// With what has filled.
    Total(Size),
    /// Its sender may not have known of the fills so far, so the order never trades more in all than
    /// the larger of this and what it was for.
    Left(Size),
}

impl Resize {
    /// It is not positive if the new total has filled already.
    fn size_for(self, order: &Order) -> Size {
        match self {
            Self::Total(total) => total - order.filled,
            Self::Left(size) => size.min(order.terms.size.max(size - order.filled)),
        }
    }
}

impl Admission<'_, '_> {
    pub(super) fn amend(&mut self, order: OrderRef, price: Price, size: Size) -> Answer {
        let slot = self.find_open(order)?.ok_or(Refusal::UnknownOrder)?;
        let order = self.owner.account.orders()[slot].terms;
        check_size(size, &self.owner.shared.listings[order.market])?;
        let old_price = limit_of(order.kind).or(order.trigger.map(trigger_mark));
        let price = Some(price).filter(|_| old_price != Some(price));
        if limit_of(order.kind).is_none() {
            return self.change_order(slot, None, price, Resize::Left(size));
        }
        self.change_order(slot, price, None, Resize::Left(size))
    }

    pub(super) fn modify(&mut self, order: OrderRef, changes: Changes) -> Answer {
        let Changes { price, total, trigger } = changes;
        Refusal::unless(
            price.is_some() || total.is_some() || trigger.is_some(),
            "name a price, a total size or a trigger to change",
        )?;
        let slot = self.find_open(order)?.ok_or(Refusal::UnknownOrder)?;
        let Order { terms, filled, .. } = self.owner.account.orders()[slot];
        total
            .map_or(Ok(()), |total| check_size(total, &self.owner.shared.listings[terms.market]))?;
        self.change_order(slot, price, trigger, Resize::Total(total.unwrap_or(filled + terms.size)))
    }

    /// Only a change that sends the order to the back of a queue needs its turn at the market.
    fn change_order(
        &mut self,
        slot: Slot,
        price: Option<Price>,
        trigger: Option<Price>,
        resize: Resize,
    ) -> Answer {
        let (shared, old) = (self.owner.shared, self.owner.account.orders()[slot]);
        let (market, size) = (old.terms.market, old.terms.size);
        let order = changed(&old.ticket(), price, trigger, &shared.listings[market])?;
        let order = NewOrder { size: resize.size_for(&old), ..order };
        let (new, nothing) = (Ticket { order, ..old.ticket() }, Taken::default());
        if order.size <= Size::ZERO {
            self.cancel(slot, OrderChange::Cancelled);
            return Ok(placed(&new.with_size(Size::ZERO), &nothing));
        }
        self.check_value(&new)?;
        let has_moved = new.with_size(size).order != old.terms;
        if has_moved
            && let Some(bracket) =
                self.owner.account.attachment(old.id).and_then(|it| it.options.bracket)
        {
            check_bracket(&order, &bracket, &shared.listings[market])?;
        }
        if !has_moved && order.size <= size {
            self.owner.shrink_order(&mut self.out.requests, slot, order.size);
            self.announce(&new, OrderChange::Amended);
        } else if order.trigger.is_some() {
            self.owner.shrink_order(&mut self.out.requests, slot, Size::ZERO);
            let retry = || self.books[market].stops.retry_time(self.owner.id, shared.now);
            self.hold_again(new, new.fired.then(retry));
            self.announce(&new, OrderChange::Amended);
        } else {
            self.send(new, Some((&old, resize)))?;
        }
        Ok(placed(&new, &nothing))
    }
}

impl Matcher<'_> {
    /// Takes an order off the book for `new`. It may have filled since that was admitted, and is
    /// cancelled if that leaves nothing.
    pub(super) fn replace(
        &mut self,
        id: AccountId,
        new: Ticket,
        resize: Resize,
        limit: Price,
        own: OwnOrders,
        budget: &mut Budget,
    ) -> Result<Option<Running>, Halt> {
        let old = self.order(id, new.id).filter(|it| self.why_void(id, it).is_none());
        let old = old.ok_or(Refusal::UnknownOrder)?;
        let size = resize.size_for(&old);
        if size <= Size::ZERO {
            self.cancel_order(id, &old, OrderChange::Cancelled);
            return Ok(None);
        }
        let new = Ticket { filled: old.filled, ..new.with_size(size) };
        // Other markets leave it the margin that admission found, but a fill here, or one alone, may not.
        let may_be_short =
            self.is_alone() || self.participant(id).is_some_and(|it| it.has_filled());
        if may_be_short && !new.order.reduce_only {
            self.without_reserve(id, &old, |it| it.check_margin(id, &new.order, limit))?;
        }
        let running = self.prepare(id, new, limit, Some(&old), own, budget)?;
        self.close_order(id, &old);
        Ok(Some(running))
    }

    /// Runs `check` as if an account's `order` reserved no margin.
    fn without_reserve<T>(
        &mut self,
        id: AccountId,
        order: &Order,
        check: impl FnOnce(&mut Self) -> T,
    ) -> T {
        self.participant_mut(id).stake.quote.discount(order);
        let result = check(self);
        self.participant_mut(id).stake.quote.count(order);
        result
    }

    /// Refuses to replace `old` by `taker` if that would fail at its first fill, or stop where either
    /// side is spared. Its rest could not stay across that maker's price.
    pub(super) fn look_ahead(
        &mut self,
        old: &Order,
        taker: &Taker,
        own: &OwnOrders,
        budget: &mut Budget,
    ) -> Result<(), Halt> {
        let mut next = own.next(self.book, taker.side.opposite());
        let (mut wanted, mut seen, mut owners) = (taker.size, 0, BTreeSet::new());
        while let Some(maker) = next.filter(|it| is_within(taker.side, it.price, taker.limit))
            && wanted > Size::ZERO
        {
            match self.offer(taker, wanted, &maker, &self.order_of(&maker)) {
                Ok(Offer { deal, is_contested, .. }) => {
                    match self.without_reserve(taker.id, old, |it| it.check_taker(&deal)) {
                        // It must be sure of that fill before it gives up its order.
                        Ok(true) => return Err(Halt::Contested),
                        Ok(false) if is_contested => return Err(Halt::Contested),
                        Ok(false) => {}
                        Err(refusal) if seen == 0 => return Err(refusal.into()),
                        Err(refusal) => self.require_not_spared(taker.id, change_for(&refusal))?,
                    }
                    // An owner's first fill may leave it no position or margin for the others.
                    match owners.insert(deal.maker.id) {
                        true => wanted -= deal.size,
                        false => self.require_not_spared(deal.maker.id, OrderChange::LinkStale)?,
                    }
                }
                Err(change) => self.require_not_spared(maker.order.account, change)?,
            }
            if !self.spares_makers() {
                break;
            }
            // The match needs as many steps again.
            seen += 1;
            if seen > 1 && !budget.step() || budget.left() < seen {
                return Err(self.out_of_steps(Refusal::MarketBusy));
            }
            next = self.book.depth.after(&maker);
        }
        Ok(())
    }
}

/// The order with any new `price` and `trigger`.
fn changed(
    old: &Ticket,
    price: Option<Price>,
    trigger: Option<Price>,
    market: &MarketState,
) -> Result<NewOrder, Refusal> {
    let mut order = old.order;
    if let Some(price) = price.filter(|price| limit_of(order.kind) != Some(*price)) {
        order.kind = match order.kind {
            OrderKind::Limit { .. } => OrderKind::Limit { price },
            OrderKind::ImmediateOrCancel { .. } => OrderKind::ImmediateOrCancel { price },
            OrderKind::PostOnly { .. } => OrderKind::PostOnly { price },
            OrderKind::Market { .. } => return Err(Refusal::invalid(NO_PRICE)),
        };
        check_limit(price, market)?;
    }
    if let Some(mark) = trigger {
        check_price(mark)?;
        order.trigger = Some(match order.trigger.filter(|_| !old.fired) {
            Some(Trigger::Stop { .. }) => Trigger::Stop { mark },
            Some(Trigger::TakeProfit { .. }) => Trigger::TakeProfit { mark },
            None => return Err(Refusal::invalid(NO_TRIGGER)),
        });
    }
    Refusal::unless(old.fired || shortfall(&order) <= shortfall(&old.order), CANNOT_FILL)?;
    Ok(order)
}

/// How far the mark must move from a held order's trigger before its price can fill. A post-only
/// order is meant to wait.
fn shortfall(order: &NewOrder) -> u64 {
    let (OrderKind::Limit { price } | OrderKind::ImmediateOrCancel { price }, Some(mark)) =
        (order.kind, order.trigger.map(trigger_mark))
    else {
        return 0;
    };
    if is_within(order.side, mark, price) { 0 } else { price.0.abs_diff(mark.0) }
}

const CANNOT_FILL: &str = "the order could not fill when it fires, as a sell's price would be above its \
    trigger or a buy's below; change the price and the trigger together";
const NO_PRICE: &str =
    "a market order has no price; to move a stop or take-profit, change its trigger";
const NO_TRIGGER: &str = "the order has no trigger, or it has fired; cancel it and place another";
