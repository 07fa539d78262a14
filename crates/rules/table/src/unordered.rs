//! A hash map whose entries are the rows of a table.

use std::hash::Hash;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Listed, Lookup, Table};

/// It is encoded as Borsh encodes a `BTreeMap`. Which row an entry has is no part of the state.
#[derive(Clone)]
pub struct Unordered<K: Key, V: Entry> {
    pub(crate) rows: Table<Option<(K, V)>>,
    lookup: Lookup<K, u32>,
    vacant: imbl::Vector<u32>,
}

/// The row in which a key was last found. A wrong one does no harm.
#[derive(Clone, Copy, Default)]
pub struct RowHint(pub(crate) u32);

pub trait Entry: Clone + Send + Sync + BorshSerialize + BorshDeserialize + 'static {}

impl<T: Clone + Send + Sync + BorshSerialize + BorshDeserialize + 'static> Entry for T {}

pub trait Key: Entry + Ord + Hash + Copy {}

impl<T: Entry + Ord + Hash + Copy> Key for T {}

impl<K: Key, V: Entry> Default for Unordered<K, V> {
    fn default() -> Self {
        let (rows, lookup, vacant) = Default::default();
        Self { rows, lookup, vacant }
    }
}

impl<K: Key, V: Entry> Unordered<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        Some(self.entry_in(self.row_of(key)?).1)
    }

    /// Starts fetching what finding each of `keys` will read.
    pub fn warm(&self, keys: impl Iterator<Item = K> + Clone) {
        keys.clone().for_each(|key| self.warm_index(&key));
        keys.for_each(|key| self.warm_row(&key));
    }

    /// The first half of that, for one key.
    #[inline]
    pub fn warm_index(&self, key: &K) {
        self.lookup.warm(key);
    }

    /// The second half, which waits for the first.
    #[inline]
    pub fn warm_row(&self, key: &K) {
        self.lookup.guess(key).inspect(|row| self.rows.warm(*row));
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.row_of(key).map(|row| self.value_in(row))
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        self.put(key, value).1
    }

    /// Like [`insert`](Self::insert), and also returns the row.
    pub(crate) fn put(&mut self, key: K, value: V) -> (u32, Option<V>) {
        match self.row_of(&key) {
            Some(row) => (row, Some(std::mem::replace(self.value_in(row), value))),
            None => (self.add(key, value), None),
        }
    }

    pub fn get_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        let row = self.row_of(&key).unwrap_or_else(|| self.add(key, V::default()));
        self.value_in(row)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let row = self.row_of(key)?;
        self.lookup.remove(key, row);
        self.vacant.push_back(row);
        self.rows[row].take().map(|(_, value)| value)
    }

    /// In an order that differs between replicas, so it must decide nothing.
    pub fn unordered(&self) -> impl Iterator<Item = &(K, V)> {
        self.rows.iter().flatten()
    }

    /// In order of key. It reads no index, so a shell has none.
    pub fn sorted(&self) -> Vec<&(K, V)> {
        let mut entries = Vec::from_iter(self.unordered());
        entries.sort_unstable_by_key(|(key, _)| *key);
        entries
    }

    pub fn listed(&mut self) -> Listed<'_> {
        Listed::unnumbered(&mut self.rows).with(self.lookup.listed())
    }

    /// For a map that is never saved, since it is rebuilt from others.
    pub fn listed_as_index(&mut self) -> Listed<'_> {
        Listed::index(&mut self.rows).with(self.lookup.listed())
    }

    /// Finds the entries again, after its table has been loaded.
    pub fn reindex(&mut self) -> io::Result<()> {
        let (taken, vacant): (Vec<_>, _) =
            (0..self.rows.len()).partition(|row| self.rows[*row].is_some());
        self.lookup = Lookup::of(taken.into_iter(), |row| *self.entry_in(row).0)?;
        self.vacant = vacant.into();
        Ok(())
    }

    /// It may differ between replicas, so no result may depend on it.
    #[inline]
    pub fn row_of(&self, key: &K) -> Option<u32> {
        self.lookup.get(key, |row| *self.entry_in(row).0)
    }

    /// Like [`row_of`](Self::row_of), without a search if `hint` is right.
    pub(crate) fn row_near(&self, key: &K, RowHint(row): RowHint) -> Option<u32> {
        let is_right =
            row < self.rows.len() && self.rows[row].as_ref().is_some_and(|it| it.0 == *key);
        is_right.then_some(row).or_else(|| self.row_of(key))
    }

    /// Adds a key that it does not hold, and returns its row.
    pub(crate) fn add(&mut self, key: K, value: V) -> u32 {
        let row = self.vacant.pop_back().unwrap_or_else(|| self.rows.push(None));
        self.rows[row] = Some((key, value));
        self.lookup.insert(&key, row);
        row
    }

    #[inline]
    pub(crate) fn entry_in(&self, row: u32) -> (&K, &V) {
        let (key, value) = self.rows[row].as_ref().expect("an indexed row holds an entry");
        (key, value)
    }

    pub(crate) fn value_in(&mut self, row: u32) -> &mut V {
        &mut self.rows[row].as_mut().expect("an indexed row holds an entry").1
    }
}

impl<K: Key, V: Entry> BorshSerialize for Unordered<K, V> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.sorted().serialize(writer)
    }
}

impl<K: Key, V: Entry> BorshDeserialize for Unordered<K, V> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut map = Self::default();
        for _ in 0..u32::deserialize_reader(reader)? {
            map.insert(K::deserialize_reader(reader)?, V::deserialize_reader(reader)?);
        }
        Ok(map)
    }
}
