"""A treasurer's results, and commands for many liens at once."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from datetime import timedelta
from decimal import Decimal
from functools import partial
from typing import Generic, TypeVar

from .errors import Refused, TidewaterError, Unreachable
from .models import Collateral, Model, Released, Seizure
from .values import Json, millionths

IN_FLIGHT_MAX = 64
NOTHING_TO_DO = ("expiry_not_later", "margin_short", "below_minimum", "unknown_lien")
"""The lien lasts longer already, margin needs it, or a seizure has just emptied it."""

Value = TypeVar("Value")


class DebtPaid(Model):
    seizure: Seizure
    owed: Decimal
    """What the account still owes."""


class Calculation(Model):
    what: str
    working: str
    result: Decimal


class Explanation(Model):
    """Why a seizure or a breach happened. For a breach, `seizure` is `None`."""

    block: int
    stamp: int
    seizure: Seizure | None
    executed: bool | None
    figures: Json | None
    summary: list[str]
    steps: list[Calculation]


@dataclass
class Outcomes(Generic[Value]):
    """What happened to each lien. One that needed nothing, or can spare nothing, is in neither."""

    done: dict[str, Value] = field(default_factory=dict)
    failed: dict[str, TidewaterError] = field(default_factory=dict)

    async def add(self, liens: Sequence[str], send: Callable[[str], Awaitable[Value]]) -> None:
        waiting = iter(liens)

        async def work() -> None:
            for lien in waiting:
                try:
                    self.done[lien] = await send(lien)
                except TidewaterError as error:
                    if not (isinstance(error, Refused) and error.code in NOTHING_TO_DO):
                        self.failed[lien] = error

        await asyncio.gather(*(work() for _ in range(IN_FLIGHT_MAX)))


def select(collateral: Collateral, asset: int | None, ledgers: Sequence[int]) -> list[str]:
    """The liens on one asset or on all, soonest to expire first. Each of `ledgers` must be up."""
    if silent := [it.name for it in collateral.ledgers if it.ledger in ledgers and not it.at]:
        raise Unreachable(f"{silent[0]} did not answer, so nothing was sent")
    liens = [it for it in collateral.liens if asset in (None, it.asset)]
    return [it.id for it in sorted(liens, key=lambda it: it.time_left or timedelta())]


async def release_each(
    liens: Sequence[str],
    seize_max: Decimal | None,
    release: Callable[..., Awaitable[Released]],
) -> Outcomes[Released]:
    """With `seize_max`, one at a time until the debt is paid. The rest then share what is left."""
    outcomes, rest = Outcomes[Released](), deque(liens)
    left, owes = seize_max, True
    while left is not None and owes and rest:
        await outcomes.add([lien := rest.popleft()], partial(release, seize_max=left))
        if (done := outcomes.done.get(lien)) is not None:
            left = max(left - sum(it.value for it in done.seizures), Decimal(0))
            owes = bool(done.seizures)
        elif isinstance(error := outcomes.failed.get(lien), Refused):
            owes = error.code != "seizure_too_large"
        elif error:
            left, owes = Decimal(0), False
    share = left and Decimal(millionths(left) // max(len(rest), 1)).scaleb(-6)
    await outcomes.add(rest, partial(release, seize_max=share))
    return outcomes
