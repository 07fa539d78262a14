"""This package's exceptions as CCXT's."""

import functools
import time
from collections.abc import Callable
from typing import ParamSpec, TypeVar

import ccxt

from ..errors import Closed, OutcomeUnknown, Refused, TidewaterError, Unreachable

Arguments = ParamSpec("Arguments")
Value = TypeVar("Value")

_CODES = {
    ccxt.InsufficientFunds: ("margin_short", "in_liquidation"),
    ccxt.OrderNotFound: ("unknown_order", "no_such_order"),
    ccxt.DuplicateOrderId: ("client_id_in_use",),
    ccxt.OrderImmediatelyFillable: ("would_cross",),
    ccxt.OrderNotFillable: ("no_liquidity",),
    ccxt.InvalidOrder: (
        "off_tick",
        "off_lot",
        "out_of_range",
        "order_too_small",
        "outside_band",
        "nothing_to_reduce",
        "open_interest_cap",
        "market_reduce_only",
    ),
    ccxt.MarketClosed: ("market_delisted",),
    ccxt.BadSymbol: ("unknown_market",),
    ccxt.PermissionDenied: ("not_allowed",),
    ccxt.BadRequest: ("invalid", "malformed", "past_limit"),
    ccxt.NotSupported: ("history_off",),
}
_BY_CODE = {code: kind for kind, codes in _CODES.items() for code in codes}


def as_ccxt(error: TidewaterError | ValueError) -> Exception:
    kind: type[Exception]
    match error:
        case Refused(retryable=True) | Unreachable():
            kind = ccxt.ExchangeNotAvailable
        case Refused(code=code):
            kind = _BY_CODE.get(code, ccxt.ExchangeError)
        case OutcomeUnknown():
            kind = ccxt.RequestTimeout
        case ValueError():
            kind = ccxt.BadRequest
        case _:
            kind = ccxt.ExchangeError
    unified = kind(f"tidewater {error}")
    unified.__cause__ = error
    return unified


def translated(method: Callable[Arguments, Value]) -> Callable[Arguments, Value]:
    """Makes a method raise only CCXT's exceptions. The original is their `__cause__`."""

    @functools.wraps(method)
    def call(*args: Arguments.args, **kwargs: Arguments.kwargs) -> Value:
        try:
            return method(*args, **kwargs)
        except (TidewaterError, ValueError) as error:
            if isinstance(error, OutcomeUnknown) and not isinstance(error.__cause__, Closed):
                # The caller will look for its order, which must not be able to run after that.
                time.sleep(max(error.runs_until - time.monotonic(), 0))
            raise as_ccxt(error) from error
        except (ArithmeticError, LookupError) as error:
            raise ccxt.BadResponse(f"tidewater gave figures that do not fit: {error!r}") from error

    return call
