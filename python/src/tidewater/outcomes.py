"""Checks a gateway's word that a command did not run.

A gateway that passed a command on and called it refused would have its client sign another, and
both would run. So such an answer counts only once a replica has signed it.
"""

import asyncio
import hashlib
import json
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import aiohttp
from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

from .calls import VENUE
from .directory import Directory
from .encoding import outcome_bytes, signing_bytes
from .errors import Refused, Unreachable
from .revocations import Revocations
from .sub_accounts import inner_type
from .transport import NO_ANSWER, Transport, parse_object, pauses, read_json
from .uptime import uptime
from .values import Json, millionths

HARMLESS_TWICE = ("report", "timed_report", "extend", "dead_mans_switch", "approve_agent", "prefer")
PLACING = ("place", "place_with")
LENGTHS_MAX = {"instructions": 100, "grants": 1_000}
_NO_COMMAND = {"signer": "0" * 64, "request": "0" * 32, "deadline": 0, "digest": "0" * 64}


def is_harmful_twice(action: Json) -> bool:
    """Whether a second such command would add to what the first did."""
    if action["type"] == "trade":
        return any(it["type"] in PLACING for it in action["instructions"])
    return inner_type(action) not in HARMLESS_TWICE


def opens_risk(action: Json) -> bool:
    """Whether it places or changes an order that may add to a position."""
    return action.get("type") == "trade" and any(
        it["type"] in ("amend", "modify", "protect_group")
        or (it["type"] in PLACING and not it["order"].get("reduce_only"))
        for it in action["instructions"]
    )


def is_inadmissible(action: Json) -> bool:
    """Whether no ledger would take it, which is plain without asking one."""
    lists = [(action[name], most) for name, most in LENGTHS_MAX.items() if name in action]
    return any(not 0 < len(items) <= most for items, most in lists)


def leaves_undone(action: Json, done: Json) -> bool:
    """Whether `done` says that some of an order neither traded nor rests."""
    results = iter(done.get("results", ()))
    for instruction in action.get("instructions", ()):
        result: Json = next(results, {})
        if instruction["type"] in PLACING:
            order = instruction["order"]
            is_held = order.get("trigger") or instruction.get("options", {}).get("trail")
            may_wait = is_held or order["kind"]["type"] in ("limit", "post_only")
            parts = ("filled", "open") if may_wait else ("filled",)
            placed = sum(millionths(result.get(part, 0)) for part in parts)
            if result.get("type") != "placed" or placed != millionths(order["size"]):
                return True
    return False


def agree(first: Any, second: Any) -> bool:
    """Whether two answers differ at most in their messages, in which a gateway names ledgers."""
    if isinstance(first, dict) and isinstance(second, dict):
        fields = (first.keys() | second.keys()) - {"message"}
        return all(agree(first.get(it), second.get(it)) for it in fields)
    if isinstance(first, list) and isinstance(second, list):
        return len(first) == len(second) and all(map(agree, first, second))
    return bool(first == second)


@dataclass(frozen=True)
class SignedOutcome:
    stamp: int
    """The ledger's clock has come at least this far."""
    receipt: Json | None
    """It has `done` or `error`. There is none while the command may still run."""


class Outcomes:
    """Asks for replicas' signatures, which are believed only under the deployment file's keys."""

    def __init__(self, transport: Transport, directory: Directory) -> None:
        self._transport, self._directory = transport, directory
        self._revocations = Revocations(transport, directory)

    def can_check(self, ledger: int) -> bool:
        """Whether only a signature counts, as it does for a ledger that the file lacks."""
        return bool(self._directory.identities(ledger)) or self._directory.file_lacks(ledger)

    async def receipt(self, url: str, command: Json) -> Json | None:
        return (await self._ask(url, command["ledger"], _id_of(command))).receipt

    async def revoke(self, command: Json) -> bool:
        """Whether it is an order that opens risk, and a replica signs that it can now never run."""
        is_order = command["ledger"] == VENUE and opens_risk(command["action"])
        return is_order and await self._revocations.revoke(_id_of(command))

    async def watch(
        self, command: Json, was_shed: bool, expires: float, gives_up: float
    ) -> tuple[str, Json] | None:
        """A gateway's address and its unchecked word of a receipt, without sending the command.

        One that has not run has a receipt only once it `expires`. But an order that `was_shed` is
        revoked, and the result is `None` once a replica has signed that it can never run.
        """
        ledger, waits = command["ledger"], pauses()
        body = {"command": _id_of(command), "replicas": self._directory.identities(ledger)}

        async def read(url: str, response: aiohttp.ClientResponse) -> tuple[str, Json]:
            return url, parse_object(str((await read_json(response, "receipt"))["receipt"]))

        while not (was_shed and await self.revoke(command)):
            try:
                url, receipt = await self._transport.call(_route(ledger), read, body)
            except Refused as refusal:
                raise Unreachable(f"its outcome could not be read: {refusal}") from refusal
            match receipt:
                case {"done": _} | {"error": {"code": str()}}:
                    return url, receipt
            if max(expires, uptime()) > gives_up:
                raise Unreachable("it was not sent again, and it may still run")
            await asyncio.sleep(max(expires - uptime(), 0) + next(waits))
        return None

    async def stamp(self, ledger: int) -> int:
        return (await self._ask(self._transport.url, ledger, _NO_COMMAND)).stamp

    async def _ask(self, url: str, ledger: int, id: Json) -> SignedOutcome:
        """Raises `Unreachable` unless the gateway at `url` brings a good signature."""
        deployment, known = (
            await self._directory.deployment_id(),
            self._directory.identities(ledger),
        )
        try:
            answer = await self._transport.once(
                url,
                _route(ledger),
                lambda _, response: read_json(response, "signature"),
                {"command": id, "replicas": known},
            )
        except (Refused, *NO_ANSWER) as error:
            raise Unreachable(f"no replica's signature came: {error or 'no answer'}") from error
        if answer.get("replica") not in known:
            known = self._directory.identities(ledger, read_again=True)
        return _verified(answer, deployment, ledger, id, known)


def _route(ledger: int) -> str:
    return f"/v1/ledgers/{ledger}/outcome"


def _id_of(command: Json) -> Json:
    digest = hashlib.sha256(signing_bytes(command)).hexdigest()
    return {name: command[name] for name in ("signer", "request", "deadline")} | {"digest": digest}


def _verified(
    answer: Json, deployment: str, ledger: int, id: Json, identities: Sequence[str]
) -> SignedOutcome:
    if answer.get("replica") not in identities:
        raise Unreachable(
            "the deployment file does not list the replica that signed;"
            " if that is new, run `tidewater operator refresh`"
        )
    try:
        signed = outcome_bytes(deployment, ledger, id, answer["stamp"], answer["receipt"])
        key = VerifyKey(bytes.fromhex(answer["replica"]))
        key.verify(signed, bytes.fromhex(answer["signature"]))
    except (CryptoError, AttributeError, LookupError, TypeError, ValueError) as error:
        raise Unreachable("the replica's signature is false") from error
    return SignedOutcome(int(answer["stamp"]), json.loads(answer["receipt"]))
