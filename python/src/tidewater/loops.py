"""State that belongs to one event loop."""

import asyncio
from collections.abc import Callable, Coroutine, Hashable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Generic, TypeVar

Value = TypeVar("Value")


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


Read = Callable[[], Coroutine[Any, Any, object]]


class SharedReads:
    """Reads that many calls need. Each runs in a task of its own, which no caller can end."""

    def __init__(self) -> None:
        self._tasks = PerLoop(dict[Hashable, asyncio.Task[object]])

    def begin(self, name: Hashable, read: Read) -> bool:
        """Returns whether it did, which it does not while one is under way."""
        tasks = self._tasks.get()
        if name in tasks and not tasks[name].done():
            return False
        tasks[name] = asyncio.create_task(read())
        # Its callers may all have gone, and a failure that nobody takes would be logged.
        tasks[name].add_done_callback(lambda it: it.cancelled() or it.exception())
        return True

    async def refresh(self, name: Hashable, is_stale: Callable[[], bool], read: Read) -> None:
        """A read from before this call may be too old or about to give up. The next one counts."""
        for is_last in (False, True):
            if not is_stale():
                return
            is_last |= self.begin(name, read)
            await asyncio.wait([task := self._tasks.get()[name]])
            if is_last:
                task.result()
                return


async def on_new_thread(work: Callable[[], Value]) -> Value:
    """In a shared pool, a cancel would wait for whatever slow or hung work had filled it."""
    pool = ThreadPoolExecutor(1)
    running = asyncio.get_running_loop().run_in_executor(pool, work)
    pool.shutdown(wait=False)
    return await running
