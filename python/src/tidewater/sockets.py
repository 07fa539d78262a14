"""One WebSocket to a gateway, which all of a client's commands and feeds share."""

import asyncio
import itertools
import json
import time
from contextlib import suppress
from dataclasses import dataclass
from typing import Protocol

import aiohttp

from .errors import Unreachable
from .loops import PerLoop
from .transport import ATTEMPT_SECONDS, NO_ANSWER, Transport, parse_object
from .values import Json

PROTOCOLS = ("tidewater.commands", "tidewater.short-snapshots")
"""A gateway accepts one of these if its socket takes commands, and the second if it knows that."""
MESSAGE_BYTES_MAX = 64 << 10
"""The largest message that a gateway takes."""
REOPEN_SECONDS = 1.0
"""How often commands that go by HTTP try again for a socket that would not open."""
CLOSE_SECONDS = 0.1
"""How long a gateway has to acknowledge a close. It may be hung."""
PROBE_SECONDS = 1.0
"""How often a socket with busy feeds asks for a mark, whose delay shows its backlog."""
BACKLOG_SECONDS_MAX = 3.0
"""A socket is given up once a mark has waited this long behind its feeds' messages."""
WAIT_SECONDS_COUNTED = 0.2
"""The most that one wait adds to that, since a large snapshot or a blocked loop is no backlog."""


class Late(Unreachable):
    """A gateway sends its feeds more slowly than they grow."""


class Listener(Protocol):
    def hear(self, message: Json, size: int) -> None:
        """Takes a message of `size` bytes that has its id."""

    def lose(self, cause: Unreachable) -> None:
        """Learns that the socket has ended."""


@dataclass
class _Marked:
    """A subscription, as far as marks concern it."""

    ledger: int
    stale_rounds: int
    """The requests for marks that were sent before it, whose answers say nothing of it."""


