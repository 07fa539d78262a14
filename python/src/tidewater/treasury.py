"""A treasurer's results, and commands for many liens at once."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from datetime import timedelta
from decimal import Decimal
from functools import partial
from typing import Generic, TypeVar

import aiohttp

from .errors import Refused, TidewaterError, Unreachable
from .models import Collateral, LienWhereabouts, Model, Released, Seizure
from .transport import Incomplete, read_json
from .values import Json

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

        await asyncio.gather(*(work() for _ in liens[:IN_FLIGHT_MAX]))


async def read(_: str, response: aiohttp.ClientResponse) -> Collateral:
    collateral = Collateral.model_validate(await read_json(response, "liens"))
    if any(it.error for it in collateral.ledgers):
        raise Incomplete(collateral)
    return collateral


def errors_of(collateral: Collateral, ledgers: Sequence[int]) -> list[str]:
    """Why some of `ledgers` were not read. One that is retired and switched off has no error."""
    return [it.error for it in collateral.ledgers if it.ledger in ledgers and it.error]


def select(collateral: Collateral, asset: int | None) -> list[LienWhereabouts]:
    """The liens on one asset or on all, soonest to expire first."""
    liens = [it for it in collateral.liens if asset in (None, it.asset)]
    return sorted(liens, key=lambda it: it.time_left or timedelta())


async def release_each(
    liens: Sequence[str],
    seize_max: Decimal | None,
    release: Callable[..., Awaitable[Released]],
) -> Outcomes[Released]:
    """One at a time, since requests that are sent together reach the venue in any order."""
    outcomes, left = Outcomes[Released](), seize_max
    for place, lien in enumerate(liens):
        await outcomes.add([lien], partial(release, seize_max=left))
        error = outcomes.failed.get(lien)
        if error and not isinstance(error, Refused):
            unsent = Unreachable(f"it was not sent, since {lien} had no answer")
            outcomes.failed |= dict.fromkeys(liens[place + 1 :], unsent)
            break
        if left is not None and (done := outcomes.done.get(lien)) is not None:
            left = max(left - sum(it.value for it in done.seizures), Decimal(0))
    return outcomes
