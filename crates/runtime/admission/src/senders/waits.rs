//! Commands in the order of the times since which they have waited.
//!
//! Those of one read have one time, so each time has a linked list. A command mostly joins or leaves
//! its list without a search.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

/// A command is known here by a small number of the caller's.
#[derive(Default)]
pub struct Waits {
    /// The first and last command of each time.
    lists: BTreeMap<u64, (u32, u32)>,
    /// By command.
    links: Vec<Link>,
}

/// A command's neighbours. At an end of its list, it names itself.
#[derive(Clone, Copy, Default)]
struct Link {
    earlier: u32,
    later: u32,
}

impl Waits {
    pub fn insert(&mut self, command: usize, since: u64) {
        if self.links.len() <= command {
            self.links.resize(command + 1, Link::default());
        }
        let id = u32::try_from(command).expect("the queue's bytes are bounded");
        let (_, last) = match self.lists.last_entry() {
            Some(newest) if *newest.key() == since => newest.into_mut(),
            _ => self.lists.entry(since).or_insert((id, id)),
        };
        let earlier = std::mem::replace(last, id);
        self.links[earlier as usize].later = id;
        self.links[command] = Link { earlier, later: id };
    }

    /// It must have been inserted with that time.
    pub fn remove(&mut self, command: usize, since: u64) {
        let Link { earlier, later } = self.links[command];
        let (is_first, is_last) = (earlier as usize == command, later as usize == command);
        self.links[earlier as usize].later = if is_last { earlier } else { later };
        self.links[later as usize].earlier = if is_first { later } else { earlier };
        if is_first || is_last {
            let Entry::Occupied(mut list) = self.lists.entry(since) else {
                panic!("no command has waited since {since}");
            };
            match (is_first, is_last) {
                (true, true) => _ = list.remove(),
                (true, false) => list.get_mut().0 = later,
                (false, _) => list.get_mut().1 = earlier,
            }
        }
    }

    pub fn oldest(&self) -> Option<u64> {
        self.lists.keys().next().copied()
    }

    /// Those that have waited since before that `time`, oldest first, each with its own.
    pub fn before(&self, time: u64) -> impl Iterator<Item = (u64, usize)> {
        self.lists.range(..time).flat_map(|(since, (first, _))| {
            let later = |id: &u32| Some(self.links[*id as usize].later).filter(|it| it != id);
            std::iter::successors(Some(*first), later).map(|id| (*since, id as usize))
        })
    }
}

#[test]
fn it_keeps_the_order_of_a_sorted_list_whatever_comes_and_goes() {
    let (random, mut waits) = (host::Random::from_seed(1), Waits::default());
    let mut sorted: Vec<(u64, usize)> = vec![];
    for _ in 0..5_000 {
        let (command, since) = (random.range(0..40) as usize, random.range(0..8));
        if let Some(place) = sorted.iter().position(|it| it.1 == command) {
            waits.remove(command, sorted.remove(place).0);
        } else {
            waits.insert(command, since);
            sorted.insert(sorted.partition_point(|it| it.0 <= since), (since, command));
        }
        assert!(waits.before(since).eq(sorted.iter().copied().filter(|it| it.0 < since)));
        assert_eq!(waits.oldest(), sorted.first().map(|it| it.0));
    }
}
