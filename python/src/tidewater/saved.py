"""Draws up commands that are signed elsewhere, up to a day later.

A saved command's request id names its ledger's timeline, so it never runs after a restore.
"""

import secrets

from .actions import can_be_saved
from .errors import Refused
from .timelines import STAMP_VERSION, Timelines
from .values import Json, microseconds

LIFE_MAX = microseconds("24h")


async def saved_fields(timelines: Timelines, ledger: int, action: Json, life: int) -> Json:
    """The `request` and `deadline` of a saved command that can be submitted for `life`."""
    if not can_be_saved(action):
        raise ValueError("trades, price reports and operators' commands cannot be saved")
    if life > LIFE_MAX:
        raise ValueError("a saved command can last at most 24h")
    now = await timelines.for_saving(ledger)
    if now.version < STAMP_VERSION:
        message = f"saved commands need version {STAMP_VERSION}, and this ledger runs {now.version}"
        raise Refused({"code": "not_activated", "message": message})
    return {"request": now.named_in(secrets.token_hex(16), action), "deadline": now.stamp + life}
