"""Instructions for `trade`, which takes up to 100 at once."""

from typing import Literal, get_args

from .models import Market, Side
from .values import (
    ClientId,
    Duration,
    Json,
    Number,
    Time,
    client_id_text,
    decimal_text,
    duration_text,
    stamp,
)

Kind = Literal["limit", "immediate_or_cancel", "post_only"]
_KINDS = get_args(Kind)

MARKET_SLIPPAGE = "0.01"
STOP_SLIPPAGE = "1"
"""Leaves only the market's band, as a liquidation does. A tighter stop could lose to one."""


def place(
    market: Market | int,
    side: Side,
    size: Number,
    price: Number | None = None,
    *,
    kind: Kind = "limit",
    slippage: Number | None = None,
    reduce_only: bool = False,
    stop: Number | None = None,
    take_profit: Number | None = None,
    client_id: ClientId | None = None,
    bracket: Json | None = None,
    trail: Number | None = None,
    expires_at: Time | None = None,
    group: int | None = None,
) -> Json:
    """An order at `price`, or without one a market order at most `slippage` from the mark.

    `stop` and `take_profit` hold back this order, while a `bracket` closes what it opens. `trail`
    makes a market order a stop that follows the best mark, at that share of it. `slippage` is the
    market's band for a stop or a trail, and otherwise 1%.
    """
    if kind not in _KINDS:
        raise ValueError(f"there is no kind {kind!r}; choose from {', '.join(_KINDS)}")
    if price is None and kind == "post_only":
        raise ValueError("a post-only order needs a price")
    trigger = None if stop is None else {"type": "stop", "mark": decimal_text(stop)}
    if take_profit is not None:
        if trigger:
            raise ValueError("an order has a stop or a take-profit, not both; place two")
        trigger = {"type": "take_profit", "mark": decimal_text(take_profit)}
    if slippage is None:
        slippage = MARKET_SLIPPAGE if stop is None and trail is None else STOP_SLIPPAGE
    order = {
        "market": _market_id(market),
        "side": side,
        "size": decimal_text(size),
        "kind": {"type": "market", "slippage": decimal_text(slippage)}
        if price is None
        else {"type": kind, "price": decimal_text(price)},
        "reduce_only": reduce_only,
        "trigger": trigger,
        "client_id": None if client_id is None else client_id_text(client_id),
    }
    if bracket is None and trail is None and expires_at is None and group is None:
        return {"type": "place", "order": order}
    options = {
        "bracket": bracket,
        "trail": _optional_text(trail),
        "expires_at": None if expires_at is None else stamp(expires_at),
        "group": group,
    }
    return {"type": "place_with", "order": order, "options": options}


def bracket(
    *,
    take_profit: Number | None = None,
    stop_loss: Number | None = None,
    slippage: Number = STOP_SLIPPAGE,
) -> Json:
    """For `place`: the marks at which to close what it opens, at most `slippage` from the mark."""
    marks = {"take_profit": _optional_text(take_profit), "stop_loss": _optional_text(stop_loss)}
    return {**marks, "slippage": decimal_text(slippage)}


def amend(
    order: int | None = None,
    *,
    price: Number | None = None,
    total: Number | None = None,
    trigger: Number | None = None,
    size: Number | None = None,
    client_id: ClientId | None = None,
) -> Json:
    """Changes what is given of an order that is named by `order` or by `client_id`.

    `total` counts what has filled, so it means the same whatever fills meanwhile. `size` is the
    most to leave instead, and needs a `price`. `trigger` moves a stop or a take-profit.
    """
    named = reference(order, client_id)
    if size is None:
        changes = {"price": price, "total": total, "trigger": trigger}
        texts = {k: _optional_text(v) for k, v in changes.items()}
        return {"type": "modify", "order": named, **texts}
    if price is None or total is not None or trigger is not None:
        raise ValueError("`size` goes with `price` alone; use `total` with other changes")
    change = {"price": decimal_text(price), "size": decimal_text(size)}
    return {"type": "amend", "order": named, **change}


def cancel(order: int | None = None, *, client_id: ClientId | None = None) -> Json:
    return {"type": "cancel", "order": reference(order, client_id)}


def cancel_all(market: Market | int | None = None) -> Json:
    return {"type": "cancel_all", "market": None if market is None else _market_id(market)}


def cancel_group(group: int) -> Json:
    return {"type": "cancel_group", "group": group}


def group_switch(group: int, after: Duration | None) -> Json:
    """Cancels the group's orders unless this is sent again within `after`. `None` disarms it."""
    return {"type": "group_switch", "group": group, "after": _optional_duration(after)}


def protect_group(
    group: int,
    gross_max: Number | None,
    *,
    net_max: Number | None = None,
    window: Duration = "1s",
    freeze: Duration | None = None,
) -> Json:
    """Cancels the group once its resting orders trade this many dollars within `window`.

    It then refuses orders for `freeze`, or else until this is sent again. A `gross_max` of `None`
    removes the protection.
    """
    if gross_max is None and net_max is not None:
        raise ValueError("`net_max` needs a `gross_max`")
    limits = {"gross_max": _optional_text(gross_max), "net_max": _optional_text(net_max)}
    times = {"window": duration_text(window), "freeze": _optional_duration(freeze)}
    protection = None if gross_max is None else limits | times
    return {"type": "protect_group", "group": group, "protection": protection}


def _optional_text(number: Number | None) -> str | None:
    return None if number is None else decimal_text(number)


def _optional_duration(duration: Duration | None) -> str | None:
    return None if duration is None else duration_text(duration)


def _market_id(market: Market | int) -> int:
    if isinstance(market, int):
        return market
    if not isinstance(market, Market):
        raise TypeError(f"{market!r} is not a market or its id; pass client.market({market!r})")
    return market.id


def reference(order: int | None, client_id: ClientId | None) -> Json:
    if (order is None) == (client_id is None):
        raise ValueError("name the order by its id or by its client id")
    return {"id": order} if client_id is None else {"client_id": client_id_text(client_id)}
