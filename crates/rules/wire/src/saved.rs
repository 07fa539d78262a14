//! Saved commands, which are drawn up in one place and signed in another, up to a day later.
//!
//! A restored ledger outwaits ordinary deadlines, but cannot stay closed for a day. So a saved command's
//! request id names its ledger's last restore, and it never runs after another.

use crate::*;

/// The furthest ahead that a saved command's deadline may be.
pub const SAVED_DEADLINE_MAX: Span = Span::hours(24);
/// The first version that runs saved commands.
pub const SAVED_SINCE: Version = Version::V6;

/// Follows six random bytes in a saved command's request id. The last four name the restore.
const MARK: [u8; 6] = *b"saved:";

/// Zero if there was none, and otherwise the low 32 bits of its stamp, made odd.
fn name_of(last_restore: Option<Stamp>) -> [u8; 4] {
    last_restore.map_or(0, |stamp| stamp.0 as u32 | 1).to_be_bytes()
}

impl RequestId {
    /// The same id, for a saved command on a ledger whose last restore has this stamp.
    pub fn saved_after(mut self, last_restore: Option<Stamp>) -> Self {
        self.0[6..12].copy_from_slice(&MARK);
        self.0[12..].copy_from_slice(&name_of(last_restore));
        self
    }

    fn is_saved(&self) -> bool {
        self.0[6..12] == MARK
    }

    /// Whether it is a saved command's, and names some other restore than the one with this stamp.
    pub fn misses_restore(&self, last_restore: Option<Stamp>) -> bool {
        self.is_saved() && self.0[12..] != name_of(last_restore)
    }
}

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
