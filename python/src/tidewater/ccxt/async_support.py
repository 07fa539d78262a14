"""The same calls for `ccxt.async_support`. Each call runs the blocking one on a thread.

Threads run in any order, so a command takes its place at the client before its thread starts.
"""

import asyncio
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any

import ccxt.async_support

from ..blocking import Client
from ..calls import Call
from ..loops import on_new_thread
from ..values import Json
from .base import CALLS, COMMANDS, description
from .connection import Connection
from .errors import translated
from .exchange import Tidewater


class AsyncCalls(ccxt.async_support.Exchange):  # type: ignore[misc]
    def __init__(self, config: Json | None = None) -> None:
        self._connection = Connection()
        self._placings: set[asyncio.Future[None]] = set()
        super().__init__(config or {})

    def describe(self) -> Json:
        return description(super().describe())

    @property
    def client(self) -> Client:
        """The blocking client underneath, which can also lock and release collateral."""
        return self._connection.client_for(self)

    async def close(self, *args: Any, **kwargs: Any) -> None:
        await on_new_thread(self._connection.close)
        await super().close(*args, **kwargs)


class BlockingCopy(Tidewater):
    """A blocking exchange with the settings and markets of `source` at the start of a call."""

    placed_call: Call

    @translated
    def __init__(self, source: AsyncCalls) -> None:
        self.__dict__.update(source.__dict__, _client=source.client)

    @property
    def client(self) -> Client:
        client: Client = self._client
        return client

    def _call(self) -> Call:
        return self.placed_call

    def __del__(self) -> None:
        """The connection is the source's to close."""


async def _run(exchange: AsyncCalls, blocking: BlockingCopy, work: Callable[[], Any]) -> Any:
    markets = blocking.markets
    result = await on_new_thread(work)
    if blocking.markets is not markets and exchange.markets is markets:
        exchange.set_markets_from_exchange(blocking)
        exchange.markets_loading = None  # `load_markets` would repeat its last result.
    return result


def _read(name: str) -> Callable[..., Coroutine[Any, Any, Any]]:
    async def read(self: AsyncCalls, *args: Any, **kwargs: Any) -> Any:
        blocking = BlockingCopy(self)
        return await _run(self, blocking, partial(getattr(blocking, name), *args, **kwargs))

    return read


def _command(name: str) -> Callable[..., Coroutine[Any, Any, Any]]:
    async def command(self: AsyncCalls, *args: Any, **kwargs: Any) -> Any:
        blocking, ended = BlockingCopy(self), asyncio.get_running_loop().create_future()
        # An edit first reads its order, which an earlier command may still be placing.
        earlier = list(self._placings) if name == "edit_order" else []
        if name in ("create_order", "create_orders"):
            self._placings.add(ended)
        try:
            with blocking.client.place_in_order() as blocking.placed_call:
                if earlier:
                    await asyncio.wait(earlier)
                return await _run(self, blocking, partial(getattr(blocking, name), *args, **kwargs))
        finally:
            self._placings.discard(ended)
            ended.set_result(None)

    return command


for _name in CALLS:
    setattr(AsyncCalls, _name, (_command if _name in COMMANDS else _read)(_name))
