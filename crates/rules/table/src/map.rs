//! An ordered map whose entries are the rows of a table.

use std::io;
use std::ops::{Bound, RangeBounds};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::unordered::{Entry, Key};
use crate::{Listed, RowHint, Table, Unordered};

/// An [`Unordered`] map with a tree of its keys, which only adding, removing and ranging walk.
#[derive(Clone)]
pub struct Map<K: Key, V: Entry> {
    entries: Unordered<K, V>,
    index: MapIndex<K>,
}

/// The row of each key. It is cheap to clone.
#[derive(Clone)]
pub struct MapIndex<K>(imbl::OrdMap<K, u32>);

impl<K: Key, V: Entry> Default for Map<K, V> {
    fn default() -> Self {
        Self { entries: Unordered::default(), index: MapIndex(imbl::OrdMap::new()) }
    }
}

impl<K: Key> MapIndex<K> {
    fn of<V: Entry>(entries: &Unordered<K, V>) -> Self {
        let rows = entries.rows.iter().zip(0_u32..);
        let mut keys = Vec::from_iter(rows.filter_map(|(it, row)| Some((it.as_ref()?.0, row))));
        keys.sort_unstable();
        Self(keys.into_iter().collect())
    }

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

impl<K: Key, V: Entry> Map<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.entries.get(key)
    }

    /// Starts fetching what finding each of `keys` will read.
    pub fn warm(&self, keys: impl Iterator<Item = K> + Clone) {
        self.entries.warm(keys);
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.entries.get_mut(key)
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let (row, old) = self.entries.put(key, value);
        if old.is_none() {
            self.index.0.insert(key, row);
        }
        old
    }

    pub fn get_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        self.get_or_default_near(key, &mut RowHint::default())
    }

    /// The same, without a search if `hint` is right. It is right afterwards.
    pub fn get_or_default_near(&mut self, key: K, hint: &mut RowHint) -> &mut V
    where
        V: Default,
    {
        hint.0 = self.entries.row_near(&key, *hint).unwrap_or_else(|| self.add(key, V::default()));
        self.entries.value_in(hint.0)
    }

    fn add(&mut self, key: K, value: V) -> u32 {
        let row = self.entries.add(key, value);
        self.index.0.insert(key, row);
        row
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.index.0.remove(key).and_then(|_| self.entries.remove(key))
    }

    pub fn first_key(&self) -> Option<K> {
        self.index.0.get_min().map(|(key, _)| *key)
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.index.0.keys()
    }

    pub fn range(&self, keys: impl RangeBounds<K>) -> impl Iterator<Item = (&K, &V)> {
        self.index.0.range(keys).map(|(_, row)| self.entries.entry_in(*row))
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.range(..)
    }

    pub fn index(&self) -> &MapIndex<K> {
        &self.index
    }

    /// For a [`Pin`](crate::Pin), which finds rows with a clone of the [`index`](Self::index).
    pub fn table(&mut self) -> &mut Table<Option<(K, V)>> {
        &mut self.entries.rows
    }

    pub fn listed(&mut self) -> Listed<'_> {
        self.entries.listed()
    }

    /// For a shell that is only encoded, so that the live map need not copy what they share.
    pub fn drop_index(&mut self) {
        self.index.0.clear();
    }

    /// Finds the entries again, after its table has been loaded.
    pub fn reindex(&mut self) -> io::Result<()> {
        self.entries.reindex().map(|()| self.index = MapIndex::of(&self.entries))
    }
}

impl<K: Key, V: Entry> BorshSerialize for Map<K, V> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.entries.serialize(writer)
    }
}

impl<K: Key, V: Entry> BorshDeserialize for Map<K, V> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let entries = Unordered::deserialize_reader(reader)?;
        Ok(Self { index: MapIndex::of(&entries), entries })
    }
}
