"""Signs commands, has them sent in the order of their calls, and checks what comes back.

A command's deadline counts from the start of the user's call, so whatever that call had to read
first cannot make the command run late.
"""

import asyncio
import time
from collections import defaultdict
from contextlib import suppress
from copy import deepcopy
from functools import partial

from .actions import check_destination, only_cancels, opens_risk
from .barriers import Barriers, new_request
from .calls import Call, CallOrder
from .clocks import Clocks
from .directory import Directory
from .encoding import EncodedCommand, signing_bytes
from .errors import OutcomeUnknown, Refused, TidewaterError, unsent
from .loops import PerLoop
from .outbox import NotResent, Outbox
from .outcomes import Outcomes, may_run
from .reads import Reads
from .reports import REPORT_TYPES, Reports, warn_of_skipped
from .results import Answer
from .saved import saved_fields
from .signers import OutsideSigner, Signer
from .sockets import Sockets
from .sub_accounts import is_parent, on_behalf_of
from .timelines import Timelines
from .transport import ATTEMPT_SECONDS, Transport
from .trust import Trust
from .uptime import uptime
from .values import Json, microseconds

REPORT_LIFE_MAX = microseconds("2s")
"""A report that has waited longer would replace a newer one, and version 3 would call it new."""
LONG_TRADE_INSTRUCTIONS = 20
"""One such trade is signed in each turn of the loop, so that the earlier ones leave meanwhile."""
AFTER_A_RESTORE = ("outcome_forgotten", "deadline_passed", "not_activated")
"""What a command may get if it names an earlier timeline."""
FOR_NO_ACCOUNT = ("mint", "attest", "endorse", *REPORT_TYPES)


