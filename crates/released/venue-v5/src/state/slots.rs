//! Finds the slot of one of an account's orders by a hash of its name.
//!
//! It probes linearly, so a search nearly always reads one line of memory, which can be fetched ahead.
//! A general table takes two lines and lets neither be fetched. See journal/phases.md.

use super::open_orders::Slot;

const ROOM_MIN: usize = 32;

/// At most half of its entries are taken, and their number is a power of two.
#[derive(Clone)]
pub struct Slots {
    pub entries: Vec<Option<(u32, Slot)>>,
    pub len: usize,
}

impl Default for Slots {
    fn default() -> Self {
        Self { entries: vec![None; ROOM_MIN], len: 0 }
    }
}

impl Slots {
    /// The slots that have this hash.
    #[inline]
    pub fn get(&self, hash: u32) -> impl Iterator<Item = Slot> {
        let run = self.places_from(hash as usize).map_while(|place| self.entries[place]);
        run.filter(move |it| it.0 == hash).map(|it| it.1)
    }

    #[inline]
    pub fn warm(&self, hash: u32) {
        table::prefetch(&self.entries[hash as usize & (self.entries.len() - 1)]);
    }

    #[inline]
    pub fn insert(&mut self, hash: u32, slot: Slot) {
        self.len += 1;
        if 2 * self.len > self.entries.len() {
            self.resize(2 * self.entries.len());
        }
        self.put((hash, slot));
    }

    /// Later entries move back into the gap, so that no search ends there too soon.
    #[inline]
    pub fn remove(&mut self, hash: u32, slot: Slot) {
        let mask = self.entries.len() - 1;
        let mut gap = self.place_of(hash, slot);
        for place in self.places_from(gap + 1) {
            let Some((hash, _)) = self.entries[place] else { break };
            if place.wrapping_sub(hash as usize) & mask >= place.wrapping_sub(gap) & mask {
                self.entries[gap] = self.entries[place];
                gap = place;
            }
        }
        self.entries[gap] = None;
        self.len -= 1;
        if ROOM_MIN * self.len.max(1) < self.entries.len() {
            self.resize(ROOM_MIN.max(self.entries.len() / 8));
        }
    }

    pub fn replace(&mut self, hash: u32, old: Slot, new: Slot) {
        let place = self.place_of(hash, old);
        self.entries[place] = Some((hash, new));
    }

    #[inline]
    fn place_of(&self, hash: u32, slot: Slot) -> usize {
        let is_it = |place: &usize| self.entries[*place] == Some((hash, slot));
        self.places_from(hash as usize).find(is_it).expect("it is indexed")
    }

    #[cold]
    fn resize(&mut self, room: usize) {
        let old = std::mem::replace(&mut self.entries, vec![None; room]);
        old.into_iter().flatten().for_each(|entry| self.put(entry));
    }

    #[inline]
    fn put(&mut self, entry: (u32, Slot)) {
        let free = self.places_from(entry.0 as usize).find(|place| self.entries[*place].is_none());
        self.entries[free.expect("half are free")] = Some(entry);
    }

    #[inline]
    fn places_from(&self, first: usize) -> impl Iterator<Item = usize> + use<> {
        let room = self.entries.len();
        (first..first + room).map(move |place| place & (room - 1))
    }
}
