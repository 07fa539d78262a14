//! One large ordered map as many small ones. A group of keys, such as an account's claims, is all in
//! one, which is nearly always a short list. That can be fetched ahead, where a tree must be walked.

use std::io;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use either::Either::{Left, Right};

use crate::collections::{Pages, Sorted};

const STRIPES_MAX: u32 = 1 << 16;
/// A longer list becomes a tree, so that no write moves or copies more than this many entries.
const LIST_MAX: usize = 64;

/// A key that is searched for only among those of its group.
pub trait Grouped: Ord + Copy {
    fn group(&self) -> u32;
}

/// It is encoded in order of group, and then of key.
#[derive(Clone)]
pub struct Stripes<K, V>(Pages<Stripe<K, V>, 4>);

#[derive(Clone)]
enum Stripe<K, V> {
    List(Vec<(K, V)>),
    Tree(Sorted<K, V>),
}

impl<K: Grouped, V: Copy> Default for Stripes<K, V> {
    fn default() -> Self {
        Self(Pages::default())
    }
}

impl<K, V> Default for Stripe<K, V> {
    fn default() -> Self {
        Self::List(vec![])
    }
}

impl<K: Grouped, V: Copy> Stripes<K, V> {
    pub fn get(&self, key: &K) -> Option<V> {
        match self.of(key.group())? {
            Stripe::List(list) => find(list, key).ok().map(|index| list[index].1),
            Stripe::Tree(tree) => tree.get(key).copied(),
        }
    }

    /// The entries within `keys`, which must all be in one group.
    pub fn range(&self, keys: RangeInclusive<K>) -> impl DoubleEndedIterator<Item = (K, V)> {
        let list = match self.of(keys.start().group()) {
            Some(Stripe::Tree(tree)) => return Right(tree.range(keys).map(copied)),
            Some(Stripe::List(list)) => list.as_slice(),
            None => &[],
        };
        let list = &list[list.partition_point(|(key, _)| key < keys.start())..];
        Left(list[..list.iter().take_while(|(key, _)| key <= keys.end()).count()].iter().copied())
    }

    /// The least key of `group`, or of one that shares its stripe. It is cheaper than a search.
    pub fn first_near(&self, group: u32) -> Option<K> {
        match self.of(group)? {
            Stripe::List(list) => list.first().map(|(key, _)| *key),
            Stripe::Tree(tree) => tree.get_min().map(|(key, _)| *key),
        }
    }

    /// In no useful order.
    pub fn iter(&self) -> impl Iterator<Item = (K, V)> {
        self.0.iter().flat_map(|stripe| match stripe {
            Stripe::List(list) => Left(list.iter().copied()),
            Stripe::Tree(tree) => Right(tree.iter().map(copied)),
        })
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let stripe = self.of_mut(key.group());
        if let Stripe::List(list) = stripe
            && list.len() == LIST_MAX
        {
            *stripe = Stripe::Tree(list.drain(..).collect());
        }
        match stripe {
            Stripe::Tree(tree) => tree.insert(key, value),
            Stripe::List(list) => match find(list, &key) {
                Ok(index) => Some(std::mem::replace(&mut list[index].1, value)),
                Err(index) => {
                    list.insert(index, (key, value));
                    None
                }
            },
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let stripe = self.of_mut(key.group());
        let (removed, left) = match stripe {
            Stripe::List(list) => (find(list, key).ok().map(|at| list.remove(at).1), list.len()),
            Stripe::Tree(tree) => (tree.remove(key), tree.len()),
        };
        if left == 0 {
            *stripe = Stripe::default();
        }
        removed
    }

    fn of(&self, group: u32) -> Option<&Stripe<K, V>> {
        let index = group % STRIPES_MAX;
        (index < self.0.len()).then(|| &self.0[index])
    }

    fn of_mut(&mut self, group: u32) -> &mut Stripe<K, V> {
        let index = group % STRIPES_MAX;
        while index >= self.0.len() {
            self.0.push(Stripe::default());
        }
        &mut self.0[index]
    }
}

fn find<K: Ord, V>(list: &[(K, V)], key: &K) -> Result<usize, usize> {
    list.binary_search_by(|(held, _)| held.cmp(key))
}

fn copied<K: Copy, V: Copy>((key, value): (&K, &V)) -> (K, V) {
    (*key, *value)
}

impl<K: Grouped + BorshSerialize, V: Copy + BorshSerialize> BorshSerialize for Stripes<K, V> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut entries = Vec::from_iter(self.iter());
        entries.sort_by_key(|(key, _)| key.group());
        entries.serialize(writer)
    }
}

impl<K: Grouped + BorshDeserialize, V: Copy + BorshDeserialize> BorshDeserialize for Stripes<K, V> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut stripes = Self::default();
        for (key, value) in Vec::<(K, V)>::deserialize_reader(reader)? {
            stripes.insert(key, value);
        }
        Ok(stripes)
    }
}
