"""Feeds that carry on, without a gap, across broken connections and gateways."""

import asyncio
import time
from collections import deque
from contextlib import suppress
from enum import Enum, auto
from functools import partial
from typing import Any

from pydantic import TypeAdapter

from . import events as typed
from . import models
from .calls import VENUE
from .errors import Refused, Unreachable, reading_answer
from .lag import Lag
from .models import BlockInfo, Model
from .reads import ALL, Reads
from .sockets import Late, Socket, Sockets
from .transport import OF_ONE_GATEWAY, Transport, pauses
from .values import Json, unsigned

PASSING_TROUBLE = ("unavailable", "overloaded", "not_leader")
DEPTH_LEVELS = (1, 5, 10, 20, 50, 100)
"""The levels on each side that a `depth` feed may have."""
MARK_SECONDS = 1.0
"""After this long without an item, a feed asks how far it has come, so as to resume from there."""
LATE_AGAIN_SECONDS = 60.0
"""A feed fails if one gateway runs late twice within this time, since no other has done better."""
UNREAD_BYTES_MAX = 4 << 20
"""With this much unread, a feed unsubscribes, and resumes once its reader has caught up."""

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
        with reading_answer():
            return self.view["value"]

    @property
    def parsed(self) -> View:
        """`value`, as the model that reading it would give."""
        with reading_answer():
            adapter, value = _VIEWS.get(self.view["type"]), self.value
            return adapter.validate_python(value) if adapter else Model.model_validate(value)


class Update(Model):
    """One block's events."""

    sequence: int
    at: BlockInfo
    events: list[Json]

    @property
    def parsed(self) -> list[typed.Event]:
        """`events`, as the types in `tidewater.events`."""
        with reading_answer():
            return [typed.parse(event) for event in self.events]


class Progress(Enum):
    """What a quiet feed has learnt of its position."""

    MOVED = auto()
    NONE = auto()


class _Subscription:
    """The messages of one topic on a shared socket, until its feed reads them."""

    def __init__(self, socket: Socket, request: Json) -> None:
        self._socket = socket
        self._unread: deque[tuple[Json, int]] = deque()
        self._unread_bytes = 0
        self._changed = asyncio.Event()
        self._loss: Unreachable | None = None
        self._has_overflowed = False
        self._id = socket.subscribe(request, self)

    @property
    def is_used_up(self) -> bool:
        return self._has_overflowed and not self._unread

    def hear(self, message: Json, size: int) -> None:
        if self._unread_bytes >= UNREAD_BYTES_MAX:
            self._has_overflowed = True
            self.close()
            return
        if self._unread and self._unread[-1][0].get("type") == message.get("type") == "mark":
            self._unread.pop()
        self._unread.append((message, size))
        self._unread_bytes += size
        self._changed.set()

    def lose(self, cause: Unreachable) -> None:
        self._loss = cause
        self._changed.set()

    def close(self) -> None:
        self._socket.forget(self._id)

    async def next(self) -> Json | None:
        """The next message, or `None` after a while without one."""
        if not self._unread and not self._loss:
            self._changed.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout(MARK_SECONDS):
                    await self._changed.wait()
        if self._unread:
            message, size = self._unread.popleft()
            self._unread_bytes -= size
            return message
        if self._loss:
            raise self._loss
        self._socket.ask_for_marks(MARK_SECONDS / 2)
        return None


def state_query(ledger: int, topic: Json, is_brief: bool) -> Json:
    """The read that gives what a topic's snapshot has, or of an account that without its lists."""
    listed = {} if is_brief else {"limit": ALL}
    match topic:
        case {"account": owner} if ledger != VENUE:
            return {"type": "holdings_part", "owner": owner, "liens": listed}
        case {"type": kind, "account": account}:
            orders = listed if kind == "account" else {}
            return {"type": "account_part", "account": account, "orders": orders, "claims": listed}
        case {"type": "book"}:
            return topic | {"depth": ALL}
        case {"type": "trades"}:
            return topic
    return {"type": "listings" if topic["type"] == "prices" else "ledger"}


