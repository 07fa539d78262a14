"""Reads the `params` of CCXT's calls. One that is not understood is refused, and never ignored."""

import re
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from decimal import ROUND_CEILING, ROUND_FLOOR, Decimal, InvalidOperation
from typing import Any

import ccxt

from .. import orders
from ..values import Json
from . import prices

_SINCE_MIN = 10**12
"""September 2001. The API refuses earlier numbers, but scripts ask for all with a small `since`."""
_KINDS = {"GTC": "limit", "GTD": "limit", "IOC": "immediate_or_cancel", "PO": "post_only"}


def to_read(params: Json | None) -> Json:
    """A copy to `pop` from."""
    return {name: value for name, value in (params or {}).items() if value is not None}


@contextmanager
def reading(params: Json | None) -> Iterator[Json]:
    """Gives `to_read`, and refuses whatever is left in it at the end."""
    yield (left := to_read(params))
    refuse(left)


def refuse(params: Json | None) -> None:
    if left := to_read(params):
        raise ccxt.NotSupported(f"tidewater does not take {', '.join(left)} in this call")


def client_id(params: Json) -> int | None:
    if (text := params.pop("clientOrderId", None)) is None:
        return None
    if not re.fullmatch("[0-9a-f]{32}", str(text)):
        raise ccxt.BadRequest("tidewater needs 32 hex digits as a clientOrderId, like uuid4().hex")
    return int(text, 16)


def order_name(id: str | None, params: Json | None) -> dict[str, Any]:
    """The arguments that name an order: its `clientOrderId` if there is one, and otherwise `id`."""
    with reading(params) as left:
        own = client_id(left)
    if own is not None:
        return {"client_id": own}
    if not str(id).isdecimal():
        raise ccxt.OrderNotFound(f"tidewater has no order {id!r}; its ids are numbers")
    return {"order": int(str(id))}


def flag(params: Json, name: str) -> bool | None:
    if (value := params.pop(name, None)) not in (None, False, True):
        raise ccxt.BadRequest(f"tidewater needs True or False as {name}, and not {value!r}")
    return None if value is None else bool(value)


def kind(params: Json) -> Any:
    time_in_force = str(params.pop("timeInForce", "GTC")).upper()
    if time_in_force == "GTD" and "goodTillDate" not in params:
        raise ccxt.ArgumentsRequired("tidewater needs goodTillDate, in milliseconds, with GTD")
    if flag(params, "postOnly"):
        if time_in_force == "IOC":
            raise ccxt.InvalidOrder("tidewater cannot make an order both postOnly and IOC")
        time_in_force = "PO"
    if time_in_force not in _KINDS:
        raise ccxt.NotSupported(f"tidewater's timeInForce is one of {', '.join(_KINDS)}")
    return _KINDS[time_in_force]


def group(params: Json) -> int | None:
    number = params.pop("group", None)
    if number is None or (type(number) is int and 0 <= number <= 255):
        return number
    raise ccxt.BadRequest(f"tidewater needs a number from 0 to 255 as group, and not {number!r}")


def leverage(times: float) -> Decimal:
    """Rounded down, so that the market's most stays within it."""
    return _rounded("leverage", times, prices.MILLIONTH, ROUND_FLOOR)


def countdown(milliseconds: float | None) -> str | None:
    """Rounded up, since none at all turns the switch off."""
    whole = _rounded("timeout", milliseconds or 0, Decimal(1), ROUND_CEILING)
    return f"{whole}ms" if whole else None


def _rounded(name: str, number: float, step: Decimal, rounding: str) -> Decimal:
    with suppress(InvalidOperation):
        if (exact := Decimal(str(number))) >= 0:
            return exact.quantize(step, rounding)
    raise ccxt.BadRequest(f"tidewater needs a positive number as {name}, and not {number!r}")


def order_options(params: Json) -> Json:
    """A new order's bracket, trail, expiry and group. `slippage` is left, as the entry needs it."""
    options: Json = {"group": group(params)}
    if (percent := params.pop("trailingPercent", None)) is not None:
        options["trail"] = prices.exact(percent) / 100
    if (until := params.pop("goodTillDate", None)) is not None:
        options["expires_at"] = int(until) * 1_000
    take_profit, stop_loss = _leg(params, "takeProfit"), _leg(params, "stopLoss")
    if (take_profit, stop_loss) != (None, None):
        slippage = {"slippage": prices.exact(params["slippage"])} if "slippage" in params else {}
        options["bracket"] = orders.bracket(
            take_profit=take_profit, stop_loss=stop_loss, **slippage
        )
    return options


def _leg(params: Json, name: str) -> Decimal | None:
    if (leg := params.pop(name, None)) is None:
        return None
    if not isinstance(leg, dict) or leg.get("triggerPrice") is None:
        raise ccxt.BadRequest(f"tidewater needs a dict with a triggerPrice as {name}")
    with reading(leg) as left:
        if left.pop("type", "market") != "market":
            raise ccxt.NotSupported(f"tidewater's {name} is a market order")
        return prices.exact(left.pop("triggerPrice"))


def period(since: int | None, params: Json | None) -> dict[str, Any]:
    """`since` and the parameter `until`, which CCXT includes, as stamps."""
    with reading(params) as left:
        until = left.pop("until", None)
    return {
        "since": None if since is None else max(since, _SINCE_MIN) * 1_000,
        "until": None if until is None else (until + 1) * 1_000,
    }


def is_within(stamp: int, period: Json) -> bool:
    since, until = period["since"], period["until"]
    return (since is None or stamp >= since) and (until is None or stamp < until)
