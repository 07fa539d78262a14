//! The entries of the log as readers see them, unsynced ones included.
//!
//! A payload stays in memory until it is on disk and has aged out of the cache.

mod places;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;

use self::places::{Placed, Places};
use crate::LogId;
use crate::segment::Place;

/// The cache holds no more entries than this, however small. That is 4 s of blocks at the highest
/// rate. With only its bound in bytes, a quiet ledger's cache would grow for a day.
const CACHED_ENTRIES_MAX: usize = 4_000;

/// Where to get a payload.
pub(crate) enum Source {
    Memory(Bytes),
    Disk(Place),
}

impl Source {
    fn bytes(&self) -> u64 {
        match self {
            Self::Memory(payload) => payload.len() as u64,
            Self::Disk(place) => place.length.into(),
        }
    }
}

/// Tells an entry from another that took its index while it waited for the disk.
pub(crate) type Ticket = u64;

struct Cached {
    id: LogId,
    ticket: Ticket,
    payload: Bytes,
    /// Known once the entry is written.
    place: Option<Place>,
    /// The payload bytes of all entries before this one, purged ones included.
    bytes_before: u64,
}

/// An entry, whether or not it is cached.
struct Found {
    id: LogId,
    source: Source,
    bytes_before: u64,
}

impl From<&Cached> for Found {
    fn from(it: &Cached) -> Self {
        Self {
            id: it.id,
            source: Source::Memory(it.payload.clone()),
            bytes_before: it.bytes_before,
        }
    }
}

impl From<Placed> for Found {
    fn from(Placed { id, place, bytes_before }: Placed) -> Self {
        Self { id, source: Source::Disk(place), bytes_before }
    }
}

/// Entries with consecutive indexes: first those that are only on disk, and then the cached ones.
#[derive(Default)]
pub(crate) struct Index {
    places: Places,
    cached: VecDeque<Cached>,
    next_ticket: Ticket,
}

impl Index {
    pub(crate) fn last(&self) -> Option<LogId> {
        self.newest().map(|it| it.id)
    }

    pub(crate) fn id_at(&self, index: u64) -> Option<LogId> {
        self.get(index).map(|it| it.id)
    }

    /// The payload bytes of the entries from `index` on.
    pub(crate) fn bytes_from(&self, index: u64) -> u64 {
        let first = self.get(index.max(self.first_index()));
        first.map_or(0, |first| self.bytes_to_end() - first.bytes_before)
    }

    /// The entries in `range` that fit in `bytes_max`, and at least one if there is any.
    pub(crate) fn sources(&self, range: Range<u64>, bytes_max: u64) -> Vec<(LogId, Source)> {
        let mut bytes = 0;
        let mut found = Vec::new();
        for entry in (range.start.max(self.first_index())..range.end).map_while(|it| self.get(it)) {
            bytes += entry.source.bytes();
            if bytes > bytes_max && !found.is_empty() {
                break;
            }
            found.push((entry.id, entry.source));
        }
        found
    }

    /// Adds an entry, in place of any at or after its index.
    pub(crate) fn push(&mut self, id: LogId, payload: Bytes) -> Ticket {
        let bytes_before = self.make_way_for(id);
        self.next_ticket += 1;
        let ticket = self.next_ticket;
        self.cached.push_back(Cached { id, ticket, payload, place: None, bytes_before });
        ticket
    }

    /// The same for one that a replay has found on disk.
    pub(crate) fn push_replayed(&mut self, id: LogId, place: Place) {
        assert!(self.cached.is_empty(), "a replay comes before any append");
        let bytes_before = self.make_way_for(id);
        self.places.push(Placed { id, place, bytes_before });
    }

    /// Drops the entries from `index` on.
    pub(crate) fn truncate(&mut self, index: u64) {
        self.cached.truncate(self.cached_below(index));
        self.places.truncate(index);
    }

    /// Drops the entries up to and including `index`.
    pub(crate) fn purge(&mut self, index: u64) {
        let kept = index.saturating_add(1);
        self.cached.drain(..self.cached_below(kept));
        self.places.drop_below(kept);
    }

    /// Notes where an entry was written, unless it has been dropped meanwhile.
    pub(crate) fn written(&mut self, index: u64, ticket: Ticket, place: Place) {
        let position = self.cached_below(index);
        if let Some(entry) = self.cached.get_mut(position).filter(|it| it.ticket == ticket) {
            entry.place = Some(place);
        }
    }

    /// Lets go of the oldest written payloads until at most `cache_bytes` are left, in few enough entries.
    pub(crate) fn evict(&mut self, cache_bytes: u64) {
        let end = self.bytes_to_end();
        while let Some(Cached { id, place: Some(place), bytes_before, .. }) = self.cached.front()
            && (end - bytes_before > cache_bytes || self.cached.len() > CACHED_ENTRIES_MAX)
        {
            self.places.push(Placed { id: *id, place: place.clone(), bytes_before: *bytes_before });
            self.cached.pop_front();
        }
    }

    /// Leaves only entries that `id` follows, and returns the bytes before it.
    fn make_way_for(&mut self, id: LogId) -> u64 {
        self.truncate(id.index);
        if self.last().is_some_and(|last| last.index + 1 != id.index) {
            // Only a replay gets here, when the purge that explains the gap is still to come.
            self.truncate(0);
        }
        self.bytes_to_end()
    }

    fn get(&self, index: u64) -> Option<Found> {
        let cached = self.cached.get(self.cached_below(index)).filter(|it| it.id.index == index);
        cached.map(Found::from).or_else(|| self.places.get(index).map(Found::from))
    }

    fn newest(&self) -> Option<Found> {
        self.cached.back().map(Found::from).or_else(|| self.places.last().map(Found::from))
    }

    fn first_index(&self) -> u64 {
        self.places.first_index().or(self.cached.front().map(|it| it.id.index)).unwrap_or(0)
    }

    fn bytes_to_end(&self) -> u64 {
        self.newest().map_or(0, |last| last.bytes_before + last.source.bytes())
    }

    /// How many cached entries lie below `index`.
    fn cached_below(&self, index: u64) -> usize {
        let first = self.cached.front().map_or(0, |it| it.id.index);
        index.saturating_sub(first).min(self.cached.len() as u64) as usize
    }
}
