"""Reads a gateway's history, and never passes over a gap in silence."""

import warnings
from collections import Counter
from collections.abc import AsyncGenerator, Callable
from functools import partial
from operator import attrgetter
from typing import BinaryIO, Generic, NamedTuple, TypeVar
from urllib.parse import urlencode

import aiohttp

from .errors import HistoryIncomplete, Refused, Unreachable
from .models import Gap, HistoryItem, PastFill, Recorded
from .transport import Incomplete, Transport, read_json
from .values import Json, Time, stamp

OnGap = Callable[[Gap], object]
Item = TypeVar("Item", bound=Recorded)

PAGE_SIZE = 1_000
KINDS_ON_EVERY_LEDGER = (None, "lien", "payout")
"""Entries of any other kind come only from the venue."""
STATEMENT_SILENCE_SECONDS = 40.0
"""A statement may pass over many entries between its lines. A longer patience is allowed too."""
GAPS_HEADER = "tidewater-history-gaps"
STORED_ONLY_HEADER = "tidewater-history-only"
RETIRED_HEADER = "tidewater-history-retired"
COMPLETE_UNTIL_HEADER = "tidewater-history-complete-until"
END_MARK_HEADER, END_MARK = "tidewater-end-mark", b"#end\n"
"""A proxy may end a statement that broke off as if it were whole, so the gateway marks its end."""


def refuse_gap(gap: Gap) -> None:
    raise HistoryIncomplete(gap)


def period_query(since: Time | None, until: Time | None) -> Json:
    """The query for the times from `since` on, and before `until`."""
    ends = {"from": since, "to": until}
    return {name: stamp(time) for name, time in ends.items() if time is not None}


def past_fill(entry: Json) -> PastFill:
    place = {name: entry[name] for name in ("block", "stamp", "undone")}
    return PastFill.model_validate(entry["event"]["fill"] | place)


class _Page(NamedTuple, Generic[Item]):
    gateway: str
    items: list[Item]
    next: object
    gaps: list[Gap]
    may_be_short: bool


class _Given:
    """How far down a list has been given. All gateways list one ledger's items in one order."""

    def __init__(self, sorted_by: str) -> None:
        self._key = attrgetter(sorted_by)
        self._last: dict[int, Recorded] = {}
        self._ties, self._to_skip = Counter[int](), Counter[int]()
        """By ledger, how many items had the last one's key, and how many are yet to come again."""
        self.has_grown = False

    @property
    def is_begun(self) -> bool:
        return bool(self._last)

    def begin_again(self) -> None:
        self._to_skip, self.has_grown = self._ties.copy(), False

    def add(self, item: Recorded) -> bool:
        """Returns whether it is new."""
        ledger, key = item.ledger, self._key(item)
        last = self._key(self._last.get(ledger, item))
        if self._to_skip[ledger] and key >= last:
            self._to_skip[ledger] -= key == last
            return False
        self._ties[ledger] = self._ties[ledger] + 1 if key == last else 1
        self._last[ledger], self._to_skip[ledger], self.has_grown = item, 0, True
        return True

    def has_passed(self, gap: Gap) -> bool:
        last = self._last.get(gap.ledger)
        return last is not None and not last.undone and gap.after >= last.block


