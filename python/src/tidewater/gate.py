"""A collateral ledger's gate for deposits and redemptions, and the items of a signer's report."""

from collections.abc import Mapping, Sequence
from decimal import Decimal

from . import schema
from .bases import Model
from .values import Json, Number, decimal_text

ITEMS_MAX = 100
"""The most items in one report."""
TEXT_BYTES_MAX = 160
"""The most UTF-8 bytes in a reference, a destination or the account that a depositor named."""

AssetTerms = schema.GateAsset
Backlog = schema.GateBacklog
Books = schema.GateBooks
Debt = schema.GateDebt
Endorsement = schema.Endorsement
Entry = schema.GateEntry
Gate = schema.GateView
ParkedDeposit = schema.ParkedDeposit
Phase = schema.GatePhase
Progress = schema.GateProgress
Purpose = schema.SlotPurpose
Redemption = schema.Redemption
Slot = schema.GateSlot
Terms = schema.GateTerms


class Redeemed(Model):
    id: int
    fee: Decimal


class Attested(Model):
    votes: int
    applied: bool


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
