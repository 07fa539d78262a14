"""A collateral ledger's gate for deposits and redemptions, and the items of a signer's report."""

from collections.abc import Mapping, Sequence
from decimal import Decimal

from .models import Model
from .values import Json, Number, decimal_text

ITEMS_MAX = 100
"""The most items in one report."""
TEXT_BYTES_MAX = 160
"""The most UTF-8 bytes in a reference, a destination or the account that a depositor named."""


class AssetTerms(Model):
    asset: int
    allowance: Decimal
    minimum: Decimal
    fee: Decimal


class Terms(Model):
    signers: list[str]
    threshold: int
    window: int
    assets: list[AssetTerms]


class Phase(Model):
    """`open`, or after a restore `unconfirmed`, `reading`, `spending` and then `recovered`."""

    type: str


class Progress(Model):
    phase: Phase
    restore: int
    cursor: int
    mark: str
    next_slot: int
    deposits: int


class Books(Model):
    """Nothing is redeemed while `reserve` is under `owed`."""

    asset: int
    credited: Decimal
    burned: Decimal
    parked: Decimal
    unpaid: Decimal
    owed: Decimal
    reserve: Decimal
    payable: Decimal | None = None


class Redemption(Model):
    id: int
    owner: str
    asset: int
    amount: Decimal
    to: str

    def to_json(self) -> Json:
        return self.model_dump(exclude=set(self.model_extra or ())) | {
            "amount": decimal_text(self.amount)
        }


class Purpose(Model):
    """`pay` has a `redemption`, `call` has a `call`, and `empty` has neither."""

    type: str
    redemption: Redemption | None = None
    call: str | None = None

    def to_json(self) -> Json:
        paid = {"redemption": self.redemption.to_json()} if self.redemption else {}
        return self.model_dump(include={"type", "call"}, exclude_none=True) | paid


class Endorsement(Model):
    signer: str
    signature: str


class Slot(Model):
    slot: int
    purpose: Purpose
    endorsements: list[Endorsement]


class Gate(Model):
    terms: Terms
    progress: Progress
    books: list[Books]
    slots: list[Slot]
    """What the outside is to pay, in order."""


class ParkedDeposit(Model):
    deposit: int
    asset: int
    amount: Decimal
    to: str
    reference: str
    cause: str


class Debt(Model):
    owner: str
    asset: int
    amount: Decimal


class Backlog(Model):
    queued: list[Redemption]
    parked: list[ParkedDeposit]
    debts: list[Debt]


class Redeemed(Model):
    id: int
    fee: Decimal


class Attested(Model):
    votes: int
    applied: bool


class Entry(Model):
    """One thing that the gate did. `number` is the deposit's number or the redemption's id."""

    kind: str
    owner: str | None
    asset: int
    amount: Decimal
    free: Decimal
    number: int | None
    slot: int | None
    reference: str


def deposit(asset: int, to: str, amount: Number, reference: str) -> Json:
    """Tokens arrived for `to`. Texts are cut to their limit, so no sender can hold up a report."""
    texts = {"to": _cut(to), "reference": _cut(reference)}
    return {"type": "deposit", "asset": asset, "amount": decimal_text(amount), **texts}


def used(slot: Slot, succeeded: bool, reference: str = "") -> Json:
    """The outside has used `slot` for its purpose. It `succeeded` if any tokens due have left."""
    paid = slot.purpose.redemption.to_json() if slot.purpose.redemption else None
    fields = {"redemption": paid, "succeeded": succeeded, "reference": _cut(reference)}
    return {"type": "used", "slot": slot.slot, **fields}


def report(
    gate: Gate,
    upto: int,
    items: Sequence[Json],
    *,
    at_end: bool,
    reserves: Mapping[int, Number] | None = None,
    mark: str = "",
) -> Json:
    """The log from the cursor of `gate` to `upto`. Read the gate first, and then the log.

    `at_end` says that nothing follows, and `reserves` has what is held of each asset at `upto`.
    """
    held = [{"asset": id, "held": decimal_text(it)} for id, it in sorted((reserves or {}).items())]
    span = {"restore": gate.progress.restore, "after": gate.progress.cursor, "upto": upto}
    return {**span, "mark": mark, "at_end": at_end, "items": list(items), "reserves": held}


def _cut(text: str) -> str:
    return text.encode(errors="replace")[:TEXT_BYTES_MAX].decode(errors="ignore")
