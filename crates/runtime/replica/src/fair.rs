//! Queues in which senders take turns.

use std::collections::{BTreeMap, VecDeque};
use std::hash::Hash;

use foldhash::HashMap;

/// Newcomers get this many turns for each that the others get, so they cannot shut those out.
const NEWCOMERS_TURNS: u8 = 3;

/// Senders that wait for a turn. As in FQ-CoDel (RFC 8290), one that has had none yet goes ahead, so
/// a quiet sender does not wait for a whole round of busy ones.
pub struct Round<K> {
    newcomers: VecDeque<K>,
    /// `None` is a turn for the first of `long`.
    others: VecDeque<Option<K>>,
    /// Those that have had no turn and need more than one, with their steps. They are in the order in
    /// which equal shares would finish their work, so throwaway senders gain nothing by asking for much.
    long: BTreeMap<(u64, u64), (K, u64)>,
    /// How many have joined `long`, and the steps of those that have left it.
    joined: u64,
    served: u64,
    streak: u8,
}

impl<K> Default for Round<K> {
    fn default() -> Self {
        let (newcomers, others, long) = Default::default();
        Self { newcomers, others, long, joined: 0, served: 0, streak: 0 }
    }
}

impl<K: PartialEq> Round<K> {
    /// Queues a sender that has had no turn. It is a newcomer only if one turn will pay for it.
    pub fn join(&mut self, sender: K, steps: usize) {
        if steps == 1 {
            return self.newcomers.push_back(sender);
        }
        let finish = self.served + (steps * (self.long.len() + 1)) as u64;
        self.joined += 1;
        self.long.insert((finish, self.joined), (sender, steps as u64));
        self.others.push_back(None);
    }

    /// Queues a sender that has had a turn.
    pub fn rejoin(&mut self, sender: K) {
        self.others.push_back(Some(sender));
    }

    pub fn pop(&mut self) -> Option<K> {
        if self.newcomers.is_empty() || (self.streak == NEWCOMERS_TURNS && !self.others.is_empty())
        {
            self.streak = 0;
            return self.others.pop_front()?.or_else(|| {
                let (_, (sender, steps)) = self.long.pop_first()?;
                self.served += steps;
                Some(sender)
            });
        }
        self.streak = NEWCOMERS_TURNS.min(self.streak + 1);
        self.newcomers.pop_front()
    }

    pub fn remove(&mut self, sender: K) {
        self.newcomers.retain(|it| *it != sender);
        self.long.retain(|_, (it, _)| *it != sender);
        let mut turns = 0..self.long.len();
        self.others
            .retain(|it| it.as_ref().map_or_else(|| turns.next().is_some(), |it| *it != sender));
    }

    pub fn is_empty(&self) -> bool {
        self.newcomers.is_empty() && self.others.is_empty()
    }

    pub fn into_all(self) -> impl Iterator<Item = K> {
        let long = self.long.into_values().map(|(sender, _)| sender);
        self.newcomers.into_iter().chain(self.others.into_iter().flatten()).chain(long)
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
        let mut round = Round::default();
        (0..9).for_each(|sender| round.join(sender, 2));
        round.join(-1, 100);
        round.remove(8);
        let waited = (9..1_000).position(|sender| {
            round.join(sender, 2);
            round.pop() == Some(-1)
        });
        assert!((450..=500).contains(&waited.unwrap()), "{waited:?}");
        assert_eq!(std::iter::from_fn(|| round.pop()).count(), 9);
        assert!(round.is_empty());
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
