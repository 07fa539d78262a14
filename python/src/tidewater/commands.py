"""Signs commands, and sends each until it has a result.

A command's deadline counts from `called`, the `time.monotonic()` of the user's call, so whatever
that call had to read first cannot make the command run late.
"""

import secrets
import time

from .clocks import Clocks
from .directory import Directory
from .errors import OutcomeUnknown, Refused, Unreachable
from .keys import SecretKey
from .transport import Transport, Unsettled, read_json
from .values import Json, microseconds

REPORT_LIFE_MAX = microseconds("2s")
"""The venue ages a price from the block that it lands in, so a report must not outwait a stall."""
FOR_NO_ACCOUNT = ("mint", "report")
PAYMENTS = ("transfer", "payout", "fund_pool", "mint")
"""A gateway that passed one of these on and called it refused would have its client pay twice."""


class Commands:
    def __init__(
        self,
        transport: Transport,
        directory: Directory,
        clocks: Clocks,
        key: SecretKey | None,
        account: str | None,
        deadline: int,
    ) -> None:
        self._transport, self._directory, self._clocks = transport, directory, clocks
        self._key, self._deadline = key, deadline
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
        return self._key.sign(command, clock.identities)

    async def execute(self, ledger: int, action: Json, called: float) -> Json:
        signed = await self.sign(ledger, action, called)
        # The ledger could no longer say whether a command that is this late had run.
        if (waited := time.monotonic() - called) * 1e6 > self._life_of(action):
            message = f"it was not sent, since the call had already waited {waited:.1f} s"
            raise Refused({"code": "deadline_passed", "message": message}, retryable=True)
        return await self.settle(signed, is_only_copy=True)

    async def settle(self, signed: Json, is_only_copy: bool) -> Json:
        try:
            answer = await self._transport.call(
                "/v1/commands",
                lambda _, response: read_json(response, "done"),
                signed,
                is_first=is_only_copy,
                confirms_refusal=signed["command"]["action"]["type"] in PAYMENTS,
            )
            done: Json = answer["done"]
            return done
        except Unreachable as error:
            raise OutcomeUnknown(signed, error) from error
        except Refused as refusal:
            if refusal.code.startswith("deadline"):
                self._clocks.forget()
            # A deadline comes within range as time passes, and a proxy may have kept a copy.
            may_run = refusal.code in ("deadline_too_far", "outcome_forgotten")
            if may_run or isinstance(refusal, Unsettled):
                raise OutcomeUnknown(signed, refusal) from refusal
            raise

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
