"""What names mean: by the deployment file for the founding, and by the ledgers since."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import TypeVar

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
ELECTIONS_MAX = 1_000
"""Only a restore changes what an id names, and it skips a thousand times as many terms as this."""
SMALL_READ = {"type": "margin", "account": "0" * 64}

Listed = TypeVar("Listed", Market, Asset)


class Directory:
    def __init__(self, reads: Reads, trust: Trust) -> None:
        self._reads, self._trust, self._shared = reads, trust, SharedReads()
        self._listings = Listings(markets=[], assets=[])
        self._listed_at = 0.0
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
            if await self._is_founding(kind, id):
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
        self._listings, self._listed_at = listings, asked
        self._listed_in = term
        markets, assets = (
            [it.market for it in listings.markets],
            [it.asset for it in listings.assets],
        )
        self._note_names(0, asked, _by_id(markets, assets))
        return listings

    async def adopt_names(self) -> None:
        await self.listings()
        self._first_names |= self._names[0][1]

    async def market(self, name: str | int) -> Market:
        return await self._find("market", name, lambda it: [m.market for m in it.markets])

    async def asset(self, name: str | int) -> Asset:
        return await self._find("asset", name, lambda it: [a.asset for a in it.assets])

    async def priced(self, name: str) -> list[tuple[Kind, int]]:
        """The market called `name`, the asset, or both."""

        def search(listings: Listings) -> list[Kind]:
            names: dict[Kind, list[str]] = {
                "market": [it.market.name.lower() for it in listings.markets],
                "asset": [it.asset.name.lower() for it in listings.assets],
            }
            return [kind for kind in names if name.lower() in names[kind]]

        # If it is neither, looking for the market says so.
        kinds = search(self._listings) or search(await self.listings()) or ["market"]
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
        """They are long, so they are read again only if a small read's term shows a restore."""
        if self._listed_in is not None:
            asked = uptime()
            term = await self._reads.whole(VENUE, SMALL_READ, _term_of)
            if 0 <= term - self._listed_in < ELECTIONS_MAX:
                self._names[0] = asked, self._names[0][1]
                return
        await self.listings()

    async def _is_founding(self, kind: Kind, id: int) -> bool:
        return (await self._trust.deployment()).is_founding(kind, id)

    async def _renew(self, kind: Kind, id: int) -> None:
        """Reads the listings again if `id` may have changed. History outlasts a silent venue."""
        if _is_old(self._listed_at):
            try:
                async with asyncio.timeout(ANSWER_SECONDS):
                    if not await self._is_founding(kind, id):
                        await self.listings()
            except (TimeoutError, Unreachable):
                self._listed_at = uptime()

    async def _find(
        self, kind: Kind, name: str | int, among: Callable[[Listings], list[Listed]]
    ) -> Listed:
        def search(listings: Listings) -> Listed | None:
            return next((it for it in among(listings) if is_called(it.id, it.name, name)), None)

        if found := search(self._listings):
            await self._renew(kind, found.id)
        if found := search(self._listings) or search(await self.listings()):
            self._require_unchanged(kind, name, found)
            return found
        known = ", ".join(it.name for it in among(self._listings))
        message = f"there is no {kind} {name!r}; there are {known}"
        raise Refused({"code": f"unknown_{kind}", "message": message})


def _term_of(answer: Json) -> int:
    return unsigned(answer["at"]["term"])


def _listings_in(answer: Json) -> tuple[Listings, int | None]:
    return Listings.model_validate(answer["value"]), _term_of(answer) if "at" in answer else None


def _assets_in(answer: Json) -> list[Asset]:
    return [Asset.model_validate(it["asset"]) for it in answer["value"]]


def _is_old(asked: float) -> bool:
    return uptime() - asked >= KEPT_SECONDS


def _by_id(
    markets: Sequence[Market | Name], assets: Sequence[Asset | Name]
) -> dict[tuple[Kind, int], str]:
    names: dict[tuple[Kind, int], str] = {("market", it.id): it.name for it in markets}
    return names | {("asset", it.id): it.name for it in assets}
