//! From version 6, a restore closes its ledger, and only the operators' `Reopen` opens it again.
//! [`Action::while_closed`] lists what runs meanwhile.

use link::Link;
use wire::{
    Action, COLLATERAL_LEDGERS_MAX, Change, Command, DEADLINE_MAX, Instruction, LedgerId, Refusal,
    Reopening, Restore, Span, Stamp, Version, WhileClosed,
};

use crate::{Context, Ledger, LinkState, Rules};

impl<R: Rules> Ledger<R> {
    /// Whether it was restored and waits for its operators, under any version.
    pub fn is_closed(&self) -> bool {
        self.closed || self.is_held()
    }

    /// Whether a restore under a version before 6 still waits for a link to be repaired or suspended.
    pub(crate) fn is_held(&self) -> bool {
        self.links.iter().any(Link::is_held)
    }

    /// Closes a ledger that activates version 6 while an earlier version's restore is unfinished.
    pub(crate) fn close_at_activation(&mut self, upgraded_from: Version) {
        let since = Change::ClosedUntilReopened.since();
        if upgraded_from < since && self.version >= since && !self.restores.is_empty() {
            self.closed = self.is_held() || self.last.stamp <= self.reopens_after();
            self.links.iter_mut().for_each(Link::end_hold);
        }
    }

    pub(crate) fn require_runs_now(&self, action: &Action) -> Result<(), Refusal> {
        let runs = !self.closed
            || match action.while_closed() {
                WhileClosed::Always => true,
                WhileClosed::AfterOldDeadlines => self.last.stamp > self.last_old_deadline(),
                WhileClosed::Never => false,
            };
        if runs { Ok(()) } else { Err(Refusal::CLOSED) }
    }

    /// Refuses a command that names a term from before a restore, since lost blocks may have refused it.
    /// What runs at once on a closed ledger is harmless, unless it is a trade that does more than cancel.
    pub(crate) fn require_no_restore_since(&self, command: &Command) -> Result<(), Refusal> {
        let is_outdated = !self.restores.is_empty()
            && self.version.has(Change::ClosedUntilReopened)
            && command
                .request
                .named_term()
                .is_some_and(|it| Restore::is_between(it, self.last.term))
            && (command.action.while_closed() != WhileClosed::Always
                || !command.action.instructions().iter().all(Instruction::cancels));
        if is_outdated { Err(Refusal::DeadlinePassed) } else { Ok(()) }
    }

    pub(crate) fn reopening(&self) -> Option<Reopening> {
        self.is_closed().then(|| Reopening {
            not_before: self.reopens_after(),
            unrepaired: self.unrepaired().collect(),
            needs_activation: !self.closed,
            awaits_gate: self.rules.is_recovering(),
        })
    }

    pub(crate) fn reopen(
        &mut self,
        context: &mut Context,
        ledgers: u16,
        abandoned: &[LedgerId],
    ) -> Result<(), Refusal> {
        Refusal::unless(self.closed, "this ledger is not closed")?;
        // A ledger's own number stands for its gate.
        let is_gate = |it: &LedgerId| {
            *it == self.gate().ledger
                && *it != LedgerId::VENUE
                && self.version.has(Change::ReopeningWithoutGate)
        };
        if !abandoned.iter().any(is_gate) {
            self.require_recovered()?;
        }
        let cause =
            "the gate has yet to read its log, so some units may have been paid out already";
        Refusal::unless(!self.rules.has_unread_payments(), cause)?;
        Refusal::unless_within("abandoned ledgers", abandoned.len(), COLLATERAL_LEDGERS_MAX)?;
        abandoned
            .iter()
            .filter(|it| !is_gate(it))
            .try_for_each(|peer| self.link_index(*peer).map(drop))?;
        if self.gate().ledger == LedgerId::VENUE {
            let known = self.links.len() as u16 + 1;
            let cause = format_args!("the venue has forgotten ledger {known}; add it again first");
            Refusal::unless(ledgers <= known, cause)?;
            let cause =
                "it leaves out some ledgers; propose it again with the newest deployment file";
            Refusal::unless(ledgers == known, cause)?;
        }
        let unrepaired = Vec::from_iter(self.unrepaired());
        if let Some(peer) = unrepaired.iter().find(|peer| !abandoned.contains(peer)) {
            let cause =
                format_args!("the link with ledger {peer} is neither repaired nor abandoned");
            return Err(Refusal::invalid(cause));
        }
        let wait = self.reopens_after().since(self.last.stamp);
        let cause = format_args!("commands from before the restore could still run for {wait}");
        Refusal::unless(self.last.stamp > self.reopens_after(), cause)?;

        for &peer in &unrepaired {
            if self.links[self.link_index(peer)?].is_frozen() {
                self.suspend(context, peer)?;
            }
        }
        (self.closed, context.abandoned) = (false, unrepaired);
        Ok(())
    }

    /// The restore froze every link, so one that is open has been repaired since.
    fn unrepaired(&self) -> impl Iterator<Item = LedgerId> {
        self.links.iter().filter(|link| self.state_of(link) != LinkState::Open).map(Link::peer)
    }

    fn restored_at(&self) -> Stamp {
        self.restores.last().map_or(Stamp(0), |it| it.stamp)
    }

    /// No lost block can have taken a command with a later deadline.
    fn last_old_deadline(&self) -> Stamp {
        self.restored_at().after(DEADLINE_MAX)
    }

    /// A restored collateral ledger signs nothing, so the venue takes new risk on its lost liens until
    /// the link goes stale. Their units stay with their owners for twice that long, which allows for drift.
    fn reopens_after(&self) -> Stamp {
        let unnoticed = match self.gate().ledger {
            LedgerId::VENUE => Span(0),
            _ => Span(2 * self.protocol().stale_after.0),
        };
        self.last_old_deadline().max(self.restored_at().after(unnoticed))
    }
}
