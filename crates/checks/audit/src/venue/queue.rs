//! One side of one market's book. Most orders are cancelled before they are first, so an order that
//! leaves is only counted. Its entry goes when it comes to the front, or when most entries are such.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::OrderId;

/// An order's place on its side of the book: by price, best first, and then by time.
pub type Place = (u64, u64);

pub type Entry = (Place, OrderId);

/// The first entry is always that of an order which is still in its place.
#[derive(Default)]
pub struct Queue {
    entries: BinaryHeap<Reverse<Entry>>,
    /// How many orders have left since all the entries were last looked at.
    left: usize,
}

impl Queue {
    pub fn first(&self) -> Option<Entry> {
        self.entries.peek().map(|it| it.0)
    }

    pub fn insert(&mut self, entry: Entry) {
        self.entries.push(Reverse(entry));
    }

    /// Follows an order that has left its place. `is_current` says whether an entry's order has not.
    pub fn remove(&mut self, entry: Entry, is_current: impl Fn(Entry) -> bool) {
        self.left += 1;
        if self.left > self.entries.len() / 2 {
            self.left = 0;
            self.entries.retain(|it| is_current(it.0));
        } else if self.first() == Some(entry) {
            self.pop(is_current);
        }
    }

    pub fn pop(&mut self, is_current: impl Fn(Entry) -> bool) {
        self.entries.pop();
        while self.first().is_some_and(|it| !is_current(it)) {
            self.entries.pop();
        }
    }
}

impl BorshSerialize for Queue {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut entries = Vec::from_iter(self.entries.iter().map(|it| it.0));
        entries.sort_unstable();
        entries.serialize(writer)
    }
}

impl BorshDeserialize for Queue {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let entries = Vec::<Entry>::deserialize_reader(reader)?;
        Ok(Self { entries: entries.into_iter().map(Reverse).collect(), left: 0 })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn its_first_entry_is_a_sorted_sets_and_it_keeps_at_most_twice_as_many() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut queue, mut plain) = (Queue::default(), BTreeSet::new());
        for turn in 0..20_000 {
            if let Some(&gone) = plain.iter().nth(random.random_range(0..100)) {
                plain.remove(&gone);
                queue.remove(gone, |it| plain.contains(&it));
            } else {
                let entry = ((random.random_range(0..20), turn), OrderId(turn));
                plain.insert(entry);
                queue.insert(entry);
            }
            assert_eq!(queue.first(), plain.first().copied());
            assert!(queue.entries.len() <= 2 * plain.len() + 1);
        }
    }
}
