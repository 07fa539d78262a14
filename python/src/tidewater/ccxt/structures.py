"""The API's answers in the shape of CCXT's unified structures, most before its `safe_` methods.

CCXT counts in floats and milliseconds. The exact figures are in each structure's `info`.
"""

from datetime import timedelta
from decimal import Decimal
from typing import Any

import ccxt

from .. import models
from ..values import Json
from . import prices

QUOTE = "USD"
RATE_PERIOD = timedelta(hours=8)
"""The venue quotes funding for this long, and CCXT for one payment."""

_STATUSES = {"open": "open", "filled": "closed", "cancelled": "canceled", "unknown": None}
_TRIGGERS = {"stop": "stopLossPrice", "take_profit": "takeProfitPrice"}
_TIMES_IN_FORCE = {"limit": "GTC", "post_only": "PO", "immediate_or_cancel": "IOC", "market": "IOC"}
_BLANK_ORDER = dict.fromkeys(
    (
        "id",
        "timestamp",
        "datetime",
        "lastTradeTimestamp",
        "lastUpdateTimestamp",
        "fee",
        *_TRIGGERS.values(),
    )
)


def number(value: Decimal | None) -> float | None:
    return None if value is None else float(value)


def when(stamp: int) -> Json:
    return {"timestamp": stamp // 1_000, "datetime": ccxt.Exchange.iso8601(stamp // 1_000)}


def info(model: models.Model) -> Json:
    return {"info": model.model_dump(mode="json")}


def rate_for(rate: Decimal, span: timedelta) -> float:
    return float(rate) * (span / RATE_PERIOD)


def live_mark(listed: models.ListedMarket) -> Decimal | None:
    """CCXT dates a mark by the time of the read, so one that the venue doubts is left out."""
    return listed.mark if listed.fresh else None


def symbol(market: models.Market) -> str:
    return f"{market.name}/{QUOTE}:{QUOTE}"


def market(listed: models.ListedMarket, terms: models.Terms) -> Json:
    it, step = listed.market, float(prices.step(listed))
    return {
        **info(listed),
        "id": str(it.id),
        "symbol": symbol(it),
        "base": it.name,
        "baseId": it.name,
        **dict.fromkeys(("quote", "quoteId", "settle", "settleId"), QUOTE),
        "type": "swap",
        "subType": "linear",
        **dict.fromkeys(("swap", "contract", "linear"), True),
        **dict.fromkeys(("spot", "margin", "future", "option", "inverse"), False),
        "active": listed.status in ("open", "reduce_only"),
        "contractSize": 1.0,
        "taker": float(it.taker_fee),
        "maker": float(it.maker_fee),
        "precision": {"amount": float(it.lot), "price": step},
        "limits": {
            "leverage": {"min": 1.0, "max": float(1 / it.initial_margin)},
            "amount": {"min": float(it.lot), "max": None},
            "price": {"min": step, "max": None},
            "cost": {"min": float(terms.order_value_min), "max": None},
        },
        "marginModes": {"cross": True, "isolated": False},
    }


def leverage_tier(listed: models.ListedMarket) -> Json:
    """It has no `maxNotional`, since the venue caps a market's open interest and no position."""
    return {
        **info(listed.market),
        "tier": 1,
        "symbol": symbol(listed.market),
        "currency": QUOTE,
        "minNotional": 0.0,
        "maxNotional": None,
        "maintenanceMarginRate": float(listed.market.maintenance_margin),
        "maxLeverage": float(1 / listed.market.initial_margin),
    }


def levels(side: list[models.Level]) -> list[list[float]]:
    return [[float(level.price), float(level.size)] for level in side]


def candle(it: models.Candle) -> list[Any]:
    return [it.start // 1_000, *map(float, (it.open, it.high, it.low, it.close, it.volume))]


def ticker(it: models.Ticker, day: models.MarketDay | None) -> Json:
    fields = {
        **info(it.listed),
        "markPrice": live_mark(it.listed),
        "baseVolume": day.volume if day else 0.0,
        "quoteVolume": day.notional if day else 0.0,
    }
    for name, best in (("bid", it.bid), ("ask", it.ask)):
        fields[name], fields[f"{name}Volume"] = (best.price, best.size) if best else (None, None)
    if day:
        fields |= {"open": day.open, "high": day.high, "low": day.low, "close": day.close}
    return {name: float(it) if isinstance(it, Decimal) else it for name, it in fields.items()}


def public_trade(it: models.Trade) -> Json:
    return {
        **info(it),
        **when(it.stamp),
        "id": None if it.id is None else str(it.id),
        "side": it.side,
        "price": str(it.price),
        "amount": str(it.size),
    }


def own_trade(it: models.PastFill) -> Json:
    return {
        **info(it),
        **when(it.stamp),
        "id": None if it.trade is None else str(it.trade),
        "order": None if it.order is None else str(it.order),
        "side": "buy" if it.size > 0 else "sell",
        "takerOrMaker": "maker" if it.maker else "taker",
        "price": str(it.price),
        "amount": str(abs(it.size)),
        "cost": str(abs(it.notional)),
        "fee": {"currency": QUOTE, "cost": str(it.fee)},
    }


def order_type(it: models.Order) -> str:
    return "market" if it.kind.type == "market" else "limit"


def _order(terms: Json, amount: Decimal, filled: Decimal | None, cost: Decimal | None) -> Json:
    """As `safe_order` would give it, which takes longer than all the rest of placing one."""
    kind, trigger = terms["kind"], terms.get("trigger")
    mark = float(trigger["mark"]) if trigger else None
    average = float(cost / filled) if filled and cost is not None else None
    fields = {
        **_BLANK_ORDER,
        "clientOrderId": terms["client_id"],
        "type": "market" if kind["type"] == "market" else "limit",
        "timeInForce": _TIMES_IN_FORCE.get(kind["type"]),
        "postOnly": kind["type"] == "post_only",
        "reduceOnly": terms["reduce_only"],
        "side": terms["side"],
        "price": float(kind["price"]) if kind.get("price") else average,
        "triggerPrice": mark,
        "stopPrice": mark,
        "amount": float(amount),
        "filled": number(filled),
        "remaining": None if filled is None else float(amount - filled),
        "cost": number(cost),
        "average": average,
        "trades": [],
        "fees": [],
    }
    if trigger:
        fields[_TRIGGERS[trigger["type"]]] = mark
    return fields


def order(it: models.OrderReport) -> Json:
    fields, fee = info(it), {"currency": QUOTE, "cost": float(it.fee)}
    return {
        **_order(fields["info"]["order"], it.order.size, it.filled, it.notional),
        **fields,
        **when(it.placed),
        "id": str(it.id),
        "lastUpdateTimestamp": it.updated // 1_000,
        "status": _STATUSES[it.status],
        "fee": fee,
        "fees": [dict(fee)],
    }


def placed_order(sent: Json, result: models.Result) -> Json:
    """What the venue's answer says of a new order. It has no time and no fee."""
    size, filled = Decimal(sent["size"]), result.filled
    if result.refusal:
        return _order(sent, size, None, None) | info(result) | {"status": "rejected"}
    # The venue cuts a reduce-only order to the position.
    fields = _order(sent, filled + result.open if result.open else size, filled, result.notional)
    fields["status"] = "open" if result.open else "closed" if filled == size else "canceled"
    fields["id"], fields["info"] = str(result.order), result.model_dump(mode="json")
    return fields


def edited_order(old: models.OrderReport, edit: Json, result: models.Result) -> Json:
    """The `old` order, with what the venue's answer says of an edit. It has no cost and no fee.

    The answer does not count earlier fills. They follow from what is open, unless the order has
    ended, or is one that the venue may cut to the position.
    """
    size, trigger = Decimal(edit["total"] or old.order.size), old.order.trigger
    is_known = bool(result.open) and not old.order.reduce_only
    price = edit["price"] or old.order.kind.price
    level = edit["trigger"] or (trigger and trigger.mark)
    return {
        **info(result),
        **when(old.placed),
        "clientOrderId": old.order.client_id,
        "type": order_type(old.order),
        "side": old.order.side,
        "price": price and str(price),
        "triggerPrice": level and str(level),
        "status": "canceled" if result.type == "cancelled" else "open" if result.open else None,
        "amount": str(size) if is_known else None,
        "filled": str(size - result.open) if is_known else None,
        "remaining": str(result.open),
    }


def balance(margin: models.Margin) -> Json:
    dollars = {"total": str(margin.equity), "free": str(max(margin.free, Decimal(0)))}
    return {**info(margin), QUOTE: dollars}


def no_position(symbol: str) -> Json:
    return {"symbol": symbol, "side": None, "contracts": 0.0}


def leverage(initial_margin: Decimal) -> float:
    """It is rounded, since the margin was, and down, so that it can be set again."""
    return float(100 // initial_margin / 100)


def position(it: models.Position, terms: models.Market, chosen: models.Preferences) -> Json:
    value, initial = abs(it.cost + it.unrealised), chosen.initial_margin(terms)
    return {
        **info(it),
        "side": "long" if it.size > 0 else "short",
        "contracts": float(abs(it.size)),
        "contractSize": 1.0,
        "entryPrice": float(it.cost / it.size),
        "markPrice": float(value / abs(it.size)),
        "notional": float(value),
        "unrealizedPnl": float(it.unrealised),
        "liquidationPrice": number(it.liquidation_price),
        "initialMargin": float(value * initial),
        "initialMarginPercentage": float(initial),
        "maintenanceMargin": float(value * terms.maintenance_margin),
        "maintenanceMarginPercentage": float(terms.maintenance_margin),
        "leverage": leverage(initial),
        "marginMode": "cross",
        "hedged": False,
    }
