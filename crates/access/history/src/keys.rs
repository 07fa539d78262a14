//! How each ledger's link keys have changed, so that a receipt can be had while that ledger is down.

use borsh::{BorshDeserialize, BorshSerialize};
use link::Excerpt;
use wire::*;

use crate::entry::Subject;
use crate::row::Label;
use crate::{Error, History, Kind, ProofFile};

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum KeyChange {
    Handover(Certificate),
    /// A link's repair, or a change of the operators who sign one.
    Operated(Signed),
}

impl KeyChange {
    pub fn all_in(record: &Record) -> impl Iterator<Item = Self> {
        let commands = record.block.commands.iter().zip(&record.effects.receipts);
        let operated = commands.filter(|(signed, receipt)| {
            matches!(
                signed.command.action.operation(),
                Some(Operation::SetOperators { .. } | Operation::RepairLink { .. })
            ) && receipt.block == record.number
                && receipt.outcome.is_ok()
        });
        let handovers = record.block.handovers.iter().cloned().map(Self::Handover);
        handovers.chain(operated.map(|(signed, _)| Self::Operated(signed.clone())))
    }

    pub fn label(ledger: LedgerId, block: u64, stamp: Stamp) -> Label {
        let (subject, kind) = (Subject::Keys(ledger), Kind::Lien as u8);
        Label { subject, kind, ledger, block, stamp, market: None }
    }
}

impl History {
    /// One receipt, with the changes of keys that lead to it as far as they are stored.
    pub fn proof_file(&self, receipt: u64) -> Result<Option<ProofFile>, Error> {
        self.excerpt(receipt)?.map(|excerpt| self.with_keys(excerpt)).transpose()
    }

    fn with_keys(&self, excerpt: Excerpt) -> Result<ProofFile, Error> {
        let (mut handovers, mut operated) = (vec![], vec![]);
        for (change, is_undone) in self.key_changes(excerpt.certificate.checkpoint.source)? {
            match change {
                KeyChange::Handover(it) => handovers.push(it),
                KeyChange::Operated(signed) => {
                    let operation = signed.command.action.operation();
                    let is_void =
                        is_undone && matches!(operation, Some(Operation::SetOperators { .. }));
                    operated.extend((!is_void).then_some(signed));
                }
            }
        }
        Ok(ProofFile::new(excerpt, handovers)?.with_repair(operated))
    }

    /// Those of `handovers`, which `source` has signed, that are not stored.
    pub(crate) fn unknown_handovers(
        &self,
        source: LedgerId,
        mut handovers: Vec<Certificate>,
    ) -> Result<Vec<Certificate>, Error> {
        for (change, _) in self.key_changes(source)? {
            handovers.retain(|new| !matches!(&change, KeyChange::Handover(it) if it == new));
        }
        Ok(handovers)
    }

    /// Oldest first, each with whether a restore undid it.
    fn key_changes(&self, ledger: LedgerId) -> Result<Vec<(KeyChange, bool)>, Error> {
        let (mut changes, mut replay) = (vec![], self.replay(Subject::Keys(ledger), 0)?);
        let progress = self.progress(ledger);
        while let Some(rows) = self.next_run(&mut replay, |_| true)? {
            for row in rows {
                changes.push((decode(&row.body)?, progress.is_undone(&row)));
            }
        }
        Ok(changes)
    }
}
