//! An ordered map whose entries are the rows of a table.

use std::io;
use std::ops::{Bound, RangeBounds};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Listed, Table};

/// It is encoded as Borsh encodes a `BTreeMap`. Which row an entry has is no part of the state.
#[derive(Clone)]
pub struct Map<K: Key, V: Value> {
    rows: Table<Option<(K, V)>>,
    index: MapIndex<K>,
    vacant: imbl::Vector<u32>,
}

/// The row of each key. It is cheap to clone.
#[derive(Clone)]
pub struct MapIndex<K>(imbl::OrdMap<K, u32>);

/// The row in which a key was last found. A wrong one does no harm.
#[derive(Clone, Copy, Default)]
pub struct RowHint(u32);

pub trait Value: Clone + Send + BorshSerialize + BorshDeserialize + 'static {}

impl<T: Clone + Send + BorshSerialize + BorshDeserialize + 'static> Value for T {}

pub trait Key: Value + Ord + Copy {}

impl<T: Value + Ord + Copy> Key for T {}

impl<K: Key, V: Value> Default for Map<K, V> {
    fn default() -> Self {
        let (rows, index, vacant) = Default::default();
        Self { rows, index: MapIndex(index), vacant }
    }
}

impl<K: Key> MapIndex<K> {
    pub fn row_of(&self, key: &K) -> Option<u32> {
        self.0.get(key).copied()
    }

    /// The rows of the keys from `start` on, in order.
    pub fn into_rows(self, mut start: Bound<K>) -> impl Iterator<Item = u32> {
        std::iter::from_fn(move || {
            let (key, row) = self.0.range((start, Bound::Unbounded)).next()?;
            start = Bound::Excluded(*key);
            Some(*row)
        })
    }
}

impl<K: Key, V: Value> Map<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        Some(self.entry_in(self.index.row_of(key)?).1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.rows[self.index.row_of(key)?].as_mut().map(|(_, value)| value)
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let row = self.row_for(key);
        self.rows[row].replace((key, value)).map(|(_, old)| old)
    }

    pub fn get_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        self.get_or_default_near(key, &mut RowHint::default())
    }

    /// The same, without a search if `hint` is right. It is right afterwards.
    pub fn get_or_default_near(&mut self, key: K, RowHint(hint): &mut RowHint) -> &mut V
    where
        V: Default,
    {
        let holds_key = |entry: &(K, V)| entry.0 == key;
        if *hint >= self.rows.len() || !self.rows[*hint].as_ref().is_some_and(holds_key) {
            *hint = self.row_for(key);
        }
        &mut self.rows[*hint].get_or_insert_with(|| (key, V::default())).1
    }

    /// The row of `key`, which is vacant if the key is new.
    fn row_for(&mut self, key: K) -> u32 {
        self.index.row_of(&key).unwrap_or_else(|| {
            let row = self.vacant.pop_back().unwrap_or_else(|| self.rows.push(None));
            self.index.0.insert(key, row);
            row
        })
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let row = self.index.0.remove(key)?;
        self.vacant.push_back(row);
        self.rows[row].take().map(|(_, value)| value)
    }

    pub fn first_key(&self) -> Option<K> {
        self.index.0.get_min().map(|(key, _)| *key)
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.index.0.keys()
    }

    pub fn range(&self, keys: impl RangeBounds<K>) -> impl Iterator<Item = (&K, &V)> {
        self.index.0.range(keys).map(|(_, row)| self.entry_in(*row))
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.range(..)
    }

    fn entry_in(&self, row: u32) -> (&K, &V) {
        let (key, value) = self.rows[row].as_ref().expect("an indexed row holds an entry");
        (key, value)
    }

    pub fn index(&self) -> &MapIndex<K> {
        &self.index
    }

    /// For a [`Pin`](crate::Pin), which finds rows with a clone of the [`index`](Self::index).
    pub fn table(&mut self) -> &mut Table<Option<(K, V)>> {
        &mut self.rows
    }

    pub fn listed(&mut self) -> Listed<'_> {
        Listed::unnumbered(&mut self.rows)
    }

    /// Finds the entries again, after its table has been loaded.
    pub fn reindex(&mut self) -> io::Result<()> {
        let (mut keys, mut vacant) = (vec![], imbl::Vector::new());
        for (entry, row) in self.rows.iter().zip(0..) {
            match entry {
                Some((key, _)) => keys.push((*key, row)),
                None => vacant.push_back(row),
            }
        }
        keys.sort_unstable();
        if !keys.is_sorted_by(|earlier, later| earlier.0 < later.0) {
            return Err(io::Error::other("the stored state has a repeated key"));
        }
        (self.index, self.vacant) = (MapIndex(keys.into_iter().collect()), vacant);
        Ok(())
    }

    /// In order of key. Unlike [`iter`](Self::iter) it reads no index, so a shell has none.
    fn stored_entries(&self) -> Vec<&(K, V)> {
        let mut entries = Vec::from_iter(self.rows.iter().flatten());
        entries.sort_unstable_by_key(|(key, _)| *key);
        entries
    }
}

impl<K: Key, V: Value> BorshSerialize for Map<K, V> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.stored_entries().serialize(writer)
    }
}

impl<K: Key, V: Value> BorshDeserialize for Map<K, V> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut map = Self::default();
        for _ in 0..u32::deserialize_reader(reader)? {
            map.insert(K::deserialize_reader(reader)?, V::deserialize_reader(reader)?);
        }
        Ok(map)
    }
}
