//! Copies the oldest rows of the live file into a new segment, and reads that back to be sure of it.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};

use foldhash::HashMap;
use wire::{LedgerId, Span, Stamp, decode, encode};

use super::Segment;
use super::file::{FileWriter, scan};
use super::item::{Item, digest_of, owner};
use super::series::Series;
use super::sort::Sorter;
use crate::chain::{block_key, block_of};
use crate::checkpoint::free_bytes;
use crate::entry::Subject;
use crate::extent::Extent;
use crate::orders::index::names_in;
use crate::progress::{At, Progress};
use crate::receipts::stored_proof;
use crate::row::Row;
use crate::{Error, History, durable};

/// Each read of the live file is this short, since a checkpoint may wait for it.
const ROWS_PER_READ: usize = 4_096;
pub(super) const DRAFT: &str = ".draft";

/// When a segment ends.
#[derive(Clone, Copy, Debug)]
pub struct Sealing {
    /// At each multiple of this much of the venue's time.
    pub every: Span,
    /// Or else with the block in which it reaches this many entries.
    pub entries: u64,
}

impl Default for Sealing {
    /// At full load a segment is then about two minutes, which were 1.2 GB of the live file.
    fn default() -> Self {
        Self { every: Span::hours(1), entries: 1 << 22 }
    }
}

/// What the history held when a segment was begun.
pub(super) struct Plan {
    pub previous: Segment,
    pub extent: Extent,
    pub ledgers: Vec<Progress>,
    /// The venue's entries from this time on are left for the next segment.
    pub deadline: Stamp,
    pub entries_max: u64,
}

/// A segment whose file is synced and pending, and the last row of each series in it.
pub(super) struct Built {
    pub segment: Segment,
    pub series_through: [Option<At>; 2],
}

struct Builder<'a> {
    history: &'a History,
    plan: &'a Plan,
    cancelled: &'a AtomicBool,
    segment: Segment,
    sorter: Sorter,
    /// The sum of the checksums of the items, which does not depend on their order.
    sum: u64,
}

pub(super) fn build(
    history: &History,
    plan: &Plan,
    cancelled: &AtomicBool,
) -> Result<Built, Error> {
    let (folder, previous) = (&history.segments().folder, &plan.previous);
    let segment = Segment {
        number: previous.number + 1,
        after: previous.last,
        last_proof: previous.last_proof,
        start: Stamp(u64::MAX),
        until: previous.until,
        undone: plan.ledgers[LedgerId::VENUE.index()].undone.len() as u64,
        ..Segment::default()
    };
    let draft = folder.join(DRAFT);
    let sorter = Sorter::new(&draft, free_bytes(folder)?)?;
    let mut builder = Builder { history, plan, cancelled, segment, sorter, sum: 0 };
    builder.add_entries()?;
    builder.add_proofs()?;
    let series_through = [builder.add_series(Series::Fees)?, builder.add_series(Series::Marks)?];

    let Builder { mut segment, sorter, mut sum, .. } = builder;
    let mut file = FileWriter::create(&draft)?;
    sorter.drain(|item, bytes| Ok(go_on(cancelled).and_then(|()| file.add(item, bytes))?))?;
    file.finish(&mut segment)?;
    scan(
        &segment,
        &draft,
        |_| true,
        |group| {
            for row in 0..group.places.len() {
                sum = sum.wrapping_sub(crc32fast::hash(&encode(&group.item(row))).into());
            }
            Ok(go_on(cancelled)?)
        },
    )?;
    if sum != 0 {
        return Err(
            std::io::Error::other("a new segment did not read back as it was written").into()
        );
    }
    fs::rename(draft, segment.pending(folder))?;
    durable::sync(folder)?;
    Ok(Built { segment, series_through })
}

fn go_on(cancelled: &AtomicBool) -> std::io::Result<()> {
    match cancelled.load(Ordering::Relaxed) {
        true => Err(std::io::Error::other("sealing was cancelled")),
        false => Ok(()),
    }
}

