//! Finds the last block that a history shares with a ledger that has been restored.
//!
//! A restore names the last block that it kept. But the log that survived may end in blocks that
//! had never committed, while the replicas that were lost went on and gave their numbers to others.
//! So the blocks up to that one are compared: by their terms, or else by their stamps and entries.

use std::collections::BTreeMap;

use rusqlite::Connection;
use wire::{LedgerId, Record, Restore, Stamp};

use crate::entry::{Subject, filing};
use crate::reader::Index;
use crate::{Blocks, Error, History};

/// How many blocks are compared. A leader leaves at most 256 uncommitted, and several in a row may.
const COMPARED_BLOCKS: u64 = 4_096;

/// What it takes to tell a ledger's block from another of the same number.
#[derive(Clone, Copy)]
pub struct Outline {
    previous: u64,
    number: u64,
    term: Option<u64>,
    stamp: Stamp,
    has_entries: bool,
}

impl From<&Record> for Outline {
    fn from(record: &Record) -> Self {
        Self {
            previous: record.effects.previous,
            number: record.number,
            term: Some(record.term).filter(|term| *term != Record::SUMMARY_TERM),
            stamp: record.block.stamp,
            has_entries: record.effects.events.iter().any(|event| filing(event).is_some()),
        }
    }
}

impl History {
    /// The stored blocks that `restores` kept by their numbers, and that may yet be lost. Give the
    /// ledger's own to [`Writer::rewind`](crate::Writer::rewind), up to the first that reaches their end.
    pub fn in_doubt(&self, ledger: LedgerId, restores: &[Restore]) -> Blocks {
        in_doubt(self.progress(ledger).kept_by(restores))
    }
}

fn in_doubt(kept: u64) -> Blocks {
    Blocks { after: kept.saturating_sub(COMPARED_BLOCKS), through: kept }
}

/// The last block, up to `kept`, before the first that differs from the ledger's.
pub(crate) fn last_shared(
    database: &Connection,
    index: &Index,
    ledger: LedgerId,
    kept: u64,
    outlines: &[Outline],
) -> Result<u64, Error> {
    let (own, mut stamps) = (&index.ledgers[ledger.index()], None);
    for block in outlines.iter().take_while(|block| block.previous < kept) {
        if let Some((term, own_term)) = block.term.zip(own.term_of(block.number.min(kept))) {
            if term != own_term || block.number > kept {
                return Ok(block.previous);
            }
            continue;
        }
        let stamps = match &stamps {
            Some(stamps) => stamps,
            None => stamps.insert(stamps_of_entries(database, index, ledger, in_doubt(kept))?),
        };
        if let Some((skipped, _)) = stamps.range(block.previous + 1..block.number).next() {
            return Ok(skipped - 1);
        }
        let is_stored =
            block.number <= kept && own.gaps_between(block.number - 1, block.number).is_none();
        if is_stored && stamps.get(&block.number) != block.has_entries.then_some(&block.stamp) {
            return Ok(block.number - 1);
        }
    }
    Ok(kept)
}

/// The stamp of each of `blocks` in which an account has an entry. It reads all later entries.
fn stamps_of_entries(
    database: &Connection,
    index: &Index,
    ledger: LedgerId,
    blocks: Blocks,
) -> Result<BTreeMap<u64, Stamp>, Error> {
    let mut stamps = BTreeMap::new();
    for row in index.extent.rows_after(database, 0).rev() {
        let row = row?;
        let stands = row.label.ledger == ledger && !index.ledgers[ledger.index()].is_undone(&row);
        if stands && matches!(row.label.subject, Subject::Account(_)) {
            if row.label.block <= blocks.after {
                break;
            }
            stamps.extend(
                Some((row.label.block, row.label.stamp)).filter(|it| it.0 <= blocks.through),
            );
        }
    }
    Ok(stamps)
}
