"""Feeds that carry on, without a gap, across broken connections and gateways."""

import asyncio
import time
from collections.abc import AsyncGenerator
from typing import Any

import aiohttp

from .errors import Refused, Unreachable
from .models import BlockInfo, Model
from .transport import ATTEMPT_SECONDS, Transport, pauses
from .values import Json

PASSING_TROUBLE = ("unavailable", "overloaded", "not_leader")


class Snapshot(Model):
    """The whole state, which replaces whatever came before. One can come at any point."""

    sequence: int
    at: BlockInfo
    view: Json

    @property
    def value(self) -> Any:
        return self.view["value"]


class Update(Model):
    """One block's events."""

    sequence: int
    at: BlockInfo
    events: list[Json]


async def follow(
    transport: Transport, ledger: int, topic: Json
) -> AsyncGenerator[Snapshot | Update, None]:
    resume: Json | None = None
    give_up, waits = None, pauses()
    while True:
        url = transport.url
        subscribe = {"type": "subscribe", "id": 1, "ledger": ledger, "topic": topic}
        try:
            async with transport.session.ws_connect(
                url + "/v1/feeds", heartbeat=ATTEMPT_SECONDS, max_msg_size=0
            ) as socket:
                await socket.send_json({**subscribe, "resume": resume})
                give_up = None
                while (item := await _next(socket, resume)) is not None:
                    resume, waits = {"sequence": item.sequence, "block": item.at.number}, pauses()
                    yield item
        except (aiohttp.ClientError, TimeoutError) as error:
            give_up = give_up or time.monotonic() + transport.patience
            if time.monotonic() >= give_up:
                raise Unreachable(f"{url}: {error}") from error
        transport.leave(url)
        await asyncio.sleep(next(waits))


async def _next(
    socket: aiohttp.ClientWebSocketResponse, last: Json | None
) -> Snapshot | Update | None:
    """The next item, or `None` if the subscription must be made again."""
    frame = await socket.receive()
    if frame.type is not aiohttp.WSMsgType.TEXT:
        return None
    message = frame.json()
    if message["type"] == "snapshot":
        return Snapshot.model_validate(message)
    if message["type"] == "update":
        follows = last is not None and message["sequence"] == last["sequence"] + 1
        return Update.model_validate(message) if follows else None
    if message["error"]["code"] in PASSING_TROUBLE:
        return None
    raise Refused(message["error"])