/// Whether the entry was filed with its block. Those about orders come at the end of their batch.
fn is_in_turn(row: &Row) -> bool {
    let subject = row.label.subject;
    !matches!(subject, Subject::Orders(_) | Subject::StrayFills(_) | Subject::ReusedIds)
        && !subject.stays_live()
}

impl Builder<'_> {
    fn add(&mut self, item: &Item) -> Result<(), Error> {
        go_on(self.cancelled)?;
        self.sum = self.sum.wrapping_add(crc32fast::hash(self.sorter.add(item)?).into());
        Ok(())
    }

    fn add_entries(&mut self) -> Result<(), Error> {
        let plan = self.plan;
        let (mut ids, mut newest) = (plan.extent.ids_after(self.segment.after), HashMap::default());
        let (mut block, mut until) = (None, plan.deadline.min(plan.ledgers[0].stamp));
        'rows: loop {
            let rows: Vec<_> = self.history.read(|store| {
                let snapshot = store.unchecked_transaction()?;
                ids.by_ref().take(ROWS_PER_READ).map(|id| Row::get(&snapshot, id)).collect()
            })?;
            if rows.is_empty() {
                break;
            }
            for row in rows {
                let (label, count) = (row.label, self.segment.entries);
                if is_in_turn(&row)
                    && block.replace((label.ledger, label.block))
                        != Some((label.ledger, label.block))
                {
                    if count >= plan.entries_max {
                        let venue = self.segment.blocks.get(&LedgerId::VENUE);
                        until = until.min(venue.map_or(Stamp(0), |(_, last)| last.1));
                        break 'rows;
                    }
                    if count > 0 && label.ledger == LedgerId::VENUE && label.stamp >= plan.deadline
                    {
                        break 'rows;
                    }
                }
                if owner(label.subject).is_none() {
                    newest.insert(label.subject, row.id);
                }
                self.add_entry(row)?;
            }
        }
        self.segment.until = self.segment.until.max(until);
        self.segment.start = self.segment.start.min(self.segment.end);
        newest
            .into_iter()
            .try_for_each(|(list, id)| self.add(&Item::Name { digest: digest_of(list), id }))
    }

    fn add_entry(&mut self, row: Row) -> Result<(), Error> {
        let (segment, label) = (&mut self.segment, row.label);
        (segment.last, segment.entries) = (row.id, segment.entries + 1);
        // A handover that was fetched by itself has no time.
        if label.stamp != Stamp(0) {
            (segment.start, segment.end) =
                (segment.start.min(label.stamp), segment.end.max(label.stamp));
        }
        if is_in_turn(&row) && !self.plan.ledgers[label.ledger.index()].is_undone(&row) {
            let at = (label.block, label.stamp);
            segment.blocks.entry(label.ledger).or_insert((at, at)).1 = at;
        }
        if label.subject.is_lien() {
            let (proof, ..): (u64, u64, wire::Message) = decode(&row.body)?;
            segment.last_proof = segment.last_proof.max(proof);
        }
        for (digest, id) in names_in(&row)? {
            self.segment.names += 1;
            self.add(&Item::Name { digest, id })?;
        }
        self.add(&Item::Entry(row))
    }

    fn add_proofs(&mut self) -> Result<(), Error> {
        for id in self.plan.previous.last_proof + 1..=self.segment.last_proof {
            let body = self.history.read(|store| stored_proof(store, id))?;
            let body = body.ok_or_else(|| Error::Damaged(format!("proof {id} is missing")))?;
            self.add(&Item::Proof { id, body })?;
        }
        Ok(())
    }

    /// Returns its last row.
    fn add_series(&mut self, series: Series) -> Result<Option<At>, Error> {
        let (table, end) = (series.table(), block_key((0, self.segment.until)));
        let (mut next, mut last) = (self.history.read(|it| table.before(it, &[0]))?.next, None);
        while let Some(key) = next.filter(|key| *key < end) {
            let (link, at) = (self.history.read(|it| table.up_to(it, &key))?, block_of(&key)?);
            self.segment.series_from[series as usize].get_or_insert(at);
            self.add(&Item::Point { series, at, body: link.bytes })?;
            (next, last) = (link.next, Some(at));
        }
        Ok(last)
    }
}
