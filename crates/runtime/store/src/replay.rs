//! Reads the log back, as far as it is intact.
//!
//! The first write that does not check out is a torn tail only if no later write exists anywhere.
//! Otherwise it is damage, and is never taken for the end of the log.

use std::collections::VecDeque;
use std::ops::Range;

use host::Folder;

use crate::batch::{Mark, Record, State};
use crate::index::Index;
use crate::scan::{Scan, Write, scan_all};
use crate::segment::{Place, Segment, Used};
use crate::{Error, Result};

/// After this many segments with no entry, a start begins no other. A loop of failed starts would fill the disk.
const IDLE_SEGMENTS_MAX: usize = 4;

/// The log up to its last intact write.
#[derive(Default)]
pub(crate) struct Replay {
    pub(crate) index: Index,
    pub(crate) state: State,
    /// The segments that hold intact writes, oldest first.
    pub(crate) segments: VecDeque<Used>,
    pub(crate) mark: Option<Mark>,
    /// Where the last intact write lies in the last segment.
    last_write: Range<usize>,
    /// Whether the log holds the write that the witness names.
    pub(crate) holds_witnessed: bool,
    pub(crate) damage: Option<String>,
    /// Whether that damage is a read error.
    pub(crate) is_unreadable: bool,
    /// The number of the oldest write that is left.
    pub(crate) first_write: Option<u64>,
    /// Whether the last write is the first of its segment, and holds only the state.
    pub(crate) ends_at_start: bool,
    /// The highest write number on any intact header of a write that was not applied.
    stray_write: Option<u64>,
    witnessed: Option<Mark>,
}

impl Replay {
    /// Replays the segments with these numbers, in ascending order.
    pub(crate) fn run(
        folder: &dyn Folder,
        numbers: &[u64],
        witnessed: Option<Mark>,
    ) -> Result<Self> {
        let mut replay = Self { witnessed, ..Self::default() };
        for scan in scan_all(folder, numbers) {
            match scan.and_then(|scan| replay.read(scan)) {
                Err(Error::Damaged(damage)) => return Ok(Self { damage: Some(damage), ..replay }),
                Err(Error::Unreadable(damage)) => {
                    return Ok(Self { damage: Some(damage), is_unreadable: true, ..replay });
                }
                other => other?,
            }
        }
        if replay.stray_write > Some(replay.writes().saturating_add(1)) {
            replay.damage = Some(replay.describe_break());
        }
        Ok(replay)
    }

    pub(crate) fn ends_in_torn_write(&self) -> bool {
        self.damage.is_none() && self.stray_write.is_some()
    }

    /// Where a start goes on in the last segment, unless it begins a new one.
    pub(crate) fn resumes_at(&self) -> Option<u64> {
        let idle = self.segments.iter().rev().take_while(|used| used.highest_index.is_none());
        let is_clean = self.damage.is_none() && self.stray_write.is_none();
        (is_clean && idle.count() >= IDLE_SEGMENTS_MAX).then_some(self.last_write.end as u64)
    }

    /// Whether every segment that the state still needs was found.
    pub(crate) fn is_whole(&self) -> bool {
        self.segments.front().is_none_or(|used| used.segment.number <= self.state.oldest_segment)
    }

    /// Makes sure that the last write is on the disk and not only in the page cache. It is written
    /// again first, because after a failed sync the kernel believes those pages to be clean.
    pub(crate) fn sync_last_write(&self) -> Result<()> {
        let Some(Used { segment, .. }) = self.segments.back() else { return Ok(()) };
        let mut bytes = vec![0; self.last_write.len()];
        segment.file.read_at(self.last_write.start as u64, &mut bytes)?;
        segment.file.write_at(self.last_write.start as u64, &bytes)?;
        Ok(segment.file.sync()?)
    }

    fn read(&mut self, Scan { segment, writes, stray_write }: Scan) -> Result<()> {
        let mut unused = Some(segment);
        for Write { header, range, records } in writes {
            let Some(records) =
                records.filter(|_| self.mark.is_none_or(|it| it == header.previous))
            else {
                if unused.is_some() {
                    return Err(Error::Damaged(self.describe_break()));
                }
                // No tear leaves an intact write out of place. It stays damage unless an earlier
                // repair has carried the log on in the next segment.
                self.stray_write = Some(u64::MAX);
                return Ok(());
            };
            self.ends_at_start = unused.is_some() && matches!(records[..], [(Record::State(_), _)]);
            self.segments
                .extend(unused.take().map(|segment| Used { segment, highest_index: None }));
            self.apply(records);
            self.last_write = range;
            self.mark = Some(header.mark());
            self.first_write = self.first_write.or(Some(self.writes()));
            self.holds_witnessed |= self.mark == self.witnessed;
            self.stray_write = None;
        }
        self.stray_write = self.stray_write.max(stray_write);
        Ok(())
    }

    fn apply(&mut self, records: Vec<(Record, Option<Place>)>) {
        let used = self.segments.back_mut().expect("the segment was just added");
        for (record, place) in records {
            match record {
                Record::Entry { id, .. } => {
                    self.index.push_replayed(id, place.expect("an entry has a payload"));
                    used.holds(id.index);
                }
                Record::Truncate { from } => self.index.truncate(from),
                Record::State(state) => {
                    state.purged.into_iter().for_each(|purged| self.index.purge(purged.index));
                    self.state = state;
                }
            }
        }
    }

    fn writes(&self) -> u64 {
        self.mark.map_or(0, |mark| mark.writes)
    }

    fn describe_break(&self) -> String {
        match self.segments.back() {
            Some(used) => format!(
                "the log is damaged after write {} in {}",
                self.writes(),
                Segment::name(used.segment.number)
            ),
            None => "the log is damaged at its start".to_owned(),
        }
    }
}
