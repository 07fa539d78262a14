"""Quantities as whole millionths, and times as whole microseconds."""

import re
import time
from decimal import Decimal
from typing import Any

Json = Any

ONE = 1_000_000
SECOND = 1_000_000
VENUE = 0

_SPANS = {"us": 1, "ms": 10**3, "s": 10**6, "m": 60 * 10**6, "h": 3_600 * 10**6}
_SPANS["d"] = _SPANS["day"] = _SPANS["days"] = 24 * _SPANS["h"]


def millionths(text: str) -> int:
    return int(Decimal(text).scaleb(6))


def decimal(value: int) -> str:
    return f"{Decimal(value).scaleb(-6):f}"


def span(text: str) -> int:
    return sum(int(count) * _SPANS[unit] for count, unit in re.findall(r"(\d+)([a-z]+)", text))


def now() -> int:
    """The checker's own clock, which is the only one that it trusts."""
    return time.monotonic_ns() // 1_000
