"""A treasurer's results, and commands for many liens at once."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from datetime import timedelta
from decimal import Decimal
from typing import Generic, TypeVar

import aiohttp

from . import schema
from .encoding import lien_parts
from .errors import Refused, TidewaterError, Unreachable
from .models import Collateral, LienWhereabouts, Model, Released, Seizure
from .transport import Incomplete, read_json
from .uptime import uptime

IN_FLIGHT_MAX = 64
LEDGER_WAIT_SECONDS = 3.0
"""The longest that one ledger may stay silent in a read of the collateral."""

Calculation = schema.Calculation
Explanation = schema.Explanation
NOTHING_TO_DO = ("expiry_not_later", "margin_short", "below_minimum", "unknown_lien")
"""The lien lasts longer already, margin needs it, or a seizure has just emptied it."""

Value = TypeVar("Value")


class DebtPaid(Model):
    seizure: Seizure
    owed: Decimal
    """What the account still owes."""


@dataclass
class Outcomes(Generic[Value]):
    """What happened to each lien. One that needed nothing, or can spare nothing, is in neither."""

    done: dict[str, Value] = field(default_factory=dict)
    failed: dict[str, TidewaterError] = field(default_factory=dict)

    async def add(
        self,
        liens: Sequence[str],
        send: Callable[[str, float], Awaitable[Value]],
        called: float,
        at_once: int,
    ) -> None:
        """Sends a command for each lien to one ledger, and stops if that ledger falls silent.

        `send` also takes the moment that its deadline counts from: `called` for the first
        commands, and for each later one the answer that it waited for.
        """
        waiting = iter(liens)

        async def work() -> None:
            since = called
            for lien in waiting:
                try:
                    self.done[lien] = await send(lien, since)
                except TidewaterError as error:
                    code = error.code if isinstance(error, Refused) else None
                    if code not in NOTHING_TO_DO:
                        self.failed[lien] = error
                    if code in (None, "deadline_passed"):
                        unsent = Unreachable(f"it was not sent, since {lien} had no answer in time")
                        self.failed |= dict.fromkeys(waiting, unsent)
                since = uptime()

        await asyncio.gather(*(work() for _ in liens[:at_once]))


async def read(_: str, response: aiohttp.ClientResponse) -> Collateral:
    collateral = Collateral.model_validate(await read_json(response, "liens"))
    for lien in collateral.liens:
        lien_parts(lien.id)
    return collateral


def if_whole(collateral: Collateral) -> Collateral:
    """Raises `Incomplete` if a ledger was silent, since another gateway may hear it."""
    if any(it.error for it in collateral.ledgers):
        heard = [it.ledger for it in collateral.ledgers if it.at]
        # The venue counts for more, since a release needs nothing else.
        raise Incomplete(collateral, len(heard) + (0 in heard))
    return collateral


def errors_of(collateral: Collateral, ledgers: Sequence[int]) -> list[str]:
    """Why some of `ledgers` were not read. One that is retired and switched off has no error."""
    return [it.error for it in collateral.ledgers if it.ledger in ledgers and it.error]


def select(collateral: Collateral, asset: int | None) -> list[LienWhereabouts]:
    """The liens on one asset or on all, soonest to expire first."""
    liens = [it for it in collateral.liens if asset in (None, it.asset)]
    return sorted(liens, key=lambda it: it.time_left or timedelta())


def by_ledger(liens: Sequence[LienWhereabouts]) -> dict[int, list[str]]:
    """The ids of those that their own ledgers list."""
    grouped = defaultdict(list)
    for it in liens:
        if it.lien:
            grouped[lien_parts(it.id)[0]].append(it.id)
    return grouped


async def release_each(
    liens: Sequence[LienWhereabouts],
    seize_max: Decimal | None,
    release: Callable[[str, Decimal | None, float], Awaitable[Released]],
    called: float,
) -> Outcomes[Released]:
    """One at a time, since what each seizes comes off the next one's `seize_max`."""
    outcomes, left = Outcomes[Released](), seize_max
    # What the venue claimed of each lien that had a lock on its way.
    unproven = {
        it.id: it.claim.amount if it.claim else 0
        for it in liens
        if it.in_flight and it.in_flight.locking
    }

    def stays_locked(lien: str) -> Refused:
        message = f"the venue has no proof yet of a lock on lien {lien}, so that stays locked"
        return Refused({"code": "unavailable", "message": message}, True)

    async def send(lien: str, since: float) -> Released:
        nonlocal left
        try:
            done = await release(lien, left, since)
        except Refused as refusal:
            if lien in unproven and refusal.code in NOTHING_TO_DO:
                raise stays_locked(lien) from refusal
            raise
        if lien in unproven and done <= unproven[lien]:
            outcomes.failed[lien] = stays_locked(lien)
        if left is not None:
            left = max(left - sum(it.value for it in done.seizures), Decimal(0))
        return done

    await outcomes.add([it.id for it in liens], send, called, at_once=1)
    return outcomes
