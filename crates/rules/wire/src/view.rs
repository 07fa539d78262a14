//! Questions that a ledger answers from its state, and the answers.

use crate::derives::*;
use crate::*;

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum Query {
    /// Either ledger: its replicas, operators and links.
    Ledger,
    /// Either ledger: the signed checkpoints that handed its keys over, oldest first.
    Handovers { peer: LedgerId },
    /// No longer answered.
    SentFrontier { peer: LedgerId, lane: u8, size: u64 },
    /// Collateral ledger: one owner's balances and live liens.
    Holdings { owner: Key },
    /// Collateral ledger: where each asset's supply is.
    Supply,
    /// Venue: one account, whole.
    Account { account: Key },
    /// Venue: only the account's margin.
    Margin { account: Key },
    /// Venue: the best `depth` prices on each side.
    Book { market: MarketId, depth: u32 },
    /// Venue: the latest trades, newest last.
    Trades { market: MarketId },
    /// Venue: markets and assets, with their prices.
    Listings,
    /// Venue: the insurance fund, the pool, and credit against claims.
    Risk,
    /// Venue: what `action` would do to the account, without doing it.
    Preview { account: Key, action: Action },
    /// Either ledger: the locks and payouts of `owner` that `peer` is not known to have applied.
    Unacknowledged { peer: LedgerId, owner: Key },
    /// Either ledger: a page of its totals on the link with `peer`, from the one after `after` on.
    Totals { peer: LedgerId, after: Option<Totals> },
    /// Venue: `ledger`'s last statement, and a page of its differences after the first `skip`.
    Statement { ledger: LedgerId, skip: u64 },
    /// Collateral ledger: a page of every live lien. The first is `from` 0.
    Liens { from: u64 },
    /// Venue: a page of every account's claims. The first is `from` 0.
    Claims { from: u64 },
    /// Collateral ledger: an asset's minimum balance.
    MinimumBalance { asset: AssetId },
    /// Either ledger: which link keys are the latest, and which are retired.
    LinkKeys,
    /// Either ledger: the block in which what `operation` is about last changed, or 0.
    LastChange { operation: Box<Operation> },
    /// Venue: how much more of `asset` its supply cap would admit from `account`.
    Room { account: Key, asset: AssetId },
    /// Either ledger: the receipt that a resend of `command` would get, unless it may still run.
    Outcome { command: CommandId },
    /// Either ledger: the signed commands that have replaced a replica or the operators, or repaired
    /// a link, oldest first.
    Mandates,
    /// Venue, from version 4: a page of the seizures that are held for their owners, in order of id.
    HeldSeizures { after: Option<SeizureId> },
    /// Either ledger: the version of the rules that it runs, and the newest that the replica could.
    Versions,
    /// Either ledger: a page of the keys of `parent`'s sub-accounts that hold or owe anything here, in order.
    SubAccounts { parent: Key, after: Option<Key> },
    /// Venue, from version 4: only the account's choices.
    Preferences { account: Key },
    /// Venue: those of `orders` that have not run, and are revoked or have expired.
    Revoked { orders: Vec<CommandId> },
    /// Venue, from version 5: a page of the shortfalls that await the operators, in order of account.
    Shortfalls { after: Option<Key> },
    /// Venue, from version 5: the price at which a repair would now value each asset that it can.
    RepairPrices,
    /// From version 6: the overtime that a collateral `ledger` gives, or that the venue counts on there.
    Overtime { ledger: LedgerId },
    /// Either ledger: what it waits for, if a restore has closed it.
    Reopening,
    /// Venue, from version 6: when each price reporter last reported.
    Reporters,
    /// Venue, from version 6: the units that frozen links keep from their owners.
    Unreturned,
    /// Collateral ledger, from version 6: its gate, if it has one.
    Gate,
    /// Collateral ledger, from version 6: what waits at its gate, or only what names `owner`.
    GateBacklog { owner: Option<Key> },
    /// Venue, from version 6: the assets whose ledgers have said that their reserves are short.
    ShortReserves,
    /// Either ledger, from version 6: the two checkpoints of `peer` whose conflict froze the link, if one did.
    Conflict { peer: LedgerId },
}

