"""The same exchange for `ccxt.async_support`. Each call runs the blocking one on a thread."""

import asyncio
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import ccxt.async_support

from ..blocking import Client
from ..values import Json
from .base import CALLS, description
from .connection import Connection
from .errors import translated
from .exchange import Tidewater


class AsyncTidewater(ccxt.async_support.Exchange):  # type: ignore[misc]
    """Takes the same configuration as `Tidewater`. Call `close` when done."""

    def __init__(self, config: Json | None = None) -> None:
        self._connection = Connection()
        super().__init__(config or {})

    def describe(self) -> Json:
        return description(super().describe())

    @property
    def client(self) -> Client:
        """The blocking client underneath, which can also lock and release collateral."""
        return self._connection.client_for(self)

    async def close(self, *args: Any, **kwargs: Any) -> None:
        await _on_new_thread(self._connection.close)
        await super().close(*args, **kwargs)


class _Snapshot(Tidewater):
    """A blocking exchange with the settings and markets of `source` at the start of a call."""

    @translated
    def __init__(self, source: AsyncTidewater) -> None:
        self.__dict__.update(source.__dict__, _client=source.client)

    @property
    def client(self) -> Client:
        client: Client = self._client
        return client

    def __del__(self) -> None:
        """The connection is the source's to close."""


async def _on_new_thread(work: Callable[[], Any]) -> Any:
    """In a shared pool, an order or a cancel would wait for whatever reads had filled it."""
    pool = ThreadPoolExecutor(1)
    running = asyncio.get_running_loop().run_in_executor(pool, work)
    pool.shutdown(wait=False)
    return await running


def _threaded(name: str) -> Callable[..., Coroutine[Any, Any, Any]]:
    async def call(self: AsyncTidewater, *args: Any, **kwargs: Any) -> Any:
        blocking, markets = _Snapshot(self), self.markets
        result = await _on_new_thread(partial(getattr(blocking, name), *args, **kwargs))
        if blocking.markets is not markets and self.markets is markets:
            self.set_markets_from_exchange(blocking)
            self.markets_loading = None  # `load_markets` would repeat its last result.
        return result

    return call


for _name in CALLS:
    setattr(AsyncTidewater, _name, _threaded(_name))
