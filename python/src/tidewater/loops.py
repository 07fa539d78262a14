"""State that belongs to one event loop."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from typing import Generic, TypeVar

Value = TypeVar("Value")

SHARED_READ_SECONDS = 1.0
"""How long a call waits for another's read. After that it reads too, with its own patience."""


class PerLoop(Generic[Value]):
    """A forked child has a loop of its own, and must leave its parent's connections alone."""

    def __init__(self, make: Callable[[], Value]) -> None:
        self._make = make
        self._values: dict[asyncio.AbstractEventLoop, Value] = {}

    def get(self) -> Value:
        if (loop := asyncio.get_running_loop()) not in self._values:
            self._values[loop] = self._make()
        return self._values[loop]

    def if_made(self) -> Value | None:
        return self._values.get(asyncio.get_running_loop())


class SharedReads:
    """Has a burst of calls that need the same stale value make one request between them."""

    def __init__(self) -> None:
        self._under_way = PerLoop(dict[Hashable, asyncio.Future[None]])

    async def refresh(
        self, name: Hashable, is_stale: Callable[[], bool], read: Callable[[], Awaitable[object]]
    ) -> None:
        under_way = self._under_way.get()
        if is_stale() and name in under_way:
            await asyncio.wait([under_way[name]], timeout=SHARED_READ_SECONDS)
        if not is_stale():
            return
        ended = asyncio.get_running_loop().create_future()
        under_way.setdefault(name, ended)
        try:
            await read()
        finally:
            ended.set_result(None)
            if under_way.get(name) is ended:
                del under_way[name]
