"""Instructions for `trade`, which takes up to 100 at once."""

from typing import Literal, get_args

from .models import Market, Side
from .values import ClientId, Json, Number, client_id_text, decimal_text

Kind = Literal["limit", "immediate_or_cancel", "post_only"]


def place(
    market: Market | int,
    side: Side,
    size: Number,
    price: Number | None = None,
    *,
    kind: Kind = "limit",
    slippage: Number = "0.01",
    reduce_only: bool = False,
    stop: Number | None = None,
    take_profit: Number | None = None,
    client_id: ClientId | None = None,
) -> Json:
    """An order at `price`, or without one a market order at most `slippage` from the mark."""
    if kind not in get_args(Kind):
        raise ValueError(f"there is no kind {kind!r}; choose from {', '.join(get_args(Kind))}")
    if price is None and kind == "post_only":
        raise ValueError("a post-only order needs a price")
    marks = {"stop": stop, "take_profit": take_profit}
    triggers = [{"type": k, "mark": decimal_text(v)} for k, v in marks.items() if v is not None]
    if len(triggers) > 1:
        raise ValueError("an order has a stop or a take-profit, not both; place two")
    order = {
        "market": _market_id(market),
        "side": side,
        "size": decimal_text(size),
        "kind": {"type": "market", "slippage": decimal_text(slippage)}
        if price is None
        else {"type": kind, "price": decimal_text(price)},
        "reduce_only": reduce_only,
        "trigger": triggers[0] if triggers else None,
        "client_id": None if client_id is None else client_id_text(client_id),
    }
    return {"type": "place", "order": order}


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
        texts = {k: None if v is None else decimal_text(v) for k, v in changes.items()}
        return {"type": "modify", "order": named, **texts}
    if price is None or total is not None or trigger is not None:
        raise ValueError("`size` goes with `price` alone; use `total` with other changes")
    change = {"price": decimal_text(price), "size": decimal_text(size)}
    return {"type": "amend", "order": named, **change}


def cancel(order: int | None = None, *, client_id: ClientId | None = None) -> Json:
    return {"type": "cancel", "order": reference(order, client_id)}


def cancel_all(market: Market | int | None = None) -> Json:
    return {"type": "cancel_all", "market": None if market is None else _market_id(market)}


def _market_id(market: Market | int) -> int:
    if not isinstance(market, Market | int):
        raise TypeError(f"{market!r} is not a market or its id; pass client.market({market!r})")
    return market.id if isinstance(market, Market) else market


def reference(order: int | None, client_id: ClientId | None) -> Json:
    if (order is None) == (client_id is None):
        raise ValueError("name the order by its id or by its client id")
    return {"id": order} if client_id is None else {"client_id": client_id_text(client_id)}
