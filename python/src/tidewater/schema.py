"""What the API answers."""

# Generated from /openapi.json by `python/generate.py`. Do not edit.

from decimal import Decimal
from typing import Literal

from .bases import (
    HasEvent,
    HasMargins,
    HasSeizures,
    HasTerms,
    Listed,
    Model,
    Recorded,
    Refusal,
    SentAgain,
    Side,
    Span,
)
from .values import Json


class Claim(Model):
    """What the venue may still seize of a lien."""

    amount: Decimal
    asset: int
    credit: Decimal
    """What it counts for at this block's prices."""
    expiry: int
    lien: str
    stage: Literal["pending", "backing", "expiring", "lapsed"]


class FeeTier(Model):
    """Lower fees for accounts that have traded `volume`. A market's own fee applies if it is
    lower."""

    maker_fee: Decimal
    """Negative for a rebate, which is never more than the fee that the fill's taker pays."""
    taker_fee: Decimal
    volume: Decimal


class Protection(Model):
    """Market maker protection. A group is cancelled and frozen by the fill that reaches a limit."""

    freeze: Span | None = None
    """How long the group then refuses orders. Without this, it does until it is protected again."""
    gross_max: Decimal
    """The limit on the value bought plus the value sold, in all markets."""
    net_max: Decimal | None = None
    """The limit on the difference between the two."""
    window: Span
    """How long its resting orders' fills are added up, from the first."""


class OrderGroup(Model):
    """One of an account's groups of orders."""

    cancel_at: int | None = None
    """When its dead-man's switch fires."""
    frozen: bool
    """Whether its protection has tripped, and it still refuses orders."""
    id: int
    protection: Protection | None = None


class HeldUnits(Model):
    """All that the venue holds of one asset for an owner."""

    amount: Decimal
    asset: int


class Margin(Model):
    balance: Decimal
    """Cash, unrealised result and unpaid funding. When negative, it is what the account owes."""
    cash: Decimal
    credit: Decimal
    equity: Decimal
    """Credit + balance, less unconfirmed seizures on liens that may have expired. The account is in
    breach when this is below `maintenance`, counting those whose liens are only in overtime."""
    free: Decimal
    """What is left for new risk."""
    initial: Decimal
    """What positions and resting orders need."""
    maintenance: Decimal


class Bracket(Model):
    """The marks at which to close what an entry opens. Each makes a leg: a held, reduce-only market
    order."""

    slippage: Decimal
    """How much worse than the mark a leg may fill."""
    stop_loss: Decimal | None = None
    take_profit: Decimal | None = None


class OrderOptions(Model):
    """The options of an order, beyond those that every version has."""

    bracket: Bracket | None = None
    expires_at: int | None = None
    """From this time by the venue's clock, the order cannot fill."""
    group: int | None = None
    trail: Decimal | None = None
    """Makes a market order a stop that follows the best mark since it was placed, at this share of
    it."""


class OpenOptions(Model):
    """The options of one open order."""

    entry: int | None = None
    """If it is a leg of a bracket: the order whose fills it closes."""
    options: OrderOptions
    order: int


class OrderKind(Model):
    """How an order meets the book."""

    price: Decimal | None = None
    slippage: Decimal | None = None
    type: str


class Trigger(Model):
    """The mark that releases a held order."""

    mark: Decimal
    type: Literal["stop", "take_profit"]


class NewOrder(Model):
    """An order to place."""

    client_id: str | None = None
    kind: OrderKind
    market: int
    reduce_only: bool = False
    """Never let this order grow or flip the position."""
    side: Side
    size: Decimal
    trigger: Trigger | None = None
    """Hold the order back until the mark reaches a level."""


class OpenOrder(Model):
    """An order on the book, or held for its trigger."""

    id: int
    order: NewOrder
    """What was asked for, with `size` being what is left."""


class Position(Model):
    cost: Decimal
    """What the position cost, negative for a short."""
    funding: Decimal
    """Funding that has accrued to the account and is not yet in its cash."""
    liquidation_price: Decimal | None = None
    """The mark at which the account would be in breach, if nothing else moved."""
    market: int
    size: Decimal
    unrealised: Decimal


