//! What the history keeps, and under which subject and kind it files each event.

use std::mem::discriminant;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use wire::*;

use crate::Coverage;

/// The most entries on one page.
pub const PAGE_MAX: u32 = 1_000;

/// What an entry is about.
// Kinds are stored by number, so a change to this list is a new format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// One side of a trade, with its fee.
    Fill,
    Funding,
    Seizure,
    Payout,
    /// A change to a lien or to the venue's claim on it, a transfer of free funds, a deposit or a redemption.
    Lien,
    Breach,
    /// Any other movement of cash, such as a write-down, and what a repair found.
    Cash,
}

/// One event, and the block that it happened in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Entry {
    pub id: u64,
    pub ledger: LedgerId,
    pub block: u64,
    pub stamp: Stamp,
    pub kind: Kind,
    pub event: Event,
    /// Whether its block was lost when the ledger was restored from a backup.
    #[serde(default)]
    pub undone: bool,
}

/// A lock, drop or seizure whose proof `ledger` accepted in `block`. Its `id` names the receipt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Proven {
    pub id: u64,
    pub ledger: LedgerId,
    pub block: u64,
    pub stamp: Stamp,
    pub message: Message,
    /// Whether that block was lost when the ledger was restored from a backup.
    #[serde(default)]
    pub undone: bool,
}

/// Which page of a list to read.
#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Paging {
    /// The `next` of the page before. Leave it out for the newest.
    pub before: Option<u64>,
    /// 100 unless given.
    #[param(minimum = 1, maximum = 1000)]
    pub limit: Option<u32>,
}

/// Part of a list, newest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// The `before` of the following page, if there is one.
    pub next: Option<u64>,
    pub coverage: Vec<Coverage>,
}

/// A list of entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Subject {
    Account(Key),
    Lien(LienId),
    Liquidations,
    /// The operations that name a market or an asset.
    Listings,
    /// An account's orders that traded, in the order that they ended.
    Orders(Key),
    Funding(MarketId),
    /// An account's fills of orders whose placing the history missed.
    StrayFills(Key),
    /// The client ids that passed from an order that traded to one that ended unfilled.
    ReusedIds,
    /// The changes to a ledger's link keys.
    Keys(LedgerId),
    /// One entry, for the last block that may have been stored in format 1, which kept no funding rates.
    RatesMissed,
    /// The times when a retired ledger was found to have stopped, with blocks that the history lacks.
    Ends(LedgerId),
}

impl Subject {
    /// One of each kind of list that stays in the live file when it is sealed. These are short, and
    /// newer entries cannot be read without them.
    pub const STAYING_LIVE: [Self; 4] = [
        Self::Listings,
        Self::Keys(LedgerId::VENUE),
        Self::RatesMissed,
        Self::Ends(LedgerId::VENUE),
    ];

    pub fn stays_live(self) -> bool {
        Self::STAYING_LIVE.iter().any(|it| discriminant(it) == discriminant(&self))
    }

    pub fn is_lien(self) -> bool {
        matches!(self, Self::Lien(_))
    }
}

impl Paging {
    pub fn check(self) -> Result<Self, Refusal> {
        let sound = (1..=PAGE_MAX).contains(&self.size());
        Refusal::unless(sound, format_args!("limit must be from 1 to {PAGE_MAX}")).map(|()| self)
    }

    /// How many items were asked for.
    pub fn size(self) -> u32 {
        self.limit.unwrap_or(100)
    }
}

/// Whose history an event belongs to, if anyone's.
pub(crate) fn filing(event: &Event) -> Option<(Key, Kind)> {
    let kind = match *event {
        _ if !event.is_history() => return None,
        Event::Fill { .. } => Kind::Fill,
        Event::Cash { reason, .. } => kind_of(reason),
        Event::Breach { .. } | Event::Bankruptcy { .. } => Kind::Breach,
        Event::Seizure { .. } | Event::SeizureSettled { .. } | Event::HeldSettled { .. } => {
            Kind::Seizure
        }
        Event::Payout { .. } | Event::PayoutResent { .. } | Event::Paid { .. } => Kind::Payout,
        Event::Lien { .. }
        | Event::ReleaseRefused { .. }
        | Event::Transfer { .. }
        | Event::Gate { .. }
        | Event::Claim { .. }
        | Event::LockReturned { .. } => Kind::Lien,
        _ => Kind::Cash,
    };
    event.topics().find_map(|topic| match topic {
        Topic::Account { account } => Some((account, kind)),
        _ => None,
    })
}

fn kind_of(reason: CashReason) -> Kind {
    match reason {
        CashReason::Funding { .. } => Kind::Funding,
        CashReason::Seizure { .. } | CashReason::LateSeizure { .. } => Kind::Seizure,
        CashReason::Payout { .. } | CashReason::PayoutCut { .. } => Kind::Payout,
        _ => Kind::Cash,
    }
}

/// The market that a fill or a payment of funding is in.
pub(crate) fn market_of(event: &Event) -> Option<MarketId> {
    match *event {
        Event::Fill { fill: Fill { market, .. }, .. }
        | Event::Cash { reason: CashReason::Funding { market }, .. } => Some(market),
        _ => None,
    }
}

/// The cash that the event left its account, if it moved any.
pub(crate) fn cash_after(event: &Event) -> Option<Usd> {
    match *event {
        Event::Fill { fill: Fill { cash, .. }, .. } | Event::Cash { cash, .. } => Some(cash),
        _ => None,
    }
}

/// Whether the event is a breach, or a position being closed by force.
pub(crate) fn is_liquidation(event: &Event) -> bool {
    match event {
        Event::Breach { .. } | Event::Bankruptcy { .. } => true,
        // A maker on the book chose to trade. One off it, which has no order, did not.
        Event::Fill { fill, .. } => {
            fill.kind != FillKind::Order && (!fill.maker || fill.order.is_none())
        }
        _ => false,
    }
}

/// The lien that a message locks, drops or seizes.
pub(crate) fn lien_of(message: &Message) -> Option<LienId> {
    match *message {
        Message::Locked { lien, .. } | Message::Drop { lien, .. } | Message::Seize { lien, .. } => {
            Some(lien)
        }
        _ => None,
    }
}
