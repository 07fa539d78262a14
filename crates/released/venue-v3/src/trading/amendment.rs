//! Changing an open order. Every part that is named changes, or the whole is refused.

use std::collections::BTreeSet;

use ledger::Context;
use wire::{NewOrder, OrderChange, OrderKind, OrderRef, Price, Refusal, Size, Trigger};

use super::entry::{Answer, placed};
use super::form::{check_limit, check_size, trigger_mark};
use super::matching::{Offer, Taken, Taker, change_for};
use super::own_orders::OwnOrders;
use crate::Venue;
use crate::budget::Budget;
use crate::oracle::check_price;
use crate::state::account::AccountId;
use crate::state::listings::is_within;
use crate::state::orders::{Slot, Ticket, limit_of};

/// What is to change. `total` counts what has filled.
#[derive(Clone, Copy)]
pub struct Changes {
    pub price: Option<Price>,
    pub total: Option<Size>,
    pub trigger: Option<Price>,
}

impl Venue {
    /// Sets the price, and the size left to `size`. Its sender may not have known of the fills so
    /// far, so the order never trades more in all than the larger of `size` and what it was for.
    pub(super) fn amend(
        &mut self,
        context: &mut Context,
        id: AccountId,
        order: OrderRef,
        (price, size): (Price, Size),
    ) -> Answer {
        let slot = self.find_open(context, id, order).ok_or(Refusal::UnknownOrder)?;
        let Ticket { order, filled, .. } = self.orders[slot].ticket();
        check_size(size, &self.listings[order.market])?;
        let total = (filled + size).min(size.max(filled + order.size));
        let old_price = limit_of(order.kind).or(order.trigger.map(trigger_mark));
        let price = Some(price).filter(|_| old_price != Some(price));
        self.change_order(context, slot, Changes { price, total: Some(total), trigger: None })
    }

    pub(super) fn modify(
        &mut self,
        context: &mut Context,
        id: AccountId,
        order: OrderRef,
        changes: Changes,
    ) -> Answer {
        let Changes { price, total, trigger } = changes;
        Refusal::unless(
            price.is_some() || total.is_some() || trigger.is_some(),
            "name a price, a total size or a trigger to change",
        )?;
        let slot = self.find_open(context, id, order).ok_or(Refusal::UnknownOrder)?;
        let market = &self.listings[self.orders[slot].terms.market];
        total.map_or(Ok(()), |total| check_size(total, market))?;
        self.change_order(context, slot, changes)
    }

    fn change_order(&mut self, context: &mut Context, slot: Slot, changes: Changes) -> Answer {
        let (id, old) = (self.orders[slot].account, self.orders[slot].ticket());
        let new = Ticket { order: self.changed(&old, changes)?, ..old };
        let nothing = Taken::default();
        if new.order.size <= Size::ZERO {
            self.cancel_order(context, slot, OrderChange::Cancelled);
            return Ok(placed(&new.with_size(Size::ZERO), &nothing));
        }
        self.check_value(id, &new)?;
        let (after, taken) = if new.with_size(old.order.size).order == old.order
            && new.order.size <= old.order.size
        {
            self.shrink_order(context, slot, old.order.size - new.order.size);
            (new, nothing)
        } else if new.order.trigger.is_some() {
            self.close_order(context, slot);
            self.open_order(context, id, new);
            (new, nothing)
        } else {
            self.on_demand(id, |venue, budget| {
                let own = venue.spare_own_orders();
                let admitted = venue.admit(context, id, new, Some(slot), own, budget)?;
                venue.close_order(context, slot);
                Ok::<_, Refusal>(venue.run(context, id, admitted, budget))
            })?
        };
        let change = match &taken.stopped {
            Some(refusal) => change_for(refusal),
            None if after.order.size == Size::ZERO => OrderChange::Filled,
            None => OrderChange::Amended,
        };
        self.announce_order(context, id, after.view(), change);
        Ok(placed(&after, &taken))
    }

