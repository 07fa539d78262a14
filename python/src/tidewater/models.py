"""What the API answers. Quantities are `Decimal`s, and fields added by a newer server are kept."""

from datetime import timedelta
from decimal import Decimal
from typing import Annotated, Literal

from pydantic import BaseModel, BeforeValidator, ConfigDict

from .values import Json, microseconds

Side = Literal["buy", "sell"]
Span = Annotated[timedelta, BeforeValidator(lambda it: timedelta(microseconds=microseconds(it)))]


class Model(BaseModel):
    model_config = ConfigDict(frozen=True, extra="allow")


class BlockInfo(Model):
    number: int
    term: int
    stamp: int
    height: int


class Market(Model):
    id: int
    name: str
    tick: Decimal
    lot: Decimal
    initial_margin: Decimal
    maintenance_margin: Decimal
    band: Decimal
    taker_fee: Decimal
    maker_fee: Decimal
    open_interest_cap: Decimal


class Asset(Model):
    id: int
    name: str
    ledger: int
    haircut: Decimal
    conversion_fee: Decimal


class Doubt(Model):
    """Why nothing fills or is seized at a price: it is `old`, `halted` or `suspect`."""

    type: str
    reported: Decimal | None = None
    """The suspect price."""


class ListedMarket(Model):
    market: Market
    mark: Decimal | None
    fresh: bool
    open_interest: Decimal
    funding_rate: Decimal
    status: str = "open"
    """Or `reduce_only`, `halted` or `delisted`."""
    doubt: Doubt | None = None


class ListedAsset(Model):
    asset: Asset
    price: Decimal | None
    fresh: bool
    doubt: Doubt | None = None


class Listings(Model):
    markets: list[ListedMarket]
    assets: list[ListedAsset]
    next_settlement: int | None = None
    """The stamp from which settlement next seizes what accounts owe."""


class Level(Model):
    price: Decimal
    size: Decimal


class Book(Model):
    bids: list[Level]
    asks: list[Level]


class Trade(Model):
    stamp: int
    side: Side
    price: Decimal
    size: Decimal
    kind: str


class Lien(Model):
    id: str
    owner: str
    asset: int
    expiry: int
    locked: Decimal
    remaining: Decimal
    seized: Decimal
    dropped: Decimal


class Balance(Model):
    asset: int
    free: Decimal


class Claim(Model):
    lien: str
    asset: int
    amount: Decimal
    expiry: int
    stage: Literal["pending", "backing", "expiring", "lapsed"]
    credit: Decimal


class Seizure(Model):
    """`amount` of a lien, taken for `value` of cash after the conversion fee."""

    id: int
    lien: str
    asset: int
    amount: Decimal
    value: Decimal
    reason: str


class Released(Decimal):
    """How much a release freed. `seizures` is what it took first, for what the account owed."""

    seizures: list[Seizure]


def seizures_in(done: Json | None) -> list[Seizure]:
    return [Seizure.model_validate(it) for it in (done or {}).get("seizures", [])]


class Margin(Model):
    cash: Decimal
    balance: Decimal
    credit: Decimal
    equity: Decimal
    maintenance: Decimal
    initial: Decimal
    free: Decimal


class Position(Model):
    market: int
    size: Decimal
    cost: Decimal
    unrealised: Decimal
    funding: Decimal
    liquidation_price: Decimal | None


class OrderKind(Model):
    type: str
    price: Decimal | None = None
    slippage: Decimal | None = None


class Order(Model):
    market: int
    side: Side
    size: Decimal
    kind: OrderKind
    reduce_only: bool
    client_id: str | None


class OpenOrder(Model):
    id: int
    order: Order


class Account(Model):
    margin: Margin
    positions: list[Position]
    claims: list[Claim]
    orders: list[OpenOrder]
    fired: list[int] = []
    """The ids of the stops and take-profits that have fired, and are still trying to fill."""
    cancel_at: int | None
    written_down: Decimal = Decimal(0)
    """What write-downs have taken from it, and the insurance fund has not yet repaid."""


class Refusal(Model):
    code: str
    message: str = ""
    retryable: bool = False
    """Whether the same instruction may succeed later."""


class Result(Model):
    """What one instruction did."""

    type: Literal["placed", "cancelled", "refused"]
    order: int | None = None
    filled: Decimal = Decimal(0)
    notional: Decimal = Decimal(0)
    open: Decimal = Decimal(0)
    orders: int = 0
    """How many were cancelled."""
    refusal: Refusal | None = None


class Payout(Model):
    id: int
    asset: int
    amount: Decimal
    value: Decimal
    cut: Decimal


class Preview(Model):
    before: Account
    after: Account
    done: Json | None
    refusal: Refusal | None

    @property
    def seizures(self) -> list[Seizure]:
        """What a release would take first, for what the account owes."""
        return seizures_in(self.done)


class InFlight(Model):
    seizing: Decimal
    locking: Decimal
    releasing: Decimal
    extension: bool


class PayoutInFlight(Model):
    id: int
    asset: int
    amount: Decimal


class LienWhereabouts(Model):
    """One lien as both ledgers see it. What a ledger has not said is `None`."""

    id: str
    asset: int
    lien: Lien | None
    claim: Claim | None
    link_fresh: bool | None
    time_left: Span | None
    renew_within: Span | None
    in_flight: InFlight | None


class LedgerRead(Model):
    ledger: int
    name: str
    at: BlockInfo | None


class Keeper(Model):
    """A key that may renew one asset's liens to `lien_life_max`, and lock `budget` more of it."""

    asset: int
    key: str
    until: int
    lien_life_max: Span
    budget: Decimal


class AssetTotals(Model):
    """A sum is `None` if the ledger that knows it did not answer."""

    asset: int
    liens: int
    free: Decimal | None
    locked: Decimal | None
    claimed: Decimal | None
    credit: Decimal | None


class Collateral(Model):
    margin: Margin | None
    ledgers: list[LedgerRead]
    free: list[Balance]
    liens: list[LienWhereabouts]
    payouts: list[PayoutInFlight]
    keepers: list[Keeper] = []
    totals: list[AssetTotals] = []


class HistoryItem(Model):
    id: int
    ledger: int
    block: int
    stamp: int
    kind: str
    event: Json
    undone: bool = False
    """Whether its ledger was restored to a time before it, so that it no longer counts."""


class Gap(Model):
    """Blocks that a history lacks: those above `after`, up to `through`."""

    ledger: int
    after: int
    through: int
