"""Turns the client's feeds into changes to CCXT's structures."""

import asyncio
import heapq
import time
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing, suppress
from itertools import groupby

from .. import events, models
from ..feeds import Snapshot, Update
from ..lag import Lag
from ..values import Json
from . import structures
from .streams import Changes

REREAD_SECONDS = 1.0
"""How often something that no feed carries is read again, since a history trails the feeds."""
REREAD_SECONDS_MIN = 0.1
"""The least pause between two such reads. After a slow one it is longer, to spare the path."""
WAITING_MAX = 1_000
"""With this many items waiting to be folded, a feed is not read."""

Feed = Callable[[], AsyncGenerator[Snapshot | Update, None]]
Fold = Callable[[Snapshot | Update], Awaitable[Changes]]


async def folded(feed: Feed, fold: Fold) -> AsyncGenerator[Changes, None]:
    async with aclosing(feed()) as items:
        async for item in items:
            if changes := await fold(item):
                yield changes


async def folded_in_runs(
    feed: Feed, fold: Callable[..., Awaitable[Changes]]
) -> AsyncGenerator[Changes, None]:
    """Like `folded`, but the updates that come during one `fold` all go to the next."""
    waiting, lag = asyncio.Queue[Snapshot | Update | Exception](WAITING_MAX), Lag("account")

    async def listen() -> None:
        try:
            async with aclosing(feed()) as items:
                async for item in items:
                    await waiting.put(item)
        except Exception as error:
            await waiting.put(error)

    listening = asyncio.create_task(listen())
    try:
        while True:
            taken = [await waiting.get(), *(waiting.get_nowait() for _ in range(waiting.qsize()))]
            for is_update, run in groupby(taken, lambda it: isinstance(it, Update)):
                for items in [list(run)] if is_update else [[it] for it in run]:
                    if isinstance(last := items[-1], Exception):
                        raise last
                    changes = await fold(*items)
                    lag.note(last.at.stamp)
                    if changes:
                        yield changes
    finally:
        listening.cancel()


async def reread(
    feed: Feed, read: Callable[[], Awaitable[Changes]]
) -> AsyncGenerator[Changes, None]:
    """What `read` first gives, and then what differs when it is called again as `feed` moves."""
    moved = asyncio.Event()

    async def listen() -> None:
        async with aclosing(feed()) as items:
            async for _ in items:
                moved.set()

    listening = asyncio.create_task(listen())
    try:
        yield (known := await read())
        took = 0.0
        while not listening.done():
            await asyncio.sleep(min(max(REREAD_SECONDS_MIN, took), REREAD_SECONDS))
            with suppress(TimeoutError):
                async with asyncio.timeout(REREAD_SECONDS):
                    await moved.wait()
            moved.clear()
            began, before, known = time.monotonic(), known, await read()
            took = time.monotonic() - began
            if changes := {key: it for key, it in known.items() if _differs(before.get(key), it)}:
                yield changes
        listening.result()
    finally:
        listening.cancel()


def _differs(old: object, new: object) -> bool:
    """The time at which a structure was read is no change to it."""
    if isinstance(old, dict) and isinstance(new, dict):
        return bool(old | structures.when(0) != new | structures.when(0))
    return old != new


class Book:
    """One market's levels. They are sorted only when a call asks for them."""

    def __init__(self, symbol: str) -> None:
        self._symbol = symbol
        self._levels: dict[models.Side, dict[float, float]] = {}
        self._head: Json = {}

    async def fold(self, item: Snapshot | Update) -> Changes:
        if isinstance(item, Snapshot):
            book = models.Book.model_validate(item.value)
            self._levels = {"buy": _by_price(book.bids), "sell": _by_price(book.asks)}
        else:
            for it in item.parsed:
                if isinstance(it, events.Level) and it.size:
                    self._levels[it.side][float(it.price)] = float(it.size)
                elif isinstance(it, events.Level):
                    self._levels[it.side].pop(float(it.price), None)
        self._head = {**structures.when(item.at.stamp), "nonce": item.at.number}
        return {self._symbol: self}

    def top(self, depth: int | None) -> Json:
        bids, asks = self._levels["buy"].items(), self._levels["sell"].items()
        return {
            **self._head,
            "symbol": self._symbol,
            "bids": list(map(list, heapq.nlargest(depth or len(bids), bids))),
            "asks": list(map(list, heapq.nsmallest(depth or len(asks), asks))),
        }


def _by_price(levels: list[models.Level]) -> dict[float, float]:
    return {float(it.price): float(it.size) for it in levels}


class Trades:
    """Gives each trade once, though a snapshot repeats the latest."""

    def __init__(self, unify: Callable[[models.Trade], Json]) -> None:
        self._unify, self._last = unify, (0, 0)

    async def fold(self, item: Snapshot | Update) -> Changes:
        if isinstance(item, Snapshot):
            fields = item.value
        else:
            fields = [{**it, "stamp": item.at.stamp} for it in item.events if it["type"] == "trade"]
        trades = {(it.stamp, it.id or 0): it for it in map(models.Trade.model_validate, fields)}
        seen, self._last = self._last, max([self._last, *trades])
        return {key: self._unify(it) for key, it in trades.items() if key > seen}
