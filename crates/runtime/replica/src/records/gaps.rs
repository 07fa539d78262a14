//! Which blocks are missing, and storing copies of them that were fetched from elsewhere.
//!
//! A gap is filled from its start, a file at a time, and each file is whole and synced before it has
//! its name. So a crash costs only the file that was being fetched.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use wire::{Coverage, Record, encode};

use super::shelf::{Blocks, Contents, Draft, FETCHED, segment_bytes};
use super::summaries::{Held, Summaries, is_empty, summary_of};
use super::{Archive, Era, segment};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    pub blocks: Blocks,
    /// Whether it lies before the oldest record, where only summaries are kept.
    pub is_of_summaries: bool,
    /// When it was found. The records of a later one may be of another history.
    pub era: Era,
}

impl Gap {
    /// Those that another observer has.
    pub fn parts_in(self, theirs: &Coverage) -> impl Iterator<Item = Self> + '_ {
        let parts = theirs.within((self.blocks.after, self.blocks.last));
        parts.map(move |(after, last)| Self { blocks: Blocks { after, last }, ..self })
    }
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
    pub(super) fn add(&mut self, after: u64, record: Record) {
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
    let before =
        Blocks { after: summaries.contents.last.max(summaries.expired), last: records.oldest() };
    let before = (before.after < before.last && records.bytes() < bytes_max).then_some(before);
    before.into_iter().chain(records.gaps()).collect()
}

fn summary_gaps(records: &Contents, Held { contents, expired, .. }: &Held) -> Vec<Blocks> {
    let before = Blocks { after: 0, last: contents.oldest() };
    let after = Blocks { after: contents.last, last: records.oldest() };
    let mut gaps = Vec::from_iter([before].into_iter().chain(contents.gaps()).chain([after]));
    gaps.iter_mut().for_each(|it| it.after = it.after.max(*expired));
    gaps.retain(|it| it.after < it.last);
    gaps
}

impl Archive {
    /// Makes a gap of any damage that a reader has found.
    pub async fn mark_damage(self: Arc<Self>) {
        let Some(block) = self.damaged.lock().take() else { return };
        let archive = self.clone();
        self.writer.run(move |()| drop(archive.write(|shelf| shelf.examine(block)))).await;
        self.change_summaries(move |summaries, records| summaries.examine(block, records)).await;
    }

    /// Takes over what the other observers' retention has dropped, up to its own oldest block.
    pub async fn expire(self: Arc<Self>, through: u64) {
        let Some(Coverage { expired, runs, .. }) = self.coverage() else { return };
        let through = through.min(runs.first().map_or(0, |it| it.0));
        if through > expired {
            self.change_summaries(move |summaries, records| summaries.expire(through, records))
                .await;
        }
    }

    async fn change_summaries(
        self: Arc<Self>,
        change: impl FnOnce(&mut Summaries, &Contents) -> io::Result<Held> + Send + 'static,
    ) {
        let changing = self.pruner.clone().run(move |()| {
            let mut summariser = self.summariser.lock();
            let records = self.contents.borrow().clone();
            if let Some(Ok(held)) = records.map(|it| change(&mut summariser, &it)) {
                *self.summaries.lock() = Some(held);
            }
        });
        changing.await;
    }

    /// Those of records come first. The blocks just before the oldest record may be in both kinds.
    pub fn gaps(&self) -> Vec<Gap> {
        let (era, records) = (self.era(), self.contents.borrow().clone());
        let Some((records, summaries)) = records.zip(self.summaries.lock().clone()) else {
            return vec![];
        };
        let gap = |is_of_summaries| move |blocks| Gap { blocks, is_of_summaries, era };
        let of_records = record_gaps(&records, &summaries, self.bytes_max).into_iter();
        let of_summaries = summary_gaps(&records, &summaries).into_iter();
        of_records.map(gap(false)).chain(of_summaries.map(gap(true))).collect()
    }

