//! One large ordered map as many small ones. A group of keys, such as an account's claims, is all in
//! one, which is nearly always a short list. That can be fetched ahead, where a tree must be walked.

use std::io;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use either::Either::{Left, Right};
use table::{Listed, Table, Value};

use super::collections::{Inline, Sorted};

/// A longer list becomes a tree, so that no write moves or copies more than this many entries.
pub(super) const LIST_MAX: usize = 64;

/// A key that is searched for only among those of its group.
pub trait Grouped: Ord + Copy + Send + Sync + 'static {
    /// Past this many groups, several share a stripe.
    const STRIPES: u32;

    fn group(&self) -> u32;
}

/// A list of up to `N` entries is in its stripe's row. It is encoded in order of group, and then of key.
#[derive(Clone)]
pub struct Stripes<K: Grouped, V: Value, const N: usize>(pub Table<Stripe<K, V, N>>);

/// Copies of the stripes that hold some groups.
pub struct Excerpt<K, V, const N: usize>(pub Vec<(u32, Stripe<K, V, N>)>);

/// It is encoded as a list in order of key.
#[derive(Clone)]
pub enum Stripe<K, V, const N: usize> {
    List(Inline<(K, V), N>),
    Tree(Sorted<K, V>),
}

impl<K: Grouped, V: Value, const N: usize> Default for Stripes<K, V, N> {
    fn default() -> Self {
        Self(Table::default())
    }
}

impl<K, V, const N: usize> Stripe<K, V, N> {}

impl<K, V, const N: usize> Default for Stripe<K, V, N> {
    fn default() -> Self {
        Self::List(Inline::default())
    }
}

impl<K: Grouped, V: Value, const N: usize> Stripes<K, V, N> {
    pub fn get(&self, key: &K) -> Option<V> {
        match self.of(key.group())? {
            Stripe::List(list) => find(list, key).ok().map(|index| list[index].1),
            Stripe::Tree(tree) => tree.get(key).copied(),
        }
    }

    /// The entries within `keys`, which must all be in one group.
    pub fn range(&self, keys: RangeInclusive<K>) -> impl DoubleEndedIterator<Item = (K, V)> {
        let list = match self.of(keys.start().group()) {
            _ if keys.is_empty() => &[],
            Some(Stripe::Tree(tree)) => return Right(tree.range(keys).map(copied)),
            Some(Stripe::List(list)) => &**list,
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

    /// Whether the stripe of `group` has outgrown a list.
    pub fn is_large(&self, group: u32) -> bool {
        matches!(self.of(group), Some(Stripe::Tree(_)))
    }

    /// In no useful order.
    pub fn iter(&self) -> impl Iterator<Item = (K, V)> {
        self.0.iter().flat_map(Stripe::iter)
    }

    pub fn as_index(&mut self) -> Listed<'_> {
        Listed::index(&mut self.0)
    }

    pub fn as_stored(&mut self) -> Listed<'_>
    where
        K: BorshSerialize + BorshDeserialize,
        V: BorshSerialize + BorshDeserialize,
    {
        Listed::stored(&mut self.0)
    }

    /// It takes little time, however large the `groups` are.
    pub fn excerpt(&self, groups: impl Iterator<Item = u32>) -> Excerpt<K, V, N> {
        Excerpt(groups.filter_map(|group| Some((group, self.of(group)?.clone()))).collect())
    }

    pub fn adopt(&mut self, excerpt: Excerpt<K, V, N>) {
        excerpt.0.into_iter().for_each(|(group, stripe)| *self.of_mut(group) = stripe);
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let stripe = self.of_mut(key.group());
        if let Stripe::List(list) = stripe
            && list.len() == LIST_MAX
        {
            *stripe = Stripe::Tree(list.iter().copied().collect());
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

    fn of(&self, group: u32) -> Option<&Stripe<K, V, N>> {
        let index = group % K::STRIPES;
        (index < self.0.len()).then(|| &self.0[index])
    }

    fn of_mut(&mut self, group: u32) -> &mut Stripe<K, V, N> {
        let index = group % K::STRIPES;
        while index >= self.0.len() {
            self.0.push(Stripe::default());
        }
        &mut self.0[index]
    }
}

impl<K: Grouped, V: Value, const N: usize> Stripe<K, V, N> {
    fn iter(&self) -> impl Iterator<Item = (K, V)> {
        match self {
            Stripe::List(list) => Left(list.iter().copied()),
            Stripe::Tree(tree) => Right(tree.iter().map(copied)),
        }
    }
}

impl<K: Grouped + BorshSerialize, V: Value + BorshSerialize, const N: usize> BorshSerialize
    for Stripe<K, V, N>
{
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Stripe::List(list) => list.serialize(writer),
            Stripe::Tree(tree) => tree.serialize(writer),
        }
    }
}

impl<K: Grouped + BorshDeserialize, V: Value + BorshDeserialize, const N: usize> BorshDeserialize
    for Stripe<K, V, N>
{
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let list = Vec::deserialize_reader(reader)?;
        Ok(if list.len() <= LIST_MAX {
            Self::List(list.into())
        } else {
            Self::Tree(list.into_iter().collect())
        })
    }
}

