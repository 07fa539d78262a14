"""Where an owner's collateral is, from each ledger's signed reads.

A gateway's `/collateral` has the same form, but no replica can sign what joins two ledgers. They
share no clock, so what is in flight is exact only if the lien did not change during the reads.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass

from .calls import VENUE
from .errors import FalseAnswer, Refused, Unreachable, reading_answer
from .liens import Sides, totals
from .models import Collateral
from .reads import ALL, Reads
from .transport import NO_ANSWER, pauses
from .treasury import LEDGER_WAIT_SECONDS
from .trust import Trust
from .uptime import uptime
from .values import Json

GONE_SECONDS = 0.75
"""A ledger that is silent for this long is not waited for if it is retired and unheard."""
_LEDGER = {"type": "ledger"}
_LANES = {"locked": 0, "payout": 1}


@dataclass
class _Read:
    """A ledger that is left out has neither an `at` nor an `error`."""

    at: Json | None = None
    value: object = None
    error: str | None = None

    def link_to(self, peer: int) -> Json:
        links = self.value["links"] if isinstance(self.value, dict) else []
        return next((it for it in links if it["peer"] == peer), {})


@dataclass
class _Home:
    overview: _Read
    holdings: _Read
    locks: _Read
    payouts: _Read
    """From the venue."""


class Whereabouts:
    def __init__(self, reads: Reads, trust: Trust) -> None:
        self._reads, self._trust = reads, trust
        self._added: list[str] | None = None
        """The names of the ledgers that the venue has added, when it last said."""

    async def at(
        self, url: str, owner: str, only: Sequence[int] | None = None, liens: Json | None = None
    ) -> Collateral:
        """Through one gateway. It may leave out all but `only` some ledgers, and some `liens`."""
        deployment = await self._trust.deployment()
        in_file = [it["name"] for it in deployment.ledger]
        while True:
            names = in_file + (self._added or [])[len(in_file) - deployment.founders :]
            survey = _Survey(self._reads, url, owner, names, {"limit": ALL} | (liens or {}))
            with reading_answer():
                collateral, added = await survey.run(only)
            self._added = self._added if added is None else added
            if len(names) >= deployment.founders + len(added or ()):
                return collateral


@dataclass
class _Survey:
    reads: Reads
    url: str
    owner: str
    names: list[str]
    liens: Json

    async def run(self, only: Sequence[int] | None) -> tuple[Collateral, list[str] | None]:
        ids = range(1, len(self.names))
        asked = [it for it in ids if only is None or it in only]
        found = dict(zip(asked, await asyncio.gather(*map(self._ask_home, asked)), strict=True))
        # The venue comes second, so that a lock which its ledger no longer lists is in the claim.
        overview, account = await self._ask_venue([it.payouts for it in found.values()])
        homes = {it: found.get(it) or _Home(_Read(), _Read(), _Read(), _Read()) for it in ids}
        readings = {VENUE: account} | {id: it.holdings for id, it in homes.items()}
        if not any(it.at for it in readings.values()):
            raise Unreachable(account.error)

        whole: Json = {name: [] for name in ("free", "liens", "payouts", "keepers")}
        for id, home in homes.items():
            whole["liens"] += (await self._sides(id, home, overview, account)).liens()
            whole["payouts"] += _payouts(home)
            if isinstance(holdings := home.holdings.value, dict):
                whole["free"] += holdings["balances"]
                whole["keepers"] += holdings["keepers"]
        whole["account"] = self.owner
        whole["margin"] = account.value["margin"] if isinstance(account.value, dict) else None
        # Without any one of a ledger's reads, what is in flight would be left out or counted twice.
        parts = {id: [it.holdings, it.overview, it.locks] for id, it in homes.items()}
        parts[VENUE] = [account, *(it.payouts for it in homes.values())]
        errors = {
            id: next((it.error for it in each if it.error), None) for id, each in parts.items()
        }
        whole["ledgers"] = [
            {"ledger": id, "name": self.names[id], "at": it.at, "error": errors[id]}
            for id, it in readings.items()
        ]
        added = overview.value["added"] if isinstance(overview.value, dict) else None
        names = None if added is None else [it["info"]["name"] for it in added]
        return Collateral.model_validate(whole | {"totals": totals(whole)}), names

    async def _ask_home(self, id: int) -> _Home:
        queued = {"type": "unacknowledged", "owner": self.owner}
        reads = [
            asyncio.create_task(self._read(*it))
            for it in (
                (id, _LEDGER),
                (id, {"type": "holdings_part", "owner": self.owner, "liens": self.liens}),
                (id, queued | {"peer": VENUE}),
                (VENUE, queued | {"peer": id}),
            )
        ]
        try:
            is_heard, _ = await asyncio.wait(reads[:1], timeout=GONE_SECONDS)
            if not is_heard or reads[0].result().error:
                link = (venue := await self._read(VENUE, _LEDGER)).link_to(id)
                if link.get("retired") and not (link["bound"] and link["bound"]["fresh"]):
                    return _Home(_Read(), _Read(), _Read(), _Read(venue.at))
            return _Home(*await asyncio.gather(*reads))
        finally:
            for it in reads:
                it.cancel()

    async def _ask_venue(self, earlier: list[_Read]) -> tuple[_Read, _Read]:
        """Its links and the account. If it has just been silent, it is not waited for again."""
        if earlier and not any(it.at for it in earlier):
            return earlier[0], earlier[0]
        query = {"type": "account_part", "account": self.owner, "claims": self.liens}
        links, account = await asyncio.gather(self._read(VENUE, _LEDGER), self._read(VENUE, query))
        # Without the links, an added ledger would be left out unnoticed.
        if not links.at:
            return links, links
        # A lock that the link has applied and an older claim lacks would look like a release.
        if account.at and account.at["number"] < links.at["number"]:
            account = await self._read(VENUE, query)
        return links, account

    async def _sides(self, id: int, home: _Home, overview: _Read, account: _Read) -> Sides:
        link, back = overview.link_to(id), home.overview.link_to(VENUE)
        views = [it.value for it in (overview, home.overview) if isinstance(it.value, dict)]
        sides = Sides(
            ledger=id,
            protocol=views[0]["protocol"] if views else None,
            height=home.holdings.at["height"] if home.holdings.at else None,
            holdings=home.holdings.value if isinstance(home.holdings.value, dict) else None,
            account=account.value if isinstance(account.value, dict) else None,
            bound=link.get("bound"),
            locks=_unapplied(home.locks, link, "locked") if link and home.locks.at else None,
            is_frozen=any(it.get("frozen") or it.get("restating") for it in (link, back))
            or bool(link and back and link["lane_epoch"] != back["lane_epoch"]),
        )
        if sides.holdings is None and sides.claims():
            overtime = (await self._read(VENUE, {"type": "overtime", "ledger": id}, 0)).value
            sides.overtime = overtime if isinstance(overtime, dict) else None
        return sides

    async def _read(self, ledger: int, query: Json, patience: float = LEDGER_WAIT_SECONDS) -> _Read:
        """A long answer may take its time, for as long as it keeps coming."""
        gives_up, waits, cause = uptime() + patience, pauses(), "it did not answer"
        with suppress(TimeoutError):
            while True:
                try:
                    seconds = max(gives_up - uptime(), GONE_SECONDS)
                    answer = await self.reads.once(self.url, ledger, query, seconds)
                    if "value" in answer:
                        return _Read(answer["at"], answer["value"])
                    raise Refused(answer["error"])
                except (FalseAnswer, Refused) as error:
                    cause = str(error)
                    break
                except NO_ANSWER as error:
                    cause = str(error) or cause
                    if uptime() >= gives_up:
                        break
                await asyncio.sleep(next(waits))
        return _Read(error=f"{self.names[ledger]} did not answer: {cause}")


def _unapplied(sent: _Read, receiver: Json, kind: str) -> list[Json]:
    """The messages of one kind that their receiver has not applied. If it is silent, all are."""
    applied = receiver["inbound"][_LANES[kind]]["size"] if receiver else 0
    queued = sent.value if isinstance(sent.value, list) else []
    ahead = (it["message"] for it in queued if it["position"] >= applied)
    return [it for it in ahead if it["type"] == kind]


def _payouts(home: _Home) -> list[Json]:
    sent = _unapplied(home.payouts, home.overview.link_to(VENUE), "payout")
    return [{"id": it["payout"], "asset": it["asset"], "amount": it["amount"]} for it in sent]
