"""Sends one ledger's signed commands in order, and again until each has an answer.

Commands leave in rounds. A round uses one gateway, which keeps the order of one socket's commands,
so none waits for another's answer. Once a copy fails, the round sends no more, and ends when the
rest are answered. The next round starts with the commands that failed, still in order. One that a
later command has overtaken is left out, since another copy would run behind that one. So is an
order that was shed, since resending it would only move the queue here.

A command keeps its place while a copy of it may still run, even if its caller has stopped waiting.
It is then sent again only ahead of a later command, which that copy could otherwise run behind.

Over HTTP, which keeps no order, a round is a single command.
"""

import asyncio
import json
from collections import OrderedDict, deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from enum import IntEnum
from itertools import takewhile

import aiohttp
from pydantic_core import to_json

from .actions import only_cancels, opens_risk
from .errors import Closed, Refused, Unreachable, unsent
from .reports import REPORT_TYPES
from .results import SIGNED_RESULT, Said, said_in
from .sockets import MESSAGE_BYTES_MAX, Socket, Sockets
from .transport import (
    ATTEMPT_SECONDS,
    NO_ANSWER,
    OF_ONE_GATEWAY,
    Shed,
    Transport,
    parse_object,
    pauses,
    raise_problem,
)
from .uptime import uptime
from .values import Json

IN_FLIGHT_BYTES_MAX = 512 << 10
"""Half of what a gateway takes from one connection, so that a burst waits here and is not shed."""
COMMAND_BYTES_MAX = MESSAGE_BYTES_MAX - 96
"""Leaves room for the message's other fields. A longer command goes by HTTP."""
ELSEWHERE = (*OF_ONE_GATEWAY, "other_site", "wrong_deployment")
"""Refusals that another gateway need not repeat."""
AMPLE_SHARE = 1 / 3
"""A gateway is left if a command expires there although it had this much of its life left, or
after a round trip that long. One that had already waited elsewhere says nothing about it."""


class NotResent(Unreachable):
    """A command has no answer and is not sent again. It was shed, or overtaken."""

    def __init__(self, was_shed: bool) -> None:
        super().__init__("it was shed or overtaken, so it was not sent again")
        self.was_shed = was_shed
        """Whether gateways say that they shed every copy that there has been."""


class _Fate(IntEnum):
    """What became of a copy. A command is overtaken if a later one's copy got further."""

    TURNED_AWAY = 0
    GIVEN_UP = 1
    """The gateway no longer tries to pass it on, and it may have run."""
    UNANSWERED = 2
    DECIDED = 3


@dataclass(eq=False)
class _Command:
    signed: Json
    text: str
    answer: asyncio.Future[Said]
    """It is cancelled if its caller stops waiting."""
    gives_up: float
    expires: float
    life: float
    is_unsent: bool
    """Whether no copy has left this process, by this call or any other."""
    was_only_shed: bool
    tried: set[str] = field(default_factory=set)
    refused_by: set[str] = field(default_factory=set)

    @property
    def may_still_run(self) -> bool:
        return not self.was_only_shed and uptime() <= self.expires

    def settle(self, said: Said) -> None:
        if not self.answer.done():
            self.answer.set_result(said)

    def fail(self, error: Exception) -> None:
        if not self.answer.done():
            self.answer.set_exception(error)


