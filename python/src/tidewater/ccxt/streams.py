"""Feeds as CCXT's `watch_` calls expect them: each call waits for what is new since the last."""

import asyncio
import time
from collections import OrderedDict
from collections.abc import AsyncGenerator, Awaitable, Callable, Hashable, Sequence
from contextlib import aclosing
from typing import Any

import ccxt

from ..errors import TidewaterError
from .errors import as_ccxt

CACHED_MAX = 1_000
"""How many items a stream keeps for an exchange with `newUpdates` off, as in CCXT."""
UNREAD_MAX = 10_000
"""With this many items unread, a stream stops reading its feed until the next call."""
CHECK_SECONDS = 0.25
"""How often a waiting call looks for a change of settings, which nothing announces."""

Changes = dict[Hashable, Any]
"""Items by what they describe, such as an order's id. A later one replaces an earlier one."""
Source = Callable[[], AsyncGenerator[Changes, None]]


def _append(items: Changes, changes: Changes) -> None:
    """A changed item moves to the end, where a call with a `limit` looks."""
    for key, item in changes.items():
        items.pop(key, None)
        items[key] = item


class _Batch:
    """What has changed since the last call. Calls that wait together all get it."""

    def __init__(self) -> None:
        self.changes: Changes = {}
        self.ready_at: asyncio.Future[float] = asyncio.get_running_loop().create_future()
        self.taken = asyncio.Event()
        self.error: Exception | None = None

    def add(self, changes: Changes) -> None:
        _append(self.changes, changes)
        if not self.ready_at.done():
            self.ready_at.set_result(time.monotonic())

    def fail(self, error: Exception) -> None:
        """A batch that has changes gives those. If the trouble lasts, the next call meets it."""
        if not self.ready_at.done():
            self.error = error
            self.add({})


class Stream:
    """Reads its source between calls too. After an error, the next call starts it again."""

    def __init__(self, make_source: Callable[[], Awaitable[Source]]) -> None:
        self._make_source, self._batch = make_source, _Batch()
        self._source: Source | None = None
        """It outlasts errors, since it knows what it has already given."""
        self._cached: OrderedDict[Hashable, Any] = OrderedDict()
        self._reading: asyncio.Task[None] | None = None

    def close(self) -> None:
        self._batch.fail(ccxt.ExchangeClosedByUser("tidewater no longer watches that"))
        if self._reading:
            self._reading.cancel()

    @staticmethod
    async def next_of(
        streams: Sequence["Stream"], only_new: bool, check: Callable[[], None]
    ) -> list[Any]:
        """The items of whichever stream has been ready for longest, unless `check` raises."""
        batches = {it: it._open_batch() for it in streams}
        waits = [it.ready_at for it in batches.values()]
        done: set[asyncio.Future[float]] = set()
        while not done:
            done, _ = await asyncio.wait(
                waits, timeout=CHECK_SECONDS, return_when=asyncio.FIRST_COMPLETED
            )
            check()
        ready = (it for it in batches.items() if it[1].ready_at.done())
        stream, batch = min(ready, key=lambda it: it[1].ready_at.result())
        if stream._batch is batch:
            stream._batch = _Batch()
        batch.taken.set()
        if batch.error:
            raise batch.error
        return list((batch.changes if only_new else stream._cached).values())

    def _open_batch(self) -> _Batch:
        if (self._reading is None or self._reading.done()) and not self._batch.error:
            self._reading = asyncio.create_task(self._read())
        return self._batch

    async def _read(self) -> None:
        try:
            self._source = self._source or await self._make_source()
            async with aclosing(self._source()) as source:
                async for changes in source:
                    _append(self._cached, changes)
                    while len(self._cached) > CACHED_MAX:
                        self._cached.popitem(last=False)
                    self._batch.add(changes)
                    if len(self._batch.changes) >= UNREAD_MAX:
                        await self._batch.taken.wait()
        except Exception as error:
            self._batch.fail(
                as_ccxt(error) if isinstance(error, TidewaterError | ValueError) else error
            )