class Pages(Generic[Item]):
    """One list. Each gateway numbers its entries differently, so another must begin it again."""

    def __init__(
        self,
        transport: Transport,
        path: str,
        query: Json,
        parse: Callable[[Json], Item],
        gateway: str | None = None,
        *,
        sorted_by: str = "stamp",
        must_be_current: bool = False,
        lacks_summarised: bool = False,
    ) -> None:
        self._must_be_current = must_be_current
        self._lacking = ("gaps", "summarised") if lacks_summarised else ("gaps",)
        self._transport, self._path, self.gateway = transport, path, gateway
        self._query, self._parse = query, parse
        self._before: object = None
        self._gaps: list[Gap] | None = None
        self.is_finished = False
        self._may_be_short = False
        self._given = _Given(sorted_by)

    async def items(self, on_gap: OnGap, undone: bool = False) -> AsyncGenerator[Item, None]:
        """Every item, newest first, with each gap reported in its place."""
        while not self.is_finished:
            is_newest, page = self._before is None, await self.next()
            if is_newest and self._may_be_short:
                message = "no gateway's history is current, so the newest entries may be missing"
                warnings.warn(message, RuntimeWarning, stacklevel=1)
            for item in page:
                # The block of an undone entry says nothing about its place among the others.
                for gap in [] if item.undone else self.take_gaps(newer_than=item):
                    on_gap(gap)
                if undone or not item.undone:
                    yield item
        for gap in self.take_gaps():
            on_gap(gap)

    async def next(self, limit: int = PAGE_SIZE) -> list[Item]:
        try:
            page = await self._fetch(limit)
        except (Refused, Unreachable):
            # Behind a load balancer, another gateway refuses the first one's `next`.
            if not self._given.has_grown:
                raise
            self.gateway = self._before = self._gaps = None
            self._given.begin_again()
            page = await self._fetch(limit)
        self.gateway, self._may_be_short = page.gateway, page.may_be_short
        self._before, self.is_finished = page.next, page.next is None
        if self._gaps is None:
            self._gaps = [it for it in page.gaps if not self._given.has_passed(it)]
        return [it for it in page.items if self._given.add(it)]

    async def _fetch(self, limit: int) -> _Page[Item]:
        query = {"limit": limit, **self._query, "before": self._before}
        given = {name: value for name, value in query.items() if value is not None}
        can_move = self._given.has_grown and self.gateway and self._transport.others(self.gateway)
        path, patience = f"{self._path}?{urlencode(given)}", 0 if can_move else None
        page = await self._transport.call(path, self._read, gateway=self.gateway, patience=patience)
        if page.may_be_short and self._before is None and self._given.is_begun:
            raise Unreachable("the list broke off, and no other gateway's history is current")
        return page

    def take_gaps(self, newer_than: Item | None = None) -> list[Gap]:
        """The gaps that have not been taken yet: all of them, or those that follow an entry."""
        item, gaps = newer_than, self._gaps or []
        taken = [
            it for it in gaps if not item or (it.ledger == item.ledger and it.after >= item.block)
        ]
        self._gaps = [it for it in gaps if it not in taken]
        return taken

    def _coverage(self, page: Json) -> list[Json]:
        """That of the ledgers which this list's items can come from."""
        is_venues = self._query.get("kind", "fill") not in KINDS_ON_EVERY_LEDGER
        return [it for it in page["coverage"] if it["ledger"] == 0 or not is_venues]

    async def _read(self, gateway: str, response: aiohttp.ClientResponse) -> _Page[Item]:
        page = await read_json(response, "items")
        is_stored_only = response.headers.get(STORED_ONLY_HEADER) == "true"
        if is_stored_only and self._must_be_current:
            raise Unreachable("it cannot hear the venue, so its list may be short")
        ledgers = self._coverage(page)
        gaps = [
            Gap(ledger=it["ledger"], **gap)
            for it in ledgers
            for name in self._lacking
            for gap in reversed(it.get(name, []))
        ]
        items = list(map(self._parse, page["items"]))
        parsed = _Page(gateway, items, page["next"], gaps, is_stored_only)
        # Another gateway may have been there for the last blocks of a ledger that is gone.
        if is_stored_only or any(_lacks_end(it) for it in ledgers):
            extent = sum(it.get("stamp", 0) for it in ledgers)
            raise Incomplete(parsed, extent)
        return parsed


def _lacks_end(coverage: Json) -> bool:
    return any(gap["after"] == coverage.get("through") for gap in coverage["gaps"])


def _shortfall(statement: aiohttp.ClientResponse) -> str | None:
    """What a statement may lack, in words."""
    if names := statement.headers.get(RETIRED_HEADER):
        time = statement.headers.get(COMPLETE_UNTIL_HEADER)
        extent = f"are complete only up to {time}" if time else "end at the last block stored"
        return (
            f"the statement is current but for {names} (retired and silent), whose lines {extent}"
        )
    if statement.headers.get(STORED_ONLY_HEADER) == "true":
        return "no gateway hears the ledger, so the statement ends at the last block stored"
    return None


async def write_statement(
    transport: Transport,
    account_path: str,
    of_collateral: bool,
    period: tuple[Time | None, Time | None],
    out: BinaryIO,
    on_gap: OnGap,
) -> None:
    """Copies a statement to `out` as it arrives. One that breaks off is fetched again.

    One that lacks a silent ledger's last blocks is taken only if no gateway has a whole one.
    """

    async def copy(
        is_last_resort: bool, gateway: str, response: aiohttp.ClientResponse
    ) -> tuple[str, int, str | None] | None:
        if response.content_type != "text/csv":
            raise Unreachable(f"the answer is {response.content_type}, and not a statement")
        is_stored_only = response.headers.get(STORED_ONLY_HEADER) == "true"
        if is_stored_only and not is_last_resort and transport.after(gateway) != gateway:
            raise Incomplete(None, 0)
        out.seek(0)
        out.truncate()
        mark, tail = END_MARK if response.headers.get(END_MARK_HEADER) == "true" else b"", b""
        async for chunk in response.content.iter_any():
            received = tail + chunk
            cut = max(len(received) - len(mark), 0)
            out.write(received[:cut])
            tail = received[cut:]
        if tail != mark:
            raise Unreachable("the statement broke off")
        return gateway, int(response.headers.get(GAPS_HEADER, 0)), _shortfall(response)

    name = "collateral-statement" if of_collateral else "statement"
    path = f"{account_path}/{name}?{urlencode(period_query(*period))}"
    silence = max(transport.patience, STATEMENT_SILENCE_SECONDS)
    fetch = partial(transport.call, path, headers={END_MARK_HEADER: "true"}, silence=silence)
    query = {"kind": "lien" if of_collateral else "cash", **period_query(*period)}
    entries = partial(
        Pages, transport, account_path + "/history", query, HistoryItem.model_validate
    )
    best = None
    while not (copied := await fetch(partial(copy, best is not None), gateway=best)):
        await (furthest := entries()).next(limit=1)
        best = furthest.gateway
    gateway, gaps, shortfall = copied
    if shortfall:
        warnings.warn(shortfall, RuntimeWarning, stacklevel=1)
    if gaps:
        pages = entries(gateway)
        await pages.next(limit=1)
        for gap in pages.take_gaps():
            if (gap.ledger != 0) == of_collateral:
                on_gap(gap)
