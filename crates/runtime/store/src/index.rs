//! The entries of the log as readers see them, unsynced ones included.
//!
//! A payload stays in memory until it is on disk and has aged out of the cache.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;

use crate::LogId;
use crate::segment::Place;

/// Where to get a payload.
#[derive(Clone)]
pub(crate) enum Source {
    Memory(Bytes),
    Disk(Place),
}

/// Tells an entry from another that took its index while it waited for the disk.
pub(crate) type Ticket = u64;

struct Slot {
    id: LogId,
    ticket: Ticket,
    source: Source,
    /// Known once the entry is written.
    place: Option<Place>,
    /// The payload bytes of all entries before this one, purged ones included.
    bytes_before: u64,
}

impl Slot {
    fn bytes(&self) -> u64 {
        match &self.source {
            Source::Memory(payload) => payload.len() as u64,
            Source::Disk(place) => place.length() as u64,
        }
    }
}

/// Entries with consecutive indexes.
#[derive(Default)]
pub(crate) struct Index {
    slots: VecDeque<Slot>,
    next_ticket: Ticket,
    /// Entries below this index have left the cache.
    cached_from: u64,
}

impl Index {
    pub(crate) fn last(&self) -> Option<LogId> {
        self.slots.back().map(|slot| slot.id)
    }

    pub(crate) fn id_at(&self, index: u64) -> Option<LogId> {
        self.slots.get(self.position(index)).map(|slot| slot.id).filter(|id| id.index == index)
    }

    /// The payload bytes of the entries from `index` on.
    pub(crate) fn bytes_from(&self, index: u64) -> u64 {
        let ends = self.slots.get(self.position(index)).zip(self.slots.back());
        ends.map_or(0, |(first, last)| last.bytes_before + last.bytes() - first.bytes_before)
    }

    /// The entries in `range` that fit in `bytes_max`, and at least one if there is any.
    pub(crate) fn sources(&self, range: Range<u64>, bytes_max: u64) -> Vec<(LogId, Source)> {
        let first = self.position(range.start);
        let mut bytes = 0;
        let mut found = Vec::new();
        for slot in self.slots.range(first..self.position(range.end).max(first)) {
            bytes += slot.bytes();
            if bytes > bytes_max && !found.is_empty() {
                break;
            }
            found.push((slot.id, slot.source.clone()));
        }
        found
    }

    /// Adds an entry, in place of any at or after its index.
    pub(crate) fn push(&mut self, id: LogId, source: Source) -> Ticket {
        self.truncate(id.index);
        if self.last().is_some_and(|last| last.index + 1 != id.index) {
            // Only a replay gets here, when the purge that explains the gap is still to come.
            self.slots.clear();
        }
        let bytes_before = self.slots.back().map_or(0, |last| last.bytes_before + last.bytes());
        let place = match &source {
            Source::Memory(_) => None,
            Source::Disk(place) => Some(place.clone()),
        };
        self.next_ticket += 1;
        self.slots.push_back(Slot { id, ticket: self.next_ticket, source, place, bytes_before });
        self.next_ticket
    }

    /// Drops the entries from `index` on.
    pub(crate) fn truncate(&mut self, index: u64) {
        self.slots.truncate(self.position(index));
        self.cached_from = self.cached_from.min(index);
    }

    /// Drops the entries up to and including `index`.
    pub(crate) fn purge(&mut self, index: u64) {
        self.slots.drain(..self.position(index.saturating_add(1)));
    }

    /// Notes where an entry was written, unless it has been dropped meanwhile.
    pub(crate) fn written(&mut self, index: u64, ticket: Ticket, place: Place) {
        let position = self.position(index);
        if let Some(slot) = self.slots.get_mut(position).filter(|slot| slot.ticket == ticket) {
            slot.place = Some(place);
        }
    }

    /// Lets go of the oldest written payloads until at most `cache_bytes` are left.
    pub(crate) fn evict(&mut self, cache_bytes: u64) {
        while self.bytes_from(self.cached_from) > cache_bytes {
            let position = self.position(self.cached_from);
            let slot = &mut self.slots[position];
            let Some(place) = slot.place.clone() else { return };
            slot.source = Source::Disk(place);
            self.cached_from = slot.id.index.saturating_add(1);
        }
    }

    /// How many entries lie below `index`.
    fn position(&self, index: u64) -> usize {
        let first = self.slots.front().map_or(0, |slot| slot.id.index);
        index.saturating_sub(first).min(self.slots.len() as u64) as usize
    }
}
