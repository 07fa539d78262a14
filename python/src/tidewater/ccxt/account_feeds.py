"""An account's fills and orders, from its feed. What a snapshot skips is read from the history.

Both classes may block on such a read.
"""

from collections.abc import Iterator
from operator import attrgetter

from .. import events, models
from ..blocking import Client
from ..feeds import Snapshot, Update
from ..history import OnGap


def _is_repeat(at: models.BlockInfo, last: models.BlockInfo | None) -> bool:
    """A feed that is started again after an error may begin before the last one's end."""
    return last is not None and at.number <= last.number and at.term <= last.term


class Fills:
    def __init__(self, client: Client, market: int | None, on_gap: OnGap) -> None:
        self._client, self._market, self._on_gap = client, market, on_gap
        self._at: models.BlockInfo | None = None

    def after(self, *items: Snapshot | Update) -> list[models.PastFill]:
        """Takes one snapshot, or any number of updates."""
        return [fill for item in items for fill in self._after_one(item)]

    def _after_one(self, item: Snapshot | Update) -> list[models.PastFill]:
        fills, last, at = [], self._at, item.at
        if _is_repeat(at, last):
            return []
        if isinstance(item, Update):
            place = {"block": at.number, "stamp": at.stamp}
            fields = (it["fill"] | place for it in item.events if it["type"] == "fill")
            fills = list(map(models.PastFill.model_validate, fields))
        elif last and last.stamp <= at.stamp:
            missed = self._client.fills(since=last.stamp, until=at.stamp + 1, on_gap=self._on_gap)
            fills = [it for it in missed if last.number < it.block <= at.number][::-1]
        self._at = at
        return [it for it in fills if self._market in (None, it.market)]


class Orders:
    """Events tell all about an order with no fill. Any other's sums are read from the history."""

    def __init__(self, client: Client, market: int | None, on_gap: OnGap) -> None:
        self._client, self._market, self._on_gap = client, market, on_gap
        self._open: dict[int, models.OrderReport] = {}
        self._given_until: dict[int, int] = {}
        """The stamps of the reports that were read ahead of the feed, until it passes them."""
        self._at: models.BlockInfo | None = None

    def after(self, *items: Snapshot | Update) -> list[models.OrderReport]:
        """Takes one snapshot, or any number of updates, which then share one read."""
        if not (new := [it for it in items if not _is_repeat(it.at, self._at)]):
            return []
        item, updates = new[-1], [it for it in new if isinstance(it, Update)]
        reports = self._changed_in(updates) if updates else list(self._read_again())
        for it in reports:
            self._open[it.id] = it
            if it.status != "open":
                del self._open[it.id]
        given = self._given_until | {it.id: it.updated for it in reports}
        self._given_until = {id: stamp for id, stamp in given.items() if stamp > item.at.stamp}
        self._at = item.at
        return reports

    def _changed_in(self, updates: list[Update]) -> list[models.OrderReport]:
        changed: dict[int, models.OrderReport] = {}
        unsure: set[int] = set()

        def is_news(market: int, id: int, at: models.BlockInfo) -> bool:
            return self._market in (None, market) and at.stamp > self._given_until.get(id, 0)

        for at, event in ((it.at, event) for it in updates for event in it.parsed):
            match event:
                case events.Fill(fill=fill) if fill.order is not None:
                    if is_news(fill.market, fill.order, at):
                        unsure.add(fill.order)
                case events.Order(order=order) if is_news(order.order.market, order.id, at):
                    old = changed.get(order.id) or self._open.get(order.id)
                    changed[order.id] = _unfilled(old, event, at)
                    if old.filled if old else event.change != "opened":
                        unsure.add(order.id)
        # The history soon forgets an order that ended with no fill, and leaves it out.
        read = self._client.order_reports(sorted(unsure)) if unsure else []
        changed |= {it.id: it for it in sorted(read, key=attrgetter("id")) if it.id in unsure}
        return list(changed.values())

    def _read_again(self) -> Iterator[models.OrderReport]:
        found = {it.id: it for it in self._client.open_orders(self._market)}
        gaps: list[models.Gap] = []
        if self._at:
            ended = self._client.finished_orders(
                self._market, since=self._at.stamp, on_gap=gaps.append
            )
            found |= {it.id: it for it in ended}
        for gap in gaps:
            self._on_gap(gap)
        forgotten = {"status": "unknown" if gaps else "cancelled"}
        for id in sorted(found.keys() | self._open.keys()):
            report = found.get(id) or self._open[id].model_copy(update=forgotten)
            if not self._was_given(report):
                yield report

    def _was_given(self, it: models.OrderReport) -> bool:
        if old := self._open.get(it.id):
            return (old.status, old.order, old.filled) == (it.status, it.order, it.filled)
        until = self._given_until.get(it.id, self._at.stamp if self._at else 0)
        # Orders that end in one block get successive microseconds, which pass that block's stamp.
        is_of_last_block = self._at is not None and it.block == self._at.number
        return it.status != "open" and (it.updated <= until or is_of_last_block)


def _unfilled(
    old: models.OrderReport | None, event: events.Order, at: models.BlockInfo
) -> models.OrderReport:
    terms = event.order.order
    status = "open" if terms.size else "cancelled"
    if old:
        # An order's last event has no size, and the venue drops the trigger of one that has fired.
        kept = {"size": terms.size or old.order.size, "trigger": terms.trigger or old.order.trigger}
        terms = terms.model_copy(update=kept)
    return models.OrderReport.model_validate(
        {
            "id": event.order.id,
            "order": terms,
            "status": status,
            "change": event.change,
            "block": at.number,
            "placed": old.placed if old else at.stamp,
            "updated": at.stamp,
            "partial": False,
            **dict.fromkeys(("filled", "notional", "fee"), 0),
        }
    )
