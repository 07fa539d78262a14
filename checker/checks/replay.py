"""Replays an account's feed, to know its orders at each event. Histories keep no order events."""

from collections.abc import Iterator
from dataclasses import dataclass, field

from checker.checks.facts import Facts
from checker.record import Feed
from checker.units import VENUE, Json, millionths

#: Why orders may be voided with the reduce-only stops and take-profits left open.
SPARING = ("dead_mans_switch", "liquidation")


@dataclass
class Order:
    terms: Json
    #: As its command gave them.
    options: Json
    #: The stamp at which it was first seen.
    since: int
    #: The order whose bracket it is a leg of.
    entry: int | None
    #: Why it can no longer fill. It may still be listed.
    ended: str | None = None


@dataclass
class Replay:
    owner: str
    feed: Feed
    #: The options of every order that was sent, by client id.
    asked: dict[str, Json]
    #: Those that have not been removed yet.
    orders: dict[int, Order] = field(default_factory=dict)
    removed: set[int] = field(default_factory=set)
    _entries: dict[int, int] = field(default_factory=dict)

    def __iter__(self) -> Iterator[tuple[Json, Json]]:
        """Each event with its block, while `orders` are as they were before it.

        A snapshot comes as a `snapshot` event once it is loaded, and each message ends with `end`.
        """
        for message in self.feed.messages:
            at = message["at"]
            if message["type"] == "snapshot":
                self._load(message["view"]["value"], at["stamp"])
                yield at, {"type": "snapshot", "account": message["view"]["value"]}
            for event in message.get("events", []):
                yield at, event
                self._apply(event, at["stamp"])
            yield at, {"type": "end"}

    def options(self, order_or_fill: Json) -> Json:
        return self.asked.get(order_or_fill["client_id"], {})

    def _load(self, account: Json, stamp: int) -> None:
        self.orders.clear()
        self._entries = {it["order"]: it["entry"] for it in account.get("order_options", [])}
        for order in account["orders"]:
            self._set(order["id"], order["order"], stamp)

    def _set(self, number: int, terms: Json, stamp: int) -> None:
        new = Order(terms, self.options(terms), stamp, self._entries.get(number))
        self.orders.setdefault(number, new).terms = terms
        if terms["size"] == "0":
            del self.orders[number]
            self.removed.add(number)

    def _apply(self, event: Json, stamp: int) -> None:
        if event["type"] == "bracket_leg":
            self._entries[event["order"]] = event["entry"]
        elif event["type"] == "order":
            self._set(event["order"]["id"], event["order"]["order"], stamp)
        else:
            for order in self.orders.values():
                if not order.ended and _ends(event, order):
                    order.ended = event.get("change", "its position's end")


def _ends(event: Json, order: Order) -> bool:
    terms = order.terms
    match event:
        case {"type": "group_cancelled", "group": group}:
            return bool(order.options.get("group") == group)
        case {"type": "orders_voided", "market": market, "change": change}:
            is_spared = change in SPARING and terms["reduce_only"]
            return market in (None, terms["market"]) and not is_spared
        case {"type": "fill", "fill": fill} if terms["reduce_only"] and closes(fill):
            side = "buy" if millionths(fill["size"]) > 0 else "sell"
            return (terms["market"], terms["side"]) == (fill["market"], side)
    return False


def past_zero(fill: Json) -> int:
    """The position after a fill, counted in the fill's own direction."""
    return millionths(fill["position"]) * (1 if millionths(fill["size"]) > 0 else -1)


def closes(fill: Json) -> bool:
    """Whether a fill closed or flipped a position."""
    return 0 <= past_zero(fill) < abs(millionths(fill["size"]))


def replays(facts: Facts) -> Iterator[Replay]:
    """One for each account that has sent an order with options."""
    for feed in facts.record.feeds:
        if feed.ledger == VENUE and feed.owner:
            asked = {
                instruction["order"]["client_id"]: instruction["options"]
                for command in facts.commands(feed.owner, "trade")
                for instruction in command.action["instructions"]
                if instruction["type"] == "place_with"
            }
            if asked:
                yield Replay(feed.owner, feed, asked)
