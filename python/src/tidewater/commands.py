"""Signs commands, has them sent in the order of their calls, and checks what comes back.

A command's deadline counts from the start of the user's call, so whatever that call had to read
first cannot make the command run late.
"""

import time
from collections import defaultdict
from contextlib import suppress
from functools import partial

import aiohttp

from .calls import Call, CallOrder
from .clocks import Clocks
from .directory import Directory
from .errors import OutcomeUnknown, Refused, Unreachable
from .keys import SecretKey
from .loops import PerLoop
from .outbox import Answer, NotResent, Outbox
from .outcomes import Outcomes, agree, is_harmful_twice, is_inadmissible, leaves_undone, opens_risk
from .reports import REPORT_TYPES, Reports, warn_of_skipped
from .results import require_readable
from .revocations import new_request
from .sockets import Sockets
from .sub_accounts import inner_type, is_parent, on_behalf_of
from .transport import ATTEMPT_SECONDS, NO_ANSWER, Transport, Unsettled, read_json
from .uptime import uptime
from .values import Json, microseconds

REPORT_LIFE_MAX = microseconds("2s")
"""A report that has waited longer would replace a newer one, and version 3 would call it new."""
FOR_NO_ACCOUNT = ("mint", *REPORT_TYPES)
ROUTE = "/v1/commands"


class Commands:
    def __init__(
        self,
        transport: Transport,
        sockets: Sockets,
        directory: Directory,
        clocks: Clocks,
        outcomes: Outcomes,
        key: SecretKey | None,
        account: str | None,
        deadline: int,
        order_deadline: int,
        trusts_gateway: bool,
    ) -> None:
        self._trusts_gateway = trusts_gateway
        self.reports = Reports(transport, directory)
        self.order = CallOrder()
        self._outboxes = PerLoop(
            lambda: defaultdict[int, Outbox](partial(Outbox, transport, sockets))
        )
        self._transport, self._directory, self._clocks = transport, directory, clocks
        self._outcomes, self._key, self._deadline = outcomes, key, deadline
        self._order_deadline = order_deadline
        is_own = account is None or (key is not None and account.lower() == key.public)
        self.principal = None if is_own else account
        """The account that the key acts for, unless that is its own."""
        self.child = account if key and account and is_parent(key.public, account) else None
        """The same, if it is the key's sub-account."""

    async def sign(
        self, ledger: int, action: Json, called: float, number: int | None = None
    ) -> Json:
        if self._key is None:
            raise ValueError("this client has no key, so it can only read")
        if self.child:
            action = on_behalf_of(self.child, action)
        else:
            self._check_account(action)
        if is_plain_report := action.get("type") == "report":
            action = await self.reports.checked(ledger, action)
        await self._directory.check_action(ledger, action)
        deployment, clock = await self._directory.deployment_id(), await self._clocks.of(ledger)
        deadline = clock.stamp_at(called) + self._life_of(action)
        command = {
            "deployment": deployment,
            "ledger": ledger,
            "signer": self._key.public,
            "request": new_request(deadline, number),
            "deadline": deadline,
            "action": action,
        }
        if is_plain_report:
            command = await self.reports.timed(command, called)
        return self._key.sign(command)

    async def execute(self, ledger: int, action: Json, call: Call | None) -> Json:
        with self.order.place(ledger, call) as call:
            call.opens_risk = _opens_risk(action)
            expires = call.began + self._life_of(action) / 1e6
            await self.order.route(call, ledger, expires)
            gateway, asked = self._transport.url, uptime()
            number = call.number if action.get("type") == "trade" else None
            signed = await self.sign(ledger, action, call.began, number)
            if uptime() - asked > expires - call.began:
                self._transport.leave(gateway)
            call.only_cancels = _only_cancels(action)
            await call.turn(expires)
        # Nothing is awaited from here until the command is in the outbox, which keeps its place.
        try:
            return await self._settle(signed, expires)
        except OutcomeUnknown as unknown:
            unknown.runs_until = time.monotonic() + expires - uptime()
            raise

    async def turn(self, call: Call) -> None:
        """Waits for the calls before one that will send many commands."""
        await call.turn(call.began + self._deadline / 1e6)

    async def resend(self, signed: Json) -> Json:
        with self.order.place(ledger := signed["command"]["ledger"]) as call:
            waits_until = call.began + self._deadline / 1e6
            await self.order.route(call, ledger, waits_until)
            await self._directory.file()
            await call.turn(waits_until)
        return await self._settle(signed, None)

    async def _settle(self, signed: Json, expires: float | None) -> Json:
        """`expires` is the `uptime()` of a new command's deadline. A resend has none."""
        is_only_copy = expires is not None
        try:
            url, answer, turned_away = await self._send(signed, expires)
            if not self._trusts_gateway and _invites_repeat(signed["command"]["action"], answer):
                answer = await self._confirm(signed, url, answer, is_only_copy)
            if isinstance(answer, Refused):
                raise turned_away if turned_away and answer.code == "deadline_passed" else answer
            if signed["command"]["action"]["type"] == "timed_report":
                warn_of_skipped(answer)
            return answer
        except Unreachable as error:
            raise OutcomeUnknown(signed, error) from error
        except Refused as refusal:
            if refusal.code.startswith("deadline"):
                self._clocks.forget()
            if _may_run(refusal):
                raise OutcomeUnknown(signed, refusal) from refusal
            raise

    async def _send(
        self, signed: Json, expires: float | None
    ) -> tuple[str, Answer, Refused | None]:
        """A gateway's address, its answer, and why every copy was turned away, if each was."""
        command = signed["command"]
        gives_up = uptime() + self._transport.patience + ATTEMPT_SECONDS
        is_believed = self._trusts_gateway or not is_harmful_twice(command["action"])
        turned_away: Refused | None
        try:
            outbox, life = self._outboxes.get()[command["ledger"]], self._life_of(command["action"])
            url, answer = await outbox.send(signed, expires, life / 1e6)
            # A copy of a command that is too new could run after an activation.
            if is_believed or not isinstance(answer, Refused) or answer.code != "not_activated":
                return url, answer, None
            was_shed, turned_away = False, Refused(answer.details)
        except NotResent as dropped:
            if (was_shed := dropped.was_shed) and is_believed:
                raise _shed() from None
            turned_away = _shed() if was_shed else None
        # A gateway still has the bytes, so only the ledger can say that they will never run.
        if not (told := await self._outcomes.watch(command, was_shed, expires or 0.0, gives_up)):
            raise _shed()
        url, receipt = told
        if not isinstance(answer := _answer_in(receipt), Refused):
            require_readable(command, answer)
        return url, answer, turned_away

    async def _confirm(self, signed: Json, url: str, said: Answer, is_first: bool) -> Answer:
        """The answer in place of what `url` has `said`. Raises `Unreachable` if there is none."""
        await self._directory.deployment_id()
        command, others = signed["command"], self._transport.others(url)
        is_late = isinstance(said, Refused) and said.code == "deadline_passed"
        if is_late and not isinstance(said, Unsettled) and await self._outcomes.revoke(command):
            return said
        cause = "no replica confirms it"
        for gateway in [url, *others]:
            try:
                answer = said
                if gateway != url:
                    answer = await self._send_once(gateway, signed, is_first)
                    if not isinstance(answer, Refused) and not _invites_repeat(
                        command["action"], answer
                    ):
                        self._transport.leave(url)
                        return answer
                if receipt := await self._outcomes.receipt(gateway, command):
                    return _in_place_of(answer, receipt)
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
        if action.get("type") in REPORT_TYPES:
            return min(self._deadline, REPORT_LIFE_MAX)
        return min(self._deadline, self._order_deadline) if _opens_risk(action) else self._deadline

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


