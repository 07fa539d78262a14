//! A trader's instructions: what is checked before an order meets the book, and what is left after.

use crate::Context;
use wire::{
    FillKind, Instruction, InstructionResult, NewOrder, OpenOrder, OrderChange, OrderId, OrderKind,
    OrderRef, Price, Rate, Refusal, Side, Size, Trigger, Usd,
};

use super::matching::{Taken, Taker, change_for};
use super::orders::{Slot, limit_of};
use crate::account::{Account, AccountId};
use crate::budget::Budget;
use crate::listings::{MarketState, is_within};
use crate::math::{share_ceil, value_ceil, value_floor};
use crate::oracle::check_price;
use crate::stake::Exposure;
use crate::{ACCOUNT_ORDERS_MAX, VENUE_ORDERS_MAX, Venue};

/// The most that may rest at one price, or on one side for one account.
const RESTING_MAX: Size = Size(10 * Size::MAX.0);

/// Held and reduce-only orders reserve no margin, yet take up the venue's room. So each bundle of
/// open orders after the first needs the account to be worth this much.
const BUNDLE_DEPOSIT: Usd = Usd::whole(10);
const BUNDLE_ORDERS: u32 = 64;

type Answer = Result<InstructionResult, Refusal>;

/// An order that may meet the book, cut to its position if it is reduce-only.
struct Admitted {
    order: NewOrder,
    limit: Price,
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
            self.fire_switch_if_due(id);
        }
        let answer = match (*instruction, id) {
            (Instruction::CancelAll { market: Some(market) }, _)
                if self.listings.market(market).is_err() =>
            {
                Err(Refusal::UnknownMarket { market })
            }
            (Instruction::CancelAll { market }, _) => Ok(InstructionResult::Cancelled {
                orders: id.map_or(0, |id| self.cancel_all(context, id, market)),
            }),
            (Instruction::Place { order }, Some(id)) => self.place(context, id, order),
            (Instruction::Place { order }, None) => self.refuse_stranger(&order),
            (Instruction::Amend { order, price, size }, Some(id)) => {
                self.amend(context, id, order, price, size)
            }
            (Instruction::Cancel { order }, Some(id)) => self.cancel(context, id, order),
            (Instruction::Amend { .. } | Instruction::Cancel { .. }, None) => {
                Err(Refusal::UnknownOrder)
            }
            _ => unreachable!("no block of version 1 holds a later instruction"),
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
        let slot = self.orders.find(id, order).ok_or(Refusal::UnknownOrder)?;
        self.cancel_order(context, slot, OrderChange::Cancelled);
        Ok(InstructionResult::Cancelled { orders: 1 })
    }

    fn place(&mut self, context: &mut Context, id: AccountId, order: NewOrder) -> Answer {
        check_form(&order, self.listings.market(order.market)?)?;
        if order.client_id.is_some_and(|it| self.orders.find(id, OrderRef::ClientId(it)).is_some())
        {
            return Err(Refusal::ClientIdInUse);
        }
        if can_rest(&order) || order.trigger.is_some() {
            self.check_room(&self.accounts[id])?;
        }
        if order.trigger.is_some() {
            self.check_value(&self.accounts[id], &order)?;
            let open = OpenOrder { id: OrderId(self.orders.next_number()), order };
            return Ok(self.hold(context, id, open, OrderChange::Opened));
        }
        let admitted = self.admit(id, order, None)?;
        let number = OrderId(self.orders.next_number());
        let (open, taken) = self.run(context, id, number, admitted);
        if open.order.size > Size::ZERO {
            self.announce_order(context, id, open, OrderChange::Opened);
        } else if taken.filled == Size::ZERO {
            return Err(taken.stopped.unwrap_or(Refusal::NoLiquidity));
        }
        Ok(placed(open, &taken))
    }

    /// Refuses unless `account` may have one more open order.
    fn check_room(&self, account: &Account) -> Result<(), Refusal> {
        let open = account.open_orders;
        Refusal::unless_within("open orders", open as usize + 1, ACCOUNT_ORDERS_MAX)?;
        Refusal::unless_within("orders at the venue", self.orders.len() + 1, VENUE_ORDERS_MAX)?;
        let needed = order_deposit(open + 1);
        if needed == order_deposit(open) {
            return Ok(());
        }
        let available = self.standing(account).solvency();
        if available < needed { Err(Refusal::MarginShort { needed, available }) } else { Ok(()) }
    }

    fn hold(
        &mut self,
        context: &mut Context,
        id: AccountId,
        open: OpenOrder,
        change: OrderChange,
    ) -> InstructionResult {
        self.open_order(context, id, open);
        self.announce_order(context, id, open, change);
        placed(open, &Taken::default())
    }

    fn amend(
        &mut self,
        context: &mut Context,
        id: AccountId,
        order: OrderRef,
        price: Price,
        size: Size,
    ) -> Answer {
        let slot = self.orders.find(id, order).filter(|slot| self.why_void(*slot).is_none());
        let slot = slot.ok_or(Refusal::UnknownOrder)?;
        let old = self.orders[slot].view();
        let order = NewOrder { size, kind: repriced(old.order.kind, price), ..old.order };
        check_form(&order, &self.listings[order.market])?;
        self.check_value(&self.accounts[id], &order)?;
        if order.kind == old.order.kind && size <= old.order.size {
            let open = self.shrink_order(context, slot, old.order.size - size);
            self.announce_order(context, id, open, OrderChange::Amended);
            return Ok(placed(open, &Taken::default()));
        }
        if order.trigger.is_some() {
            self.close_order(context, slot);
            return Ok(self.hold(context, id, OpenOrder { order, ..old }, OrderChange::Amended));
        }
        let admitted = self.admit(id, order, Some(slot))?;
        self.close_order(context, slot);
        let (open, taken) = self.run(context, id, old.id, admitted);
        let change = match &taken.stopped {
            Some(refusal) => change_for(refusal),
            None if open.order.size == Size::ZERO => OrderChange::Filled,
            None => OrderChange::Amended,
        };
        self.announce_order(context, id, open, change);
        Ok(placed(open, &taken))
    }

    /// Sends a held order to the book, and returns how many resting orders it met.
    pub(super) fn trigger(&mut self, context: &mut Context, slot: Slot) -> usize {
        let (id, held) = (self.orders[slot].account, self.orders[slot].view());
        let gone = self.close_order(context, slot);
        let mut order = NewOrder { trigger: None, ..held.order };
        // A stop is most needed when the mark has jumped, so the band trims it and never refuses it.
        let market = &self.listings[order.market];
        if let OrderKind::Limit { price } | OrderKind::ImmediateOrCancel { price } = order.kind
            && market.is_past_band(order.side, price)
        {
            order.kind = OrderKind::Market { slippage: market.terms.band };
        }
        let (open, change, met) = match self.admit(id, order, None) {
            Ok(admitted) => {
                let (open, taken) = self.run(context, id, held.id, admitted);
                (open, taken.stopped.as_ref().map_or(OrderChange::Triggered, change_for), taken.met)
            }
            Err(refusal) => (gone, change_for(&refusal), 0),
        };
        self.announce_order(context, id, open, change);
        met
    }

    /// Checks a well-formed order against the market and the account, as if `replaced` were gone.
    fn admit(
        &mut self,
        id: AccountId,
        mut order: NewOrder,
        replaced: Option<Slot>,
    ) -> Result<Admitted, Refusal> {
        let limit = self.limit_for(&order)?;
        if order.reduce_only {
            order.size =
                order.size.min(self.accounts[id].position(order.market).reducible(order.side));
            if order.size == Size::ZERO {
                return Err(Refusal::NothingToReduce);
            }
        }
        self.check_value(&self.accounts[id], &order)?;
        if !order.reduce_only {
            self.check_margin(id, &order, limit, replaced)?;
        }
        Ok(Admitted { order, limit })
    }

    /// The worst price that `order` may fill at, if the market can take it now.
    fn limit_for(&self, order: &NewOrder) -> Result<Price, Refusal> {
        let (market, side) = (&self.listings[order.market], order.side);
        if !market.feed.fresh {
            return Err(Refusal::PricesStale);
        }
        let limit = match order.kind {
            OrderKind::Market { slippage } => market.worst_price(side, slippage),
            priced => limit_of(priced).expect("every other kind has a price"),
        };
        if market.is_past_band(side, limit) {
            let [low, high] = [Side::Sell, Side::Buy].map(|it| market.worst_price(it, Rate::ONE));
            return Err(Refusal::OutsideBand { low, high });
        }
        if can_rest(order) && market.book.size_at(side, limit) + order.size > RESTING_MAX {
            return Err(Refusal::out_of_range("size at this price"));
        }
        let best = market.book.best(side.opposite());
        match order.kind {
            _ if best.is_none_or(|(price, _)| !is_within(side, price, limit)) => Ok(limit),
            OrderKind::PostOnly { .. } => Err(Refusal::WouldCross),
            _ if self.is_busy(order.market) => Err(Refusal::MarketBusy),
            _ => Ok(limit),
        }
    }

    fn check_value(&self, account: &Account, order: &NewOrder) -> Result<(), Refusal> {
        let price = limit_of(order.kind).or(order.trigger.map(trigger_mark));
        let price = price.unwrap_or(self.listings[order.market].mark());
        let minimum = self.terms.order_value_min;
        let closes = || order.size == account.position(order.market).reducible(order.side);
        if value_floor(order.size, price) < minimum && !closes() {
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
        self.restage(id);
        let exposure = self.accounts[id].exposure(&self.listings);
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
        if reducing <= account.position(order.market).reducible(side) {
            return Ok(());
        }
        let reserved = exposure.reserved + account.extra_reserve(&quote, &self.listings);
        self.check_new_risk(account, account.cash, &Exposure { reserved, ..exposure })
    }

    /// Fills what it can and rests what it may. Returns the order as it then is on the book.
    fn run(
        &mut self,
        context: &mut Context,
        id: AccountId,
        number: OrderId,
        Admitted { order, limit }: Admitted,
    ) -> (OpenOrder, Taken) {
        let NewOrder { market, side, size, .. } = order;
        let taker =
            Taker { id, order: Some(number), kind: FillKind::Order, market, side, size, limit };
        let mut taken = self.take(context, &taker, &mut { Budget::ORDER });
        let mut rest = NewOrder { size: size - taken.filled, ..order };
        let waits = can_rest(&order) && rest.size > Size::ZERO;
        if waits && taken.filled > Size::ZERO && taken.stopped.is_none() && !order.reduce_only {
            taken.stopped = self.check_margin(id, &rest, limit, None).err();
        }
        if waits && taken.stopped.is_none() {
            self.open_order(context, id, OpenOrder { id: number, order: rest });
        } else {
            rest.size = Size::ZERO;
        }
        (OpenOrder { id: number, order: rest }, taken)
    }
}

