"""Each ledger's clock, from which deadlines are set. It need not agree with this machine's."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from nacl.exceptions import CryptoError

from .directory import ANSWER_SECONDS
from .errors import FalseAnswer, TidewaterError
from .loops import SharedReads
from .proofs.reads import ProvenReads
from .reads import Reads
from .transport import Transport
from .uptime import time_asleep, uptime
from .values import Json, unsigned

KEPT_SECONDS = 5.0
SLEEP_SECONDS_MIN = 0.5
"""An answer that may have waited through this much sleep is asked for again."""
_NO_PROOF = (TidewaterError, TimeoutError, CryptoError, LookupError, TypeError, ValueError)


@dataclass(frozen=True)
class Reading:
    stamp: int
    taken: float

    def stamp_at(self, moment: float) -> int:
        """The ledger's clock at a `uptime()` of this machine's."""
        return self.stamp + int((moment - self.taken) * 1e6)


class Clocks:
    def __init__(
        self, transport: Transport, reads: Reads | None, proofs: ProvenReads, skew_max: int | None
    ) -> None:
        """There are no `reads` without the keys to check them."""
        self._transport, self._skew_max = transport, skew_max
        # A certified state serves where a trusted gateway is too old to bring signed reads.
        self._signed_stamps: list[Callable[[int], Awaitable[Reading]]] = [
            partial(_certified_stamp, proofs)
        ]
        if reads:
            self._signed_stamps.insert(0, partial(_signed_stamp, reads))
        self._proven: dict[int, Reading] = {}
        self._readings: dict[int, Reading] = {}
        self._shared = SharedReads()

    async def of(self, ledger: int) -> Reading:
        def is_stale() -> bool:
            reading = self._readings.get(ledger)
            return reading is None or uptime() - reading.taken > KEPT_SECONDS

        while True:
            await self._shared.refresh(ledger, is_stale, partial(self._read, ledger))
            # Another call's answer may have had it forgotten already.
            if reading := self._readings.get(ledger):
                return reading

    def most_left(self, deadline: int, expires: float) -> float:
        """Seconds until a `deadline` has passed, which by the gateway's clock `expires` at that
        `uptime()`. The gateway may have put that clock forward by the skew that is allowed.
        """
        left = expires - uptime()
        by_own_clock = deadline / 1e6 - time.time()
        return min(max(left, by_own_clock), left + (self._skew_max or 0) / 1e6)

    def forget(self) -> None:
        self._readings.clear()
        self._proven.clear()

    async def _read(self, ledger: int) -> None:
        path = f"/v1/ledgers/{ledger}/clock"
        while True:
            slept = time_asleep()
            stamp = await self._transport.json(path, "now", lambda it: unsigned(it["now"]))
            if time_asleep() - slept < SLEEP_SECONDS_MIN:
                break
        await self._check(ledger, reading := Reading(stamp, uptime()))
        self._readings[ledger] = reading

    async def _check(self, ledger: int, reading: Reading) -> None:
        """With a late deadline, a gateway could hold a command until a time that suits it.

        A ledger's stamps never fall, so one whose clocks were once ahead stays ahead.
        """
        ahead = reading.stamp - time.time_ns() // 1_000
        if self._skew_max is None or ahead <= self._skew_max:
            return
        untried, least = iter(self._signed_stamps), reading.stamp - self._skew_max
        while not (it := self._proven.get(ledger)) or it.stamp_at(reading.taken) < least:
            if (source := next(untried, None)) is None:
                raise FalseAnswer(
                    f"the gateway says that the clock of ledger {ledger} is {ahead / 1e6:.1f} s"
                    " ahead of this machine's, and no signature proves it; set this clock, or"
                    " raise `clock_skew_max` if that is true"
                )
            with suppress(*_NO_PROOF):
                self._proven[ledger] = await asyncio.wait_for(source(ledger), ANSWER_SECONDS)


async def _signed_stamp(reads: Reads, ledger: int) -> Reading:
    def reading(answer: Json) -> Reading:
        return Reading(unsigned(answer["at"]["stamp"]), uptime())

    return await reads.signed(ledger, {"type": "versions"}, reading)


async def _certified_stamp(proofs: ProvenReads, ledger: int) -> Reading:
    return Reading(await proofs.stamp(ledger), uptime())
