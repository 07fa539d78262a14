"""Makes the shedding of orders final, many at a time.

The venue revokes them, so that no copy can run, and a replica signs for that. That takes each
order's secret, which this process derives from the start of its request id.
"""

import asyncio
import hashlib
import secrets
from contextlib import suppress
from dataclasses import dataclass, field

from .answers import signer_of
from .calls import VENUE
from .encoding import command_id_bytes, revoked_bytes, secret_bytes
from .errors import Refused
from .loops import PerLoop
from .replicas import Replicas
from .transport import NO_ANSWER, Transport, read_json
from .trust import Trust
from .values import Json

ORDERS_MAX = 256
GATHER_SECONDS = 0.005
"""A leader sheds every 2 ms, so this puts a burst's orders in a few requests."""
_SEED = secrets.token_bytes(32)


def _secret_of(request: str) -> bytes:
    return hashlib.sha256(_SEED + bytes.fromhex(request[:16])).digest()[:8]


def new_request(deadline: int, number: int | None) -> str:
    """A request id that only this process can revoke. It begins with any call's `number`."""
    start = secrets.token_hex(8) if number is None else f"{number:016x}"
    return start + hashlib.sha256(secret_bytes(deadline, _secret_of(start))).hexdigest()[:16]


@dataclass(eq=False)
class _Batch:
    orders: list[Json] = field(default_factory=list)
    revoked: asyncio.Task[set[str]] = field(init=False)


class Revocations:
    def __init__(self, transport: Transport, trust: Trust, replicas: Replicas) -> None:
        self._transport, self._trust, self._replicas = transport, trust, replicas
        self._gathering = PerLoop(list[_Batch])

    async def revoke(self, order: Json) -> bool:
        """Whether a replica signs that the order with this id has not run, and never will.

        It must open risk, since no other command can be revoked.
        """
        gathering = self._gathering.get()
        if not gathering or len(gathering[-1].orders) == ORDERS_MAX:
            gathering.append(batch := _Batch())
            batch.revoked = asyncio.create_task(self._send(batch))
        (batch := gathering[-1]).orders.append(order)
        revoked = await asyncio.shield(batch.revoked)
        return hashlib.sha256(command_id_bytes(order)).hexdigest() in revoked

    async def _send(self, batch: _Batch) -> set[str]:
        try:
            await asyncio.sleep(GATHER_SECONDS)
        finally:
            self._gathering.get().remove(batch)
        revoked = set[str]()
        with suppress(Refused, *NO_ANSWER, AttributeError, LookupError, TypeError, ValueError):
            deployment, url = await self._trust.deployment_id(), self._transport.url
            known = await self._replicas.believed(VENUE, url)
            own = [_secret_of(it["request"]).hex() for it in batch.orders]
            answer = await self._transport.once(
                url,
                "/v1/revoke",
                lambda _, response: read_json(response, "lists"),
                {"orders": batch.orders, "secrets": own, "replicas": known},
            )
            for signed in answer["lists"][:ORDERS_MAX]:
                if signer_of(revoked_bytes(deployment, signed["orders"]), signed) in known:
                    revoked.update(signed["orders"])
        return revoked