/// What an account must be worth to have `open` orders.
pub(crate) fn order_deposit(open: u32) -> Usd {
    Usd(BUNDLE_DEPOSIT.0 * i128::from(open.saturating_sub(1) / BUNDLE_ORDERS))
}

fn placed(open: OpenOrder, taken: &Taken) -> InstructionResult {
    let Taken { filled, notional, .. } = *taken;
    InstructionResult::Placed { order: open.id, filled, notional, open: open.order.size }
}

fn can_rest(order: &NewOrder) -> bool {
    matches!(order.kind, OrderKind::Limit { .. } | OrderKind::PostOnly { .. })
}

fn trigger_mark(trigger: Trigger) -> Price {
    let (Trigger::Stop { mark } | Trigger::TakeProfit { mark }) = trigger;
    mark
}

fn repriced(kind: OrderKind, price: Price) -> OrderKind {
    match kind {
        OrderKind::Limit { .. } => OrderKind::Limit { price },
        OrderKind::ImmediateOrCancel { .. } => OrderKind::ImmediateOrCancel { price },
        OrderKind::PostOnly { .. } => OrderKind::PostOnly { price },
        OrderKind::Market { .. } => kind,
    }
}

/// Refuses numbers that are out of range, or off the market's ticks and lots.
fn check_form(order: &NewOrder, market: &MarketState) -> Result<(), Refusal> {
    let (tick, lot) = (market.terms.tick, market.terms.lot);
    if !(Size(1)..=Size::MAX).contains(&order.size) {
        return Err(Refusal::out_of_range("size"));
    }
    if order.size.0 % lot.0 != 0 {
        return Err(Refusal::OffLot { lot });
    }
    if let Some(price) = limit_of(order.kind) {
        check_price(price)?;
        if !price.0.is_multiple_of(tick.0) {
            return Err(Refusal::OffTick { tick });
        }
    }
    if let OrderKind::Market { slippage } = order.kind
        && !(Rate::ZERO..=Rate::ONE).contains(&slippage)
    {
        return Err(Refusal::out_of_range("slippage"));
    }
    order.trigger.map(trigger_mark).map_or(Ok(()), check_price)
}