class ChosenMargin(Model):
    """The initial margin that an account has chosen for a market. The market's own applies if it is
    higher."""

    market: int
    rate: Decimal


class Preferences(HasMargins):
    """All of an account's choices. They end when it holds and owes nothing."""

    initial_margins: list[ChosenMargin] = []
    """In order of market."""
    margin_call: Decimal | None = None
    seize_first: int | None = None


class Volume(Model):
    """The value that an account's orders have traded. The larger of the two decides its tier."""

    last_period: Decimal = Decimal(0)
    this_period: Decimal = Decimal(0)


class Account(Model):
    """An account at the venue. One that has never been used is empty."""

    agents: list[Json] = []
    cancel_at: int | None = None
    """When the dead-man's switch fires."""
    claims: list[Claim]
    fee_tier: FeeTier | None = None
    """The best tier that `volume` has earned."""
    fired: list[int] = []
    """Those of `orders` whose trigger has fired, and which are still trying to fill."""
    groups: list[OrderGroup] = []
    """The groups that have orders, a switch or protection."""
    held: list[HeldUnits] = []
    """What was seized during a reported fall, and goes back to it unless that fall is confirmed."""
    margin: Margin
    order_options: list[OpenOptions] = []
    """The options of those `orders` that have any, or that are legs of a bracket."""
    orders: list[OpenOrder]
    positions: list[Position]
    preferences: Preferences = Preferences()
    seizures: list[Json] = []
    """Seizures whose result has not arrived."""
    volume: Volume = Volume()
    written_down: Decimal = Decimal(0)
    """What write-downs have taken from it, and the fund has not yet repaid."""


class Affected(Model):
    account: str
    bankrupt: bool
    breached: bool
    closed: Decimal
    """The value of its positions that were closed by force, and the fees for that."""
    deleveraged: Decimal
    """The value of its positions that were closed against another account's."""
    equity_after: Decimal
    equity_before: Decimal
    fees: Decimal
    seized: Decimal
    """The debt that seizures of its collateral paid."""
    written_down: Decimal


class Asset(Listed):
    """A collateral asset's terms."""

    conversion_fee: Decimal
    """The share of its value that a seizure keeps for the cost of selling it."""
    haircut: Decimal
    """The share of its value that gives no credit."""
    id: int
    issuer: str | None = None
    """The key that may mint it."""
    ledger: int
    """The one ledger that is trusted for this asset."""
    name: str


class AssetPrice(Model):
    asset: int
    price: Decimal


class AssetTotals(Model):
    """A sum is `None` if the ledger that knows it did not answer."""

    asset: int
    claimed: Decimal | None = None
    credit: Decimal | None = None
    free: Decimal | None = None
    liens: int
    locked: Decimal | None = None


class Balance(Model):
    asset: int
    free: Decimal


class BlockInfo(Model):
    """Which block something was read at or happened in."""

    height: int
    number: int
    stamp: int
    term: int


class Level(Model):
    price: Decimal
    size: Decimal


class Book(Model):
    """Best prices first."""

    asks: list[Level]
    bids: list[Level]


class Bound(Model):
    """What the venue knows of a collateral ledger's height at one block."""

    fresh: bool
    """Whether seizures are known to be getting through."""
    proven: int
    """A height that the ledger has reached, with all that it had sent by then applied here."""
    upper: int | None = None
    """A height that it cannot have passed. `None` until the link has had a fresh echo. After an
    outage that nothing measured, it is past every expiry until the next echo."""


class Calculation(Model):
    """One line of arithmetic. `result` is in dollars, unless `what` names units."""

    result: Decimal
    what: str
    working: str


class Candle(Recorded):
    """One interval's trades in one market, or its marks, which have no volume."""

    close: Decimal
    high: Decimal
    low: Decimal
    notional: Decimal
    """What they cost."""
    open: Decimal
    start: int
    trades: int
    volume: Decimal
    """Contracts traded."""


