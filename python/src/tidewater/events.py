"""Events as types, for `match`. Each class is named after its `type` in the API."""

from decimal import Decimal

from pydantic.alias_generators import to_snake

from . import gate, models
from .models import Model, Side
from .values import Json


class Event(Model):
    """Any event. One that this version does not know is left as this, with its fields untyped."""

    type: str

    def __init_subclass__(cls) -> None:
        _CLASSES[to_snake(cls.__name__)] = cls


_CLASSES: dict[str, type[Event]] = {}


def parse(event: Json) -> Event:
    return _CLASSES.get(event["type"], Event).model_validate(event)


# Markets and prices


class Level(Event):
    """The book now has `size` at this price. A size of zero removes the level."""

    market: int
    side: Side
    price: Decimal
    size: Decimal


class Trade(Event):
    """`side` is the taker's."""

    id: int | None = None
    market: int
    side: Side
    price: Decimal
    size: Decimal
    kind: str


class Prices(Event):
    markets: list[models.MarketPrice]
    assets: list[models.AssetPrice]


class Funding(Event):
    """Each long contract pays `per_contract`. `rate` is for eight hours."""

    market: int
    rate: Decimal
    per_contract: Decimal | None = None
    open: models.Span | None = None


class Doubt(Event):
    of: models.Priced
    doubt: models.Doubt | None


class PriceHeldBack(Event):
    of: models.Priced
    reported: Decimal | None


class Paused(Event):
    pause: str | None


# An account at the venue


class AccountEvent(Event):
    account: str


class Order(AccountEvent):
    """An open order changed. It is gone when its size is zero."""

    order: models.OpenOrder
    change: str


class OrdersVoided(AccountEvent):
    """The orders in one market, or in all, can no longer fill. Each has an `Order` event later."""

    market: int | None
    change: str


class BracketLeg(AccountEvent):
    """`order`, which the next event opens, closes what the fills of `entry` open."""

    order: int
    entry: int


class GroupCancelled(AccountEvent):
    """The group's orders can no longer fill. Each stays open until its own `Order` event."""

    group: int
    change: str


class GroupProtected(AccountEvent):
    group: int
    protection: models.Protection | None


class Fill(AccountEvent):
    fill: models.Fill


class Cash(AccountEvent):
    reason: models.CashReason
    change: Decimal
    cash: Decimal


class Claim(AccountEvent):
    claim: models.Claim
    change: str
    amount: Decimal


class LockReturned(AccountEvent):
    claim: models.Claim
    amount: Decimal
    cause: str


class Breach(AccountEvent):
    figures: models.Figures | None = None


class Bankruptcy(AccountEvent):
    shortfall: Decimal
    anchors: list[models.MarketPrice]


class Seizure(AccountEvent):
    seizure: models.Seizure
    figures: models.Figures | None = None


class SeizureSettled(AccountEvent):
    seizure: models.Seizure
    executed: bool


class MarginCall(AccountEvent):
    """Equity is under the chosen `level` times maintenance margin."""

    level: Decimal
    equity: Decimal
    maintenance: Decimal


class Preferred(AccountEvent):
    preference: Json


class HeldSettled(AccountEvent):
    """The price of a held seizure's units is known. A `Payout` follows for any returned."""

    seizure: int
    asset: int
    kept: Decimal
    returned: Decimal


class Payout(AccountEvent):
    payout: models.Payout


# An owner on a collateral ledger


class Balance(Event):
    owner: str
    asset: int
    free: Decimal


class Lien(Event):
    lien: models.Lien
    change: str
    amount: Decimal


class Transfer(Event):
    """`kind` says whether free funds were minted, received, sent or given to the pool."""

    owner: str
    asset: int
    kind: models.Tagged
    amount: Decimal
    free: Decimal


class Gate(Event):
    """A deposit, a redemption, or what became of one."""

    entry: gate.Entry


class Paid(Event):
    payout: int
    to: str
    asset: int
    amount: Decimal


class ReleaseRefused(Event):
    owner: str
    lien: str
    refusal: models.Refusal


# Links and their repair


class Bound(Event):
    ledger: int
    bound: models.Bound


class Frozen(Event):
    peer: int


class Restated(Event):
    ledger: int


class Difference(Event):
    ledger: int
    difference: models.Difference


class PayoutResent(Event):
    payout: int
    to: str
    asset: int
    amount: Decimal
