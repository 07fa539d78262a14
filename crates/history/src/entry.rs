//! What the history keeps, and under which subject and kind it files each event.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use wire::*;

/// The most entries on one page.
pub(crate) const PAGE_MAX: u32 = 1_000;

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
    /// A change to a lien, or to the venue's claim on it.
    Lien,
    Breach,
    /// Any other movement of cash, such as a debt that was written off.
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
}

/// A lock, drop or seizure whose proof `ledger` accepted in `block`. Its `id` names the receipt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Proven {
    pub id: u64,
    pub ledger: LedgerId,
    pub block: u64,
    pub stamp: Stamp,
    pub message: Message,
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

/// Which of a ledger's blocks the history holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Coverage {
    pub ledger: LedgerId,
    /// The last block stored.
    pub through: u64,
    pub gaps: Vec<Gap>,
}

/// Blocks that the replicas had discarded before this history could read them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Gap {
    pub after: u64,
    pub through: u64,
}

/// A list of entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) enum Subject {
    Account(Key),
    Lien(LienId),
    Liquidations,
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
    Some(match *event {
        Event::Fill { account, .. } => (account, Kind::Fill),
        Event::Cash { account, reason, .. } => (account, kind_of(reason)),
        Event::Breach { account, .. } => (account, Kind::Breach),
        Event::Seizure { account, .. } | Event::SeizureSettled { account, .. } => {
            (account, Kind::Seizure)
        }
        Event::Payout { account, .. } | Event::Paid { to: account, .. } => (account, Kind::Payout),
        Event::Lien { lien: Lien { owner: account, .. }, .. }
        | Event::ReleaseRefused { owner: account, .. }
        | Event::Claim { account, .. } => (account, Kind::Lien),
        _ => return None,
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

/// Whether the event is a breach, or a position being closed by force.
pub(crate) fn is_liquidation(event: &Event) -> bool {
    match event {
        Event::Breach { .. } => true,
        Event::Fill { fill, .. } => fill.kind != FillKind::Order && !fill.maker,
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
