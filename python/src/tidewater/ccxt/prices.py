"""CCXT's floats as the venue's prices, rounded only as far as the venue's own rules need."""

from decimal import ROUND_CEILING, ROUND_FLOOR, Decimal, InvalidOperation

import ccxt

from ..models import ListedMarket, Side

MILLIONTH = Decimal("0.000001")
TICKS_IN_BAND_MIN = 100
"""With this many in the band around a price, its tick is far from waived, so no mark is read."""


def exact(price: float | str) -> Decimal:
    """To the nearest millionth, which also removes the noise of floating-point arithmetic."""
    try:
        if (value := Decimal(str(price)).quantize(MILLIONTH)) > 0:
            return value
    except InvalidOperation:
        pass
    raise ccxt.InvalidOrder(f"tidewater needs a price of at least {MILLIONTH}, and not {price!r}")


def step(listed: ListedMarket) -> Decimal:
    """What a limit must be a multiple of. The venue waives a tick that is wider than the band."""
    is_waived = listed.mark and listed.market.tick > listed.mark * listed.market.band
    return MILLIONTH if is_waived else listed.market.tick


def no_worse(limit: Decimal, side: Side, step: Decimal) -> Decimal:
    """Rounds a bid down and an offer up, so that neither trades past the limit that was given."""
    steps = (limit / step).to_integral_value(ROUND_FLOOR if side == "buy" else ROUND_CEILING)
    if not steps:
        raise ccxt.InvalidOrder(f"tidewater needs a bid of at least {step}, and not {limit}")
    return steps * step