class _Copy:
    """One command on its way to one gateway."""

    def __init__(
        self, command: _Command, url: str, others: list[str], on_end: Callable[["_Copy"], None]
    ) -> None:
        self.command, self._url, self._others, self._on_end = command, url, others, on_end
        self._is_first, command.is_unsent = command.is_unsent, False
        self._sent = uptime()
        self.were_others_shed, command.was_only_shed = command.was_only_shed, False
        self.id = 0
        """On the socket, where later copies have higher ones."""
        self.fate = _Fate.UNANSWERED
        self.blames_gateway = False
        """Whether its gateway was too slow for it, or let a later cancel pass the only copy."""
        self.error: Exception | None = None
        """Why its command needs another copy, if it does."""

    def hear(self, message: Json, _: int) -> None:
        status, body = message.get("status", 0), message.get("body")
        try:
            if status != 200:
                raise_problem(status, json.dumps(body).encode(), self.were_others_shed)
            self.accept(body)
        except Refused as refusal:
            self.refuse(refusal, is_by_ledger=isinstance(body, dict) and "block" in body)
        except Shed as error:
            self.shed(error)
        except Unreachable as error:
            self.error, self.fate = error, _Fate.GIVEN_UP
        self._on_end(self)

    def shed(self, error: Shed) -> None:
        self.fate, self.command.was_only_shed = _Fate.TURNED_AWAY, self.were_others_shed
        if self.command.was_only_shed and opens_risk(self.command.signed["command"]["action"]):
            self.command.fail(NotResent(was_shed=True))
        else:
            self.error = error

    def never_left(self, cause: Exception) -> None:
        self.command.is_unsent, self.command.was_only_shed = self._is_first, self.were_others_shed
        self.error = cause

    def lose(self, cause: Exception) -> None:
        self.error = cause
        self._on_end(self)

    def accept(self, body: object) -> None:
        said = said_in(self._url, self.command.signed["command"], body)
        if isinstance(said.answer, Refused):
            if said.envelope and parse_object(said.envelope["text"]).get("block") == 0:
                # The leader shed it, and has made that final.
                self.fate, said.answer.gateway = _Fate.TURNED_AWAY, self._url
                self.command.settle(said)
            else:
                self.refuse(said.answer, is_by_ledger=True, envelope=said.envelope)
        else:
            self.fate = _Fate.DECIDED
            self.command.settle(said)

    def refuse(
        self, refusal: Refused, is_by_ledger: bool = False, envelope: Json | None = None
    ) -> None:
        refusal.gateway = self._url
        if refusal.code == "overloaded" and self.were_others_shed:
            self.blames_gateway = opens_risk(self.command.signed["command"]["action"])
        elif refusal.code == "deadline_passed" and self._is_first:
            had = max(uptime(), self.command.expires) - self._sent
            self.blames_gateway = had > self.command.life * AMPLE_SHARE
        self.fate = _Fate.DECIDED if is_by_ledger else _Fate.TURNED_AWAY
        self.command.refused_by.add(self._url)
        is_local = envelope is None and refusal.code in ELSEWHERE
        if is_local and not self.command.refused_by.issuperset(self._others):
            self.error, self.command.was_only_shed = refusal, self.were_others_shed
        else:
            self.command.settle(Said(self._url, refusal, envelope))


class _Round:
    """The copies that go to one gateway, until none is in flight."""

    def __init__(
        self, transport: Transport, url: str, signed_results: bool, changed: asyncio.Event
    ) -> None:
        self._signed_results = signed_results
        self.url, self._transport, self._changed = url, transport, changed
        self._socket: Socket | None = None
        self._in_flight: OrderedDict[_Copy, None] = OrderedDict()
        self._bytes = 0
        self._moved_at = 0.0
        """When the oldest copy in flight became so, by the loop's clock."""
        self._last_id = dict.fromkeys(_Fate, 0)
        """Of the copies that have met each fate."""
        self.failed: list[_Copy] = []
        self.is_over = False

    def is_overtaken(self, copy: _Copy) -> bool:
        return any(fate > copy.fate and id > copy.id for fate, id in self._last_id.items())

    async def post(self, command: _Command, seconds: float) -> None:
        copy = self._copy_of(command)

        async def read(_: str, response: aiohttp.ClientResponse) -> None:
            copy.accept(parse_object(await response.read()))

        is_first, headers = copy.were_others_shed, SIGNED_RESULT if self._signed_results else None
        try:
            await self._transport.once(
                self.url, "/v1/commands", read, json.loads(command.text), is_first, seconds, headers
            )
        except Refused as refusal:
            copy.refuse(refusal)
        except Shed as error:
            copy.shed(error)
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
            copy.never_left(error)
        except NO_ANSWER as error:
            copy.error = error
        except Exception as error:
            command.fail(error)
        self._end(copy)

    async def stream(
        self, socket: Socket, take: Callable[[int], _Command | None], seconds: float
    ) -> None:
        """Sends each command that `take` gives. The oldest may go unanswered for `seconds`."""
        self._socket, clock = socket, asyncio.get_running_loop().time
        self._moved_at = clock()
        while True:
            while socket.is_open and not self.is_over and (command := take(self._room())):
                copy = self._copy_of(command)
                copy.id = socket.command(command.text, self._signed_results, copy)
            if not self._in_flight:
                return
            if clock() >= self._moved_at + seconds:
                # A gateway drops a closed socket's commands together. On an open one it would
                # give them up one by one, and the last could run ahead of the first's next copy.
                socket.end("it did not answer")
                return
            self._changed.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout_at(self._moved_at + seconds):
                    await self._changed.wait()

    def _room(self) -> int:
        return min(COMMAND_BYTES_MAX, IN_FLIGHT_BYTES_MAX - self._bytes)

    def _copy_of(self, command: _Command) -> _Copy:
        copy = _Copy(command, self.url, self._transport.others(self.url), self._end)
        self._in_flight[copy] = None
        self._bytes += len(command.text)
        return copy

    def _end(self, copy: _Copy) -> None:
        if self._socket:
            self._socket.forget(copy.id)
        if next(iter(self._in_flight)) is copy:
            self._moved_at = asyncio.get_running_loop().time()
        del self._in_flight[copy]
        self._bytes -= len(copy.command.text)
        self._last_id[copy.fate] = max(self._last_id[copy.fate], copy.id)
        if copy.blames_gateway:
            self._transport.leave(self.url)
        self.is_over |= copy.blames_gateway or copy.error is not None
        if copy.error:
            self.failed.append(copy)
        self._changed.set()


