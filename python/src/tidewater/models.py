"""What the API answers. Quantities are `Decimal`s, and fields added by a newer server are kept."""

from datetime import timedelta
from decimal import Decimal
from typing import TYPE_CHECKING, Annotated, Literal

from pydantic import BaseModel, BeforeValidator, ConfigDict

from .errors import reading_answer
from .values import Json, microseconds, named_id

if TYPE_CHECKING:
    from . import events

Side = Literal["buy", "sell"]
Span = Annotated[timedelta, BeforeValidator(lambda it: timedelta(microseconds=microseconds(it)))]


class Model(BaseModel):
    model_config = ConfigDict(frozen=True, extra="allow")


class Tagged(Model):
    """One of several cases, whose other fields depend on its `type`."""

    type: str


class BlockInfo(Model):
    number: int
    term: int
    stamp: int
    height: int


class Listed(Model):
    id: int
    """It remembers the name, so it is not signed once a restore has given it to another."""
    name: str

    def model_post_init(self, _: object, /) -> None:
        self.__dict__["id"] = named_id(self.id, self.name)


class Market(Listed):
    tick: Decimal
    lot: Decimal
    initial_margin: Decimal
    maintenance_margin: Decimal
    band: Decimal
    taker_fee: Decimal
    maker_fee: Decimal
    open_interest_cap: Decimal


class Asset(Listed):
    ledger: int
    haircut: Decimal
    conversion_fee: Decimal


class Doubt(Model):
    """Why nothing fills or is seized at a price: `old`, `halted`, `suspect` or `reserve_short`."""

    type: str
    reported: Decimal | None = None
    """The suspect price."""
    backed: Decimal | None = None
    """The share of each unit that a short reserve holds."""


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


class FeeTier(Model):
    """Fees for accounts that have traded `volume`. A negative one is a rebate."""

    volume: Decimal
    taker_fee: Decimal
    maker_fee: Decimal


class Terms(Model):
    settlement_interval: Span
    order_value_min: Decimal


class Listings(Model):
    markets: list[ListedMarket]
    assets: list[ListedAsset]
    next_settlement: int | None = None
    """The stamp from which settlement next seizes what accounts owe."""
    fee_tiers: list[FeeTier] = []
    terms: Json = {}

    @property
    def venue_terms(self) -> Terms:
        with reading_answer():
            return Terms.model_validate(self.terms)


class MarketPrice(Model):
    market: int
    price: Decimal


class AssetPrice(Model):
    asset: int
    price: Decimal


class Priced(Model):
    """A `market` or an `asset`, as `type` says."""

    type: str
    market: int | None = None
    asset: int | None = None


class Bound(Model):
    """What the venue knows of a ledger's height. Its collateral backs new risk while `fresh`."""

    proven: int
    upper: int | None
    fresh: bool


class Level(Model):
    price: Decimal
    size: Decimal


class Book(Model):
    bids: list[Level]
    asks: list[Level]


class Trade(Model):
    id: int | None = None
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
    """The owner's date. Credit stops before it, and a healthy venue frees the lien by then."""
    end: int | None = None
    """When it returns without the venue's consent. With no overtime, that is at its `expiry`."""
    locked: Decimal
    remaining: Decimal
    seized: Decimal
    dropped: Decimal


class Balance(Model):
    asset: int
    free: Decimal


class Holdings(Model):
    balances: list[Balance]
    liens: list[Lien]


class Difference(Model):
    """What a link's repair found the venue to have `booked`, and the ledger `stated`."""

    account: str
    asset: int
    booked: Decimal
    stated: Decimal
    cash: Decimal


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


class Figures(Model):
    """How an account stood just before a breach or a seizure."""

    equity: Decimal
    requirement: Decimal
    debt: Decimal
    credit: Decimal
    cash: Decimal
    cost: Decimal
    unrealised: Decimal
    funding: Decimal
    markets: list[MarketPrice]
    assets: list[AssetPrice]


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


class Trigger(Model):
    type: Literal["stop", "take_profit"]
    mark: Decimal


class Order(Model):
    market: int
    side: Side
    size: Decimal
    kind: OrderKind
    reduce_only: bool
    trigger: Trigger | None = None
    client_id: str | None


class OpenOrder(Model):
    id: int
    order: Order


