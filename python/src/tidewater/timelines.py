"""Has each request id name its ledger's timeline: the blocks since the last restore.

Such a command never runs after another restore, and is never called refused there. An old reading
is safe. It costs one unknown outcome after a restore, and is then read again.
"""

import asyncio
import math
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial

from .actions import can_be_saved, may_cross_a_restore
from .errors import TidewaterError
from .loops import SharedReads
from .reads import Reads
from .uptime import uptime
from .values import Json, unsigned

STAMP_VERSION = 6
"""The first version with saved ids, and the only one that goes by a restore's stamp."""
KEPT_FOR_TRADES_SECONDS = 50.0
"""A restored ledger stays closed for longer."""
KEPT_SECONDS = 2.0
"""Other commands are rarer, and their unknown outcomes are more work to settle."""
RENEWAL_SECONDS = 0.5
"""How long a command waits for an old reading's successor. An overloaded ledger may shed reads."""


@dataclass(frozen=True)
class Timeline:
    version: int
    term: int
    last_restore: int | None
    """Its stamp, if the version goes by that."""
    stamp: int
    """Of the block that it was read at."""
    taken: float

    def named_in(self, request: str, action: Json) -> str:
        """The same id, with as much of this as the version can check."""
        knows_terms = self.version > STAMP_VERSION
        if not can_be_saved(action):
            fits = knows_terms or self.term < 2**32 - 1
            return _ending(request, b"term", self.term) if fits else request
        if knows_terms:
            return _ending(request, b"saved:", self.term << 1)
        name = 0 if self.last_restore is None else self.last_restore | 1
        return _ending(request, b"saved:", name) if self.version == STAMP_VERSION else request


def _ending(request: str, mark: bytes, name: int) -> str:
    end = f"{mark.hex()}{name % 2**32:08x}"
    return request[: -len(end)] + end


class Timelines:
    def __init__(self, reads: Reads) -> None:
        self._reads, self._shared = reads, SharedReads()
        self._last: dict[int, Timeline] = {}

    def prepare(self, ledger: int, action: Json) -> None:
        """Begins a read if one is due, so that it runs beside the command's others."""
        if not may_cross_a_restore(action) and self._is_older(ledger, _kept_for(action) / 2):
            self._shared.begin(ledger, partial(self.read, ledger))

    async def named_in(self, request: str, ledger: int, action: Json) -> str:
        if may_cross_a_restore(action):
            return request
        read, is_old = (
            partial(self.read, ledger),
            partial(self._is_older, ledger, _kept_for(action)),
        )
        if ledger in self._last and is_old():
            with suppress(TimeoutError, TidewaterError):
                await asyncio.wait_for(self._shared.refresh(ledger, is_old, read), RENEWAL_SECONDS)
        elif ledger not in self._last:
            await self._shared.refresh(ledger, lambda: ledger not in self._last, read)
        return self._last[ledger].named_in(request, action)

    def doubt(self, ledger: int) -> None:
        """An answer has suggested a restore. The reading still serves if the next one is slow."""
        if last := self._last.get(ledger):
            self._last[ledger] = replace(last, taken=-math.inf)

    async def read(self, ledger: int) -> Timeline:
        version, term, stamp = await self._reads.whole(ledger, {"type": "versions"}, version_at)
        last, restore = self._last.get(ledger), None
        # A restore changes the term.
        if last and (last.version, last.term) == (version, term):
            restore = last.last_restore
        elif version == STAMP_VERSION:
            restore = await self._last_restore(ledger)
        self._last[ledger] = Timeline(version, term, restore, stamp, uptime())
        return self._last[ledger]

    async def for_saving(self, ledger: int) -> Timeline:
        """Zero is as exact as a term, which release 0.5.0 would take for a restore's name."""
        now = await self.read(ledger)
        if now.version > STAMP_VERSION and not await self._last_restore(ledger):
            return replace(now, version=STAMP_VERSION)
        return now

    async def _last_restore(self, ledger: int) -> int | None:
        return await self._reads.value(ledger, {"type": "ledger"}, _last_restore_in)

    def _is_older(self, ledger: int, seconds: float) -> bool:
        return ledger not in self._last or uptime() - self._last[ledger].taken >= seconds


def version_at(read: Json) -> list[int]:
    """The active version, and the term and stamp of the block that it was read at."""
    return list(map(unsigned, (read["value"]["active"], read["at"]["term"], read["at"]["stamp"])))


def _kept_for(action: Json) -> float:
    return KEPT_SECONDS if can_be_saved(action) else KEPT_FOR_TRADES_SECONDS


def _last_restore_in(view: Json) -> int | None:
    return unsigned(view["restores"][-1]["stamp"]) if view["restores"] else None
