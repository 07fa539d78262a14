"""Decides what became of a command, by the rules in docs/outcome-cases.json.

A gateway could drop a command and call it done, or pass it on and call it refused. So unless it is
trusted, only a receipt that a replica has signed counts.
"""

import asyncio
import hashlib
import json
from collections.abc import Awaitable, Callable

import aiohttp
from pydantic_core import to_jsonable_python

from .actions import is_inadmissible
from .answers import signer_of, signer_of_result
from .encoding import outcome_bytes, signing_bytes
from .errors import Refused, Unreachable, reading_answer
from .lists import Lists
from .reads import Reads
from .replicas import unsigned
from .results import SIGNED_RESULT, Answer, Said, answer_in, said_in
from .transport import NO_ANSWER, Transport, Unsettled, json_reader, parse_object, pauses
from .trust import Trust
from .uptime import uptime
from .values import Json


class Outcomes:
    def __init__(self, transport: Transport, trust: Trust, reads: Reads) -> None:
        self._transport, self._trust, self._replicas = transport, trust, reads.replicas
        self._lists = Lists(transport, trust, reads)

    def prepare(self, ledger: int) -> None:
        if not self._trust.trusts_gateway:
            self._replicas.prepare(ledger, self._transport.url)

    async def confirm(self, signed: Json, said: Said) -> Answer:
        """The true answer, in place of what was `said`. Raises `Unreachable` if there is none."""
        command, claim = signed["command"], said.answer
        if self._trust.trusts_gateway or await self._is_signed(command, said):
            return claim
        if isinstance(claim, Refused):
            if may_run(claim) or is_inadmissible(command["action"]):
                return claim
            if claim.code == "deadline_passed" and await self._is_listed(command):
                return claim
        if said.envelope or not isinstance(claim, Refused):
            self._transport.leave(said.gateway)

        cause = ""
        for url in [said.gateway, *self._transport.others(said.gateway)]:
            try:
                if url != said.gateway:
                    again = await self._send_once(url, signed)
                    if again and await self._is_signed(command, again):
                        self._transport.leave(said.gateway)
                        return again.answer
                if (answer := await self._ask(url, command)) is not None:
                    return answer
            except NO_ANSWER as error:
                cause = f" ({error or 'no answer'})"
        words = claim if isinstance(claim, Refused) else "that it ran"
        raise Unreachable(f"{said.gateway} says {words}, but no replica confirms it{cause}")

    async def watch(
        self,
        command: Json,
        was_shed: bool,
        bar: Callable[[], Awaitable[None]] | None,
        expires: float,
        gives_up: float,
    ) -> Answer | None:
        """The answer, without sending the command.

        One that has not run has an answer only once it `expires`. But `bar` can stop an order that
        `was_shed`, and the result is `None` once a replica has signed that it can never run.
        """
        waits, may_be_listed = pauses(), was_shed and await self._lists.may_name(command)
        if bar and may_be_listed:
            await bar()
        while not (may_be_listed and await self._lists.names(_id_of(command))):
            answer = await self._transport.at_any(lambda url, *_: self._ask(url, command))
            if answer is not None:
                return answer
            if max(expires, uptime()) > gives_up:
                raise Unreachable("it was not sent again, and it may still run")
            await asyncio.sleep(max(expires - uptime(), 0) + next(waits))
        return None

    async def _is_signed(self, command: Json, said: Said) -> bool:
        if said.envelope is None:
            return False
        deployment, ledger = await self._trust.deployment_id(), command["ledger"]
        signer = signer_of_result(deployment, ledger, _digest_of(command), said.envelope)
        return signer is not None and await self._transport.at_any(
            lambda url, *_: self._replicas.believes(ledger, url, signer)
        )

    async def _is_listed(self, command: Json) -> bool:
        return await self._lists.may_name(command) and await self._lists.names(_id_of(command))

    async def _ask(self, url: str, command: Json) -> Answer | None:
        """What a replica has signed. There is nothing while the command may still run."""
        ledger, id, is_checked = command["ledger"], _id_of(command), not self._trust.trusts_gateway
        known = await self._replicas.believed(ledger, url) if is_checked else []
        route, body = f"/v1/ledgers/{ledger}/outcome", {"command": id, "replicas": known}
        try:
            told = await self._transport.once(url, route, json_reader("receipt", dict), body)
        except Refused as refusal:
            raise unsigned(refusal) from refusal
        deployment = await self._trust.deployment_id()
        with reading_answer():
            message = outcome_bytes(deployment, ledger, id, told["stamp"], told["receipt"])
            if is_checked and signer_of(message, told) not in known:
                raise Unreachable("no replica in service signed its outcome")
            receipt = json.loads(told["receipt"])
        return None if receipt is None else answer_in(command, receipt)

    async def _send_once(self, url: str, signed: Json) -> Said | None:
        async def read(_: str, response: aiohttp.ClientResponse) -> Said:
            return said_in(url, signed["command"], parse_object(await response.read()))

        try:
            return await self._transport.once(
                url, "/v1/commands", read, to_jsonable_python(signed), headers=SIGNED_RESULT
            )
        except Refused:
            return None


def may_run(refusal: Refused) -> bool:
    """A deadline comes within range as time passes, and a proxy may have kept a copy."""
    is_open = refusal.code in ("deadline_too_far", "outcome_forgotten")
    return is_open or isinstance(refusal, Unsettled)


def _digest_of(command: Json) -> str:
    return hashlib.sha256(signing_bytes(command)).hexdigest()


def _id_of(command: Json) -> Json:
    named = {name: command[name] for name in ("signer", "request", "deadline")}
    return named | {"digest": _digest_of(command)}
