"""Each ledger's clock, from which deadlines are set. It need not agree with this machine's."""

import time
from dataclasses import dataclass

from .errors import FalseAnswer
from .transport import Transport

KEPT_SECONDS = 5.0


@dataclass(frozen=True)
class Reading:
    stamp: int
    taken: float
    identities: list[str]

    def stamp_at(self, moment: float) -> int:
        """The ledger's clock at a `time.monotonic()` of this machine's."""
        return self.stamp + int((moment - self.taken) * 1e6)


class Clocks:
    def __init__(self, transport: Transport, skew_max: int | None) -> None:
        self._transport, self._skew_max = transport, skew_max
        self._readings: dict[int, Reading] = {}

    async def of(self, ledger: int) -> Reading:
        reading = self._readings.get(ledger)
        if reading is None or time.monotonic() - reading.taken > KEPT_SECONDS:
            answer = await self._transport.json(f"/v1/ledgers/{ledger}/clock", "now")
            reading = Reading(answer["now"], time.monotonic(), answer.get("identities") or [])
            self._check(ledger, reading)
            self._readings[ledger] = reading
        return reading

    def forget(self) -> None:
        self._readings.clear()

    def _check(self, ledger: int, reading: Reading) -> None:
        """With a late deadline, a gateway could hold a command until a time that suits it."""
        ahead = reading.stamp - time.time_ns() // 1_000
        if self._skew_max is not None and ahead > self._skew_max:
            raise FalseAnswer(
                f"the gateway says that the clock of ledger {ledger} is {ahead / 1e6:.1f} s ahead"
                " of this machine's; set this clock, or raise `clock_skew_max` if that is true"
            )
