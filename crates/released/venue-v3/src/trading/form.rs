//! Checks on an order's numbers. They are refused when out of range or off the grid, never rounded.

use wire::{MarketStatus, NewOrder, OrderKind, Price, Rate, Refusal, Side, Size, Trigger};

use crate::oracle::check_price;
use crate::state::listings::MarketState;
use crate::state::orders::limit_of;

pub(super) fn check_form(order: &NewOrder, market: &MarketState) -> Result<(), Refusal> {
    if market.status == MarketStatus::Delisted {
        return Err(Refusal::MarketDelisted);
    }
    check_size(order.size, market)?;
    limit_of(order.kind).map_or(Ok(()), |price| check_limit(price, market))?;
    if let OrderKind::Market { slippage } = order.kind
        && !(Rate::ZERO..=Rate::ONE).contains(&slippage)
    {
        return Err(Refusal::out_of_range("slippage"));
    }
    order.trigger.map(trigger_mark).map_or(Ok(()), check_price)
}

pub(super) fn check_size(size: Size, market: &MarketState) -> Result<(), Refusal> {
    let lot = market.terms.lot;
    if !(Size(1)..=Size::MAX).contains(&size) {
        return Err(Refusal::out_of_range("size"));
    }
    if size.0 % lot.0 == 0 { Ok(()) } else { Err(Refusal::OffLot { lot }) }
}

/// A tick that is wider than the band could leave no price to trade at, so it is waived.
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
