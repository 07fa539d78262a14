"""Reads a gateway's history, and never passes over a gap in silence."""

from collections.abc import Callable
from typing import BinaryIO
from urllib.parse import urlencode

import aiohttp

from .errors import HistoryIncomplete, Unreachable
from .models import Gap, HistoryItem
from .transport import Transport, read_json
from .values import Json, Time, stamp

OnGap = Callable[[Gap], object]

PAGE_SIZE = 1_000
KINDS_ON_EVERY_LEDGER = (None, "lien", "payout")
"""Entries of any other kind come only from the venue."""
STATEMENT_SILENCE_SECONDS = 300.0
"""A statement may wait its turn behind large ones, and asking again would start the wait anew."""
GAPS_HEADER = "tidewater-history-gaps"


def refuse_gap(gap: Gap) -> None:
    raise HistoryIncomplete(gap)


class Pages:
    """An account's entries, all from one gateway, since each numbers them differently."""

    def __init__(
        self, transport: Transport, account_path: str, kind: str | None, gateway: str | None = None
    ) -> None:
        self._transport, self._path, self._gateway = transport, account_path, gateway
        self._kind = kind
        self._before: int | None = None
        self._gaps: list[Gap] | None = None
        self.is_finished = False

    async def next(self, limit: int = PAGE_SIZE) -> list[HistoryItem]:
        query = {"limit": limit, "kind": self._kind, "before": self._before}
        given = {name: value for name, value in query.items() if value is not None}
        path = f"{self._path}/history?{urlencode(given)}"
        page = await self._transport.call(path, self._read, gateway=self._gateway)
        self._before, self.is_finished = page["next"], page["next"] is None
        if self._gaps is None:
            self._gaps = [
                Gap(ledger=it["ledger"], **gap)
                for it in page["coverage"]
                if it["ledger"] == 0 or self._kind in KINDS_ON_EVERY_LEDGER
                for gap in reversed(it["gaps"])
            ]
        return [HistoryItem.model_validate(item) for item in page["items"]]

    def take_gaps(self, newer_than: HistoryItem | None = None) -> list[Gap]:
        """The gaps that have not been taken yet: all of them, or those that follow an entry."""
        item, gaps = newer_than, self._gaps or []
        taken = [
            it for it in gaps if not item or (it.ledger == item.ledger and it.after >= item.block)
        ]
        self._gaps = [it for it in gaps if it not in taken]
        return taken

    async def _read(self, gateway: str, response: aiohttp.ClientResponse) -> Json:
        page = await read_json(response, "items")
        self._gateway = gateway
        return page


async def write_statement(
    transport: Transport,
    account_path: str,
    of_collateral: bool,
    period: tuple[Time | None, Time | None],
    out: BinaryIO,
    on_gap: OnGap,
) -> None:
    """Copies a statement to `out` as it arrives. One that breaks off is fetched again."""

    async def copy(gateway: str, response: aiohttp.ClientResponse) -> tuple[str, int]:
        if response.content_type != "text/csv":
            raise Unreachable(f"the answer is {response.content_type}, and not a statement")
        out.seek(0)
        out.truncate()
        async for chunk in response.content.iter_any():
            out.write(chunk)
        return gateway, int(response.headers.get(GAPS_HEADER, 0))

    ends = {k: stamp(v) for k, v in zip(("from", "to"), period, strict=True) if v is not None}
    name = "collateral-statement" if of_collateral else "statement"
    path = f"{account_path}/{name}?{urlencode(ends)}"
    gateway, gaps = await transport.call(path, copy, silence=STATEMENT_SILENCE_SECONDS)
    if gaps:
        pages = Pages(transport, account_path, "lien" if of_collateral else "cash", gateway)
        await pages.next(limit=1)
        for gap in pages.take_gaps():
            if (gap.ledger != 0) == of_collateral:
                on_gap(gap)
