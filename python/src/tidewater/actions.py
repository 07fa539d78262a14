"""What a client must know about an action in order to send it, and to send it again."""

import re
from contextlib import suppress

from .sub_accounts import inner_type
from .values import Json

PLACING = ("place", "place_with")
CANCELLING = ("cancel", "cancel_all", "cancel_group", "group_switch")
REPORTS_AND_PROPOSALS = ("report", "timed_report", "operate", "propose")
LENGTHS_MAX = {"instructions": 100, "grants": 1_000}


def opens_risk(action: Json) -> bool:
    """Whether it places or changes an order that may add to a position."""
    return action.get("type") == "trade" and any(
        it["type"] in ("amend", "modify", "protect_group")
        or (it["type"] in PLACING and not it["order"].get("reduce_only"))
        for it in action["instructions"]
    )


def has_orders(action: Json) -> bool:
    """Whether it is a trade that does more than cancel."""
    return action["type"] == "trade" and not only_cancels(action)


def only_cancels(action: Json) -> bool:
    """Whether it only cancels orders, at once or by a switch."""
    if action["type"] != "trade":
        return inner_type(action) == "dead_mans_switch"
    return not opens_risk(action) and all(
        it["type"] not in PLACING for it in action["instructions"]
    )


def can_be_saved(action: Json) -> bool:
    return action.get("type") not in ("trade", "revoke", *REPORTS_AND_PROPOSALS)


def may_cross_a_restore(action: Json) -> bool:
    """Whether it does no harm if it runs again after one. A closed ledger runs these at once."""
    # Signing says what is wrong with an action that is malformed.
    with suppress(AttributeError, LookupError, TypeError):
        match action["type"]:
            case "act_for":
                return may_cross_a_restore(action["action"])
            case "trade":
                return all(it["type"] in CANCELLING for it in action["instructions"])
            case "approve_agent" | "approve_keeper":
                return action.get("life") is None and action.get("terms") is None
            case kind:
                return kind in ("attest", "endorse", "dead_mans_switch", *REPORTS_AND_PROPOSALS)
    return False


def check_destination(action: Json) -> None:
    """A gateway's refusal of a bad one would have no signature, and so would settle nothing."""
    if action.get("type") == "act_for":
        check_destination(action["action"])
    elif action.get("type") == "redeem" and not re.fullmatch("(?! *$)[ -~]{1,160}", action["to"]):
        raise ValueError("the destination must be at most 160 of ASCII's printable characters")


def is_inadmissible(action: Json) -> bool:
    """Whether no ledger would take it, which is plain without asking one."""
    lists = [(action[name], most) for name, most in LENGTHS_MAX.items() if name in action]
    return any(not 0 < len(items) <= most for items, most in lists)
