"""A ledger's certified state. Every quantity is in whole millionths."""

import math
from dataclasses import dataclass
from hashlib import sha256
from typing import Self

from ..deployment import Deployment
from ..errors import FalseAnswer
from ..models import BlockInfo
from ..values import microseconds
from .lineage import Attestations, Keys, Lineage, is_quorum, read_attestations
from .reader import Reader, require

VENUE = 0

Frontier = tuple[int, list[bytes]]
"""A lane's size, and the roots of the perfect subtrees that cover it."""


class RetiredKeys(FalseAnswer):
    """The keys that signed have been retired, as is so of any state from before a rotation."""


@dataclass
class LinkEnd:
    peer: int
    frozen: bool
    restating: bool
    lane_epoch: int
    peer_keys: Keys
    lag: int | None
    """The age of its last news of the peer, which may have retired `peer_keys` since."""
    upper: int | None
    sent: list[Frontier]
    applied: list[Frontier]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        def frontier() -> Frontier:
            return reader.unsigned(8), reader.each(lambda: reader.take(32))

        status = reader.unsigned(2), reader.flag(), reader.flag(), reader.unsigned(4)
        keys = reader.keys()
        lag, upper = (reader.optional(lambda: reader.unsigned(8)) for _ in range(2))
        return cls(*status, keys, lag, upper, reader.each(frontier), reader.each(frontier))


@dataclass
class Market:
    mark: int
    funding_index: int
    maintenance_margin: int


@dataclass
class Asset:
    name: str
    ledger: int
    price: int
    in_doubt: bool
    haircut: int
    conversion_fee: int
    claimed: int
    credited: int
    credit: int
    pool: int
    in_flight: int
    held: int

    @classmethod
    def read(cls, reader: Reader) -> Self:
        name, ledger = reader.counted().decode(errors="replace"), reader.unsigned(2)
        pricing = reader.unsigned(8), reader.flag(), reader.signed(8), reader.signed(8)
        claims = reader.unsigned(8), reader.unsigned(8), reader.signed(16)
        pools = reader.unsigned(8), reader.unsigned(8), reader.unsigned(8)
        return cls(name, ledger, *pricing, *claims, *pools)

    def worth(self, units: int, discount: int = 0) -> int:
        return units * self.price * (10**6 - discount) // 10**12


class State:
    """Nothing in it is checked until `verify` has returned."""

    def __init__(self, reader: Reader) -> None:
        start = reader.at
        self.deployment, self.ledger = reader.take(16), reader.unsigned(2)
        number, term, stamp, height, offset = (reader.unsigned(8) for _ in range(5))
        self.block = BlockInfo(number=number, term=term, stamp=stamp, height=height)
        self.time = max(stamp - offset, 0)
        self.restored = reader.optional(lambda: reader.unsigned(8))
        self.links = reader.each(lambda: LinkEnd.read(reader))
        self.markets: list[Market] = []
        self.assets: list[Asset] = []
        self.fund_value, self.is_ageing = 0, False
        self.supplies: dict[int, tuple[int, int]] = {}
        """What is locked of each asset, and what is in the pool."""
        kind = reader.unsigned(1)
        kinds = (0,) if self.ledger == VENUE else (1, 2)
        require(kind in kinds, "it has another kind of ledger's totals")
        if self.ledger == VENUE:
            self._read_venues_totals(reader)
        else:
            rows = reader.each(lambda: [reader.unsigned(size) for size in (2, 8, 8, 8)])
            self.supplies = {asset: (locked, pool) for asset, _, locked, pool in rows}
        if kind == 2:  # A gate's cursor, its mark, and what it owes.
            reader.unsigned(8)
            reader.counted()
            reader.each(lambda: reader.take(10))
        self.roots = reader.each(lambda: reader.take(32))
        reader.take(32)
        self._hash = sha256(reader.since(start)).digest()
        self._attestations: Attestations = read_attestations(reader)
        self.lineage = Lineage.read(reader)
        self.epoch = self._stale_after = 0
        self.keys: list[Keys] = []
        """Each set that leads to the last, which signed."""
        self.is_from_founding = False
        """Whether those begin with the founding keys, and not a repair's or an added link's."""

    def _read_venues_totals(self, reader: Reader) -> None:
        def market() -> Market:
            return Market(reader.unsigned(8), reader.signed(16), reader.signed(8))

        self.markets, self.assets = reader.each(market), reader.each(lambda: Asset.read(reader))
        self.fund_value, self.is_ageing = reader.signed(16), reader.flag()
        rates = [it.maintenance_margin for it in self.markets]
        rates += [rate for it in self.assets for rate in (it.haircut, it.conversion_fee)]
        require(all(0 <= rate <= 10**6 for rate in rates), "a rate is out of range")

    def verify(self, deployment: Deployment, ledger: int) -> None:
        is_ours = (self.deployment.hex(), self.ledger) == (deployment.id.lower(), ledger)
        require(is_ours, "a state is of another deployment or ledger")
        self.epoch, self.keys = self.lineage.follow(deployment, ledger)
        founding = tuple(map(bytes.fromhex, deployment.ledger[ledger]["link_keys"]))
        self.is_from_founding = self.keys[0] == founding
        self._stale_after = stale_after(deployment)
        signed = is_quorum(b"tidewater/state/1\0" + self._hash, self._attestations, self.keys[-1])
        require(signed, f"three link keys of ledger {ledger} did not sign its state")

    def link(self, peer: int) -> LinkEnd | None:
        return next((it for it in self.links if it.peer == peer), None)

    def confirmed_at(self, witness: "State", lag_max: float = math.inf) -> int | None:
        """When its keys were in force, by a linked ledger's news of it, if no older than `lag_max`.

        This raises if that ledger has keys for this one that its own do not come from.
        """
        if (link := witness.link(self.ledger)) is None or link.frozen:
            return None
        if link.peer_keys in self.keys:
            if link.lag is None or link.lag > lag_max:
                return None
            return max(witness.time - link.lag, 0)
        # A witness that has been cut off, or is in the middle of a repair, cannot know.
        if (own := self.link(witness.ledger)) and (own.frozen or own.lane_epoch != link.lane_epoch):
            return None
        # One whose link is dark may have keys from before another link's lineage begins.
        is_lineage_whole = self.is_from_founding or self.lineage.peer == witness.ledger
        if not is_lineage_whole and (link.lag is None or link.lag > self._stale_after):
            return None
        raise RetiredKeys(f"ledger {witness.ledger} has other keys for ledger {self.ledger}")

    def is_repaired_after_restore(self, time: int) -> bool:
        """Whether a restore, and the deadline of its lineage's repair, both came after `time`."""
        repair = self.lineage.repair
        return bool(repair) and min(self.restored or 0, repair[-1].deadline) > time


def stale_after(deployment: Deployment) -> int:
    """The greatest lag of a healthy link."""
    return microseconds(deployment.protocol.get("stale_after", "2s"))


def read_proof(reader: Reader) -> tuple[State, list[bytes]]:
    """A certified state, and its written trees."""
    return State(reader), reader.each(reader.counted)
