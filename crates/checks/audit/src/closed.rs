//! From version 6, a restored ledger does next to nothing until its operators reopen it. They may do
//! so once the lost blocks' commands have expired, and each link is repaired or abandoned.

use std::collections::BTreeSet;

use wire::*;

use crate::commands::Accepted;
use crate::report::{Findings, require};

/// One ledger's last restore, as far as the audit has seen every block since it or since an export.
#[derive(Default)]
pub struct Closed {
    last_block: u64,
    /// The latest deadline that a lost block could have taken.
    old_deadlines: Stamp,
    /// The term of its first block.
    term: Option<u64>,
    is_closed: bool,
    unrepaired: BTreeSet<LedgerId>,
}

impl Closed {
    /// An exported state does not say whether its ledger is closed, but one that was just restored is.
    pub fn import(at: BlockInfo, overview: &LedgerView) -> Self {
        let unrepaired = overview.links.iter().filter(|it| it.frozen.is_some() || it.restating);
        Self {
            last_block: at.number,
            old_deadlines: overview
                .restores
                .last()
                .map_or(Stamp(0), |it| it.stamp.after(DEADLINE_MAX)),
            term: None,
            is_closed: false,
            unrepaired: unrepaired.map(|it| it.peer).collect(),
        }
    }

    pub fn follow(&mut self, record: &Record, accepted: &[Accepted], out: &mut Findings) {
        if self.last_block != record.effects.previous {
            *self = Self::default();
        }
        self.last_block = record.number;
        let (now, events) = (record.block.stamp, &record.effects.events);
        if let Some(Event::Restored { .. }) = events.first() {
            (self.old_deadlines, self.term) = (now.after(DEADLINE_MAX), Some(record.term));
        }
        // That also closes a ledger which activates version 6 just after a restore.
        self.is_closed |= record.block.version >= Version::V6 && now <= self.old_deadlines;

        for (signed, done) in accepted.iter().filter(|_| record.block.version >= Version::V6) {
            let Command { signer, request, action, .. } = &signed.command;
            let restored = self.old_deadlines.0.checked_sub(DEADLINE_MAX.0).map(Stamp);
            let (is_old, is_misnamed) = match record.block.version >= Version::V7 {
                true => {
                    let terms = self.term.unwrap_or(0)..=record.term;
                    let misses = request.misses_timeline(restored, &terms);
                    (misses, misses)
                }
                false => (
                    request.named_term().is_some_and(|it| Restore::is_between(it, record.term)),
                    request.misses_restore(restored),
                ),
            };
            let may_run = !is_old || restored.is_none() || may_run(action, done, false);
            let was_saved_before = restored.is_some() && signed.command.is_saved() && is_misnamed;
            require!(
                out,
                may_run && !was_saved_before,
                RanLate,
                "request {request} of {signer} ran after a later restore"
            );
        }
        for (signed, done) in accepted {
            match signed.command.action.operation() {
                _ if !self.is_closed => break,
                Some(Operation::Reopen { abandoned, .. }) => {
                    self.reopen(now, abandoned, record, out)
                }
                _ => {
                    _ = require!(
                        out,
                        may_run(&signed.command.action, done, now > self.old_deadlines),
                        NotPaused,
                        "a command of {} ran before the restored ledger was reopened",
                        signed.command.signer
                    )
                }
            }
        }
        events.iter().for_each(|event| self.follow_link(event));
        let resumes = events
            .iter()
            .any(|it| matches!(it, Event::Paused { pause } if *pause != Some(Pause::Restored)));
        require!(
            out,
            !(self.is_closed && resumes),
            NotPaused,
            "the venue resumed before it was reopened"
        );
    }

    fn reopen(&mut self, now: Stamp, abandoned: &[LedgerId], record: &Record, out: &mut Findings) {
        self.is_closed = false;
        require!(
            out,
            now > self.old_deadlines,
            WrongRepair,
            "it reopened while lost commands could still run"
        );
        let is_reopening = |it: &&Event| matches!(it, Event::Operated { operation } if matches!(**operation, Operation::Reopen { .. }));
        let earlier = record.effects.events.iter().take_while(|it| !is_reopening(it));
        earlier.for_each(|event| self.follow_link(event));
        if let Some(peer) = self.unrepaired.iter().find(|it| !abandoned.contains(it)) {
            let cause =
                format_args!("it reopened, and its link with ledger {peer} is not repaired");
            out.violate(crate::Check::WrongRepair, cause);
        }
    }

    /// A collateral ledger's end is repaired by its half, and the venue's by the statement.
    fn follow_link(&mut self, event: &Event) {
        match event {
            Event::Frozen { peer, .. } => _ = self.unrepaired.insert(*peer),
            Event::Restated { ledger, statement } if statement.applied => {
                self.unrepaired.remove(ledger);
            }
            Event::Operated { operation } => match &**operation {
                Operation::RepairLink { repair } if repair.peer == LedgerId::VENUE => {
                    self.unrepaired.clear()
                }
                _ => {}
            },
            _ => {}
        }
    }
}

fn may_run(action: &Action, done: &Done, have_old_commands_expired: bool) -> bool {
    match (action, done) {
        (Action::ActFor { action, .. }, _) => may_run(action, done, have_old_commands_expired),
        (Action::Trade { instructions, .. }, Done::Traded { results }) => {
            instructions.iter().zip(results).all(|(instruction, result)| {
                use Instruction::{Cancel, CancelAll, CancelGroup, GroupSwitch};
                matches!(result, InstructionResult::Refused { .. })
                    || matches!(
                        instruction,
                        Cancel { .. } | CancelAll { .. } | CancelGroup { .. } | GroupSwitch { .. }
                    )
            })
        }
        (Action::Keep { upkeep: Upkeep::Lock { .. }, .. }, _) => false,
        (Action::TopUp { .. } | Action::Extend { .. } | Action::Keep { .. }, _) => {
            have_old_commands_expired
        }
        (Action::ApproveAgent { life, .. }, _) => life.is_none(),
        (Action::ApproveKeeper { terms, .. }, _) => terms.is_none(),
        (Action::DeadMansSwitch { .. }, _) => true,
        (Action::Attest { .. } | Action::Endorse { .. }, _) => true,
        _ => action.is_report() || action.operation().is_some(),
    }
}
