//! Telling resting orders that could fill from those that could not, without trading.
//!
//! A book may show orders that would be cancelled if they were met. Such an order must not turn a
//! post-only quote away or set the funding rate, so both look at makers as a taker would.

use std::collections::{BTreeMap, BTreeSet};

use wire::{FillKind, Key, MICRO, OrderChange, Price, Side, Size};

use super::incoming::Halt;
use super::matcher::Matcher;
use super::matching::{Offer, Taker};
use super::own_orders::OwnOrders;
use crate::MAKERS_MAX;
use crate::budget::Budget;
use crate::funding::IMPACT_NOTIONAL;
use crate::math::mul_div_ceil;
use crate::state::account::{AccountId, FUND};
use crate::state::depth::Maker;
use crate::state::listings::is_within;
use crate::state::orders::Order;

impl Matcher<'_> {
    /// What a resting `order` could do for `id`, or why it would be cancelled instead.
    fn fillable(
        &mut self,
        id: AccountId,
        maker: &Maker,
        order: &Order,
        wanted: Size,
    ) -> Result<Offer, OrderChange> {
        let taker = Taker {
            id,
            order: None,
            kind: FillKind::Order,
            market: self.id(),
            side: maker.side.opposite(),
            size: wanted,
            limit: maker.price,
        };
        self.offer(&taker, wanted, maker, order)
    }

    /// Whether an order would meet one that can fill. Makers in its way that could not are cancelled.
    pub(super) fn would_fill(
        &mut self,
        taker: &Taker,
        own: &mut OwnOrders,
        budget: &mut Budget,
    ) -> Result<bool, Halt> {
        while let Some(maker) = own.next(&self.book.depth, taker.side.opposite())
            && is_within(taker.side, maker.price, taker.limit)
        {
            let order = self.order_of(&maker);
            let Err(change) = self.fillable(taker.id, &maker, &order, taker.size) else {
                return Ok(true);
            };
            if !budget.step() {
                return Err(self.out_of_steps(own.out_of_steps()));
            }
            if !own.pass(maker, change) {
                self.remove_maker(&maker, &order, change)?;
            }
        }
        Ok(false)
    }

    /// The average price of the best [`IMPACT_NOTIONAL`] that could fill on `side`, if there is that
    /// much. It looks only if the best price is beyond the mark, as no other gives a premium.
    pub(crate) fn impact_price(
        &mut self,
        side: Side,
        topping_up: &BTreeSet<Key>,
        budget: &mut Budget,
    ) -> Option<Price> {
        let (mark, lot) = (self.market.mark(), self.market.terms.lot);
        let mut next = self.book.depth.best(side).filter(|it| !is_within(side, it.price, mark));
        let (mut left, mut size, mut cost) = (IMPACT_NOTIONAL.0 * MICRO, 0, 0);
        let mut reduced = BTreeMap::new();
        for _ in 0..MAKERS_MAX {
            let maker = next?;
            budget.spend(1);
            next = self.book.depth.after(&maker);
            let (price, owner, order) = (maker.price, maker.order.account, self.order_of(&maker));
            let needed = mul_div_ceil(left, 1, price.wide());
            let wanted = Size(needed.min(Size::MAX.wide()) as i64).max(lot);
            // The fund has no resting orders, so it stands for any other account.
            let (mut firm, only_reduces) = match self.fillable(FUND, &maker, &order, wanted) {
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
                    self.cancel_order(owner, &order, change);
                    continue;
                }
            };
            // One position stands behind all of an account's orders that only reduce it.
            if only_reduces {
                let position = self.net(owner).reducible(side);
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
