//! Frozen links, restores, and the statement that ends a repair.

use crate::derives::*;
use crate::*;

/// The most totals, differences or shortfalls in one answer.
pub const PAGE_MAX: usize = 10_000;
/// The most charges in one proposal, which three operators must each read.
pub const CHARGES_MAX: usize = 200;

/// One ledger's half of a link's repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Repair {
    pub peer: LedgerId,
    /// The key epoch of both directions from now on, above any that either has used.
    pub epoch: u32,
    pub own_keys: KeySet,
    pub peer_keys: KeySet,
    /// At the venue: the most cash that the peer's statement may move.
    pub cash_max: Usd,
}

/// Why a link is frozen.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Freeze {
    pub cause: FreezeCause,
    /// The peer's checkpoint that froze it, if one did.
    pub evidence: Option<Certificate>,
}

/// Two final checkpoints that no one history has. Whoever signed both is a suspect.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Conflict {
    /// The newest that the link had accepted.
    pub accepted: Certificate,
    /// The one that froze it.
    pub refused: Certificate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FreezeCause {
    /// The peer's keys signed for something that this ledger never sent, or two checkpoints that conflict.
    Contradiction,
    /// The peer has frozen its end.
    Peer,
    /// This ledger's operators suspended the link.
    Suspended,
    /// This ledger was restored or overridden.
    Restored,
    /// The peer's statement would have moved more cash than the repair allowed, or had no price.
    PastLimit,
}

/// A restore from a backup, or an override. Whatever followed block `kept` before it is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Restore {
    pub kept: u64,
    /// The stamp of the first block after it.
    pub stamp: Stamp,
}

impl Restore {
    /// Whether one came between two terms. It skips about a million, which elections never do.
    pub fn is_between(earlier_term: u64, later_term: u64) -> bool {
        later_term.saturating_sub(earlier_term) > 500_000
    }
}

/// The units of an asset ever seized from `owner`, and ever paid to it. They wrap around at 2⁶⁴
/// millionths.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Totals {
    pub owner: Key,
    pub asset: AssetId,
    pub seized: Amount,
    pub paid: Amount,
}

/// What the venue made of a collateral ledger's statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Statement {
    /// When its end arrived, by the venue's clock.
    pub stamp: Stamp,
    /// The collateral ledger's height when it was made.
    pub height: Height,
    /// Whether it showed that nothing was lost.
    pub agreed: bool,
    /// If not, nothing changed and the link froze again. Either `cash_moved` was past `cash_max`, or
    /// the venue had no price for an asset that differs.
    pub applied: bool,
    /// The sum of the differences' cash, without their signs.
    pub cash_moved: Usd,
    pub cash_max: Usd,
    /// How many differences there were.
    pub differences: u64,
}

/// The venue had `booked` units where a statement has `stated`. That adds `cash` to `account`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Difference {
    pub account: Key,
    pub asset: AssetId,
    pub subject: Subject,
    pub booked: Amount,
    pub stated: Amount,
    pub cash: Usd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Subject {
    /// A claim that was larger than its lien, or else lasted longer. This moves no cash. If later
    /// top-ups or seizures have made up for that, both figures are without them.
    Claim { lien: LienId },
    /// The total seized from the account.
    Seized,
    /// The total paid to the account.
    Paid,
    /// The pool, once the other differences and any resent payouts are allowed for. It is the fund's.
    Pool,
}

/// The last statement on a link, if there has been one, and some of its differences.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct StatementPage {
    pub statement: Option<Statement>,
    pub differences: Vec<Difference>,
}

/// What a repair left `account` owing beyond its collateral. While there is any, the venue pays and
/// releases nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Shortfall {
    pub account: Key,
    pub value: Usd,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct ShortfallPage {
    pub shortfalls: Vec<Shortfall>,
    /// The links that the venue was reopened without, and that have not been repaired since. Each may hide more.
    pub unrepaired: Vec<LedgerId>,
}

impl ShortfallPage {
    pub fn is_empty(&self) -> bool {
        self.shortfalls.is_empty() && self.unrepaired.is_empty()
    }
}

/// Units that the venue no longer claims, and that stay locked on `ledger` because its link is frozen.
/// They count until the link is repaired, or until their liens must have ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Unreturned {
    pub ledger: LedgerId,
    pub asset: AssetId,
    pub amount: Amount,
}

/// Cash that `payer` gives toward the [`Shortfall`] of `debtor`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Charge {
    pub debtor: Key,
    pub payer: Key,
    pub value: Usd,
}
