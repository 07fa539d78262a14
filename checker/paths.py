"""Paths that traders take only with some luck. On a slow machine, the run waits for them."""

from checker.record import Record
from checker.units import Json

_PATHS = {
    "a payout",
    "a seizure in a breach",
    "a move",
    "a cash transfer",
    "a bracket's leg",
    "an expired order",
    "a tripped group",
    "a trailed stop",
}


def paths_not_taken(record: Record) -> list[str]:
    parents = {key for key, trader in record.traders.items() if trader["role"] == "parent"}
    taken = {
        _path(event, feed.owner in parents)
        for feed in record.feeds
        for message in feed.messages
        for event in message.get("events", [])
    }
    return sorted(_PATHS - taken)


def _path(event: Json, of_parent: bool) -> str | None:
    match event:
        case {"type": "payout"}:
            return "a payout"
        case {"type": "seizure", "seizure": {"reason": "breach"}}:
            return "a seizure in a breach"
        case {"type": "claim", "change": "locked"} if of_parent:  # It locks nothing for itself.
            return "a move"
        case {"type": "cash", "reason": {"type": "transfer"}}:
            return "a cash transfer"
        case {"type": "bracket_leg"}:
            return "a bracket's leg"
        case {"type": "order", "change": "expired"}:
            return "an expired order"
        case {"type": "group_cancelled", "change": "protection"}:
            return "a tripped group"
        case {"type": "order", "change": "amended", "order": {"order": {"reduce_only": False}}}:
            return "a trailed stop"
    return None
