//! The segments that are not in the folder. To a reader, each run of them is a gap with a name.

use std::collections::{BTreeMap, HashSet};
use std::ffi::OsString;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, fs, io};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wire::{LedgerId, Stamp};

use super::{Segment, Segments};
use crate::progress::{Gap, Progress};
use crate::{Blocks, Coverage, Period};

/// A folder's time of change is coarse, so one that is newer than this may hide a second change.
const SETTLED_AFTER: Duration = Duration::from_secs(1);

/// Segments of a history, one after another, that have been archived, dropped or lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AbsentSegments {
    /// The name of the oldest.
    pub first: String,
    /// The name of the newest.
    pub last: String,
    /// The stamp of their earliest entry.
    pub start: Stamp,
    /// The stamp of their latest entry.
    pub end: Stamp,
}

#[derive(Default)]
pub(crate) struct Absences {
    /// Oldest first.
    runs: Vec<Run>,
    pub dropped: u64,
    /// How many are absent with no tombstone.
    pub missing: u64,
    pub bytes: u64,
}

struct Run {
    named: AbsentSegments,
    /// It has the entries with ids above `after`, up to `last`.
    after: u64,
    last: u64,
    gaps: BTreeMap<LedgerId, Gap>,
    /// The venue's blocks in which its orders may have ended. Their reports are filed at the end of
    /// a batch, so they can be in a later segment than the other entries of those blocks.
    orders: Blocks,
}

impl From<&Segment> for AbsentSegments {
    fn from(segment: &Segment) -> Self {
        Self { first: segment.name(), last: segment.name(), start: segment.start, end: segment.end }
    }
}

impl AbsentSegments {
    pub(crate) fn overlaps(&self, period: Period) -> bool {
        !period.starts_after(self.end) && !period.has_ended_by(self.start)
    }

    /// Names them all in one line.
    pub fn list(all: &[Self]) -> String {
        Vec::from_iter(all.iter().map(Self::to_string)).join("; ")
    }
}

impl fmt::Display for AbsentSegments {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { first, last, start, end } = self;
        match first == last {
            true => write!(f, "segment {first} ({start} to {end})"),
            false => write!(f, "segments {first} to {last} ({start} to {end})"),
        }
    }
}

impl Absences {
    /// The id of the last entry before the absent segments that have entry `id`, and their names.
    pub fn around(&self, id: u64) -> Option<(u64, &AbsentSegments)> {
        let run = self.runs.get(self.runs.partition_point(|run| run.last < id))?;
        (run.after < id).then_some((run.after, &run.named))
    }

    /// No entry up to this id is present.
    pub fn floor(&self) -> u64 {
        self.runs.first().filter(|run| run.after == 0).map_or(0, |run| run.last)
    }

    pub fn named(&self) -> impl Iterator<Item = &AbsentSegments> {
        self.runs.iter().map(|run| &run.named)
    }

    /// The coverage of a list of orders, given the `venue` that this has been [applied to](Self::applied_to).
    pub fn coverage_of_orders(&self, venue: Progress, period: Period) -> Coverage {
        let mut coverage = venue.coverage_of(LedgerId::VENUE, period);
        let runs = self.runs.iter().filter(|run| run.named.overlaps(period));
        coverage.gaps.extend(runs.map(|run| run.orders).filter(|it| it.after < it.through));
        coverage.gaps.sort_by_key(|it| it.after);
        coverage.gaps.dedup_by(|next, first| {
            let overlaps = next.after < first.through;
            if overlaps {
                first.through = first.through.max(next.through);
            }
            overlaps
        });
        coverage
    }

    /// A ledger's position as a reader finds it, with the blocks of absent segments among its gaps.
    pub fn applied_to(&self, ledger: LedgerId, mut progress: Progress) -> Progress {
        let mut gaps = std::mem::take(&mut progress.gaps);
        gaps.extend(self.runs.iter().filter_map(|run| run.gaps.get(&ledger)));
        gaps.sort_by_key(|gap| gap.blocks.through);
        for gap in gaps {
            progress.add_gap((gap.blocks.after, gap.start), gap.blocks.through, gap.next);
        }
        Progress { absent: self.named().cloned().collect(), ..progress }
    }