/// The answer to a [`Query`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", content = "value", rename_all = "snake_case")]
pub enum View {
    Ledger(Box<LedgerView>),
    Handovers(Vec<Certificate>),
    Frontier(Frontier),
    Holdings(Holdings),
    Supply(Vec<Supply>),
    Account(Box<Account>),
    Margin(Margin),
    Book(Book),
    Trades(Vec<Trade>),
    Listings(Listings),
    Risk(Box<Risk>),
    Preview(Box<Preview>),
    Unacknowledged(Vec<Queued>),
    Totals(Vec<Totals>),
    Statement(StatementPage),
    Liens(LienScan),
    Claims(ClaimScan),
    MinimumBalance(Amount),
    LinkKeys(Box<LinkKeys>),
    LastChange(u64),
    Room(Amount),
    #[schema(value_type = Object)]
    Outcome(Option<Box<Receipt>>),
    Mandates(Vec<Signed>),
    HeldSeizures(Vec<HeldSeizure>),
    Versions(Versions),
    SubAccounts(Vec<Key>),
    Preferences(Preferences),
    Revoked(Vec<CommandId>),
    Shortfalls(ShortfallPage),
    RepairPrices(Vec<AssetPrice>),
    Overtime(Overtime),
    Reopening(Option<Reopening>),
    Reporters(Vec<ListedReporter>),
    Unreturned(Vec<Unreturned>),
    Gate(Option<Box<GateView>>),
    GateBacklog(GateBacklog),
    ShortReserves(Vec<ShortReserve>),
    Conflict(Option<Box<Conflict>>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct ListedReporter {
    pub key: Key,
    /// When its newest report was made, if it has made any.
    pub reported_at: Option<Stamp>,
    /// Whether it has no report that is recent enough to count.
    pub silent: bool,
}

/// Roughly how many liens or claims are on a page. Reading one holds up other queries for about 1 ms.
pub const LIENS_PER_PAGE: usize = 2_000;

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct LienScan {
    pub liens: Vec<Lien>,
    /// The `from` of the next page, if there is one.
    pub next: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct ClaimScan {
    pub claims: Vec<OwnedClaim>,
    /// The `from` of the next page, if there is one.
    pub next: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct OwnedClaim {
    pub account: Key,
    pub claim: Claim,
}

/// A message, and its position in its lane.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Queued {
    pub position: u64,
    pub message: Message,
}

/// Collateral locked for the venue. `locked` = `remaining` + `seized` + `dropped`, while it lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Lien {
    pub id: LienId,
    pub owner: Key,
    pub asset: AssetId,
    /// The owner's date. Credit stops before it, and a healthy venue frees the lien by then.
    pub expiry: Height,
    /// When it returns without the venue's consent. Until then it can be seized, released or extended.
    /// A lien with no overtime has none, and ends at its expiry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub end: Option<Height>,
    pub locked: Amount,
    pub remaining: Amount,
    pub seized: Amount,
    pub dropped: Amount,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Holdings {
    pub balances: Vec<Balance>,
    pub liens: Vec<Lien>,
    pub keepers: Vec<Keeper>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Balance {
    pub asset: AssetId,
    pub free: Amount,
}

/// `minted` = `free` + `locked` + `pool`. It is net of what the gate has burned.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Supply {
    pub asset: Asset,
    pub minted: Amount,
    pub free: Amount,
    pub locked: Amount,
    pub pool: Amount,
}

/// What the venue may still seize of a lien.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Claim {
    pub lien: LienId,
    pub asset: AssetId,
    pub amount: Amount,
    pub expiry: Height,
    pub stage: Stage,
    /// What it counts for at this block's prices.
    pub credit: Usd,
}

/// How near a claim is to its lien's expiry, judged by the upper bound on that ledger's height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The link has not yet had a fresh echo. The claim counts for nothing and is left alone.
    Pending,
    /// It counts as credit, and backs new risk while its link is fresh.
    Backing,
    /// It counts as credit but backs no new risk. Renew it.
    Expiring,
    /// It gives no credit, and can only be seized or dropped.
    Lapsed,
}

/// `amount` of a lien, taken for `value` of cash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Seizure {
    pub id: SeizureId,
    pub lien: LienId,
    pub asset: AssetId,
    pub amount: Amount,
    pub value: Usd,
    pub reason: SeizureReason,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SeizureReason {
    Breach,
    Release,
    Lapse,
    Settlement,
    PoolShort,
    /// The owner chose to pay from this lien.
    Chosen,
    /// The seizure just before it needs these units too if a reported fall in their price is true.
    /// They raise no cash, and are held for their owner until the price is known.
    Held,
}

/// A seizure whose units are held for their owner while their price is in doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct HeldSeizure {
    pub id: SeizureId,
    pub account: Key,
    pub asset: AssetId,
    pub amount: Amount,
    /// The units of the seizure just before it, and the cash that those raised at the old price.
    pub paid: Amount,
    pub raised: Usd,
}

/// All that the venue holds of one asset for an owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct HeldUnits {
    pub asset: AssetId,
    pub amount: Amount,
}

/// `amount` of an asset, booked at `value`. The account paid `value` + `cut`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Payout {
    pub id: PayoutId,
    pub to: Key,
    pub asset: AssetId,
    pub amount: Amount,
    pub value: Usd,
    pub cut: Usd,
}

