//! What the ledger's observers have last said that they keep.

use std::collections::BTreeMap;

use consensus::{Observers, Position};
use parking_lot::Mutex;
use wire::{Kept, Key, LedgerServers, Span};

/// Observers report about once a second.
const SILENCE_MAX: Span = Span::seconds(10);

#[derive(Clone)]
pub struct Report {
    pub kept: Kept,
    /// On the boot-time clock.
    pub heard_at: u64,
}

impl Report {
    pub fn is_following(&self, now: u64) -> bool {
        self.kept.synced.is_some() && Span(now.saturating_sub(self.heard_at)) <= SILENCE_MAX
    }
}

#[derive(Default)]
pub struct Reports(Mutex<BTreeMap<Key, Report>>);

impl Reports {
    /// Also forgets the observers that are no longer `listed`.
    pub fn hear(&self, observer: Key, report: Report, listed: &LedgerServers) {
        let mut reports = self.0.lock();
        reports.insert(observer, report);
        reports.retain(|observer, _| listed.has_observer(*observer));
    }

    /// How far the `listed` observers are known to have come.
    pub fn progress(&self, listed: &LedgerServers) -> Observers {
        let synced = |report: Option<Report>| {
            let (term, index) = report.and_then(|it| it.kept.synced).unwrap_or_default();
            Position { term, index }
        };
        let all = Vec::from_iter(self.of(listed).into_iter().map(synced));
        let ends = all.iter().min().zip(all.iter().max());
        ends.map_or(Observers::NONE, |(&slowest, &furthest)| Observers { slowest, furthest })
    }

    /// That of each `listed` observer, in order, if it has made one since this replica started.
    pub fn of(&self, listed: &LedgerServers) -> Vec<Option<Report>> {
        let reports = self.0.lock();
        listed.observers.iter().map(|it| reports.get(&it.identity).cloned()).collect()
    }
}
