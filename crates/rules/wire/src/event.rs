//! What happened in a block, in the order that it happened.
//!
//! Events are complete: every change to money, positions, claims or open orders has one, so feeds,
//! statements and the audit can all be built from them alone.

use crate::derives::*;
use crate::*;

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Event {
    /// Collateral ledger: an owner's free balance is now `free`.
    Balance { owner: Key, asset: AssetId, free: Amount },
    /// Collateral ledger: `amount` entered or left a lien, which is now as given.
    Lien { lien: Lien, change: LienChange, amount: Amount },
    /// Collateral ledger: the venue's pool now holds `amount`.
    Pool { asset: AssetId, amount: Amount },
    /// Collateral ledger: a payout arrived.
    Paid { payout: PayoutId, to: Key, asset: AssetId, amount: Amount },
    /// Collateral ledger: the venue refused a release.
    ReleaseRefused { owner: Key, lien: LienId, refusal: Refusal },

    /// Either ledger: the operators did this.
    Operated { operation: Box<Operation> },
    /// Either ledger: the link with `peer` is frozen until it is repaired.
    Frozen { peer: LedgerId, cause: FreezeCause },
    /// Either ledger: this is the first block after a restore or an override.
    Restored { last_kept: u64 },
    /// Venue: `ledger`'s statement has ended. Its differences follow, and then what they change.
    Restated { ledger: LedgerId, statement: Statement },
    /// Venue: one difference between its books and `ledger`'s statement.
    Difference { ledger: LedgerId, difference: Difference },
    /// Venue: what it had paid to `to`, and a repair showed to be undelivered, is sent again.
    PayoutResent { payout: PayoutId, to: Key, asset: AssetId, amount: Amount },

    /// Venue: what it knows of `ledger`'s height, from the start of this block.
    Bound { ledger: LedgerId, bound: Bound },
    /// Venue: these prices moved.
    Prices { markets: Vec<MarketPrice>, assets: Vec<AssetPrice> },
    /// Venue: a claim changed by `amount`, or changed its expiry or stage, and is now as given.
    Claim { account: Key, claim: Claim, change: ClaimChange, amount: Amount },
    /// Venue: an open order changed. It is gone when its size is zero.
    Order { account: Key, order: OpenOrder, change: OrderChange },
    /// Venue: the book now has `size` at this price.
    Level { market: MarketId, side: Side, price: Price, size: Size },
    /// Venue: a trade, in which the taker was on `side`. Its two fills follow, the taker's first.
    /// Trades under version 1 of the rules have no `id`.
    Trade {
        id: Option<TradeId>,
        market: MarketId,
        side: Side,
        price: Price,
        size: Size,
        kind: FillKind,
    },
    /// Venue: one account's side of a trade.
    Fill { account: Key, fill: Fill },
    /// Venue: each contract that is long now owes `per_contract` more, and each short is owed it.
    /// `rate` is for eight hours, and is paid for the time that the market was `open`. `per_lot` is
    /// rounded toward zero, and is all that version 1 of the rules paid or recorded.
    Funding {
        market: MarketId,
        rate: Rate,
        per_lot: Usd,
        per_contract: Option<FinePrice>,
        open: Option<Span>,
    },
    /// Venue: cash moved, other than by a fill, and is now `cash`.
    Cash { account: Key, reason: CashReason, change: Usd, cash: Usd },
    /// Venue: the account was found below maintenance margin.
    Breach { account: Key, figures: Option<Box<Figures>> },
    /// Venue: a seizure was issued. Its `Claim` and `Cash` events follow.
    Seizure { account: Key, seizure: Seizure, figures: Option<Box<Figures>> },
    /// Venue: a seizure's result arrived. If it was late, a `Cash` event reverses it.
    SeizureSettled { account: Key, seizure: Seizure, executed: bool },
    /// Venue: a payout was issued from `account`. Its `Cash` events follow.
    Payout { account: Key, payout: Payout },
    /// Venue: the account's orders in one market, or in all, are no longer open and cannot fill.
    /// Each leaves the book with an `Order` event, in this block or a later one.
    /// From version 4, a dead-man's switch leaves reduce-only stops and take-profits open. From version 6, so does a liquidation.
    OrdersVoided { account: Key, market: Option<MarketId>, change: OrderChange },
    /// Venue: `amount` of a lock or top-up was dropped at once. `claim` is what was kept.
    LockReturned { account: Key, claim: Claim, amount: Amount, cause: ReturnCause },
    /// Venue: it now counts at most `cap` units of an asset.
    SupplyCap { asset: AssetId, cap: Amount },
    /// Venue: an hour began, over which the pool's outflow bucket refills by `size`.
    OutflowLimit { asset: AssetId, size: Amount },
    /// Venue: the grace after an outage began or ended for the link to `ledger`.
    Grace { ledger: LedgerId, running: bool },
    /// Venue: settlement's round of all debtors began or finished.
    Settlement { finished: bool },
    /// Venue: a price is now in doubt for this reason, or no longer is.
    Doubt { of: Priced, doubt: Option<Doubt> },
    /// Venue: it is now paused for this reason, or no longer is.
    Paused { pause: Option<Pause> },
    /// Venue: the account would owe `shortfall` beyond its claims at the marks, so its positions
    /// close at `anchors`. Their trades follow.
    Bankruptcy { account: Key, shortfall: Usd, anchors: Vec<Anchor> },
    /// Venue: the fund's `loss` is shared by the positive balances, which sum to `gains`. Its
    /// `Cash` events follow.
    WriteDown { loss: Usd, gains: Usd },
    /// Venue: the fund repays `value` of the `owed` that was written down. Its `Cash` events follow.
    Repayment { value: Usd, owed: Usd },
    /// Collateral ledger: `amount` entered or left an owner's free balance, which is now `free`.
    /// Version 1 of the rules recorded only the `Balance`.
    Transfer { owner: Key, asset: AssetId, kind: TransferKind, amount: Amount, free: Amount },
    /// Venue: the price of a provisional seizure's units is now known. A `Payout` with no value
    /// follows for any held units that are `returned`.
    HeldSettled { account: Key, seizure: SeizureId, asset: AssetId, kept: Amount, returned: Amount },
    /// Venue: the account made this choice. Each is set back to its default when the account empties.
    Preferred { account: Key, preference: Preference },
    /// Venue: the account's `equity` is under its chosen `level` times its `maintenance` margin. This
    /// comes at most once a minute, unless the level is set again.
    MarginCall { account: Key, level: Rate, equity: Usd, maintenance: Usd },
    /// Venue: `order`, which the next event opens, closes what the fills of `entry` open.
    BracketLeg { account: Key, order: OrderId, entry: OrderId },
    /// Venue: the group's orders can no longer fill. Each stays open until its own `Order` event.
    GroupCancelled { account: Key, group: GroupId, change: OrderChange },
    /// Venue: the group now has this protection, counts afresh, and is not frozen.
    GroupProtected { account: Key, group: GroupId, protection: Option<Protection> },
    /// Venue: earlier write-downs went by the doubted marks of these `markets`, which have returned. So
    /// `value` moves between those who gave too little and too much. Its `Cash` events follow.
    Correction { markets: Vec<MarketId>, value: Usd },
    /// Collateral ledger: its gate did this.
    Gate { entry: Box<GateEntry> },
    /// Collateral ledger: a report, a restore or the operators have left its gate here.
    GateMoved { progress: Box<GateProgress> },
    /// Venue: while a price stays `old` or `halted`, its reporters' median is now held back at `reported`,
    /// or no longer is. It counts as a `suspect` doubt's price does, until the next of either or the doubt's end.
    PriceHeldBack { of: Priced, reported: Option<Price> },
    /// Venue: `to` took a position from `bankrupt`, and so `value` of what a write-down took from
    /// that is now owed to it. If `to` is the fund, it is owed to nobody. No cash moves.
    WriteDownPassed { bankrupt: Key, to: Key, value: Usd },
}

