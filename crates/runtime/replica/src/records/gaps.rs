//! Which blocks are missing, and storing copies of them that were fetched from elsewhere.
//!
//! A gap is filled from its start, a file at a time, and each file is whole and synced before it has
//! its name. So a crash costs only the file that was being fetched.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use wire::{Record, encode};

use super::shelf::{Blocks, Contents, Draft, segment_bytes};
use super::summaries::{Held, is_empty, summary_of};
use super::{Archive, segment};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    pub blocks: Blocks,
    /// Whether it lies before the oldest record, where only summaries are kept.
    pub is_of_summaries: bool,
    /// The count of loaded states when it was found. A later state may be of another history.
    loads: u64,
}

/// The next file for a gap.
pub struct Filling {
    pub gap: Gap,
    blocks: Option<Blocks>,
    stored: Vec<u8>,
    bytes_max: u64,
}

impl Filling {
    pub fn is_full(&self) -> bool {
        self.blocks.is_some_and(|it| {
            it.last >= self.gap.blocks.last || self.stored.len() as u64 >= self.bytes_max
        })
    }

    /// Adds the next of the `records` that follow block `after`, which is in the gap. It blocks.
    fn add(&mut self, after: u64, record: Record) {
        let previous = self.blocks.map_or(after, |it| it.last);
        let (number, is_whole) = (record.number, record.term != Record::SUMMARY_TERM);
        let record = if self.gap.is_of_summaries { summary_of(record, previous) } else { record };
        if self.gap.is_of_summaries
            && is_whole
            && is_empty(&record)
            && number < self.gap.blocks.last
        {
            return;
        }
        segment::put(&mut self.stored, number, &encode(&record));
        self.blocks.get_or_insert(Blocks { after, last: number }).last = number;
    }
}

fn record_gaps(records: &Contents, summaries: &Held, bytes_max: u64) -> Vec<Blocks> {
    let before = Blocks { after: summaries.contents.last, last: records.oldest() };
    let before = (before.after < before.last && records.bytes() < bytes_max).then_some(before);
    before.into_iter().chain(records.gaps()).collect()
}

fn summary_gaps(records: &Contents, Held { contents, bytes_max }: &Held) -> Vec<Blocks> {
    // Nearer to their bound, the oldest may have been dropped to keep within it.
    let before =
        (contents.bytes() < bytes_max / 2).then_some(Blocks { after: 0, last: contents.oldest() });
    let after = Blocks { after: contents.last, last: records.oldest() };
    let mut gaps = Vec::from_iter(before.into_iter().chain(contents.gaps()).chain([after]));
    gaps.retain(|it| it.after < it.last);
    gaps
}

impl Archive {
    /// Makes a gap of any damage that a reader has found.
    pub async fn mark_damage(self: Arc<Self>) {
        let Some(block) = self.damaged.lock().take() else { return };
        self.writer.clone().run(move |()| drop(self.write(|shelf| shelf.examine(block)))).await;
    }

    /// Those of records come first. The blocks just before the oldest record may be in both kinds.
    pub fn gaps(&self) -> Vec<Gap> {
        let (loads, records) = (self.loads.load(Relaxed), self.contents.borrow().clone());
        let Some((records, summaries)) = records.zip(self.summaries.lock().clone()) else {
            return vec![];
        };
        let gap = |is_of_summaries| move |blocks| Gap { blocks, is_of_summaries, loads };
        let of_records = record_gaps(&records, &summaries, self.bytes_max).into_iter();
        let of_summaries = summary_gaps(&records, &summaries).into_iter();
        of_records.map(gap(false)).chain(of_summaries.map(gap(true))).collect()
    }

    /// Each run of blocks up to `last` that has records or summaries, as the block before it and its last.
    pub fn held_through(&self, last: u64) -> Vec<(u64, u64)> {
        let summaries = self.summaries.lock().clone().map(|it| it.contents);
        let shelves = summaries.into_iter().chain(self.contents.borrow().clone());
        let mut runs = Vec::<(u64, u64)>::new();
        for run in shelves.flat_map(|it| it.held()).filter(|it| it.after < last) {
            match runs.last_mut().filter(|(_, end)| *end >= run.after) {
                Some((_, end)) => *end = run.last.min(last).max(*end),
                None => runs.push((run.after, run.last.min(last))),
            }
        }
        runs
    }

    pub fn filling(&self, gap: Gap) -> Filling {
        let bound = self.summaries.lock().as_ref().map(|it| it.bytes_max);
        let bytes_max = bound.filter(|_| gap.is_of_summaries).unwrap_or(self.bytes_max);
        Filling { gap, blocks: None, stored: vec![], bytes_max: segment_bytes(bytes_max) }
    }

    /// Adds `records` to `filling`. The first that it was ever given must follow block `after`.
    pub async fn extend(&self, mut filling: Filling, after: u64, records: Vec<Record>) -> Filling {
        let adding = self.pruner.run(move |()| {
            records.into_iter().for_each(|record| filling.add(after, record));
            filling
        });
        adding.await
    }

    /// Durably stores `filling`. Gives its last block, unless it is empty or its gap is no more.
    pub async fn store(self: Arc<Self>, filling: Filling) -> io::Result<Option<u64>> {
        let Filling { gap, blocks: Some(blocks), stored, .. } = filling else { return Ok(None) };
        let pruner = self.pruner.clone();
        let storing = pruner.run(move |()| match gap.is_of_summaries {
            true => self.store_summaries(gap, blocks, &stored),
            false => self.store_records(gap, blocks, &stored),
        });
        Ok(storing.await?.then_some(blocks.last))
    }

    /// What is left of `gap` around the start of `blocks`.
    fn rest_of(&self, gap: Gap, blocks: Blocks) -> Option<Blocks> {
        let is_alike =
            |it: &Gap| (it.is_of_summaries, it.loads) == (gap.is_of_summaries, gap.loads);
        let mut gaps = self.gaps().into_iter().filter(is_alike).map(|it| it.blocks);
        gaps.find(|it| (it.after..it.last).contains(&blocks.after))
    }

    fn store_records(&self, gap: Gap, blocks: Blocks, stored: &[u8]) -> io::Result<bool> {
        let draft = Draft::write(&*self.disk.folder(&self.path)?, blocks, stored)?;
        let mut is_stored = false;
        let written = self.write(|shelf| {
            let rest = self.rest_of(gap, blocks).filter(|rest| blocks.last <= rest.last);
            is_stored = rest.is_some();
            rest.map_or(Ok(()), |rest| shelf.insert(draft, rest))
        });
        written.map(|()| is_stored)
    }

    fn store_summaries(&self, gap: Gap, blocks: Blocks, stored: &[u8]) -> io::Result<bool> {
        let mut summariser = self.summariser.lock();
        let (records, rest) = (self.contents.borrow().clone(), self.rest_of(gap, blocks));
        let (Some(summaries), Some(records), Some(rest)) = (summariser.as_mut(), records, rest)
        else {
            return Ok(false);
        };
        let held = summaries.insert((blocks, stored), rest, &records);
        *self.summaries.lock() = held.as_ref().ok().cloned();
        held.map(|_| true)
    }
}