fn find<K: Ord, V>(list: &[(K, V)], key: &K) -> Result<usize, usize> {
    list.binary_search_by(|(held, _)| held.cmp(key))
}

fn copied<K: Copy, V: Copy>((key, value): (&K, &V)) -> (K, V) {
    (*key, *value)
}

impl<K: Grouped + BorshSerialize, V: Value + BorshSerialize, const N: usize> BorshSerialize
    for Stripes<K, V, N>
{
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut entries = Vec::from_iter(self.iter());
        entries.sort_by_key(|(key, _)| key.group());
        entries.serialize(writer)
    }
}

impl<K: Grouped + BorshDeserialize, V: Value + BorshDeserialize, const N: usize> Stripes<K, V, N> {
    /// Decodes entries of the first `groups` groups. A later one could ask for any amount of memory.
    pub fn read(reader: &mut impl io::Read, groups: u32) -> io::Result<Self> {
        let mut stripes = Self::default();
        for (key, value) in Vec::<(K, V)>::deserialize_reader(reader)? {
            table::require(key.group() < groups, "an entry has no owner")?;
            stripes.insert(key, value);
        }
        Ok(stripes)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};

    use super::*;

    impl Grouped for (u32, u8) {
        const STRIPES: u32 = 16;

        fn group(&self) -> u32 {
            self.0
        }
    }

    #[test]
    fn it_acts_as_one_map_while_lists_become_trees_and_empty_again() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut stripes, mut map) = (Stripes::<_, _, 3>::default(), BTreeMap::new());
        let mut was_tree = vec![];
        for share_inserted in [0.1, 0.9, 0.0, 0.1] {
            let frozen = (stripes.clone(), map.clone());
            for value in 0..5_000_u32 {
                let group = [1, 2, 17][random.random_range(0..3)];
                let key = (group, random.random_range(0..100_u8));
                match random.random_bool(share_inserted) {
                    true => assert_eq!(stripes.insert(key, value), map.insert(key, value)),
                    false => assert_eq!(stripes.remove(&key), map.remove(&key)),
                }
                let keys = key..=(group, key.1 + random.random_range(0..20));
                assert_eq!(stripes.get(keys.end()), map.get(keys.end()).copied());
                assert!(stripes.range(keys.clone()).eq(map.range(keys).map(copied)));
            }
            assert_eq!(borsh::to_vec(&frozen.0).unwrap(), borsh::to_vec(&frozen.1).unwrap());
            was_tree.push(matches!(stripes.0[1], Stripe::Tree(_)));
        }
        assert_eq!(was_tree, [false, true, false, false]);
    }
}