class Cap(Model):
    cap: Decimal
    kind: Literal["supply", "outflow", "open_interest", "fund_risk"]
    name: str | None = None
    """The market or asset, or none for the fund's cap on all markets."""
    share: Decimal
    """`used` ÷ `cap`, and 1 for a cap of nothing."""
    used: Decimal
    """In the unit that `kind` gives."""


class CashReason(Model):
    amount: Decimal | None = None
    asset: int | None = None
    market: int | None = None
    payout: int | None = None
    seizure: int | None = None
    type: str


class Difference(Model):
    """The venue had `booked` units where a statement has `stated`. That adds `cash` to
    `account`."""

    account: str
    asset: int
    booked: Decimal
    cash: Decimal
    stated: Decimal
    subject: Json | None = None


class Doubt(Model):
    """Why nothing fills, is seized or is paid out at a price."""

    backed: Decimal | None = None
    reported: Decimal | None = None
    type: str


class Endorsement(Model):
    """A signer's signature for the outside. The ledger does not check it."""

    signature: str
    signer: str


class Entry(HasEvent):
    """One event, and the block that it happened in."""

    block: int = 0
    event: Json
    id: int
    kind: str
    ledger: int = 0
    stamp: int
    undone: bool = False
    """Whether its block was lost when the ledger was restored from a backup."""


class Seizure(Model):
    """`amount` of a lien, taken for `value` of cash."""

    amount: Decimal
    asset: int
    id: int
    lien: str
    reason: str
    value: Decimal


class Explanation(Model):
    block: int
    """The venue's block."""
    executed: bool | None = None
    """Whether the seizure reached its lien in time, once that is known."""
    figures: Json | None = None
    seizure: Seizure | None = None
    """`None` for a breach."""
    stamp: int
    steps: list[Calculation]
    summary: list[str]
    """What happened and why, a sentence at a time."""


class MarketPrice(Model):
    market: int
    price: Decimal


class Figures(Model):
    """How an account stood just before a breach or a seizure. Version 1 of the rules recorded none.
    The totals cover the whole account, even where a list is cut short."""

    assets: list[AssetPrice]
    cash: Decimal
    cost: Decimal
    """What its positions cost. Shorts count as negative."""
    credit: Decimal
    debt: Decimal
    """What it owed: its balance, if that was negative."""
    equity: Decimal
    """Credit + balance, less unconfirmed seizures on liens that may have expired."""
    funding: Decimal
    """Funding that had accrued to it and was not yet in its cash."""
    markets: list[MarketPrice]
    requirement: Decimal
    """The maintenance margin that its positions needed."""
    unrealised: Decimal
    """Their value at the marks, less `cost`."""


class Fill(Model):
    """One account's side of a trade."""

    cash: Decimal
    """The account's cash afterwards."""
    client_id: str | None = None
    fee: Decimal
    """Goes from cash to the fund. A maker's rebate is negative."""
    kind: str
    maker: bool
    market: int
    notional: Decimal
    """What `size` cost, exactly, with the same sign."""
    order: int | None = None
    position: Decimal
    """The position afterwards."""
    price: Decimal
    realised: Decimal
    """Goes to cash, for the part of the position that this closed."""
    size: Decimal
    """Positive for a purchase, and negative for a sale."""
    trade: int | None = None
    """`None` under version 1 of the rules."""


class PriceMove(Model):
    after: Decimal | None = None
    before: Decimal | None = None
    doubt: Doubt | None = None
    name: str


class Seized(Model):
    """What was seized of one asset."""

    amount: Decimal
    asset: str
    late: Decimal
    """How much of `amount` reached its lien only after that had expired."""
    value: Decimal
    """The debt that it paid."""


