//! Queues in which senders take turns.

use std::collections::{BTreeMap, VecDeque};
use std::hash::Hash;

use foldhash::HashMap;

/// Virtual time: steps of work divided by their sender's weight, in fixed point.
pub type VirtualTime = u128;
/// One step at a weight of one.
pub const STEP: VirtualTime = 1 << 20;
/// How far a sender that has been quiet starts ahead of busy ones. Half of it covers the longest batch.
pub const HEAD_START: VirtualTime = 256 * STEP;

/// Weighted fair queueing (Demers, Keshav and Shenker, 1989): senders wait in the order in which
/// their next piece of work would finish, if all were served at once by weight.
pub struct Schedule<K> {
    /// It is apart from the `rest`, so a schedule of one needs no memory of its own.
    first: Option<(Rank, K)>,
    rest: BTreeMap<Rank, K>,
    /// Where the work of a sender that has been quiet starts.
    earliest: VirtualTime,
    inserted: u64,
}

/// When a piece of work finishes, and below that its number, which breaks ties. The least goes first.
type Rank = u128;
/// A number comes round again after days of a flood. The rest is enough for 2⁶⁸ steps.
const NUMBER_BITS: u32 = 40;

/// A place in a [`Schedule`].
#[derive(Clone, Copy)]
pub struct Slot {
    rank: Rank,
    pub start: VirtualTime,
}

impl Slot {
    pub fn finish(self) -> VirtualTime {
        self.rank >> NUMBER_BITS
    }
}

impl<K> Default for Schedule<K> {
    fn default() -> Self {
        Self { first: None, rest: BTreeMap::new(), earliest: 0, inserted: 0 }
    }
}

impl<K: Copy> Schedule<K> {
    /// Queues work of that `length`, for a sender whose earlier work finished at `after`.
    pub fn insert(&mut self, sender: K, after: VirtualTime, length: VirtualTime) -> Slot {
        self.inserted = (self.inserted + 1) % (1 << NUMBER_BITS);
        let start = after.max(self.earliest);
        let rank = (start + length) << NUMBER_BITS | Rank::from(self.inserted);
        let later = match self.first {
            Some((first, _)) if first < rank => Some((rank, sender)),
            _ => self.first.replace((rank, sender)),
        };
        self.rest.extend(later);
        Slot { rank, start }
    }

    /// Says whether it was first.
    pub fn remove(&mut self, slot: Slot) -> bool {
        let was_first = self.is_first(slot);
        match was_first {
            true => self.first = self.rest.pop_first(),
            false => _ = self.rest.remove(&slot.rank),
        }
        was_first
    }

    pub fn first(&self) -> Option<K> {
        self.first.map(|(_, sender)| sender)
    }

    pub fn is_first(&self, slot: Slot) -> bool {
        self.first.is_some_and(|(first, _)| first == slot.rank)
    }

    pub(crate) fn len(&self) -> usize {
        self.first.iter().len() + self.rest.len()
    }

    pub fn senders(&self) -> impl Iterator<Item = K> {
        self.first.iter().map(|(_, sender)| sender).chain(self.rest.values()).copied()
    }

    pub fn earliest(&self) -> VirtualTime {
        self.earliest
    }

    /// Work that began at `start` has been served. Shared among all who wait, it came to `each`.
    ///
    /// The clock runs at half that speed, so whoever uses under half a share keeps its head start.
    pub fn advance(&mut self, start: VirtualTime, each: VirtualTime) {
        self.earliest = (self.earliest + each / 2).max(start.saturating_sub(HEAD_START));
    }
}

/// A queue whose items each have a weight.
pub trait Line: Default {
    /// Says where in the queue an item belongs.
    type Place;
    type Item;

    fn push(&mut self, place: Self::Place, item: Self::Item, weight: usize);
    fn pop(&mut self) -> Option<(Self::Item, usize)>;
    /// The weight of everything queued. Items weigh at least one.
    fn weight(&self) -> usize;
}

/// First come, first served.
pub struct Fifo<T> {
    items: VecDeque<(T, usize)>,
    weight: usize,
}

impl<T> Default for Fifo<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), weight: 0 }
    }
}

impl<T> Line for Fifo<T> {
    type Place = ();
    type Item = T;

    fn push(&mut self, (): (), item: T, weight: usize) {
        self.weight += weight;
        self.items.push_back((item, weight));
    }

    fn pop(&mut self) -> Option<(T, usize)> {
        self.items.pop_front().inspect(|(_, weight)| self.weight -= weight)
    }

    fn weight(&self) -> usize {
        self.weight
    }
}

/// A line for each sender, served one item at a time in turn.
pub struct Turns<K, L> {
    order: VecDeque<K>,
    lines: HashMap<K, L>,
    weight: usize,
}

impl<K, L> Default for Turns<K, L> {
    fn default() -> Self {
        Self { order: VecDeque::new(), lines: HashMap::default(), weight: 0 }
    }
}

impl<K: Copy + Eq + Hash, L: Line> Line for Turns<K, L> {
    type Place = (K, L::Place);
    type Item = L::Item;

    fn push(&mut self, (sender, place): Self::Place, item: L::Item, weight: usize) {
        let line = self.lines.entry(sender).or_insert_with(|| {
            self.order.push_back(sender);
            L::default()
        });
        line.push(place, item, weight);
        self.weight += weight;
    }

    fn pop(&mut self) -> Option<(L::Item, usize)> {
        let sender = self.order.pop_front()?;
        let line = self.lines.get_mut(&sender)?;
        let (item, weight) = line.pop()?;
        if line.weight() == 0 {
            self.lines.remove(&sender);
        } else {
            self.order.push_back(sender);
        }
        self.weight -= weight;
        Some((item, weight))
    }

    fn weight(&self) -> usize {
        self.weight
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_of_short_senders_passes_a_long_one_only_until_it_has_waited_for_its_share() {
        let mut schedule = Schedule::default();
        (0..8).for_each(|sender| _ = schedule.insert(sender, 0, 2 * STEP));
        schedule.insert(-1, 0, 100 * STEP);
        let waited = (8..2_000).position(|sender| {
            schedule.insert(sender, 0, 2 * STEP);
            let (slot, sender) = schedule.first().unwrap();
            schedule.advance(slot.start, (slot.finish - slot.start) / 10);
            schedule.remove(slot);
            sender == -1
        });
        // That is half a share among ten.
        assert!((950..=1_000).contains(&waited.unwrap()), "{waited:?}");
        assert_eq!(schedule.len(), 9);
    }

    #[test]
    fn senders_take_turns_and_each_keeps_its_order() {
        let mut turns = Turns::<char, Fifo<&str>>::default();
        for item in ["a1", "a2", "a3", "b1", "c1", "b2"] {
            turns.push((item.chars().next().unwrap(), ()), item, 10);
        }
        let taken = std::iter::from_fn(|| turns.pop()).map(|(item, _)| item);
        assert_eq!(Vec::from_iter(taken), ["a1", "b1", "c1", "a2", "b2", "a3"]);
        assert_eq!(turns.weight(), 0);
    }
}
