"""What names mean: by the deployment file if there is one, and otherwise by the gateway."""

import asyncio
import os
import re
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import TypeVar

import aiohttp

from .deployment import Deployment, DeploymentFile, Kind, Name, is_called, listed_ids
from .errors import FalseAnswer, Refused, Unreachable
from .fingerprints import with_listings
from .loops import SharedReads
from .models import Asset, Listings, Market
from .transport import NO_ANSWER, Incomplete, Transport, json_reader, read_json
from .uptime import uptime
from .values import Json, NamedId, unsigned

ANSWER_SECONDS = 3.0
"""How long to wait for a ledger when another can answer in its place."""
KEPT_SECONDS = 1.0
"""How long an id from after the founding is believed. A restore and a new listing take longer."""
ELECTIONS_MAX = 1_000
"""Only a restore changes what an id names, and it skips a thousand times as many terms as this."""
SMALL_READ = f"/v1/accounts/{'0' * 64}/margin"

Listed = TypeVar("Listed", Market, Asset)


class Directory:
    def __init__(self, transport: Transport, deployment: str | os.PathLike[str] | None) -> None:
        """`deployment` is the path of the file, its fingerprint, or only the deployment's id."""
        self._transport = transport
        self._shared = SharedReads()
        self._id: str | None = None
        self._fingerprint: str | None = None
        self._file: DeploymentFile | None = None
        self._gateways_copy: Deployment | None = None
        self._listings = Listings(markets=[], assets=[])
        self._listed_at = 0.0
        self._listed_in: int | None = None
        """The venue's term when the listings were read."""
        self._names: dict[int, tuple[float, dict[tuple[Kind, int], str]]] = {}
        """When each ledger was last asked what its ids are called, and what it said."""
        self._first_names: dict[tuple[Kind, int], str] = {}
        """What each id was called when this client first met it, and so what a bare id means."""
        if isinstance(deployment, str) and re.fullmatch("[0-9a-fA-F]{32}", deployment):
            self._id = deployment
        elif isinstance(deployment, str) and re.fullmatch("[0-9a-fA-F]{64}", deployment.strip()):
            self._fingerprint = deployment.strip()
        elif deployment is not None:
            self._trust(DeploymentFile.at(deployment))

    @property
    def has_keys(self) -> bool:
        return bool(self._file or self._fingerprint)

    async def file(self) -> DeploymentFile | None:
        """The file that the client was given. One that a fingerprint names is fetched first."""
        if self._fingerprint and not self._file:
            await self._shared.refresh("file", lambda: not self._file, self._fetch_file)
        return self._file

    async def deployment_id(self) -> str:
        await self.file()
        if self._id is None:
            self._id = (await self._deployment()).id
        return self._id

    def identities(self, ledger: int, read_again: bool = False) -> list[str]:
        return self._file.identities(ledger, read_again) if self._file else []

    def file_lacks(self, ledger: int) -> bool:
        return self._file is not None and self._file.lacks(ledger)

    async def check_action(self, ledger: int, action: Json) -> None:
        """Refuses an id that the file lacks, or that `ledger` has given to another name."""
        if file := await self.file():
            file.check_action(ledger, action)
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
        listings, term = await self._transport.json("/v1/listings", "value", _listings_in)
        if file := await self.file():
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

    def _trust(self, file: DeploymentFile) -> None:
        self._file, self._id = file, file.id
        self._first_names = _by_id(file.deployment.names("market"), file.deployment.names("asset"))

    async def _fetch_file(self) -> None:
        async def read(url: str, response: aiohttp.ClientResponse) -> DeploymentFile | None:
            copy = await read_json(response, "ledger")
            if file := with_fingerprint(copy):
                return file
            # The gateway's file may be from before the listings that the fingerprint covers.
            with suppress(Refused, LookupError, TypeError, *NO_ANSWER):
                listed = await self._transport.once(url, "/v1/listings", json_reader("value", dict))
                if file := with_fingerprint(with_listings(copy, listed["value"])):
                    return file
            raise Incomplete(None, extent=0)

        with_fingerprint = partial(DeploymentFile.with_fingerprint, self._fingerprint or "")
        if (file := await self._transport.call("/v1/deployment", read)) is None:
            raise FalseAnswer(
                f"no gateway has a deployment file with the fingerprint {self._fingerprint};"
                " if a replica has been replaced, ask the operators for the new one"
            )
        self._trust(file)

    async def _held_asset(self, name: str | int) -> Name | Asset:
        if file := await self.file():
            return file.require("asset", name)
        deployment = await self._deployment()
        if found := deployment.find("asset", name):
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
        assets = await self._transport.json(f"/v1/ledgers/{ledger}/supply", "value", _assets_in)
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
            term = await self._transport.json(SMALL_READ, "at", _term_of)
            if 0 <= term - self._listed_in < ELECTIONS_MAX:
                self._names[0] = asked, self._names[0][1]
                return
        await self.listings()

    async def _is_founding(self, kind: Kind, id: int) -> bool:
        deployment = self._file.deployment if self._file else await self._deployment()
        return deployment.is_founding(kind, id)

    async def _renew(self, kind: Kind, id: int) -> None:
        """Reads the listings again if `id` may have changed. History outlasts a silent venue."""
        if _is_old(self._listed_at):
            try:
                async with asyncio.timeout(ANSWER_SECONDS):
                    if not await self._is_founding(kind, id):
                        await self.listings()
            except (TimeoutError, Unreachable):
                self._listed_at = uptime()

    async def _deployment(self) -> Deployment:
        async def read() -> None:
            parse = Deployment.model_validate
            self._gateways_copy = await self._transport.json("/v1/deployment", "ledger", parse)

        await self._shared.refresh("deployment", lambda: self._gateways_copy is None, read)
        assert self._gateways_copy is not None
        return self._gateways_copy

    async def _find(
        self, kind: Kind, name: str | int, among: Callable[[Listings], list[Listed]]
    ) -> Listed:
        file = await self.file()

        def search(listings: Listings) -> Listed | None:
            # The id comes from the file, and only the terms from the gateway.
            wanted = file.require(kind, name).id if file else name
            return next((it for it in among(listings) if is_called(it.id, it.name, wanted)), None)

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
