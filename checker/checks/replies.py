"""Whose the drops and refusals of one lien can be. No event says, but they come in order."""

from collections.abc import Iterable, Iterator
from typing import Literal, NamedTuple


class Request(NamedTuple):
    """A release or a move that was asked on the lien's own ledger."""

    kind: Literal["release", "move"]
    #: None if its outcome is unknown, so that it may have any place in the order.
    block: int | None


class Reply(NamedTuple):
    """A drop that was kept as a release's is, or passed on as a move's is, or a refusal."""

    kind: Literal["release", "move", "refusal"]
    block: int
    #: The venue refuses a late request at once, even while earlier ones wait there.
    may_overtake: bool = False


Waiting = tuple[Request, ...]


def _after(waiting: Waiting, reply: Reply) -> Iterator[Waiting]:
    """What still waits, for each request that `reply` could answer."""
    for place, (kind, block) in enumerate(waiting):
        if reply.kind in (kind, "refusal") and (block or 0) < reply.block:
            others = waiting[:place] + waiting[place + 1 :]
            # One that seizures left nothing for has no answer. The order in a block is unknown.
            first = 0 if reply.may_overtake else block or 0
            yield tuple(it for it in others if it.block is None or it.block >= first)


def can_explain(requests: Iterable[Request], replies: Iterable[Reply], venue_drops: int) -> bool:
    """Whether each reply has its own request, but for so many drops that began at the venue."""
    spare = {tuple(requests): venue_drops}
    for reply in replies:
        ways = [(left, rest) for waiting, left in spare.items() for rest in _after(waiting, reply)]
        if reply.kind == "release":
            ways += [(left - 1, waiting) for waiting, left in spare.items() if left]
        spare = {waiting: left for left, waiting in sorted(ways, key=lambda way: way[0])}
    return bool(spare)
