"""Signs commands, and sends each until it has a result.

A command's deadline counts from `called`, the `time.monotonic()` of the user's call, so whatever
that call had to read first cannot make the command run late.
"""

import secrets
import time
from functools import partial

import aiohttp

from .clocks import Clocks
from .directory import Directory
from .errors import OutcomeUnknown, Refused, Unreachable
from .keys import SecretKey
from .outcomes import Outcomes, agree, is_harmful_twice, is_inadmissible, leaves_undone
from .results import require_readable
from .transport import NO_ANSWER, Transport, Unsettled, read_json
from .values import Json, microseconds

REPORT_LIFE_MAX = microseconds("2s")
"""The venue ages a price from the block that it lands in, so a report must not outwait a stall."""
FOR_NO_ACCOUNT = ("mint", "report")
ROUTE = "/v1/commands"

Answer = Json | Refused
"""What a gateway says was done, or its refusal."""


class Commands:
    def __init__(
        self,
        transport: Transport,
        directory: Directory,
        clocks: Clocks,
        outcomes: Outcomes,
        key: SecretKey | None,
        account: str | None,
        deadline: int,
        trusts_gateway: bool,
    ) -> None:
        self._trusts_gateway = trusts_gateway
        self._transport, self._directory, self._clocks = transport, directory, clocks
        self._outcomes, self._key, self._deadline = outcomes, key, deadline
        is_own = account is None or (key is not None and account.lower() == key.public)
        self.principal = None if is_own else account
        """The account that the key acts for, unless that is its own."""

    async def sign(self, ledger: int, action: Json, called: float) -> Json:
        if self._key is None:
            raise ValueError("this client has no key, so it can only read")
        self._check_account(action)
        await self._directory.check_action(ledger, action)
        deployment, clock = await self._directory.deployment_id(), await self._clocks.of(ledger)
        command = {
            "deployment": deployment,
            "ledger": ledger,
            "signer": self._key.public,
            "request": secrets.token_hex(16),
            "deadline": clock.stamp_at(called) + self._life_of(action),
            "action": action,
        }
        return self._key.sign(command)

    async def execute(self, ledger: int, action: Json, called: float) -> Json:
        signed = await self.sign(ledger, action, called)
        # The ledger could no longer say whether a command that is this late had run.
        if (waited := time.monotonic() - called) * 1e6 > self._life_of(action):
            message = f"it was not sent, since the call had already waited {waited:.1f} s"
            raise Refused({"code": "deadline_passed", "message": message}, retryable=True)
        try:
            return await self.settle(signed, is_only_copy=True)
        except OutcomeUnknown as unknown:
            unknown.runs_until = called + self._life_of(action) / 1e6
            raise

    async def settle(self, signed: Json, is_only_copy: bool) -> Json:
        try:
            url, answer = await self._send(signed, is_only_copy)
            if not self._trusts_gateway and _invites_repeat(signed["command"]["action"], answer):
                answer = await self._confirm(signed, url, answer, is_only_copy)
            if isinstance(answer, Refused):
                raise answer
            return answer
        except Unreachable as error:
            raise OutcomeUnknown(signed, error) from error
        except Refused as refusal:
            if refusal.code.startswith("deadline"):
                self._clocks.forget()
            if _may_run(refusal):
                raise OutcomeUnknown(signed, refusal) from refusal
            raise

    async def _send(self, signed: Json, is_first: bool) -> tuple[str, Answer]:
        try:
            read = partial(_read_done, signed)
            return await self._transport.call(ROUTE, read, signed, is_first=is_first)
        except Refused as refusal:
            return refusal.gateway, refusal

    async def _confirm(self, signed: Json, url: str, said: Answer, is_first: bool) -> Answer:
        """The answer in place of what `url` has `said`. Raises `Unreachable` if there is none.

        With the deployment file that takes a replica's signature. Without it nothing can be
        verified, so a second gateway must agree. A lone one is believed only if it runs here.
        """
        command, others = signed["command"], self._transport.others(url)
        can_check, cause = (
            self._outcomes.can_check(command["ledger"]),
            "no other gateway confirms it",
        )
        if not can_check and not others:
            # Plain HTTP is allowed only on loopback.
            if url.startswith("http://"):
                return said
            cause = (
                "nothing can confirm it. Give the client the `deployment` file, or"
                " `trusts_gateway=True` if you run that gateway"
            )
        for gateway in [url, *others] if can_check else others:
            try:
                answer = said
                if gateway != url:
                    answer = await self._send_once(gateway, signed, is_first)
                    if not isinstance(answer, Refused) and not _invites_repeat(
                        command["action"], answer
                    ):
                        self._transport.leave(url)
                        return answer
                if can_check:
                    cause = "no replica confirms it"
                    if receipt := await self._outcomes.receipt(gateway, command):
                        return _in_place_of(answer, receipt)
                elif not isinstance(answer, Unsettled) and agree(_gist(answer), _gist(said)):
                    return said
            except NO_ANSWER as error:
                is_first, cause = False, f"{cause} ({error or 'no answer'})"
        claim = said if isinstance(said, Refused) else "an order was not placed in full"
        raise Unreachable(f"{url} says {claim}, but {cause}")

    async def _send_once(self, url: str, signed: Json, is_first: bool) -> Answer:
        try:
            read = partial(_read_done, signed)
            return (await self._transport.once(url, ROUTE, read, signed, is_first))[1]
        except Refused as refusal:
            return refusal

    def _life_of(self, action: Json) -> int:
        is_report = action.get("type") == "report"
        return min(self._deadline, REPORT_LIFE_MAX) if is_report else self._deadline

    def _check_account(self, action: Json) -> None:
        """An action that names no account acts on its signer's, which is not the one meant."""
        kind, named = action.get("type"), action.get("account") or action.get("owner")
        if self.principal and not named and kind not in FOR_NO_ACCOUNT:
            message = (
                f"this client acts for {self.principal}, and only the owner's key can sign that."
                " For this key's own account, use a client without `account`"
            )
            raise Refused({"code": "not_allowed", "message": message})


async def _read_done(signed: Json, url: str, response: aiohttp.ClientResponse) -> tuple[str, Json]:
    done = (await read_json(response, "done"))["done"]
    require_readable(signed["command"], done)
    return url, done


def _may_run(refusal: Refused) -> bool:
    """A deadline comes within range as time passes, and a proxy may have kept a copy."""
    is_open = refusal.code in ("deadline_too_far", "outcome_forgotten")
    return is_open or isinstance(refusal, Unsettled)


def _invites_repeat(action: Json, answer: Answer) -> bool:
    """Whether a caller might sign the action again on this word, and be harmed if it is false."""
    if not is_harmful_twice(action) or is_inadmissible(action):
        return False
    return not _may_run(answer) if isinstance(answer, Refused) else leaves_undone(action, answer)


def _gist(answer: Answer) -> Json | str:
    return answer.code if isinstance(answer, Refused) else answer


def _in_place_of(said: Answer, receipt: Json) -> Answer:
    """The receipt's outcome, in the gateway's words if those are true."""
    error = receipt.get("error")
    true: Answer = Refused(error, error.get("retryable", False)) if error else receipt["done"]
    if isinstance(said, Refused) and isinstance(true, Refused):
        if agree(said.details, true.details):
            return Refused(said.details, true.retryable)
        return true
    return said if agree(said, true) else true
