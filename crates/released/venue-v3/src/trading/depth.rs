//! Telling resting orders that could fill from those that could not, without trading.
//!
//! A book may show orders that would be cancelled if they were met. Such an order must not turn a
//! post-only quote away or set the funding rate, so both look at makers as a taker would.

use std::collections::{BTreeMap, BTreeSet};

use ledger::Context;
use wire::{
    Change, FillKind, Key, LedgerId, MICRO, MarketId, Message, NewOrder, OrderChange, Price,
    Refusal, Side, Size,
};

use super::matching::{Offer, Taker};
use super::own_orders::OwnOrders;
use crate::budget::Budget;
use crate::funding::IMPACT_NOTIONAL;
use crate::math::mul_div_ceil;
use crate::state::account::{AccountId, FUND};
use crate::state::listings::is_within;
use crate::state::orders::Slot;
use crate::{MAKERS_MAX, Venue};

impl Venue {
    /// What the order in `slot` could do for `id`, or why it would be cancelled instead.
    fn fillable(
        &mut self,
        id: AccountId,
        slot: Slot,
        price: Price,
        wanted: Size,
    ) -> Result<Offer, OrderChange> {
        let NewOrder { market, side, .. } = self.orders[slot].terms;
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
        let taker = if self.version.has(Change::OwnOrders) { id } else { FUND };
        while let Some((price, slot)) =
            own.next(&self.listings[order.market].book, &self.orders, order.side.opposite())
            && is_within(order.side, price, limit)
        {
            let Err(change) = self.fillable(taker, slot, price, order.size) else {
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

    /// Makes a sample of every market's premium due, unless the last round is still going on.
    pub(crate) fn begin_samples(&mut self) {
        if self.timers.unsampled == 0 {
            self.timers.unsampled = self.listings.markets.len() as u16;
        }
    }

    pub(crate) fn take_samples(
        &mut self,
        context: &mut Context,
        inbox: &[(LedgerId, Message)],
        budget: &mut Budget,
    ) {
        let mut topping_up = BTreeSet::new();
        if self.timers.unsampled > 0 && self.version.has(Change::TrueSamples) {
            topping_up.extend(inbox.iter().filter_map(|(_, message)| match message {
                Message::Locked { owner, .. } => Some(*owner),
                _ => None,
            }));
            match self.pause() {
                Some(_) => self.timers.unsampled = 0,
                // A link may have come back in this block, and with it what cash counts for.
                None => _ = self.reckon(),
            }
        }
        while self.timers.unsampled > 0 && !budget.is_spent() {
            self.timers.unsampled -= 1;
            let market = MarketId(self.timers.unsampled);
            if self.listings[market].is_open() {
                let [bid, ask] = [Side::Buy, Side::Sell]
                    .map(|side| self.impact_price(context, market, side, &topping_up, budget));
                self.listings[market].sample_premium(bid, ask);
            }
        }
    }

    /// The average price of the best [`IMPACT_NOTIONAL`] that could fill on `side`, if there is that
    /// much. It looks only if the best price is beyond the mark, as no other gives a premium.
    fn impact_price(
        &mut self,
        context: &mut Context,
        market: MarketId,
        side: Side,
        topping_up: &BTreeSet<Key>,
        budget: &mut Budget,
    ) -> Option<Price> {
        let (mark, lot) = (self.listings[market].mark(), self.listings[market].terms.lot);
        let mut next = self.listings[market].book.best(side);
        next = next.filter(|(best, _)| !is_within(side, *best, mark));
        let (mut left, mut size, mut cost) = (IMPACT_NOTIONAL.0 * MICRO, 0, 0);
        let mut reduced = BTreeMap::new();
        for _ in 0..MAKERS_MAX {
            let (price, slot) = next?;
            budget.spend(1);
            next = self.listings[market].book.after(&self.orders, slot, price);
            let owner = self.orders[slot].account;
            let needed = mul_div_ceil(left, 1, price.wide());
            let wanted = Size(needed.min(Size::MAX.wide()) as i64).max(lot);
            // The fund has no resting orders, so it stands for any other account.
            let (mut firm, only_reduces) = match self.fillable(FUND, slot, price, wanted) {
                Ok(offer) => (offer.deal.size, offer.only_reduces),
                // These pass by themselves, and nobody has asked to trade.
                Err(OrderChange::LinkStale | OrderChange::PricesStale) => continue,
                // This block's messages have yet to be applied.
                Err(OrderChange::MarginShort) if topping_up.contains(&self.accounts[owner].key) => {
                    continue;
                }
                Err(change) => {
                    self.cancel_order(context, slot, change);
                    continue;
                }
            };
            // One position stands behind all of an account's orders that only reduce it.
            if only_reduces {
                let position = self.accounts[owner].net(market).reducible(side);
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
