"""Which replicas' signatures count.

A replaced machine keeps its key, and an old file lacks its successor. So a signer is believed only
while three of its ledger's replicas have lately named it.
"""

import asyncio
import json
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import NamedTuple, Self

from . import mandates
from .answers import Question, signer_of_read
from .errors import Refused, Unreachable, reading_answer
from .loops import PerLoop
from .transport import Transport, json_reader
from .trust import Trust
from .uptime import uptime
from .values import Json

BELIEVED_SECONDS = 300.0
RENEWED_SECONDS = 240.0
"""A client that is in use asks again this early, so that no call waits for it."""


class Holder(NamedTuple):
    identity: str
    generation: int

    @classmethod
    def of(cls, replica: Json) -> Self:
        return cls(replica["identity"].lower(), int(replica.get("generation", 0)))


class _Confirmed(NamedTuple):
    asked: float
    listed: list[Holder]
    """The seats that the inquiry started from, before any that it learnt of."""
    seats: list[Holder]
    believed: list[str]


class Replicas:
    def __init__(
        self, transport: Transport, trust: Trust, added: Callable[[int], Awaitable[Json]]
    ) -> None:
        """`added` gives the venue's signed record of a ledger that the file lacks."""
        self._transport, self._trust, self._added = transport, trust, added
        self._confirmed: dict[int, _Confirmed] = {}
        self._inquiries = PerLoop(dict[tuple[int, str], asyncio.Task[None]])

    def prepare(self, ledger: int, url: str) -> None:
        """Starts any inquiry that will be needed, beside the call that will need it."""
        if self._age(ledger) > RENEWED_SECONDS:
            self._inquiry(ledger, url)

    async def believed(self, ledger: int, url: str) -> list[str]:
        """It asks the gateway at `url` once if need be, and may raise anything in `NO_ANSWER`."""
        if self._age(ledger) > BELIEVED_SECONDS:
            await self._ask(ledger, url)
        return self._confirmed[ledger].believed

    async def believes(self, ledger: int, url: str, signer: str) -> bool:
        """The same for one signer, which may have taken its seat since the last inquiry."""
        was_current = self._age(ledger) <= BELIEVED_SECONDS
        if signer not in await self.believed(ledger, url) and was_current:
            await self._ask(ledger, url)
        return signer in self._confirmed[ledger].believed

    async def close(self) -> None:
        for task in (tasks := list(self._inquiries.get().values())):
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def _age(self, ledger: int) -> float:
        known = self._confirmed.get(ledger)
        return uptime() - known.asked if known else float("inf")

    async def _ask(self, ledger: int, url: str) -> None:
        await asyncio.wait([task := self._inquiry(ledger, url)])
        if task.cancelled():
            raise Unreachable("the client is closed")
        task.result()

    def _inquiry(self, ledger: int, url: str) -> asyncio.Task[None]:
        tasks = self._inquiries.get()
        if (task := tasks.get((ledger, url))) is None or task.done():
            task = tasks[ledger, url] = asyncio.create_task(self._inquire(ledger, url))
            # Nobody may be waiting for it, and then its failure is no news.
            task.add_done_callback(lambda it: it.cancelled() or it.exception())
        return task

    async def _inquire(self, ledger: int, url: str) -> None:
        file, question = await self._trust.file(), Question('{"type":"ledger"}', "committed")
        assert file, "only a client with the file checks signatures"
        asked, route = uptime(), f"/v1/ledgers/{ledger}/replicas"
        try:
            evidence = await self._transport.once(
                url, route, json_reader("answers", dict), {"nonce": question.nonce}
            )
            info = file.current_ledger(ledger) or await self._added(ledger)
        except Refused as refusal:
            raise unsigned(refusal) from refusal
        with reading_answer():
            listed, known = list(map(Holder.of, info["replica"])), self._confirmed.get(ledger)
            seats = list(known.seats if known and known.listed == listed else listed)
            # A mandate may never have run, so only what three replicas name outlasts this inquiry.
            kept = list(seats)
            given = evidence.get("mandates", ()), file.id.lower(), ledger, info["operators"]
            for seat, replica in mandates.holders(*given):
                if seat < len(seats) and Holder.of(replica).generation > seats[seat].generation:
                    seats[seat] = Holder.of(replica)

            views = {
                signer: json.loads(it["text"])["value"]["replicas"]
                for it in evidence["answers"][: 2 * len(seats)]
                if (signer := signer_of_read(file.id, ledger, question, it))
                in [holder.identity for holder in seats]
            }
            votes = Counter(it for view in views.values() for it in enumerate(map(Holder.of, view)))
            believed = []
            for (seat, holder), count in votes.items():
                if count >= mandates.QUORUM and holder.generation >= seats[seat].generation:
                    kept[seat] = holder
                    believed.append(holder.identity)
        if not believed:
            raise Unreachable(f"no three known replicas of ledger {ledger} say who is in service")
        if not known or known.asked < asked:
            self._confirmed[ledger] = _Confirmed(asked, listed, kept, believed)


def unsigned(refusal: Refused) -> Unreachable:
    """A gateway's own refusal says nothing of a ledger."""
    if refusal.code == "no_such_route":
        return Unreachable(
            "the gateway is too old to bring signed answers; upgrade it, or trust it"
        )
    return Unreachable(f"the gateway says {refusal}, and no replica has signed that")
