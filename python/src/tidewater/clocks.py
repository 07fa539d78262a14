"""Each ledger's clock, from which deadlines are set. It need not agree with this machine's."""

import asyncio
import time
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from nacl.exceptions import CryptoError

from .directory import ANSWER_SECONDS
from .errors import FalseAnswer, TidewaterError
from .loops import SharedReads
from .outcomes import Outcomes
from .proofs.reads import ProvenReads
from .transport import Transport

KEPT_SECONDS = 5.0
_NO_PROOF = (TidewaterError, TimeoutError, CryptoError, LookupError, TypeError, ValueError)


@dataclass(frozen=True)
class Reading:
    stamp: int
    taken: float

    def stamp_at(self, moment: float) -> int:
        """The ledger's clock at a `time.monotonic()` of this machine's."""
        return self.stamp + int((moment - self.taken) * 1e6)


class Clocks:
    def __init__(
        self, transport: Transport, reads: ProvenReads, outcomes: Outcomes, skew_max: int | None
    ) -> None:
        self._outcomes = outcomes
        self._transport, self._reads, self._skew_max = transport, reads, skew_max
        self._proven: dict[int, Reading] = {}
        self._readings: dict[int, Reading] = {}
        self._shared = SharedReads()

    async def of(self, ledger: int) -> Reading:
        def is_stale() -> bool:
            reading = self._readings.get(ledger)
            return reading is None or time.monotonic() - reading.taken > KEPT_SECONDS

        await self._shared.refresh(ledger, is_stale, partial(self._read, ledger))
        return self._readings[ledger]

    def forget(self) -> None:
        self._readings.clear()

    async def _read(self, ledger: int) -> None:
        answer = await self._transport.json(f"/v1/ledgers/{ledger}/clock", "now")
        reading = Reading(answer["now"], time.monotonic())
        await self._check(ledger, reading)
        self._readings[ledger] = reading

    async def _check(self, ledger: int, reading: Reading) -> None:
        """With a late deadline, a gateway could hold a command until a time that suits it.

        A ledger's stamps never fall, so one whose clocks were once ahead stays ahead.
        """
        ahead = reading.stamp - time.time_ns() // 1_000
        if self._skew_max is None or ahead <= self._skew_max:
            return
        # A certified state still serves once every replica in the file has been replaced.
        signers = [self._outcomes.stamp] if self._outcomes.can_check(ledger) else []
        sources = [*signers, self._reads.stamp]
        untried, least = iter(sources), reading.stamp - self._skew_max
        while not (it := self._proven.get(ledger)) or it.stamp_at(reading.taken) < least:
            if (source := next(untried, None)) is None:
                raise FalseAnswer(
                    f"the gateway says that the clock of ledger {ledger} is {ahead / 1e6:.1f} s"
                    " ahead of this machine's, and no signature proves it; set this clock, or"
                    " raise `clock_skew_max` if that is true"
                )
            with suppress(*_NO_PROOF):
                stamp = await asyncio.wait_for(source(ledger), ANSWER_SECONDS)
                self._proven[ledger] = Reading(stamp, time.monotonic())
