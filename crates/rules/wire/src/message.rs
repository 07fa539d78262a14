//! What ledgers say to each other. Links carry these as opaque, proven bytes.

use crate::derives::*;
use crate::*;

/// The lane that carries the echo: the only one to the venue, and the urgent one from it.
pub const URGENT_LANE: u8 = 0;
/// The venue's lane for everything but seizures.
pub const ORDINARY_LANE: u8 = 1;

/// An asset's minimum balance until the venue lowers it, or its ledger's operators set one.
pub const MINIMUM_BALANCE_USUAL: Amount = Amount(1_000);

/// How many lanes leave `source` on each of its links.
pub fn lanes_from(source: LedgerId) -> usize {
    if source == LedgerId::VENUE { 2 } else { 1 }
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Message {
    /// To the venue: a lock, a top-up, or with nothing `added` an extension.
    Locked { lien: LienId, owner: Key, asset: AssetId, added: Amount, expiry: Height },
    /// To the venue: the owner asks for `amount` back, or for all that can be spared.
    ReleaseAsked { lien: LienId, owner: Key, amount: Option<Amount> },
    /// To the venue: the seizure moved its amount to the pool, or came too late and did nothing.
    SeizureResult { seizure: SeizureId, executed: bool },
    /// To the venue: a deposit to the insurance fund.
    PoolFunded { asset: AssetId, amount: Amount },
    /// From the venue: move `amount` of the lien to the pool.
    Seize { seizure: SeizureId, lien: LienId, amount: Amount },
    /// From the venue: it no longer claims `amount`, which returns to the owner.
    Drop { lien: LienId, amount: Amount },
    /// From the venue: pay `amount` out of the pool.
    Payout { payout: PayoutId, to: Key, asset: AssetId, amount: Amount },
    /// From the venue: a release that was asked for on the collateral ledger is refused.
    ReleaseRefused { lien: LienId, owner: Key, refusal: Refusal },
    /// To the venue: a release, to be refused if the sender's height may be past `deadline`, or if
    /// the account owes more than `seize_max`.
    ReleaseRequested {
        lien: LienId,
        owner: Key,
        amount: Option<Amount>,
        deadline: Height,
        seize_max: Option<Usd>,
    },
    /// To the venue, in a statement: a live lien.
    StatedLien { lien: LienId, owner: Key, asset: AssetId, remaining: Amount, expiry: Height },
    /// To the venue, in a statement: one owner's totals in one asset.
    StatedTotals { totals: Totals },
    /// To the venue, in a statement: what the pool holds of one asset.
    StatedPool { asset: AssetId, amount: Amount },
    /// To the venue: the statement is complete, and describes the ledger at `height`.
    StatementEnd { height: Height },
    /// To the venue, once, from an upgraded ledger: the results after this count in the totals.
    CountSeizures,
    /// From the venue, once, when it is upgraded: the payouts after this count in the totals.
    CountPayouts,
    /// From the venue: the asset has become so dear that its default minimum balance should be `amount`.
    LowerMinimum { asset: AssetId, amount: Amount },
}

impl Message {
    /// Seizures have a lane of their own, so they overtake any queue of releases.
    pub fn lane(&self) -> u8 {
        match self {
            Message::Drop { .. }
            | Message::Payout { .. }
            | Message::ReleaseRefused { .. }
            | Message::LowerMinimum { .. }
            | Message::CountPayouts => ORDINARY_LANE,
            _ => URGENT_LANE,
        }
    }
}
