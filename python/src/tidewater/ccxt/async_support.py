"""The same exchange for `ccxt.async_support`. Each call runs the blocking one on a thread."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

import ccxt.async_support

from ..values import Json
from .base import CALLS, description
from .exchange import Tidewater


class AsyncTidewater(ccxt.async_support.Exchange):  # type: ignore[misc]
    """Takes the same configuration as `Tidewater`. Call `close` when done."""

    def __init__(self, config: Json | None = None) -> None:
        super().__init__(config or {})
        self._blocking = Tidewater(config or {})

    def describe(self) -> Json:
        return description(super().describe())

    async def close(self, *args: Any, **kwargs: Any) -> None:
        await asyncio.to_thread(self._blocking.close)
        await super().close(*args, **kwargs)


def _threaded(name: str) -> Callable[..., Coroutine[Any, Any, Any]]:
    async def call(self: AsyncTidewater, *args: Any, **kwargs: Any) -> Any:
        return await asyncio.to_thread(getattr(self._blocking, name), *args, **kwargs)

    return call


for _name in CALLS:
    setattr(AsyncTidewater, _name, _threaded(_name))
