//! Checks on an order that need no book. Its numbers are refused when out of range or off the grid, never rounded.

use wire::{MarketStatus, NewOrder, OrderKind, Price, Rate, Refusal, Side, Size, Trigger};

use crate::math::value_floor;
use crate::oracle::check_price;
use crate::parts::Shared;
use crate::state::listings::MarketState;
use crate::state::orders::{Ticket, limit_of};
use crate::state::stake::{NetPosition, Quote};

/// The most that may rest at one price, or on one side for one account.
pub(super) const RESTING_MAX: Size = Size(10 * Size::MAX.0);

#[inline(always)]
pub(super) fn check_form(order: &NewOrder, market: &MarketState) -> Result<(), Refusal> {
    if market.status == MarketStatus::Delisted {
        return Err(Refusal::MarketDelisted);
    }
    check_size(order.size, market)?;
    if let Some(price) = limit_of(order.kind) {
        check_limit(price, market)?;
    }
    if let OrderKind::Market { slippage } = order.kind
        && !(Rate::ZERO..=Rate::ONE).contains(&slippage)
    {
        return Err(Refusal::out_of_range("slippage"));
    }
    match order.trigger {
        Some(trigger) => check_price(trigger_mark(trigger)),
        None => Ok(()),
    }
}

#[inline(always)]
pub(super) fn check_size(size: Size, market: &MarketState) -> Result<(), Refusal> {
    let lot = market.terms.lot;
    if !(Size(1)..=Size::MAX).contains(&size) {
        return Err(Refusal::out_of_range("size"));
    }
    if size.0 % lot.0 == 0 { Ok(()) } else { Err(Refusal::OffLot { lot }) }
}

/// A tick that is wider than the band could leave no price to trade at, so it is waived.
#[inline(always)]
pub(super) fn check_limit(price: Price, market: &MarketState) -> Result<(), Refusal> {
    let (tick, mark) = (market.terms.tick, market.mark());
    check_price(price)?;
    let is_waived =
        || mark > Price::ZERO && tick.0 > market.worst_price(Side::Buy, Rate::ONE).0 - mark.0;
    if price.0.is_multiple_of(tick.0) || is_waived() {
        Ok(())
    } else {
        Err(Refusal::OffTick { tick })
    }
}

pub(super) fn trigger_mark(trigger: Trigger) -> Price {
    let (Trigger::Stop { mark } | Trigger::TakeProfit { mark }) = trigger;
    mark
}

#[inline]
pub(super) fn can_rest(order: &NewOrder) -> bool {
    matches!(order.kind, OrderKind::Limit { .. } | OrderKind::PostOnly { .. })
}

/// The worst price that `order` may fill at, if the market can take it now.
#[inline(always)]
pub(super) fn limit_for(order: &NewOrder, market: &MarketState) -> Result<Price, Refusal> {
    market.require_open()?;
    let limit = match order.kind {
        OrderKind::Market { slippage } => market.worst_price(order.side, slippage),
        priced => limit_of(priced).expect("every other kind has a price"),
    };
    if market.is_past_band(order.side, limit) {
        let [low, high] = [Side::Sell, Side::Buy].map(|it| market.worst_price(it, Rate::ONE));
        return Err(Refusal::OutsideBand { low, high });
    }
    Ok(limit)
}

/// An order is judged with what it has filled, and not again once it has fired.
#[inline(always)]
pub(super) fn check_value(
    shared: &Shared,
    Ticket { order, filled, fired, .. }: &Ticket,
    position: impl FnOnce() -> NetPosition,
) -> Result<(), Refusal> {
    let price = limit_of(order.kind).or(order.trigger.map(trigger_mark));
    let price = price.unwrap_or(shared.listings[order.market].mark());
    let minimum = shared.terms.order_value_min;
    let closes = || order.size == position().reducible(order.side);
    if !fired && value_floor(order.size + *filled, price) < minimum && !closes() {
        return Err(Refusal::OrderTooSmall { minimum });
    }
    Ok(())
}

/// Adds an order to `quote`. It needs initial margin unless, with the others on its side, it only reduces.
#[inline(always)]
pub(super) fn needs_margin(
    order: &NewOrder,
    limit: Price,
    quote: &mut Quote,
    position: NetPosition,
    market: &MarketState,
) -> Result<bool, Refusal> {
    // What cannot rest is judged at the mark here, and at its real prices as it fills.
    quote.reserve(order.side, order.size, if can_rest(order) { limit } else { market.mark() });
    if quote.size(order.side) > RESTING_MAX {
        return Err(Refusal::out_of_range("size of the account's orders"));
    }
    let reducing = if can_rest(order) { quote.size(order.side) } else { order.size };
    let adds_risk = reducing > position.reducible(order.side);
    if adds_risk && market.status == MarketStatus::ReduceOnly {
        return Err(Refusal::MarketReduceOnly);
    }
    Ok(adds_risk)
}
