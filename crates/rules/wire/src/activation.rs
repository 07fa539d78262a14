//! Which version of the rules brings each command and link message.
//!
//! A ledger runs its active version until its operators activate the next. Until then its log must
//! stay readable by the release before, so a leader refuses any newer command before logging it.
//! The matches here have no wildcard, so that a new variant cannot be added without a version.

use crate::derives::*;
use crate::*;

/// A ledger's version, as one replica knows it. These are plain numbers, so that a program can read
/// those of a later release.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Versions {
    /// The version of the rules that the ledger runs.
    pub active: u16,
    /// The newest version that this replica's program can run.
    pub supported: u16,
}

impl Version {
    /// A ledger moves as far as this version by itself. Each later one must be activated.
    pub const LAST_AUTOMATIC: Self = Self::V3;

    /// The newest version of the previous release, which is the only one that this program runs beside.
    pub const PREVIOUS_RELEASE: Self = Self::V6;

    /// Refuses a command that a ledger cannot log while it runs this version.
    pub fn require_known(self, action: &Action) -> Result<(), Refusal> {
        // Reading each instruction would be a trip to memory.
        if self == Self::CURRENT {
            return Ok(());
        }
        let (needed, active) = (action.since().number(), self.number());
        if needed <= active { Ok(()) } else { Err(Refusal::NotActivated { needed, active }) }
    }
}

/// Begins a marked request id. The version's number follows in one byte, and ten bytes stay random.
const MARK: &[u8; 5] = b"rules";

impl RequestId {
    /// The same id, naming the newest version that this program supports. A reporter shows in this way
    /// that it is upgraded, while it must still send reports in the old form.
    pub fn marked(mut self) -> Self {
        self.0[..MARK.len()].copy_from_slice(MARK);
        self.0[MARK.len()] = Version::CURRENT.number() as u8;
        self
    }

    /// The version that a [marked](Self::marked) id names.
    pub fn marked_version(&self) -> Option<u16> {
        self.0.strip_prefix(MARK).map(|rest| rest[0].into())
    }
}

/// What version 3 knew needs no activation, and old logs must replay as they ran.
const ALWAYS: Version = Version::V1;

impl Action {
    /// The first version whose blocks may hold this.
    pub fn since(&self) -> Version {
        match self {
            Self::Operate { operation } | Self::Propose { operation, .. } => operation.since(),
            Self::Trade { instructions, .. } => {
                instructions.iter().map(Instruction::since).fold(ALWAYS, Version::max)
            }
            Self::Prefer { .. }
            | Self::Revoke { .. }
            | Self::TimedReport { .. }
            | Self::FundSubAccount { .. }
            | Self::MoveCollateral { .. }
            | Self::TransferCash { .. } => Version::V4,
            Self::Attest { .. }
            | Self::Redeem { .. }
            | Self::Endorse { .. }
            | Self::Cover { .. } => Version::V6,
            Self::ActFor { action, .. } => action.since().max(Version::V4),
            Self::Mint { .. }
            | Self::Transfer { .. }
            | Self::Lock { .. }
            | Self::TopUp { .. }
            | Self::Extend { .. }
            | Self::Release { .. }
            | Self::FundPool { .. }
            | Self::Payout { .. }
            | Self::DeadMansSwitch { .. }
            | Self::ApproveAgent { .. }
            | Self::Report { .. }
            | Self::ReleaseWithLimits { .. }
            | Self::PayDebt { .. }
            | Self::ApproveKeeper { .. }
            | Self::Keep { .. } => ALWAYS,
        }
    }
}

impl Instruction {
    /// The first version whose blocks may hold this.
    pub fn since(&self) -> Version {
        match self {
            Self::Place { order } => order.kind.since(),
            Self::PlaceWith { .. }
            | Self::CancelGroup { .. }
            | Self::GroupSwitch { .. }
            | Self::ProtectGroup { .. } => Version::V4,
            Self::Amend { .. }
            | Self::Modify { .. }
            | Self::Cancel { .. }
            | Self::CancelAll { .. } => ALWAYS,
        }
    }
}

impl OrderKind {
    /// The first version whose blocks may hold this.
    pub fn since(&self) -> Version {
        match self {
            Self::Limit { .. }
            | Self::ImmediateOrCancel { .. }
            | Self::PostOnly { .. }
            | Self::Market { .. } => ALWAYS,
        }
    }
}

impl Operation {
    /// The first version whose blocks may hold this.
    pub fn since(&self) -> Version {
        match *self {
            // It is logged in the first block of the version that it activates.
            Self::Activate { version } => version.max(Version::V4),
            Self::ConfirmReplicas { .. } => Version::V4,
            Self::ChargeShortfalls { .. } | Self::AcceptShortfalls { .. } => Version::V5,
            Self::SetMarkets { .. }
            | Self::HaltAll
            | Self::Reopen { .. }
            | Self::SetGate { .. }
            | Self::AssignDeposit { .. } => Version::V6,
            Self::SetMarket { .. }
            | Self::SetAsset { .. }
            | Self::SetTerms { .. }
            | Self::DrawFund { .. }
            | Self::RotateKeys { .. }
            | Self::SetOperators { .. }
            | Self::ReplaceReplica { .. }
            | Self::HandOver { .. }
            | Self::RewindLink { .. }
            | Self::SuspendLink { .. }
            | Self::RepairLink { .. }
            | Self::SetSupplyCap { .. }
            | Self::EndGrace
            | Self::SetMinimumBalance { .. }
            | Self::ConfirmPrice { .. }
            | Self::SetMarketStatus { .. }
            | Self::Delist { .. }
            | Self::SetFundCap { .. }
            | Self::AddLedger { .. }
            | Self::RetireLedger { .. }
            | Self::SetFeeTiers { .. } => ALWAYS,
        }
    }
}

impl Message {
    /// The first version that reads this. A ledger that runs an earlier one skips it.
    pub fn since(&self) -> Version {
        match self {
            Self::Runs { .. }
            | Self::StatedTopUps { .. }
            | Self::SeizuresExecuted { .. }
            | Self::MoveRequested { .. }
            | Self::MoveAnswered { .. } => Version::V4,
            Self::Overtime { .. } | Self::Reserve { .. } => Version::V6,
            Self::Locked { .. }
            | Self::ReleaseAsked { .. }
            | Self::SeizureResult { .. }
            | Self::PoolFunded { .. }
            | Self::Seize { .. }
            | Self::Drop { .. }
            | Self::Payout { .. }
            | Self::ReleaseRefused { .. }
            | Self::ReleaseRequested { .. }
            | Self::StatedLien { .. }
            | Self::StatedTotals { .. }
            | Self::StatedPool { .. }
            | Self::StatementEnd { .. }
            | Self::LowerMinimum { .. }
            | Self::CountSeizures
            | Self::CountPayouts => ALWAYS,
        }
    }

    /// Whether a peer may skip it without harm. Any other message goes only to a peer that has proved
    /// that it can read it.
    pub fn may_be_skipped(&self) -> bool {
        matches!(
            self,
            Self::Runs { .. }
                | Self::StatedTopUps { .. }
                | Self::Overtime { .. }
                | Self::Reserve { .. }
        )
    }
}