class Feed:
    """One topic. It is no generator, because nested ones cannot all be closed when a loop ends."""

    def __init__(
        self,
        transport: Transport,
        sockets: Sockets,
        reads: Reads,
        ledger: int,
        topic: Json,
        is_brief: bool = False,
    ) -> None:
        self._transport, self._sockets = transport, sockets
        self._request = {"ledger": ledger, "topic": topic}
        self._read = partial(reads.whole, ledger, state_query(ledger, topic, is_brief))
        self._read_through: int | None = None
        """The stamp of the last long snapshot, which was read ahead of the feed."""
        self._skipped = 0
        """How many items such reads have stood for. The others are numbered without them."""
        self._lag = Lag(topic["type"])
        self._subscription: _Subscription | None = None
        self._url = transport.url
        self._resume: Json | None = None
        self._given: BlockInfo | None = None
        self._late_at: dict[str, float] = {}

    async def next(self) -> Snapshot | Update | None:
        """The next item, or `None` once the client is closed."""
        give_up, waits, lacking, tried = None, pauses(), set[str](), set[str]()
        while not self._transport.is_closed:
            tried.add(self._url)
            try:
                item = await self._receive()
                if item is Progress.MOVED:
                    give_up, waits, tried = None, pauses(), set()
                if isinstance(item, Progress):
                    continue
                self._given = item.at
                self._lag.note(item.at.stamp)
                if self._skipped:
                    return item.model_copy(update={"sequence": item.sequence - self._skipped})
                return item
            except Refused as refusal:
                lacking.add(self._url)
                is_last = lacking.issuperset(self._transport.others(self._url))
                if refusal.code not in OF_ONE_GATEWAY or is_last:
                    raise
            except Late as error:
                last, self._late_at[self._url] = self._late_at.get(self._url), time.monotonic()
                if last is not None and time.monotonic() - last < LATE_AGAIN_SECONDS:
                    raise Unreachable(f"{self._url}: {error}") from error
            except Unreachable as error:
                give_up = give_up or time.monotonic() + self._transport.patience
                is_last = tried.issuperset(self._transport.others(self._url))
                if is_last and time.monotonic() >= give_up and not self._transport.is_closed:
                    raise Unreachable(f"{self._url}: {error}") from error
            self.close()
            # Calls stay where they are, since this gateway may lack only this feed's ledger.
            self._url = self._transport.after(self._url)
            await asyncio.sleep(next(waits))
        return None

    def close(self) -> None:
        if self._subscription:
            self._subscription.close()
        self._subscription = None

    async def _receive(self) -> Snapshot | Update | Progress:
        """Raises `Unreachable` if the subscription must be made again."""
        if self._subscription is None or self._subscription.is_used_up:
            socket = await self._sockets.for_feeds(self._url)
            self._subscription = _Subscription(socket, {**self._request, "resume": self._resume})
        message = await self._subscription.next()
        if message and message.get("type") == "long_snapshot":
            return await self._read_snapshot(message)
        with reading_answer():
            item = self._item_in(message)
        if isinstance(item, Progress):
            return item
        self._resume = {"sequence": item.sequence, "block": item.at.number, "stamp": item.at.stamp}
        return Progress.MOVED if self._skips(item.at.stamp) else item

    async def _read_snapshot(self, notice: Json) -> Snapshot | Progress:
        """By HTTP, where it is timed by its progress, and holds up no command and no other feed."""
        with reading_answer():
            place = {name: unsigned(notice[name]) for name in ("sequence", "block", "stamp")}
        if self._skips(place["stamp"]):
            self._resume = place
            return Progress.MOVED

        def parse(read: Json) -> Snapshot:
            view = {name: read[name] for name in ("type", "value")}
            return Snapshot(sequence=place["sequence"], at=read["at"], view=view)

        snapshot = await self._read(parse)
        self._resume, self._read_through = place, snapshot.at.stamp
        return snapshot

    def _skips(self, stamp: int) -> bool:
        is_read = self._read_through is not None and stamp <= self._read_through
        self._skipped += is_read
        return is_read

    def _item_in(self, message: Json | None) -> Snapshot | Update | Progress:
        last, given = self._resume, self._given
        match message:
            case {"type": "snapshot"}:
                snapshot = Snapshot.model_validate(message)
                # Only a restore takes a ledger back, and that begins a later term.
                if given and snapshot.at.stamp < given.stamp and snapshot.at.term <= given.term:
                    raise Unreachable("it is behind what this feed has already given")
                return snapshot
            case {"type": "update", "sequence": number} if last and number == last["sequence"] + 1:
                return Update.model_validate(message)
            case {"type": "mark", "block": block, "stamp": stamp} if last and block > last["block"]:
                last |= {"block": block, "stamp": stamp}
                return Progress.MOVED
            case {"type": "mark"} | None:
                return Progress.NONE
            case {"error": {"code": code} as error} if code not in PASSING_TROUBLE:
                raise Refused(error)
            case {"error": {"message": cause}}:
                raise Unreachable(cause)
        raise Unreachable("an update is missing")
