"""Feeds have no gaps or repeats, and tell the same story as the reads and the history."""

from collections import defaultdict
from itertools import pairwise

from checker.checks.facts import FOREVER, Facts, Findings, Steps
from checker.checks.linear import free_balance
from checker.record import Feed
from checker.units import VENUE, Json, millionths

#: What a feed carries and the history does not keep.
_NOT_KEPT = (
    "order",
    "orders_voided",
    "balance",
    "bracket_leg",
    "group_cancelled",
    "group_protected",
)


def coverage(feed: Feed) -> Steps[bool]:
    """Whether the feed must have told of a block: it has no duty to those before a snapshot."""
    covered, previous = Steps(False), -1
    for message in feed.messages:
        covered.set(previous + 1, message["type"] == "update")
        previous = message["at"]["number"]
    covered.set(previous + 1, True)
    return covered


def feeds_gapless(facts: Facts) -> Findings:
    """Each message is numbered one after the last, across reconnections, and blocks only rise."""
    for feed in facts.record.feeds:
        facts.judged["feed messages"] += len(feed.messages)
        facts.judged["feed resumes"] += feed.resumes
        for last, message in pairwise(feed.messages):
            least = last["at"]["number"] + (message["type"] == "update")
            if message["sequence"] != last["sequence"] + 1 or message["at"]["number"] < least:
                yield (
                    f"the feed of {feed.owner} on ledger {feed.ledger} went from "
                    f"{last['sequence']} at {last['at']} "
                    f"to {message['sequence']} at {message['at']}"
                )


def feeds_match_history(facts: Facts) -> Findings:
    """Block by block, a feed has the very events that the history has."""
    for feed in facts.record.feeds:
        if feed.owner is None:
            continue
        kept: dict[int, list[Json]] = defaultdict(list)
        told: dict[int, list[Json]] = defaultdict(list)
        for item in facts.record.histories[feed.owner]:
            if item["ledger"] == feed.ledger:
                kept[item["block"]].append(item["event"])
        for message in feed.messages:
            told[message["at"]["number"]] += filter(_is_kept, message.get("events", []))
        covered = coverage(feed)
        for block in filter(covered.at, sorted(kept.keys() | told.keys())):
            if told[block] != kept[block] and block <= facts.last_read[feed.ledger]:
                yield (
                    f"at block {block} of ledger {feed.ledger} a feed had {told[block]}, "
                    f"and the history has {kept[block]}"
                )


def _is_kept(event: Json) -> bool:
    return event["type"] not in _NOT_KEPT


def feeds_match_reads(facts: Facts) -> Findings:
    """A free balance kept up from a feed is the one that a read of the same block gives."""
    for feed in facts.record.feeds:
        if feed.ledger == VENUE:
            continue
        free, covered = Steps(0), coverage(feed)
        for message in feed.messages:
            block = message["at"]["number"]
            if message["type"] == "snapshot":
                free.set(block, free_balance(message["view"]["value"]))
            for event in message.get("events", []):
                if event["type"] == "balance":
                    free.set(block, millionths(event["free"]))
        for read in facts.reads("holdings", feed.owner):
            block, found = read.body["at"]["number"], free_balance(read.body["value"])
            if covered.at(block) and found != free.at(block):
                yield f"{feed.owner} has {found} at block {block}, and {free.at(block)} by its feed"


class Prices:
    """The venue's prices at the end of each block, as far as the feed of prices had them."""

    def __init__(self, facts: Facts) -> None:
        feed = next(feed for feed in facts.record.feeds if feed.owner is None)
        self._covered = coverage(feed)
        self._covered.set(feed.messages[-1]["at"]["number"] + 1, False)
        self._prices: Steps[dict[int | None, int]] = Steps({})
        #: The first block in which the checker's market paid funding.
        self.first_funding = FOREVER
        #: Every mark that the checker's market has had.
        self.marks: set[int] = set()
        #: The prices that are in doubt.
        self._doubts: Steps[frozenset[str]] = Steps(frozenset())
        #: Whether a link may be in a grace, which no feed tells.
        self._grace = Steps(False)
        last = previous = grace_ends = 0
        for message in feed.messages:
            self._note(message, facts.record.market)
            self._note_doubts(message)
            stamp = message["at"]["stamp"]
            if last and stamp - last > facts.stale_after:
                self._grace.set(previous + 1, True)
                grace_ends = stamp + facts.window // 2
            last, previous = stamp, message["at"]["number"]
            self._grace.set(previous, stamp <= grace_ends)

    def at(self, block: int, asset: int | None = None) -> int | None:
        """An asset's price, or else the mark of the checker's market."""
        return self._prices.at(block).get(asset) if self._covered.at(block) else None

    def is_unsure(self, block: int, market: int, asset: int) -> bool:
        """Whether either price was in doubt, or an outage may have left a link in a grace."""
        own = {f"market {market}", f"asset {asset}"}
        return bool(own & self._doubts.at(block)) or self._grace.at(block)

    def may_be_in_doubt(self, block: int, kind: str, number: int) -> bool:
        """Whether the price of a "market" or an "asset" may have been in doubt during a block."""
        ends, name = (block - 1, block), f"{kind} {number}"
        return any(name in self._doubts.at(it) or not self._covered.at(it) for it in ends)

    def _note_doubts(self, message: Json) -> None:
        doubts = self._doubts.last
        if message["type"] == "snapshot":
            listings = message["view"]["value"]
            listed = [(kind, it) for kind in ("market", "asset") for it in listings[f"{kind}s"]]
            doubts = frozenset(f"{kind} {it[kind]['id']}" for kind, it in listed if it.get("doubt"))
        for event in message.get("events", []):
            if event["type"] == "doubt":
                kind = event["of"]["type"]
                name = {f"{kind} {event['of'][kind]}"}
                doubts = doubts | name if event.get("doubt") else doubts - name
        self._doubts.set(message["at"]["number"], doubts)

    def _note(self, message: Json, market: int) -> None:
        block, moved = message["at"]["number"], {}
        if message["type"] == "snapshot":
            listings = message["view"]["value"]
            moved = {a["asset"]["id"]: a["price"] for a in listings["assets"]}
            marks = {m["market"]["id"]: m["mark"] for m in listings["markets"]}
            moved[None] = marks[market]
        for event in message.get("events", []):
            if event["type"] == "prices":
                moved |= {a["asset"]: a["price"] for a in event["assets"]}
                moved.update((None, m["price"]) for m in event["markets"] if m["market"] == market)
            elif event["type"] == "funding" and event["market"] == market:
                self.first_funding = min(self.first_funding, block)
        known = {name: millionths(price) for name, price in moved.items() if price}
        self._prices.set(block, self._prices.last | known)
        if None in known:
            self.marks.add(known[None])
