"""The deployment file, which says what a name means whatever a gateway says."""

import os
import tomllib
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, Literal, Self

from pydantic import ValidationError

from .errors import FalseAnswer, Refused
from .fingerprints import file_with
from .models import Listings, Model
from .values import Json

Kind = Literal["market", "asset"]


class Name(Model):
    id: int
    name: str
    ledger: int = 0
    """Where its commands go: an asset's own ledger, or the venue for a market."""


class Names(Model):
    market: list[Name] = []
    asset: list[Name] = []


class Deployment(Names):
    """What a client needs of the file, or of a gateway's copy of it."""

    id: str
    ledger: list[Json]
    protocol: Json = {}
    later: Names = Names()
    added_links: list[list[str]] = []

    def links_from(self, source: int) -> dict[int, list[str]]:
        """The keys with which a ledger began each of its links, by the other end."""
        if not 0 <= source < len(self.ledger):
            return {}
        keys: list[str] = self.ledger[source].get("link_keys", [])
        ends = range(1, len(self.ledger))
        if source:
            return {0: keys}
        added = zip(reversed(ends), reversed(self.added_links), strict=False)
        return dict.fromkeys(ends, keys) | dict(added)

    def identities(self, ledger: int) -> list[str]:
        """Of a ledger's replicas."""
        replicas = self.ledger[ledger].get("replica", []) if 0 <= ledger < len(self.ledger) else []
        return [it["identity"].lower() for it in replicas]

    def names(self, kind: Kind) -> list[Name]:
        return [*getattr(self, kind), *getattr(self.later, kind)]

    def is_founding(self, kind: Kind, id: int) -> bool:
        return any(it.id == id for it in getattr(self, kind))

    def find(self, kind: Kind, name: str | int) -> Name | None:
        return next((it for it in self.names(kind) if is_called(it.id, it.name, name)), None)


def is_called(id: int, name: str, wanted: str | int) -> bool:
    return name.lower() == wanted.lower() if isinstance(wanted, str) else id == wanted


class DeploymentFile:
    def __init__(self, name: str, read: Callable[[], Deployment]) -> None:
        self._name, self._read = name, read
        self.deployment = read()
        self.id = self.deployment.id

    @classmethod
    def at(cls, path: str | os.PathLike[str]) -> Self:
        path = Path(path).absolute()
        return cls(str(path), partial(_read, path))

    @classmethod
    def with_fingerprint(cls, fingerprint: str, copy: Json) -> Self | None:
        """The file with that fingerprint, if a gateway's `copy` is that one or a later one."""
        if (found := file_with(fingerprint, copy)) is None:
            return None
        deployment = Deployment.model_validate(found)
        return cls(f"the file with the fingerprint {fingerprint}", lambda: deployment)

    def require(self, kind: Kind, name: str | int) -> Name:
        """Reads the file again before it gives up, in case it has been refreshed."""
        if found := self.deployment.find(kind, name):
            return found
        if found := (newer := self._read_again()).find(kind, name):
            return found
        known = ", ".join(it.name for it in newer.names(kind))
        advice = "If it was listed later, add it with `tidewater operator refresh`"
        message = f"{self._name} has no {kind} {name!r}; it has {known}. {advice}"
        raise Refused({"code": f"unknown_{kind}", "message": message})

    def identities(self, ledger: int, read_again: bool) -> list[str]:
        if read_again:
            with suppress(OSError, ValueError):
                self._read_again()
        return [] if self.lacks(ledger) else self.deployment.identities(ledger)

    def lacks(self, ledger: int) -> bool:
        """Reads the file again before it says so, since the ledger may have been added."""
        if ledger >= len(self.deployment.ledger):
            with suppress(OSError, ValueError):
                self._read_again()
        return ledger >= len(self.deployment.ledger)

    def check_listings(self, listings: Listings) -> None:
        """Raises if a gateway gives a name or an id of this file another meaning."""
        if self._conflict_with(listings):
            self._read_again()
        if claim := self._conflict_with(listings):
            advice = "After a restore, run `tidewater operator refresh`"
            raise FalseAnswer(f"the gateway lists {claim}, and {self._name} does not. {advice}")

    def _conflict_with(self, listings: Listings) -> str | None:
        listed: dict[Kind, list[tuple[int, str, int]]] = {
            "market": [(it.market.id, it.market.name, 0) for it in listings.markets],
            "asset": [(it.asset.id, it.asset.name, it.asset.ledger) for it in listings.assets],
        }
        for kind, claims in listed.items():
            by_id = {it.id: it for it in self.deployment.names(kind)}
            by_name = {it.name.lower(): it for it in by_id.values()}
            for id, name, ledger in claims:
                known = by_id.get(id) or by_name.get(name.lower())
                if known and (known.id, known.name, known.ledger) != (id, name, ledger):
                    return f"{name} as {kind} {id} of ledger {ledger}"
        return None

    def check_action(self, ledger: int, action: Json) -> None:
        """Refuses an id that the file lacks, since only a gateway can have supplied it."""
        if self.lacks(ledger):
            advice = "If it was added later, run `tidewater operator refresh`"
            message = f"{self._name} has no ledger {ledger}. {advice}"
            raise Refused({"code": "unknown_ledger", "message": message})
        for kind, id in listed_ids(action):
            self.require(kind, id)

    def _read_again(self) -> Deployment:
        if (newer := self._read()).id != self.id:
            raise ValueError(f"{self._name} now describes another deployment")
        self.deployment = newer
        return newer


def _read(path: Path) -> Deployment:
    try:
        return Deployment.model_validate(tomllib.loads(path.read_text("utf-8-sig")))
    except (tomllib.TOMLDecodeError, UnicodeDecodeError, ValidationError) as error:
        raise ValueError(f"{path} is not a deployment file: {error}") from None


def listed_ids(value: Any) -> Iterator[tuple[Kind, int]]:
    if isinstance(value, list | tuple):
        for item in value:
            yield from listed_ids(item)
    elif isinstance(value, dict):
        for field, item in value.items():
            if field in ("market", "asset") and item is not None:
                yield field, item if isinstance(item, int) else int(item)
            else:
                yield from listed_ids(item)
