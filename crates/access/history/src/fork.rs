//! Finds the last block that a history shares with a ledger that has been restored.
//!
//! A restore names the last block that it kept. But the log that survived may end in blocks that
//! had never committed, while the replicas that were lost went on and gave their numbers to others.
//! So the blocks up to that one are compared: by their terms, or else by their stamps and entries.
//! Two logs that have one block in common have all earlier ones in common too. If the ledger has
//! dropped every block that could show that, the history keeps its entries and names a gap.

use std::collections::BTreeMap;

use wire::{LedgerId, Record, Restore, Span, Stamp};

use crate::entry::{Subject, filing};
use crate::progress::At;
use crate::reader::Index;
use crate::store::Store;
use crate::{Blocks, Error, History};

/// How many blocks are compared. A leader leaves at most 256 uncommitted, and several in a row may.
const COMPARED_BLOCKS: u64 = 4_096;

/// No ledger drops its records and their summaries this soon after it has made them.
const KEPT_AT_LEAST: Span = Span::seconds(10 * 60);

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

impl Outline {
    /// Stands in for the blocks `in_doubt`, if the ledger has none of them and was restored `age` ago.
    /// Its records may start at a backup's snapshot, but after a while it may as well have dropped them.
    pub fn of_dropped(in_doubt: Blocks, age: Span) -> Option<Self> {
        let (previous, number) = (in_doubt.through, in_doubt.through + 1);
        let unknown = Self { previous, number, term: None, stamp: Stamp(0), has_entries: false };
        (age > KEPT_AT_LEAST).then_some(unknown)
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

/// Where a history and its restored ledger part.
pub(crate) struct Fork {
    /// The last block before the first that is known to differ.
    pub kept: u64,
    /// The last block that they surely share, if those from there to `kept` could not be compared.
    pub sure: Option<At>,
}

pub(crate) fn find(
    store: &Store,
    index: &Index,
    ledger: LedgerId,
    restores: &[Restore],
    outlines: &[Outline],
) -> Result<Fork, Error> {
    let own = &index.ledgers[ledger.index()];
    let (numbered, mut has_match) = (own.kept_by(restores), false);
    let kept = last_shared(store, index, ledger, numbered, outlines, &mut has_match)?;
    // Whole records with no summaries before them start at a snapshot, whose blocks had committed.
    let starts_at_snapshot = outlines.first().is_some_and(|it| it.term.is_some());
    let compared_after = outlines.first().map_or(kept, |it| it.previous.min(kept));
    let committed = own.least_kept(restores).map_or(kept, |it| in_doubt(it).after);
    if has_match || starts_at_snapshot && kept == numbered || compared_after <= committed {
        return Ok(Fork { kept, sure: None });
    }
    let blocks = Blocks { after: committed, through: kept };
    let stamp = stamps_of_entries(store, index, ledger, blocks)?.1;
    Ok(Fork { kept, sure: Some((committed, stamp)) })
}

/// The last block, up to `kept`, before the first that differs from the ledger's.
fn last_shared(
    store: &Store,
    index: &Index,
    ledger: LedgerId,
    kept: u64,
    outlines: &[Outline],
    has_match: &mut bool,
) -> Result<u64, Error> {
    let own = store.absent.applied_to(ledger, index.ledgers[ledger.index()].clone());
    let mut stamps = None;
    for block in outlines.iter().take_while(|block| block.previous < kept) {
        if let Some((term, own_term)) = block.term.zip(own.term_of(block.number.min(kept))) {
            if term != own_term || block.number > kept {
                return Ok(block.previous);
            }
            *has_match = true;
            continue;
        }
        let stamps = match &stamps {
            Some(stamps) => stamps,
            None => stamps.insert(stamps_of_entries(store, index, ledger, in_doubt(kept))?.0),
        };
        if let Some((skipped, _)) = stamps.range(block.previous + 1..block.number).next() {
            return Ok(skipped - 1);
        }
        let is_stored =
            block.number <= kept && own.gaps_between(block.number - 1, block.number).is_none();
        if is_stored && stamps.get(&block.number) != block.has_entries.then_some(&block.stamp) {
            return Ok(block.number - 1);
        }
        *has_match |= is_stored && block.has_entries;
    }
    Ok(kept)
}

/// The stamp of each of `blocks` in which an account has an entry, and that of the last entry
/// before them. It reads all later entries.
fn stamps_of_entries(
    store: &Store,
    index: &Index,
    ledger: LedgerId,
    blocks: Blocks,
) -> Result<(BTreeMap<u64, Stamp>, Stamp), Error> {
    let mut stamps = BTreeMap::new();
    for row in store.entries_after(&index.extent, 0).rev() {
        let row = row?;
        let stands = row.label.ledger == ledger && !index.ledgers[ledger.index()].is_undone(&row);
        if stands && matches!(row.label.subject, Subject::Account(_)) {
            if row.label.block <= blocks.after {
                return Ok((stamps, row.label.stamp));
            }
            stamps.extend(
                Some((row.label.block, row.label.stamp)).filter(|it| it.0 <= blocks.through),
            );
        }
    }
    Ok((stamps, Stamp(0)))
}
