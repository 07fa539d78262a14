//! A restored ledger is closed until its operators reopen it. This says what runs meanwhile.
//!
//! A restore loses refusals along with their blocks, and those commands may be sent again until their
//! deadlines. It also loses locks, payouts and whole ledgers, which only repairs bring back.

use crate::derives::*;
use crate::*;

/// What a closed ledger waits for before it can be [reopened](Operation::Reopen).
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Reopening {
    /// Only a block with a later stamp can reopen it.
    pub not_before: Stamp,
    /// The peers whose links must be repaired or abandoned.
    pub unrepaired: Vec<LedgerId>,
    /// Whether its backup was from before version 6, which it must activate first.
    pub needs_activation: bool,
    /// Whether its gate has yet to recover, which must come before the repair.
    pub awaits_gate: bool,
}

/// When a closed ledger runs a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WhileClosed {
    Always,
    /// Once every command from before the restore has passed its deadline.
    AfterOldDeadlines,
    Never,
}

impl Action {
    /// The list of what runs on a closed ledger, beside proofs. A change here changes the rules.
    pub fn while_closed(&self) -> WhileClosed {
        use WhileClosed::*;
        match self {
            // What the repairs need.
            Self::Operate { .. }
            | Self::Propose { .. }
            | Self::Attest { .. }
            | Self::Endorse { .. }
            | Self::Report { .. }
            | Self::TimedReport { .. } => Always,

            // Taking back the orders and permissions that the backup has revived.
            Self::Trade { instructions, .. } if instructions.iter().any(Instruction::cancels) => {
                Always
            }
            Self::DeadMansSwitch { .. }
            | Self::ApproveAgent { life: None, .. }
            | Self::ApproveKeeper { terms: None, .. } => Always,

            // Keeping an owner's own liens alive. No unit changes hands.
            Self::TopUp { .. }
            | Self::Extend { .. }
            | Self::Keep { upkeep: Upkeep::TopUp { .. } | Upkeep::Extend { .. }, .. } => {
                AfterOldDeadlines
            }

            Self::ActFor { action, .. } => action.while_closed(),
            _ => Never,
        }
    }
}

impl Instruction {
    /// Whether it only cancels orders, now or by a switch. A closed venue refuses a trade's others.
    pub fn cancels(&self) -> bool {
        matches!(
            self,
            Self::Cancel { .. }
                | Self::CancelAll { .. }
                | Self::CancelGroup { .. }
                | Self::GroupSwitch { .. }
        )
    }
}

impl Refusal {
    /// What a closed ledger says to a command that must wait.
    pub const CLOSED: Self = Self::Paused { pause: Pause::Restored };
}
