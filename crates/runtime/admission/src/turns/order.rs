//! Whose turn is next, among addresses or among one address's connections.

use std::collections::BTreeMap;

pub struct Order<K, V> {
    /// Those that hold a turn or wait for one.
    members: BTreeMap<K, Member<V>>,
    /// Those that wait, by what they hold and then by their places.
    waiting: BTreeMap<(usize, u64), K>,
    last_place: u64,
}

#[derive(Default)]
struct Member<V> {
    held: usize,
    waiting: usize,
    /// It goes last when it arrives, and whenever it takes a turn or ends one.
    place: u64,
    value: V,
}

impl<K, V> Default for Order<K, V> {
    fn default() -> Self {
        Self { members: BTreeMap::new(), waiting: BTreeMap::new(), last_place: 0 }
    }
}

impl<K: Copy + Ord, V: Default> Order<K, V> {
    pub fn first(&self) -> Option<&V> {
        self.waiting.values().next().map(|key| self.get(key).1)
    }

    /// How many turns a member holds, and its value.
    pub fn get(&self, key: &K) -> (usize, &V) {
        let member = &self.members[key];
        (member.held, &member.value)
    }

    /// Adds to the turns that `key` holds and waits for, and makes that `change` to its value.
    pub fn count<T>(
        &mut self,
        key: K,
        held: isize,
        waiting: isize,
        change: impl FnOnce(&mut V) -> T,
    ) -> T {
        let member = self.members.entry(key).or_default();
        self.waiting.remove(&(member.held, member.place));
        if held != 0 || member.place == 0 {
            self.last_place += 1;
            member.place = self.last_place;
        }
        member.held = member.held.strict_add_signed(held);
        member.waiting = member.waiting.strict_add_signed(waiting);
        let result = change(&mut member.value);
        if member.waiting > 0 {
            self.waiting.insert((member.held, member.place), key);
        } else if member.held == 0 {
            self.members.remove(&key);
        }
        result
    }
}
