//! The venue counts a ledger's collateral only after its operators add it, and until they retire it.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::Auditor;
use crate::report::{Findings, require};

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Membership {
    /// The deployment file lists it, and the venue has not added it yet.
    Unlinked,
    Linked,
    Retired,
}

impl Membership {
    pub(super) fn of(link: Option<&LinkView>) -> Self {
        link.map_or(Self::Unlinked, |link| if link.retired { Self::Retired } else { Self::Linked })
    }

    /// Credit follows from the bound, so this is all that adding and retiring change.
    pub(super) fn check(self, ledger: LedgerId, bound: Bound, out: &mut Findings) {
        let (holds, why) = match self {
            Self::Unlinked => (bound == Bound::default(), "no operator has added it"),
            Self::Linked => return,
            Self::Retired => (bound.is_retired(), "it is retired"),
        };
        require!(out, holds, Unauthorised, "the venue counts on {}, and {why}", out.name(ledger));
    }
}

impl Auditor {
    /// Goes on without the records of a ledger that is gone.
    pub(super) fn give_up(&mut self, id: LedgerId) {
        self.ledgers[id.index()].unwatch();
        self.money.iter_mut().for_each(|money| money.lanes.give_up(id));
        self.findings.report.gone.push(self.findings.name(id));
        self.advance();
    }

    /// Follows what the operators did in one of the venue's blocks.
    pub(super) fn take_membership(&mut self, record: &Record) {
        let results = record.block.commands.iter().zip(&record.effects.receipts);
        let ran = results.filter(|(_, it)| it.outcome.is_ok() && it.block == record.number);
        for operation in ran.filter_map(|(signed, _)| signed.command.action.operation()) {
            let (id, membership) = match *operation {
                Operation::AddLedger { ledger, .. } => (ledger, Membership::Linked),
                Operation::RetireLedger { ledger } => (ledger, Membership::Retired),
                _ => continue,
            };
            match self.ledgers.get_mut(id.index()) {
                Some(ledger) => ledger.membership = membership,
                None => self.findings.report.partial.push(self.findings.name(id)),
            }
        }
    }
}