class Bracket(Model):
    take_profit: Decimal | None
    stop_loss: Decimal | None
    slippage: Decimal


class OrderOptions(Model):
    bracket: Bracket | None
    trail: Decimal | None
    expires_at: int | None
    group: int | None


class OpenOptions(Model):
    order: int
    options: OrderOptions
    entry: int | None
    """If it is a leg of a bracket: the order whose fills it closes."""


class Protection(Model):
    window: Span
    gross_max: Decimal
    net_max: Decimal | None
    freeze: Span | None


class OrderGroup(Model):
    id: int
    cancel_at: int | None
    protection: Protection | None
    frozen: bool


class Fill(Model):
    """One account's side of a trade. `size` and `notional` are negative for a sale."""

    market: int
    kind: str
    trade: int | None = None
    order: int | None
    client_id: str | None = None
    maker: bool
    size: Decimal
    price: Decimal
    notional: Decimal
    fee: Decimal
    """Negative for a rebate."""
    realised: Decimal
    position: Decimal
    cash: Decimal


class CashReason(Model):
    type: str
    market: int | None = None
    """For funding."""


class Volume(Model):
    this_period: Decimal = Decimal(0)
    last_period: Decimal = Decimal(0)


class HeldUnits(Model):
    asset: int
    amount: Decimal


class ChosenMargin(Model):
    market: int
    rate: Decimal


class Preferences(Model):
    initial_margins: list[ChosenMargin] = []
    margin_call: Decimal | None = None
    seize_first: int | None = None

    def initial_margin(self, market: Market) -> Decimal:
        """What new risk needs in a market, which is one over the leverage."""
        chosen = (it.rate for it in self.initial_margins if it.market == market.id)
        return max([market.initial_margin, *chosen])


class Account(Model):
    margin: Margin
    positions: list[Position]
    claims: list[Claim]
    orders: list[OpenOrder]
    fired: list[int] = []
    """The ids of the stops and take-profits that have fired, and are still trying to fill."""
    order_options: list[OpenOptions] = []
    groups: list[OrderGroup] = []
    cancel_at: int | None
    volume: Volume = Volume()
    fee_tier: FeeTier | None = None
    written_down: Decimal = Decimal(0)
    """What write-downs have taken from it, and the insurance fund has not yet repaid."""
    preferences: Preferences = Preferences()
    held: list[HeldUnits] = []
    """What was seized during a reported fall, and comes back unless that fall is confirmed."""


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
    """Until it expires."""
    time_to_end: Span | None = None
    """Until it returns by itself."""
    renew_within: Span | None
    in_flight: InFlight | None


class LedgerRead(Model):
    ledger: int
    name: str
    at: BlockInfo | None
    error: str | None = None
    """Why it was not read. A ledger that is retired and switched off has neither this nor `at`."""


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


class Recorded(Model):
    """Something in a history. One with no `block` of its own comes after every gap."""

    ledger: int = 0
    block: int = 0
    undone: bool = False
    """Whether its ledger was restored to a time before it, so that it no longer counts."""


class HistoryItem(Recorded):
    id: int
    stamp: int
    kind: str
    event: Json

    @property
    def parsed(self) -> "events.Event":
        """`event`, as one of the types in `tidewater.events`."""
        from . import events  # It imports this module.

        with reading_answer():
            return events.parse(self.event)


class PastFill(Fill, Recorded):
    stamp: int


class OrderReport(Recorded):
    """What has become of an order. The `size` of its `order` counts what has filled."""

    id: int
    order: Order
    status: Literal["open", "filled", "cancelled", "unknown"]
    change: str | None
    """Its last `order` event, which says why it was cancelled."""
    filled: Decimal
    notional: Decimal
    fee: Decimal
    placed: int
    updated: int
    partial: bool
    """Whether the history missed some of its life, and so may have missed fills."""


class Candle(Recorded):
    start: int
    open: Decimal
    high: Decimal
    low: Decimal
    close: Decimal
    volume: Decimal
    notional: Decimal
    trades: int


class FundingRate(Recorded):
    """`rate` is for eight hours, and was paid for the time that the market was `open`."""

    stamp: int
    rate: Decimal
    per_contract: Decimal | None
    open: Span | None


class Gap(Model):
    """Blocks that a history lacks: those above `after`, up to `through`."""

    ledger: int
    after: int
    through: int
