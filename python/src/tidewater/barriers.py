"""Bars the orders that were shed, so that their refusal is final before their deadline.

No order runs after a cancel with a higher count in its request id. A barrier is a cancel of no
order, counted just past the shed ones. One is under way at a time, for all that wait.
"""

import asyncio
import secrets
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from .actions import has_orders
from .errors import Refused
from .keys import SecretKey
from .transport import NO_ANSWER, Transport
from .values import Json

SECONDS_MAX = 1.5
"""An order waits no longer for its barrier, and is final at its deadline instead."""


def new_request(count: int | None) -> str:
    return secrets.token_hex(16) if count is None else f"{count:016x}{secrets.token_hex(8)}"


class Barriers:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._sending = set[int]()
        """The counts of the orders that have no answer, and have not been given up."""
        self._answered = asyncio.Event()
        self._turn = asyncio.Lock()
        self._wanted = self._sent = 0

    @contextmanager
    def sparing(self, action: Json, count: int | None) -> Iterator[None]:
        """No barrier passes this call meanwhile."""
        if count is None or not has_orders(action):
            yield
            return
        self._sending.add(count)
        try:
            yield
        finally:
            self._sending.remove(count)
            self._answered.set()

    async def bar(self, order: Json, count: int, key: SecretKey) -> None:
        """Only a replica's list says whether that came about."""
        self._wanted = max(self._wanted, count + 1)
        with suppress(TimeoutError):
            async with asyncio.timeout(SECONDS_MAX), self._turn:
                if self._sent <= count:
                    await self._send(order, self._wanted, key)

    async def _send(self, order: Json, count: int, key: SecretKey) -> None:
        while any(it < count for it in self._sending):
            self._answered.clear()
            await self._answered.wait()
        action = order["action"] | {"instructions": [{"type": "cancel", "order": {"id": 0}}]}
        barrier = key.sign(order | {"request": new_request(count), "action": action})
        with suppress(Refused, *NO_ANSWER):
            await self._transport.once(
                self._transport.url, "/v1/commands", lambda _, it: it.read(), barrier
            )
        self._sent = count
