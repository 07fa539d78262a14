//! Saved commands, which are drawn up in one place and signed in another, up to a day later.
//!
//! A restored ledger outwaits ordinary deadlines, but cannot stay closed for a day. So only a command whose
//! request id [names its ledger's timeline](crate::Timeline) can be saved.

use crate::*;

/// The furthest ahead that a saved command's deadline may be.
pub const SAVED_DEADLINE_MAX: Span = Span::hours(24);
/// The first version that runs saved commands.
pub const SAVED_SINCE: Version = Version::V6;

impl Action {
    /// Trades and prices are worth nothing a day later, and operators have proposals.
    pub fn can_be_saved(&self) -> bool {
        let is_prompt =
            matches!(self, Self::Trade { .. } | Self::Revoke { .. }) || self.is_report();
        !is_prompt && self.operation().is_none()
    }
}

impl Command {
    pub fn is_saved(&self) -> bool {
        self.request.is_saved() && self.action.can_be_saved()
    }

    /// How long the work that it starts may take by default. A saved command's gets no longer than another's.
    pub fn time_left(&self, now: Stamp) -> Span {
        self.deadline.since(now).min(DEADLINE_MAX)
    }
}

impl Version {
    /// An earlier version would take a saved command for an ordinary one, and could run it again after a restore.
    pub fn require_saved_commands(self) -> Result<(), Refusal> {
        let (needed, active) = (SAVED_SINCE.number(), self.number());
        if needed <= active { Ok(()) } else { Err(Refusal::NotActivated { needed, active }) }
    }
}
