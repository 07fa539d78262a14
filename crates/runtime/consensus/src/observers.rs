//! Decides which committed entries the group's observers still need. It does no I/O.
//!
//! **The invariant.** Every committed block has a synced record, or can still get one from an observer's
//! saved state and an unbroken log. So the log is freed only on reports of synced records.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use host::tls::PublicKey;

use crate::Position;

/// The work that one observer has finished and synced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// It needs no entry before this one. It may have skipped some of them.
    pub synced: Position,
    /// The runs of blocks that it did not skip, in order, each as the index before it and its last.
    pub runs: Vec<(u64, u64)>,
}

impl Report {
    /// Whether it has the blocks above `after`, up to `last` or to the end of all that it has.
    fn covers(&self, after: u64, last: u64) -> bool {
        let last = self.runs.last().map_or(last, |newest| last.min(newest.1));
        self.runs.iter().any(|run| run.0 <= after && after < run.1 && last <= run.1)
    }

    fn includes(&self, earlier: &Self) -> bool {
        let has = |old: &(u64, u64)| self.runs.iter().any(|it| it.0 <= old.0 && old.1 <= it.1);
        self.synced >= earlier.synced && earlier.runs.iter().all(has)
    }
}

/// Who the observers are, and what each has last reported. Of one that is silent, nothing is assumed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Observers {
    listed: Vec<PublicKey>,
    reports: BTreeMap<PublicKey, Report>,
}

impl Observers {
    /// With none, no entry is copied, and none that was held earlier is freed.
    pub fn new(listed: Vec<PublicKey>) -> Self {
        Self { listed, reports: BTreeMap::new() }
    }

    /// Takes another list, unless it is empty.
    pub fn relist(&mut self, listed: Vec<PublicKey>) {
        if !listed.is_empty() {
            self.listed = listed;
        }
    }

    /// A list may be a mistake. So the reports of those that it leaves out stay until all in it have reported.
    pub fn hear(&mut self, observer: PublicKey, report: Report) {
        self.reports.insert(observer, report);
        if self.each().all(|it| it.is_some()) {
            self.reports.retain(|key, _| self.listed.contains(key));
        }
    }

    /// Takes the reports that were `saved` before a restart, except where it has heard newer ones.
    pub fn recall(&mut self, mut saved: Self) {
        saved.reports.append(&mut self.reports);
        self.reports = saved.reports;
    }

    /// Whether an observer has lost something that it had reported in `earlier`.
    pub fn has_less_than(&self, earlier: &Self) -> bool {
        let mut earlier = earlier.reports.iter();
        earlier.any(|(key, old)| self.reports.get(key).is_some_and(|it| !it.includes(old)))
    }

    /// Every listed observer has passed the entries before this one, so they may be freed.
    pub fn passed(&self) -> Option<Position> {
        self.each().map(|it| it.map(|it| it.synced).unwrap_or_default()).min()
    }

    /// Whether the oldest held entries may go to make room, although some observer has not passed them.
    /// They follow the index `after` and end at `last`, and the log is unbroken from there to `reach`.
    ///
    /// Later blocks cannot be executed without them. So one observer must have all of those as far as it
    /// has come, or else no observer that is behind can begin with these entries.
    pub fn may_drop(&self, after: u64, last: Position, reach: u64) -> bool {
        let is_stranded =
            |it: Option<&Report>| it.is_some_and(|it| it.synced > last || it.synced.index < after);
        self.have_recorded(after, last, reach)
            || self.each().all(is_stranded) && self.each().flatten().any(|it| it.synced > last)
    }

    /// Whether one observer has passed `last`, and has skipped no block between `after` and `reach`.
    pub fn have_recorded(&self, after: u64, last: Position, reach: u64) -> bool {
        self.each().flatten().any(|it| it.synced > last && it.covers(after, reach))
    }

    /// Whether an observer may need the entries up to `first`, to make a record that none has.
    pub fn need_entries_through(&self, first: Position) -> bool {
        let is_needed = |passed: Position| {
            passed <= first && !self.have_recorded(passed.index, first, u64::MAX)
        };
        first.index > 0 && self.passed().is_some_and(is_needed)
    }

    fn each(&self) -> impl Iterator<Item = Option<&Report>> {
        self.listed.iter().map(|key| self.reports.get(key))
    }
}
