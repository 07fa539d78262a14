"""Reads that rest on three link keys' signatures, and not on the gateway that passed them on."""

import asyncio
import time
from contextlib import suppress
from typing import NamedTuple

import aiohttp

from .. import models
from ..deployment import Deployment
from ..errors import FalseAnswer, Refused, TidewaterError
from ..transport import Transport
from ..trust import Trust
from .lineage import Keys
from .reader import Reader, numbers_in, require
from .records import Record, read_trees
from .results import Proven, ProvenAccount, Report, decimal
from .state import VENUE, RetiredKeys, State, read_proof, stale_after
from .statement import Check
from .valuation import Valuation

CLOCK_SKEW_MAX = 5 * 10**6
SILENCE_SECONDS = 30.0
"""A gateway waits for a cut, and for several to make a statement."""
STATEMENT_DELAYS = {"short": 30 * 10**6, "account": 30 * 10**6, "full": 180 * 10**6}
"""How much older than a proof a statement may be, since a gateway makes it and then shares it."""
SHARED_SECONDS = 1.0
"""How long a gateway may go on sharing a statement after a change of keys."""
NOBODY = "00" * 32
BYTES_MAX = 2 << 30
TRIES = 3
"""Keys may be rotated, or a link come back, just after a state. A later pair then agrees."""


class _Unconfirmed(FalseAnswer):
    """Nothing shows that the keys which signed are still in force."""


class _Seen(NamedTuple):
    peer: int
    epoch: int
    keys: Keys
    retired: set[Keys]
    since: int
    """The time of the first state that `keys` were seen to sign."""
    at: int
    """A time when `keys` were in force."""


def _now() -> int:
    return time.time_ns() // 1_000


async def _body(_: str, response: aiohttp.ClientResponse) -> bytes:
    body = bytearray()
    async for part in response.content.iter_any():
        body += part
        require(len(body) <= BYTES_MAX, "it is larger than a statement's limit of 2 GiB")
    return bytes(body)


def _require_recent(made: int, asked: int, age_max: int) -> None:
    require(asked - made <= age_max, f"the proof is {(asked - made) / 10**6:.1f} s old")
    require(made - _now() <= CLOCK_SKEW_MAX, "the proof is dated ahead of this machine's clock")


