//! Telling resting orders that could fill from those that could not, without trading.
//!
//! A book may show orders that would be cancelled if they were met. Such an order must not turn a
//! post-only quote away or set the funding rate, so both look at makers as a taker would.

use std::collections::{BTreeMap, BTreeSet};

use ledger::Context;
use wire::{FillKind, Key, MICRO, MarketId, NewOrder, OrderChange, Price, Refusal, Side, Size};

use super::matching::{Offer, Taker};
use super::own_orders::OwnOrders;
use crate::MAKERS_MAX;
use crate::budget::Budget;
use crate::funding::IMPACT_NOTIONAL;
use crate::math::mul_div_ceil;
use crate::scopes::Exchange;
use crate::state::account::{AccountId, FUND};
use crate::state::listings::is_within;
use crate::state::orders::Slot;

impl Exchange<'_> {
    /// What the order in `slot` could do for `id`, or why it would be cancelled instead.
    fn fillable(
        &mut self,
        id: AccountId,
        slot: Slot,
        price: Price,
        wanted: Size,
    ) -> Result<Offer, OrderChange> {
        let NewOrder { market, side, .. } = self.traders.orders[slot].terms;
        let taker = Taker {
            id,
            order: None,
            kind: FillKind::Order,
            market,
            side: side.opposite(),
            size: wanted,
            limit: price,
        };
        self.offer(&taker, wanted, slot, price)
    }

    /// Whether an order would meet one that can fill. Makers in its way that could not are cancelled.
    pub(super) fn would_fill(
        &mut self,
        context: &mut Context,
        id: AccountId,
        order: &NewOrder,
        limit: Price,
        own: &mut OwnOrders,
        budget: &mut Budget,
    ) -> Result<bool, Refusal> {
        while let Some((price, slot)) =
            own.next(&self.books[order.market], &self.traders.orders, order.side.opposite())
            && is_within(order.side, price, limit)
        {
            let Err(change) = self.fillable(id, slot, price, order.size) else {
                return Ok(true);
            };
            if !budget.step() {
                return Err(own.out_of_steps());
            }
            if !own.pass((price, slot), change) {
                self.remove_maker(context, slot, change)?;
            }
        }
        Ok(false)
    }

    /// The average price of the best [`IMPACT_NOTIONAL`] that could fill on `side`, if there is that
    /// much. It looks only if the best price is beyond the mark, as no other gives a premium.
    pub(crate) fn impact_price(
        &mut self,
        context: &mut Context,
        market: MarketId,
        side: Side,
        topping_up: &BTreeSet<Key>,
        budget: &mut Budget,
    ) -> Option<Price> {
        let (mark, lot) =
            (self.shared.listings[market].mark(), self.shared.listings[market].terms.lot);
        let mut next = self.books[market].best(side);
        next = next.filter(|(best, _)| !is_within(side, *best, mark));
        let (mut left, mut size, mut cost) = (IMPACT_NOTIONAL.0 * MICRO, 0, 0);
        let mut reduced = BTreeMap::new();
        for _ in 0..MAKERS_MAX {
            let (price, slot) = next?;
            budget.spend(1);
            next = self.books[market].after(&self.traders.orders, slot, price);
            let owner = self.traders.orders[slot].account;
            let needed = mul_div_ceil(left, 1, price.wide());
            let wanted = Size(needed.min(Size::MAX.wide()) as i64).max(lot);
            // The fund has no resting orders, so it stands for any other account.
            let (mut firm, only_reduces) = match self.fillable(FUND, slot, price, wanted) {
                Ok(offer) => (offer.deal.size, offer.only_reduces),
                // These pass by themselves, and nobody has asked to trade.
                Err(OrderChange::LinkStale | OrderChange::PricesStale) => continue,
                // This block's messages have yet to be applied.
                Err(OrderChange::MarginShort)
                    if topping_up.contains(&self.traders.accounts[owner].key) =>
                {
                    continue;
                }
                Err(change) => {
                    self.cancel_order(context, slot, change);
                    continue;
                }
            };
            // One position stands behind all of an account's orders that only reduce it.
            if only_reduces {
                let position = self.traders.accounts[owner].net(market).reducible(side);
                let unused = reduced.entry(owner).or_insert(position);
                firm = firm.min(*unused);
                *unused -= firm;
            }
            let part = firm.wide().min(needed);
            (size, cost) = (size + part, cost + part * price.wide());
            left -= part * price.wide();
            if left <= 0 {
                return Some(Price((cost / size) as u64));
            }
        }
        None
    }
}
