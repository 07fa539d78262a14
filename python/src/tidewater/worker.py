"""An event loop on a thread of its own, which any other thread can wait for.

It takes no lock, since a signal handler may interrupt one call and make another.
"""

import asyncio
import os
import selectors
import sys
import threading
from collections.abc import Callable, Coroutine
from contextlib import suppress
from queue import Empty, SimpleQueue
from typing import Any, TypeVar

from .errors import Closed

Value = TypeVar("Value")

CHECK_SECONDS = 0.5
"""How often a caller makes sure that the loop is still there."""


class Worker:
    def __init__(self) -> None:
        # A forked child shares its parent's epoll set, and would remove the parent's sockets.
        selector = getattr(selectors, "PollSelector", selectors.SelectSelector)()
        self._loop = asyncio.SelectorEventLoop(selector)
        self._loop.set_exception_handler(self._log)
        self._process = os.getpid()
        self._ending: asyncio.Task[None] | None = None
        self._thread = threading.Thread(target=self._serve, daemon=True)
        self._thread.start()

    def run(self, work: Coroutine[Any, Any, Value]) -> Value:
        if threading.current_thread() is self._thread:
            work.close()
            raise RuntimeError("a callback such as `on_gap` cannot call the client that called it")
        started: list[asyncio.Task[Value]] = []
        finished: SimpleQueue[asyncio.Task[Value]] = SimpleQueue()

        def start() -> None:
            started.append(self._loop.create_task(work))
            started[0].add_done_callback(finished.put)

        try:
            self.soon(start)
            while not (self._is_gone() and finished.empty()):
                with suppress(Empty):
                    task = finished.get(timeout=CHECK_SECONDS)
                    break
            else:
                work.close()
                raise Closed
        except BaseException:
            self.soon(lambda: started and started[0].cancel())  # So Ctrl-C stops the retries too.
            raise
        return task.result()

    async def run_async(self, work: Coroutine[Any, Any, Value]) -> Value:
        """`run`, for a caller on another event loop."""
        if self._is_gone():
            work.close()
            raise Closed
        result = asyncio.wrap_future(asyncio.run_coroutine_threadsafe(work, self._loop))
        try:
            while True:
                was_gone = self._is_gone()
                await asyncio.wait([result], timeout=CHECK_SECONDS)
                if result.done():
                    return result.result()
                if was_gone:
                    raise Closed
        finally:
            result.cancel()

    def stop(self, last: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """Runs `last`, lets every other call finish, and ends the thread."""

        async def wind_down() -> None:
            await last()
            # They are not cancelled, so that a command in flight ends in `OutcomeUnknown`.
            while others := asyncio.all_tasks() - {asyncio.current_task()}:
                await asyncio.gather(*others, return_exceptions=True)
            await self._loop.shutdown_asyncgens()

        def start() -> None:
            if self._ending is None:
                self._ending = self._loop.create_task(wind_down())
                self._ending.add_done_callback(lambda _: self._loop.stop())

        self.soon(start)

    def join(self) -> None:
        while not self._is_gone() and threading.current_thread() is not self._thread:
            self._thread.join(CHECK_SECONDS)

    def _serve(self) -> None:
        self._loop.run_forever()
        self._loop.close()

    def soon(self, callback: Callable[[], object]) -> None:
        """Has the loop run `callback`, after all that this thread has given it before."""
        if not self._is_gone():
            with suppress(RuntimeError):  # The loop has just closed.
                self._loop.call_soon_threadsafe(callback)

    def _is_abandoned(self) -> bool:
        """Python stops the thread when it exits, and a forked child does not have it."""
        return sys.is_finalizing() or os.getpid() != self._process

    def _is_gone(self) -> bool:
        return self._is_abandoned() or self._loop.is_closed()

    def _log(self, loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        if not self._is_abandoned():
            loop.default_exception_handler(context)
