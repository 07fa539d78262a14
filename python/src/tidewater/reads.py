"""Queries of a ledger. Unless the gateway is trusted, only a replica's signed answer counts."""

import asyncio
import json
from collections.abc import Callable
from dataclasses import asdict
from typing import Any, TypeVar

from .answers import Question, signer_of_read
from .calls import VENUE
from .errors import FalseAnswer, Refused, Unreachable, reading_answer
from .replicas import Replicas, unsigned
from .transport import ATTEMPT_SECONDS, Incomplete, Transport, json_reader
from .trust import Trust
from .values import Json

Value = TypeVar("Value")

_ROUTES = {
    "account": "/v1/accounts/{account}",
    "book": "/v1/markets/{market}/book?depth={depth}",
    "gate": "/v1/ledgers/{ledger}/gate",
    "gate_backlog": "/v1/ledgers/{ledger}/gate/backlog",
    "listings": "/v1/listings",
    "margin": "/v1/accounts/{account}/margin",
    "preview": "/v1/accounts/{account}/preview",
    "sub_accounts": "/v1/ledgers/{ledger}/sub-accounts/{parent}",
    "supply": "/v1/ledgers/{ledger}/supply",
    "trades": "/v1/markets/{market}/trades",
    "versions": "/v1/ledgers/{ledger}/versions",
}
"""Where a trusted gateway answers these queries, with no signature. Any other goes to `/query`."""
ALL = 2**32 - 1
"""As a limit or a depth, it leaves nothing out."""
_BAD_REQUEST = ("malformed", "past_limit")
"""Refusals that say nothing of a ledger's state, and so need no signature."""


class Reads:
    def __init__(self, transport: Transport, trust: Trust) -> None:
        self._transport, self._trust = transport, trust
        self.replicas = Replicas(transport, trust, self._added_ledger)

    async def value(self, ledger: int, query: Json, parse: Callable[[Any], Value]) -> Value:
        return await self.whole(ledger, query, lambda it: parse(it["value"]))

    async def whole(self, ledger: int, query: Json, parse: Callable[[Json], Value]) -> Value:
        """`parse` takes the `value` together with the block that it was read `at`."""
        if not self._trust.trusts_gateway:
            return await self.signed(ledger, query, parse)
        if query["type"] not in _ROUTES:
            return await self._transport.json(f"/v1/ledgers/{ledger}/query", "value", parse, query)
        path = _ROUTES[query["type"]].format(ledger=ledger, **query)
        path += "".join(f"?{it}={query[it]}" for it in ("after", "owner") if query.get(it))
        return await self._transport.json(path, "value", parse, query.get("action"))

    async def signed(self, ledger: int, query: Json, parse: Callable[[Json], Value]) -> Value:
        """From the first gateway that brings a good signature."""

        async def ask(url: str, seconds: float, _: bool) -> Json | FalseAnswer:
            try:
                return await self.once(url, ledger, query, seconds)
            except FalseAnswer as lie:
                raise Incomplete(lie, extent=0) from lie

        await self._trust.file()
        try:
            answer = await self._transport.at_any(ask, is_refusal_final=False)
        except Refused as refusal:
            if refusal.code in _BAD_REQUEST:
                raise
            raise unsigned(refusal) from refusal
        if isinstance(answer, FalseAnswer):
            raise answer
        with reading_answer():
            if error := answer.get("error"):
                raise Refused(error, error.get("retryable", False))
            return parse(answer)

    async def once(
        self, url: str, ledger: int, query: Json, seconds: float = ATTEMPT_SECONDS
    ) -> Json:
        """One gateway's signed text, which has a `value` or an `error`. `Refused` is unsigned."""
        question = Question(json.dumps(query, separators=(",", ":")))
        deployment, route = await self._trust.deployment_id(), f"/v1/ledgers/{ledger}/read"
        self.replicas.prepare(ledger, url)
        answer = await self._transport.once(
            url, route, json_reader("text", dict), asdict(question), seconds=seconds
        )
        if (signer := signer_of_read(deployment, ledger, question, answer)) is None:
            raise FalseAnswer(f"{url} gave an answer that no replica signed for this request")
        async with asyncio.timeout(seconds):
            if not await self.replicas.believes(ledger, url, signer):
                raise Unreachable(f"its answer was signed by {signer}, which is not in service")
        with reading_answer():
            return dict(json.loads(answer["text"]))

    async def _added_ledger(self, ledger: int) -> Json:
        added = await self.signed(VENUE, {"type": "ledger"}, lambda it: it["value"]["added"])
        if not 0 <= (place := ledger - (await self._trust.deployment()).founders) < len(added):
            raise Unreachable(f"the venue has no ledger {ledger}")
        return dict(added[place]["info"])
