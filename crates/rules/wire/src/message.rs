//! What ledgers say to each other. Links carry these as opaque, proven bytes.

use crate::derives::*;
use crate::*;

/// The lane that carries the echo: the only one to the venue, and the urgent one from it.
pub const URGENT_LANE: u8 = 0;
/// The venue's lane for everything but seizures.
pub const ORDINARY_LANE: u8 = 1;

/// The most results in one [`Message::SeizuresExecuted`]. It is then shorter than a request for a
/// release, so the longest proof still fits every relay's and gateway's limit.
pub const JOINED_RESULTS_MAX: usize = 8;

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
    /// Either way: the sender runs this version of the rules, and so reads the messages that it brings.
    Runs { version: u16 },
    /// To the venue, in a statement: top-ups since a restore, which the venue has not heard of unless it
    /// has applied the statement of a repair with at least this `epoch`.
    StatedTopUps { lien: LienId, added: Amount, epoch: u32 },
    /// To the venue: each of these seizures moved its amount to the pool.
    SeizuresExecuted { seizures: Vec<SeizureId> },
    /// To the venue: a request for a release whose units are to move to another account.
    MoveRequested {
        lien: LienId,
        owner: Key,
        amount: Option<Amount>,
        deadline: Height,
        seize_max: Option<Usd>,
    },
    /// From the venue: it has judged the move with this `deadline`. If that is `granted`, the lien's
    /// next drop is the move's. Otherwise the move is over.
    MoveAnswered { lien: LienId, deadline: Height, granted: bool },
    /// To the venue, alone or in a statement: which liens outlive their expiry. A statement without it
    /// says that none does.
    Overtime { overtime: Overtime },
    /// To the venue, alone or in a statement: the share of what is owed of `asset` that its gate's reserve
    /// holds. A statement without it says that the reserve is whole.
    Reserve { asset: AssetId, backed: Rate },
}

impl Message {
    /// Whether it answers one seizure or several.
    pub fn is_result(&self) -> bool {
        matches!(self, Self::SeizureResult { .. } | Self::SeizuresExecuted { .. })
    }

    /// The messages that it stands for: joined results one by one, and any other message as it is.
    /// Results past the limit, which no honest ledger sends, mean nothing.
    pub fn split(self) -> impl Iterator<Item = Self> {
        let (whole, seizures) = match self {
            Self::SeizuresExecuted { seizures } => (None, seizures),
            whole => (Some(whole), vec![]),
        };
        let result = |seizure| Self::SeizureResult { seizure, executed: true };
        whole.into_iter().chain(seizures.into_iter().take(JOINED_RESULTS_MAX).map(result))
    }

    /// Seizures have a lane of their own, so they overtake any queue of releases.
    pub fn lane(&self) -> u8 {
        match self {
            Message::Drop { .. }
            | Message::Payout { .. }
            | Message::ReleaseRefused { .. }
            | Message::MoveAnswered { .. }
            | Message::LowerMinimum { .. }
            | Message::CountPayouts => ORDINARY_LANE,
            _ => URGENT_LANE,
        }
    }
}

impl Refusal {
    /// The form in which [`Message::ReleaseRefused`] carries it. A ledger skips a message that it cannot
    /// decode, so a refusal that version 3 of the rules lacks keeps only its text and whether to retry.
    pub fn for_link(self) -> Self {
        const VARIANTS_IN_VERSION_3: u8 = 59;
        if encode(&self)[0] < VARIANTS_IN_VERSION_3 {
            self
        } else if self.is_retryable() {
            Self::unavailable(&self)
        } else {
            Self::invalid(&self)
        }
    }
}
