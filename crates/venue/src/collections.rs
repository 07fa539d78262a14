//! Collections that clone in constant time and copy a small piece on the first write after that.
//!
//! None of them ever moves all its items to grow, so growing never pauses a block.

use std::io;
use std::ops::{Deref, DerefMut, Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::stored::{read_map, write_map};
use triomphe::Arc;

/// An index that is rebuilt on restore. Its order differs between replicas: never iterate it.
pub(crate) type Lookup<K, V> =
    imbl::GenericHashMap<K, V, foldhash::fast::RandomState, imbl::shared_ptr::DefaultSharedPtr>;

/// An ordered map, or without a value a set, that has an encoding.
#[derive(Clone)]
pub(crate) struct Sorted<K, V = ()>(imbl::OrdMap<K, V>);

impl<K: Ord + Clone> Sorted<K> {
    pub fn add(&mut self, key: K) {
        self.0.insert(key, ());
    }

    pub fn first(&self) -> Option<K> {
        self.0.get_min().map(|(key, ())| key.clone())
    }

    /// The first key that is at least `from`.
    pub fn first_from(&self, from: &K) -> Option<K> {
        self.0.get_next(from).map(|(key, ())| key.clone())
    }
}

impl<K, V> Default for Sorted<K, V> {
    fn default() -> Self {
        Self(imbl::OrdMap::new())
    }
}

impl<K, V> Deref for Sorted<K, V> {
    type Target = imbl::OrdMap<K, V>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<K, V> DerefMut for Sorted<K, V> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl<K: Ord + BorshSerialize, V: BorshSerialize> BorshSerialize for Sorted<K, V> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_map(&self.0, writer)
    }
}

impl<K, V> BorshDeserialize for Sorted<K, V>
where
    K: Ord + Clone + BorshDeserialize,
    V: Clone + BorshDeserialize,
{
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        read_map(reader).map(Self)
    }
}

const PAGES_PER_SHELF: usize = 256;

/// A growing list, in shared pages of `PAGE` items on shared shelves.
#[derive(Clone, Default)]
pub(crate) struct Pages<T, const PAGE: usize> {
    shelves: Vec<Arc<[Arc<[T; PAGE]>; PAGES_PER_SHELF]>>,
    len: u32,
}

impl<T: Clone + Default, const PAGE: usize> Pages<T, PAGE> {
    pub fn len(&self) -> u32 {
        self.len
    }

    /// Appends `item`, and returns its index.
    pub fn push(&mut self, item: T) -> u32 {
        let index = self.len;
        if Self::locate(index).0 == self.shelves.len() {
            let blank = Arc::new(std::array::from_fn(|_| T::default()));
            self.shelves.push(Arc::new(std::array::from_fn(|_| blank.clone())));
        }
        self.len += 1;
        self[index] = item;
        index
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        (0..self.len).map(|index| &self[index])
    }

    fn locate(index: u32) -> (usize, usize, usize) {
        let page = index as usize / PAGE;
        (page / PAGES_PER_SHELF, page % PAGES_PER_SHELF, index as usize % PAGE)
    }
}

impl<T: Clone + Default, const PAGE: usize> Index<u32> for Pages<T, PAGE> {
    type Output = T;

    #[inline]
    fn index(&self, index: u32) -> &T {
        let (shelf, page, item) = Self::locate(index);
        &self.shelves[shelf][page][item]
    }
}

impl<T: Clone + Default, const PAGE: usize> IndexMut<u32> for Pages<T, PAGE> {
    #[inline]
    fn index_mut(&mut self, index: u32) -> &mut T {
        let (shelf, page, item) = Self::locate(index);
        &mut Arc::make_mut(&mut Arc::make_mut(&mut self.shelves[shelf])[page])[item]
    }
}

impl<T: Clone + Default + BorshSerialize, const PAGE: usize> BorshSerialize for Pages<T, PAGE> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.len().serialize(writer)?;
        self.iter().try_for_each(|item| item.serialize(writer))
    }
}

impl<T: Clone + Default + BorshDeserialize, const PAGE: usize> BorshDeserialize for Pages<T, PAGE> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut pages = Self::default();
        for _ in 0..u32::deserialize_reader(reader)? {
            pages.push(T::deserialize_reader(reader)?);
        }
        Ok(pages)
    }
}
