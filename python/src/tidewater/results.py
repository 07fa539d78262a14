"""Reads a gateway's word of what a command did. Whether that is true is for `outcomes` to say.

An unreadable one settles nothing. The command may have run, so its caller must get no other error.
"""

import re
from decimal import Decimal
from typing import Any, NamedTuple

from pydantic import TypeAdapter

from .errors import Refused, Unreachable
from .gate import Attested, Redeemed
from .models import Lien, Payout, Result, seizures_in
from .reports import skipped_in
from .sub_accounts import inner_type
from .transport import parse_object
from .treasury import DebtPaid
from .values import Json, millionths

SIGNED_RESULT = {"tidewater-signed": "true"}
"""The header that asks for a result under a replica's signature."""

Answer = Json | Refused
"""What was done, or the refusal."""


_SIZE = re.compile(r"[0-9]{1,20}(\.[0-9]{1,6})?")
_RESULTS = TypeAdapter(list[Result])


class _Traded(Json):
    """What a trade did, with the results as they were read when it was checked."""

    results: list[Result]


class Said(NamedTuple):
    gateway: str
    answer: Answer
    envelope: Json | None = None
    """The signed text that `answer` was read from, which has yet to be checked."""


def said_in(gateway: str, command: Json, body: Any) -> Said:
    """From the body of a 200."""
    if isinstance(body, dict) and isinstance(text := body.get("text"), str):
        return Said(gateway, answer_in(command, parse_object(text)), body)
    return Said(gateway, answer_in(command, body))


def answer_in(command: Json, receipt: Any) -> Answer:
    match receipt:
        case {"done": done}:
            return _readable(command, done)
        case {"error": {"code": str()} as error}:
            return Refused(error, error.get("retryable") is True)
    raise Unreachable(f"its answer is not a receipt: {receipt!r:.200}")


def results_in(done: Json) -> list[Result]:
    """What each instruction of a trade did."""
    return done.results if isinstance(done, _Traded) else _RESULTS.validate_python(done["results"])


def _readable(command: Json, done: Json) -> Json:
    try:
        return _read(command, done)
    except (ArithmeticError, AttributeError, LookupError, TypeError, ValueError) as error:
        raise Unreachable(f"its answer does not fit the command: {done!r:.200}") from error


def _read(command: Json, done: Json) -> Json:
    if not isinstance(done, dict):
        raise TypeError("it is not an object")
    action = command["action"]
    match inner_type(action):
        case "trade":
            traded = _Traded(done)
            traded.results = results_in(done)
            for _, given, result in zip(
                action["instructions"], done["results"], traded.results, strict=True
            ):
                _check_result(given, result)
            return traded
        case "lock" | "top_up" | "extend":
            Lien.model_validate(done["lien"])
        case "timed_report":
            skipped_in(done)
        case "payout":
            Payout.model_validate(done["payout"])
        case "attest":
            Attested.model_validate(done)
        case "redeem":
            Redeemed.model_validate(done)
        case "pay_debt":
            DebtPaid.model_validate(done)
        # A release at home is only accepted there.
        case "release" | "release_with_limits" if command["ledger"] == 0:
            Decimal(done["amount"])
            seizures_in(done)
    return dict(done)


def _check_result(given: Json, result: Result) -> None:
    is_unfilled = result.type == "placed" and given.get("filled") == given.get("notional") == "0"
    if is_unfilled and not result.refusal and _SIZE.fullmatch(str(given.get("open"))):
        return  # As nearly all of a maker's are.
    filled, left = millionths(given.get("filled", "0")), millionths(given.get("open", "0"))
    if (result.type == "refused") != (result.refusal is not None) or filled < 0 or left < 0:
        raise ValueError("it contradicts itself")
    if max(filled, left, abs(millionths(given.get("notional", "0")))) >= 2**127:
        raise ValueError("no ledger has such a number")
