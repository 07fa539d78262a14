//! Where the entries that have left the cache lie on disk.
//!
//! The log is bounded in bytes, so a quiet ledger's may hold a million small entries. Neighbours share
//! their term and segment, which leaves 16 bytes for each.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::LogId;
use crate::segment::{Place, Segment};

/// A run stops at this length, so that no allocation grows with the log.
const RUN_ENTRIES_MAX: usize = 1_024;

/// Entries with consecutive indexes.
#[derive(Default)]
pub(super) struct Places {
    /// None is empty.
    runs: VecDeque<Run>,
}

/// One entry, with the payload bytes of all before it.
pub(super) struct Placed {
    pub(super) id: LogId,
    pub(super) place: Place,
    pub(super) bytes_before: u64,
}

struct Run {
    first: LogId,
    segment: Arc<Segment>,
    offset: u64,
    bytes_before: u64,
    entries: Vec<Relative>,
}

/// Its `offset` and `bytes_before` are counted from its run's.
struct Relative {
    offset: u32,
    bytes_before: u32,
    length: u32,
    checksum: u32,
}

impl Run {
    fn end(&self) -> u64 {
        self.first.index.saturating_add(self.entries.len() as u64)
    }

    /// `None` if the entry needs a run of its own.
    fn relative(&self, Placed { id, place, bytes_before }: &Placed) -> Option<Relative> {
        let fits = self.entries.len() < RUN_ENTRIES_MAX
            && id.term == self.first.term
            && Arc::ptr_eq(&place.segment, &self.segment);
        let from = |base: u64, value: u64| u32::try_from(value.checked_sub(base)?).ok();
        fits.then_some(Relative {
            offset: from(self.offset, place.offset)?,
            bytes_before: from(self.bytes_before, *bytes_before)?,
            length: place.length,
            checksum: place.checksum,
        })
    }

    fn get(&self, position: usize) -> Option<Placed> {
        let &Relative { offset, bytes_before, length, checksum } = self.entries.get(position)?;
        let (segment, offset) = (self.segment.clone(), self.offset + u64::from(offset));
        Some(Placed {
            id: LogId { index: self.first.index + position as u64, ..self.first },
            place: Place { segment, offset, length, checksum },
            bytes_before: self.bytes_before + u64::from(bytes_before),
        })
    }
}

impl Places {
    pub(super) fn first_index(&self) -> Option<u64> {
        self.runs.front().map(|run| run.first.index)
    }

    pub(super) fn last(&self) -> Option<Placed> {
        self.runs.back().and_then(|run| run.get(run.entries.len() - 1))
    }

    pub(super) fn get(&self, index: u64) -> Option<Placed> {
        let run =
            &self.runs[self.runs.partition_point(|it| it.first.index <= index).checked_sub(1)?];
        run.get(usize::try_from(index - run.first.index).ok()?)
    }

    /// Adds the entry that follows the last.
    pub(super) fn push(&mut self, entry: Placed) {
        if self.runs.back().and_then(|run| run.relative(&entry)).is_none() {
            let (first, bytes_before) = (entry.id, entry.bytes_before);
            let (segment, offset) = (entry.place.segment.clone(), entry.place.offset);
            self.runs.push_back(Run { first, segment, offset, bytes_before, entries: vec![] });
        }
        let run = self.runs.back_mut().expect("there is a run");
        run.entries.push(run.relative(&entry).expect("it fits"));
    }

    /// Drops the entries from `index` on.
    pub(super) fn truncate(&mut self, index: u64) {
        while self.runs.pop_back_if(|run| run.first.index >= index).is_some() {}
        if let Some(run) = self.runs.back_mut().filter(|run| run.end() > index) {
            run.entries.truncate((index - run.first.index) as usize);
        }
    }

    /// Drops the entries below `index`.
    pub(super) fn drop_below(&mut self, index: u64) {
        while self.runs.pop_front_if(|run| run.end() <= index).is_some() {}
        if let Some(run) = self.runs.front_mut().filter(|run| run.first.index < index) {
            run.entries.drain(..(index - run.first.index) as usize);
            run.first.index = index;
        }
    }

    #[cfg(test)]
    pub(super) fn heap_bytes(&self) -> usize {
        let entries: usize = self.runs.iter().map(|run| run.entries.capacity()).sum();
        self.runs.capacity() * size_of::<Run>() + entries * size_of::<Relative>()
    }
}
