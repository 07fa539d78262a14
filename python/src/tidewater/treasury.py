"""A treasurer's results, and commands for many liens at once."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from datetime import timedelta
from decimal import Decimal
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


class Step(Model):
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
    steps: list[Step]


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
    release: Callable[[str, Decimal | None], Awaitable[Released]],
) -> Outcomes[Released]:
    """The first release pays the debt. The others share what it leaves of `seize_max`."""
    outcomes = Outcomes[Released]()
    await outcomes.add(liens[:1], lambda lien: release(lien, seize_max))
    share = seize_max
    if seize_max is not None:
        seized = sum(it.value for done in outcomes.done.values() for it in done.seizures)
        is_known = all(isinstance(it, Refused) for it in outcomes.failed.values())
        left = max(millionths(seize_max - seized), 0) if is_known else 0
        share = Decimal(left // max(len(liens) - 1, 1)).scaleb(-6)
    await outcomes.add(liens[1:], lambda lien: release(lien, share))
    return outcomes