/// Why the venue did not keep all of a lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReturnCause {
    SupplyCap,
    UnlistedAsset,
    TooManyClaims,
    TooSmall,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LienChange {
    Locked,
    ToppedUp,
    Extended,
    Released,
    Seized,
    Expired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ClaimChange {
    /// A lock, top-up or extension was proven.
    Locked,
    Seized,
    /// Dropped at the owner's request.
    Released,
    /// Dropped because it had lapsed.
    Lapsed,
    /// Its lien is proven to have ended.
    WrittenOff,
    /// Only the stage changed. Leaving `backing` is the warning to renew.
    Stage,
    /// A repair showed that the lien does not hold it.
    Lost,
}

/// How free funds came to an owner or left it, other than through a lien or a payout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum TransferKind {
    Minted,
    Received { from: Key },
    Sent { to: Key },
    PoolFunded,
}

impl TransferKind {
    /// 1 if the funds came, and -1 if they left.
    pub fn sign(self) -> i128 {
        if matches!(self, Self::Minted | Self::Received { .. }) { 1 } else { -1 }
    }
}

/// One account's side of a trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Fill {
    pub market: MarketId,
    pub kind: FillKind,
    /// `None` under version 1 of the rules.
    pub trade: Option<TradeId>,
    pub order: Option<OrderId>,
    pub client_id: Option<ClientOrderId>,
    pub maker: bool,
    /// Positive for a purchase, and negative for a sale.
    pub size: Size,
    pub price: Price,
    /// What `size` cost, exactly, with the same sign.
    pub notional: Usd,
    /// Goes from cash to the fund. A maker's rebate is negative.
    pub fee: Usd,
    /// Goes to cash, for the part of the position that this closed.
    pub realised: Usd,
    /// The position afterwards.
    pub position: Size,
    /// The account's cash afterwards.
    pub cash: Usd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FillKind {
    Order,
    /// The taker was closed on the book for a breach.
    Liquidation,
    /// The taker was closed on the book because a claim lapsed.
    Lapse,
    /// The insurance fund took the taker's position over.
    Takeover,
    /// The taker was closed against a profitable position.
    Deleverage,
    /// Both sides closed at the final price of a delisted market.
    Delisting,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum CashReason {
    Funding {
        market: MarketId,
    },
    Seizure {
        seizure: SeizureId,
    },
    LateSeizure {
        seizure: SeizureId,
    },
    Payout {
        payout: PayoutId,
    },
    /// The fund's share of a payout that was cut or rounded.
    PayoutCut {
        payout: PayoutId,
    },
    /// A deposit to the fund, at its booked value.
    PoolFunded {
        asset: AssetId,
        amount: Amount,
    },
    /// What the fund paid a bankrupt account under version 1 of the rules.
    BadDebt,
    /// A difference in `asset` that a repair found, or that its accepted price made to a provisional seizure.
    Restated {
        asset: AssetId,
    },
    /// A positive balance's share of the fund's loss.
    WriteDown,
    /// The fund, or a correction, gives back what a write-down took.
    Repayment,
    /// The fractions of micro-dollars that funding payments left over, which go to the fund.
    Rounding,
    /// Cash sent to another account of the same parent, or received from it.
    Transfer {
        with: Key,
    },
}

/// Something to subscribe to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum Topic {
    /// Everything about one trader on this ledger.
    Account {
        account: Key,
    },
    /// The same without orders and fills.
    Collateral {
        account: Key,
    },
    Book {
        market: MarketId,
    },
    Trades {
        market: MarketId,
    },
    Prices,
    /// The links' bounds, which say whether a ledger's collateral backs new risk.
    Links,
}