/// An account at the venue. One that has never been used is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Account {
    pub margin: Margin,
    pub positions: Vec<Position>,
    pub claims: Vec<Claim>,
    /// Seizures whose result has not arrived.
    pub seizures: Vec<Seizure>,
    pub orders: Vec<OpenOrder>,
    /// Those of `orders` whose trigger has fired, and which are still trying to fill.
    pub fired: Vec<OrderId>,
    pub agents: Vec<Agent>,
    /// When the dead-man's switch fires.
    pub cancel_at: Option<Stamp>,
    pub volume: Volume,
    /// The best tier that `volume` has earned.
    pub fee_tier: Option<FeeTier>,
    /// What write-downs have taken from it, and the fund has not yet repaid.
    pub written_down: Usd,
    /// What was seized during a reported fall, and goes back to it unless that fall is confirmed.
    #[borsh(skip)]
    #[serde(default)]
    pub held: Vec<HeldUnits>,
    #[borsh(skip)]
    #[serde(default)]
    pub preferences: Preferences,
    /// The options of those `orders` that have any, or that are legs of a bracket.
    #[borsh(skip)]
    #[serde(default)]
    pub order_options: Vec<OpenOptions>,
    /// The groups that have orders, a switch or protection.
    #[borsh(skip)]
    #[serde(default)]
    pub groups: Vec<OrderGroup>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Margin {
    pub cash: Usd,
    /// Cash, unrealised result and unpaid funding. When negative, it is what the account owes.
    pub balance: Usd,
    pub credit: Usd,
    /// Credit + balance, less unconfirmed seizures on liens that may have expired. The account is
    /// in breach when this is below `maintenance`, counting those whose liens are only in overtime.
    pub equity: Usd,
    pub maintenance: Usd,
    /// What positions and resting orders need.
    pub initial: Usd,
    /// What is left for new risk.
    pub free: Usd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Position {
    pub market: MarketId,
    pub size: Size,
    /// What the position cost, negative for a short.
    pub cost: Usd,
    pub unrealised: Usd,
    /// Funding that has accrued to the account and is not yet in its cash.
    pub funding: Usd,
    /// The mark at which the account would be in breach, if nothing else moved.
    pub liquidation_price: Option<Price>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Agent {
    pub key: Key,
    pub until: Stamp,
}

/// Best prices first.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Book {
    pub bids: Vec<Level>,
    pub asks: Vec<Level>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Level {
    pub price: Price,
    pub size: Size,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Trade {
    /// Trades from before version 2 of the rules have none.
    pub id: Option<TradeId>,
    pub stamp: Stamp,
    pub side: Side,
    pub price: Price,
    pub size: Size,
    pub kind: FillKind,
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Listings {
    pub markets: Vec<ListedMarket>,
    pub assets: Vec<ListedAsset>,
    pub terms: VenueTerms,
    pub fee_tiers: Vec<FeeTier>,
    /// The share of its value that the fund may put at risk in all markets in one interval.
    pub fund_total_cap: Rate,
    /// The next settlement, which seizes what accounts owe, comes no sooner than this.
    pub next_settlement: Stamp,
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct ListedMarket {
    pub market: Market,
    pub mark: Option<Price>,
    pub fresh: bool,
    pub open_interest: Size,
    pub funding_rate: Rate,
    pub status: MarketStatus,
    /// Why the mark is not `fresh`.
    pub doubt: Option<Doubt>,
    /// What counts against the insurance fund's caps in this settlement interval.
    pub fund_risk: Usd,
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct ListedAsset {
    pub asset: Asset,
    pub price: Option<Price>,
    pub fresh: bool,
    /// Why the price is not `fresh`.
    pub doubt: Option<Doubt>,
}

/// Why nothing fills, and nothing is seized, released or paid out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Pause {
    #[strum(to_string = "while it closes bankrupt accounts")]
    Sweep,
    #[strum(to_string = "while it writes down a deficit")]
    WriteDown,
    #[strum(to_string = "after a restore, until its operators reopen it")]
    Restored,
}

/// The venue as a risk desk sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Risk {
    pub accounts: u64,
    pub positions: u64,
    pub open_orders: u64,
    /// Accounts waiting for liquidation now.
    pub in_breach: u64,
    /// Breaches, seizures and late seizures since founding.
    pub breaches: u64,
    pub seizures: u64,
    pub late_seizures: u64,
    pub fund_balance: Usd,
    pub fund_value: Usd,
    pub deficit: Usd,
    pub assets: Vec<AssetRisk>,
    pub pause: Option<Pause>,
    /// What write-downs have taken from traders, and the fund has not yet repaid.
    pub written_down: Usd,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct AssetRisk {
    pub asset: AssetId,
    pub claimed: Amount,
    pub credit: Usd,
    /// What is proven to be in the pool, less the payouts issued.
    pub pool: Amount,
    pub seizures_in_flight: Amount,
    pub expiries: Vec<Expiring>,
    pub supply_cap: Amount,
    /// What is left under the cap for newcomers.
    pub room: Amount,
    /// Deposits to the fund that count once the cap is raised.
    pub deposits_waiting: Amount,
    /// The size of the pool's outflow bucket, and what may leave now.
    pub outflow_limit: Amount,
    pub outflow_available: Amount,
}

/// `amount` is claimed on liens that expire within `within`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Expiring {
    pub within: Span,
    pub amount: Amount,
}

/// An account before and after an action that was only tried.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Preview {
    pub before: Account,
    pub after: Account,
    pub done: Option<Done>,
    pub refusal: Option<Refusal>,
}
