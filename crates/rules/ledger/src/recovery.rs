//! Restores, suspensions and repairs, as far as they are the same on every ledger.

use link::Link;
use wire::{
    Change, Command, Event, FreezeCause, LedgerId, Message, Payload, Refusal, Repair, RequestId,
    Restore, Setting, Stamp, Version,
};

use crate::ledger::Ledger;
use crate::rules::{Context, LinkState, Rules};

impl<R: Rules> Ledger<R> {
    /// Oldest first. Those under version 1 are not known.
    pub fn restores(&self) -> &[Restore] {
        &self.restores
    }

    /// Closes the ledger and freezes every link, in the first block after a restore that kept the
    /// blocks up to `kept`.
    pub(crate) fn restore(&mut self, context: &mut Context, kept: u64) {
        self.restores.push(Restore { kept, stamp: self.last.stamp });
        self.closed = self.version.has(Change::ClosedUntilReopened);
        context.emit(Event::Restored { last_kept: kept });
        for link in &mut self.links {
            link.restore(self.version);
            context.emit(Event::Frozen { peer: link.peer(), cause: FreezeCause::Restored });
        }
    }

    /// Refuses a proposal that was not drawn up since the last restore. It may have run in the lost
    /// blocks, or be meant for the ledger that this one is a copy of.
    pub(crate) fn require_drawn_since_restore(&self, command: &Command) -> Result<(), Refusal> {
        let is_current = command.action.is_drawn_since(&self.restores);
        if is_current { Ok(()) } else { Err(Refusal::ProposalOutdated) }
    }

    pub(crate) fn require_recovered(&self) -> Result<(), Refusal> {
        let waits = self.closed && self.rules.is_recovering();
        Refusal::unless(!waits, "the gate has yet to recover from the restore")
    }

    /// A command that is too late may have run in blocks that a restore lost, and reached another
    /// ledger from there.
    pub(crate) fn allow_for_lost_blocks(
        &self,
        refusal: Refusal,
        (request, deadline): (RequestId, Stamp),
    ) -> Refusal {
        let may_have_run = self.version.has(Change::RestoreForgetsOutcomes)
            && self.restores.last().is_some_and(|it| deadline < it.stamp)
            || self.misses_timeline(request);
        match refusal {
            Refusal::DeadlinePassed if may_have_run => Refusal::OutcomeForgotten,
            refusal => refusal,
        }
    }

    pub(crate) fn suspend(&mut self, context: &mut Context, peer: LedgerId) -> Result<(), Refusal> {
        let index = self.link_index(peer)?;
        self.links[index].suspend();
        context.emit(Event::Frozen { peer, cause: FreezeCause::Suspended });
        Ok(())
    }

    /// Restarts a link. The rules then make the statement, or begin to collect it.
    pub(crate) fn repair(
        &mut self,
        context: &mut Context,
        repair: &Repair,
        command: &Command,
    ) -> Result<(), Refusal> {
        Refusal::unless(repair.cash_max.0 >= 0, "the limit on cash cannot be negative")?;
        self.require_recovered()?;
        let index = self.link_index(repair.peer)?;
        let forgotten = self.forgotten_ledgers(command)?;
        if self.version.has(Change::KeysRetireEverywhere) {
            self.require_unretired(&repair.own_keys)?;
        }
        let views = Vec::from_iter(self.links.iter().map(|link| link.view(&self.last)));
        let shared =
            views[index].shared_keys(&views).filter(|_| self.version.has(Change::RepairsShareKeys));
        let old_lanes = self.links[index].repair(repair, shared)?;
        self.peer_versions.forget(repair.peer);
        if self.version.has(Change::RepairNamesLosses) {
            self.changes.note(Setting::Shortfalls, self.last.number);
        }
        if self.version.has(Change::KeysRetireEverywhere) {
            self.hand_open_links_over(repair.own_keys);
        }
        if repair.peer == LedgerId::VENUE {
            let unacknowledged = old_lanes.iter().flat_map(link::Lane::messages);
            // The venue may have been restored to a version that reads no joined results.
            let kept = unacknowledged
                .flat_map(Payload::message)
                .flat_map(Message::split)
                .filter(survives_repair);
            context.sent.extend(kept.map(|message| (repair.peer, message)));
        }
        context.repairs.retain(|earlier| earlier.peer != repair.peer);
        context.repairs.push(*repair);
        context.forgotten_ledgers.extend(forgotten);
        Ok(())
    }

    /// Under version 5: the ledgers that a restored venue has no link with, and that its `half` of a repair counts.
    fn forgotten_ledgers(&self, half: &Command) -> Result<Vec<LedgerId>, Refusal> {
        let count = half.action.ledger_count().filter(|_| {
            !self.restores.is_empty()
                && self.version.has(Change::RestoresAwaitEveryLedger)
                && !self.version.has(Change::ClosedUntilReopened)
        });
        let Some(count) = count else { return Ok(vec![]) };
        let known = self.links.len() as u16 + 1;
        let cause = "this half leaves out some ledgers; propose it again, with the newest program and \
                     deployment file";
        Refusal::unless(count >= known, cause)?;
        Refusal::unless_within(
            "collateral ledgers",
            usize::from(count - 1),
            self.version.collateral_ledgers_max(),
        )?;
        Ok((known..count).map(LedgerId).collect())
    }

    /// Tells each peer from where in the lanes the totals count, in the first block of version 2.
    pub(crate) fn begin_totals(&self, context: &mut Context) {
        for peer in self.links.iter().map(Link::peer) {
            let marker = match peer {
                LedgerId::VENUE => Message::CountSeizures,
                _ => Message::CountPayouts,
            };
            context.sent.push((peer, marker));
        }
    }

    /// Takes over what the rules made of the statements that ended in this block.
    pub(crate) fn end_statements(&mut self, context: &Context) {
        let links = self.links.iter_mut().zip(&context.peers);
        for (link, peer) in links.filter(|(link, _)| link.is_restating()) {
            match peer.state {
                LinkState::Open => link.reopen(self.last.number),
                LinkState::Frozen => link.refuse_statement(self.version),
                LinkState::Restating => {}
            }
        }
    }

    pub(crate) fn state_of(&self, link: &Link) -> LinkState {
        // Version 1 went on sending over a frozen link.
        if link.is_frozen() && self.version > Version::V1 {
            LinkState::Frozen
        } else if link.is_restating() {
            LinkState::Restating
        } else {
            LinkState::Open
        }
    }
}

/// Whether a statement could not say what `message` does, so that a repair must send it again.
pub(crate) fn survives_repair(message: &Message) -> bool {
    matches!(message, Message::SeizureResult { .. } | Message::CountSeizures)
}