class Commands:
    def __init__(
        self,
        transport: Transport,
        sockets: Sockets,
        directory: Directory,
        clocks: Clocks,
        trust: Trust,
        reads: Reads,
        key: Signer | None,
        account: str | None,
        deadline: int,
        order_deadline: int,
    ) -> None:
        self._timelines = Timelines(reads)
        self._trust, self._outcomes = trust, Outcomes(transport, trust, reads)
        self.reports = Reports(reads, directory)
        self.order = CallOrder()
        outbox = partial(Outbox, transport, sockets, signed_results=not trust.trusts_gateway)
        self._outboxes = PerLoop(lambda: defaultdict[int, Outbox](outbox))
        self._turnstiles = PerLoop(asyncio.Lock)
        self._barriers = PerLoop(lambda: Barriers(transport))
        self._transport, self._directory, self._clocks = transport, directory, clocks
        self._key, self._deadline, self._order_deadline = key, deadline, order_deadline
        is_own = account is None or (key is not None and account.lower() == key.public)
        self.principal = None if is_own else account
        """The account that the key acts for, unless that is its own."""
        self.child = account if key and account and is_parent(key.public, account) else None
        """The same, if it is the key's sub-account."""

    async def sign(self, ledger: int, action: Json, called: float) -> Json:
        return _plain(await self._sign(ledger, action, called, None))

    async def draft(self, ledger: int, action: Json, life: int) -> Json:
        if (signer := self._key.public if self._key else self.principal) is None:
            raise ValueError("give the client a `key`, or the `account` that will sign")
        if self.child:
            action = on_behalf_of(self.child, action)
        elif self._key:
            self._check_account(action)
        check_destination(action)
        fields = await saved_fields(self._timelines, ledger, action := deepcopy(action), life)
        await self._directory.check_action(ledger, action)
        header = {
            "deployment": await self._trust.deployment_id(),
            "ledger": ledger,
            "signer": signer,
        }
        # An action that cannot be encoded is refused now, and not a day later.
        signing_bytes(command := header | fields | {"action": action})
        return command

    async def _sign(self, ledger: int, action: Json, called: float, number: int | None) -> Json:
        if self._key is None:
            raise ValueError("this client has no key, so it can only read")
        if self.child:
            action = on_behalf_of(self.child, action)
        else:
            self._check_account(action)
        if is_plain_report := action.get("type") == "report":
            action = await self.reports.checked(ledger, action)
        check_destination(action)
        self._timelines.prepare(ledger, action)
        await self._directory.check_action(ledger, action)
        deployment, clock = await self._trust.deployment_id(), await self._clocks.of(ledger)
        deadline = clock.stamp_at(called) + self._life_of(action)
        command = {
            "deployment": deployment,
            "ledger": ledger,
            "signer": self._key.public,
            "request": await self._timelines.named_in(new_request(number), ledger, action),
            "deadline": deadline,
            "action": action,
        }
        if is_plain_report:
            command = await self.reports.timed(command, called)
        if not isinstance(self._key, OutsideSigner):
            return self._key.sign(EncodedCommand(command))
        if (left := called + self._life_of(action) / 1e6 - uptime()) <= 0:
            raise unsent("deadline_passed", "its deadline passed before it could be signed")
        # The caller may change its own action while the signer works.
        return await self._key.sign(EncodedCommand(deepcopy(command)), left)

    async def execute(self, ledger: int, action: Json, call: Call | None) -> Json:
        with self.order.place(ledger, call) as call:
            call.opens_risk = _opens_risk(action)
            expires = call.began + self._life_of(action) / 1e6
            await self.order.route(call, ledger, expires)
            if len(action.get("instructions") or ()) >= LONG_TRADE_INSTRUCTIONS:
                async with self._turnstiles.get():
                    await asyncio.sleep(0)
            gateway, asked = self._transport.url, uptime()
            number = call.number if action.get("type") == "trade" else None
            signed = await self._sign(ledger, action, call.began, number)
            if uptime() - asked > expires - call.began:
                self._transport.leave(gateway)
            call.only_cancels = only_cancels(action)
            await call.turn(expires)
        # Nothing is awaited from here until the command is in the outbox, which keeps its place.
        try:
            return await self._settle(signed, expires, number)
        except OutcomeUnknown as unknown:
            left = self._clocks.most_left(signed["command"]["deadline"], expires)
            unknown.runs_until = time.monotonic() + left
            raise

    async def turn(self, call: Call) -> None:
        """Waits for the calls before one that will send many commands."""
        await call.turn(call.began + self._deadline / 1e6)

    async def resend(self, signed: Json) -> Json:
        """An earlier copy may have run, so even a failure to send this one settles nothing."""
        with self.order.place(ledger := signed["command"]["ledger"]) as call:
            waits_until = call.began + self._deadline / 1e6
            try:
                await self.order.route(call, ledger, waits_until)
                await self._trust.file()
                await call.turn(waits_until)
            except TidewaterError as error:
                raise OutcomeUnknown(_plain(signed), error) from error
        return await self._settle(signed, None)

    async def _settle(self, signed: Json, expires: float | None, number: int | None = None) -> Json:
        """`expires` is the `uptime()` of a new command's deadline. A resend has none."""
        try:
            answer = await self._send(signed, expires, number)
        except Exception as error:
            raise OutcomeUnknown(_plain(signed), error) from error
        if isinstance(answer, Refused):
            if answer.code.startswith("deadline"):
                self._clocks.forget()
            if answer.code in AFTER_A_RESTORE:
                self._timelines.doubt(signed["command"]["ledger"])
            if may_run(answer):
                raise OutcomeUnknown(_plain(signed), answer) from answer
            raise answer
        if signed["command"]["action"]["type"] == "timed_report":
            warn_of_skipped(answer)
        return answer

    async def _send(self, signed: Json, expires: float | None, number: int | None) -> Answer:
        """Only what this returns is an answer. What it raises may be the refusal of some read."""
        command, is_trusted = signed["command"], self._trust.trusts_gateway
        gives_up = uptime() + self._transport.patience + ATTEMPT_SECONDS
        self._outcomes.prepare(command["ledger"])
        barriers = self._barriers.get()
        # Why every copy was turned away says more than that the command then expired.
        turned_away: Refused | None
        try:
            outbox, life = self._outboxes.get()[command["ledger"]], self._life_of(command["action"])
            with barriers.sparing(command["action"], number):
                said = await outbox.send(signed, expires, life / 1e6)
        except Refused as never_sent:
            return never_sent
        except NotResent as dropped:
            if (was_shed := dropped.was_shed) and is_trusted:
                return _shed()
            turned_away = _shed() if was_shed else None
        else:
            claim = None if is_trusted or said.envelope else said.answer
            # A copy of a command that is too new could run after an activation.
            if not isinstance(claim, Refused) or claim.code != "not_activated":
                return await self._outcomes.confirm(signed, said)
            was_shed, turned_away = False, Refused(claim.details)
        # A gateway still has the bytes, so only the ledger can say that they will never run.
        # An outside signer is never asked for a barrier, since its user did not call for one.
        key = None if isinstance(self._key, OutsideSigner) else self._key
        bar = partial(barriers.bar, command, number, key) if key and number is not None else None
        answer = await self._outcomes.watch(command, was_shed, bar, expires or 0.0, gives_up)
        if answer is None:
            return _shed()
        is_late = isinstance(answer, Refused) and answer.code == "deadline_passed"
        return turned_away if turned_away and is_late else answer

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


def _plain(signed: Json) -> Json:
    """A copy that its user may change."""
    return signed | {"command": dict(signed["command"])}


def _opens_risk(action: Json) -> bool:
    # Signing says what is wrong with an action that is malformed.
    with suppress(AttributeError, LookupError, TypeError):
        return opens_risk(action)
    return False


def _shed() -> Refused:
    error = {"code": "overloaded", "message": "it was shed, and was not sent again"}
    return Refused(error, retryable=True)
