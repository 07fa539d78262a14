"""Reads a gateway's word of what a command did. Whether that is true is for `outcomes` to say.

An unreadable one settles nothing. The command may have run, so its caller must get no other error.
"""

from decimal import Decimal
from typing import Any, NamedTuple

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
            _require_readable(command, done)
            return dict(done)
        case {"error": {"code": str()} as error}:
            return Refused(error, error.get("retryable") is True)
    raise Unreachable(f"its answer is not a receipt: {receipt!r:.200}")


def _require_readable(command: Json, done: Json) -> None:
    try:
        _read(command, done)
    except (ArithmeticError, AttributeError, LookupError, TypeError, ValueError) as error:
        raise Unreachable(f"its answer does not fit the command: {done!r:.200}") from error


def _read(command: Json, done: Json) -> None:
    if not isinstance(done, dict):
        raise TypeError("it is not an object")
    action = command["action"]
    match inner_type(action):
        case "trade":
            for _, result in zip(action["instructions"], done["results"], strict=True):
                _read_result(result)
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


def _read_result(given: Json) -> None:
    result = Result.model_validate(given)
    sizes = [millionths(given.get(part, 0)) for part in ("filled", "open")]
    if (result.type == "refused") != (result.refusal is not None) or min(sizes) < 0:
        raise ValueError("it contradicts itself")
    if max(*sizes, abs(millionths(given.get("notional", 0)))) >= 2**127:
        raise ValueError("no ledger has such a number")