class ProvenReads:
    def __init__(self, transport: Transport, trust: Trust, age_max: int) -> None:
        self._transport, self._trust, self._age_max = transport, trust, age_max
        self._seen: dict[int, _Seen] = {}
        """The latest keys that each ledger has signed with."""

    async def account(self, owner: str, since: int) -> Proven[ProvenAccount]:
        state, trees = await self._read(VENUE, owner, since)
        value = Valuation(state, await self._deployment()).account(bytes.fromhex(owner), trees)
        return Proven(at=state.block, time=state.time, value=value)

    async def holdings(self, ledger: str | int, owner: str, since: int) -> Proven[models.Holdings]:
        names = [it["name"].lower() for it in (await self._deployment()).ledger]
        homes = {key: id for id, name in enumerate(names) for key in (id, name) if id != VENUE}
        if (id := homes.get(ledger.lower() if isinstance(ledger, str) else ledger)) is None:
            message = f"{ledger!r} is not a collateral ledger; there are {', '.join(names[1:])}"
            raise Refused({"code": "unknown_ledger", "message": message})
        state, trees = await self._read(id, owner, since)
        balances, liens = (sorted(records) for records in trees)
        value = models.Holdings(
            balances=[models.Balance(asset=it.id, free=decimal(*it.first(1))) for it in balances],
            liens=[_lien(id, it) for it in liens],
        )
        return Proven(at=state.block, time=state.time, value=value)

    async def stamp(self, ledger: int) -> int:
        """A stamp that the ledger's clock has reached."""
        state, _ = await self._read(ledger, NOBODY, 0)
        return state.block.stamp

    async def backing(self, full: bool, account: str | None) -> Report:
        for _ in range(TRIES):
            with suppress(RetiredKeys):
                report = await self._backing(full, account)
                # Its states may be from just before a link was fresh. A full one is kept longer.
                is_early = any(it.doubt == "keys_unconfirmed" for it in report.ledgers)
                if full or report.verdict != "unproven" or not is_early:
                    return report
            await asyncio.sleep(SHARED_SECONDS)
        return await self._backing(full, account)

    async def _backing(self, full: bool, account: str | None) -> Report:
        form = "full" if full else "account" if account else "short"
        query = f"form={form}" + (f"&account={account}" if account else "")
        deployment, asked = await self._deployment(), _now()
        statement = Reader(await self._get(f"/v1/backing/statement?{query}"))
        check = await asyncio.to_thread(Check, statement, deployment)
        report = await asyncio.to_thread(check.report)
        owner = report.account.key if report.account else None
        require(
            (report.form, owner) == (form, account and account.lower()), "it is another statement"
        )
        for state in sorted(check.states, key=lambda it: it.time):
            _require_recent(state.time, asked, self._age_max + STATEMENT_DELAYS[form])
            self._recall(state)
        return report

    async def _deployment(self) -> Deployment:
        if (file := await self._trust.file()) is None:
            raise ValueError("a proof is checked with the deployment file, so pass `deployment`")
        return file.deployment

    async def _get(self, path: str) -> bytes:
        return await self._transport.call(path, _body, silence=SILENCE_SECONDS)

    async def _read(self, ledger: int, owner: str, since: int) -> tuple[State, list[list[Record]]]:
        for tries_left in reversed(range(TRIES)):
            state, trees = await self._state(ledger, since, f"&owner={owner}")
            try:
                await self._confirm_keys(state)
                break
            except (RetiredKeys, _Unconfirmed):
                if not tries_left:
                    raise
                since = state.block.stamp + 1
        return state, read_trees(state, trees, bytes.fromhex(owner))

    async def _state(
        self, ledger: int, since: int = 0, query: str = ""
    ) -> tuple[State, list[bytes]]:
        deployment, since = await self._deployment(), max(since, _now() - self._age_max)
        for tries_left in reversed(range(TRIES)):
            reader = Reader(await self._get(f"/v1/ledgers/{ledger}/state?from={since}{query}"))
            state, trees = read_proof(reader)
            reader.finish()
            state.verify(deployment, ledger)
            # One that grew too old on its way may be followed by one that does not.
            if not tries_left or state.block.stamp < since or _now() - state.time <= self._age_max:
                break
            since = state.block.stamp + 1
        _require_recent(state.time, _now(), self._age_max)
        require(state.block.stamp >= since, "the proof is of an earlier state than was asked for")
        return state, trees

    def _recall(self, state: State) -> _Seen | None:
        """What is remembered, if the state's keys come from it, as a new link's need not."""
        if (seen := self._seen.get(state.ledger)) is None or seen.keys in state.keys:
            return seen
        is_later = (
            state.lineage.peer != seen.peer
            or state.epoch > seen.epoch
            or state.is_repaired_after_restore(seen.since)
        )
        if is_later and not state.is_from_founding and set(state.keys).isdisjoint(seen.retired):
            return None
        raise RetiredKeys(f"ledger {state.ledger} has been seen to sign with later keys")

    async def _confirm_keys(self, state: State) -> None:
        # A healthy link's news can be that much older than the state that holds it.
        earliest = _now() - self._age_max - stale_after(await self._deployment())
        if (seen := self._recall(state)) and seen.keys == state.keys[-1] and seen.at >= earliest:
            return
        if (at := await self._ask_witnesses(state, earliest)) is None:
            why = f"no linked ledger with recent news of ledger {state.ledger} confirms its keys"
            raise _Unconfirmed(why)
        self._recall(state)  # Another read may have seen later keys meanwhile.
        peer, keys, used, since = state.lineage.peer, state.keys[-1], set(state.keys), state.time
        if last := self._seen.get(state.ledger):
            since = last.since if last.keys == keys else since
            used |= {last.keys, *last.retired} if last.peer == peer else set()
        self._seen[state.ledger] = _Seen(peer, state.epoch, keys, used - {keys}, since, at)

    async def _ask_witnesses(self, state: State, earliest: int) -> int | None:
        """When the state's keys were in force, by the first linked ledger with news that recent."""

        async def ask(peer: int) -> State | None:
            with suppress(TidewaterError):
                self._recall(witness := (await self._state(peer))[0])
                return witness
            return None

        peers = (await self._deployment()).links_from(state.ledger)
        tasks = [asyncio.create_task(ask(peer)) for peer in peers]
        try:
            for answer in asyncio.as_completed(tasks):
                witness = await answer
                if witness and (at := state.confirmed_at(witness)) and at >= earliest:
                    return at
            return None
        finally:
            for task in tasks:
                task.cancel()


def _lien(ledger: int, record: Record) -> models.Lien:
    asset, expiry, *amounts = record.first(6)
    named = zip(("locked", "remaining", "seized", "dropped"), map(decimal, amounts), strict=True)
    fields = {"id": f"{ledger}-{record.id}", "owner": record.owner.hex(), "asset": asset}
    dates = {"expiry": expiry, "end": next(iter(numbers_in(record.data)[6:]), None)}
    return models.Lien.model_validate({**fields, **dates, **dict(named)})
