"""Keeps calls in the order that they were made, while each reads what it needs before it signs.

A call joins its ledger's line as it begins, and leaves it when its command is in the outbox.
"""

import asyncio
import itertools
import os
import secrets
from collections import OrderedDict, defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from .errors import unsent
from .loops import PerLoop
from .uptime import uptime

VENUE = 0
CANCELS_SHARE = 0.05
"""How much of its patience a cancel spends behind calls that wait for releases."""


class Call:
    """A user's call that will send one command."""

    def __init__(self, began: float | None = None) -> None:
        self.began = uptime() if began is None else began
        """The `uptime()` from which its command's deadline counts."""
        self.line: _Line | None = None
        self.number: int | None = None
        """Its place among this client's calls. A cancel bars the orders with lower numbers."""
        self.only_cancels = self.opens_risk = False

    def leave(self) -> None:
        if self.line:
            self.line.leave(self)

    async def turn(self, expires: float) -> None:
        """Waits until the calls before it have left the line.

        Those that are still reading when half of this one's time has gone lose their places, so
        that a slow read cannot keep a cancel from running. An order that opens risk drops none.
        """
        assert self.line is not None
        await self.line.turn(self, (expires - uptime()) / 2)


class Releases(Call):
    """A call that releases many liens. That touches no order, so a cancel may pass it."""


class Step(Call):
    """One of several commands that the `whole` call sends in turn, from its one place in line."""

    def __init__(self, whole: Releases, began: float) -> None:
        super().__init__(began)
        self._whole, self.line = whole, whole.line

    async def turn(self, expires: float) -> None:
        assert self.line is not None
        await self.line.turn(self._whole, (expires - uptime()) / 2, reads_on=True)


class Escorted(Call):
    """A command whose turn is held for it by a call that sends many."""

    async def turn(self, expires: float) -> None:
        pass


class _Line:
    def __init__(self) -> None:
        self._turns: OrderedDict[Call, asyncio.Future[None] | None] = OrderedDict()
        self._reading: OrderedDict[Call, int] = OrderedDict()
        """The calls that have not yet asked for their turn, with their numbers in the line."""
        self._numbers = itertools.count()

    def join(self, call: Call) -> None:
        call.line, self._turns[call], self._reading[call] = self, None, next(self._numbers)

    def leave(self, call: Call) -> None:
        self._reading.pop(call, None)
        for turn in (self._turns.pop(call, None), *map(self._turns.get, self._due())):
            if turn and not turn.done():
                turn.set_result(None)

    async def turn(self, call: Call, patience: float, reads_on: bool = False) -> None:
        number = self._reading.get(call) if reads_on else self._reading.pop(call, None)
        if number is not None and call not in self._due():
            loop = asyncio.get_running_loop()
            turn = self._turns[call] = loop.create_future()
            timers = []
            if not call.opens_risk:
                timers.append(loop.call_later(patience, self._drop_readers_before, number))
            if call.only_cancels:
                timers.append(loop.call_later(patience * CANCELS_SHARE, self._clear_way, call))
            try:
                await asyncio.wait_for(turn, 2 * patience if call.opens_risk else None)
            except TimeoutError:
                raise unsent("deadline_passed", "the calls before it took too long") from None
            finally:
                for timer in timers:
                    timer.cancel()
        if number is None or call not in self._turns:
            raise unsent("unavailable", "a later command could not wait for what it had to read")

    def _due(self) -> Iterator[Call]:
        """The first call, and a cancel that has only releases before it."""
        for place, call in enumerate(self._turns):
            if place == 0 or call.only_cancels:
                yield call
            if not isinstance(call, Releases):
                return

    def _clear_way(self, cancel: Call) -> None:
        """Drops the orders that hold up a cancel behind releases, or failing that the releases."""
        if cancel not in self._turns or not isinstance(next(iter(self._turns)), Releases):
            return
        ahead = list(itertools.takewhile(lambda it: it is not cancel, self._turns))
        releases = [it for it in ahead if isinstance(it, Releases)]
        others = [it for it in ahead if not (isinstance(it, Releases) or it.only_cancels)]
        for it in others if all(it.opens_risk for it in others) else releases:
            self.leave(it)

    def _drop_readers_before(self, number: int) -> None:
        for it in list(itertools.takewhile(lambda it: self._reading[it] < number, self._reading)):
            self.leave(it)


class CallOrder:
    """Each ledger has its own line, so that a silent one holds up no other's commands.

    A call may have to read which ledger holds its asset. So all calls for collateral ledgers first
    pass through one common line, which they leave as soon as their ledger is known.
    """

    def __init__(self) -> None:
        self._lines = PerLoop(lambda: defaultdict[int | None, _Line](_Line))
        self._counters = defaultdict[int, Iterator[int]](
            lambda: itertools.count(secrets.randbits(63))
        )
        """By process, since a forked one must not go on with its parent's count."""

    def join(self, call: Call, ledger: int | None) -> None:
        """Gives `call` a place, unless it has had one. `None` is any collateral ledger."""
        if call.line is None:
            call.number = next(self._counters[os.getpid()])
            self._lines.get()[VENUE if ledger == VENUE else None].join(call)

    @contextmanager
    def place(self, ledger: int | None, call: Call | None = None) -> Iterator[Call]:
        self.join(call := call or Call(), ledger)
        try:
            yield call
        finally:
            call.leave()

    async def route(self, call: Call, ledger: int, expires: float) -> None:
        """Moves `call` from the common line to that of its ledger."""
        if ledger != VENUE:
            await call.turn(expires)
            call.leave()
            self._lines.get()[ledger].join(call)

    @contextmanager
    def split(self, call: Call, ledgers: Iterable[int]) -> Iterator[dict[int, Call]]:
        """Replaces `call`, whose turn it is in the common line, by one in each ledger's."""
        parts = {ledger: Call(call.began) for ledger in ledgers}
        for ledger, part in parts.items():
            self._lines.get()[ledger].join(part)
        call.leave()
        try:
            yield parts
        finally:
            for part in parts.values():
                part.leave()
