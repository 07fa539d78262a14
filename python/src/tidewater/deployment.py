"""The deployment file, which says what a name means whatever a gateway says."""

import os
import tomllib
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, Literal, Self

from pydantic import ValidationError

from .errors import FalseAnswer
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
    later_operators: dict[str, list[str]] = {}
    """By a ledger's name, from the file that `tidewater operator refresh` keeps beside this one."""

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

    @property
    def founders(self) -> int:
        """How many ledgers it was founded with, counting the venue."""
        return len(self.ledger) - len(self.added_links)

    def names(self, kind: Kind) -> list[Name]:
        return [*getattr(self, kind), *getattr(self.later, kind)]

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
        deployment = Deployment.model_validate(found | {"later_operators": {}})
        return cls(f"the file with the fingerprint {fingerprint}", lambda: deployment)

    def current_ledger(self, ledger: int) -> Json | None:
        """Its replicas and latest operators. The file is read again, in case it was refreshed."""
        with suppress(OSError, ValueError):
            self._read_again()
        if ledger >= len(self.deployment.ledger):
            return None
        info = self.deployment.ledger[ledger]
        later = self.deployment.later_operators.get(info.get("name", ""))
        return info | {"operators": later} if later else info

    def check_listings(self, listings: Listings) -> None:
        """Raises if a name or an id of the founding has another meaning. No restore does that."""
        listed: dict[Kind, list[tuple[int, str, int]]] = {
            "market": [(it.market.id, it.market.name, 0) for it in listings.markets],
            "asset": [(it.asset.id, it.asset.name, it.asset.ledger) for it in listings.assets],
        }
        for kind, claims in listed.items():
            by_id = {it.id: it for it in getattr(self.deployment, kind)}
            by_name = {it.name.lower(): it for it in by_id.values()}
            for id, name, ledger in claims:
                known = by_id.get(id) or by_name.get(name.lower())
                if known and (known.id, known.name, known.ledger) != (id, name, ledger):
                    claim = f"{name} as {kind} {id} of ledger {ledger}"
                    raise FalseAnswer(f"the gateway lists {claim}, and {self._name} does not")

    def _read_again(self) -> Deployment:
        if (newer := self._read()).id != self.id:
            raise ValueError(f"{self._name} now describes another deployment")
        self.deployment = newer
        return newer


def _read(path: Path) -> Deployment:
    try:
        fields = tomllib.loads(path.read_text("utf-8-sig"))
        if (beside := path.with_suffix(".operators.toml")).exists():
            later = tomllib.loads(beside.read_text("utf-8-sig"))
            if later.get("deployment") != fields.get("id"):
                raise ValueError(f"{beside} is of another deployment; delete it")
            fields["later_operators"] = later.get("operators", {})
        return Deployment.model_validate(fields)
    except (tomllib.TOMLDecodeError, UnicodeDecodeError, ValidationError) as error:
        raise ValueError(f"{path} is not a deployment file: {error}") from None


def listed_ids(action: Json) -> list[tuple[Kind, int]]:
    """The markets and assets that an action names, at any depth, with few repeats."""
    found: list[tuple[Kind, int]] = []
    values: list[Any] = [action]
    last_market = None
    for value in values:
        if isinstance(value, dict):
            if (id := value.get("asset")) is not None:
                found.append(("asset", id if isinstance(id, int) else int(id)))
            # Nothing that names a market names more inside it, and orders are most of a trade.
            if (id := value.get("market")) is None:
                values += value.values()
            elif id is not last_market:
                found.append(("market", id if isinstance(id, int) else int(id)))
                last_market = id
        elif isinstance(value, (list, tuple)):
            values += value
    return found
