"""Numbers and durations as the API spells them. Nothing is ever rounded."""

import re
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from typing import Any
from uuid import UUID

Json = dict[str, Any]

Number = Decimal | int | str
"""An exact number. Floats are refused, because 0.1 is not one."""

Duration = timedelta | str
"""A `timedelta`, or text such as "2h 30m"."""

Time = datetime | date | int
"""A `datetime` with its zone, a `date` in UTC, or a stamp in microseconds since 1970."""

ClientId = int | str | UUID
"""A number of up to 128 bits, a `UUID`, or the 32 hex digits that the API shows it as."""

_MICROSECONDS = {
    "us": 1,
    "ms": 10**3,
    "s": 10**6,
    "m": 60 * 10**6,
    "h": 3_600 * 10**6,
    "d": 86_400 * 10**6,
    "day": 86_400 * 10**6,
    "month": 2_630_016 * 10**6,
    "year": 31_557_600 * 10**6,
}
_DURATION_PART = re.compile(
    r"([0-9]+) *(us|ms|(?:day|month|year)(?=s?\b)|[smhd])(?:(?<=[yhr])s)? *"
)
_DECIMAL = re.compile(r"(-?[0-9]+)(?:\.([0-9]{1,6})0*)?")


def millionths(number: Number) -> int:
    if type(number) is str and number.isdigit() and number.isascii():
        return int(number) * 10**6
    parts = _parts(number)
    return int(parts[1] + (parts[2] or "").ljust(6, "0"))


def decimal_text(number: Number) -> str:
    if type(number) is int:
        return str(number)
    whole, fraction = _parts(number).groups("")
    if fraction := fraction.rstrip("0"):
        return f"{'-' * whole.startswith('-')}{abs(int(whole))}.{fraction}"
    return str(int(whole))


def _parts(number: Number) -> re.Match[str]:
    """Its whole part, and its decimals if it has any."""
    if isinstance(number, Decimal):
        text = format(number, "f")
    elif isinstance(number, (str, int)) and not isinstance(number, bool):
        text = str(number)
    else:
        raise TypeError(f"{number!r} is not exact; pass a Decimal, an int or a str")
    if (parts := _DECIMAL.fullmatch(text)) is None:
        raise ValueError(f"{number!r} is not a plain number with at most six decimals")
    return parts


def microseconds(duration: Duration) -> int:
    if isinstance(duration, timedelta):
        if duration < timedelta(0):
            raise ValueError(f"{duration!r} is negative")
        return duration // timedelta(microseconds=1)
    parts = _DURATION_PART.findall(duration) if isinstance(duration, str) else []
    if not parts or _DURATION_PART.sub("", duration).strip():
        raise ValueError(f"{duration!r} is not a duration such as 250ms, 40s or 2h 30m")
    return sum(int(count) * _MICROSECONDS[unit] for count, unit in parts)


def duration_text(duration: Duration) -> str:
    return f"{microseconds(duration)}us"


def client_id_text(id: ClientId) -> str:
    text = id.hex if isinstance(id, UUID) else f"{id:032x}" if isinstance(id, int) else id
    if not re.fullmatch("[0-9a-f]{32}", str(text)):
        raise ValueError(f"{id!r} is not a client id: an int of 128 bits, a UUID or 32 hex digits")
    return text


def stamp(at: Time) -> int:
    if isinstance(at, int):
        return at
    if not isinstance(at, date):
        raise TypeError(f"{at!r} is not a datetime, a date, or an int of microseconds since 1970")
    moment = at if isinstance(at, datetime) else datetime.combine(at, time(), UTC)
    if moment.tzinfo is None:
        raise ValueError(f"{at!r} has no time zone")
    return microseconds(moment - datetime.fromtimestamp(0, UTC))


def unsigned(number: object) -> int:
    """A gateway's stamp or term, with room left to add a duration within 64 bits."""
    if type(number) is not int or not 0 <= number < 2**63:
        raise ValueError(f"{number!r} is not a stamp or a term")
    return number


class NamedId(int):
    """A market's or asset's id, with the name that it was meant for.

    A restore can give the id to another, so the name is checked before the id is signed.
    """

    name: str


def named_id(id: int, name: str) -> NamedId:
    named = NamedId(id)
    named.name = name
    return named