    /// Refuses to replace the order in `old` by `taker` if that would fail at its first fill, or
    /// stop where either side is spared. Its rest could not stay across that maker's price.
    pub(super) fn look_ahead(
        &mut self,
        old: Slot,
        taker: &Taker,
        own: &OwnOrders,
        budget: &mut Budget,
    ) -> Result<(), Refusal> {
        let mut next =
            own.next(&self.listings[taker.market].book, &self.orders, taker.side.opposite());
        let (mut wanted, mut seen, mut owners) = (taker.size, 0, BTreeSet::new());
        while let Some((price, slot)) = next.filter(|it| is_within(taker.side, it.0, taker.limit))
            && wanted > Size::ZERO
        {
            match self.offer(taker, wanted, slot, price) {
                Ok(Offer { deal, .. }) => {
                    if let Err(refusal) =
                        self.without_reserve(old, |venue| venue.check_taker(&deal))
                    {
                        if seen == 0 {
                            return Err(refusal);
                        }
                        self.require_not_spared(old, change_for(&refusal))?;
                    }
                    // An owner's first fill may leave it no position or margin for the others.
                    match owners.insert(deal.maker.id) {
                        true => wanted -= deal.size,
                        false => self.require_not_spared(slot, OrderChange::LinkStale)?,
                    }
                }
                Err(change) => self.require_not_spared(slot, change)?,
            }
            if !self.spares_makers() {
                break;
            }
            // The match needs as many steps again.
            seen += 1;
            if seen > 1 && !budget.step() || budget.left() < seen {
                return Err(Refusal::MarketBusy);
            }
            next = self.listings[taker.market].book.after(&self.orders, slot, price);
        }
        Ok(())
    }

    /// Runs `check` as if the order in `slot` reserved no margin.
    fn without_reserve<T>(&mut self, slot: Slot, check: impl FnOnce(&mut Self) -> T) -> T {
        let order = self.orders[slot];
        let before = self.accounts[order.account].quote(order.terms.market);
        let mut quote = before;
        if let Some(price) = order.resting_price().filter(|_| !order.terms.reduce_only) {
            quote.reserve(order.terms.side, -order.terms.size, price);
        }
        self.accounts[order.account].set_quote(quote, &self.listings);
        let result = check(self);
        self.accounts[order.account].set_quote(before, &self.listings);
        result
    }

    /// The order with `changes` made. Its size is not positive if the new total has filled already.
    fn changed(&self, old: &Ticket, changes: Changes) -> Result<NewOrder, Refusal> {
        let mut order = old.order;
        order.size = changes.total.map_or(order.size, |total| total - old.filled);
        if let Some(price) = changes.price.filter(|price| limit_of(order.kind) != Some(*price)) {
            order.kind = match order.kind {
                OrderKind::Limit { .. } => OrderKind::Limit { price },
                OrderKind::ImmediateOrCancel { .. } => OrderKind::ImmediateOrCancel { price },
                OrderKind::PostOnly { .. } => OrderKind::PostOnly { price },
                OrderKind::Market { .. } => return Err(Refusal::invalid(NO_PRICE)),
            };
            check_limit(price, &self.listings[order.market])?;
        }
        if let Some(mark) = changes.trigger {
            check_price(mark)?;
            order.trigger = Some(match order.trigger.filter(|_| !old.fired) {
                Some(Trigger::Stop { .. }) => Trigger::Stop { mark },
                Some(Trigger::TakeProfit { .. }) => Trigger::TakeProfit { mark },
                None => return Err(Refusal::invalid(NO_TRIGGER)),
            });
        }
        Ok(order)
    }
}

const NO_PRICE: &str =
    "a market order has no price; to move a stop or take-profit, change its trigger";
const NO_TRIGGER: &str = "the order has no trigger, or it has fired; cancel it and place another";