class Forecast(Model):
    accounts: list[Affected]
    affected: int
    """How many accounts were affected in any way, of which `accounts` lists the worst."""
    at: BlockInfo
    """The block that it starts from."""
    bankrupt: int
    breached: int
    """How many accounts fell into breach."""
    closed: Decimal
    """The value of the positions closed by force, and how much of that the fund took over."""
    deficit_highest: Decimal
    """The largest deficit just before a dark ledger is back, or at the end. Payouts are cut by
    it."""
    deleveraged: int
    """How many had profitable positions closed against those."""
    fund_after: Decimal
    fund_before: Decimal
    """The insurance fund's value."""
    fund_lowest: Decimal
    lasted: Span
    """How much of the venue's time it covers."""
    liquidated: int
    """How many had positions closed by force, and how many of those were bankrupt."""
    prices: list[PriceMove]
    """The prices that moved, or ended in doubt."""
    seized: list[Seized]
    stale_links: list[str]
    """The ledgers whose links were not fresh at the start, and so stayed dark."""
    still_in_breach: int
    """How many are still in breach at the end, waiting for the book or for a price."""
    taken_over: Decimal
    written_down: Decimal
    """What write-downs took from traders' gains."""


class FundingRate(Recorded):
    """One charge of funding in a market."""

    block: int = 0
    open: Span | None = None
    """How long the market had been open since the charge before. Nor did it record this."""
    per_contract: Decimal | None = None
    """What each long contract paid. Version 1 of the rules did not record it."""
    rate: Decimal
    """For eight hours. Longs pay when it is positive."""
    stamp: int
    undone: bool = False
    """Whether its block was lost when the venue was restored from a backup."""


class GateAsset(Model):
    allowance: Decimal
    """A deposit is parked if it would take the supply and the unpaid redemptions past this."""
    asset: int
    fee: Decimal
    """What each redemption costs on top of its amount. It is not refunded."""
    minimum: Decimal
    """A smaller deposit is parked, and a smaller redemption is refused."""


class GateDebt(Model):
    """What the outside paid `owner` in blocks that a restore lost, and the gate could not burn."""

    amount: Decimal
    asset: int
    owner: str


class ParkedDeposit(Model):
    """Tokens that arrived and could not be credited. Operators assign them."""

    amount: Decimal
    """What has not been assigned yet."""
    asset: int
    cause: str
    deposit: int
    """The deposit's number. Dust, and deposits that found the list full, are together under 0."""
    reference: str
    to: str


class Redemption(SentAgain):
    """Units that were burned, for the outside to pay to `to`."""

    amount: Decimal
    asset: int
    id: int
    """Never reused, even after a restore."""
    owner: str
    to: str


class GateBacklog(Model):
    """What waits at a gate."""

    debts: list[GateDebt]
    parked: list[ParkedDeposit]
    queued: list[Redemption]
    """The redemptions that have no slot yet, oldest first."""


class GateBooks(Model):
    """One asset's totals at the gate."""

    asset: int
    burned: Decimal
    credited: Decimal
    """The units that the gate has ever minted and burned. They wrap around at 2⁶⁴ millionths."""
    owed: Decimal
    """The supply, with what is parked and unpaid."""
    parked: Decimal
    payable: Decimal | None = None
    reserve: Decimal
    """What the outside holds, going by the reports. While it is under `owed`, nothing is
    redeemed."""
    unpaid: Decimal
    """Redemptions that the outside has not been reported to have paid."""


class GateEntry(Model):
    """One thing that the gate did with `amount` of an asset."""

    amount: Decimal
    asset: int
    free: Decimal
    """The owner's free balance afterwards."""
    kind: str
    number: int | None = None
    """The deposit's number or the redemption's id, if it is about one."""
    owner: str | None = None
    reference: str
    """The outside's reference. Until a redemption has one, this is its destination."""
    slot: int | None = None


class GatePhase(Model):
    """Where a gate is in its recovery from a restore."""

    type: str
    until: int | None = None


class GateProgress(Model):
    """How far a gate has followed the outside."""

    cursor: int
    deposits: int
    """How many deposits have been reported. They are numbered from 1."""
    mark: str
    next_slot: int
    """The first slot that has not been reported as used."""
    phase: GatePhase
    restore: int
    """The stamp of the ledger's last restore, or 0."""


class SlotPurpose(SentAgain):
    """What the outside is to use a slot for."""

    call: str | None = None
    redemption: Redemption | None = None
    type: str


class GateSlot(Model):
    endorsements: list[Endorsement]
    purpose: SlotPurpose
    slot: int


