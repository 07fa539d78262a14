"""Draws a run's faults from its seed. Every kind appears in every run; the seed orders them."""

import json
import random
from dataclasses import dataclass

from checker.units import Json

LEDGERS = ("tidewater", "saltmarsh", "ferrow", "quillstone")
#: No fault comes sooner, so that the traders can arrive and P5 can be timed under load.
CALM_S = 12
#: Nor later than this before the end, so that every replica is back when the drill stops.
RECOVERY_S = 8

_SCENARIO = """\
name = "checker"
seed = {seed}
duration = "{duration}s"

[population]
traders = 180_000
positions = 2_400_000
markets = {markets}
ledger_share = [5, 3, 2]
long_share = 0.55
size_skew = 0.6

[protocol]
seizure_window = "8s"

[traffic]
orders_per_s = 40_000
lien_ops_per_s = 3_000

[relays]
honest = 1
hostile = ["forge", "corrupt"]

[expect]
missed_seizures = 1_000_000  # The checker's gamblers let their liens expire on purpose.
"""

_REPLICA_FAULTS: list[Json] = [
    {"kind": "kill", "replicas": "leader"},
    {"kind": "kill", "replicas": "leader+1", "disk": "empty"},
    {"kind": "kill", "replicas": "leader+1", "disk": "old"},
    {"kind": "kill", "replicas": "all"},
    {"kind": "pause", "replicas": "leader"},
    {"kind": "partition", "replicas": "leader+1"},
    {"kind": "stall"},
]


@dataclass
class Step:
    """A fault for the checker to stage on a process of its own: "kill" or "pause"."""

    at: float
    seconds: float
    kind: str
    process: str


class Plan:
    def __init__(self, seed: int, scale: float) -> None:
        self.seed, self.scale = seed, scale
        self._random = random.Random(seed)
        # A ledger must have its lost disks back before it loses more, which takes longer at size.
        self._slot_s = 6 + round(10 * min(scale, 1))
        self.duration_s = CALM_S + len(_REPLICA_FAULTS) * self._slot_s + RECOVERY_S
        #: For the drill to stage.
        self.events: list[Json] = []
        self.steps: list[Step] = []
        for ledger in LEDGERS:
            self._draw_replica_faults(ledger)
        self._draw_relay_and_gateway_faults()

    def scenario(self) -> str:
        markets = 64 if self.scale >= 0.25 else 16
        text = _SCENARIO.format(seed=self.seed, duration=self.duration_s, markets=markets)
        for event in self.events:
            timed = event | {key: f"{round(event[key] * 1_000)}ms" for key in ("at", "for")}
            text += "\n[[event]]\n" + "".join(f"{k} = {json.dumps(v)}\n" for k, v in timed.items())
        return text

    def _slots(self) -> list[float]:
        starts = [CALM_S + slot * self._slot_s for slot in range(len(_REPLICA_FAULTS))]
        return [s + self._random.uniform(0, 1) for s in self._random.sample(starts, len(starts))]

    def _draw_replica_faults(self, ledger: str) -> None:
        for at, fault in zip(self._slots(), _REPLICA_FAULTS, strict=True):
            seconds = self._random.uniform(1, 2.5)
            self.events.append(fault | {"ledger": ledger, "at": at, "for": seconds})

    def _draw_relay_and_gateway_faults(self) -> None:
        stop, one_way, lag, *others = (at + self._slot_s / 2 for at in self._slots())
        for at, seconds, kind, event in [
            (stop, 4, "kill", {"kind": "relay_stop"}),
            (one_way, 6, "kill", {"kind": "relay_stop", "direction": "from_venue"}),
            (lag, 4, "pause", {"kind": "relay_lag", "lag": "1500ms"}),
        ]:
            link = {"ledger": self._random.choice(LEDGERS[1:])} if "direction" in event else {}
            self.events.append(event | link | {"at": at, "for": seconds})
            self.steps.append(Step(at, seconds, kind, "relay"))
        victims = [(kind, f"gateway-{n}") for kind in ("kill", "pause") for n in (0, 1)]
        for at, (kind, gateway) in zip(others, victims, strict=True):
            self.steps.append(Step(at, 1.5, kind, gateway))
