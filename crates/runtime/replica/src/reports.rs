//! What the ledger's observers have last said that they keep.

use std::collections::BTreeMap;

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

    /// That of each `listed` observer, in order, if it has made one since this replica started.
    pub fn of(&self, listed: &LedgerServers) -> Vec<Option<Report>> {
        let reports = self.0.lock();
        listed.observers.iter().map(|it| reports.get(&it.identity).cloned()).collect()
    }
}
