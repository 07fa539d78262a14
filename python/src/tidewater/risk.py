"""What a risk desk asks, and the answers."""

from collections.abc import Mapping, Sequence

from . import schema
from .values import Duration, Json, Number, decimal_text, duration_text

WORK_SECONDS = 120.0
"""How long a gateway may take to copy the venue's state and run a scenario on it."""

Affected = schema.Affected
Cap = schema.Cap
Forecast = schema.Forecast
NearBreach = schema.NearBreach
Nearest = schema.Nearest
PriceMove = schema.PriceMove
Seized = schema.Seized


def scenario(
    markets: str | None,
    prices: Mapping[str, Number],
    over: Duration,
    dark: Mapping[str, Duration],
    operations: Sequence[Json],
) -> Json:
    def move(given: Number) -> str:
        return given if isinstance(given, str) else decimal_text(given)

    return {
        "markets": markets,
        "prices": {name: move(given) for name, given in prices.items()},
        "over": duration_text(over),
        "dark": {name: duration_text(span) for name, span in dark.items()},
        "operations": list(operations),
    }