class Socket:
    """It is always being read, so that no slow listener holds up another."""

    def __init__(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        self.takes_commands = socket.protocol in PROTOCOLS
        self.is_open = True
        self._socket = socket
        self._ids = itertools.count(1)
        self._listeners: dict[int, Listener] = {}
        self._marked: dict[int, _Marked] = {}
        self._rounds_asked = self._rounds_answered = 0
        self._marks_asked_at = time.monotonic()
        self._backlog_seconds: float | None = None
        """How long the unanswered request for marks has waited behind feeds, if there is one."""
        self._last_marked_ledger: int | None = None
        self._outgoing: asyncio.Queue[str] = asyncio.Queue()
        self._writing = asyncio.create_task(self._write())
        self._reading = asyncio.create_task(self._read())
        self._ending = asyncio.create_task(self._close_when_ended())

    def command(self, signed: str, signed_result: bool, listener: Listener) -> int:
        """Sends the JSON text of a signed command, and returns the id of its answer."""
        id, asks = self._listen(listener), ',"signed_result":true' * signed_result
        self._outgoing.put_nowait(f'{{"type":"command","id":{id}{asks},"signed":{signed}}}')
        return id

    def subscribe(self, request: Json, listener: Listener) -> int:
        id = self._listen(listener)
        self._marked[id] = _Marked(request["ledger"], self._rounds_asked)
        self._send({"type": "subscribe", "id": id, **request})
        return id

    def forget(self, id: int) -> None:
        """Stops listening to `id`, and ends its subscription if it is one."""
        self._listeners.pop(id, None)
        if self._marked.pop(id, None):
            self._send({"type": "unsubscribe", "id": id})

    def ask_for_marks(self, interval: float) -> None:
        """Asks how far the feeds have come, unless that was done within `interval` seconds."""
        if self._backlog_seconds is None and time.monotonic() - self._marks_asked_at >= interval:
            self._marks_asked_at, self._backlog_seconds = time.monotonic(), 0.0
            self._rounds_asked += 1
            self._send({"type": "mark"})

    def end(
        self, cause: str = "the socket has closed", kind: type[Unreachable] = Unreachable
    ) -> None:
        self.is_open = False
        self._reading.cancel()
        self._writing.cancel()
        listeners, self._listeners, self._marked = self._listeners, {}, {}
        for listener in listeners.values():
            listener.lose(kind(cause))

    def _listen(self, listener: Listener) -> int:
        if not self.is_open:
            raise Unreachable("the socket has closed")
        self._listeners[id := next(self._ids)] = listener
        return id

    def _send(self, message: Json) -> None:
        self._outgoing.put_nowait(json.dumps(message))

    async def _write(self) -> None:
        with suppress(aiohttp.ClientError, OSError):
            while True:
                await self._socket.send_str(await self._outgoing.get())

    async def _read(self) -> None:
        idle_since = time.monotonic()
        with suppress(aiohttp.ClientError, OSError):
            while (frame := await self._socket.receive()).type is aiohttp.WSMsgType.TEXT:
                waited = time.monotonic() - idle_since
                match message := parse_object(frame.data):
                    case {"type": "mark", "ledger": int(ledger)}:
                        self._pass_on_mark(ledger, message)
                    case {"id": int(id)} if id in self._listeners:
                        if id in self._marked:
                            self._marked[id].stale_rounds = 0
                        self._listeners[id].hear(message, len(frame.data))
                        if id in self._marked:
                            self._measure_backlog(waited)
                idle_since = time.monotonic()
        self.is_open = False

    def _measure_backlog(self, waited: float) -> None:
        """Takes the time that a feed's message was `waited` for."""
        if self._backlog_seconds is None:
            self.ask_for_marks(PROBE_SECONDS)
            return
        self._backlog_seconds += min(waited, WAIT_SECONDS_COUNTED)
        if self._backlog_seconds > BACKLOG_SECONDS_MAX:
            self.end("its feeds run late", Late)

    def _pass_on_mark(self, ledger: int, mark: Json) -> None:
        self._backlog_seconds = None
        # A request gets a mark for each ledger in rising order, so this never counts too many.
        if self._last_marked_ledger is None or ledger <= self._last_marked_ledger:
            self._rounds_answered += 1
        self._last_marked_ledger = ledger
        for id, it in list(self._marked.items()):
            if it.ledger == ledger and it.stale_rounds < self._rounds_answered:
                self._listeners[id].hear(mark, 0)

    async def _close_when_ended(self) -> None:
        await asyncio.wait([self._reading, self._writing], return_when=asyncio.FIRST_COMPLETED)
        self.end()
        with suppress(TimeoutError):
            await asyncio.wait_for(self._socket.close(), CLOSE_SECONDS)

    async def close(self) -> None:
        self.end("the client is closed")
        await asyncio.wait([self._ending])


class _Dialer:
    """Opens one gateway's socket when it is needed, and again after it has ended."""

    def __init__(self, transport: Transport, url: str) -> None:
        self._transport, self._url = transport, url
        self._opening: asyncio.Task[None] | None = None
        self._socket: Socket | None = None
        self.failure: str | None = None
        """Why the last attempt to open it failed, if it did."""
        self.tried_at = 0.0

    @property
    def socket(self) -> Socket | None:
        return self._socket if self._socket and self._socket.is_open else None

    def dial(self) -> asyncio.Task[None]:
        if self._opening is None or self._opening.done():
            self.tried_at = time.monotonic()
            self._opening = asyncio.create_task(self._open())
        return self._opening

    async def close(self) -> None:
        if self._opening:
            self._opening.cancel()
            await asyncio.wait([self._opening])
        if self._socket:
            await self._socket.close()

    async def _open(self) -> None:
        try:
            socket = await self._transport.session.ws_connect(
                self._url + "/v1/feeds",
                protocols=PROTOCOLS,
                heartbeat=ATTEMPT_SECONDS,
                max_msg_size=0,
            )
            self._socket, self.failure = Socket(socket), None
        except (*NO_ANSWER, OSError) as error:
            self.failure = str(error) or "it did not answer"


class Sockets:
    """A client's sockets: at most one to each gateway."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._dialers = PerLoop(dict[str, _Dialer])

    async def for_feeds(self, url: str) -> Socket:
        if (dialer := self._dialer(url)).socket is None:
            await asyncio.wait([dialer.dial()])
        if dialer.socket is None:
            raise Unreachable(dialer.failure or "the socket has closed")
        return dialer.socket

    async def for_commands(self, url: str, seconds: float) -> Socket | None:
        """`None` if commands must go by HTTP, as through some proxies."""
        if (dialer := self._dialer(url)).socket is None:
            if dialer.failure is None:
                _, pending = await asyncio.wait([dialer.dial()], timeout=seconds)
                if pending:
                    raise TimeoutError
            elif time.monotonic() - dialer.tried_at >= REOPEN_SECONDS:
                dialer.dial()
        return dialer.socket if dialer.socket and dialer.socket.takes_commands else None

    async def close(self) -> None:
        await asyncio.gather(*(it.close() for it in self._dialers.get().values()))

    def _dialer(self, url: str) -> _Dialer:
        if url not in (dialers := self._dialers.get()):
            dialers[url] = _Dialer(self._transport, url)
        return dialers[url]