class GateTerms(Model):
    """What a ledger's operators decide about its gate."""

    assets: list[GateAsset]
    """In order of id. These refuse `mint`, and none can be taken out again."""
    fees_to: str | None = None
    """Who gets the fees. It is needed if any asset has one."""
    first_slot: int | None = None
    """The outside's next slot when the gate was first set. It never changes."""
    signers: list[str]
    threshold: int
    """How many signers must send the same report. It is more than half of them."""
    window: int
    """How many slots may be issued past the last that was reported as used. It never changes."""


class GateView(Model):
    books: list[GateBooks]
    calls: list[str] = []
    """The calls that wait for a slot."""
    digest: str
    """A running hash of every deposit and used slot that it has taken."""
    heard: list[Json]
    """In the order of the terms' signers."""
    progress: GateProgress
    slots: list[GateSlot]
    """From `next_slot` on, in order."""
    terms: GateTerms
    votes: list[Json] = []
    """The reports that wait for more signers."""


class Lien(Model):
    """Collateral locked for the venue. `locked` = `remaining` + `seized` + `dropped`, while it
    lives."""

    asset: int
    dropped: Decimal
    end: int | None = None
    """When it returns without the venue's consent. Until then it can be seized, released or
    extended. A lien with no overtime has none, and ends at its expiry."""
    expiry: int
    """The owner's date. Credit stops before it, and a healthy venue frees the lien by then."""
    id: str
    locked: Decimal
    owner: str
    remaining: Decimal
    seized: Decimal


class Holdings(Model):
    balances: list[Balance]
    keepers: list[Json] = []
    liens: list[Lien]


class InFlight(Model):
    """What one ledger has done to a lien and the other has not yet confirmed."""

    extension: bool
    """Whether a later expiry is on its way to the venue."""
    locking: Decimal
    """Locked, and on its way to the venue."""
    releasing: Decimal
    """Released by the venue, and on its way back."""
    seizing: Decimal
    """Seized by the venue, with no result yet."""


class InstructionResult(Model):
    """What one instruction did."""

    filled: Decimal = Decimal(0)
    notional: Decimal = Decimal(0)
    open: Decimal = Decimal(0)
    order: int | None = None
    orders: int = 0
    refusal: Refusal | None = None
    type: Literal["placed", "cancelled", "refused"]


class Keeper(Model):
    """An owner's keeper for one asset."""

    asset: int
    budget: Decimal
    """How much it may still lock."""
    key: str
    lien_life_max: Span
    until: int


class LienWhereabouts(Model):
    asset: int
    claim: Claim | None = None
    """The venue's, from when the lock is proven there."""
    end: int | None = None
    """When it returns by itself. If its own ledger is silent, this is as far as the venue knows."""
    expiry: int | None = None
    id: str
    in_flight: InFlight | None = None
    lien: Lien | None = None
    """Its own ledger's record, until it ends or is emptied."""
    link_fresh: bool | None = None
    renew_within: Span | None = None
    """How long it will go on backing new risk, by the expiry that has been proven to the venue."""
    time_left: Span | None = None
    """The least time before it expires."""
    time_to_end: Span | None = None
    """The least time before it ends."""


class ListedAsset(Model):
    asset: Asset
    doubt: Doubt | None = None
    """Why the price is not `fresh`."""
    fresh: bool
    price: Decimal | None = None


class Market(Listed):
    """A perpetual market's terms."""

    band: Decimal
    """How far from the mark a fill may be."""
    id: int
    initial_margin: Decimal
    lot: Decimal
    """Sizes are multiples of this."""
    maintenance_margin: Decimal
    maker_fee: Decimal
    name: str
    open_interest_cap: Decimal
    """The most that all longs together may hold."""
    taker_fee: Decimal
    tick: Decimal
    """Prices are multiples of this. `tick` × `lot` is a whole number of micro-dollars."""


class ListedMarket(Model):
    doubt: Doubt | None = None
    """Why the mark is not `fresh`."""
    fresh: bool
    fund_risk: Decimal | None = None
    """What counts against the insurance fund's caps in this settlement interval."""
    funding_rate: Decimal
    mark: Decimal | None = None
    market: Market
    open_interest: Decimal
    status: str = "open"


