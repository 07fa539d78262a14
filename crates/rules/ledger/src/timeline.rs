//! Refusing to decide a command whose request id names an earlier [`Timeline`](wire::Timeline).
//!
//! The lost blocks may have run it or refused it, so it neither runs nor is called refused.

use wire::{Change, Command, Refusal, RequestId, SAVED_SINCE, Version};

use crate::{Ledger, Rules};

impl<R: Rules> Ledger<R> {
    /// Notes the term of a block that follows a restore. Version 6 noted none, so on a ledger that it
    /// restored the timeline counts from the activation.
    pub(crate) fn begin_timeline(&mut self, is_restored: bool, upgraded_from: Option<Version>) {
        let is_activated = upgraded_from.is_some_and(|it| it < Change::IdsNameTimelines.since());
        let begins = is_restored || is_activated && !self.restores.is_empty();
        if begins && self.version >= Change::IdsNameTimelines.since() {
            self.first_term = self.last.term;
        }
    }

    pub(crate) fn misses_timeline(&self, request: RequestId) -> bool {
        let restore = self.restores.last().map(|it| it.stamp);
        match self.version.has(Change::IdsNameTimelines) {
            true => request.misses_timeline(restore, &(self.first_term..=self.last.term)),
            false => self.version >= SAVED_SINCE && request.misses_restore(restore),
        }
    }

    pub(crate) fn require_own_timeline(&self, command: &Command) -> Result<(), Refusal> {
        if !self.version.has(Change::IdsNameTimelines) {
            return self.require_no_restore_since(command);
        }
        match self.misses_timeline(command.request) && !command.action.may_cross_a_restore() {
            true => Err(Refusal::OutcomeForgotten),
            false => Ok(()),
        }
    }
}
