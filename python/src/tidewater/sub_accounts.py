"""Sub-accounts: owners that have no secret key, and for which their parent signs."""

import struct

from nacl.bindings import crypto_core_ed25519_is_valid_point

from .keys import usable_key
from .values import Json

PAGE_MAX = 1_000
"""The most sub-accounts that a ledger lists in one answer."""
_FAMILY_DIGITS, _TAG, _ANY_MARKET = 40, b"subacc".hex(), 0xFFFF
_NEVER_WRAPPED = (
    "act_for",
    "fund_sub_account",
    "move_collateral",
    "transfer_cash",
    "keep",
    "mint",
    "attest",
    "endorse",
    "report",
    "timed_report",
)


def sub_account_key(parent: str, number: int = 0, market: int | None = None) -> str:
    """The key of a sub-account of `parent`. With a market's id, it is isolated in that market."""
    if not 0 <= number <= 0xFFFF:
        raise ValueError(f"a sub-account's number is from 0 to 65535, not {number}")
    if market is not None and not 0 <= market < _ANY_MARKET:
        raise ValueError(f"{market} is not a market's id")
    start = bytes.fromhex(usable_key(parent, "parent")[:_FAMILY_DIGITS] + _TAG)
    start += struct.pack(">HH", number, _ANY_MARKET if market is None else market)
    candidates = (start + counter.to_bytes(2, "big") for counter in range(0x10000))
    return next(filter(crypto_core_ed25519_is_valid_point, candidates)).hex()


def is_parent(key: str, account: str) -> bool:
    return account.lower().startswith(key[:_FAMILY_DIGITS] + _TAG)


def on_behalf_of(account: str, action: Json) -> Json:
    """What its parent signs to have a sub-account do `action`."""
    if action.get("type") in ("trade", "dead_mans_switch", "prefer"):
        return {**action, "account": action.get("account") or account}
    if action.get("type") in _NEVER_WRAPPED:
        return action
    return {"type": "act_for", "account": account, "action": action}


def inner_type(action: Json) -> str:
    """What an action does, whoever it is for."""
    kind: str = (action.get("upkeep") or action.get("action") or action)["type"]
    return kind
