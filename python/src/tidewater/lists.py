"""Asks which shed orders can never run, many at a time. A replica signs the answer."""

import asyncio
import hashlib
from contextlib import suppress
from dataclasses import dataclass, field

from .actions import has_orders, opens_risk
from .answers import signer_of
from .calls import VENUE
from .encoding import command_id_bytes, revoked_bytes
from .errors import FalseAnswer, Refused
from .loops import PerLoop
from .reads import Reads
from .transport import NO_ANSWER, Transport, read_json
from .trust import Trust
from .values import Json

ORDERS_MAX = 256
GATHER_SECONDS = 0.005
"""A leader sheds every 2 ms, so this puts a burst's orders in a few requests."""
SESSIONS_SINCE = 6
"""The version of the rules from which a cancel bars its session's earlier orders."""


@dataclass(eq=False)
class _Batch:
    orders: list[Json] = field(default_factory=list)
    listed: asyncio.Task[set[str]] = field(init=False)


class Lists:
    def __init__(self, transport: Transport, trust: Trust, reads: Reads) -> None:
        self._transport, self._trust, self._reads = transport, trust, reads
        self._gathering = PerLoop(list[_Batch])
        self._has_sessions = False

    async def may_name(self, command: Json) -> bool:
        """Whether a list can speak for it. Under version 4 one could name a close that then ran."""
        if command["ledger"] != VENUE or not has_orders(action := command["action"]):
            return False
        if not (opens_risk(action) or self._has_sessions):
            with suppress(FalseAnswer, Refused, *NO_ANSWER, LookupError, TypeError):
                read = await self._reads.once(self._transport.url, VENUE, {"type": "versions"})
                self._has_sessions = read["value"]["active"] >= SESSIONS_SINCE
        return opens_risk(action) or self._has_sessions

    async def names(self, order: Json) -> bool:
        """Whether a replica signs that the order with this id has not run, and never will."""
        gathering = self._gathering.get()
        if not gathering or len(gathering[-1].orders) == ORDERS_MAX:
            gathering.append(batch := _Batch())
            batch.listed = asyncio.create_task(self._send(batch))
        (batch := gathering[-1]).orders.append(order)
        listed = await asyncio.shield(batch.listed)
        return hashlib.sha256(command_id_bytes(order)).hexdigest() in listed

    async def _send(self, batch: _Batch) -> set[str]:
        try:
            await asyncio.sleep(GATHER_SECONDS)
        finally:
            self._gathering.get().remove(batch)
        listed = set[str]()
        with suppress(Refused, *NO_ANSWER, AttributeError, LookupError, TypeError, ValueError):
            deployment, url = await self._trust.deployment_id(), self._transport.url
            known = await self._reads.replicas.believed(VENUE, url)
            answer = await self._transport.once(
                url,
                "/v1/revoke",
                lambda _, response: read_json(response, "lists"),
                {"orders": batch.orders, "replicas": known},
            )
            for signed in answer["lists"][:ORDERS_MAX]:
                if signer_of(revoked_bytes(deployment, signed["orders"]), signed) in known:
                    listed.update(signed["orders"])
        return listed
