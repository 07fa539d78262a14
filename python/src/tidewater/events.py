"""Events as types, for `match`. Each class is named after its `type` in the API."""

# Generated from /openapi.json by `python/generate.py`. Do not edit.

from decimal import Decimal

from . import schema
from .bases import AccountEvent as AccountEvent
from .bases import Event as Event
from .bases import Refusal, Side, Span, Tagged
from .bases import parse as parse
from .values import Json


class Balance(Event):
    """Collateral ledger: an owner's free balance is now `free`."""

    asset: int
    free: Decimal
    owner: str


class Lien(Event):
    """Collateral ledger: `amount` entered or left a lien, which is now as given."""

    amount: Decimal
    change: str
    lien: schema.Lien


class Pool(Event):
    """Collateral ledger: the venue's pool now holds `amount`."""

    amount: Decimal
    asset: int


class Paid(Event):
    """Collateral ledger: a payout arrived."""

    amount: Decimal
    asset: int
    payout: int
    to: str


class ReleaseRefused(Event):
    """Collateral ledger: the venue refused a release."""

    lien: str
    owner: str
    refusal: Refusal


class Operated(Event):
    """Either ledger: the operators did this."""

    operation: Json


class Frozen(Event):
    """Either ledger: the link with `peer` is frozen until it is repaired."""

    cause: str | None = None
    peer: int


class Restored(Event):
    """Either ledger: this is the first block after a restore or an override."""

    last_kept: int


class Restated(Event):
    """Venue: `ledger`'s statement has ended. Its differences follow, and then what they change."""

    ledger: int
    statement: Json | None = None


class Difference(Event):
    """Venue: one difference between its books and `ledger`'s statement."""

    difference: schema.Difference
    ledger: int


class PayoutResent(Event):
    """Venue: what it had paid to `to`, and a repair showed to be undelivered, is sent again."""

    amount: Decimal
    asset: int
    payout: int
    to: str


class Bound(Event):
    """Venue: what it knows of `ledger`'s height, from the start of this block."""

    bound: schema.Bound
    ledger: int


class Prices(Event):
    """Venue: these prices moved."""

    assets: list[schema.AssetPrice]
    markets: list[schema.MarketPrice]


class Claim(AccountEvent):
    """Venue: a claim changed by `amount`, or changed its expiry or stage, and is now as given."""

    account: str
    amount: Decimal
    change: str
    claim: schema.Claim


class Order(AccountEvent):
    """Venue: an open order changed. It is gone when its size is zero."""

    account: str
    change: str
    order: schema.OpenOrder


class Level(Event):
    """Venue: the book now has `size` at this price."""

    market: int
    price: Decimal
    side: Side
    size: Decimal


class Trade(Event):
    """Venue: a trade, in which the taker was on `side`. Its two fills follow, the taker's first.
    Trades under version 1 of the rules have no `id`."""

    id: int | None = None
    kind: str
    market: int
    price: Decimal
    side: Side
    size: Decimal


class Fill(AccountEvent):
    """Venue: one account's side of a trade."""

    account: str
    fill: schema.Fill


class Funding(Event):
    """Venue: each contract that is long now owes `per_contract` more, and each short is owed it.
    `rate` is for eight hours, and is paid for the time that the market was `open`. `per_lot` is
    rounded toward zero, and is all that version 1 of the rules paid or recorded."""

    market: int
    open: Span | None = None
    per_contract: Decimal | None = None
    per_lot: Decimal | None = None
    rate: Decimal


class Cash(AccountEvent):
    """Venue: cash moved, other than by a fill, and is now `cash`."""

    account: str
    cash: Decimal
    change: Decimal
    reason: schema.CashReason


class Breach(AccountEvent):
    """Venue: the account was found below maintenance margin."""

    account: str
    figures: schema.Figures | None = None


class Seizure(AccountEvent):
    """Venue: a seizure was issued. Its `Claim` and `Cash` events follow."""

    account: str
    figures: schema.Figures | None = None
    seizure: schema.Seizure


class SeizureSettled(AccountEvent):
    """Venue: a seizure's result arrived. If it was late, a `Cash` event reverses it."""

    account: str
    executed: bool
    seizure: schema.Seizure


class Payout(AccountEvent):
    """Venue: a payout was issued from `account`. Its `Cash` events follow."""

    account: str
    payout: schema.Payout


