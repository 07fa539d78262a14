//! An ordered set of numbers that is changed far more often than it is read.
//!
//! It has three lists, and holds each number that is in an odd count of them. A change is added to the
//! shortest, and a list that is full is merged into the next. So no change searches memory.

use std::iter::from_fn;

use triomphe::Arc;

/// A read sorts up to this many, which takes about a microsecond.
const NEWEST_MAX: usize = 192;

#[derive(Clone, Default)]
pub struct Toggles {
    pub newest: Vec<u64>,
    /// These are sorted, and have no number twice. A clone shares them.
    pub recent: Arc<Vec<u64>>,
    pub old: Arc<Vec<u64>>,
}

impl Toggles {
    /// No two `numbers` may be equal.
    pub fn of(mut numbers: Vec<u64>) -> Self {
        numbers.sort_unstable();
        numbers.shrink_to_fit();
        Self { old: Arc::new(numbers), ..Self::default() }
    }

    /// Adds `number`, or removes it if it is there.
    #[inline]
    pub fn toggle(&mut self, number: u64) {
        self.newest.push(number);
        if self.newest.len() == NEWEST_MAX {
            self.merge();
        }
    }

    /// Warms where the next change is noted.
    #[inline]
    pub fn warm(&self) {
        self.newest.last().into_iter().for_each(table::prefetch);
    }

    /// Its numbers from `first` on, in order.
    pub fn from(&mut self, first: u64) -> impl Iterator<Item = u64> {
        self.newest.sort();
        let mut lists = [&self.newest[..], &self.recent, &self.old].map(|list| match first {
            0 => list,
            _ => &list[list.partition_point(|it| *it < first)..],
        });
        from_fn(move || {
            loop {
                let (least, mut is_held) =
                    (*lists.iter().filter_map(|it| it.first()).min()?, false);
                for list in &mut lists {
                    while let Some(rest) = list.strip_prefix(&[least]) {
                        (*list, is_held) = (rest, !is_held);
                    }
                }
                if is_held {
                    return Some(least);
                }
            }
        })
    }

    #[cold]
    fn merge(&mut self) {
        self.newest.sort_unstable();
        let mut recent = merged(&self.recent, &self.newest);
        self.newest.clear();
        // At this length, both kinds of merge copy about as much for each change.
        if recent.len().pow(2) > 2 * NEWEST_MAX * self.old.len() {
            self.old = Arc::new(merged(&self.old, &std::mem::take(&mut recent)));
        }
        self.recent = Arc::new(recent);
    }
}

/// `list` after some `changes`. Both are sorted.
fn merged(mut list: &[u64], changes: &[u64]) -> Vec<u64> {
    let mut all = Vec::with_capacity(list.len() + changes.len());
    for change in changes {
        let (before, after) = list.split_at(list.iter().take_while(|it| *it <= change).count());
        all.extend_from_slice(before);
        list = after;
        if all.pop_if(|last| last == change).is_none() {
            all.push(*change);
        }
    }
    all.extend_from_slice(list);
    all
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn it_acts_as_one_set_through_both_kinds_of_merge() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut set = BTreeSet::from_iter((0..9_000).step_by(2));
        let (mut toggles, mut lengths) =
            (Toggles::of(set.iter().copied().collect()), BTreeSet::new());
        for _ in 0..100 {
            for _ in 0..random.random_range(0..NEWEST_MAX) {
                let number = random.random_range(0..9_000);
                toggles.toggle(number);
                _ = set.insert(number) || set.remove(&number);
            }
            let first = random.random_range(0..9_000);
            assert!(toggles.from(first).eq(set.range(first..).copied()));
            lengths.insert((toggles.old.len(), toggles.recent.is_empty()));
        }
        assert!(toggles.from(0).eq(set));
        assert!(lengths.iter().filter(|(_, is_empty)| !is_empty).count() > 1);
    }
}
