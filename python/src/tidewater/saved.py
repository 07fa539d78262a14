"""Draws up commands that are signed elsewhere, up to a day later.

A saved command's request id names its ledger's last restore, and it never runs after another.
"""

import secrets

from .errors import Refused
from .reads import Reads
from .values import Json, microseconds

LIFE_MAX = microseconds("24h")
FIRST_VERSION = 6
NEVER_SAVED = ("trade", "report", "timed_report", "revoke", "operate", "propose")


async def saved_fields(reads: Reads, ledger: int, action: Json, life: int) -> Json:
    """The `request` and `deadline` of a saved command that can be submitted for `life`."""
    if action.get("type") in NEVER_SAVED:
        raise ValueError("trades, price reports and operators' commands cannot be saved")
    if life > LIFE_MAX:
        raise ValueError("a saved command can last at most 24h")
    active = await reads.value(ledger, {"type": "versions"}, lambda it: int(it["active"]))
    if active < FIRST_VERSION:
        message = f"saved commands need version {FIRST_VERSION}, and this ledger runs {active}"
        raise Refused({"code": "not_activated", "message": message})

    def fields(answer: Json) -> Json:
        restores = answer["value"]["restores"]
        restore = restores[-1]["stamp"] % 2**32 | 1 if restores else 0
        request = secrets.token_bytes(6) + b"saved:" + restore.to_bytes(4)
        return {"request": request.hex(), "deadline": answer["at"]["stamp"] + life}

    return await reads.whole(ledger, {"type": "ledger"}, fields)
