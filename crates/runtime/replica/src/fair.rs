//! Queues in which senders take turns.

use std::collections::VecDeque;
use std::hash::Hash;

use foldhash::HashMap;

/// Newcomers get this many turns for each that the others get, so they cannot shut those out.
const NEWCOMERS_TURNS: u8 = 3;

/// Senders that wait for a turn. As in FQ-CoDel (RFC 8290), one that has had none yet goes ahead, so
/// a quiet sender does not wait for a whole round of busy ones.
pub struct Round<K> {
    newcomers: VecDeque<K>,
    others: VecDeque<K>,
    streak: u8,
}

impl<K> Default for Round<K> {
    fn default() -> Self {
        Self { newcomers: VecDeque::new(), others: VecDeque::new(), streak: 0 }
    }
}

impl<K: PartialEq> Round<K> {
    /// Queues a sender that has had no turn. It is a newcomer only if one turn will pay for it.
    pub fn join(&mut self, sender: K, is_brief: bool) {
        if is_brief { &mut self.newcomers } else { &mut self.others }.push_back(sender);
    }

    /// Queues a sender that has had a turn.
    pub fn rejoin(&mut self, sender: K) {
        self.others.push_back(sender);
    }

    pub fn pop(&mut self) -> Option<K> {
        if self.newcomers.is_empty() || (self.streak == NEWCOMERS_TURNS && !self.others.is_empty())
        {
            self.streak = 0;
            return self.others.pop_front();
        }
        self.streak = NEWCOMERS_TURNS.min(self.streak + 1);
        self.newcomers.pop_front()
    }

    pub fn remove(&mut self, sender: K) {
        self.newcomers.retain(|it| *it != sender);
        self.others.retain(|it| *it != sender);
    }

    pub fn is_empty(&self) -> bool {
        self.newcomers.is_empty() && self.others.is_empty()
    }

    pub fn into_all(self) -> impl Iterator<Item = K> {
        self.newcomers.into_iter().chain(self.others)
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