class Outbox:
    def __init__(self, transport: Transport, sockets: Sockets, signed_results: bool) -> None:
        self._transport, self._sockets, self._signed_results = transport, sockets, signed_results
        self._waiting: deque[_Command] = deque()
        self._sending: asyncio.Task[None] | None = None
        self._instead_of: dict[str, str] = {}
        """Where commands go while the client's gateway is one that refuses this ledger's."""
        self._changed = asyncio.Event()
        self._urgent = asyncio.Event()
        """Set by a new cancel or price report, which does not wait out a pause between rounds."""

    def send(self, signed: Json, expires: float | None, life: float) -> asyncio.Future[Said]:
        """Queues a command, for a gateway's answer.

        A new command `expires` at that `uptime()`. `None` is for one that may have been
        sent before, and is taken to have its whole `life` left. The error is `Refused` only if no
        copy has ever been sent.
        """
        command = _Command(
            signed,
            to_json(signed).decode(),
            asyncio.get_running_loop().create_future(),
            gives_up=uptime() + self._transport.patience,
            expires=expires or uptime() + life,
            life=life,
            is_unsent=expires is not None,
            was_only_shed=expires is not None,
        )
        if only_cancels(action := signed["command"]["action"]) or action["type"] in REPORT_TYPES:
            self._urgent.set()
        self._waiting.append(command)
        self._changed.set()
        if self._sending is None or self._sending.done():
            self._sending = asyncio.create_task(self._send_all())
        return command.answer

    async def _send_all(self) -> None:
        try:
            await self._send_rounds()
        except Exception as error:
            while self._waiting:
                self._waiting.popleft().fail(Unreachable(f"it could not be sent: {error!r}"))

    async def _send_rounds(self) -> None:
        transport, waits, url = self._transport, pauses(), self._gateway()
        while first := self._first():
            self._urgent.clear()
            first.tried.add(url)
            has_untried = not first.tried.issuperset(transport.others(url))
            seconds = transport.share_of_patience() if has_untried else ATTEMPT_SECONDS
            if (error := await self._send_round(url, seconds)) is None:
                if transport.url in first.refused_by - {url}:
                    self._instead_of = {transport.url: url}
                waits, url = pauses(), self._gateway()
                continue
            if transport.is_closed:
                while self._waiting:
                    self._waiting.popleft().fail(Closed())
                return
            if not isinstance(error, Refused):
                transport.leave(url)
                if seconds == ATTEMPT_SECONDS:
                    self._give_up_the_late(f"{url}: {str(error) or 'it did not answer'}")
            url = transport.after(url)
            if self._first():
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._urgent.wait(), next(waits))

    def _gateway(self) -> str:
        return self._instead_of.get(self._transport.url, self._transport.url)

    async def _send_round(self, url: str, seconds: float) -> Exception | None:
        """Returns the first failure, if there was one."""
        try:
            socket = await self._sockets.for_commands(url, seconds)
        except TimeoutError as error:
            return error
        round = _Round(self._transport, url, self._signed_results, self._changed)
        if first := self._first():
            if socket and len(first.text) <= COMMAND_BYTES_MAX:
                await round.stream(socket, self._take, seconds)
            else:
                await round.post(self._waiting.popleft(), seconds)
        if round.is_over:
            self._instead_of = {}
        for copy in sorted(round.failed, key=lambda it: it.id, reverse=True):
            if round.is_overtaken(copy):
                copy.command.fail(NotResent(copy.command.was_only_shed))
            else:
                self._waiting.appendleft(copy.command)
        return round.failed[0].error if round.failed else None

    def _first(self) -> _Command | None:
        """The next command that is still worth sending."""
        while self._waiting:
            first = self._waiting[0]
            # The ledger could no longer say whether a command that is this late had run.
            if first.is_unsent and uptime() > first.expires:
                first.fail(unsent("deadline_passed", "the call had already waited too long"))
            if not first.answer.done():
                return first
            is_resent = len(self._waiting) > 1 and self._waiting[1].text == first.text
            if first.may_still_run and not is_resent:
                is_in_the_way = not all(it.answer.done() for it in reversed(self._waiting))
                return first if is_in_the_way else None
            self._waiting.popleft()
        return None

    def _take(self, bytes_max: int) -> _Command | None:
        first = self._first()
        return self._waiting.popleft() if first and len(first.text) <= bytes_max else None

    def _give_up_the_late(self, cause: str) -> None:
        now = uptime()
        for late in takewhile(lambda it: it.gives_up <= now, self._waiting):
            if late.is_unsent:
                late.fail(unsent("unavailable", f"no gateway took it ({cause})"))
            else:
                late.fail(NotResent(was_shed=True) if late.was_only_shed else Unreachable(cause))
