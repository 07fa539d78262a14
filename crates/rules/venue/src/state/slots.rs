//! Finds the slot of one of an account's orders by a hash of its name.
//!
//! It probes linearly, so a search nearly always reads one line of memory, which can be fetched ahead.
//! A general table takes two lines and lets neither be fetched. See journal/phases.md.

use triomphe::Arc;

use super::open_orders::Slot;

const ROOM_MIN: usize = 32;
/// A write after a clone copies this many entries, which is 4 KB.
const PAGE: usize = 512;

type Entry = Option<(u32, Slot)>;

/// At most half of its entries are taken, and their number is a power of two.
#[derive(Clone)]
pub(super) struct Slots {
    /// Up to a page, which is all that most accounts need. A clone shares the `rest`.
    first: Vec<Entry>,
    rest: Vec<Arc<[Entry; PAGE]>>,
    room: usize,
    len: usize,
}

impl Default for Slots {
    fn default() -> Self {
        Self::with_room(ROOM_MIN)
    }
}

impl Slots {
    /// The slots that have this hash.
    #[inline]
    pub fn get(&self, hash: u32) -> impl Iterator<Item = Slot> {
        let run = self.places_from(hash as usize).map_while(|place| *self.entry(place));
        run.filter(move |it| it.0 == hash).map(|it| it.1)
    }

    #[inline]
    pub fn warm(&self, hash: u32) {
        table::prefetch(self.entry(hash as usize & (self.room - 1)));
    }

    #[inline]
    pub fn insert(&mut self, hash: u32, slot: Slot) {
        self.len += 1;
        if 2 * self.len > self.room {
            self.resize(2 * self.room);
        }
        self.put((hash, slot));
    }

    /// Later entries move back into the gap, so that no search ends there too soon.
    #[inline]
    pub fn remove(&mut self, hash: u32, slot: Slot) {
        let mask = self.room - 1;
        let mut gap = self.place_of(hash, slot);
        for place in self.places_from(gap + 1) {
            let Some((hash, _)) = *self.entry(place) else { break };
            if place.wrapping_sub(hash as usize) & mask >= place.wrapping_sub(gap) & mask {
                self.set(gap, *self.entry(place));
                gap = place;
            }
        }
        self.set(gap, None);
        self.len -= 1;
        if ROOM_MIN * self.len.max(1) < self.room {
            self.resize(ROOM_MIN.max(self.room / 8));
        }
    }

    pub fn replace(&mut self, hash: u32, old: Slot, new: Slot) {
        let place = self.place_of(hash, old);
        self.set(place, Some((hash, new)));
    }

    #[inline]
    fn place_of(&self, hash: u32, slot: Slot) -> usize {
        let is_it = |place: &usize| *self.entry(*place) == Some((hash, slot));
        self.places_from(hash as usize).find(is_it).expect("it is indexed")
    }

    #[cold]
    fn resize(&mut self, room: usize) {
        let old = std::mem::replace(self, Self { len: self.len, ..Self::with_room(room) });
        let entries = old.first.iter().chain(old.rest.iter().flat_map(|page| page.iter()));
        entries.flatten().for_each(|entry| self.put(*entry));
    }

    fn with_room(room: usize) -> Self {
        let rest = (1..room / PAGE).map(|_| Arc::new([None; PAGE])).collect();
        Self { first: vec![None; room.min(PAGE)], rest, room, len: 0 }
    }

    #[inline]
    fn entry(&self, place: usize) -> &Entry {
        self.first.get(place).unwrap_or_else(|| &self.rest[place / PAGE - 1][place % PAGE])
    }

    #[inline]
    fn set(&mut self, place: usize, entry: Entry) {
        match self.first.get_mut(place) {
            Some(own) => *own = entry,
            None => Arc::make_mut(&mut self.rest[place / PAGE - 1])[place % PAGE] = entry,
        }
    }

    #[inline]
    fn put(&mut self, entry: (u32, Slot)) {
        let free = self.places_from(entry.0 as usize).find(|place| self.entry(*place).is_none());
        self.set(free.expect("half are free"), Some(entry));
    }

    #[inline]
    fn places_from(&self, first: usize) -> impl Iterator<Item = usize> + use<> {
        let room = self.room;
        (first..first + room).map(move |place| place & (room - 1))
    }
}
