"""Feeds that carry on, without a gap, across broken connections and gateways."""

import asyncio
import time
from enum import Enum, auto
from typing import Any

import aiohttp
from pydantic import TypeAdapter

from . import events as typed
from . import models
from .errors import Refused, Unreachable
from .models import BlockInfo, Model
from .transport import ATTEMPT_SECONDS, OF_ONE_GATEWAY, Transport, parse_object, pauses
from .values import Json

PASSING_TROUBLE = ("unavailable", "overloaded", "not_leader")
MARK_SECONDS = 1.0
"""After this long without an item, a feed asks how far it has come, so as to resume from there."""

View = (
    models.Account
    | models.Holdings
    | models.Margin
    | models.Book
    | list[models.Trade]
    | models.Listings
    | Model
)
_VIEWS: dict[str, TypeAdapter[Any]] = {
    "account": TypeAdapter(models.Account),
    "holdings": TypeAdapter(models.Holdings),
    "margin": TypeAdapter(models.Margin),
    "book": TypeAdapter(models.Book),
    "trades": TypeAdapter(list[models.Trade]),
    "listings": TypeAdapter(models.Listings),
}


class Snapshot(Model):
    """The whole state, which replaces whatever came before. One can come at any point."""

    sequence: int
    at: BlockInfo
    view: Json

    @property
    def value(self) -> Any:
        return self.view["value"]

    @property
    def parsed(self) -> View:
        """`value`, as the model that reading it would give."""
        adapter = _VIEWS.get(self.view["type"])
        return adapter.validate_python(self.value) if adapter else Model.model_validate(self.value)


class Update(Model):
    """One block's events."""

    sequence: int
    at: BlockInfo
    events: list[Json]

    @property
    def parsed(self) -> list[typed.Event]:
        """`events`, as the types in `tidewater.events`."""
        return [typed.parse(event) for event in self.events]


class Progress(Enum):
    """What a quiet feed has learnt of its position."""

    MOVED = auto()
    NONE = auto()


class Feed:
    """One topic. It is no generator, because nested ones cannot all be closed when a loop ends."""

    def __init__(self, transport: Transport, ledger: int, topic: Json) -> None:
        self._transport = transport
        self._subscribe = {"type": "subscribe", "id": 1, "ledger": ledger, "topic": topic}
        self._socket: aiohttp.ClientWebSocketResponse | None = None
        self._url = transport.url
        self._resume: Json | None = None

    async def next(self) -> Snapshot | Update | None:
        """The next item, or `None` once the client is closed."""
        give_up, waits, lacking = None, pauses(), set[str]()
        while not self._transport.is_closed:
            try:
                item = await self._receive(self._socket or await self._open())
                if item is Progress.MOVED:
                    give_up, waits = None, pauses()
                if isinstance(item, Progress):
                    continue
                at = {"block": item.at.number, "stamp": item.at.stamp}
                self._resume = {"sequence": item.sequence, **at}
                return item
            except Refused as refusal:
                lacking.add(self._url)
                is_last = lacking.issuperset(self._transport.others(self._url))
                if refusal.code not in OF_ONE_GATEWAY or is_last:
                    raise
            except (aiohttp.ClientError, ConnectionError, TimeoutError, Unreachable) as error:
                give_up = give_up or time.monotonic() + self._transport.patience
                if time.monotonic() >= give_up and not self._transport.is_closed:
                    raise Unreachable(f"{self._url}: {error}") from error
            await self.close()
            # Calls stay where they are, since this gateway may lack only this feed's ledger.
            self._url = self._transport.after(self._url)
            await asyncio.sleep(next(waits))
        return None

    async def close(self) -> None:
        socket, self._socket = self._socket, None
        if socket is not None:
            await socket.close()

    async def _open(self) -> aiohttp.ClientWebSocketResponse:
        self._socket = await self._transport.session.ws_connect(
            self._url + "/v1/feeds", heartbeat=ATTEMPT_SECONDS, max_msg_size=0
        )
        await self._socket.send_json({**self._subscribe, "resume": self._resume})
        return self._socket

    async def _receive(
        self, socket: aiohttp.ClientWebSocketResponse
    ) -> Snapshot | Update | Progress:
        """Raises `Unreachable` if the subscription must be made again."""
        try:
            frame = await socket.receive(MARK_SECONDS)
        except TimeoutError:
            await socket.send_json({"type": "mark"})
            return Progress.NONE
        if frame.type is not aiohttp.WSMsgType.TEXT:
            raise Unreachable("the socket has closed")
        last = self._resume
        match message := parse_object(frame.data):
            case {"type": "snapshot"}:
                return Snapshot.model_validate(message)
            case {"type": "update", "sequence": number} if last and number == last["sequence"] + 1:
                return Update.model_validate(message)
            case {"type": "mark", "block": block, "stamp": stamp} if last and block > last["block"]:
                last |= {"block": block, "stamp": stamp}
                return Progress.MOVED
            case {"type": "mark"}:
                return Progress.NONE
            case {"type": "error", "id": None} if last:  # An older gateway, which has no marks.
                return Progress.MOVED
            case {"error": {"code": code} as error} if code not in PASSING_TROUBLE:
                raise Refused(error)
            case {"error": {"message": cause}}:
                raise Unreachable(cause)
        raise Unreachable("an update is missing")