impl Topic {
    /// The query whose answer starts this topic's feed on `ledger`.
    pub fn snapshot(self, ledger: LedgerId) -> Query {
        match self {
            Topic::Collateral { account } if ledger == LedgerId::VENUE => {
                Query::AccountPart { account, orders: OrderFilter::NONE, claims: LienFilter::ALL }
            }
            Topic::Account { account } | Topic::Collateral { account } => match ledger {
                LedgerId::VENUE => Query::Account { account },
                _ => Query::Holdings { owner: account },
            },
            Topic::Book { market } => Query::Book { market, depth: u32::MAX },
            Topic::Trades { market } => Query::Trades { market },
            Topic::Prices => Query::Listings,
            Topic::Links => Query::Ledger,
        }
    }
}

/// Whose feeds carry an event.
#[derive(Clone, Copy)]
pub enum Readers<'a> {
    /// Those of [`Topic::Account`] and of [`Topic::Collateral`].
    Owner(&'a Key),
    /// Only those of [`Topic::Account`].
    Trader(&'a Key),
    /// Those of a topic that names no account.
    Public(Topic),
    Nobody,
}

impl Event {
    /// Whether a history needs this event. What an order causes without trading must never count,
    /// since it costs nothing and would be kept for good.
    pub fn is_history(&self) -> bool {
        use Event::*;
        match self {
            Fill { .. } | Cash { .. } | Breach { .. } | Bankruptcy { .. } => true,
            Lien { .. } | Claim { .. } | LockReturned { .. } | ReleaseRefused { .. } => true,
            Seizure { .. } | SeizureSettled { .. } | Difference { .. } | Operated { .. } => true,
            Payout { .. } | PayoutResent { .. } | Paid { .. } | Transfer { .. } => true,
            Order { .. } | OrdersVoided { .. } | Level { .. } | Trade { .. } => false,
            BracketLeg { .. } | GroupCancelled { .. } | GroupProtected { .. } => false,
            Balance { .. } | Pool { .. } | SupplyCap { .. } | OutflowLimit { .. } => false,
            Funding { .. } | HeldSettled { .. } => true,
            Gate { entry } => entry.owner.is_some(),
            GateMoved { .. } | PriceHeldBack { .. } | WriteDownPassed { .. } => false,
            Prices { markets, .. } => !markets.is_empty(),
            Doubt { .. } | Paused { .. } | Preferred { .. } | MarginCall { .. } => false,
            Bound { .. } | Grace { .. } | Frozen { .. } | Restated { .. } | Restored { .. } => {
                false
            }
            Settlement { .. } | WriteDown { .. } | Repayment { .. } | Correction { .. } => false,
        }
    }

    /// The feeds that carry this event.
    pub fn topics(&self) -> impl Iterator<Item = Topic> + use<> {
        let topics = match self.readers() {
            Readers::Owner(&account) => {
                [Some(Topic::Account { account }), Some(Topic::Collateral { account })]
            }
            Readers::Trader(&account) => [Some(Topic::Account { account }), None],
            Readers::Public(topic) => [Some(topic), None],
            Readers::Nobody => [None, None],
        };
        topics.into_iter().flatten()
    }

    /// The same, without copying a key.
    #[inline]
    pub fn readers(&self) -> Readers<'_> {
        use Event::*;
        match self {
            Balance { owner: account, .. }
            | Lien { lien: crate::Lien { owner: account, .. }, .. }
            | Paid { to: account, .. }
            | Transfer { owner: account, .. }
            | ReleaseRefused { owner: account, .. }
            | Difference { difference: crate::Difference { account, .. }, .. }
            | PayoutResent { to: account, .. }
            | Claim { account, .. }
            | Cash { account, .. }
            | Breach { account, .. }
            | Preferred { account, .. }
            | MarginCall { account, .. }
            | LockReturned { account, .. }
            | Bankruptcy { account, .. }
            | Seizure { account, .. }
            | SeizureSettled { account, .. }
            | HeldSettled { account, .. }
            | Payout { account, .. } => Readers::Owner(account),
            Gate { entry } => entry.owner.as_ref().map_or(Readers::Nobody, Readers::Owner),
            Order { account, .. }
            | OrdersVoided { account, .. }
            | BracketLeg { account, .. }
            | GroupCancelled { account, .. }
            | GroupProtected { account, .. }
            | Fill { account, .. } => Readers::Trader(account),
            &Level { market, .. } => Readers::Public(Topic::Book { market }),
            &Trade { market, .. } => Readers::Public(Topic::Trades { market }),
            Prices { .. }
            | Funding { .. }
            | Doubt { .. }
            | PriceHeldBack { .. }
            | Paused { .. } => Readers::Public(Topic::Prices),
            Frozen { .. } | Restated { .. } | Bound { .. } => Readers::Public(Topic::Links),
            WriteDown { .. }
            | Repayment { .. }
            | Correction { .. }
            | SupplyCap { .. }
            | OutflowLimit { .. }
            | Grace { .. }
            | Settlement { .. }
            | Pool { .. }
            | Operated { .. }
            | Restored { .. }
            | GateMoved { .. }
            | WriteDownPassed { .. } => Readers::Nobody,
        }
    }
}