    /// Adds the last segment of `catalog`.
    fn add(&mut self, catalog: &[Arc<Segment>], ledgers: &[Progress]) {
        let segment = &**catalog.last().expect("it has that segment");
        let (named, after, last) = (AbsentSegments::from(segment), segment.after, segment.last);
        let venue = &ledgers[LedgerId::VENUE.index()];
        let mut standing = catalog.iter().filter_map(|it| it.as_gap(LedgerId::VENUE, venue));
        let orders = Blocks {
            through: standing.clone().next_back().map_or(0, |it| it.blocks.through),
            after: standing.rfind(|it| it.start <= named.start).map_or(0, |it| it.blocks.after),
        };
        if self.runs.last().is_none_or(|run| run.last != after) {
            self.runs.push(Run {
                named: named.clone(),
                after,
                last,
                gaps: BTreeMap::new(),
                orders,
            });
        }
        let run = self.runs.last_mut().expect("there is one by now");
        (run.last, run.named.last) = (last, named.last);
        run.named.start = run.named.start.min(named.start);
        run.named.end = run.named.end.max(named.end);
        run.orders = Blocks { after: run.orders.after.min(orders.after), ..orders };
        for &ledger in segment.blocks.keys() {
            if let Some(gap) = segment.as_gap(ledger, &ledgers[ledger.index()]) {
                let whole = run.gaps.entry(ledger).or_insert(gap);
                (whole.blocks.through, whole.next) = (gap.blocks.through, gap.next);
            }
        }
    }
}

impl Segment {
    /// Its blocks of `ledger` that no restore has undone, if there are any.
    pub fn as_gap(&self, ledger: LedgerId, progress: &Progress) -> Option<Gap> {
        let &((first, start), (last, end)) = self.blocks.get(&ledger)?;
        let through = last.min(progress.kept_of(self.last));
        let blocks = Blocks { after: first.saturating_sub(1), through };
        (blocks.after < through).then_some(Gap { blocks, start, next: (through, end) })
    }
}

impl Segments {
    pub fn absent(&self) -> Arc<Absences> {
        self.absent.read().clone()
    }

    /// Finds which segments are in the folder, unless neither that nor what is undone has changed.
    pub fn rescan(&self, ledgers: impl FnOnce() -> Vec<Progress>) -> io::Result<()> {
        let mut scanned = self.scanned.lock();
        let ledgers = &ledgers();
        let changed = fs::metadata(&self.folder).and_then(|it| it.modified()).ok();
        let state = changed.map(|it| (it, ledgers.iter().map(|it| it.undone.len()).sum()));
        if state.is_some() && *scanned == state {
            return Ok(());
        }
        let is_settled = changed.is_some_and(|it| it.elapsed().is_ok_and(|it| it > SETTLED_AFTER));
        let catalog = self.catalog.read().clone();
        let files: HashSet<OsString> = match fs::read_dir(&self.folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => HashSet::new(),
            files => files?.map(|file| Ok(file?.file_name())).collect::<io::Result<_>>()?,
        };
        let mut absent = Absences::default();
        for (at, segment) in catalog.iter().enumerate() {
            if !files.contains(segment.path("".as_ref()).as_os_str()) {
                let is_dropped = files.contains(segment.tombstone("".as_ref()).as_os_str());
                *(if is_dropped { &mut absent.dropped } else { &mut absent.missing }) += 1;
                absent.bytes += segment.bytes;
                absent.add(&catalog[..=at], ledgers);
            }
        }
        (*self.absent.write(), *scanned) = (Arc::new(absent), state.filter(|_| is_settled));
        Ok(())
    }
}