class OrdersVoided(AccountEvent):
    """Venue: the account's orders in one market, or in all, are no longer open and cannot fill.
    Each leaves the book with an `Order` event, in this block or a later one. From version 4, a
    dead-man's switch leaves reduce-only stops and take-profits open. From version 6, so does a
    liquidation."""

    account: str
    change: str
    market: int | None = None


class LockReturned(AccountEvent):
    """Venue: `amount` of a lock or top-up was dropped at once. `claim` is what was kept."""

    account: str
    amount: Decimal
    cause: str
    claim: schema.Claim


class SupplyCap(Event):
    """Venue: it now counts at most `cap` units of an asset."""

    asset: int
    cap: Decimal


class OutflowLimit(Event):
    """Venue: an hour began, over which the pool's outflow bucket refills by `size`."""

    asset: int
    size: Decimal


class Grace(Event):
    """Venue: the grace after an outage began or ended for the link to `ledger`."""

    ledger: int
    running: bool


class Settlement(Event):
    """Venue: settlement's round of all debtors began or finished."""

    finished: bool


class Doubt(Event):
    """Venue: a price is now in doubt for this reason, or no longer is."""

    doubt: schema.Doubt | None = None
    of: schema.Priced


class Paused(Event):
    """Venue: it is now paused for this reason, or no longer is."""

    pause: str | None = None


class Bankruptcy(AccountEvent):
    """Venue: the account would owe `shortfall` beyond its claims at the marks, so its positions
    close at `anchors`. Their trades follow."""

    account: str
    anchors: list[schema.MarketPrice]
    shortfall: Decimal


class WriteDown(Event):
    """Venue: the fund's `loss` is shared by the positive balances, which sum to `gains`. Its `Cash`
    events follow."""

    gains: Decimal
    loss: Decimal


class Repayment(Event):
    """Venue: the fund repays `value` of the `owed` that was written down. Its `Cash` events
    follow."""

    owed: Decimal
    value: Decimal


class Transfer(Event):
    """Collateral ledger: `amount` entered or left an owner's free balance, which is now `free`.
    Version 1 of the rules recorded only the `Balance`."""

    amount: Decimal
    asset: int
    free: Decimal
    kind: Tagged
    owner: str


class HeldSettled(AccountEvent):
    """Venue: the price of a provisional seizure's units is now known. A `Payout` with no value
    follows for any held units that are `returned`."""

    account: str
    asset: int
    kept: Decimal
    returned: Decimal
    seizure: int


class Preferred(AccountEvent):
    """Venue: the account made this choice. Each is set back to its default when the account
    empties."""

    account: str
    preference: Json


class MarginCall(AccountEvent):
    """Venue: the account's `equity` is under its chosen `level` times its `maintenance` margin.
    This comes at most once a minute, unless the level is set again."""

    account: str
    equity: Decimal
    level: Decimal
    maintenance: Decimal


class BracketLeg(AccountEvent):
    """Venue: `order`, which the next event opens, closes what the fills of `entry` open."""

    account: str
    entry: int
    order: int


class GroupCancelled(AccountEvent):
    """Venue: the group's orders can no longer fill. Each stays open until its own `Order` event."""

    account: str
    change: str
    group: int


class GroupProtected(AccountEvent):
    """Venue: the group now has this protection, counts afresh, and is not frozen."""

    account: str
    group: int
    protection: schema.Protection | None = None


class Correction(Event):
    """Venue: earlier write-downs went by the doubted marks of these `markets`, which have returned.
    So `value` moves between those who gave too little and too much. Its `Cash` events follow."""

    markets: list[int]
    value: Decimal


class Gate(Event):
    """Collateral ledger: its gate did this."""

    entry: schema.GateEntry


class GateMoved(Event):
    """Collateral ledger: a report, a restore or the operators have left its gate here."""

    progress: schema.GateProgress


class PriceHeldBack(Event):
    """Venue: while a price stays `old` or `halted`, its reporters' median is now held back at
    `reported`, or no longer is. It counts as a `suspect` doubt's price does, until the next of
    either or the doubt's end."""

    of: schema.Priced
    reported: Decimal | None = None


class WriteDownPassed(Event):
    """Venue: `to` took a position from `bankrupt`, and so `value` of what a write-down took from
    that is now owed to it. If `to` is the fund, it is owed to nobody. No cash moves."""

    bankrupt: str
    to: str
    value: Decimal
