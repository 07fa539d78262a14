"""What a risk desk asks, and the answers."""

from collections.abc import Mapping, Sequence
from decimal import Decimal
from typing import Literal

from .models import BlockInfo, Doubt, Model, Span
from .values import Duration, Json, Number, decimal_text, duration_text

WORK_SECONDS = 120.0
"""How long a gateway may take to copy the venue's state and run a scenario on it."""


class NearBreach(Model):
    account: str
    equity: Decimal
    maintenance: Decimal
    margin_ratio: Decimal | None
    """Maintenance margin over equity. Above 1 is a breach, and with no equity there is none."""


class Nearest(Model):
    at: BlockInfo
    accounts: list[NearBreach]


class Cap(Model):
    kind: Literal["supply", "outflow", "open_interest", "fund_risk"]
    name: str | None
    """The market or asset, or none for the fund's cap on all markets."""
    used: Decimal
    cap: Decimal
    share: Decimal


class PriceMove(Model):
    name: str
    before: Decimal | None
    after: Decimal | None
    doubt: Doubt | None


class Seized(Model):
    asset: str
    amount: Decimal
    value: Decimal
    late: Decimal


class Affected(Model):
    account: str
    breached: bool
    bankrupt: bool
    closed: Decimal
    fees: Decimal
    deleveraged: Decimal
    seized: Decimal
    written_down: Decimal
    equity_before: Decimal
    equity_after: Decimal


class Forecast(Model):
    """What a scenario would come to. docs/risk.md explains each figure."""

    at: BlockInfo
    lasted: Span
    prices: list[PriceMove]
    stale_links: list[str]
    breached: int
    liquidated: int
    bankrupt: int
    deleveraged: int
    still_in_breach: int
    closed: Decimal
    taken_over: Decimal
    seized: list[Seized]
    fund_before: Decimal
    fund_lowest: Decimal
    fund_after: Decimal
    deficit_highest: Decimal
    written_down: Decimal
    affected: int
    accounts: list[Affected]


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
