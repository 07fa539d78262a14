"""One collateral ledger's liens and pools, brought to where the venue's state stood."""

from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from hashlib import sha256

from ..errors import FalseAnswer
from .reader import Reader, numbers_in, require
from .records import Claim, Record, Seizure
from .state import Frontier, LinkEnd, State

LOCKED, SEIZURE_RESULT, POOL_FUNDED, SEIZE, DROP, PAYOUT, SEIZURES_EXECUTED = 0, 2, 3, 4, 5, 6, 18
#: The sizes of each message's fields. A key is read as a number too.
FIELDS = {
    LOCKED: (2, 8, 32, 2, 8, 8),
    SEIZURE_RESULT: (8, 1),
    POOL_FUNDED: (2, 8),
    SEIZE: (8, 2, 8, 8),
    DROP: (2, 8, 8),
    PAYOUT: (8, 32, 2, 8),
}
JOINED_RESULTS_MAX = 8


def _parse(message: bytes) -> list[list[int]]:
    """What it stands for, each with its tag first. One that cannot be read means nothing."""
    with suppress(FalseAnswer):
        reader = Reader(message)
        if (tag := reader.unsigned(1)) == SEIZURES_EXECUTED:
            ids = reader.each(lambda: reader.unsigned(8))[:JOINED_RESULTS_MAX]
            parsed = [[SEIZURE_RESULT, id, 1] for id in ids]
        else:
            parsed = [[tag, *map(reader.unsigned, FIELDS[tag])]] if tag in FIELDS else []
        reader.finish()
        return parsed
    return []


def _require_leads_through(run: list[bytes], marks: list[Frontier]) -> None:
    """Appending `run` to the least of the frontiers must give each of the others."""
    wrong = "the messages in flight are not those that both ends signed for"
    marks = sorted(marks, key=lambda it: it[0])
    start, roots = marks[0][0], list(marks[0][1])
    require(len(run) == marks[-1][0] - start and len(roots) == start.bit_count(), wrong)
    size = start
    for mark in marks[1:]:
        for message in run[size - start : mark[0] - start]:
            root, size = sha256(b"\0" + message).digest(), size + 1
            while len(roots) >= size.bit_count():
                root = sha256(b"\1" + roots.pop() + root).digest()
            roots.append(root)
        require(roots == mark[1], wrong)


@dataclass
class _Lien:
    owner: bytes
    asset: int
    expiry: int
    #: It is live below this height at least.
    end: int
    left: int


class Liens:
    def __init__(self, before: State, after: State, records: list[Record]) -> None:
        self.ledger, self.height = before.ledger, max(before.block.height, after.block.height)
        self.locked = Counter({asset: it[0] for asset, it in before.supplies.items()})
        self.pools = Counter({asset: it[1] for asset, it in before.supplies.items()})
        self._liens: dict[int, _Lien] = {}
        for record in records:
            asset, expiry, _, remaining, _, _ = record.first(6)
            end = next(iter(numbers_in(record.data)[6:]), expiry)
            self._liens[record.id] = _Lien(record.owner, asset, expiry, end, remaining)
        self._seizures: dict[int, tuple[int, int]] = {}
        self._results: dict[int, tuple[bool, int]] = {}

    def catch_up(
        self, ends: tuple[LinkEnd, LinkEnd, LinkEnd], lanes: list[list[bytes]], is_short: bool
    ) -> None:
        before, venue, after = ends
        sent, applied = before.sent[0][0], venue.applied[0][0]
        marks = [before.sent[0], venue.applied[0], after.sent[0]]
        marks = [it for it in marks if it[0] >= sent or not is_short]
        _require_leads_through(lanes[0], marks)
        for position, message in enumerate(lanes[0], min(it[0] for it in marks)):
            for parsed in _parse(message):
                self._add_inbound(parsed, (position < applied) - (position < sent))
        for lane, run in enumerate(lanes[1:]):
            if is_short:
                require(not run, "a short statement has messages from the venue")
                continue
            _require_leads_through(run, [before.applied[lane], venue.sent[lane]])
            for parsed in (it for message in run for it in _parse(message)):
                self._add_outbound(parsed)

    def _add_inbound(self, message: list[int], sign: int) -> None:
        tag, *fields = message
        if tag == LOCKED and fields[0] == self.ledger:
            _, serial, key, asset, added, expiry = fields
            owner = key.to_bytes(32, "little")
            lien = self._liens.setdefault(serial, _Lien(owner, asset, expiry, expiry, 0))
            if (lien.owner, lien.asset) == (owner, asset):
                lien.left, lien.expiry = lien.left + sign * added, max(lien.expiry, expiry)
                lien.end = max(lien.end, expiry)
                self.locked[asset] += max(sign, 0) * added
        elif tag == POOL_FUNDED:
            self.pools[fields[0]] += sign * fields[1]
        elif tag == SEIZURE_RESULT and fields[1] < 2:
            self._results.setdefault(fields[0], (fields[1] == 1, sign))

    def _add_outbound(self, message: list[int]) -> None:
        if message[0] == PAYOUT:
            self.pools[message[3]] -= message[4]
        if message[0] not in (SEIZE, DROP):
            return
        ledger, serial, amount = message[-3:]
        if ledger != self.ledger or (lien := self._liens.get(serial)) is None:
            return
        lien.left -= amount
        if message[0] == SEIZE:
            is_first = (id := message[1]) not in self._seizures
            self._seizures[id] = serial, amount
            if is_first and lien.left >= 0 and self._results.get(id) == (True, 1):
                self.pools[lien.asset] += amount

    def can_collect(self, seizure: Seizure) -> bool:
        """Whether an unconfirmed seizure has run, or still can. Ask before any claim is taken."""
        is_sent = self._seizures.pop(seizure.id, None) == (seizure.serial, seizure.amount)
        lien = self._liens.get(seizure.serial) if is_sent else None
        lien = lien if lien and lien.asset == seizure.asset and lien.left >= 0 else None
        result = self._results.pop(seizure.id, None)
        if result == (True, -1):
            self.pools[seizure.asset] -= seizure.amount
            return True
        return lien is not None and (result == (True, 0) if result else lien.end > self.height)

    def take(self, owner: bytes, claim: Claim) -> tuple[int, int]:
        """Takes as much of a claim as its live lien has left, and gives that and its expiry."""
        lien = self._liens.get(claim.serial)
        if not lien or (lien.owner, lien.asset) != (owner, claim.asset) or lien.end <= self.height:
            return 0, 0
        taken = min(max(lien.left, 0), claim.amount)
        lien.left -= taken
        return taken, lien.expiry
