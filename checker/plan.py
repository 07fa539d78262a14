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
overtime = "4s"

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

_LOST_DISKS: list[Json] = [
    {"kind": "kill", "replicas": "leader+1", "disk": "empty"},
    {"kind": "kill", "replicas": "leader+1", "disk": "old"},
]
_INTERRUPTIONS: list[Json] = [
    {"kind": "kill", "replicas": "leader"},
    {"kind": "pause", "replicas": "leader"},
    {"kind": "partition", "replicas": "leader+1"},
    {"kind": "stall"},
]
_KILL_ALL: Json = {"kind": "kill", "replicas": "all"}
#: What strikes a ledger's other servers at the same time as each of these faults of its replicas.
_OF_OBSERVERS: Json = {"pause": {"kind": "kill", "replicas": "observers:1"}}
_OF_VENUES_SERVERS: Json = _OF_OBSERVERS | {
    "partition": {"kind": "kill", "replicas": "feed_servers:2"},
    "stall": {"kind": "pause", "replicas": "feed_servers:1"},
}
_SLOTS = len(_LOST_DISKS) + len(_INTERRUPTIONS) + 1


@dataclass
class Step:
    """A fault for the checker to stage on a process of its own: "kill", "drain" or "pause"."""

    at: float
    seconds: float
    kind: str
    process: str


class Plan:
    def __init__(self, seed: int, scale: float) -> None:
        self.seed, self.scale = seed, scale
        self._random = random.Random(seed)
        # Recovery takes longer at size.
        self._slot_s = 6 + round(10 * min(scale, 1))
        self.duration_s = CALM_S + _SLOTS * self._slot_s + RECOVERY_S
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
        return [CALM_S + n * self._slot_s + self._random.uniform(0, 1) for n in range(_SLOTS)]

    def _shuffled(self, items: list[Json]) -> list[Json]:
        return self._random.sample(items, len(items))

    def _draw_replica_faults(self, ledger: str) -> None:
        # The losses of disks are kept apart, since only two may be lost at once. Killing all five
        # comes last, since the other faults need a leader and a restart can be slow.
        faults = self._shuffled(_INTERRUPTIONS)
        for slot, loss in zip((0, 3), self._shuffled(_LOST_DISKS), strict=True):
            faults.insert(slot + self._random.randrange(2), loss)
        of_servers = _OF_VENUES_SERVERS if ledger == LEDGERS[0] else _OF_OBSERVERS
        for at, fault in zip(self._slots(), [*faults, _KILL_ALL], strict=True):
            when = {"ledger": ledger, "at": at, "for": self._random.uniform(1, 2.5)}
            self.events.append(fault | when)
            if fault["kind"] in of_servers:
                self.events.append(of_servers[fault["kind"]] | when)

    def _draw_relay_and_gateway_faults(self) -> None:
        stop, one_way, lag, *others = (
            at + self._slot_s / 2 for at in self._shuffled(self._slots())
        )
        for at, seconds, kind, event in [
            (stop, 4, "kill", {"kind": "relay_stop"}),
            (one_way, 6, "kill", {"kind": "relay_stop", "direction": "from_venue"}),
            (lag, 4, "pause", {"kind": "relay_lag", "lag": "1500ms"}),
        ]:
            link = {"ledger": self._random.choice(LEDGERS[1:])} if "direction" in event else {}
            self.events.append(event | link | {"at": at, "for": seconds})
            self.steps.append(Step(at, seconds, kind, "relay"))
        kinds = [*self._shuffled(["kill", "drain"]), "pause", "pause"]
        victims = [(kind, f"gateway-{n % 2}") for n, kind in enumerate(kinds)]
        for at, (kind, gateway) in zip(others, victims, strict=True):
            self.steps.append(Step(at, 1.5, kind, gateway))
