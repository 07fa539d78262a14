//! Drawing up a command that is signed elsewhere, and submitted later.

use wire::*;

use super::Ledger;
use crate::{At, Result};

impl Ledger {
    /// A saved command for `signer`, which can be submitted for `life` from now, up to a day. It runs at most
    /// once. After a restore of this ledger it no longer runs, and its outcome may be unknown.
    ///
    /// [`describe`](crate::describe) shows it, and [`sign_command`](crate::sign_command) signs it. Neither
    /// needs a network.
    pub async fn draft_saved(&self, signer: Key, action: Action, life: Span) -> Result<Command> {
        let cause = "trades, price reports and operators' commands cannot be saved";
        Refusal::unless(action.can_be_saved(), cause)?;
        let limit = SAVED_DEADLINE_MAX;
        Refusal::unless(life <= limit, format_args!("a saved command can last at most {limit}"))?;
        action.check_size().and(action.check_recipients())?;
        // A restore that gave the action's numbers other meanings must not come between these two unnoticed.
        let At { at, value: timeline } = self.read_timeline().await?;
        timeline.version.try_into().unwrap_or(Version::CURRENT).require_saved_commands()?;
        let is_first = self.overview().await?.value.restores.is_empty();
        self.check_numbers(&action).await?;
        let draft = self.draft(None, signer, action, at.stamp);
        // Zero is as exact as a term, and release 0.5.0 would take a term for the name of some restore.
        let request = match is_first {
            true => draft.request.saved_after(None),
            false => draft.request.naming(timeline, &draft.action),
        };
        Ok(Command { request, deadline: at.stamp.after(life), ..draft })
    }
}
