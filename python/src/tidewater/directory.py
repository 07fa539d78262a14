"""What names mean: by the deployment file for the founding, and by the ledgers since."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from typing import cast, get_args

from .calls import VENUE
from .deployment import Kind, Name, is_called, listed_ids
from .errors import Refused, Unreachable
from .loops import SharedReads
from .models import Asset, Listings, Market
from .reads import Reads
from .trust import Trust
from .uptime import uptime
from .values import Json, NamedId, unsigned

ANSWER_SECONDS = 3.0
"""How long to wait for a ledger when another can answer in its place."""
KEPT_SECONDS = 1.0
"""How long an id from after the founding is believed. A restore and a new listing take longer."""
SMALL_READ = {"type": "margin", "account": "0" * 64}


class Directory:
    def __init__(self, reads: Reads, trust: Trust) -> None:
        self._reads, self._trust, self._shared = reads, trust, SharedReads()
        self._index: dict[tuple[Kind, str | int], Market | Asset] = {}
        """What is listed, by its id and by its name in lower case."""
        self._founding: frozenset[tuple[Kind, int]] = frozenset()
        self._renewed_at = 0.0
        """When the venue was last asked whether the listings' names still hold."""
        self._listed_in: int | None = None
        """The venue's term when the listings were read."""
        self._names: dict[int, tuple[float, dict[tuple[Kind, int], str]]] = {}
        """When each ledger was last asked what its ids are called, and what it said."""
        self._first_names: dict[tuple[Kind, int], str] = {}
        """What each id was called when this client first met it, and so what a bare id means."""
        self._has_file_names = False

    async def check_action(self, ledger: int, action: Json) -> None:
        """Refuses an id that `ledger` has given to another name."""
        await self._note_file_names()
        for kind, id in listed_ids(action):
            if self._is_confirmed(ledger, kind, id) or await self._is_founding(kind, id):
                continue
            if ledger == 0 and ledger in self._names and (kind, id) not in self._names[ledger][1]:
                self._listed_in = None  # It may have been listed since, which no term shows.
            asked, name = uptime(), (await self._names_at(ledger)).get((kind, id))
            if isinstance(id, NamedId) and (name or "").lower() != id.name.lower():
                # Another client may have looked it up since these names were read.
                self._listed_in = None
                name = (await self._names_at(ledger, since=asked)).get((kind, id))
            if name:
                self._check_name(kind, id, name)
            elif isinstance(id, NamedId):
                message = f"{kind} {id} is now unlisted, and no longer {id.name}"
                if ledger:
                    message = f"ledger {ledger} does not hold {id.name}"
                raise Refused({"code": f"unknown_{kind}", "message": message})

    async def listings(self) -> Listings:
        asked = uptime()
        await self._note_file_names()
        listings, term = await self._reads.whole(VENUE, {"type": "listings"}, _listings_in)
        if file := await self._trust.file():
            file.check_listings(listings)
        self._renewed_at = asked
        self._listed_in = term
        markets, assets = (
            [it.market for it in listings.markets],
            [it.asset for it in listings.assets],
        )
        self._index = _index_of("market", markets) | _index_of("asset", assets)
        self._note_names(0, asked, _by_id(markets, assets))
        return listings

    async def adopt_names(self) -> None:
        await self.listings()
        self._first_names |= self._names[0][1]

    async def market(self, name: str | int) -> Market:
        return cast(Market, await self._find("market", name))

    def known_market(self, name: str | int) -> Market | None:
        """What `market` would give, if that needs no read. Any thread may call this."""
        found = self._look_up("market", name)
        if not found or (_is_old(self._renewed_at) and ("market", found.id) not in self._founding):
            return None
        self._require_unchanged("market", name, found)
        return cast(Market, found)

    async def asset(self, name: str | int) -> Asset:
        return cast(Asset, await self._find("asset", name))

    async def priced(self, name: str) -> list[tuple[Kind, int]]:
        """The market called `name`, the asset, or both."""

        def search() -> list[Kind]:
            return [kind for kind in get_args(Kind) if self._look_up(kind, name)]

        if not search():
            await self.listings()
        # If it is neither, looking for the market says so.
        kinds = search() or ["market"]
        found = [
            await self.market(name) if it == "market" else await self.asset(name) for it in kinds
        ]
        return [(kind, it.id) for kind, it in zip(kinds, found, strict=True)]

    async def held_asset(self, name: str | int) -> Name | Asset:
        """An asset, for a command on its own ledger. The venue need not be up."""
        found = await self._held_asset(name)
        self._require_unchanged("asset", name, found)
        return found

    async def _note_file_names(self) -> None:
        """A bare id means what the file calls it, whatever a ledger says later."""
        if (file := await self._trust.file()) and not self._has_file_names:
            known = file.deployment.names
            self._first_names = _by_id(known("market"), known("asset"))
            self._has_file_names = True

    async def _held_asset(self, name: str | int) -> Name | Asset:
        await self._note_file_names()
        deployment = await self._trust.deployment()
        if found := deployment.find("asset", name):
            if await self._is_founding("asset", found.id):
                return found
            # A restore may have given its id to another.
            if (await self._names_at(found.ledger)).get(("asset", found.id)) == found.name:
                return found
        with suppress(TimeoutError, Unreachable):
            return await asyncio.wait_for(self.asset(name), ANSWER_SECONDS)
        held = await asyncio.gather(*map(self._assets_of, range(1, len(deployment.ledger))))
        # Only the venue can say which of two ledgers has the right to a name.
        match [it for assets in held for it in assets if is_called(it.id, it.name, name)]:
            case [asset]:
                return asset
        raise Unreachable(
            f"the venue did not answer, and no one ledger says that it holds {name!r}"
        )

    async def _assets_of(self, ledger: int) -> list[Asset]:
        with suppress(TimeoutError, Unreachable):
            return await asyncio.wait_for(self._supplied(ledger), ANSWER_SECONDS)
        return []

    async def _supplied(self, ledger: int) -> list[Asset]:
        asked = uptime()
        assets = await self._reads.whole(ledger, {"type": "supply"}, _assets_in)
        self._note_names(ledger, asked, _by_id([], assets))
        return assets

    def _note_names(self, ledger: int, asked: float, names: dict[tuple[Kind, int], str]) -> None:
        self._names[ledger], self._first_names = (asked, names), names | self._first_names

    def _require_unchanged(
        self, kind: Kind, wanted: str | int, found: Market | Asset | Name
    ) -> None:
        """Refuses to find by its id what has taken that id over."""
        if isinstance(wanted, int):
            self._check_name(kind, wanted, found.name)

    def _check_name(self, kind: Kind, id: int, name: str) -> None:
        meant = id.name if isinstance(id, NamedId) else self._first_names.get((kind, id), name)
        if name.lower() != meant.lower():
            message = f"{kind} {id} is now {name}, and no longer {meant}; see `adopt_names`"
            raise Refused({"code": f"unknown_{kind}", "message": message})

    async def _names_at(self, ledger: int, since: float = 0.0) -> dict[tuple[Kind, int], str]:
        since = max(since, uptime() - KEPT_SECONDS)
        await self._shared.refresh(
            ledger,
            lambda: ledger not in self._names or self._names[ledger][0] < since,
            lambda: self._supplied(ledger) if ledger else self._confirm_listings(),
        )
        return self._names[ledger][1]

    async def _confirm_listings(self) -> None:
        """They are long, and only a restore changes them. It changes a small read's term too."""
        if self._listed_in is not None:
            asked = uptime()
            term = await self._reads.whole(VENUE, SMALL_READ, _term_of)
            if term == self._listed_in:
                self._names[0], self._renewed_at = (asked, self._names[0][1]), asked
                return
        await self.listings()

    def _is_confirmed(self, ledger: int, kind: Kind, id: int) -> bool:
        """Whether `id` is known, with no read, to have the name that it was meant for."""
        if (kind, id) in self._founding:
            return True
        asked, names = self._names.get(ledger, (0.0, {}))
        meant = id.name if isinstance(id, NamedId) else self._first_names.get((kind, id), "")
        return names.get((kind, id)) == meant and not _is_old(asked)

    async def _is_founding(self, kind: Kind, id: int) -> bool:
        if not self._founding:
            deployment = await self._trust.deployment()
            self._founding = frozenset(_by_id(deployment.market, deployment.asset))
        return (kind, id) in self._founding

    async def _renew(self, kind: Kind, id: int) -> None:
        """Reads the listings again if `id` may have changed. History outlasts a silent venue."""
        if _is_old(self._renewed_at):
            try:
                async with asyncio.timeout(ANSWER_SECONDS):
                    if not await self._is_founding(kind, id):
                        await self._names_at(VENUE)
            except (TimeoutError, Unreachable):
                self._renewed_at = uptime()

    def _look_up(self, kind: Kind, name: str | int) -> Market | Asset | None:
        return self._index.get((kind, name.lower() if isinstance(name, str) else name))

    async def _find(self, kind: Kind, name: str | int) -> Market | Asset:
        if found := self._look_up(kind, name):
            await self._renew(kind, found.id)
        if not self._look_up(kind, name):
            await self.listings()
        if found := self._look_up(kind, name):
            self._require_unchanged(kind, name, found)
            return found
        names = (name for (of, _), name in sorted(self._names[VENUE][1].items()) if of == kind)
        message = f"there is no {kind} {name!r}; there are {', '.join(names)}"
        raise Refused({"code": f"unknown_{kind}", "message": message})


def _term_of(answer: Json) -> int:
    return unsigned(answer["at"]["term"])


def _listings_in(answer: Json) -> tuple[Listings, int | None]:
    return Listings.model_validate(answer["value"]), _term_of(answer) if "at" in answer else None


def _assets_in(answer: Json) -> list[Asset]:
    return [Asset.model_validate(it["asset"]) for it in answer["value"]]


def _is_old(asked: float) -> bool:
    return uptime() - asked >= KEPT_SECONDS


def _index_of(
    kind: Kind, listed: Sequence[Market | Asset]
) -> dict[tuple[Kind, str | int], Market | Asset]:
    return {(kind, name): it for it in reversed(listed) for name in (it.id, it.name.lower())}


def _by_id(
    markets: Sequence[Market | Name], assets: Sequence[Asset | Name]
) -> dict[tuple[Kind, int], str]:
    names: dict[tuple[Kind, int], str] = {("market", it.id): it.name for it in markets}
    return names | {("asset", it.id): it.name for it in assets}