    /// What it has and lacks. `None` until it has tried to open both the records and the summaries.
    pub fn coverage(&self) -> Option<Coverage> {
        let (progress, summaries) = (self.progress.borrow().clone(), self.summaries.lock().clone());
        let is_open = progress.contents.is_some() && summaries.is_some();
        (is_open || self.metrics.records.failures.get() > 0).then_some(())?;
        let written = progress.contents.as_ref().map_or(0, |it| it.last);
        let last = written.max(if progress.is_failing { self.executed.load(Relaxed) } else { 0 });
        let (expired, mut runs) =
            (summaries.as_ref().map_or(0, |it| it.expired), Vec::<(u64, u64)>::new());
        let shelves = summaries.map(|it| it.contents).into_iter().chain(progress.contents);
        for run in shelves.flat_map(|it| it.held()) {
            match runs.last_mut().filter(|(_, end)| *end >= run.after) {
                Some((_, end)) => *end = run.last.max(*end),
                None => runs.push((run.after, run.last)),
            }
        }
        Some(Coverage { expired, runs, last, is_failing: progress.is_failing || !is_open })
    }

    /// Notes the missing runs that no other observer had in this `era`, or could still execute.
    pub fn give_up(&self, era: Era, lost: Vec<(u64, u64)>) {
        *self.lost.lock() = (era, lost);
    }

    /// The missing runs that may still come.
    pub fn awaited(&self) -> Vec<(u64, u64)> {
        let Some(coverage) = self.coverage() else { return vec![(0, u64::MAX)] };
        let (era, lost) = self.lost.lock().clone();
        let lost = Coverage::new(0, if era == self.era() { lost } else { vec![] }, u64::MAX);
        Coverage::missing_from_all([&coverage, &lost])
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
        self.pruner.clone().run(move |()| self.store_now(filling)).await
    }

    /// The same, on the pruner's thread.
    pub(super) fn store_now(&self, filling: Filling) -> io::Result<Option<u64>> {
        let Filling { gap, blocks: Some(blocks), stored, .. } = filling else { return Ok(None) };
        let is_stored = match gap.is_of_summaries {
            true => self.store_summaries(gap, blocks, &stored)?,
            false => self.store_records(gap, blocks, &stored)?,
        };
        Ok(is_stored.then_some(blocks.last))
    }

    /// What is left of `gap` around the start of `blocks`.
    fn rest_of(&self, gap: Gap, blocks: Blocks) -> Option<Blocks> {
        let is_alike = |it: &Gap| (it.is_of_summaries, it.era) == (gap.is_of_summaries, gap.era);
        let mut gaps = self.gaps().into_iter().filter(is_alike).map(|it| it.blocks);
        gaps.find(|it| (it.after..it.last).contains(&blocks.after))
    }

    fn store_records(&self, gap: Gap, blocks: Blocks, stored: &[u8]) -> io::Result<bool> {
        let draft = Draft::write(&*self.folder()?, FETCHED, blocks, stored)?;
        let mut is_stored = false;
        let written = self.write(|shelf| {
            // Execution may have just filled some of it.
            let is_empty = |it: &Blocks| it.last <= blocks.after || blocks.last <= it.after;
            let rest = self.rest_of(gap, blocks).filter(|rest| blocks.last <= rest.last);
            let rest = rest.filter(|_| shelf.contents().held().iter().all(is_empty));
            is_stored = rest.is_some();
            rest.map_or(Ok(()), |rest| shelf.insert(draft, rest))
        });
        written.map(|()| is_stored)
    }

    fn store_summaries(&self, gap: Gap, blocks: Blocks, stored: &[u8]) -> io::Result<bool> {
        let mut summariser = self.summariser.lock();
        let (records, rest) = (self.contents.borrow().clone(), self.rest_of(gap, blocks));
        let Some((records, rest)) = records.zip(rest) else { return Ok(false) };
        let held = summariser.insert((blocks, stored), rest, &records);
        *self.summaries.lock() = held.as_ref().ok().cloned();
        held.map(|_| true)
    }
}
