//! Sharing a replica between senders who may be greedy.
//!
//! Space is shared by dynamic thresholds (Choudhury and Hahne, 1998): what one sender may hold is
//! a multiple of what is still free. So the busiest are refused first, and nobody needs to know how
//! many senders there are. A few can still use up what is free between them, so each connection is
//! also assured a little of whatever can be held for long. Time is shared by turns.

use std::collections::VecDeque;
use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use foldhash::HashMap;

/// A connection may hold this many times what is free, which is four fifths when it is alone.
const CONNECTION_SHARE: usize = 4;

/// How much more a connection that holds `held` may take, while `free` is left over.
pub fn room(held: usize, free: usize) -> usize {
    free.min((CONNECTION_SHARE * free).saturating_sub(held))
}

/// One connection's part of a limit that all connections share.
pub struct Share {
    capacity: usize,
    /// What it may hold whatever the others do.
    assured: usize,
    total: Arc<AtomicUsize>,
    held: AtomicUsize,
}

impl Share {
    pub fn new(capacity: usize, assured: usize) -> Self {
        Self { capacity, assured, total: Arc::default(), held: AtomicUsize::new(0) }
    }

    /// Another connection's part of the same limit.
    pub fn sibling(&self) -> Self {
        Self { total: self.total.clone(), held: AtomicUsize::new(0), ..*self }
    }

    /// Takes `amount`, unless that is more than this connection may.
    pub fn take(&self, amount: usize) -> bool {
        let (held, free) = (self.held(), self.capacity.saturating_sub(self.total()));
        let fits = held + amount <= self.assured || amount <= room(held, free);
        if fits {
            self.total.fetch_add(amount, Relaxed);
            self.held.fetch_add(amount, Relaxed);
        }
        fits
    }

    pub fn give_back(&self, amount: usize) {
        self.total.fetch_sub(amount, Relaxed);
        self.held.fetch_sub(amount, Relaxed);
    }

    pub fn held(&self) -> usize {
        self.held.load(Relaxed)
    }

    /// What all connections hold.
    pub fn total(&self) -> usize {
        self.total.load(Relaxed)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.give_back(self.held());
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
    fn greedy_connections_always_leave_room_for_a_quiet_one() {
        let quiet = Share::new(1_000, 0);
        let greedy: Vec<Share> = (0..3).map(|_| quiet.sibling()).collect();
        let held = greedy.iter().map(|share| (0..).take_while(|_| share.take(1)).count());
        assert_eq!(held.collect::<Vec<_>>(), [800, 160, 32]);
        assert!(quiet.take(8));
        drop(greedy);
        assert_eq!(quiet.total(), 8);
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