class Listings(HasTerms):
    assets: list[ListedAsset]
    fee_tiers: list[FeeTier] = []
    fund_total_cap: Decimal | None = None
    """The share of its value that the fund may put at risk in all markets in one interval."""
    markets: list[ListedMarket]
    next_settlement: int | None = None
    """The next settlement, which seizes what accounts owe, comes no sooner than this."""
    terms: Json = {}


class MarketDay(Recorded):
    """One candle for all of a market's trades in the last day."""

    close: Decimal
    high: Decimal
    low: Decimal
    market: int
    notional: Decimal
    """What they cost."""
    open: Decimal
    start: int
    trades: int
    volume: Decimal
    """Contracts traded."""


class NearBreach(Model):
    account: str
    equity: Decimal
    maintenance: Decimal
    margin_ratio: Decimal | None = None
    """`maintenance` ÷ `equity`. Above 1 is a breach, and with no equity there is none."""


class Nearest(Model):
    accounts: list[NearBreach]
    """Nearest first."""
    at: BlockInfo


class OrderReport(Recorded):
    """An order, and what has become of it."""

    block: int = 0
    """The block in which it last changed."""
    change: str | None = None
    """Its last `order` event, which says why it was cancelled. One that never waited may have
    none."""
    entry: int | None = None
    """If it is a leg of a bracket: the order whose fills it closes."""
    fee: Decimal
    filled: Decimal
    id: int
    notional: Decimal
    """What `filled` cost, or fetched."""
    options: Json | None = None
    """Those that it was placed with, if it had any and the history saw that."""
    order: NewOrder
    """As it was last amended, with `size` counting what has filled."""
    partial: bool
    """Whether the history missed some of its life. Then `placed` is when it was first seen, the
    totals count only the fills that were, and the terms are the last that were."""
    placed: int
    status: Literal["open", "filled", "cancelled", "unknown"]
    updated: int
    """When it last changed. Orders that end in one block get successive microseconds."""


class Payout(Model):
    """`amount` of an asset, booked at `value`. The account paid `value` + `cut`."""

    amount: Decimal
    asset: int
    cut: Decimal
    id: int
    to: str | None = None
    value: Decimal


class PayoutInFlight(Model):
    amount: Decimal
    asset: int
    id: int


class Preview(HasSeizures):
    """An account before and after an action that was only tried."""

    after: Account
    before: Account
    done: Json | None = None
    refusal: Refusal | None = None


class Priced(Model):
    """Something that has a price."""

    asset: int | None = None
    market: int | None = None
    type: str


class Reading(Model):
    """The block at which a ledger answered a linearizable read, or why it did not."""

    at: BlockInfo | None = None
    error: str | None = None
    ledger: int
    name: str


class Ticker(Model):
    """A market, and the best price on each side of its book."""

    ask: Level | None = None
    bid: Level | None = None
    listed: ListedMarket


class Trade(Model):
    id: int | None = None
    """Trades from before version 2 of the rules have none."""
    kind: str
    price: Decimal
    side: Side
    size: Decimal
    stamp: int


class VenueTerms(Model):
    """The venue's rules that are not particular to one market."""

    fund_risk_cap: Decimal | None = None
    """The share of its value that the fund may put at risk in one market in one interval."""
    liquidation_fee: Decimal | None = None
    order_value_min: Decimal
    price_age_max: Span | None = None
    reporters: list[str] = []
    """A price needs reports from a majority of these keys, and is their median."""
    settlement_interval: Span
    """How often funding is paid and debts are settled."""
    withdrawal_margin: Decimal | None = None
    """The share of notional that a release or payout must leave covered."""


class Whereabouts(Model):
    """One trader's collateral on every ledger. What depends on a silent ledger is left out."""

    account: str | None = None
    free: list[Balance]
    keepers: list[Keeper] = []
    ledgers: list[Reading]
    liens: list[LienWhereabouts]
    margin: Margin | None = None
    payouts: list[PayoutInFlight]
    """Issued by the venue, and not yet paid by the asset's ledger."""
    totals: list[AssetTotals] = []
