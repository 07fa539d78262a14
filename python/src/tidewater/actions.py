"""What a client must know about an action in order to send it, and to send it again."""

from .sub_accounts import inner_type
from .values import Json

PLACING = ("place", "place_with")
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


def is_inadmissible(action: Json) -> bool:
    """Whether no ledger would take it, which is plain without asking one."""
    lists = [(action[name], most) for name, most in LENGTHS_MAX.items() if name in action]
    return any(not 0 < len(items) <= most for items, most in lists)
