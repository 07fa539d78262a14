"""A record, indexed for the checks. It also counts what each check had to judge."""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate
from typing import Generic, TypeVar

from checker.record import Command, Exchange, Read, Record, is_verdict
from checker.units import VENUE, Json, span

FOREVER = 2**63

T = TypeVar("T")
#: A check yields one sentence for each violation.
Findings = Iterator[str]


class Steps(Generic[T]):
    """A value that changes at given points."""

    def __init__(self, first: T, changes: Iterable[tuple[int, T]] = ()) -> None:
        self._points: list[int] = []
        self._values = [first]
        for point, value in changes:
            self.set(point, value)

    def set(self, point: int, value: T) -> None:
        self._points.append(point)
        self._values.append(value)

    def at(self, point: int) -> T:
        return self._values[bisect_right(self._points, point)]

    @property
    def last(self) -> T:
        return self._values[-1]


def highest_so_far(pairs: Iterable[tuple[int, int]]) -> Steps[int]:
    ordered = sorted(pairs)
    highest = accumulate((value for _, value in ordered), max)
    return Steps(0, zip((point for point, _ in ordered), highest, strict=True))


@dataclass
class Decision:
    """A command, and the first answer that said whether it ran."""

    ledger: int
    #: Whose action it is: the signer's, or that of the sub-account for which it was signed.
    owner: str
    action: Json
    deadline: int
    sent: int
    answer: Exchange | None

    @property
    def accepted(self) -> bool:
        return self.answer is not None and self.answer.status == 200

    @property
    def block(self) -> int | None:
        return self.answer.body.get("block") if self.answer else None

    @property
    def done(self) -> Json:
        return self.answer.body.get("done") if self.answer else None


@dataclass
class Sighting:
    """A committed block, as some answer or feed named it. A receipt has no term or height."""

    received: int
    at: Json


def verdicts(command: Command) -> list[Exchange]:
    return sorted(filter(is_verdict, command.sends), key=lambda send: send.received)


def _owners_action(signed: Json) -> Json:
    return signed.get("action") or signed.get("upkeep") or signed


class Facts:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.judged: Counter[str] = Counter()
        #: What a check could not settle either way.
        self.undecided: list[str] = []
        protocol = record.deployment["protocol"]
        self.pace = span(protocol["pace"])
        self.stale_after = span(protocol["stale_after"])
        self.window = span(protocol["seizure_window"])
        self.overtime = span(record.deployment["overtime"])
        self.assets = {asset["ledger"]: asset for asset in record.deployment["asset"]}
        self.ledgers = [VENUE, *self.assets]

    def traders(self, *roles: str) -> list[tuple[str, int]]:
        """Each key and its home ledger: those in `roles`, or else all that use the venue."""
        return [
            (key, trader["ledger"])
            for key, trader in self.record.traders.items()
            if (trader["role"] in roles if roles else trader["role"] != "bank")
        ]

    def parent(self, owner: str) -> str:
        """The key that signs for `owner`, which may be its own."""
        return str(self.record.traders[owner].get("parent", owner))

    @cached_property
    def decisions(self) -> list[Decision]:
        return [
            Decision(
                ledger=c.command["ledger"],
                owner=c.command["action"].get("account") or c.command["signer"],
                action=_owners_action(c.command["action"]),
                deadline=c.command["deadline"],
                sent=c.sends[0].sent,
                answer=next(iter(verdicts(c)), None),
            )
            for c in self.record.commands
            if c.sends and not c.flaw
        ]

    def commands(self, owner: str, *types: str) -> list[Decision]:
        return [d for d in self._by_owner[owner] if d.action["type"] in types]

    def reads(self, what: str, owner: str | None = None) -> list[Read]:
        return self._by_subject[what, owner]

    def final_reads(self, what: str, owner: str | None = None) -> list[Read]:
        settled = self.record.settled
        return [r for r in self.reads(what, owner) if settled is not None and r.sent >= settled]

    def events(self, owner: str, *types: str) -> list[tuple[int, Json]]:
        """The owner's events of these types, each with its block, as its history has them."""
        return [
            (item["block"], item["event"])
            for item in self.record.histories[owner]
            if item["event"]["type"] in types and item["block"] <= self.last_read[item["ledger"]]
        ]

    @cached_property
    def last_read(self) -> dict[int, int]:
        """Where the story ends on each ledger. Nothing was in flight there, but more may follow."""
        reads = self.record.reads
        return {
            n: max(r.body["at"]["number"] for r in reads if r.ledger == n) for n in self.ledgers
        }

    @cached_property
    def sightings(self) -> dict[int, list[Sighting]]:
        seen = defaultdict(list)
        for read in self.record.reads:
            seen[read.ledger].append(Sighting(read.received, read.body["at"]))
        for feed in self.record.feeds:
            seen[feed.ledger] += [Sighting(m["received"], m["at"]) for m in feed.messages]
        for command in self.record.commands:
            for send in command.sends:
                if send.status in (200, 409):
                    at = {"number": send.body["block"], "stamp": send.body["stamp"]}
                    seen[command.command["ledger"]].append(Sighting(send.received, at))
        return seen

    def next_receipt(self, ledger: int, time: int) -> int:
        """When a receipt of `ledger` next came. Only a leader with a majority gives one."""
        times = self._receipt_times[ledger]
        place = bisect_left(times, time)
        return times[place] if place < len(times) else FOREVER

    @cached_property
    def _receipt_times(self) -> dict[int, list[int]]:
        times: defaultdict[int, list[int]] = defaultdict(list)
        for command in self.record.commands:
            receipts = (send.received for send in command.sends if send.status in (200, 409))
            times[command.command["ledger"]].extend(receipts)
        return {ledger: sorted(times[ledger]) for ledger in self.ledgers}

    def highest_seen(self, field: str) -> dict[int, Steps[int]]:
        """For each ledger, the highest block number, stamp or height seen by any given time."""
        return {
            ledger: highest_so_far((s.received, s.at[field]) for s in seen if field in s.at)
            for ledger, seen in self.sightings.items()
        }

    @cached_property
    def venue_stamped_after(self) -> Steps[int]:
        """For a venue block, a time by the checker's clock that is surely before its stamp."""
        return highest_so_far(
            (d.block, d.sent) for d in self.decisions if d.ledger == VENUE and d.block is not None
        )

    @cached_property
    def _by_owner(self) -> dict[str, list[Decision]]:
        index = defaultdict(list)
        for decision in self.decisions:
            index[decision.owner].append(decision)
        return index

    @cached_property
    def _by_subject(self) -> dict[tuple[str, str | None], list[Read]]:
        index = defaultdict(list)
        for read in self.record.reads:
            index[read.what, read.owner].append(read)
        return index
