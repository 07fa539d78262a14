//! What the ledger's observers have last said that they keep.

use std::collections::BTreeMap;

use consensus::Position;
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

/// What replication needs of a report.
pub fn for_consensus(Kept { synced, records }: &Kept) -> consensus::Report {
    let (term, index) = synced.unwrap_or_default();
    consensus::Report { synced: Position { term, index }, runs: records.clone() }
}

pub fn keys_of(listed: &LedgerServers) -> Vec<[u8; 32]> {
    listed.observers.iter().map(|it| it.identity.0).collect()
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