def _opens_risk(action: Json) -> bool:
    # Signing says what is wrong with an action that is malformed.
    with suppress(AttributeError, LookupError, TypeError):
        return opens_risk(action)
    return False


def _only_cancels(action: Json) -> bool:
    """Whether it only cancels orders, at once or by a switch."""
    if action["type"] == "trade":
        return not is_harmful_twice(action) and not opens_risk(action)
    return inner_type(action) == "dead_mans_switch"


def _shed() -> Refused:
    error = {"code": "overloaded", "message": "it was shed, and was not sent again"}
    return Refused(error, retryable=True)


def _may_run(refusal: Refused) -> bool:
    """A deadline comes within range as time passes, and a proxy may have kept a copy."""
    is_open = refusal.code in ("deadline_too_far", "outcome_forgotten")
    return is_open or isinstance(refusal, Unsettled)


def _invites_repeat(action: Json, answer: Answer) -> bool:
    """Whether a caller might sign the action again on this word, and be harmed if it is false."""
    if not is_harmful_twice(action) or is_inadmissible(action):
        return False
    return not _may_run(answer) if isinstance(answer, Refused) else leaves_undone(action, answer)


def _answer_in(receipt: Json) -> Answer:
    if "done" in receipt:
        done: Json = receipt["done"]
        return done
    return Refused(receipt["error"], receipt["error"].get("retryable", False))


def _in_place_of(said: Answer, receipt: Json) -> Answer:
    """The receipt's outcome, in the gateway's words if those are true."""
    true = _answer_in(receipt)
    if isinstance(said, Refused) and isinstance(true, Refused):
        if agree(said.details, true.details):
            return Refused(said.details, true.retryable)
        return true
    return said if agree(said, true) else true
